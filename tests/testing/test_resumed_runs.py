"""An interruption of `pushsum run` changes neither its scenario nor its verdict."""

from pushsum.testing.oracle import history
from tests.peer.support import wait_until
from tests.testing.test_run import read_result, start_command

PARTITION_SCENARIO = """
peer_count = 4
duration_s = 6
swarm = { round_period_s = 0.2, departure_timeout_s = 3 }
load = { update_period_s = 0.2, end_s = 2 }
faults = [
    { action = "partition", at_s = 1, peers = [0, 1] },
    { action = "inspect", at_s = 6 },
    { action = "heal", at_s = 6 },
]
"""
# The leave cannot finish while the other peer is paused.
LEAVE_SCENARIO = """
peer_count = 2
duration_s = 8
swarm = { round_period_s = 0.3 }
faults = [
    { action = "pause", at_s = 1, peers = [1] },
    { action = "leave", at_s = 1.5, peers = [0] },
]
"""


def interrupt_and_resume(tmp_path, scenario, should_interrupt):
    """Terminate the run at the first record for which `should_interrupt` holds, resume it, and return its records."""
    (tmp_path / "scenario.toml").write_text(scenario)
    arguments, path = ("run", tmp_path / "scenario.toml", "--output-directory", tmp_path), tmp_path / "history.jsonl"
    with start_command(*arguments) as process:
        wait_until(lambda: path.exists() and any(map(should_interrupt, history.read_history(path))))
        process.terminate()
        process.communicate()
    assert read_result(start_command(*arguments))["violations"] == []
    return list(history.read_history(path))


def test_a_resumed_run_keeps_its_partition_and_its_remaining_time(tmp_path):
    records = interrupt_and_resume(tmp_path, PARTITION_SCENARIO, lambda each: each.kind == "action_performed")
    assert next(each.groups for each in records if each.kind == "inspected") == [[2, 3], [0, 1]]
    first_start, second_start = (each.unix_time for each in records if each.kind == "clock_started")
    assert second_start > first_start


def test_an_interrupted_leave_is_not_a_failure_of_the_peer(tmp_path):
    records = interrupt_and_resume(tmp_path, LEAVE_SCENARIO, lambda each: getattr(each, "time_s", 0) > 2)
    assert [each for each in records if each.kind == "peer_failed"] == []
