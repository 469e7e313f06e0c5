"""Reads a device's private key from the files that key tools write, and names the format of any other file."""

import base64
import binascii
import contextlib
import os
import re
from typing import Any

from asn1crypto import csr, keys, pkcs12, x509

from pushsum.base.private_files import read_small_file
from pushsum.errors import CredentialsError
from pushsum.identity.credentials import format_pem

_MAX_KEY_SIZE_BYTES = 64 * 1024
_PEM_KEY_PATTERN = re.compile(rb"-----BEGIN (?:EC )?PRIVATE KEY-----([\w+/=\s]+)-----END")
_PEM_LABEL_PATTERN = re.compile(rb"-----BEGIN ([A-Z0-9 ]{1,40})-----")
_OTHER_STRUCTURES = {
    pkcs12.Pfx: "it is a PKCS #12 archive; extract the key with `openssl pkcs12 -nocerts -nodes`",
    keys.EncryptedPrivateKeyInfo: "it is encrypted; decrypt it with `openssl pkey`",
    keys.RSAPrivateKey: "it is an RSA key",
    keys.PublicKeyInfo: "it is a public key",
    x509.Certificate: "it is a certificate",
    csr.CertificationRequest: "it is a certificate request",
}


def read_private_key(path: str | os.PathLike[str]) -> str:
    """Return the P-256 key at `path`, which is PKCS #8 or SEC 1 in PEM or DER, as one PEM block."""
    data = read_small_file(path, _MAX_KEY_SIZE_BYTES)
    if match := _PEM_KEY_PATTERN.search(data):
        with contextlib.suppress(binascii.Error):
            data = base64.b64decode(match[1])
    if key := _decode_der(keys.PrivateKeyInfo, data):
        label, algorithm = "PRIVATE KEY", key["private_key_algorithm"]
        key_type = algorithm["parameters"] if algorithm["algorithm"] == "ec" else algorithm["algorithm"]
    elif key := _decode_der(keys.ECPrivateKey, data):
        label, key_type = "EC PRIVATE KEY", key["parameters"]
    else:
        reason = "its PEM block is damaged" if match else _describe_other_file(data)
        raise CredentialsError(f"{path} is not an unencrypted private key on P-256, in PEM or DER: {reason}")
    # A curve that is given by its parameters has no name. OpenSSL checks that one.
    if isinstance(key_type, str) and key_type != "secp256r1":
        raise CredentialsError(f"{path} must hold an elliptic-curve key on P-256, got {key_type:.100}")
    return format_pem(label, data)


def describe_pem_blocks(data: bytes) -> str:
    """Return what `data`, which is not valid DER, holds instead. No part of a key is quoted."""
    if not data.strip():
        return "it is empty"
    if not (labels := _PEM_LABEL_PATTERN.findall(data)):
        return "it has no PEM block; a PEM file must be saved as ASCII or UTF-8, not UTF-16"
    return f"its PEM block {labels[-1].decode()!r} is damaged or of another type"


def _describe_other_file(data: bytes) -> str:
    if b"BEGIN ENCRYPTED PRIVATE KEY" in data or b"Proc-Type: 4,ENCRYPTED" in data:
        return _OTHER_STRUCTURES[keys.EncryptedPrivateKeyInfo]
    reasons = (reason for structure, reason in _OTHER_STRUCTURES.items() if _decode_der(structure, data))
    return next(reasons, None) or describe_pem_blocks(data)


def _decode_der(structure: Any, data: bytes) -> Any:
    """Return the fields of `data` as an ASN.1 `structure`, or None if it is not one."""
    try:
        return structure.load(data).native
    except (ValueError, TypeError, LookupError, AttributeError, OverflowError, RecursionError):
        return None
