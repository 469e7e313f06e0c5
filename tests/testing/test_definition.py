from collections import Counter
from pathlib import Path

import pytest

from pushsum.errors import InvalidInputError
from pushsum.testing.scenarios.definition import Scenario, load_scenario
from pushsum.testing.scenarios.schedule import Event, assign_device_options, build_schedule

EXAMPLES = Path(__file__).parents[2] / "examples" / "scenarios"
HEADER = "peer_count = 4\nduration_s = 10\n"


def load_text(tmp_path, text):
    path = tmp_path / "scenario.toml"
    path.write_text(text, encoding="utf-8", newline="")
    return load_scenario(path)


@pytest.mark.parametrize("path", sorted(EXAMPLES.glob("*.toml")), ids=lambda path: path.stem)
def test_example_has_a_repeatable_schedule(path):
    events = build_schedule(load_scenario(path))
    assert events == build_schedule(load_scenario(path))
    assert events == sorted(events, key=lambda event: event.time_s)


def test_bom_and_crlf_are_accepted(tmp_path):
    assert load_text(tmp_path, "\ufeff" + HEADER.replace("\n", "\r\n")).peer_count == 4


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("peer_cuont = 4", "unknown key 'peer_cuont'; did you mean 'peer_count'"),
        ("", "is empty"),
        ("# no keys", "peer_count: Field required"),
        ('peer_count = "4"', "peer_count: .*integer, got '4'"),
        ("peer_count = true", "peer_count: .*got True"),
        ("peer_count = 1_000_000_000", "peer_count: .*100000"),
        ("peer_count = 4\nduration_s = nan", "duration_s: .*finite"),
        ("peer_count = ", "not valid TOML"),
        (HEADER + "load = 3", "load: expected a table, got 3"),
        (HEADER + "[swarm]\nround_period = 1", "swarm: .*did you mean 'round_period_s'"),
        (HEADER + "[swarm]\nround_period_s = -1", "round_period_s must be a positive"),
        (HEADER + '[load]\nworkload = "x"', "workload must be one of reference"),
        (HEADER + "[load]\nend_s = 11", "load.end_s <= duration_s"),
        (HEADER + "[[peer_groups]]\npeers = [4]", r"peer_groups\[0\] names peer 4"),
        (HEADER + '[[faults]]\naction = "kil"\nat_s = 1', r"faults\[0\].action: .*'kill'.*got 'kil'"),
        (HEADER + '[[faults]]\naction = "kill"', r"faults\[0\]: set exactly one of at_s"),
        (HEADER + '[[faults]]\naction = "kill"\nat_s = 9\nduration_s = 2', "ends at 11 s"),
        (HEADER + '[[faults]]\naction = "leave"\nat_s = 1\nduration_s = 2', "cannot be undone"),
        (HEADER + '[[faults]]\naction = "kill"\nat_s = 1\npeers = [7]', "peer 7 does not exist"),
        (HEADER + '[[faults]]\naction = "kill"\nat_s = 1\ncount = 5', "only 4 are eligible"),
        (HEADER + '[[faults]]\naction = "restart"\nat_s = 1\npeers = [1]', "state of peer 1 is 'running'"),
        (HEADER + '[[faults]]\naction = "restore"\nat_s = 1\npeers = [1]', "peer 1 has no backup"),
        (HEADER + '[[faults]]\naction = "kill"\ninterval_s = 1e-9', "limit of 200000 events"),
        (HEADER + "[load]\ntracking = true\nupdate_period_s = 1", "either tracking or update_period_s"),
        (HEADER + "[load]\ntracking = true\n[checks]\nsample_period_rounds = 2", "sample_period_rounds = 1"),
        (HEADER + "[load]\nin_process = true", "in_process needs update_period_s"),
        (HEADER + "[load]\nin_process = true\nupdate_period_s = 1\n[churn]\nfraction_per_hour = 1", "nor churn"),
        (HEADER + '[[faults]]\naction = "leave"\nat_s = 1\nduring_transfer = true', "during_transfer applies to"),
        (HEADER + 'peers_per_process = 2\n[[faults]]\naction = "pause"\nat_s = 1', "needs peers_per_process = 1"),
    ],
)
def test_invalid_scenario_names_the_cause(tmp_path, text, message):
    with pytest.raises(InvalidInputError, match=message):
        build_schedule(load_text(tmp_path, text))


def test_faults_are_undone_after_their_duration_or_at_the_end():
    faults = [
        {"action": "kill", "at_s": 1, "peers": [2], "duration_s": 3},
        {"action": "pause", "at_s": 2, "peers": [1]},
        {"action": "partition", "at_s": 3, "peers": [0, 3]},
    ]
    assert build_schedule(Scenario(peer_count=4, duration_s=10, faults=faults)) == [
        Event(1, "kill", (2,)),
        Event(2, "pause", (1,)),
        Event(3, "partition", (0, 3)),
        Event(4, "restart", (2,)),
        Event(10, "resume", (1,)),
        Event(10, "heal", ()),
    ]


def test_churn_has_the_stated_rate_and_never_reuses_a_peer():
    churn = {"fraction_per_hour": 0.1, "destroyed_fraction": 0.25}
    events = build_schedule(Scenario(peer_count=1000, duration_s=36_000, churn=churn))
    assert Counter(event.action for event in events) == pytest.approx(
        {"join": 1000, "leave": 750, "destroy": 250}, rel=0.15
    )
    departed = [event.peers for event in events if event.action != "join"]
    assert len(set(departed)) == len(departed)


def test_random_faults_leave_two_peers_running():
    scenario = Scenario(peer_count=5, duration_s=100, faults=[{"action": "destroy", "mean_interval_s": 1}])
    assert len(build_schedule(scenario)) == 3


def test_partition_needs_one_machine():
    scenario = Scenario(peer_count=4, faults=[{"action": "partition", "at_s": 0}])
    with pytest.raises(InvalidInputError, match="needs every peer on one machine"):
        build_schedule(scenario, machine_count=2)


def test_groups_overlap_and_have_exact_sizes():
    groups = [{"delay_s": 0.1}, {"fraction": 0.1, "slowdown": 10}, {"fraction": 0.5, "dial_only": True}]
    options = assign_device_options(Scenario(peer_count=100, peer_groups=groups), 100)
    assert Counter(key for peer in options for key in peer) == {"delay_s": 100, "slowdown": 10, "dial_only": 50}
    assert "dial_only" not in options[0]
