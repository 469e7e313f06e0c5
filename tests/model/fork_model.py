"""The account model with unnoticed restores, and a rule that rescues what only the losing side of a fork has.

journal/fork-rescue.md compares it with the product's rule. At each start, a disk keeps *fork points*: the final
sums of its accounts, and its pending entries. Accounts that overlap are never both counted. The smaller one stays as a
*rival*, which is replicated until some disk has fork points that add up to the overlap. It adds both, less those.

`python -m tests.model.fork_model SEED_COUNT` prints how many seeds lose an entry, by the starts whose points are kept.
"""

import sys
from collections import Counter, defaultdict

import numpy as np

from pushsum.accounts.account import Account, AccountSet, Head
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Sum, SumHeader, add_masses
from tests.model.account_model import (
    FAULT_WEIGHTS,
    MAX_ENTRY_COUNT,
    AccountModel,
    ModelViolationError,
    Peer,
    create_manifest,
)


def contains(manifest, other):
    return manifest | other == manifest


def to_indexes(manifest):
    return {index for start, stop in manifest.list_ranges(1) for index in range(start, stop)}


def list_ids(account):
    return {account.head.account_id, *account.absorbed_ids}


def get_rank(account):
    head = account.head
    return len(to_indexes(account.final.manifest)), len(account.absorbed_ids), head.height, head.block_id


class ForkModel(AccountModel):
    """Every restore looks like a crash, and no peer waits for a witness."""

    fault_weights = FAULT_WEIGHTS | {"split": 6, "backup": 12, "restore": 12}

    def __init__(self, seed, kept_start_count):
        super().__init__(seed)
        self.kept_start_count = kept_start_count
        # By disk: the fork points of each start, and the rivals by block id.
        self.points, self.rivals = defaultdict(list), defaultdict(dict)
        self.fork_count = 0

    def inject_fault(self):
        running = {id(peer) for peer in self.peers if peer.is_running}
        previous = list(self.peers)
        super().inject_fault()
        for peer in self.peers:
            if peer.is_running and (id(peer) not in running or peer not in previous):
                self.keep_points(peer.disk)

    def restore_disk(self, backup):
        return backup.copy()

    def keep_points(self, disk):
        points = [disk.accounts.by_id[key].final for key in disk.list_owned_ids()]
        points += [Sum(SumHeader(create_manifest(each)), np.eye(MAX_ENTRY_COUNT)[each]) for each in disk.slots]
        if points and self.kept_start_count:
            self.points[disk] = [*self.points[disk], points][-self.kept_start_count :]

    def advance_peer(self, peer: Peer, update_rate):
        super().advance_peer(peer, update_rate)
        for each in self.peers:
            if each.open_id not in each.disk.list_owned_ids():
                each.open_id = None

    def set_accounts(self, disk, accounts):
        disk.accounts, final = accounts, accounts.final_header.manifest
        disk.slots = {index: slots for index, slots in disk.slots.items() if not create_manifest(index).overlaps(final)}

    def replicate_accounts(self, source, destination):
        for account in [*source.accounts.by_id.values(), *self.rivals[source].values()]:
            if not self.is_lost():
                self.receive_account(destination, account)
        final = destination.accounts.final_header.manifest
        rivals = self.rivals[destination].items()
        self.rivals[destination] = {key: each for key, each in rivals if not contains(final, each.final.manifest)}

    def receive_account(self, disk, account):
        manifest, by_id = account.final.manifest, disk.accounts.by_id
        related = [
            each
            for each in by_id.values()
            if list_ids(each) & list_ids(account) or each.final.manifest.overlaps(manifest)
        ]
        known = Manifest()
        for each in related:
            known |= each.final.manifest
        if contains(known, manifest) and any(get_rank(each) >= get_rank(account) for each in related):
            return
        if not contains(manifest, known):
            self.fork_count += 1
            if (merged := self.merge_sides(disk, account, related, known)) is not None:
                account = merged
            elif any(get_rank(each) > get_rank(account) for each in related):
                self.rivals[disk][account.head.block_id] = account
                return
            else:
                self.rivals[disk] |= {each.head.block_id: each for each in related}
        others = {key: each for key, each in by_id.items() if each not in related}
        self.set_accounts(disk, AccountSet(others | {account.head.account_id: account}))

    def merge_sides(self, disk, account, related, known):
        """Return one account with all entries of `account` and `related`, or None if `disk` lacks their overlap."""
        overlap, mass = to_indexes(account.final.manifest) & to_indexes(known), np.zeros(MAX_ENTRY_COUNT)
        points = (each for start in self.points[disk] for each in start)
        for point in sorted(points, key=lambda each: -len(to_indexes(each.manifest))):
            if (indexes := to_indexes(point.manifest)) <= overlap:
                overlap, mass = overlap - indexes, add_masses(mass, -point.mass)
        if overlap:
            return None
        sides = [account, *related]
        for each in sides:
            mass = add_masses(mass, each.final.mass)
        final = Sum(SumHeader(account.final.manifest | known), mass)
        # Either owner may go on until it hears of the merge, and another disk may merge at the same time.
        if self.points[disk]:
            self.points[disk][-1] += [final, *(each.final for each in sides)]
        tentative = {key: each for side in sides for key, each in side.tentative.items()}
        absorbed_ids = tuple(set().union(*map(list_ids, sides)))
        return Account(Head(self.create_id(), disk.peer_id, 1, self.create_id()), final, tentative, absorbed_ids)


def find_outcome(seed, kept_start_count):
    """Return "no fork", "intact", or the start of the first violation's message."""
    model = ForkModel(seed, kept_start_count)
    try:
        model.run_schedule()
    except ModelViolationError as error:
        return str(error).split(":")[0]
    return "intact" if model.fork_count else "no fork"


if __name__ == "__main__":
    for count in map(int, sys.argv[2:] or (0, 1, 4, 1000)):
        print(count, dict(Counter(find_outcome(seed, count) for seed in range(int(sys.argv[1])))), flush=True)
