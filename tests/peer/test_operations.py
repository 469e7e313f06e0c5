"""The table of operations matches the interface and the documented API, and both front ends apply it alike."""

import contextlib
import dataclasses
import inspect
import json
import re
from fractions import Fraction
from pathlib import Path

import numpy as np
import pytest

from pushsum import Client, Estimate, InvalidInputError, Peer, PeerInterface, PeerTimeoutError, StaleUpdateError
from pushsum.core.share_core import ShareCore
from pushsum.peer import api_formats
from pushsum.peer.config import PeerConfig
from pushsum.peer.driver import PeerDriver
from pushsum.peer.interface import DefaultTimeout
from pushsum.peer.operations import OPERATIONS, REQUIRED, Encoding
from tests.peer.support import create_model, serve_in_thread, wait_until

UPDATE = {"delta": create_model(1), "update_id": "one"}
for_each_operation = pytest.mark.parametrize("operation", OPERATIONS, ids=lambda operation: operation.name)


@pytest.fixture(params=["peer", "client"])
def front_end(request, credentials_path, tmp_path):
    if request.param == "peer":
        context = Peer(tmp_path / "data", credentials=credentials_path, model=create_model(0), listen=None)
    else:
        config = PeerConfig(tmp_path / "data", credentials_path, create_model(0), listen=None)
        context = serve_in_thread(config, tmp_path / "api.sock")
    with context as front_end:
        yield front_end


def test_every_method_of_the_interface_is_an_operation():
    method_names = {name for name in vars(PeerInterface) if not name.startswith("_")}
    assert {operation.name for operation in OPERATIONS} == method_names - {"close"}


@for_each_operation
def test_signatures_and_defaults_match_the_interface(operation):
    method = getattr(PeerInterface, operation.name)
    expected_parameters = inspect.signature(method).parameters
    for front_end_type in (Peer, Client):
        assert inspect.signature(getattr(front_end_type, operation.name)).parameters == expected_parameters
        assert inspect.getdoc(getattr(front_end_type, operation.name)) == inspect.getdoc(method)
    defaults = {parameter.name: parameter.default for parameter in operation.parameters}
    assert defaults == {
        "base_round_index" if name == "base" else name: REQUIRED if each.default is each.empty else each.default
        for name, each in expected_parameters.items()
        if name != "self"
    }
    inspect.signature(getattr(PeerDriver, operation.name)).bind(None, **defaults)


@for_each_operation
def test_routes_and_query_parameters_match_the_documentation(operation):
    lines = (Path(__file__).parents[2] / "docs" / "api.md").read_text(encoding="utf-8").splitlines()
    (row,) = (line for line in lines if line.startswith("|") and f"`{operation.route}`" in line)
    names = {parameter.name for parameter in operation.parameters if parameter.encoding is not Encoding.BODY}
    documented_names = set(re.findall(r"`(\w+)`", row.split("|")[2])) - {"true", "false"}
    assert documented_names == names | set(operation.request_format.size_names)


def test_invalid_argument_is_named_and_changes_nothing(front_end):
    for method_name, arguments, message in [
        *((name, {"timeout_s": None}, "timeout_s") for name in ("suspend", "leave", "wait_for_estimate")),
        ("fetch_partner_estimate", {"timeout_s": None}, "timeout_s"),
        ("wait_for_estimate", {"mixed_after": "one"}, "mixed_after must be of type Receipt"),
        ("submit_update", UPDATE | {"base": Estimate({}, "0", is_current=True)}, "base.round_index"),
        ("submit_update", UPDATE | {"base": Estimate({}, None, is_current=True)}, "base.round_index"),
        ("submit_update", UPDATE | {"step_weight": 2}, "step_weight needs as_step"),
        ("submit_update", UPDATE | {"compress": True}, "compress needs as_step"),
        ("submit_update", UPDATE | {"as_step": None}, "as_step"),
        ("submit_update", UPDATE | {"checkpoint": "text"}, "checkpoint"),
        ("submit_update", UPDATE | {"generation": "0"}, "generation"),
        ("announce_step_weight", {"step_weight": None}, "step_weight"),
        ("announce_step_weight", {"step_weight": -1}, "step_weight"),
        ("get_receipt", {"update_id": None}, "update_id"),
        ("record_metric", {"name": "loss", "value": 1, "example_count": None}, "example_count"),
        ("get_fleet_metrics", {"window_count": None}, "window_count"),
        ("install_settings", {"data": "text"}, "data must be of type bytes"),
        ("install_generation", {"data": b"", "allow_schema_change": None}, "allow_schema_change"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            getattr(front_end, method_name)(**arguments)
    status = front_end.get_status()
    assert (status.phase, status.update_count) == ("active", 0)


def test_numbers_that_json_cannot_encode_are_converted(front_end):
    receipt = front_end.submit_update(**UPDATE, as_step=True, step_weight=Fraction(3, 2))
    front_end.record_metric(np.str_("loss"), np.float32(0.5), np.ones(1))
    assert front_end.wait_for_estimate(mixed_after=receipt, timeout_s=np.float32(60)).tensors["bias"] == receipt.scale


def test_receipt_shows_the_real_scale_and_finality_of_a_step(credentials_path, open_peer, tmp_path):
    other = open_peer(weight=3.0)
    first_receipt = other.submit_update(create_model(0), update_id="first", as_step=True, step_weight=1)
    other.wait_for_estimate(mixed_after=first_receipt)
    config = PeerConfig(tmp_path / "data", credentials_path, create_model(0), listen=None, seeds=[other.address])
    with serve_in_thread(config, tmp_path / "api.sock") as client:
        client.wait_for_estimate()
        client.announce_step_weight(Fraction(1))
        receipt = client.submit_update(**UPDATE, as_step=True)
        assert not receipt.is_final
        estimate = client.wait_for_estimate(mixed_after=receipt)
        wait_until(lambda: client.get_receipt("one").is_final)
        final_receipt, status = client.get_receipt("one"), client.get_status()
    assert final_receipt == receipt
    # The step is one of two with equal step weights, from a peer that has a quarter of the joined weight.
    assert (estimate.tensors["bias"], final_receipt.scale) == pytest.approx((0.5, 2.0), rel=1e-3)
    assert (status.member_count, status.trainer_count, status.has_trained) == (2, 2, True)


def test_receipt_of_another_peer_is_refused_as_mixed_after(front_end, open_peer):
    other_receipt = open_peer().submit_update(create_model(1), update_id="other")
    assert front_end.submit_update(**UPDATE).update_index == other_receipt.update_index
    with pytest.raises(InvalidInputError, match="'other', which this peer has not saved"):
        front_end.wait_for_estimate(mixed_after=other_receipt)


def test_peer_accepts_an_expired_receipt_as_mixed_after(open_peer, monkeypatch):
    monkeypatch.setattr("pushsum.base.receipts.MAX_RECEIPT_COUNT", 1)
    monkeypatch.setattr("pushsum.base.receipts._EXPIRY_BATCH_SIZE", 1)
    peer = open_peer()
    receipts = [peer.submit_update(create_model(value), update_id=str(value)) for value in (3, 0)]
    with pytest.raises(InvalidInputError, match="expired"):
        peer.get_receipt("3")
    assert peer.wait_for_estimate(mixed_after=receipts[0]).tensors["bias"] == 3


def test_generation_of_a_base_without_tensors_takes_effect(front_end):
    with pytest.raises(StaleUpdateError, match="for generation 2"):
        front_end.submit_update(**UPDATE, base=Estimate({}, 0, is_current=True, generation=2))


def test_base_from_another_round_counter_is_refused(front_end):
    with pytest.raises(StaleUpdateError, match="rounds ahead of the peer"):
        front_end.submit_update(**UPDATE, base=Estimate({}, 10**9, is_current=True))
    assert front_end.get_receipt("one") is None


def test_invalid_timeout_runs_no_stop_callback(open_peer):
    class Listener:
        call_count = 0

        def count_call(self):
            self.call_count += 1

    peer, listener = open_peer(), Listener()
    peer.add_stop_callback(listener.count_call)
    with pytest.raises(InvalidInputError, match="timeout_s"):
        peer.suspend(-1)
    assert listener.call_count == 0


def test_status_of_another_release_may_have_more_fields(open_peer):
    status = open_peer().get_status()
    assert api_formats.STATUS.decode(json.dumps(dataclasses.asdict(status) | {"other_field": 1}).encode()) == status


@pytest.mark.parametrize(
    ("timeout_s", "changes", "is_extended"),
    [
        (DefaultTimeout(0), {}, True),
        (0.0, {}, False),
        (DefaultTimeout(0), {"is_current": False}, False),
    ],
)
def test_only_the_default_wait_for_an_update_is_extended(monkeypatch, front_end, timeout_s, changes, is_extended):
    receipt, get_status = front_end.submit_update(**UPDATE), front_end.get_status
    monkeypatch.setattr(ShareCore, "has_mixed", lambda *_: False)

    def publish_after_status():
        monkeypatch.setattr(ShareCore, "has_mixed", lambda *_: True)
        return dataclasses.replace(get_status(), **{"round_period_s": 10.0, "is_current": True} | changes)

    monkeypatch.setattr(front_end, "get_status", publish_after_status)
    with contextlib.nullcontext() if is_extended else pytest.raises(PeerTimeoutError):
        assert front_end.wait_for_estimate(mixed_after=receipt, timeout_s=timeout_s).tensors
