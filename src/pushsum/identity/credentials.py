"""One device's credentials: its key and certificate, the swarm's authority, revocation list and settings.

The file is TOML whose key and certificate are multi-line PEM strings, so OpenSSL reads those directly from it. The
authority and the signed documents are plain base64, or OpenSSL would take them for part of the certificate chain. This
module uses only the standard library: OpenSSL checks every signature, in a TLS handshake of the device with itself.
"""

import base64
import contextlib
import hashlib
import json
import logging
import os
import re
import ssl
import time
from dataclasses import asdict, dataclass, field
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

from pushsum.base.device_limits import NO_LIMITS, DeviceLimits
from pushsum.base.documents import DocumentKind, SignedDocument, parse_document
from pushsum.base.private_files import create_piped_copy, create_temporary_copy, read_small_file
from pushsum.base.toml_files import MAX_FILE_SIZE_BYTES, check_keys, format_settings, parse_settings, parse_toml
from pushsum.errors import CredentialsError, InvalidInputError
from pushsum.fleet.signed_settings import decode_settings
from pushsum.settings import SwarmSettings

FORMAT_VERSION = 1
AUTHORITY_FILE_NAME = "authority.pem"
# A certificate's alternative name, followed by the version of the settings that it was issued with.
SETTINGS_VERSION_URI_PREFIX = "pushsum:settings-version:"
EXPIRY_WARNING_PERIOD = timedelta(days=30)
_KEYS = ("format_version", "authority", "revocation_list", "signed_settings", "certificate", "private_key", "settings")
_PEM_PATTERN = re.compile(r"-----BEGIN [A-Z ]+-----[\w+/=\s]+-----END [A-Z ]+-----", re.ASCII)
_INVALID_PREFIX = "invalid credentials (`pushsum enroll` writes them)"
# OpenSSL constants that the ssl module does not name.
_X509_V_FLAG_NO_CHECK_TIME = 0x200000
_X509_V_ERR_CERT_REVOKED = 23

logger = logging.getLogger(__name__)


@dataclass(frozen=True, slots=True)
class Identity:
    """What a verified certificate says about its device."""

    name: str
    serial_number: int
    valid_from: datetime
    expires_at: datetime
    # That of the settings in its credentials file, or 0 if the certificate names none.
    settings_version: int = 0
    limits: DeviceLimits = NO_LIMITS


@dataclass(frozen=True, slots=True)
class CredentialsContent:
    """The fields of a credentials file, before any signature is checked."""

    # DER encoding.
    authority_certificate: bytes
    revocation_list: SignedDocument
    settings: SwarmSettings
    # None in a file from version 0.1. Otherwise `settings` is a readable copy of its swarm settings.
    signed_settings: SignedDocument | None
    certificate_pem: str
    # None in a certificate file, which the authority writes for a device that holds its own key.
    private_key_pem: str | None = field(repr=False)


@dataclass(frozen=True, slots=True)
class Credentials:
    """A verified credentials file. The file is not read again, and only OpenSSL holds the private key."""

    path: Path
    identity: Identity
    settings: SwarmSettings
    # DER encoding.
    authority_certificate: bytes
    # The documents at the time of issue. A running peer may have learned newer ones.
    revocation_list: SignedDocument
    signed_settings: SignedDocument | None
    # Mutual TLS 1.3 contexts for dialing and for accepting. Any enrolled device may answer at any address.
    client_context: ssl.SSLContext = field(compare=False)
    server_context: ssl.SSLContext = field(compare=False)

    @property
    def name(self) -> str:
        return self.identity.name

    @property
    def swarm_id(self) -> str:
        return compute_swarm_id(self.authority_certificate)

    def verify_document(self, document: SignedDocument, scratch_directory: Path | None = None) -> None:
        """Raise `CredentialsError` unless this swarm's authority signed `document`.

        OpenSSL accepts a CRL only as a PEM file. `OSError` means that neither `scratch_directory` nor a pipe worked.
        """
        verifier = _create_context(ssl.PROTOCOL_TLS_CLIENT, self.authority_certificate)
        verifier.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
        pem_data = format_pem("X509 CRL", document.data).encode()
        try:
            _load_revocation_list(verifier, pem_data, scratch_directory or _find_scratch_directory(self.path))
            _run_handshake(verifier, self.server_context)
        except ssl.SSLError as error:
            # OpenSSL looks the certificate up only after it has accepted the list's signature.
            if getattr(error, "verify_code", None) != _X509_V_ERR_CERT_REVOKED:
                raise CredentialsError(
                    f"{document.kind.label} {document.number} is not signed by the authority of swarm {self.swarm_id}: "
                    f"{error}"
                ) from error


def load_credentials(path: str | os.PathLike[str]) -> Credentials:
    """Return the credentials at `path`, or raise `CredentialsError` if they cannot be used now."""
    credentials = read_credentials(path)
    check_validity_period(credentials.identity, path)
    if (
        expires_at := credentials.identity.expires_at
    ).timestamp() - time.time() < EXPIRY_WARNING_PERIOD.total_seconds():
        logger.warning("the certificate in %s expires at %s; run `pushsum renew`", path, expires_at)
    if credentials.path.stat().st_mode & 0o077:
        logger.warning("%s holds a private key but other users can access it; run `chmod 600` on it", path)
    return credentials


def check_validity_period(identity: Identity, source: object) -> None:
    """Raise `CredentialsError` unless the certificate, which came from `source`, is valid now."""
    now = datetime.fromtimestamp(time.time(), UTC)
    if not identity.valid_from <= now <= identity.expires_at:
        remedy = f"check the clock, or run `pushsum renew {identity.name}` where the swarm's authority is"
        problem = "expired" if now > identity.expires_at else "is not valid yet"
        raise CredentialsError(
            f"the certificate in {source} {problem}: it is valid from {identity.valid_from} to {identity.expires_at}, "
            f"and the time is {now:%F %T%z}; {remedy}"
        )


def read_credentials(path: str | os.PathLike[str]) -> Credentials:
    """Return the credentials at `path` after checking the key and the signature, but not the validity period."""
    try:
        data = read_small_file(path, MAX_FILE_SIZE_BYTES)
    except InvalidInputError as error:
        raise CredentialsError(f"{_INVALID_PREFIX}: {error}") from error
    content = parse_credentials(data, path)
    if content.private_key_pem is None:
        raise CredentialsError(
            f"{path} has no private_key; `pushsum install` makes credentials from a certificate file"
        )
    try:
        with _open_pem_file(Path(path), data, [content.certificate_pem, content.private_key_pem]) as pem_path:
            return verify_credentials(content, pem_path, Path(path))
    except (ssl.SSLError, ValueError) as error:
        raise CredentialsError(f"the credentials in {path} are damaged: {error!r}") from error
    except OSError as error:
        raise CredentialsError(f"cannot pass the key in {path} to OpenSSL: {error}") from error


def parse_credentials(data: bytes, source: object) -> CredentialsContent:
    """Parse a credentials file or a certificate file. Errors name `source`."""
    try:
        if data.lstrip().startswith(b"-----BEGIN "):
            raise InvalidInputError(f"{source} is not valid TOML but a bare PEM file, which lacks the swarm's settings")
        content = parse_toml(data, source)
        if (version := content.get("format_version")) != FORMAT_VERSION:
            raise InvalidInputError(f"{source} has format_version {version!r:.100}, expected {FORMAT_VERSION}")
        check_keys(content, _KEYS)
        settings, signed_settings = parse_settings(content["settings"], source), None
        if "signed_settings" in content:
            signed_settings = _parse_document(DocumentKind.SETTINGS, content["signed_settings"])
            _check_unedited(settings, decode_settings(signed_settings).swarm, source)
        return CredentialsContent(
            base64.b64decode(content["authority"], validate=True),
            _parse_document(DocumentKind.REVOCATION_LIST, content["revocation_list"]),
            settings,
            signed_settings,
            _get_pem_block(content, "certificate"),
            _get_pem_block(content, "private_key") if "private_key" in content else None,
        )
    except InvalidInputError as error:
        raise CredentialsError(f"{_INVALID_PREFIX}: {error}") from error
    except (KeyError, TypeError, ValueError) as error:
        raise CredentialsError(f"the credentials in {source} are damaged: {error!r}") from error


def verify_credentials(content: CredentialsContent, pem_path: Path, path: Path) -> Credentials:
    """Load the key and certificate from `pem_path`. Raise `ssl.SSLError` unless they match `content`'s authority."""
    authority = content.authority_certificate
    client_context = _create_context(ssl.PROTOCOL_TLS_CLIENT, authority)
    server_context = _create_context(ssl.PROTOCOL_TLS_SERVER, authority)
    for context in (client_context, server_context):
        # The empty password keeps OpenSSL from prompting on the terminal for an encrypted key.
        context.load_cert_chain(pem_path, password="")
    identity = _run_handshake(_create_context(ssl.PROTOCOL_TLS_CLIENT, authority), server_context)
    documents = content.revocation_list, content.signed_settings
    return Credentials(
        path.absolute(), identity, content.settings, authority, *documents, client_context, server_context
    )


def format_credentials(content: CredentialsContent, comment: str) -> str:
    """The copy of the settings has the signed values that are no defaults, so the release that signed them reads it."""
    values = (
        json.loads(content.signed_settings.content)["swarm"] if content.signed_settings else asdict(content.settings)
    )
    private_key = f'private_key = """\n{content.private_key_pem}"""\n' if content.private_key_pem else ""
    documents = {"revocation_list": content.revocation_list, "signed_settings": content.signed_settings}
    document_lines = "".join(
        f'{key} = "{base64.b64encode(document.data).decode()}"\n' for key, document in documents.items() if document
    )
    return (
        f"# {comment}\n"
        f"format_version = {FORMAT_VERSION}\n"
        f'authority = "{base64.b64encode(content.authority_certificate).decode()}"\n'
        f"{document_lines}"
        f'certificate = """\n{content.certificate_pem}"""\n'
        f"{private_key}"
        f"\n[settings]\n{format_settings(values, omits_defaults=True)}"
    )


def format_pem(label: str, der_data: bytes) -> str:
    return f"-----BEGIN {label}-----\n{base64.encodebytes(der_data).decode()}-----END {label}-----\n"


def compute_swarm_id(authority_certificate: bytes) -> str:
    return hashlib.sha256(authority_certificate).hexdigest()[:16]


def get_remote_identity(ssl_object: ssl.SSLObject | ssl.SSLSocket) -> Identity:
    """Return the identity at the other end of a finished handshake."""
    certificate: Any = ssl_object.getpeercert()
    valid_from, expires_at = (
        datetime.fromtimestamp(ssl.cert_time_to_seconds(certificate[key]), UTC) for key in ("notBefore", "notAfter")
    )
    uris, prefix = [uri for _, uri in certificate.get("subjectAltName", ())], SETTINGS_VERSION_URI_PREFIX
    version = next((int(uri.removeprefix(prefix)) for uri in uris if uri.startswith(prefix)), 0)
    name, serial_number = certificate["subject"][0][0][1], int(certificate["serialNumber"], 16)
    return Identity(name, serial_number, valid_from, expires_at, version, DeviceLimits.from_uris(uris))


def _parse_document(kind: DocumentKind, base64_text: str) -> SignedDocument:
    return parse_document(kind, base64.b64decode(base64_text, validate=True))


def _check_unedited(settings: SwarmSettings, signed: SwarmSettings, source: object) -> None:
    for name, signed_value in asdict(signed).items():
        if (value := getattr(settings, name)) != signed_value:
            raise InvalidInputError(
                f"{source} was edited: {name} is {value!r}, but the authority signed {signed_value!r}; "
                "change settings with `pushsum configure`"
            )


def _get_pem_block(content: dict[str, Any], key: str) -> str:
    if not (match := _PEM_PATTERN.search(content[key])):
        raise ValueError(f"{key} is not in PEM format")
    return "".join(f"{line.strip()}\n" for line in match[0].splitlines())


def _open_pem_file(path: Path, data: bytes, pem_blocks: list[str]) -> contextlib.AbstractContextManager[Path]:
    """Return a file from which OpenSSL can read `pem_blocks`: `path`, whose content is `data`, or else a copy.

    The key is copied only if an editor or a TOML library has replaced the line feeds in those strings.
    """
    encoded_blocks = [("\n" + block).encode() for block in pem_blocks]
    if all(block in data.replace(b"\r\n", b"\n") for block in encoded_blocks):
        return contextlib.nullcontext(path)
    return create_temporary_copy(b"".join(encoded_blocks), _find_scratch_directory(path))


def _load_revocation_list(context: ssl.SSLContext, pem_data: bytes, scratch_directory: Path) -> None:
    """A full disk must not keep a revocation from applying. The pipe comes second, since a sandbox may lack /dev/fd."""
    try:
        with create_temporary_copy(pem_data, scratch_directory) as pem_path:
            context.load_verify_locations(pem_path)
    except ssl.SSLError:
        raise
    except OSError as file_error:
        try:
            with create_piped_copy(pem_data) as pem_path:
                context.load_verify_locations(pem_path)
        except ssl.SSLError:
            raise
        except OSError:
            raise file_error from None


def _find_scratch_directory(credentials_path: Path) -> Path:
    if os.access(credentials_path.parent, os.W_OK):
        return credentials_path.parent
    # Imported on demand: it costs memory in every peer.
    import tempfile

    return Path(tempfile.gettempdir())


def _create_context(protocol: ssl._SSLMethod, authority: bytes) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    if ssl.OPENSSL_VERSION_INFO < (3, 5):
        # Some systems prefer P-384, which triples a handshake's CPU time for no gain with P-256 certificates.
        # Later versions keep their defaults, which include a post-quantum group.
        context.set_ecdh_curve("prime256v1")
    context.check_hostname = False
    context.verify_mode = ssl.CERT_REQUIRED
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    context.load_verify_locations(cadata=authority)
    if protocol == ssl.PROTOCOL_TLS_SERVER:
        # Peers never resume sessions, so tickets would only cost bytes and CPU.
        context.num_tickets = 0
    return context


def _run_handshake(client_context: ssl.SSLContext, server_context: ssl.SSLContext) -> Identity:
    """Return the server's identity from an in-memory handshake that ignores the clock."""
    client_context.verify_flags |= _X509_V_FLAG_NO_CHECK_TIME
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = client_context.wrap_bio(to_client, to_server)
    server = server_context.wrap_bio(to_server, to_client, server_side=True)
    for endpoint in (client, server):
        with contextlib.suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    client.do_handshake()
    return get_remote_identity(client)
