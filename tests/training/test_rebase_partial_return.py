"""Steps in pairs that are saved while the seeds return with the weight of suspended phones."""

import pytest

from tests.training.test_rebase import start_phones
from tests.training.test_rebase_directions import DENSE_DELTAS
from tests.training.test_rebase_outage import SEED_NAMES, create_fleet, set_seeds_running

STEP_COUNT = 10


def submit_steps(fleet, delta):
    for _ in range(STEP_COUNT):
        for name in fleet.names:
            fleet.swarm.submit_update(name, {"w": delta}, as_step=True)
        fleet.swarm.run_rounds(2)
    fleet.swarm.run_rounds(14)


@pytest.mark.parametrize(
    "early_seed_count",
    [2, pytest.param(1, marks=pytest.mark.xfail(reason="L143", raises=AssertionError, strict=False))],
)
def test_steps_count_in_full_while_the_seeds_return(monkeypatch, early_seed_count):
    fleet = create_fleet(monkeypatch, "pairs", suspended_count=3)
    set_seeds_running(fleet, is_running=False)
    start_phones(fleet, fleet.names)
    submit_steps(fleet, DENSE_DELTAS[0])
    for name in SEED_NAMES[:early_seed_count]:
        fleet.swarm.devices[name].start()
    fleet.swarm.run_rounds(15)
    submit_steps(fleet, DENSE_DELTAS[1])
    for name in SEED_NAMES[early_seed_count:]:
        fleet.swarm.devices[name].start()
    fleet.swarm.run_rounds(45)
    assert DENSE_DELTAS[:2] @ fleet.get_estimate() == pytest.approx([STEP_COUNT] * 2, rel=0.07)
