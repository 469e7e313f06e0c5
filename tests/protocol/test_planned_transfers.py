"""Training goes on while an owner's term ends."""

import itertools
from functools import partial

from pushsum.engine import ownership
from pushsum.progress.step_writer import StepWriter
from pushsum.testing.simulator.step_latency import TrainingRun
from tests.protocol.faults import set_owner
from tests.protocol.support import create_swarm, find_non_owner, get_node, list_owners, sum_counter

NAMES = "abcdefghijkl"


def test_a_transfer_costs_no_round(monkeypatch):
    monkeypatch.setattr(ownership, "_TERM_ROUND_COUNT", 4)
    run = TrainingRun(swarm := create_swarm(NAMES, marker_count=512))
    run.run_rounds(4)
    transfer_count, run.is_measuring = sum_counter(swarm, "accounts_transferred"), True
    run.run_rounds(16)
    assert sum_counter(swarm, "accounts_transferred") >= transfer_count + 4
    assert len(run.latencies_rounds) >= 14 * len(NAMES) and max(run.latencies_rounds) < 1.5


def test_steps_do_not_wait_for_a_long_collection_of_updates_before_a_transfer(monkeypatch):
    run = TrainingRun(swarm := create_swarm(NAMES, stripe_count=1, marker_count=512))
    run.run_rounds(4)
    (owner,) = list_owners(swarm)
    collector = get_node(swarm, owner).engine._stripes[0].ownership.term.collector
    monkeypatch.setattr(ownership, "_TERM_ROUND_COUNT", 1)
    with monkeypatch.context() as patch:
        patch.setattr(collector, "__class__", type("BusyCollector", (type(collector),), {"is_collecting": True}))
        run.is_measuring = True
        run.run_rounds(6)
    assert list_owners(swarm) == [owner] and len(run.latencies_rounds) >= 4 * len(NAMES)
    run.run_rounds(2)
    assert list_owners(swarm) != [owner]


def test_steps_that_keep_waiting_for_others_postpone_a_transfer_only_once(monkeypatch):
    swarm = create_swarm(NAMES, stripe_count=1, marker_count=512)
    (owner,) = list_owners(swarm)
    names = [each for each in NAMES if each != owner]
    for name in names:
        swarm.devices[name].call(lambda core, now: core.node.engine.steps.announce_training(1.0))
    start_collection, trainer_names = StepWriter._start_collection, itertools.cycle(names)

    def offer_during_collection(writer, *arguments):
        swarm.scheduler.call_later(0, partial(swarm.submit_update, next(trainer_names), as_step=True))
        start_collection(writer, *arguments)

    monkeypatch.setattr(StepWriter, "_start_collection", offer_during_collection)
    swarm.submit_update(next(trainer_names), as_step=True)
    swarm.run_rounds(3)
    monkeypatch.setattr(ownership, "_TERM_ROUND_COUNT", 0)
    assert swarm.run_rounds(4, lambda: list_owners(swarm) != [owner])


def test_the_interval_of_late_steps_outlasts_a_transfer():
    def get_writer(name):
        return get_node(swarm, name).engine._stripes[0].ownership.term.step_writer

    swarm = create_swarm("abc", stripe_count=1)
    (owner,), successor = list_owners(swarm), find_non_owner(swarm)
    get_writer(owner).late_collected_at = get_node(swarm, owner).clock.now - swarm.period_s
    set_owner(swarm, successor)
    assert 2 < (get_node(swarm, successor).clock.now - get_writer(successor).late_collected_at) / swarm.period_s < 5
