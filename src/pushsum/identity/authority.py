"""The swarm's offline certificate authority. No peer needs this module or the swarm directory.

A swarm directory holds `swarm.toml` (editable settings), `authority.pem` (the key and certificate),
the last signed document of each kind, and `devices/NAME` with the serial number of every certificate issued to that
name. A serial number is saved before its certificate, so every certificate that exists can be revoked. `keys/HASH`
names the device of each certified public key, so that a revoked key cannot return under another name.
`limits/NAME` has the limits in the device's last certificate, if it has any, so that a renewal keeps them.
"""

import contextlib
import dataclasses
import fcntl
import functools
import hashlib
import logging
import os
from collections.abc import Collection, Iterator, Sequence
from dataclasses import dataclass, replace
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID

from pushsum.base.arrays import Tensors
from pushsum.base.device_limits import NO_LIMITS, DeviceLimits
from pushsum.base.documents import (
    CONTENT_OID,
    DOCUMENT_ID,
    MAX_DOCUMENT_NUMBER,
    MAX_DOCUMENT_SIZE_BYTES,
    OTHER_LIST_PATTERN,
    DocumentKind,
    SignedDocument,
    compute_name_serial_number,
    parse_document,
)
from pushsum.base.private_files import create_private_directory, read_small_file, write_private_file
from pushsum.base.toml_files import MAX_FILE_SIZE_BYTES, format_settings, read_toml
from pushsum.codec.generations import encode_generation_file, encode_model
from pushsum.errors import CredentialsError, InvalidInputError, PushsumError
from pushsum.fleet.signed_settings import SignedSettings, decode_settings, encode_settings, parse_settings_file
from pushsum.identity.certificate_requests import (
    build_name,
    check_device_name,
    encode_private_key,
    generate_private_key,
    verify_certificate_request,
)
from pushsum.identity.credentials import (
    AUTHORITY_FILE_NAME,
    SETTINGS_VERSION_URI_PREFIX,
    CredentialsContent,
    compute_swarm_id,
    format_credentials,
    read_credentials,
)
from pushsum.settings import SwarmSettings

SETTINGS_FILE_NAME = "swarm.toml"
DEFAULT_VALIDITY_DAYS = 365
MAX_VALIDITY_DAYS = 3650
# Certificates are backdated by this much, so that a device whose clock is behind accepts a new one.
CLOCK_TOLERANCE = timedelta(days=7)
_DEVICES_DIRECTORY_NAME = "devices"
_KEYS_DIRECTORY_NAME = "keys"
_LIMITS_DIRECTORY_NAME = "limits"
# An entry takes at most 35 bytes.
_MAX_REVOCATION_ENTRY_COUNT = (MAX_DOCUMENT_SIZE_BYTES - 1024) // 35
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
_SETTINGS_TEMPLATE = """\
# `pushsum configure` and the first `pushsum enroll` sign this file. Peers pass the newest version to each other.

{}
# The application's own values go last, in this table.
# [app]
# learning_rate = 0.01
"""
_DER, _PEM = serialization.Encoding.DER, serialization.Encoding.PEM

_logger = logging.getLogger(__name__)

StrPath = str | os.PathLike[str]


@dataclass(frozen=True, slots=True)
class Enrollment:
    """A credentials file that was just written."""

    name: str
    path: Path
    expires_at: datetime
    limits: DeviceLimits


def create_swarm(swarm_directory: StrPath, settings: SwarmSettings) -> str:
    """Create an authority and `swarm.toml` in `swarm_directory`, and return the swarm id."""
    settings.check_signable()
    directory = Path(swarm_directory)
    for name in (AUTHORITY_FILE_NAME, SETTINGS_FILE_NAME, *(kind.file_name for kind in DocumentKind)):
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
    contents = {AUTHORITY_FILE_NAME: certificate.public_bytes(_PEM) + encode_private_key(key)}
    for document in (
        _sign_document(key, certificate, DocumentKind.REVOCATION_LIST, 0),
        _sign_document(key, certificate, DocumentKind.SETTINGS, 1, encode_settings(SignedSettings(1, settings))),
    ):
        contents[document.kind.file_name] = bytes(document.data)
    contents[SETTINGS_FILE_NAME] = _SETTINGS_TEMPLATE.format(format_settings(dataclasses.asdict(settings))).encode()
    # A part of the files would make a retry fail.
    with contextlib.ExitStack() as cleanup:
        for name, data in contents.items():
            write_private_file(directory / name, [data])
            cleanup.callback((directory / name).unlink)
        cleanup.pop_all()
    return compute_swarm_id(certificate.public_bytes(_DER))


def enroll_device(swarm_directory: StrPath, name: str, output_path: StrPath, limits: DeviceLimits = NO_LIMITS) -> None:
    """Write credentials for one new device to `output_path`, which must not exist."""
    with open_authority(swarm_directory) as authority:
        authority.enroll_devices({name: Path(output_path)}, limits=limits)


def sign_certificate_request(
    swarm_directory: StrPath,
    name: str,
    request: bytes,
    *,
    is_renewal: bool = False,
    validity_days: int = DEFAULT_VALIDITY_DAYS,
    limits: DeviceLimits | None = None,
) -> bytes:
    """Enroll or renew the device `name` for the key in a PKCS #10 `request`, and return its certificate file.

    The caller must have authenticated the sender of `request`. The result is the input of `install_certificate`.
    Without `limits`, a device keeps those of its last certificate.
    """
    with open_authority(swarm_directory) as authority:
        return authority.sign_request(name, request, validity_days, is_renewal=is_renewal, limits=limits)[0]


def sign_settings(swarm_directory: StrPath, *, number: int | None = None) -> bytes:
    """Sign the directory's `swarm.toml`, and return the input of `install_settings`.

    `number` replaces the next version number, for a swarm directory that was restored from a backup.
    """
    with open_authority(swarm_directory) as authority:
        return authority.sign_settings(number).data


def sign_generation(swarm_directory: StrPath, model: Tensors, *, number: int | None = None) -> bytes:
    """Sign `model` as the next generation, or as generation `number`, and return the input of `install_generation`."""
    content, pieces = encode_model(model)
    with open_authority(swarm_directory) as authority:
        return encode_generation_file(authority.sign_generation(content, number), pieces)


@contextlib.contextmanager
def open_authority(swarm_directory: StrPath) -> Iterator["Authority"]:
    """Load the authority, holding a lock that serializes changes across threads and processes."""
    directory = Path(swarm_directory)
    try:
        with open(directory / AUTHORITY_FILE_NAME, "rb") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            yield Authority(directory, file.read(MAX_FILE_SIZE_BYTES))
    except PushsumError:
        raise
    except OSError as error:
        raise InvalidInputError(
            f"cannot use {directory} as a swarm directory (`pushsum init` creates one): {error}"
        ) from error


class Authority:
    """Issues certificates and documents. Each method validates all its arguments before it writes anything."""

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
        self.revocation_list = self._read_document(DocumentKind.REVOCATION_LIST)

    def enroll_devices(
        self, paths: dict[str, Path], validity_days: int = DEFAULT_VALIDITY_DAYS, limits: DeviceLimits | None = None
    ) -> list[Enrollment]:
        """Write credentials for each new name in `paths`."""
        for name, path in paths.items():
            if self._get_record_path(name).exists():
                raise InvalidInputError(f"device {name!r} is already enrolled; `pushsum renew` issues a new file")
            if os.path.lexists(path):
                raise InvalidInputError(f"{path} already exists; keys are never overwritten")
        return self._issue_credentials(paths, validity_days, limits, is_renewal=False)

    def renew_devices(
        self, paths: dict[str, Path], validity_days: int = DEFAULT_VALIDITY_DAYS, limits: DeviceLimits | None = None
    ) -> list[Enrollment]:
        """Write a new key and certificate, with the current settings, for each name in `paths`.

        A path may hold the same device's old credentials, which are replaced. Copies of them stay valid until expiry.
        Without `limits`, each device keeps those of its last certificate.
        """
        for name, path in paths.items():
            self._check_renewable(name)
            if path.exists() and read_credentials(path).identity.serial_number not in self._read_serial_numbers(name):
                raise InvalidInputError(f"{path} holds the key of another device or swarm; keys are never overwritten")
        return self._issue_credentials(paths, validity_days, limits, is_renewal=True)

    def sign_request(
        self, name: str, request: bytes, validity_days: int, *, is_renewal: bool, limits: DeviceLimits | None = None
    ) -> tuple[bytes, datetime]:
        """Return a certificate file and its expiry. An enrollment may be repeated with the same key."""
        public_key = verify_certificate_request(request)
        key_record_path = self._get_key_record_path(public_key)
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
        expires_at, settings = _compute_expiry(validity_days), self._select_settings()
        content = self._issue_certificate(name, public_key, expires_at, settings, limits, is_renewal=is_enrolled)
        comment = f"Public pushsum certificate of device {name}, valid until {expires_at}."
        return format_credentials(content, comment).encode(), expires_at

    def read_limits(self, name: str) -> DeviceLimits:
        """Return the limits in the last certificate of the device `name`."""
        path = self._directory / _LIMITS_DIRECTORY_NAME / name
        if not (self._get_record_path(name).exists() and path.exists()):
            return NO_LIMITS
        try:
            return DeviceLimits.from_uris(read_small_file(path, MAX_FILE_SIZE_BYTES).decode().split())
        except ValueError as error:
            raise CredentialsError(f"{path} is damaged: {error}") from error

    def revoke_devices(self, names: Sequence[str]) -> SignedDocument:
        """Add every certificate ever issued to `names` to `revocations.crl`, and return the list.

        The names are listed too, since a swarm directory from a backup lacks the certificates that were issued later.
        """
        previous, kind = self.revocation_list, DocumentKind.REVOCATION_LIST
        entries = set(map(compute_name_serial_number, names)).union(*map(self._read_serial_numbers, names))
        if entries <= previous.serial_numbers:
            return previous
        if len(entries) > _MAX_REVOCATION_ENTRY_COUNT:
            raise InvalidInputError(
                f"these devices have {len(entries)} names and certificates, and one revocation list holds "
                f"{_MAX_REVOCATION_ENTRY_COUNT}; revoke them in several commands, and give each list to a peer"
            )
        if len(entries | previous.serial_numbers) <= _MAX_REVOCATION_ENTRY_COUNT:
            entries |= previous.serial_numbers
        else:
            path = self._directory / OTHER_LIST_PATTERN.replace("*", str(previous.number))
            write_private_file(path, [previous.data], overwrite=True)
            _logger.warning(
                "the revocation list is full and continues in a new one, so peers need %s too",
                path,
            )
        self.revocation_list = self._issue_document(kind, None, b"", entries)
        return self.revocation_list

    def sign_settings(self, number: int | None = None) -> SignedDocument:
        """Return the signed `swarm.toml`. Without `number`, it is a new version only if its values have changed."""
        settings = self._read_settings_file()
        content = encode_settings(settings)
        previous = self._find_document(DocumentKind.SETTINGS)
        if number is None and previous is not None and previous.content == content:
            return previous
        settings.swarm.check_signable()
        return self._issue_document(DocumentKind.SETTINGS, number, content)

    def sign_generation(self, content: bytes, number: int | None = None) -> SignedDocument:
        """Return a new generation, also for the model of the previous one, which rolls back to it again."""
        return self._issue_document(DocumentKind.GENERATION, number, content)

    def find_generation_number(self, content: bytes) -> int | None:
        """Return the number of the last generation if it has `content`."""
        previous = self._find_document(DocumentKind.GENERATION)
        return previous.number if previous and previous.content == content else None

    def _has_devices(self) -> bool:
        return any((self._directory / _DEVICES_DIRECTORY_NAME).iterdir())

    def _read_settings_file(self) -> SignedSettings:
        path = self._directory / SETTINGS_FILE_NAME
        return parse_settings_file(read_toml(path), path)

    def _select_settings(self) -> SignedDocument:
        """Return the settings for new credentials. Once devices exist, an edit may be a draft and is not signed."""
        signed = self._find_document(DocumentKind.SETTINGS)
        if signed is None or not self._has_devices():
            return self.sign_settings()
        if replace(self._read_settings_file(), version=signed.number) != decode_settings(signed):
            _logger.warning(
                "%s was edited; the credentials get settings version %d until `pushsum configure` signs the edit",
                self._directory / SETTINGS_FILE_NAME,
                signed.number,
            )
        return signed

    def _get_key_record_path(self, public_key: ec.EllipticCurvePublicKey) -> Path:
        point = public_key.public_bytes(serialization.Encoding.X962, serialization.PublicFormat.CompressedPoint)
        return self._directory / _KEYS_DIRECTORY_NAME / hashlib.sha256(point).hexdigest()

    def _read_document(self, kind: DocumentKind, file_name: str | None = None) -> SignedDocument:
        path = self._directory / (file_name or kind.file_name)
        return parse_document(kind, read_small_file(path, kind.max_size_bytes))

    def _find_document(self, kind: DocumentKind) -> SignedDocument | None:
        return self._read_document(kind) if os.path.lexists(self._directory / kind.file_name) else None

    def _issue_document(
        self, kind: DocumentKind, number: int | None, content: bytes, serial_numbers: Collection[int] = ()
    ) -> SignedDocument:
        """Sign and save the next document, or document `number`. The last one may be repeated with equal content."""
        previous = self._find_document(kind)
        next_number = previous.number + 1 if previous else 1
        number = next_number if number is None else number
        if previous is not None and (previous.number, previous.content) == (number, content):
            return previous
        if type(number) is not int or not next_number <= number <= MAX_DOCUMENT_NUMBER:
            raise InvalidInputError(f"number must be from {next_number} to {MAX_DOCUMENT_NUMBER}, got {number!r:.100}")
        min_signed_at = previous.signed_at if previous else 0
        document = _sign_document(self._key, self._certificate, kind, number, content, serial_numbers, min_signed_at)
        write_private_file(self._directory / kind.file_name, [document.data], overwrite=True)
        return document

    @functools.cached_property
    def _full_lists(self) -> list[SignedDocument]:
        paths = self._directory.glob(OTHER_LIST_PATTERN)
        return [self._read_document(DocumentKind.REVOCATION_LIST, path.name) for path in paths]

    def _check_renewable(self, name: str) -> None:
        if any(
            self._read_serial_numbers(name) & each.serial_numbers for each in (self.revocation_list, *self._full_lists)
        ):
            raise CredentialsError(f"device {name!r} is revoked; enroll it under a new name")

    def _get_record_path(self, name: str) -> Path:
        check_device_name(name)
        return self._directory / _DEVICES_DIRECTORY_NAME / name

    def _read_serial_numbers(self, name: str) -> set[int]:
        path = self._get_record_path(name)
        if not path.exists():
            raise InvalidInputError(
                f"device {name!r} is not enrolled in {self._directory}; "
                "if that is a backup from before its enrollment, enroll the name first"
            )
        try:
            return {int(line, 16) for line in read_small_file(path, MAX_FILE_SIZE_BYTES).split()}
        except ValueError as error:
            raise CredentialsError(f"{path} is damaged: {error}") from error

    def _issue_credentials(
        self, paths: dict[str, Path], validity_days: int, limits: DeviceLimits | None, *, is_renewal: bool
    ) -> list[Enrollment]:
        expires_at, settings = _compute_expiry(validity_days), self._select_settings()
        for directory in {path.parent for path in paths.values()}:
            create_directory(directory)
        for name, path in paths.items():
            key = generate_private_key()
            content = self._issue_certificate(
                name, key.public_key(), expires_at, settings, limits, is_renewal=is_renewal
            )
            content = replace(content, private_key_pem=encode_private_key(key).decode())
            comment = f"Secret pushsum credentials of device {name}, valid until {expires_at}."
            try:
                write_private_file(path, [format_credentials(content, comment).encode()], overwrite=is_renewal)
            except InvalidInputError:
                if not is_renewal and not os.path.lexists(path):
                    self._get_record_path(name).unlink()
                    self._get_key_record_path(key.public_key()).unlink()
                raise
        return [Enrollment(name, path, expires_at, self.read_limits(name)) for name, path in paths.items()]

    def _issue_certificate(
        self,
        name: str,
        public_key: ec.EllipticCurvePublicKey,
        expires_at: datetime,
        settings: SignedDocument,
        limits: DeviceLimits | None,
        *,
        is_renewal: bool,
    ) -> CredentialsContent:
        """Sign a certificate, and save its key's hash, its limits and its serial number."""
        key_record_path = self._get_key_record_path(public_key)
        create_directory(key_record_path.parent)
        write_private_file(key_record_path, [name.encode()], overwrite=True)
        limit_uris = (limits or self.read_limits(name)).list_uris()
        if (limits_path := self._directory / _LIMITS_DIRECTORY_NAME / name).exists() or limit_uris:
            create_directory(limits_path.parent)
            write_private_file(limits_path, [f"{uri}\n".encode() for uri in limit_uris], overwrite=True)
        uris = map(x509.UniformResourceIdentifier, [f"{SETTINGS_VERSION_URI_PREFIX}{settings.number}", *limit_uris])
        purposes = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        certificate = (
            _start_certificate(build_name(name), self._certificate.subject, public_key, expires_at)
            .add_extension(x509.ExtendedKeyUsage(purposes), critical=False)
            .add_extension(x509.SubjectAlternativeName(uris), critical=False)
            .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()), critical=False)
            .sign(self._key, hashes.SHA256())
        )
        serial_numbers = [*(self._read_serial_numbers(name) if is_renewal else ()), certificate.serial_number]
        lines = [b"%x\n" % number for number in serial_numbers]
        write_private_file(self._get_record_path(name), lines, overwrite=is_renewal)
        certificate_pem = certificate.public_bytes(_PEM).decode()
        authority, swarm_settings = self._certificate.public_bytes(_DER), decode_settings(settings).swarm
        return CredentialsContent(authority, self.revocation_list, swarm_settings, settings, certificate_pem, None)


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


def _sign_document(
    key: ec.EllipticCurvePrivateKey,
    certificate: x509.Certificate,
    kind: DocumentKind,
    number: int,
    content: bytes = b"",
    serial_numbers: Collection[int] = (),
    min_signed_at: int = 0,
) -> SignedDocument:
    # Peers take a higher number with an earlier time for a conflict, so the time must not follow a clock backwards.
    now = max(datetime.now(UTC), datetime.fromtimestamp(min_signed_at, UTC))
    entries = [x509.RevokedCertificateBuilder(serial_number, now).build() for serial_number in sorted(serial_numbers)]
    extension: x509.ExtensionType = x509.CRLNumber(number)
    if kind is not DocumentKind.REVOCATION_LIST:
        value = DOCUMENT_ID.pack(kind, number) + content
        extension = x509.UnrecognizedExtension(x509.ObjectIdentifier(CONTENT_OID), value)
    signed_list = (
        x509.CertificateRevocationListBuilder(certificate.subject, now, _NO_EXPIRY, revoked_certificates=entries)
        .add_extension(extension, critical=False)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(key.public_key()), critical=False)
        .sign(key, hashes.SHA256())
    )
    return parse_document(kind, signed_list.public_bytes(_DER))
