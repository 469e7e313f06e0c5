"""The swarm's offline certificate authority. No peer needs this module or the swarm directory.

A swarm directory holds `swarm.toml` (editable settings), `authority.pem` (the key and certificate),
`revocations.crl`, and `devices/NAME` with the serial number of every certificate issued to that name. A serial
number is saved before its certificate, so every certificate that exists can be revoked. `keys/HASH` names the device
of each requested public key, so that a revoked key cannot return under another name.
"""

import contextlib
import fcntl
import hashlib
import os
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID

from pushsum.errors import CredentialsError, InvalidInputError
from pushsum.identity.certificate_requests import (
    build_name,
    check_device_name,
    encode_private_key,
    generate_private_key,
    verify_certificate_request,
)
from pushsum.identity.credentials import (
    AUTHORITY_FILE_NAME,
    CredentialsContent,
    compute_swarm_id,
    format_credentials,
    read_credentials,
)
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
_KEYS_DIRECTORY_NAME = "keys"
# RFC 5280's value for "no expiry". The swarm id is a hash of the authority's certificate, so it cannot be renewed.
_NO_EXPIRY = datetime(9999, 12, 31, 23, 59, 59, tzinfo=UTC)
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
    create_directory(directory)
    create_directory(directory / _DEVICES_DIRECTORY_NAME)
    key = generate_private_key()
    subject = build_name(f"pushsum {os.urandom(4).hex()}")
    certificate = (
        _start_certificate(subject, subject, key.public_key(), _NO_EXPIRY)
        .add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True)
        .add_extension(_AUTHORITY_KEY_USAGE, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
        .sign(key, hashes.SHA256())
    )
    header = "# `pushsum enroll` and `pushsum renew` copy these settings into each device's credentials.\n\n"
    write_private_file(directory / AUTHORITY_FILE_NAME, [certificate.public_bytes(_PEM), encode_private_key(key)])
    write_private_file(directory / REVOCATION_FILE_NAME, [_sign_revocation_list(key, certificate, 0, [])])
    write_private_file(directory / SETTINGS_FILE_NAME, [(header + format_settings(settings)).encode()])
    return compute_swarm_id(certificate.public_bytes(_DER))


def enroll_device(swarm_directory: StrPath, name: str, output_path: StrPath) -> None:
    """Write credentials for one new device to `output_path`, which must not exist."""
    with open_authority(swarm_directory) as authority:
        authority.enroll_devices({name: Path(output_path)})


def sign_certificate_request(
    swarm_directory: StrPath,
    name: str,
    request: bytes,
    *,
    is_renewal: bool = False,
    validity_days: int = DEFAULT_VALIDITY_DAYS,
) -> bytes:
    """Enroll or renew the device `name` for the key in a PKCS #10 `request`, and return its certificate file.

    The caller must have authenticated the sender of `request`. The result is the input of `install_certificate`.
    """
    with open_authority(swarm_directory) as authority:
        return authority.sign_request(name, request, validity_days, is_renewal=is_renewal)[0]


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
            self._check_renewable(name)
            if path.exists() and read_credentials(path).identity.serial_number not in self._read_serial_numbers(name):
                raise InvalidInputError(f"{path} holds the key of another device or swarm; keys are never overwritten")
        return self._issue_credentials(paths, validity_days, is_renewal=True)

    def sign_request(
        self, name: str, request: bytes, validity_days: int, *, is_renewal: bool
    ) -> tuple[bytes, datetime]:
        """Return a certificate file and its expiry. An enrollment may be repeated with the same key."""
        public_key = verify_certificate_request(request)
        key_hash = hashlib.sha256(
            public_key.public_bytes(serialization.Encoding.X962, serialization.PublicFormat.CompressedPoint)
        )
        key_record_path = self._directory / _KEYS_DIRECTORY_NAME / key_hash.hexdigest()
        owner = key_record_path.read_text("ascii", "replace") if key_record_path.exists() else None
        if owner not in (None, name):
            raise InvalidInputError(f"the key in the request belongs to device {owner!r}; create a new key")
        is_enrolled = self._get_record_path(name).exists()
        if is_enrolled and not is_renewal and owner is None:
            raise InvalidInputError(
                f"device {name!r} is already enrolled with another key; `pushsum renew` replaces it"
            )
        if is_enrolled or is_renewal:
            self._check_renewable(name)
        expires_at, settings = _compute_expiry(validity_days), self._read_settings()
        create_directory(key_record_path.parent)
        write_private_file(key_record_path, [name.encode()], overwrite=True)
        content = self._issue_certificate(name, public_key, expires_at, settings, is_renewal=is_enrolled)
        comment = f"Public pushsum certificate of device {name}, valid until {expires_at}."
        return format_credentials(content, comment).encode(), expires_at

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

    def _check_renewable(self, name: str) -> None:
        if self._read_serial_numbers(name) & self.revocation_list.serial_numbers:
            raise CredentialsError(f"device {name!r} is revoked; enroll it under a new name")

    def _read_settings(self) -> SwarmSettings:
        path = self._directory / SETTINGS_FILE_NAME
        return parse_settings(read_toml(path), path)

    def _get_record_path(self, name: str) -> Path:
        check_device_name(name)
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
        expires_at, settings = _compute_expiry(validity_days), self._read_settings()
        for directory in {path.parent for path in paths.values()}:
            create_directory(directory)
        for name, path in paths.items():
            key = generate_private_key()
            content = self._issue_certificate(name, key.public_key(), expires_at, settings, is_renewal=is_renewal)
            content = replace(content, private_key_pem=encode_private_key(key).decode())
            comment = f"Secret pushsum credentials of device {name}, valid until {expires_at}."
            try:
                write_private_file(path, [format_credentials(content, comment).encode()], overwrite=is_renewal)
            except InvalidInputError:
                if not is_renewal and not os.path.lexists(path):
                    self._get_record_path(name).unlink()
                raise
        return [Enrollment(name, path, expires_at) for name, path in paths.items()]

    def _issue_certificate(
        self,
        name: str,
        public_key: ec.EllipticCurvePublicKey,
        expires_at: datetime,
        settings: SwarmSettings,
        *,
        is_renewal: bool,
    ) -> CredentialsContent:
        """Sign a certificate, and save its serial number."""
        purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        certificate = (
            _start_certificate(build_name(name), self._certificate.subject, public_key, expires_at)
            .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False)
            .sign(self._key, hashes.SHA256())
        )
        serial_numbers = [*(self._read_serial_numbers(name) if is_renewal else ()), certificate.serial_number]
        lines = [b"%x\n" % number for number in serial_numbers]
        write_private_file(self._get_record_path(name), lines, overwrite=is_renewal)
        certificate_pem = certificate.public_bytes(_PEM).decode()
        return CredentialsContent(
            self._certificate.public_bytes(_DER), self.revocation_list, settings, certificate_pem, None
        )


def _compute_expiry(validity_days: int) -> datetime:
    if not isinstance(validity_days, int) or not 1 <= validity_days <= MAX_VALIDITY_DAYS:
        raise InvalidInputError(f"validity_days must be 1 to {MAX_VALIDITY_DAYS}, got {validity_days!r}")
    return datetime.now(UTC).replace(microsecond=0) + timedelta(days=validity_days)


def create_directory(directory: Path) -> None:
    try:
        create_private_directory(directory)
    except OSError as error:
        raise InvalidInputError(f"cannot create directory {directory}: {error.strerror}") from error


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, public_key: ec.EllipticCurvePublicKey, expires_at: datetime
) -> x509.CertificateBuilder:
    return x509.CertificateBuilder(
        issuer_name=issuer,
        subject_name=subject,
        public_key=public_key,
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
