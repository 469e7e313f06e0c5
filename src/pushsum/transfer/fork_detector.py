"""Detection of old and cloned disks: those of other peers, this peer's own, and those of leavers that it succeeds.

A restarted peer is fenced until a majority of its last group has checked its lineage, or for a few rounds. A handover
does not wait for the members that have failed on every route. A conflict, early or late, turns the mass that the peer
resumed into a debt; updates saved since are kept. The debtor checks the evidence itself, so a stale announcement is
harmless.

Only evidence with an incarnation in common locates a fork, so observers keep the entries that a peer no longer
announces. Other evidence can still show that a copy exists. If it is repeated after a timeout in which no observer has
located that fork, the start times of the incarnations do.

A rollback changes the peer id, and a losing branch may have copies of its own. So no evidence is lost at a fork: an
observer files the losing branch under the id that it takes, and the loser keeps the evidence against its former id.
"""

import logging
import math
from dataclasses import replace

from pushsum.base import tuning
from pushsum.ledger import records
from pushsum.ledger.handover_records import encode_handover_records
from pushsum.ledger.ledger import MAX_LINEAGE_LENGTH, Incarnation, PeerObservation, build_lineage, list_debts
from pushsum.ledger.lineage import (
    Lineage,
    LineageEntry,
    append_lineage,
    choose_lineage,
    estimate_fork,
    find_fork,
    have_common_entry,
)
from pushsum.ledger.shares import Contact
from pushsum.ledger.state import StripePublication
from pushsum.ledger.weights import to_float
from pushsum.overlay.connections import Connection
from pushsum.overlay.context import Component, PeerContext
from pushsum.overlay.membership import Membership
from pushsum.transfer.forfeited_shares import list_forfeited_outboxes
from pushsum.transfer.publish_evidence import PublishObserver, count_sent_updates
from pushsum.transfer.share_reversal import record_fork
from pushsum.wire.messages import Activation, ForkCheckReply, Hello, LineageAnnouncement

_MAX_ANNOUNCEMENT_COUNT = 8
_logger = logging.getLogger(__name__)


class ForkDetector(Component):
    def __init__(self, context: PeerContext, membership: Membership) -> None:
        super().__init__(context)
        self._ledger = self._state.ledger
        self._membership = membership
        # A fenced peer may have resumed an old disk, so it moves no mass.
        self.is_fenced = True
        self._started_at = self._clock.now
        left_ids = {peer_id for peer_id, each in self._ledger.observations.items() if each.has_left}
        self._partner_ids = {contact.peer_id for contact in self._state.recent_partners} - left_ids
        self._replied_ids: set[int] = set()
        self._announcements: dict[int, LineageAnnouncement] = {}
        # By peer id: from when on a repeat of evidence that does not locate its fork causes a rollback.
        self._estimate_at: dict[int, float] = {}
        # The incarnations of copies that are proved to lose to a chain on this disk.
        self._losing_incarnations: set[int] = set()
        self.publish_observer = PublishObserver()
        # `RolledBack.sent_update_count`.
        self._sent_update_count = 0

    @property
    def _is_accused(self) -> bool:
        """Whether this peer waits for observers to locate, repeat or withdraw their evidence against it."""
        estimate_at = self._estimate_at.get(self._ledger.peer_id)
        return estimate_at is not None and self._clock.now < estimate_at + tuning.FENCE_ROUNDS * self._clock.period_s

    def announce_restart(self) -> None:
        for contact in self._writer.state.recent_partners:
            self._connections.connect(contact)

    def fence_peer(self) -> None:
        """Let no mass move until `advance` has activated the incarnation that has just started."""
        self.is_fenced = True

    def advance(self, *, is_handing_over: bool) -> None:
        if self.is_fenced and self._can_activate(is_handing_over):
            self.is_fenced = False
            self._writer.write(records.Activated(is_unchecked=not self._replied_ids), sync=True)
            self._connections.broadcast(Activation(self._writer.sequence))

    def start_round(self) -> None:
        if self._is_accused:
            self.announce_restart()
        self._announcements = {
            peer_id: replace(each, age_rounds=each.age_rounds + 1)
            for peer_id, each in self._announcements.items()
            if each.age_rounds < tuning.MAX_ANNOUNCEMENT_AGE_ROUNDS
        }

    def list_local_evidence(self) -> list[Lineage]:
        """Return the lineages on this disk that prove a fork of its own chain or of a leaver's."""
        lineages: dict[int, list[Lineage]] = {}
        chains = self._list_chains()
        for chain in _drop_prefixes([chain for _, chain in chains]):
            lineages.setdefault(chain[0].incarnation, []).append(build_lineage(chain, len(chain)))
        for peer_id in lineages.keys() & self._ledger.observations.keys():
            history = self._ledger.lineage_histories.get(peer_id, ())
            lineages[peer_id] += append_lineage(history, self._ledger.observations[peer_id].lineage)
        return [
            evidence
            for key, chain in chains
            for evidence in lineages[chain[0].incarnation]
            if _loses_fork(key, chain, evidence)
        ]

    def list_announcements(self) -> tuple[LineageAnnouncement, ...]:
        """Return the recent ones and a random sample, since an observer and an old disk may never connect."""
        observations = list(self._ledger.observations.values())
        sample = [(each.lineage, each.address) for each in self._rng.sample(observations, min(1, len(observations)))]
        if len(chain := self._rng.choice(self._list_chains())[1]) > 1:
            sample.append((build_lineage(chain), None))
        expired = (LineageAnnouncement(*each, tuning.MAX_ANNOUNCEMENT_AGE_ROUNDS) for each in sample)
        return (*self._announcements.values(), *expired)

    def handle_hello(self, connection: Connection, hello: Hello, address: str | None) -> bool:
        """Return False if the sender is known to be an old copy."""
        lineage = connection.lineage = hello.lineage
        known = self._ledger.observations.get(lineage.peer_id)
        conflict = self.add_observation(PeerObservation(lineage, hello.joined_weight, address, self._clock.local_time))
        if hello.is_unconfirmed:
            self._announce(conflict or lineage, address)
        evidence = known.lineage if known is not None and not have_common_entry(known.lineage, lineage) else conflict
        if evidence is not None:
            self._send_evidence(connection, lineage, evidence)
        elif hello.is_unconfirmed:
            self._connections.send(connection, ForkCheckReply(None))
        other = self._connections.get_by_peer_id(lineage.peer_id)
        if other is not None and other.contact.incarnation != lineage.head.incarnation:
            if other.lineage is None or have_common_entry(other.lineage, lineage):
                self._connections.send(other, ForkCheckReply(lineage))
            # The new connection replaces `other`, which may close before that reply is sent.
            if evidence is None:
                self._connections.send(connection, ForkCheckReply(other.lineage))
        return conflict is None

    def record_publishes(self, reply: ForkCheckReply) -> None:
        """Note the updates that the winning copy has published. Call it before `check_evidence`."""
        if reply.publishes and self.is_fenced and len(self._ledger.chain) > 1:
            sent_count = count_sent_updates(self._state, reply.publishes)
            self._sent_update_count = max(self._sent_update_count, sent_count)

    def record_reply(self, peer_id: int, evidence: Lineage | None) -> None:
        """Count the `ForkCheckReply` of `peer_id`, whose `evidence` has been through `check_evidence`."""
        # Only a reply comes with all the history that its sender has, so an announcement starts no timeout.
        if evidence is not None and any(_loses_fork(key, chain, evidence) for key, chain in self._list_chains()):
            self._estimate_at.setdefault(evidence.peer_id, self._clock.now + self._connections.timeouts.failure_s)
        self._replied_ids.add(peer_id)
        has_majority = 2 * len(self._replied_ids & self._partner_ids) > len(self._partner_ids)
        if has_majority and not (self._ledger.head.is_confirmed or self._is_accused):
            self._writer.write(records.RestartConfirmed())

    def handle_announcement(self, connection: Connection, announcement: LineageAnnouncement) -> None:
        """Compare the lineage of `announcement`, which has been through `check_evidence`, with the one observed."""
        lineage, address = announcement.lineage, announcement.address
        known = self._ledger.observations.get(lineage.peer_id)
        if known is not None and _is_undecided(self._extend_lineage(known.lineage), lineage):
            # Only the holder of the whole chain can compare the two. The sender may be it.
            self._send_evidence(connection, lineage, known.lineage)
            known = None
        if known is not None and find_fork(lineage, self._extend_lineage(known.lineage)) is not None:
            self.add_observation(replace(known, lineage=lineage, address=address))
            self._announce(known.lineage, known.address)
            self._send_evidence(connection, lineage, known.lineage)
            if address is not None:
                self._connections.dial(address)
        elif known is not None and find_fork(known.lineage, lineage) is not None:
            # This peer knows only the old disk, and now has evidence against it.
            self.add_observation(replace(known, lineage=lineage, address=address))
            self._announce(lineage, address)
        elif announcement.age_rounds < tuning.MAX_ANNOUNCEMENT_AGE_ROUNDS:
            self._announce(lineage, address, announcement.age_rounds)

    def add_observation(self, observation: PeerObservation) -> Lineage | None:
        """Keep the stronger of `observation` and what is known. Return the known lineage if it is a conflict."""
        claim = observation.lineage
        known = self._ledger.observations.get(claim.peer_id)
        if known is not None:
            extended = self._extend_lineage(known.lineage)
            is_undecided = _is_undecided(extended, claim)
            if not is_undecided and choose_lineage(extended, claim) is not claim:
                self._keep_losing_branch(observation, extended)
                return known.lineage if find_fork(claim, extended) is not None else None
            if not is_undecided and self._keep_losing_branch(replace(known, lineage=extended), claim):
                self._announce(claim, observation.address)
            elif is_undecided or known.lineage.first_depth < claim.first_depth:
                self._writer.write(records.LineageArchived(known.lineage))
            observation = replace(observation, joined_weight=observation.joined_weight or known.joined_weight)
            if known.has_left and known.lineage.head.incarnation == claim.head.incarnation:
                observation = replace(observation, has_left=True, successor=known.successor)
        if len(claim.entries) > 1 and (known is None or known.lineage.head.incarnation != claim.head.incarnation):
            self._withdraw_former_claims(claim)
        self._writer.write(records.PeerObserved(observation))
        return None

    def observe_address(self, contact: Contact) -> None:
        known = self._ledger.observations.get(contact.peer_id)
        if known is not None and known.address != contact.address:
            self._writer.write(records.PeerObserved(replace(known, address=contact.address)))

    def observe_sequence(self, connection: Connection, sequence: int) -> None:
        """Note how far the other end has come. Call it before the record whose sync should include this."""
        contact = connection.contact
        known = self._ledger.observations.get(contact.peer_id)
        if known is not None and known.lineage.head.incarnation == contact.incarnation:
            if known.lineage.head.sequence < sequence:
                self._writer.write(records.SequenceObserved(contact.peer_id, sequence))
        elif connection.lineage is not None:
            observation = PeerObservation(
                connection.lineage.advance(sequence), 0, contact.address, self._clock.local_time
            )
            if (conflict := self.add_observation(observation)) is not None:
                self._send_evidence(connection, observation.lineage, conflict)

    def check_evidence(self, evidence: Lineage) -> bool:
        """Roll back each chain that `evidence` proves to have resumed an old disk. Return whether there was any.

        The caller must then start a new incarnation at once. Senders repeat to it the shares that this one acknowledged
        and has now given up.
        """
        has_rolled_back = False
        for key, chain in self._list_chains():
            if key is not None and key not in self._ledger.liabilities:
                continue
            if _loses_fork(key, chain, evidence) and (depth := self._locate_fork(chain, evidence)):
                self._roll_back(key, chain, depth, Contact(evidence.peer_id, evidence.head.incarnation, None))
                min_depth = min(depth - 1, evidence.depth + 1 - MAX_LINEAGE_LENGTH)
                proof = evidence.select_entries(min_depth, MAX_LINEAGE_LENGTH)
                self.add_observation(PeerObservation(proof, 0, None, self._clock.local_time))
                self._announce(proof, None)
                has_rolled_back = True
            elif chain[0].incarnation == evidence.peer_id:
                self._record_loser(build_lineage(chain, len(chain)), evidence)
        head = self._ledger.head
        if (
            not (self.is_fenced or has_rolled_back)
            and LineageEntry(head.incarnation, head.sequence, head.started_at) in evidence.entries[:-1]
        ):
            # A copy has resumed exactly the present state. It loses only once this peer has gone on from there.
            self._writer.write(records.Activated(), sync=True)
            self._announce(build_lineage(self._ledger.chain), None)
        return has_rolled_back

    def _locate_fork(self, chain: list[Incarnation], evidence: Lineage) -> int | None:
        """Return the depth at which `chain` loses to `evidence`, or None while an observer may yet locate it."""
        lineage, now = build_lineage(chain, len(chain)), self._clock.now
        if have_common_entry(lineage, evidence):
            return find_fork(lineage, evidence)
        if any(entry.incarnation in self._losing_incarnations for entry in evidence.entries):
            return None
        return estimate_fork(lineage, evidence) if now >= self._estimate_at.get(evidence.peer_id, math.inf) else None

    def _record_loser(self, lineage: Lineage, evidence: Lineage) -> None:
        if have_common_entry(lineage, evidence) and (depth := find_fork(evidence, lineage)):
            self._losing_incarnations.update(entry.incarnation for entry in evidence.cut_at(depth).entries)

    def _withdraw_former_claims(self, claim: Lineage) -> None:
        """Drop what the peer of `claim` announced before a rollback, if it could be taken for the winner's lineage."""
        depths = {entry.incarnation: depth for depth, entry in enumerate(claim.entries, claim.first_depth)}
        for known in [each for each in self._ledger.observations.values() if each.lineage.head.incarnation in depths]:
            former, peer_id = known.lineage, known.lineage.peer_id
            # A rollback lowers the depth of each incarnation by that of the fork.
            fork_depth = former.depth - depths[former.head.incarnation]
            if fork_depth > 0:
                record_fork(self._writer, self._extend_lineage(former), fork_depth)
            if 0 < fork_depth <= former.first_depth:
                root = Lineage(peer_id, 0, (LineageEntry(peer_id, 0, 0),))
                earlier = [root, *append_lineage(self._ledger.lineage_histories.get(peer_id, ()), former)][-2]
                self._writer.write(records.PeerObserved(replace(known, lineage=earlier, address=None)))

    def _extend_lineage(self, lineage: Lineage) -> Lineage:
        """Return `lineage` with the archived entries that directly precede it."""
        return append_lineage(self._ledger.lineage_histories.get(lineage.peer_id, ()), lineage)[-1]

    def _send_evidence(self, connection: Connection, accused: Lineage, evidence: Lineage) -> None:
        """Send `evidence` on `connection`, after its peer's history if it has no entry in common with `accused`."""
        history = (
            () if have_common_entry(accused, evidence) else self._ledger.lineage_histories.get(accused.peer_id, ())
        )
        for lineage in append_lineage(history, evidence):
            self._connections.send(connection, ForkCheckReply(lineage, self.publish_observer.list_publishes(accused)))

    def _can_activate(self, is_handing_over: bool) -> bool:
        clock, started_at = self._clock, self._started_at
        if self._is_accused:
            return False
        if len(self._ledger.chain) == 1 or self._membership.is_alone:
            return True
        # The fence would outlast the timeout of `suspend`, for partners that cannot answer.
        if is_handing_over and self._replied_ids and all(map(self._has_replied_or_failed, self._state.recent_partners)):
            return True
        # A minority that answers a moment later may be the only one to know of a fork.
        has_heard_all = self._replied_ids >= self._partner_ids or clock.is_due(started_at + clock.failure_retry_s)
        timeout_s = max(tuning.FENCE_ROUNDS * clock.period_s, tuning.MIN_TIMEOUT_S * self._connections.is_dialing)
        return (self._ledger.head.is_confirmed and has_heard_all) or clock.is_due(started_at + timeout_s)

    def _has_replied_or_failed(self, partner: Contact) -> bool:
        is_awaited = partner.peer_id in self._partner_ids and partner.peer_id not in self._replied_ids
        return not is_awaited or self._connections.has_failed(partner, self._started_at)

    def _list_chains(self) -> list[tuple[int | None, list[Incarnation]]]:
        """Return each chain with its liability key. The own one is last, since its rollback can drop liabilities."""
        return [*((key, each.chain) for key, each in self._ledger.liabilities.items()), (None, self._ledger.chain)]

    def _announce(self, lineage: Lineage, address: str | None, age_rounds: int = 0) -> None:
        announcements, known = self._announcements, self._announcements.get(lineage.peer_id)
        if known is None or choose_lineage(lineage, known.lineage) is not known.lineage:
            announcements[lineage.peer_id] = LineageAnnouncement(lineage, address, age_rounds)
        if len(announcements) > _MAX_ANNOUNCEMENT_COUNT:
            del announcements[max(announcements, key=lambda peer_id: announcements[peer_id].age_rounds)]

    def _keep_losing_branch(self, observation: PeerObservation, winner: Lineage) -> bool:
        """Return whether `observation` loses to `winner` after it has spent. It is then evidence against its copies."""
        fork_depth = find_fork(observation.lineage, winner)
        if not fork_depth or not observation.lineage.has_spent_since(fork_depth):
            return False
        branch = observation.lineage.cut_at(fork_depth)
        known = self._ledger.observations.get(branch.peer_id)
        # With no entry in common, `observation` is usually just an old view of an honest peer.
        if have_common_entry(observation.lineage, winner):
            record_fork(self._writer, observation.lineage, fork_depth)
            if known is None or known.lineage != branch:
                self.add_observation(replace(observation, lineage=branch, joined_weight=0))
        return True

    def _roll_back(self, liability_key: int | None, chain: list[Incarnation], fork_depth: int, winner: Contact) -> None:
        debts = list_debts(chain, fork_depth)
        owed_blocks = tuple(
            replace(block, scale=mass.sign * block.scale)
            for mass in debts
            if mass.blob_name is not None
            for block in self._writer.load_blocks(mass.blob_name, mass.weight)
        )
        former_id = self._ledger.peer_id
        record_fork(self._writer, build_lineage(chain, len(chain)), fork_depth)
        # After an earlier fork, the observed publishes are those of the losing branch.
        sent_count = self._sent_update_count if fork_depth == len(chain) - 1 else 0
        record = records.RolledBack(liability_key, fork_depth, owed_blocks, sent_count, keeps_former_id=True)
        self._writer.write(record, sync=True)
        for handover in list_forfeited_outboxes(self._writer, debts, winner, 2 * self._clock.staleness_limit_s):
            share = encode_handover_records(handover)
            self._writer.write(records.ShareCommitted(self._state.own_contact, share, records.Location.PENDING))
        for index, saved in self._state.publications.items():
            if (renamed := _rename_peer(saved, former_id, self._ledger.peer_id)) != saved:
                self._writer.write(records.PublicationNoted(index, renamed))
        _logger.warning(
            "%s is an old copy. Its weight of %g was already spent, and is written off; "
            "updates saved since its restart are kept.",
            "The data directory" if liability_key is None else "The data directory of a peer that left",
            to_float(sum(mass.sign * mass.weight for mass in debts)),
        )


def _drop_prefixes(chains: list[list[Incarnation]]) -> list[list[Incarnation]]:
    """Return the `chains` that no other one continues, which would prove every fork that they prove."""
    sequences: dict[tuple[int, int], int] = {}
    for chain in chains:
        for entry in chain[:-1]:
            key = chain[0].incarnation, entry.incarnation
            sequences[key] = max(entry.sequence, sequences.get(key, 0))
    return [
        each for each in chains if sequences.get((each[0].incarnation, each[-1].incarnation), -1) < each[-1].sequence
    ]


def _is_undecided(known: Lineage, claim: Lineage) -> bool:
    """Return whether `claim` may continue `known`, or diverges from it at a depth that only its owner can find."""
    return not (have_common_entry(known, claim) or claim.ends_before(known))


def _rename_peer(saved: StripePublication, former_id: int, peer_id: int) -> StripePublication:
    """Return `saved` with `peer_id` in place of `former_id`, under which nobody may answer for this disk's sums."""
    doubts = tuple(replace(each, holder_id=peer_id) if each.holder_id == former_id else each for each in saved.doubts)
    return replace(saved, owner_id=peer_id if saved.owner_id == former_id else saved.owner_id, doubts=doubts)


def _loses_fork(liability_key: int | None, chain: list[Incarnation], evidence: Lineage) -> bool:
    """Return whether `evidence` shows that `chain`, a leaver's unless `liability_key` is None, resumed an old disk."""
    if chain[0].incarnation != evidence.peer_id:
        return False
    lineage = build_lineage(chain, len(chain))
    # After an interrupted leave, the honest peer continues the chain that its successor has.
    if liability_key is not None and lineage.ends_before(evidence):
        return False
    # The first incarnation resumed nothing, so evidence against it is malformed.
    if not find_fork(lineage, evidence):
        return False
    return have_common_entry(lineage, evidence) or bool(estimate_fork(lineage, evidence))
