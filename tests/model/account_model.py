"""An asynchronous model of the rules for accounts, in which every replica is a real `AccountSet`.

An entry's mass is 1 at its own index, so a replica's total mass lists the true coefficients. The model has one stripe,
an aggregation hop with loss, delay and duplicates, replication of one account at a time, failover, transfer, leave and
restored disks. It has no connections or timers.

`python -m tests.model.account_model SEED_COUNT` prints how many seeds fail, with the rules and with each mutant.
"""

import enum
import random
import sys
from collections import defaultdict
from dataclasses import dataclass, field, replace

import numpy as np

from pushsum.accounts.account import AccountSet, Block, Head
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import UNKNOWN_ACCOUNT_ID, Sum, SumHeader, merge_heights
from pushsum.errors import ProtocolError

MAX_ENTRY_COUNT = 256
# Far fewer than in the engine, so that slots expire.
SLOT_HEIGHT_COUNT = 3
FAULT_ROUND_COUNT = 60
SETTLING_ROUND_COUNT = 25
FAULT_WEIGHTS = {
    "stop": 4,
    "start": 10,
    "split": 3,
    "transfer": 3,
    "uninstall": 1,
    "leave": 2,
    "backup": 2,
    "restore": 2,
}


class Mutant(enum.Enum):
    RETRY_INTO_FINAL_SUM = enum.auto()
    NO_RETRY_IN_DOUBT = enum.auto()
    SLOT_IS_NOT_SAVED = enum.auto()
    OWNER_IGNORES_SLOT = enum.auto()
    AGGREGATOR_IGNORES_MANIFESTS = enum.auto()
    TRANSFER_IS_NOT_SAVED = enum.auto()
    SILENT_OWNER_IS_REPLACED = enum.auto()
    LEAVE_WITHOUT_SUCCESSOR = enum.auto()
    COPY_KEEPS_ITS_ID = enum.auto()
    COPY_DOUBTS_NOTHING = enum.auto()


class ModelViolationError(Exception):
    """The message starts with "counted twice", "overlap", "lost", "differ" or "livelock"."""


@dataclass(eq=False)
class Disk:
    peer_id: int
    accounts: AccountSet = field(default_factory=AccountSet)
    # By entry index, the slots of each entry that is not final here.
    slots: dict = field(default_factory=dict)
    # The entry indexes that this disk, or a leaver before it, has acknowledged.
    acknowledged: frozenset = frozenset()

    def copy(self):
        return replace(self, slots=dict(self.slots))

    def list_owned_ids(self):
        return self.accounts.list_owned_ids(self.peer_id)

    def compute_coefficients(self):
        mass = self.accounts.compute_total().mass
        return mass if len(mass) else np.zeros(MAX_ENTRY_COUNT)


@dataclass(eq=False)
class Peer:
    disk: Disk
    side: int = 0
    is_running: bool = True
    is_leaving: bool = False
    # The account for which it takes uploads.
    open_id: int | None = None
    backup: Disk | None = None


@dataclass(frozen=True)
class Upload:
    account_id: int
    last_height: int
    content: Sum
    arrival_round: int


def create_manifest(entry_index):
    return Manifest.from_range(1, entry_index, entry_index + 1)


class AccountModel:
    fault_weights = FAULT_WEIGHTS

    def __init__(self, seed, mutant=None):
        self.rng, self.mutant = random.Random(seed), mutant
        self.loss_rate = self.rng.choice((0.0, 0.05, 0.15))
        self.round_index = self.entry_count = self.upload_count = self.last_id = 0
        self.peers = [Peer(Disk(self.create_id())) for _ in range(self.rng.randint(3, 8))]
        self.to_aggregators, self.to_owners = [], []

    def create_id(self):
        self.last_id += 1
        return self.last_id

    def run_schedule(self):
        """Raise ModelViolationError if a promise is broken during the faults, or after them."""
        try:
            fault_rate = self.rng.choice((0.3, 1.0))
            for _ in range(FAULT_ROUND_COUNT):
                if self.rng.random() < fault_rate:
                    self.inject_fault()
                self.run_round(update_rate=0.3)
            self.loss_rate = 0.0
            for peer in self.peers:
                peer.side = 0
            self.check_convergence()
            for peer in self.peers:
                peer.is_running = True
            self.check_convergence()
        except ProtocolError as error:
            raise ModelViolationError(f"overlap: {error}") from error

    def run_round(self, update_rate):
        self.round_index += 1
        for peer in self.rng.sample(self.peers, len(self.peers)):
            if peer.is_running:
                self.advance_peer(peer, update_rate)
        self.aggregate_uploads()
        for upload in self.take_arrivals(self.to_owners):
            for peer in self.peers:
                if peer.open_id == upload.account_id:
                    self.settle_upload(peer.disk, upload)
        for peer in self.peers:
            if peer.disk.compute_coefficients().max() > 1:
                raise ModelViolationError(f"counted twice: in round {self.round_index}")

    def advance_peer(self, peer, update_rate):
        disk, reachable = peer.disk, self.list_reachable(peer.side)
        if not peer.is_leaving and self.entry_count < MAX_ENTRY_COUNT and self.rng.random() < update_rate:
            disk.slots[self.entry_count], disk.acknowledged = {}, disk.acknowledged | {self.entry_count}
            self.entry_count += 1
        partner = self.rng.choice(reachable)
        self.replicate_accounts(partner.disk, disk)
        self.replicate_accounts(disk, partner.disk)
        owner = min((each for each in reachable if each.open_id), key=lambda each: each.open_id, default=None)
        if owner is None:
            if self.rng.random() < 0.4:
                self.open_account(peer)
        else:
            if owner is peer:
                self.tidy_account(disk, peer.open_id)
            else:
                self.transfer_accounts(peer, owner)
            self.upload_entries(disk, owner)
        if peer.is_leaving:
            self.finish_leave(peer, partner)

    def list_reachable(self, side):
        return [each for each in self.peers if each.is_running and each.side == side]

    def is_lost(self):
        return self.rng.random() < self.loss_rate

    def replicate_accounts(self, source, destination):
        for account_id, account in source.accounts.by_id.items():
            if destination.accounts.find_unreached({account_id: account.head.height}) and not self.is_lost():
                replaced_ids = {account_id, *account.absorbed_ids}
                others = (each for key, each in destination.accounts.by_id.items() if key not in replaced_ids)
                if any(each.final.manifest.overlaps(account.final.manifest) for each in others):
                    raise ProtocolError("two final sums have the same entry")
                self.set_accounts(destination, destination.accounts.install_account(account))

    def set_accounts(self, disk, accounts):
        previous, final = disk.accounts.final_header.manifest, accounts.final_header.manifest
        if previous | final != final:
            raise ModelViolationError("lost: a final entry has left a replica")
        if accounts.has_duplicate_entry():
            raise ProtocolError("two final sums have the same entry")
        disk.accounts = accounts
        disk.slots = {index: slots for index, slots in disk.slots.items() if not create_manifest(index).overlaps(final)}

    def write_block(self, disk, account_id, *, owner_id=None, absorbed_ids=(), added=None, tentative_key=0):
        accounts, added = disk.accounts, added or Sum()
        previous = accounts.by_id[account_id].head if account_id in accounts.by_id else Head(account_id, 0, 0, 0)
        head = Head(account_id, owner_id or disk.peer_id, previous.height + 1, self.create_id())
        decided_keys = accounts.decide_tentative_sums(account_id) if previous.height else ((), ())
        absorbed = {each: accounts.heights[each] for each in absorbed_ids}
        block = Block(head, previous.block_id, absorbed, *decided_keys, added.header, tentative_key)
        self.set_accounts(disk, accounts.apply_block(block, added.mass))

    def open_account(self, peer):
        disk = peer.disk
        usable_ids = list(disk.accounts.by_id) if self.mutant is Mutant.SILENT_OWNER_IS_REPLACED else []
        peer.open_id = min(disk.list_owned_ids() or usable_ids or [self.create_id()])
        self.write_block(disk, peer.open_id)

    def tidy_account(self, disk, account_id):
        absorbed_ids = [each for each in disk.list_owned_ids() if each != account_id]
        if account_id in disk.accounts.by_id and (absorbed_ids or any(disk.accounts.decide_tentative_sums(account_id))):
            self.write_block(disk, account_id, absorbed_ids=absorbed_ids)

    def transfer_accounts(self, sender, receiver):
        sender.open_id, unsaved = None, sender.disk.copy()
        for account_id in sender.disk.list_owned_ids():
            self.write_block(sender.disk, account_id, owner_id=receiver.disk.peer_id)
        self.replicate_accounts(sender.disk, receiver.disk)
        if self.mutant is Mutant.TRANSFER_IS_NOT_SAVED and unsaved.list_owned_ids() and self.rng.random() < 0.3:
            sender.disk, sender.is_running = unsaved, False

    def upload_entries(self, disk, owner):
        accounts, account_id = disk.accounts, owner.open_id
        last_height = owner.disk.accounts.heights.get(account_id, 0) + SLOT_HEIGHT_COUNT
        for index, slots in disk.slots.items():
            if (manifest := create_manifest(index)).overlaps(accounts.total.manifest):
                continue
            undecided = {key: height for key, height in accounts.find_unreached(slots).items() if key != account_id}
            doubts = merge_heights(undecided, accounts.find_tentative_holders(manifest))
            if doubts and self.mutant is Mutant.NO_RETRY_IN_DOUBT:
                continue
            if self.mutant is not Mutant.SLOT_IS_NOT_SAVED:
                disk.slots[index] = merge_heights(slots, {account_id: last_height})
            header = SumHeader(manifest, doubts={} if self.mutant is Mutant.RETRY_INTO_FINAL_SUM else doubts)
            content = Sum(header, (np.arange(MAX_ENTRY_COUNT) == index).astype(np.float64))
            self.send_upload(self.to_aggregators, account_id, last_height, content)
            self.upload_count += 1

    def send_upload(self, queue, account_id, last_height, content):
        for _ in range(1 + self.is_lost()):
            if not self.is_lost():
                delay_rounds = self.rng.randint(1, 12) if self.is_lost() else 0
                queue.append(Upload(account_id, last_height, content, self.round_index + delay_rounds))

    def take_arrivals(self, queue):
        arrivals = [each for each in queue if each.arrival_round <= self.round_index]
        queue[:] = [each for each in queue if each.arrival_round > self.round_index]
        return arrivals

    def aggregate_uploads(self):
        """Add the uploads that go to one account and doubt the same ones. A sum expires with its earliest slot."""
        batches = defaultdict(list)
        for upload in self.take_arrivals(self.to_aggregators):
            batches[upload.account_id, frozenset(upload.content.header.doubts), self.rng.randrange(2)].append(upload)
        for (account_id, _, _), uploads in batches.items():
            total = Sum()
            for upload in uploads:
                if not total.manifest.overlaps(upload.content.manifest):
                    total += upload.content
                elif self.mutant is Mutant.AGGREGATOR_IGNORES_MANIFESTS:
                    total = replace(total, mass=total.mass + upload.content.mass)
            self.send_upload(self.to_owners, account_id, min(each.last_height for each in uploads), total)

    def settle_upload(self, disk, upload):
        accounts, account_id, content = disk.accounts, upload.account_id, upload.content
        if account_id not in accounts.by_id or content.manifest.overlaps(accounts.total.manifest):
            return
        if accounts.heights[account_id] < upload.last_height or self.mutant is Mutant.OWNER_IGNORES_SLOT:
            self.write_block(disk, account_id, added=content, tentative_key=self.rng.getrandbits(62))

    def finish_leave(self, peer, successor):
        """Leave once `successor` counts all entries, and give it those that are not final."""
        disk = peer.disk
        if successor is peer or successor.is_leaving:
            return
        self.transfer_accounts(peer, successor)
        if peer.disk is not disk or not successor.disk.compute_coefficients()[list(disk.acknowledged)].all():
            return
        for index, slots in disk.slots.items() if self.mutant is not Mutant.LEAVE_WITHOUT_SUCCESSOR else ():
            known = successor.disk.slots.get(index, {})
            successor.disk.slots[index] = merge_heights(known, slots | {UNKNOWN_ACCOUNT_ID: 1})
        self.set_accounts(successor.disk, successor.disk.accounts)
        if not successor.disk.accounts.find_unreached(disk.accounts.heights):
            successor.disk.acknowledged |= disk.acknowledged
            self.peers[self.peers.index(peer)] = Peer(Disk(self.create_id()), peer.side)

    def inject_fault(self):
        (fault,) = self.rng.choices(list(self.fault_weights), list(self.fault_weights.values()))
        owners = [each for each in self.peers if each.open_id]
        peer = self.rng.choice(owners if owners and fault != "start" and self.rng.random() < 0.4 else self.peers)
        if fault == "start":
            peer.is_running = True
        elif fault == "stop":
            peer.is_running, peer.is_leaving, peer.open_id = False, False, None
        elif fault == "split":
            side_count = self.rng.choice((1, 1, 2, 3))
            for each in self.peers:
                each.side = self.rng.randrange(side_count)
        elif fault == "transfer" and peer.open_id:
            if (receiver := self.rng.choice(self.list_reachable(peer.side))) is not peer:
                self.transfer_accounts(peer, receiver)
                receiver.open_id = min(receiver.disk.list_owned_ids(), default=None)
        elif fault == "uninstall":
            self.peers[self.peers.index(peer)] = Peer(Disk(self.create_id()), peer.side)
        elif fault == "leave":
            peer.is_leaving = peer.is_running and not any(each.is_leaving for each in self.peers)
        elif fault == "backup":
            peer.backup = peer.disk.copy()
        elif fault == "restore" and peer.backup:
            self.peers[self.peers.index(peer)] = Peer(self.restore_disk(peer.backup), peer.side)

    def restore_disk(self, backup):
        disk = backup.copy()
        if self.mutant is not Mutant.COPY_KEEPS_ITS_ID:
            disk.peer_id = self.create_id()
        if self.mutant is not Mutant.COPY_DOUBTS_NOTHING:
            disk.slots = {index: slots | {UNKNOWN_ACCOUNT_ID: 1} for index, slots in disk.slots.items()}
        return disk

    def check_convergence(self):
        for _ in range(SETTLING_ROUND_COUNT):
            self.run_round(update_rate=0)
        upload_count = self.upload_count
        for _ in range(5):
            self.run_round(update_rate=0)
        disks = [each.disk for each in self.list_reachable(0)]
        coefficients = [each.compute_coefficients() for each in disks]
        if any(not np.array_equal(each, coefficients[0]) for each in coefficients):
            raise ModelViolationError("differ: the replicas have other totals")
        if missing := [index for disk in disks for index in disk.acknowledged if not coefficients[0][index]]:
            raise ModelViolationError(f"lost: the entries {missing} of running peers or of leavers")
        if self.upload_count > upload_count:
            raise ModelViolationError("livelock: an idle swarm uploads")


def find_violation(seed, mutant=None):
    """Return the message of the first violation of `seed`, or None."""
    try:
        AccountModel(seed, mutant).run_schedule()
    except ModelViolationError as error:
        return str(error)
    return None


if __name__ == "__main__":
    for each_mutant in (None, *Mutant):
        violations = {seed: each for seed in range(int(sys.argv[1])) if (each := find_violation(seed, each_mutant))}
        print(each_mutant or "rules", f"{len(violations)} failed", list(violations.items())[:2], flush=True)
