"""A swarm that has had more joins, or more destroyed owners, than one message of a new swarm could list."""

import numpy as np

from pushsum.accounts.account import Account, AccountSet, Head
from pushsum.accounts.joins import Join, JoinMap
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Sum, SumHeader
from pushsum.accounts.version import Version
from pushsum.wire.messages import MESSAGE_SERIALIZER
from pushsum.wire.messages.collections import Capability
from pushsum.wire.messages.reports import NeighborReport, Profile, ReplicaReport
from tests.protocol.faults import expect_failure
from tests.protocol.support import FixedWorkload, add_peer, create_swarm, get_node, list_owners, wait_until


def add_history(swarm, name, *, author_count=0, join_count=0):
    """Give the running peer `name` the account of a destroyed owner, and joins of no weight that have left."""
    rows = np.ones((author_count, 3), "<u8")
    rows[:, 0], rows[:, 1] = np.arange(1, author_count + 1), 0
    account = Account(Head(1, 1, 1, 1), Sum(SumHeader(Manifest(rows.tobytes()))))
    template = JoinMap.from_mapping({1: Join(0, 1, name="phone-" + "0" * 58)})
    joins = np.repeat(template.rows, join_count, axis=0)
    joins[:, 0] = np.arange(1, join_count + 1)

    def add_to_state(core, now):
        replica = core.state.replica
        replica.accounts[0] = replica.accounts[0].install_account(account)
        replica.merge_joins(JoinMap(joins.tobytes(), template.word_count))
        core.node.engine._joins.recompute_digest()

    swarm.devices[name].call(add_to_state)


def test_a_new_peer_downloads_a_manifest_of_over_16_mib_and_joins_of_over_32_mib():
    swarm = create_swarm("a", stripe_count=1, workload=FixedWorkload({"w": np.ones(8)}))
    add_history(swarm, "a", author_count=720_000, join_count=290_000)
    device = add_peer(swarm, "b", None)
    wait_until(swarm, lambda: get_node(swarm, "b").is_current and len(device.state.replica.joins) > 290_000, 20)
    assert len(device.state.replica.accounts[0].total.manifest.data) > 16 * 2**20
    assert len(device.state.replica.joins.data) > 32 * 2**20 + 100


def test_a_report_lists_an_account_for_every_half_hour_of_a_year():
    version = Version({(index + 1) * 180 << 40: 1000 for index in range(17_520)})
    stripes = tuple(ReplicaReport(index, version, None, 0.0) for index in range(8))
    report = NeighborReport(0.0, True, Profile(Capability.REACHABLE, False, 0), 0.0, 0, stripes, None)
    assert MESSAGE_SERIALIZER.decode(b"".join(MESSAGE_SERIALIZER.encode(report))) == report


def test_the_check_for_duplicates_compares_no_more_manifests_than_there_are_accounts(monkeypatch):
    sums = {key: Sum(SumHeader(Manifest.from_range(key, 0, 1))) for key in range(1, 301)}
    accounts = {key: Account(Head(key, 1, 1, 1), each) for key, each in sums.items()}
    overlaps, calls = Manifest.overlaps, []
    monkeypatch.setattr(Manifest, "overlaps", lambda first, second: calls.append(None) or overlaps(first, second))
    assert not AccountSet(accounts).has_duplicate_entry()
    assert len(calls) <= len(accounts)
    assert AccountSet(accounts | {999: Account(Head(999, 1, 1, 1), sums[150])}).has_duplicate_entry()


@expect_failure("H369: only its owner may absorb an account")
def test_destroyed_owners_leave_no_accounts():
    swarm = create_swarm("abc", stripe_count=1)
    swarm.destroy_disk(list_owners(swarm)[0])
    swarm.run_rounds(30)
    assert [len(device.state.replica.accounts[0].by_id) for device in swarm.devices.values()] == [1, 1]
