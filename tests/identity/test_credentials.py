import contextlib
import ssl
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pytest
import tomli_w
from cryptography import x509

from pushsum.base.documents import MAX_DOCUMENT_SIZE_BYTES, DocumentKind, compute_name_serial_number, parse_document
from pushsum.errors import CredentialsError, InvalidInputError
from pushsum.identity import authority as authority_module
from pushsum.identity.authority import create_swarm, enroll_device, open_authority
from pushsum.identity.credentials import get_remote_identity, load_credentials, read_credentials
from pushsum.settings import SwarmSettings
from tests.fuzzing import fuzz_parser


def run_handshake(client_path, server_path):
    """Return the names that the client and the server see."""
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = read_credentials(client_path).client_context.wrap_bio(to_client, to_server)
    server = read_credentials(server_path).server_context.wrap_bio(to_server, to_client, server_side=True)
    for endpoint in (client, server) * 2:
        with contextlib.suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    assert client.version() == server.version() == "TLSv1.3"
    return get_remote_identity(client).name, get_remote_identity(server).name


def enroll_with_clock_offset(swarm, monkeypatch, offset):
    class OffsetDatetime(datetime):
        @classmethod
        def now(cls, tz=None):
            return datetime.now(tz) + offset

    with monkeypatch.context() as patch:
        patch.setattr(authority_module, "datetime", OffsetDatetime)
        return swarm.enroll_device("offset")


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_devices_of_one_swarm_authenticate_each_other(swarm):
    phone_path, laptop_path = swarm.enroll_device("phone"), swarm.enroll_device("laptop")
    assert run_handshake(phone_path, laptop_path) == ("laptop", "phone")
    credentials = load_credentials(phone_path)
    assert (credentials.swarm_id, credentials.name, credentials.settings) == (swarm.swarm_id, "phone", swarm.settings)
    assert credentials.client_context.verify_flags & ssl.VERIFY_X509_STRICT


def test_device_of_another_swarm_is_refused(swarm_factory):
    with pytest.raises(ssl.SSLCertVerificationError):
        run_handshake(swarm_factory().enroll_device(), swarm_factory().enroll_device())


def test_all_files_are_owner_only(tmp_path):
    create_swarm(tmp_path / "swarm", SwarmSettings())
    enroll_device(tmp_path / "swarm", "phone", tmp_path / "output" / "phone.credentials")
    assert {path.stat().st_mode & 0o077 for path in tmp_path.rglob("*")} == {0}


def test_readable_key_is_reported(credentials_path, caplog):
    credentials_path.chmod(0o644)
    load_credentials(credentials_path)
    assert "chmod 600" in caplog.text


def test_refused_operations_change_nothing(swarm, swarm_factory):
    phone_path, laptop_path = swarm.enroll_device("phone"), swarm.enroll_device("laptop")
    foreign_path = swarm_factory().enroll_device("phone")
    unused_path = swarm.directory / "unused"
    files = read_files(swarm.directory)
    with pytest.raises(InvalidInputError, match="never overwritten"):
        create_swarm(swarm.directory, SwarmSettings())
    with open_authority(swarm.directory) as authority:
        for operation, arguments, message in [
            (authority.enroll_devices, [{"new": unused_path, "phone": unused_path}], "already enrolled"),
            (authority.enroll_devices, [{"new": phone_path}], "never overwritten"),
            (authority.enroll_devices, [{"../new": unused_path}], "device name"),
            (authority.enroll_devices, [{"new": unused_path}, 0], "validity_days"),
            (authority.enroll_devices, [{"new": phone_path / "file"}], "cannot create"),
            (authority.enroll_devices, [{"new": swarm.directory / ("x" * 300)}], "cannot write"),
            (authority.renew_devices, [{"phone": laptop_path}], "another device"),
            (authority.renew_devices, [{"phone": foreign_path}], "another device or swarm"),
            (authority.renew_devices, [{"phone": swarm.directory / "authority.pem"}], "invalid credentials"),
            (authority.renew_devices, [{"absent": unused_path}], "not enrolled"),
            (authority.revoke_devices, [["phone", "absent"]], "not enrolled"),
        ]:
            with pytest.raises(InvalidInputError, match=message):
                operation(*arguments)
    assert read_files(swarm.directory) == files


def test_concurrent_revocations_are_all_kept(swarm):
    def enroll_and_revoke(index):
        credentials = load_credentials(swarm.enroll_device(f"phone-{index}"))
        with open_authority(swarm.directory) as authority:
            authority.revoke_devices([credentials.name])
        return credentials.identity.serial_number

    with ThreadPoolExecutor(4) as executor:
        serial_numbers = set(executor.map(enroll_and_revoke, range(12)))
    serial_numbers |= {compute_name_serial_number(f"phone-{index}") for index in range(12)}
    data = (swarm.directory / "revocations.crl").read_bytes()
    document = parse_document(DocumentKind.REVOCATION_LIST, data)
    assert (document.number, document.serial_numbers) == (12, serial_numbers)
    assert {entry.serial_number for entry in x509.load_der_x509_crl(data)} == serial_numbers


def test_certificate_from_a_clock_that_is_a_day_ahead_is_accepted(swarm, monkeypatch):
    path = enroll_with_clock_offset(swarm, monkeypatch, timedelta(hours=26))
    assert load_credentials(path).name == "offset"
    assert run_handshake(swarm.enroll_device("phone"), path) == ("offset", "phone")


@pytest.mark.parametrize(("offset_days", "message"), [(-366, "expired"), (8, "is not valid yet")])
def test_certificate_outside_its_validity_is_refused_until_renewed(swarm, monkeypatch, offset_days, message):
    path = enroll_with_clock_offset(swarm, monkeypatch, timedelta(days=offset_days))
    with pytest.raises(CredentialsError, match=f"{message}.*pushsum renew offset"):
        load_credentials(path)
    with pytest.raises(ssl.SSLCertVerificationError):
        run_handshake(swarm.enroll_device(), path)
    with open_authority(swarm.directory) as authority:
        authority.renew_devices({"offset": path})
    assert load_credentials(path).identity.expires_at > datetime.now(UTC) + timedelta(days=364)


def test_approaching_expiry_is_logged(credentials_path, monkeypatch, caplog):
    later = time.time() + timedelta(days=350).total_seconds()
    monkeypatch.setattr(time, "time", lambda: later)
    load_credentials(credentials_path)
    assert "expires at" in caplog.text


def test_renewal_carries_edited_settings_and_revocation_covers_old_certificates(swarm):
    path = swarm.enroll_device("phone")
    old_credentials = load_credentials(path)
    (swarm.directory / "swarm.toml").write_text("max_update_norm = 2.5")
    with open_authority(swarm.directory) as authority:
        authority.sign_settings()
        authority.renew_devices({"phone": path})
        new_credentials = load_credentials(path)
        revocation_list = authority.revoke_devices(["phone"])
        assert authority.revoke_devices(["phone"]) == revocation_list
        with pytest.raises(CredentialsError, match="revoked"):
            authority.renew_devices({"phone": path})
    assert new_credentials.settings == SwarmSettings(max_update_norm=2.5)
    serial_numbers = {c.identity.serial_number for c in (old_credentials, new_credentials)}
    assert revocation_list.serial_numbers == serial_numbers | {compute_name_serial_number("phone")}
    assert len(revocation_list.serial_numbers) == 3
    assert load_credentials(swarm.enroll_device()).revocation_list == revocation_list


@pytest.mark.parametrize("kind", [DocumentKind.REVOCATION_LIST, DocumentKind.SETTINGS])
def test_only_the_authority_can_sign_a_document(swarm, swarm_factory, kind):
    credentials = load_credentials(swarm.enroll_device("phone"))
    with open_authority(swarm.directory) as authority:
        authority.revoke_devices(["phone"])
    data = (swarm.directory / kind.file_name).read_bytes()
    credentials.verify_document(parse_document(kind, data))
    # Every byte, because a list that revokes the verifier itself takes another path through OpenSSL.
    flipped = [data[:index] + bytes([data[index] ^ 1]) + data[index + 1 :] for index in range(len(data))]
    foreign_data = (swarm_factory().directory / kind.file_name).read_bytes()
    for invalid_data in (*flipped, foreign_data, b"", data[:-1], data + data, bytes(MAX_DOCUMENT_SIZE_BYTES + 1)):
        with pytest.raises(CredentialsError):
            credentials.verify_document(parse_document(kind, invalid_data))


@pytest.mark.parametrize("newline", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize(
    "rewrite",
    [
        str,
        lambda text: tomli_w.dumps(tomllib.loads(text)),
        lambda text: tomli_w.dumps(dict(reversed(tomllib.loads(text).items())), multiline_strings=True),
        lambda text: text.replace('= """\n', '= """'),
        lambda text: text.replace('\n"""', '"""'),
    ],
    ids=["unchanged", "escaped line feeds", "reordered", "no leading line feed", "no trailing line feed"],
)
def test_any_equivalent_toml_is_accepted(swarm, credentials_path, rewrite, newline):
    expected = load_credentials(credentials_path)
    credentials_path.write_text(rewrite(credentials_path.read_text()), encoding="utf-8-sig", newline=newline)
    files = read_files(swarm.directory)
    assert load_credentials(credentials_path) == expected
    assert run_handshake(credentials_path, credentials_path) == (expected.name, expected.name)
    assert read_files(swarm.directory) == files


def test_unchanged_credentials_need_no_writable_directory(credentials_path, monkeypatch):
    monkeypatch.delattr("pushsum.identity.credentials.create_temporary_copy")
    load_credentials(credentials_path)


def test_fuzzed_credentials_keep_their_identity_or_are_refused(credentials_path):
    expected = read_credentials(credentials_path).identity

    def parse(data):
        credentials_path.write_bytes(data)
        assert read_credentials(credentials_path).identity == expected

    text = credentials_path.read_text()
    fuzz_parser(parse, [text.encode(), tomli_w.dumps(tomllib.loads(text)).encode()], CredentialsError, case_count=300)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("format_version = 1", "format_version = 2", "format_version 2"),
        ("round_period_s", "round_period", "did you mean 'round_period_s'"),
        ('authority = "M', 'authority = "X', "damaged"),
        ("PRIVATE KEY", "PRIVATE", "damaged"),
        ('"""', "", "not valid TOML"),
    ],
)
def test_damaged_credentials_are_refused(credentials_path, old, new, message):
    credentials_path.write_text(credentials_path.read_text().replace(old, new))
    with pytest.raises(CredentialsError, match=message):
        load_credentials(credentials_path)
