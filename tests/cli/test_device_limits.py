"""`pushsum enroll --max-weight` and `--steps-only`, from the command to the peer that holds the certificate."""

from pathlib import Path

import numpy as np
import pytest

import pushsum
from pushsum import DeviceLimits, InvalidInputError, Peer, Trainer
from pushsum.identity.credentials import load_credentials
from tests.peer.support import wait_until

MODEL = {"w": np.zeros(3)}


@pytest.fixture(autouse=True)
def create_swarm(run_command, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    run_command("init", "swarm", "--round-period-s=0.05")


def read_limits(name):
    return load_credentials(f"{name}.credentials").identity.limits


def open_peer(name="phone", **arguments):
    return Peer(name, credentials=f"{name}.credentials", model=MODEL, listen="127.0.0.1:0", **arguments)


def test_a_renewal_keeps_the_limits_unless_it_names_others(run_command):
    devices = run_command("enroll", "swarm", "a", "b", "--max-weight=2500.5", "--steps-only")["devices"]
    assert devices[0]["limits"] == {"max_weight": 2500.5, "is_steps_only": True}
    run_command("enroll", "swarm", "c")
    run_command("renew", "swarm", "a", "c")
    assert list(map(read_limits, "abc")) == [DeviceLimits(2500.5, True), DeviceLimits(2500.5, True), DeviceLimits()]
    run_command("renew", "swarm", "a", "--max-weight=1e18")
    run_command("renew", "swarm", "b", "--no-limits")
    run_command("renew", "swarm", "a", "b")
    assert list(map(read_limits, "ab")) == [DeviceLimits(1e18), DeviceLimits()]


def test_a_device_that_holds_its_key_gets_the_limits():
    request = pushsum.create_certificate_request("phone", "phone.key")
    for limits in (DeviceLimits(7, is_steps_only=True), None):
        certificate = pushsum.sign_certificate_request("swarm", "phone", request, limits=limits)
        pushsum.install_certificate(certificate, "phone.key", "phone.credentials")
        assert read_limits("phone") == DeviceLimits(7, is_steps_only=True)


@pytest.mark.parametrize("max_weight", ["0", "-1", "nan", "inf", "1e19"])
def test_an_invalid_max_weight_enrolls_nobody(run_command, max_weight):
    assert "max_weight" in run_command("enroll", "swarm", "a", f"--max-weight={max_weight}", exit_code=1)["message"]
    assert not list(Path("swarm/devices").iterdir())


def test_a_peer_refuses_what_its_certificate_forbids_and_saves_nothing(run_command):
    run_command("enroll", "swarm", "phone", "--max-weight=10", "--steps-only")
    with pytest.raises(InvalidInputError, match=r"the join is refused: .* at most 10, got 10\.5"):
        open_peer(weight=10.5)
    with open_peer(weight=10) as peer:
        with pytest.raises(InvalidInputError, match="allows only training steps"):
            peer.submit_update(MODEL, update_id="a")
        with pytest.raises(InvalidInputError, match="at most 10, got 11"):
            peer.submit_update(MODEL, update_id="a", as_step=True, step_weight=11)
        with pytest.raises(InvalidInputError, match="at most 10, got 11"):
            peer.announce_step_weight(11)
        assert peer.submit_update(MODEL, update_id="a", as_step=True).update_index == 1
        assert (peer.get_status().max_weight, peer.get_status().is_steps_only) == (10, True)


def test_a_job_resumes_under_a_lower_limit_and_refuses_a_larger_example_count(run_command):
    def run_job(example_count):
        options = {"credentials": "phone.credentials", "listen": "127.0.0.1:0", "seeds": [], "max_round_count": 1}
        return pushsum.run_training_job("phone", {"w": np.zeros(3)}, lambda *_: example_count, **options)

    run_command("enroll", "swarm", "phone")
    run_job(1000)
    run_command("renew", "swarm", "phone", "--max-weight=100")
    with pytest.raises(InvalidInputError, match=r"the trainer's weight is refused: .* at most 100, got 1000"):
        run_job(1000)
    run_job(100)
    with open_peer() as peer:
        assert (peer.get_status().update_count, Trainer(peer, {"w": np.zeros(3)}).weight) == (2, 100)


def test_a_directory_with_what_a_renewal_forbids_is_refused_and_kept(run_command, unreachable_address):
    run_command("enroll", "swarm", "phone")
    with open_peer(weight=5, seeds=[unreachable_address]) as peer:
        peer.submit_update(MODEL, update_id="a")
    for option, reason in (("--max-weight=4", "at most 4, got 5"), ("--steps-only", "only training steps")):
        run_command("renew", "swarm", "phone", option)
        with pytest.raises(InvalidInputError, match=f"data directory phone is refused: .* {reason}"):
            open_peer()
    run_command("renew", "swarm", "phone", "--no-limits")
    with open_peer() as peer:
        assert peer.get_receipt("a")


def test_a_peer_reads_the_limits_of_another_from_its_certificate(run_command, monkeypatch):
    run_command("enroll", "swarm", "host")
    run_command("enroll", "swarm", "phone", "--max-weight=10")
    monkeypatch.setattr(DeviceLimits, "check_contribution", lambda *_, **__: None)
    with open_peer("host") as host, open_peer(weight=11, seeds=[host.address]):
        wait_until(lambda: "device 'phone' allows a weight of at most 10" in (host.get_status().last_refusal or ""))
