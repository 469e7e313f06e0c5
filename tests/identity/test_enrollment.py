"""What an enrollment signs."""

import dataclasses
import json
import tomllib
import types

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization

from pushsum import InvalidInputError, sign_certificate_request, sign_settings
from pushsum.identity.certificate_requests import build_name
from pushsum.identity.credentials import format_credentials, load_credentials, parse_credentials


def test_a_generated_key_is_not_signed_under_a_second_name(swarm):
    pem = tomllib.loads(swarm.enroll_device("first").read_text())["private_key"]
    key = serialization.load_pem_private_key(pem.encode(), None)
    request = x509.CertificateSigningRequestBuilder(build_name("second")).sign(key, hashes.SHA256())
    with pytest.raises(InvalidInputError, match="belongs to device 'first'"):
        sign_certificate_request(swarm.directory, "second", request.public_bytes(serialization.Encoding.PEM))


def test_only_the_first_enrollment_signs_an_edit(swarm, caplog):
    for min_aggregation_count in (12, 24):
        (swarm.directory / "swarm.toml").write_text(f"min_aggregation_count = {min_aggregation_count}")
        assert load_credentials(swarm.enroll_device()).settings.min_aggregation_count == 12
    assert "until `pushsum configure` signs the edit" in caplog.text
    sign_settings(swarm.directory)
    assert load_credentials(swarm.enroll_device()).settings.min_aggregation_count == 24


def test_credentials_name_only_settings_that_the_signing_release_knows(swarm):
    """Release 0.4 refuses an unknown key, and compares the others with the signed ones."""
    signed = {"round_period_s": 0.05, "mixing": "groups", "group_size": 16, "staleness_limit_rounds": 40}
    content = parse_credentials(swarm.enroll_device().read_bytes(), "test")
    document = types.SimpleNamespace(data=b"", content=json.dumps({"swarm": signed}))
    text = format_credentials(dataclasses.replace(content, signed_settings=document), "renewed")
    assert tomllib.loads(text)["settings"] == {"round_period_s": 0.05, "mixing": "groups", "group_size": 16}
    assert tomllib.loads(swarm.enroll_device().read_text())["settings"] == {"round_period_s": 0.05}
