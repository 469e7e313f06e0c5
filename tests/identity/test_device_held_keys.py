import shutil
import subprocess

import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec

from pushsum import (
    CredentialsError,
    InvalidInputError,
    Peer,
    create_certificate_request,
    install_certificate,
    sign_certificate_request,
)
from pushsum.identity.authority import open_authority
from pushsum.identity.certificate_requests import build_name, verify_certificate_request
from pushsum.identity.credentials import load_credentials, parse_credentials
from tests.fuzzing import fuzz_parser
from tests.peer.support import create_model, wait_for_average, wait_until


@pytest.fixture(autouse=True)
def device_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def request_certificate(swarm, name="phone", key_path="key", **options):
    return sign_certificate_request(swarm.directory, name, create_certificate_request(name, key_path), **options)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def build_request(key):
    """Return a DER request that asks to be a certificate authority with another name."""
    builder = x509.CertificateSigningRequestBuilder(build_name("admin"))
    builder = builder.add_extension(x509.BasicConstraints(ca=True, path_length=None), critical=True)
    return builder.sign(key, hashes.SHA256()).public_bytes(serialization.Encoding.DER)


def test_device_joins_renews_and_is_revoked_among_running_peers(swarm, tmp_path):
    def open_phone():
        return Peer("phone", credentials="credentials", model=create_model(3), listen=None, seeds=[laptop.address])

    # The first response is lost, so the device repeats its request.
    request_certificate(swarm)
    first_identity = install_certificate(request_certificate(swarm), "key", "credentials")
    with Peer("laptop", credentials=swarm.enroll_device(), model=create_model(1), listen="127.0.0.1:0") as laptop:
        with open_phone() as phone:
            wait_for_average([laptop, phone], 2)
            certificate = request_certificate(swarm, key_path="new-key", is_renewal=True)
            assert install_certificate(certificate, "new-key", "credentials") != first_identity
            phone.submit_update(create_model(2), update_id="one")
        with open_phone() as phone:
            wait_for_average([laptop, phone], 3)
            with open_authority(swarm.directory) as authority:
                revocation_list = authority.revoke_devices(["phone"])
            assert len(revocation_list.serial_numbers) == 4  # Three certificates and the name.
            laptop.install_revocation_list(revocation_list.data)
            wait_until(lambda: "(phone) is revoked" in (laptop.get_status().last_refusal or ""))
    secret_line = (tmp_path / "new-key").read_bytes().splitlines()[2]
    assert not any(secret_line in data for data in (certificate, *read_files(swarm.directory).values()))


def test_der_files_work_and_only_the_key_is_taken_from_a_request(swarm, tmp_path):
    key = ec.derive_private_key(1234, ec.SECP256R1())
    der_format = serialization.Encoding.DER, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    (tmp_path / "key").write_bytes(key.private_bytes(*der_format))
    certificate = sign_certificate_request(swarm.directory, "phone", build_request(key))
    assert install_certificate(certificate, "key", "credentials").name == "phone"
    extensions = x509.load_pem_x509_certificate(parse_credentials(certificate, "").certificate_pem.encode()).extensions
    assert not any(isinstance(extension.value, x509.BasicConstraints) for extension in extensions)


@pytest.mark.skipif(not shutil.which("openssl"), reason="the openssl command is not installed")
@pytest.mark.parametrize("key_format", ["PEM", "DER"])
def test_key_and_request_from_openssl(swarm, key_format):
    options = ["-noout", "-outform", "DER"] if key_format == "DER" else []
    subprocess.run(["openssl", "ecparam", "-genkey", "-name", "prime256v1", "-out", "key", *options], check=True)
    request = subprocess.check_output(["openssl", "req", "-new", "-key", "key", "-subj", "/CN=phone"])
    identity = install_certificate(sign_certificate_request(swarm.directory, "phone", request), "key", "credentials")
    assert load_credentials("credentials").identity == identity


@pytest.fixture
def run_openssl():
    """Return a function that returns the output of `openssl`. The files `key` and `self-signed` exist."""
    if not shutil.which("openssl"):
        pytest.skip("the openssl command is not installed")

    def run_process(arguments):
        return subprocess.check_output(["openssl", *arguments.split()])

    run_process("genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out key")
    run_process("req -x509 -key key -subj /CN=phone -out self-signed")
    return run_process


@pytest.mark.parametrize(
    ("arguments", "encoding", "message"),
    [
        ("req -new -key key -subj /CN=phone -sha1", "latin-1", "signed with SHA-1"),
        ("req -new -key key -subj /CN=phone", "utf-16", "not UTF-16"),
        ("req -new -key key -subj /CN=phone", "utf-16-be", "not UTF-16"),
        ("req -new -newkey ed25519 -nodes -keyout other -subj /CN=phone", "latin-1", "P-256"),
        ("x509 -in self-signed", "latin-1", "PEM block 'CERTIFICATE'"),
        ("pkey -in key", "latin-1", "PEM block 'PRIVATE KEY'"),
    ],
)
def test_the_refusal_of_a_request_names_the_cause(run_openssl, arguments, encoding, message):
    with pytest.raises(InvalidInputError, match=message):
        verify_certificate_request(run_openssl(arguments).decode("latin-1").encode(encoding))


@pytest.mark.parametrize(
    ("arguments", "encoding", "message"),
    [
        ("pkcs12 -export -inkey key -in self-signed -passout pass:", "latin-1", "PKCS #12"),
        ("pkcs8 -topk8 -in key -passout pass:secret", "latin-1", "it is encrypted"),
        ("pkcs8 -topk8 -in key -passout pass:secret -outform DER", "latin-1", "it is encrypted"),
        ("ec -in key -aes128 -passout pass:secret", "latin-1", "it is encrypted"),
        ("pkey -in key", "utf-16", "not UTF-16"),
        ("pkey -in key -pubout", "latin-1", "PEM block 'PUBLIC KEY'"),
        ("pkey -in key -pubout -outform DER", "latin-1", "it is a public key"),
        ("x509 -in self-signed -outform DER", "latin-1", "it is a certificate$"),
        ("req -new -key key -subj /CN=phone -outform DER", "latin-1", "it is a certificate request"),
        ("ecparam -genkey -name secp384r1", "latin-1", "P-256, got secp384r1"),
        ("genpkey -algorithm ed25519", "latin-1", "P-256, got ed25519"),
        ("genpkey -algorithm RSA", "latin-1", "P-256, got rsa"),
    ],
)
def test_the_refusal_of_a_key_names_the_cause(swarm, tmp_path, run_openssl, arguments, encoding, message):
    (tmp_path / "other").write_bytes(run_openssl(arguments).decode("latin-1").encode(encoding))
    with pytest.raises(CredentialsError, match=message):
        install_certificate(request_certificate(swarm), "other", "credentials")
    with pytest.raises(CredentialsError, match=message):
        create_certificate_request("phone", "other")


def test_refused_requests_change_nothing(swarm):
    request_certificate(swarm)
    request_certificate(swarm, "stolen", "stolen-key")
    with open_authority(swarm.directory) as authority:
        authority.revoke_devices(["stolen"])
    stolen_request = create_certificate_request("stolen", "stolen-key")
    new_request = build_request(ec.derive_private_key(1234, ec.SECP256R1()))
    files = read_files(swarm.directory)
    for name, request, options, message in [
        ("phone", new_request, {}, "already enrolled with another key"),
        ("absent", new_request, {"is_renewal": True}, "not enrolled"),
        ("stolen", stolen_request, {}, "is revoked"),
        ("stolen", new_request, {"is_renewal": True}, "is revoked"),
        ("new", stolen_request, {}, "belongs to device 'stolen'"),
        ("../new", new_request, {}, "device name"),
        ("new", new_request, {"validity_days": 0}, "validity_days"),
        ("new", new_request.replace(b"admin", b"other"), {}, "invalid signature"),
        ("new", build_request(ec.derive_private_key(1234, ec.SECP384R1())), {}, "P-256"),
        ("new", b"text", {}, "not a PKCS #10"),
        ("new", b"", {}, "it is empty"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            sign_certificate_request(swarm.directory, name, request, **options)
    assert read_files(swarm.directory) == files


def test_refused_installations_keep_the_old_credentials(swarm, swarm_factory, tmp_path):
    install_certificate(request_certificate(swarm), "key", "credentials")
    cases = [
        (request_certificate(swarm, key_path="new-key", is_renewal=True), "key", "not for the key"),
        (request_certificate(swarm, "tablet", "tablet-key"), "tablet-key", "never overwritten"),
        (request_certificate(swarm_factory()), "key", "never overwritten"),
        (request_certificate(swarm), swarm.directory / "swarm.toml", "not an unencrypted private key"),
        (create_certificate_request("phone", "key"), "key", "not valid TOML"),
    ]
    files = read_files(tmp_path)
    for certificate, key_path, message in cases:
        with pytest.raises(InvalidInputError, match=message):
            install_certificate(certificate, key_path, "credentials")
    assert read_files(tmp_path) == files


def test_certificate_file_is_not_accepted_as_credentials(swarm, tmp_path):
    (tmp_path / "certificate").write_bytes(request_certificate(swarm))
    with pytest.raises(CredentialsError, match="pushsum install"):
        load_credentials("certificate")


def test_fuzzed_requests_certificates_and_keys_are_accepted_or_refused(swarm, tmp_path):
    def install_with_key(data):
        (tmp_path / "key").write_bytes(data)
        create_certificate_request("phone", "key")
        install_certificate(certificate, "key", "credentials")

    certificate = request_certificate(swarm)
    requests = [create_certificate_request("phone", "key"), build_request(ec.derive_private_key(1234, ec.SECP256R1()))]
    fuzz_parser(verify_certificate_request, requests, InvalidInputError)
    fuzz_parser(
        lambda data: install_certificate(data, "key", "credentials"), [certificate], InvalidInputError, case_count=100
    )
    fuzz_parser(install_with_key, [(tmp_path / "key").read_bytes()], InvalidInputError, case_count=200)
