"""The table of roles, and the paths that simulated peers take through it."""

import itertools
from dataclasses import replace

import pytest

from pushsum.base import tuning
from pushsum.ledger.shares import Contact
from pushsum.mixing.coordinator.coordinator import OwnStatus
from pushsum.mixing.coordinator.formation import Formation
from pushsum.mixing.coordinator.role import ROLE_TRANSITIONS, Role, RoleEvent
from pushsum.wire.configuration import get_max_unsplit_size
from tests.protocol.support import create_swarm, get_protocol


@pytest.fixture
def role_paths(monkeypatch):
    """The roles that each `Formation` has entered."""
    paths, apply_event = {}, Formation._apply_event

    def record_event(formation, event):
        apply_event(formation, event)
        paths[formation] = [role for role, _ in itertools.groupby([*paths.get(formation, []), formation.role])]

    monkeypatch.setattr(Formation, "_apply_event", record_event)
    return paths


def create_group():
    """Return a swarm of one group, and its formations by name, with the coordinator's first."""
    swarm = create_swarm("abcd")
    swarm.run_rounds(10)
    formations = [(name, get_protocol(swarm, name).mixer.formation) for name in "abcd"]
    return swarm, sorted(formations, key=lambda each: each[1].role is Role.MEMBER)


def test_a_peer_can_withdraw_in_every_role_and_never_returns():
    assert ROLE_TRANSITIONS[Role.WITHDRAWN] == {}
    assert {ROLE_TRANSITIONS[role][RoleEvent.WITHDREW] for role in set(Role) - {Role.WITHDRAWN}} == {Role.WITHDRAWN}


def test_members_join_and_then_fail_over_to_one_of_them(role_paths):
    swarm, ((coordinator, _), *members) = create_group()
    assert [role_paths[formation][-2:] for _, formation in members] == [[Role.JOINING, Role.MEMBER]] * 3
    role_paths.clear()
    swarm.devices[coordinator].stop()
    swarm.run_rounds(10)
    assert [role_paths[formation][0] for _, formation in members] == [Role.FAILING_OVER] * 3
    assert sorted(formation.role.name for _, formation in members) == ["COORDINATOR", "MEMBER", "MEMBER"]


def test_member_with_a_backlog_stays_alone_until_none_is_left():
    swarm, (*_, (name, formation)) = create_group()
    mixer = get_protocol(swarm, name).mixer
    own, states = mixer._describe_self(), []
    for round_count in (tuning.MAX_BACKLOG_ROUNDS, tuning.MAX_BACKLOG_ROUNDS + 1, 0.5, 0):
        formation.observe_backlog(round_count, own)
        states.append((formation.role, len(formation.configuration.members)))
    assert states == [(Role.MEMBER, 4), (Role.CATCHING_UP, 1), (Role.CATCHING_UP, 1), (Role.COORDINATOR, 1)]


@pytest.mark.parametrize(
    ("is_estimate_unverified", "is_last_merged", "expected"),
    [(False, False, True), (True, False, False), (True, True, True)],
)
def test_group_on_an_unverified_estimate_is_mixed_only_once_all_have_merged(
    is_estimate_unverified, is_last_merged, expected
):
    _, ((_, formation), *_) = create_group()
    own, *others, last = formation.configuration.members
    formation._start_group(OwnStatus(own, is_estimate_unverified), [*others, replace(last, is_merged=is_last_merged)])
    assert formation.configuration.is_mixed == expected


def test_half_whose_members_have_all_merged_is_mixed_after_a_split():
    _, ((_, formation), *_) = create_group()
    own = formation.configuration.members[0]
    others = [replace(own, contact=Contact(index, index, None)) for index in range(1, get_max_unsplit_size(4) + 1)]
    formation._max_size, outcomes = 4, set()
    for unmerged in others:
        members = [replace(each, is_merged=each is not unmerged) for each in others]
        formation._start_group(OwnStatus(own, is_estimate_unverified=True), members)
        group = formation.configuration
        outcomes.add((unmerged.contact.peer_id in group.by_peer_id, group.is_mixed))
    assert outcomes == {(True, False), (False, True)}
