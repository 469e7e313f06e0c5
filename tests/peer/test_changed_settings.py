"""Budgets, audits and openings use the swarm's present settings, generation and contacts."""

import pytest

from pushsum import Budget, InvalidInputError, sign_generation
from pushsum.base.saved_clock import SavedClock
from pushsum.identity.credentials import load_credentials
from pushsum.network.audit_client import audit_swarm
from pushsum.overlay.clock import Clock
from pushsum.settings import SwarmSettings
from tests.peer.support import create_model, wait_until
from tests.peer.test_signed_settings import sign_text

# The minimum for `create_model`.
BUDGET = Budget(duration_s=3600, network_bytes=7_680_112)
COSTLY_SETTINGS = "round_period_s = 0.05\nmixing = 'pairs'"


@pytest.mark.parametrize(("network_bytes", "size"), [(1, 6), (9e6, 8)])
def test_a_refused_opening_keeps_the_running_budget(open_peer, tmp_path, network_bytes, size):
    open_peer("phone", budget=BUDGET, seeds=[open_peer().address]).close()
    expected = (tmp_path / "phone" / "peer.budget").read_bytes()
    with pytest.raises(InvalidInputError):
        open_peer("phone", budget=Budget(duration_s=3600, network_bytes=network_bytes), model=create_model(0, size))
    assert (tmp_path / "phone" / "peer.budget").read_bytes() == expected


def test_a_budget_follows_the_signed_settings(swarm, open_peer):
    with open_peer("phone", budget=BUDGET) as phone:
        phone.install_settings(sign_text(swarm, COSTLY_SETTINGS))
        wait_until(lambda: phone.get_status().is_budget_spent)
    with pytest.raises(InvalidInputError, match="too small"):
        open_peer("phone", budget=BUDGET)


def test_an_audit_uses_the_configured_departure_timeout(swarm_factory, open_peer):
    swarm = swarm_factory(departure_timeout_s=0.01)
    auditor = load_credentials(swarm.enroll_device())
    sign_text(swarm, "round_period_s = 0.05")
    seed = open_peer(credentials=swarm.enroll_device())
    open_peer(credentials=swarm.enroll_device(), seeds=[seed.address]).close()
    wait_until(lambda: seed.get_ledger_report().contacts[0].silence_s > 0.01)
    assert audit_swarm(auditor, [seed.address]).is_provisional


def test_other_constants_are_refused_after_a_publish(swarm, open_peer):
    seed = open_peer(constants={"frozen": "a"})
    seed.install_generation(sign_generation(swarm.directory, create_model(1)))
    with pytest.raises(InvalidInputError, match="frozen tensors 'frozen'"):
        open_peer("phone", constants={"frozen": "b"}, seeds=[seed.address])
    assert open_peer("phone", constants={"frozen": "a"}, seeds=[seed.address]).get_estimate().generation == 1


def test_an_absence_counts_in_a_shortened_round_period():
    saved = SavedClock(swarm_time=100, local_time=100, wall_time=0, mixed_at=100, period_s=2)
    clock = Clock(saved, SwarmSettings(round_period_s=2), now=0, wall_time=30)
    base_round_index = clock.to_round_index(saved.mixed_at)
    clock.apply_settings(SwarmSettings(round_period_s=0.25))
    assert clock.to_round_index(saved.mixed_at) == base_round_index == clock.round_index - 120
