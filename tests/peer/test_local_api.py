"""`Client` and raw HTTP against the API of a real driver, served from a background thread."""

import json
import socket
from concurrent.futures import ThreadPoolExecutor

import httpx
import numpy as np
import pytest
import safetensors.numpy
from prometheus_client.parser import text_string_to_metric_families

from pushsum import (
    Client,
    CredentialsError,
    Estimate,
    InvalidInputError,
    PeerTimeoutError,
    PeerUnavailableError,
    StaleUpdateError,
    UpdateConflictError,
    sign_generation,
)
from pushsum.peer.config import PeerConfig, check_step_weight
from pushsum.peer.http_server import MAX_CONNECTION_COUNT
from pushsum.peer.unix_socket import connect_unix_socket, open_unix_listener
from tests.peer.support import serve_in_thread

MODEL = {"bias": np.zeros((), np.float16), "empty": np.zeros((0, 2), np.float32), "weights": np.zeros((2, 3))}
DELTA = {name: np.ones_like(array) for name, array in MODEL.items()}
RELEASE_0_5_RECEIPT_FIELDS = {"update_id", "update_index", "round_index", "scale", "digest", "generation", "is_final"}


@pytest.fixture
def seeds(unreachable_address):
    return [unreachable_address]


# Only a peer that is the whole swarm publishes its updates to itself.
without_seeds = pytest.mark.parametrize("seeds", [[]])


@pytest.fixture
def client(credentials_path, tmp_path, seeds):
    config = PeerConfig(tmp_path / "data", credentials_path, MODEL, 2.0, "127.0.0.1:0", seeds=seeds)
    # Longer than sockaddr_un allows.
    with serve_in_thread(config, tmp_path / ("directory" * 12) / "api.sock") as client:
        yield client


@pytest.fixture
def http_client(client, monkeypatch):
    monkeypatch.chdir(client.socket_path.parent)
    with httpx.Client(transport=httpx.HTTPTransport(uds="api.sock"), base_url="http://localhost") as http_client:
        yield http_client


def send_raw_request(client, data):
    with connect_unix_socket(client.socket_path, 60) as connection:
        connection.sendall(data)
        return connection.recv(4096)


@without_seeds
def test_results_keep_their_types(client):
    assert (client.get_receipt("one"), client.get_checkpoint()) == (None, None)
    receipt = client.submit_update(DELTA, update_id="one", base=client.get_estimate(), checkpoint=b"")
    assert (client.get_receipt("one"), client.get_checkpoint()) == (receipt, b"")
    client.submit_update(DELTA, update_id="two", checkpoint=bytes(range(256)) * 4096)
    assert client.get_checkpoint() == bytes(range(256)) * 4096
    estimate = client.get_estimate()
    assert list(estimate.tensors) == list(MODEL)
    for name, array in estimate.tensors.items():
        np.testing.assert_array_equal(array, DELTA[name] + DELTA[name], strict=True)
        assert array.flags.writeable and array.flags.aligned
    assert (client.get_join_receipt().weight, client.get_join_receipt().adopted_tensors) == (2.0, None)
    status = client.get_status()
    assert (status.update_count, status.peer_id) == (2, client.get_ledger_report().peer_id)
    assert client.socket_path.stat().st_mode & 0o777 == 0o600


def test_any_update_id_round_trips(client):
    update_ids = ["a b", "a+b", "a%20b", "a&as_step=true#?", "../..", "line\r\nbreak\0", "größe 😀", " ", "null"]
    for index, update_id in enumerate(update_ids, 1):
        receipt = client.submit_update(DELTA, update_id=update_id)
        assert (receipt.update_id, receipt.update_index) == (update_id, index)
        assert client.get_receipt(update_id) == receipt


def test_errors_keep_their_classes_and_change_nothing(client):
    receipt = client.submit_update(DELTA, update_id="one")
    stale_base = Estimate({}, client.get_estimate().round_index - 1000, is_current=True)
    oversized_delta = {"weights": np.zeros(20_000_000)}
    for expected_type, message, call in [
        (UpdateConflictError, "one", lambda: client.submit_update(MODEL, update_id="one")),
        (StaleUpdateError, "round", lambda: client.submit_update(DELTA, update_id="two", base=stale_base)),
        (InvalidInputError, "contains nan", lambda: client.submit_update(DELTA | {"bias": np.nan}, update_id="two")),
        (InvalidInputError, "missing tensors", lambda: client.submit_update({}, update_id="two")),
        (InvalidInputError, "exceeds the limit", lambda: client.submit_update(oversized_delta, update_id="two")),
        (InvalidInputError, "update_id", lambda: client.submit_update(DELTA, update_id=2)),
        (InvalidInputError, "too long", lambda: client.submit_update(DELTA, update_id="x" * 1_000_000)),
        (InvalidInputError, "timeout_s", lambda: client.wait_for_estimate(timeout_s=-1)),
        (CredentialsError, "not a revocation list", lambda: client.install_revocation_list(b"text")),
        (PeerTimeoutError, "no partner", lambda: client.fetch_partner_estimate(timeout_s=0.05)),
    ]:
        with pytest.raises(expected_type, match=message) as caught:
            call()
        assert caught.type is expected_type
    assert client.get_status().update_count == receipt.update_index


@without_seeds
def test_concurrent_retries_apply_once(client):
    with ThreadPoolExecutor(MAX_CONNECTION_COUNT + 20) as executor:
        receipts = set(executor.map(lambda index: client.submit_update(DELTA, update_id=str(index % 10)), range(300)))
    assert sorted(receipt.update_index for receipt in receipts) == list(range(1, 11))
    np.testing.assert_allclose(client.get_estimate().tensors["weights"], 10)


@without_seeds
def test_independent_http_and_safetensors_libraries_interoperate(http_client):
    data = safetensors.numpy.save(DELTA)
    chunked_body = iter([data[:5], data[5:]])
    assert http_client.post("/v1/updates?update_id=one", content=chunked_body).json()["update_index"] == 1
    assert safetensors.numpy.load(http_client.get("/v1/estimate").content)["bias"] == 1
    assert http_client.get("/v1/receipt?update_id=two").status_code == 204


@pytest.mark.parametrize(
    ("method", "target", "status"),
    [
        ("GET", "/", 404),
        ("GET", "/v1/leave", 404),
        ("GET", "/v1/receipt", 400),
        ("GET", "/v1/receipt?update_id=%ff", 400),
        ("GET", "/v1/receipt?update_id=a&update_id=b", 400),
        ("GET", "/v1/current-estimate?mixed_after=absent", 400),
        ("POST", "/v1/leave?timeout=1", 400),
        ("POST", "/v1/leave?timeout_s=NaN", 400),
        ("POST", "/v1/updates?update_id=a", 400),
        ("POST", "/v1/updates?update_id=a&checkpoint_size_bytes=1", 400),
        ("GET", "/v1/partner-estimate?timeout_s=0", 504),
    ],
)
def test_invalid_requests_get_json_errors(http_client, method, target, status):
    response = http_client.request(method, target)
    assert (response.status_code, list(response.json())) == (status, ["error_type", "message"])
    assert http_client.get("/v1/status").json()["phase"] == "active"


def test_malformed_and_truncated_requests_affect_no_other_client(client):
    head = b"POST /v1/updates?update_id=a HTTP/1.1\r\nHost: x\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
    assert send_raw_request(client, b"\x16\x03\x01 not HTTP\r\n\r\n").startswith(b"HTTP/1.1 400")
    assert send_raw_request(client, head % 10**15).startswith(b"HTTP/1.1 413")
    assert send_raw_request(client, head % 1000).startswith(b"HTTP/1.1 100")
    with connect_unix_socket(client.socket_path, 60):
        assert client.get_status().update_count == 0


def test_metrics_parse_as_prometheus_text(client, http_client):
    client.submit_update(DELTA, update_id="one")
    families = list(text_string_to_metric_families(http_client.get("/metrics").text))
    samples = {sample.name: sample for family in families for sample in family.samples}
    assert len(samples) == len(families)
    assert samples["pushsum_info"].labels["phase"] == "active"
    assert (samples["pushsum_updates"].value, samples["pushsum_round_period_seconds"].value) == (1, 0.05)
    assert samples["pushsum_disk_bytes_written_total"].value > 0


@pytest.mark.parametrize("response", [None, b"", b"HTTP/1.1 200 OK\r\nContent-Length: 100\r\n\r\n{"])
def test_silent_or_dying_peer_is_unavailable(tmp_path, response):
    with open_unix_listener(tmp_path / "api.sock") as listener, ThreadPoolExecutor(1) as executor:
        client = Client(tmp_path / "api.sock", response_timeout_s=0.05 if response is None else 60)
        call = executor.submit(client.submit_update, DELTA, update_id="one")
        if response is not None:
            listener.setblocking(True)
            with listener.accept()[0] as connection:
                connection.sendall(response)
        assert isinstance(call.exception(), PeerUnavailableError)


def test_connecting_waits_while_the_backlog_is_full(tmp_path):
    path = tmp_path / "api.sock"
    with open_unix_listener(path) as listener, ThreadPoolExecutor(1) as executor:
        listener.listen(0)
        connect_unix_socket(path, 60).close()
        with pytest.raises(TimeoutError):
            connect_unix_socket(path, 0.05)
        call = executor.submit(connect_unix_socket, path, 60)
        listener.accept()[0].close()
        with call.result() as connection:
            assert connection.send(b"x") == 1


def test_only_a_stale_socket_is_replaced(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with socket.socket(socket.AF_UNIX) as stale_socket:
        stale_socket.bind("api.sock")
    (tmp_path / "file").write_text("data")
    with open_unix_listener(tmp_path / "api.sock"):
        for name, message in (("api.sock", "already listening"), ("file", "not a socket")):
            with pytest.raises(InvalidInputError, match=message), open_unix_listener(tmp_path / name):
                pass
        connect_unix_socket(tmp_path / "api.sock", 60).close()
    assert [path.name for path in tmp_path.iterdir()] == ["file"]


def test_plus_sign_in_an_update_id_is_the_same_over_http_and_client(client, http_client):
    update_id = "2027-01-08T01:00:00+00:00"
    response = http_client.post(f"/v1/updates?update_id={update_id}", content=safetensors.numpy.save(DELTA))
    assert response.json()["update_id"] == update_id
    assert client.submit_update(DELTA, update_id=update_id).update_index == 1
    assert http_client.get(f"/v1/receipt?update_id={update_id}").json() == response.json()


def test_client_retry_of_a_form_encoded_id_does_not_apply_twice(client, http_client):
    http_client.post("/v1/updates?update_id=a+b", content=safetensors.numpy.save(DELTA))
    with pytest.raises(UpdateConflictError, match="may be a retry"):
        client.submit_update(DELTA, update_id="a b")
    assert client.submit_update({name: 2 * each for name, each in DELTA.items()}, update_id="a b").update_index == 2


def test_form_encoded_retry_of_an_id_with_a_space_applies_once(client, http_client):
    client.submit_update(DELTA, update_id="a b")
    receipt = http_client.post("/v1/updates?update_id=a+b", content=safetensors.numpy.save(DELTA)).json()
    assert (receipt["update_id"], client.get_status().update_count) == ("a b", 1)
    client.submit_update(DELTA, update_id="a+b")
    assert http_client.get("/v1/receipt?update_id=a+b").json()["update_index"] == 2


@without_seeds
def test_an_update_without_a_generation_is_checked_against_the_last_http_read(swarm, client, http_client):
    def post_update(update_id):
        return http_client.post(f"/v1/updates?update_id={update_id}", content=safetensors.numpy.save(DELTA)).json()

    client.get_estimate()
    client.install_generation(sign_generation(swarm.directory, MODEL))
    assert "names no generation" in post_update("unread")["message"]
    http_client.get("/v1/estimate")
    assert post_update("unread")["generation"] == 1
    client.install_generation(sign_generation(swarm.directory, MODEL))
    client.get_estimate()
    assert post_update("unread")["generation"] == 1
    assert post_update("old").get("error_type") == "StaleUpdateError"
    with pytest.raises(StaleUpdateError, match="names no generation"):
        Client(client.socket_path).submit_update(DELTA, update_id="other")
    http_client.get("/v1/estimate")
    assert post_update("new")["generation"] == 2


def test_a_metric_that_is_retried_after_a_lost_response_counts_once(client, monkeypatch):
    added_means, send_request = [], client._send_request

    def record_addition(total, added):
        added_means.append(added.mean)
        return total

    def lose_response(*arguments):
        send_request(*arguments)
        raise PeerUnavailableError("no response")

    monkeypatch.setattr("pushsum.metrics.recorder.combine_values", record_addition)
    with monkeypatch.context() as patch, pytest.raises(PeerUnavailableError):
        patch.setattr(client, "_send_request", lose_response)
        client.record_metric("loss", 1)
    for value in (2, 1, 3, 1):
        client.record_metric("loss", value)
    assert added_means == [1, 2, 3, 1]


def test_a_client_of_release_0_5_gets_only_the_receipt_fields_that_it_knows(client, http_client):
    assert not client.submit_update(DELTA, update_id="step", as_step=True).is_scale_exact
    assert http_client.get("/v1/receipt?update_id=step").json()["is_scale_exact"] is False
    response = http_client.get("/v1/receipt?update_id=step", headers={"Pushsum-Client": "1"})
    assert response.json().keys() == RELEASE_0_5_RECEIPT_FIELDS


@without_seeds
def test_a_client_waits_and_withdraws_on_a_peer_of_release_0_5(client, monkeypatch):
    receipt, send_request = client.submit_update(DELTA, update_id="update"), client._send_request

    def check_request(route, parameters, parts, socket_timeout_s, headers):
        if "mixed_after" in parameters:
            assert json.loads(dict(headers)[b"pushsum-receipt"]).keys() == RELEASE_0_5_RECEIPT_FIELDS
        if "step_weight" in parameters:
            check_step_weight(float(parameters["step_weight"]))
        return send_request(route, parameters, parts, socket_timeout_s, headers)

    monkeypatch.setattr(client, "_send_request", check_request)
    assert client.wait_for_estimate(mixed_after=receipt).is_current
    client.announce_step_weight(0)
    for step_weight in (-1, 1e-12, False):
        with pytest.raises(InvalidInputError, match="step_weight"):
            client.announce_step_weight(step_weight)
