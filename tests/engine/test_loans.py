"""Steps that fast trainers have lent to a batch of slow ones."""

from pushsum.aggregation import batch
from pushsum.engine.engine import Engine
from pushsum.engine.pace import Pace
from tests.engine.swarm import Swarm


def test_a_loan_ends_with_the_owner_of_its_batch(monkeypatch):
    swarm, advance_batch = Swarm(small_batch_policy="hold", min_aggregation_count=3), batch.BatchTask.advance
    nodes = [swarm.add_node() for _ in range(6)]
    swarm.run_rounds(8)
    (owner,) = [each for each in nodes if each.engine.owned_stripe_count]
    slow, *fast = [each for each in nodes if each is not owner]
    monkeypatch.setattr(Engine, "is_slow", property(lambda engine: engine is slow.engine))
    monkeypatch.setattr(Pace, "is_slow", property(lambda pace: pace is slow.engine._pace))
    swarm.run_rounds(2)

    def delay_loans(task):
        if not (task._collection.kind.has_lenders and task._state is batch._State.UPLOADING):
            advance_batch(task)

    monkeypatch.setattr(batch.BatchTask, "advance", delay_loans)
    for node in (slow, *fast):
        node.submit_step(1.0)
    swarm.run_rounds(2)
    assert all(each.engine.steps.find_released_index(1) == 1 and each.has_pending_step() for each in fast)
    owner.stop()
    swarm.run_rounds(swarm.settings.staleness_limit_rounds / 4)
    assert not any(each.has_pending_step() for each in fast)
