from dataclasses import replace

import pytest

from pushsum.errors import ProtocolError
from pushsum.ledger.shares import Contact
from pushsum.wire.configuration import Capability, GroupConfiguration, Member
from pushsum.wire.configuration_updates import ConfigurationDelta, ConfigurationSender


def create_configuration(version, weights, owner_ids=(1, 2)):
    members = [
        Member(Contact(peer_id, peer_id, None), weight, weight, Capability.FAST, True, True, False, weight, False)
        for peer_id, weight in weights.items()
    ]
    return GroupConfiguration(7, version, tuple(members), owner_ids, is_current=version > 1)


BASE = create_configuration(1, {1: 10, 2: 20, 3: 30, 4: 40})
NEW = create_configuration(5, {1: 10, 5: 50, 4: 41, 2: 20}, owner_ids=(4, 2))


def test_delta_carries_only_changed_members_and_applies_only_to_its_base():
    delta = ConfigurationDelta.from_versions(BASE, NEW)
    assert [member.contact.peer_id for member in delta.changed_members] == [5, 4]
    assert delta.apply_to(BASE) == NEW
    assert delta.apply_to(NEW) is delta.apply_to(replace(BASE, group_id=8)) is None


@pytest.mark.parametrize(
    "fields",
    [
        {"member_indexes": ()},
        {"member_indexes": (0, 1, 2, 6)},
        {"member_indexes": (0, 1, 2, -1)},
        {"member_indexes": (0, 1, 3, 5)},
        {"owner_indexes": (0,)},
        {"owner_indexes": (0, 4)},
    ],
)
def test_invalid_delta_is_refused(fields):
    with pytest.raises(ProtocolError):
        replace(ConfigurationDelta.from_versions(BASE, NEW), **fields).apply_to(BASE)


def test_silent_member_gets_two_versions_and_then_one_delta_to_the_newest():
    sender, versions = ConfigurationSender(), [create_configuration(each, {1: 1, 2: each}) for each in range(1, 6)]
    first, second, *others = [sender.take_update(2, each) for each in versions]
    assert others == [None] * 3
    sender.record_report(2, version=1)
    assert sender.take_update(2, versions[-1]).apply_to(second.apply_to(first)) == versions[-1]


def test_configuration_is_resent_whole_only_after_a_second_report_without_it():
    sender = ConfigurationSender()
    sender.take_update(2, BASE)
    sender.record_report(2, BASE.version)
    assert isinstance(sender.take_update(2, NEW), ConfigurationDelta)
    for expected in (None, NEW, None, NEW):
        sender.record_report(2, BASE.version)
        assert sender.take_update(2, NEW) is expected
