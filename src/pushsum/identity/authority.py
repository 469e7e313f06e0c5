"""The swarm's offline certificate authority. No peer needs this module or the swarm directory.

A swarm directory holds `swarm.toml` (editable settings), `authority.pem` (the key and certificate),
`revocations.crl`, and `devices/NAME` with the serial number of every certificate issued to that name. A serial
number is saved before its certificate, so every certificate that exists can be revoked.
"""

import contextlib
import fcntl
import os
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from pushsum.errors import CredentialsError, InvalidInputError
from pushsum.identity.credentials import AUTHORITY_FILE_NAME, compute_swarm_id, format_credentials, read_credentials
from pushsum.identity.revocations import (
    MAX_REVOCATION_LIST_SIZE_BYTES,
    REVOCATION_FILE_NAME,
    RevocationList,
    parse_revocation_list,
)
from pushsum.private_files import create_private_directory, read_small_file, write_private_file
from pushsum.settings import SwarmSettings
from pushsum.toml_files import MAX_FILE_SIZE_BYTES, format_settings, parse_settings, read_toml

SETTINGS_FILE_NAME = "swarm.toml"
DEFAULT_VALIDITY_DAYS = 365
MAX_VALIDITY_DAYS = 3650
# Certificates are backdated by this much, so that a device whose clock is behind accepts a new one.
CLOCK_TOLERANCE = timedelta(days=7)
_DEVICES_DIRECTORY_NAME = "devices"
# RFC 5280's value for "no expiry". The swarm id is a hash of the authority's certificate, so it cannot be renewed.
_NO_EXPIRY = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)
# Names are also file names. X.509 limits a common name to 64 characters.
_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")
_AUTHORITY_KEY_USAGE = x509.KeyUsage(
    key_cert_sign=True,
    crl_sign=True,
    digital_signature=False,
    content_commitment=False,
    key_encipherment=False,
    data_encipherment=False,
    key_agreement=False,
    encipher_only=False,
    decipher_only=False,
)
_DER, _PEM = serialization.Encoding.DER, serialization.Encoding.PEM

StrPath = str | os.PathLike[str]


@dataclass(frozen=True, slots=True)
class Enrollment:
    """A credentials file that was just written."""

    name: str
    path: Path
    expires_at: datetime


def create_swarm(swarm_directory: StrPath, settings: SwarmSettings) -> str:
    """Create an authority and `swarm.toml` in `swarm_directory`, and return the swarm id."""
    directory = Path(swarm_directory)
    for name in (AUTHORITY_FILE_NAME, SETTINGS_FILE_NAME, REVOCATION_FILE_NAME):
        if os.path.lexists(directory / name):
            raise InvalidInputError(f"{directory / name} already exists; a swarm is never overwritten")
    _create_directory(directory)
    _create_directory(directory / _DEVICES_DIRECTORY_NAME)
    key = ec.generate_private_key(ec.SECP256R1())
    subject = _build_name(f"pushsum {os.urandom(4).hex()}")
    certificate = (
        _start_certificate(subject, subject, key, _NO_EXPIRY)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_AUTHORITY_KEY_USAGE, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .sign(key, hashes.SHA256())
    )
    header = "# `pushsum enroll` and `pushsum renew` copy these settings into each device's credentials.\n\n"
    write_private_file(directory / AUTHORITY_FILE_NAME, [certificate.public_bytes(_PEM), _encode_key(key)])
    write_private_file(directory / REVOCATION_FILE_NAME, [_sign_revocation_list(key, certificate, 0, [])])
    write_private_file(directory / SETTINGS_FILE_NAME, [(header + format_settings(settings)).encode()])
    return compute_swarm_id(certificate.public_bytes(_DER))


def enroll_device(swarm_directory: StrPath, name: str, output_path: StrPath) -> None:
    """Write credentials for one new device to `output_path`, which must not exist."""
    with open_authority(swarm_directory) as authority:
        authority.enroll_devices({name: Path(output_path)})


@contextlib.contextmanager
def open_authority(swarm_directory: StrPath) -> Iterator["Authority"]:
    """Load the authority, holding a lock that serializes changes across threads and processes."""
    directory = Path(swarm_directory)
    try:
        with open(directory / AUTHORITY_FILE_NAME, "rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield Authority(directory, file.read(MAX_FILE_SIZE_BYTES))
    except OSError as error:
        raise InvalidInputError(
            f"cannot use {directory} as a swarm directory (`pushsum init` creates one): {error}"
        ) from error


class Authority:
    """Issues and revokes certificates. Each method validates all its arguments before it writes anything."""

    def __init__(self, directory: Path, pem_data: bytes) -> None:
        self._directory = directory
        try:
            self._certificate = x509.load_pem_x509_certificate(pem_data)
            key = serialization.load_pem_private_key(pem_data, password=None)
            if not isinstance(key, ec.EllipticCurvePrivateKey):
                raise TypeError("expected an elliptic-curve key")
        except (TypeError, ValueError) as error:
            raise CredentialsError(f"{directory / AUTHORITY_FILE_NAME} is damaged: {error}") from error
        self._key = key
        self.revocation_list = parse_revocation_list(
            read_small_file(directory / REVOCATION_FILE_NAME, MAX_REVOCATION_LIST_SIZE_BYTES)
        )

    def enroll_devices(self, paths: dict[str, Path], validity_days: int = DEFAULT_VALIDITY_DAYS) -> list[Enrollment]:
        """Write credentials for each new name in `paths`."""
        for name, path in paths.items():
            if self._get_record_path(name).exists():
                raise InvalidInputError(f"device {name!r} is already enrolled; `pushsum renew` issues a new file")
            if os.path.lexists(path):
                raise InvalidInputError(f"{path} already exists; keys are never overwritten")
        return self._issue_credentials(paths, validity_days, is_renewal=False)

    def renew_devices(self, paths: dict[str, Path], validity_days: int = DEFAULT_VALIDITY_DAYS) -> list[Enrollment]:
        """Write a new key and certificate, with the current settings, for each name in `paths`.

        A path may hold the same device's old credentials, which are replaced. Copies of them stay valid until expiry.
        """
        for name, path in paths.items():
            if self._read_serial_numbers(name) & self.revocation_list.serial_numbers:
                raise CredentialsError(f"device {name!r} is revoked; enroll it under a new name")
            if path.exists() and read_credentials(path).identity.serial_number not in self._read_serial_numbers(name):
                raise InvalidInputError(f"{path} holds the key of another device or swarm; keys are never overwritten")
        return self._issue_credentials(paths, validity_days, is_renewal=True)

    def revoke_devices(self, names: Sequence[str]) -> RevocationList:
        """Add every certificate ever issued to `names` to `revocations.crl`, and return the list."""
        serial_numbers = self.revocation_list.serial_numbers.union(*map(self._read_serial_numbers, names))
        if serial_numbers != self.revocation_list.serial_numbers:
            number = self.revocation_list.number + 1
            data = _sign_revocation_list(self._key, self._certificate, number, sorted(serial_numbers))
            revocation_list = parse_revocation_list(data)
            write_private_file(self._directory / REVOCATION_FILE_NAME, [data], overwrite=True)
            self.revocation_list = revocation_list
        return self.revocation_list

    def _get_record_path(self, name: str) -> Path:
        if not _NAME_PATTERN.fullmatch(name):
            raise InvalidInputError(
                f"a device name must be 1 to 64 ASCII letters, digits, '.', '_' or '-', "
                f"and start with a letter or digit, got {name!r:.100}"
            )
        return self._directory / _DEVICES_DIRECTORY_NAME / name

    def _read_serial_numbers(self, name: str) -> set[int]:
        path = self._get_record_path(name)
        if not path.exists():
            raise InvalidInputError(f"device {name!r} is not enrolled in {self._directory}")
        try:
            return {int(line, 16) for line in read_small_file(path, MAX_FILE_SIZE_BYTES).split()}
        except ValueError as error:
            raise CredentialsError(f"{path} is damaged: {error}") from error

    def _issue_credentials(self, paths: dict[str, Path], validity_days: int, *, is_renewal: bool) -> list[Enrollment]:
        if not 1 <= validity_days <= MAX_VALIDITY_DAYS:
            raise InvalidInputError(f"validity_days must be 1 to {MAX_VALIDITY_DAYS}, got {validity_days}")
        settings_path = self._directory / SETTINGS_FILE_NAME
        settings = parse_settings(read_toml(settings_path), settings_path)
        expires_at = datetime.now(UTC).replace(microsecond=0) + timedelta(days=validity_days)
        for directory in {path.parent for path in paths.values()}:
            _create_directory(directory)
        for name, path in paths.items():
            serial_number, content = self._create_credentials(name, expires_at, settings)
            serial_numbers = [*(self._read_serial_numbers(name) if is_renewal else ()), serial_number]
            record_path = self._get_record_path(name)
            write_private_file(record_path, [b"%x\n" % number for number in serial_numbers], overwrite=is_renewal)
            try:
                write_private_file(path, [content.encode()], overwrite=is_renewal)
            except InvalidInputError:
                if not is_renewal and not os.path.lexists(path):
                    record_path.unlink()
                raise
        return [Enrollment(name, path, expires_at) for name, path in paths.items()]

    def _create_credentials(self, name: str, expires_at: datetime, settings: SwarmSettings) -> tuple[int, str]:
        key = ec.generate_private_key(ec.SECP256R1())
        purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        certificate = (
            _start_certificate(_build_name(name), self._certificate.subject, key, expires_at)
            .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False)
            .sign(self._key, hashes.SHA256())
        )
        return certificate.serial_number, format_credentials(
            comment=f"Secret pushsum credentials of device {name}, valid until {expires_at}.",
            authority_certificate=self._certificate.public_bytes(_DER),
            revocation_list=self.revocation_list.data,
            certificate_pem=certificate.public_bytes(_PEM).decode(),
            private_key_pem=_encode_key(key).decode(),
            settings=settings,
        )


def _create_directory(directory: Path) -> None:
    try:
        create_private_directory(directory)
    except OSError as error:
        raise InvalidInputError(f"cannot create directory {directory}: {error.strerror}") from error


def _build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def _encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey, expires_at: datetime
) -> x509.CertificateBuilder:
    return x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=key.public_key(),
        # 127 bits, not the usual 159: each revoked serial number is gossiped to every peer.
        serial_number=x509.random_serial_number() >> 32,
        not_valid_before=datetime.now(UTC) - CLOCK_TOLERANCE,
        not_valid_after=expires_at,
    )


def _sign_revocation_list(
    key: ec.EllipticCurvePrivateKey, certificate: x509.Certificate, number: int, serial_numbers: Sequence[int]
) -> bytes:
    now = datetime.now(UTC)
    entries = [x509.RevokedCertificateBuilder(serial_number, now).build() for serial_number in serial_numbers]
    builder = x509.CertificateRevocationListBuilder(certificate.subject, now, _NO_EXPIRY, revoked_certificates=entries)
    return (
        builder.add_extension(x509.CRLNumber(number), critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key()), critical=False)
        .sign(key, hashes.SHA256())
        .public_bytes(_DER)
    )
