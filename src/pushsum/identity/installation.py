"""Combines a device's own key with the authority's certificate file. It runs on phones: it needs no `cryptography`.

A certificate file is a credentials file without `private_key`, so it is not secret.
"""

import dataclasses
import os
import ssl
from pathlib import Path

from pushsum.base.private_files import create_private_directory, create_temporary_copy, write_private_file
from pushsum.errors import CredentialsError, InvalidInputError
from pushsum.identity.credentials import (
    Credentials,
    Identity,
    check_validity_period,
    format_credentials,
    parse_credentials,
    read_credentials,
    verify_credentials,
)
from pushsum.identity.key_files import read_private_key


def install_certificate(
    certificate: bytes, key_path: str | os.PathLike[str], credentials_path: str | os.PathLike[str]
) -> Identity:
    """Write `credentials_path` from the result of `sign_certificate_request` and the key that made the request.

    An existing file is replaced only if it belongs to the same device and swarm.
    """
    if not isinstance(certificate, bytes):
        raise InvalidInputError(f"certificate must be of type bytes, got {type(certificate).__name__}")
    content = parse_credentials(certificate, "the certificate file")
    content = dataclasses.replace(content, private_key_pem=read_private_key(key_path))
    data = format_credentials(content, "Secret pushsum credentials, with a key that was made on this device.").encode()
    path = Path(credentials_path)
    try:
        create_private_directory(path.parent)
        with create_temporary_copy(data, path.parent) as pem_path:
            credentials = verify_credentials(content, pem_path, path)
        for document in filter(None, (content.revocation_list, content.signed_settings)):
            credentials.verify_document(document, path.parent)
    except (ssl.SSLError, ValueError) as error:
        raise CredentialsError(
            f"the certificate file is damaged or is not for the key in {key_path}: {error}"
        ) from error
    except OSError as error:
        raise InvalidInputError(f"cannot write {path}: {error.strerror}") from error
    check_validity_period(credentials.identity, "the certificate file")
    if is_renewal := os.path.lexists(path):
        _check_same_device(read_credentials(path), credentials)
    write_private_file(path, [data], overwrite=is_renewal)
    return credentials.identity


def _check_same_device(old: Credentials, new: Credentials) -> None:
    if (old.swarm_id, old.name) != (new.swarm_id, new.name):
        raise InvalidInputError(
            f"{old.path} holds the key of {old.name} in swarm {old.swarm_id}, but the certificate is for "
            f"{new.name} in swarm {new.swarm_id}; keys are never overwritten"
        )
