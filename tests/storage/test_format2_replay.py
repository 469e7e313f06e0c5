"""Logs of disk format 2 replay to what their releases read from them. If this fails, fix the code, not the fixture."""

import json

import pytest

from pushsum.base.weights import to_float
from pushsum.storage.migrations.format2 import records
from pushsum.storage.migrations.migrate import replay_format2
from pushsum.upgrade.blocks import RawBlock, sum_blocks
from tests.storage.archives import convert_to_json
from tests.storage.support import FIXTURE_DIRECTORY, assert_holdings_equal, list_payloads, load_archive, replay_log
from tests.upgrade.support import list_fixture_names, load_fixture


def describe_state(state):
    holding, ledger, weight = state.holding, state.ledger, to_float(state.holding.weight)
    blocks = [RawBlock(each.index, weight, each.select(holding.estimate)) for each in state.stripes if weight]
    for masses in (holding.pending, holding.sums, holding.provisional_mass):
        blocks += [RawBlock(index, 1.0, values) for index, values in masses.items()]
    description = {
        "weight_units": holding.weight,
        "mass": sum_blocks(blocks, state.stripes),
        "estimate": holding.estimate,
        "checkpoint": state.checkpoint and state.checkpoint.decode(),
        "cursors": [(receiver, list(inbox.cursors.items())) for receiver, inbox in ledger.inboxes.items()],
        "outboxes": [(channel, each.first_number, each.last_number) for channel, each in state.outboxes.items()],
        "addresses": [contact.address for contact in state.contacts.view],
    }
    return json.loads(json.dumps(description, default=convert_to_json))


def assert_replays_to(disk, expected):
    description = describe_state(replay_log(replay_format2, disk))
    assert description == {key: expected[key] for key in description}


@pytest.mark.parametrize("name", ["format2", "release3"])
def test_logs_and_snapshots_of_releases_0_2_and_0_3_replay_bit_for_bit(name):
    disks, expected = load_archive(name, FIXTURE_DIRECTORY)
    for suffix in ("", "-snapshot"):
        for peer_name, peer in expected["peers"].items():
            assert_replays_to(disks[peer_name + suffix], peer)
        assert_holdings_equal([disks[each + suffix] for each in expected["peers"]], expected)


@pytest.mark.parametrize("name", list_fixture_names(""))
def test_logs_of_whole_swarms_replay_bit_for_bit(name):
    disks, expected = load_fixture(name)
    for peer_name, peer in expected["peers"].items():
        assert_replays_to(disks[peer_name], peer)


def test_the_fixtures_have_every_record_that_moves_mass():
    archives = [load_fixture(name) for name in list_fixture_names("")]
    archives += [load_archive(name, FIXTURE_DIRECTORY) for name in ("format2", "release3")]
    batches = [batch for disks, _ in archives for disk in disks.values() for batch in list_payloads(disk)[1:]]
    types = {type(record) for batch in batches for record in batch.decode(records.BATCH_SERIALIZER)}
    replayed = {each for each in records.RECORD_TYPES if not hasattr(each, "field_0")}
    assert {each.__name__ for each in replayed - types} == set()
