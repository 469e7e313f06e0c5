"""Device keys and their PKCS #10 certificate requests. A phone makes both with its platform's own tools instead."""

import os
import re
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import NameOID, SignatureAlgorithmOID

from pushsum.base.private_files import write_private_file
from pushsum.errors import CredentialsError, InvalidInputError
from pushsum.identity.key_files import describe_pem_blocks, read_private_key

MAX_REQUEST_SIZE_BYTES = 64 * 1024
_DER_SEQUENCE_TAG = b"\x30"
# Names are also file names. X.509 limits a common name to 64 characters.
_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")


def create_certificate_request(name: str, key_path: str | os.PathLike[str]) -> bytes:
    """Return a PEM certificate request for the device `name`. The key at `key_path` is created if it is missing."""
    check_device_name(name)
    if not os.path.lexists(key_path):
        write_private_file(Path(key_path), [encode_private_key(generate_private_key())])
    key_pem = read_private_key(key_path)
    try:
        key = serialization.load_pem_private_key(key_pem.encode(), password=None)
    except (TypeError, ValueError, UnsupportedAlgorithm) as error:
        raise CredentialsError(f"the private key in {key_path} is invalid: {error!s:.300}") from error
    if not isinstance(key, ec.EllipticCurvePrivateKey) or not isinstance(key.curve, ec.SECP256R1):
        raise CredentialsError(f"{key_path} must hold an elliptic-curve key on P-256")
    request = x509.CertificateSigningRequestBuilder(build_name(name)).sign(key, hashes.SHA256())
    return request.public_bytes(serialization.Encoding.PEM)


def verify_certificate_request(data: bytes) -> ec.EllipticCurvePublicKey:
    """Return the public key of a PEM or DER request that is signed with it. Its subject and extensions are ignored."""
    if not isinstance(data, bytes) or len(data) > MAX_REQUEST_SIZE_BYTES:
        raise InvalidInputError(f"request must be a bytes object of at most {MAX_REQUEST_SIZE_BYTES} bytes")
    try:
        request = x509.load_pem_x509_csr(data) if b"-----BEGIN" in data else x509.load_der_x509_csr(data)
        key, is_signed = request.public_key(), request.is_signature_valid
    except (ValueError, x509.InvalidVersion) as error:
        reason = error if data.startswith(_DER_SEQUENCE_TAG) else describe_pem_blocks(data)
        raise InvalidInputError(f"request is not a PKCS #10 certificate request in PEM or DER: {reason}") from error
    except UnsupportedAlgorithm as error:
        raise InvalidInputError(f"the certificate request must use P-256 and SHA-256: {error}") from error
    if not isinstance(key, ec.EllipticCurvePublicKey) or not isinstance(key.curve, ec.SECP256R1):
        raise InvalidInputError("the key in the certificate request must be an elliptic-curve key on P-256")
    if request.signature_algorithm_oid == SignatureAlgorithmOID.ECDSA_WITH_SHA1:
        raise InvalidInputError("the certificate request is signed with SHA-1, which is insecure; use SHA-256")
    if not is_signed:
        raise InvalidInputError("the certificate request has an invalid signature")
    return key


def check_device_name(name: str) -> None:
    if not isinstance(name, str) or not _NAME_PATTERN.fullmatch(name):
        raise InvalidInputError(
            f"a device name must be 1 to 64 ASCII letters, digits, '.', '_' or '-', "
            f"and start with a letter or digit, got {name!r:.100}"
        )


def build_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name)])


def generate_private_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def encode_private_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
