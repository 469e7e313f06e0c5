"""Detection of old and cloned disks, as the witness of other peers and as the accused.

A restarted peer is frozen until its saved contacts have checked its lineage, or for a few rounds. An objection, early
or late, turns the mass that the peer resumed into a debt. A frozen peer can pay that at once, which discards the
resumed mass and keeps the updates saved since. The accused checks the evidence itself, so a stale rumor is harmless.

A rollback changes the peer id, and a losing branch may have copies of its own. So no evidence is lost at a fork: a
witness files the losing branch under the id that it takes, and the loser keeps the evidence against its former id.
"""

import logging
from collections.abc import Callable
from dataclasses import replace

from pushsum.protocol import inheritance
from pushsum.protocol.connections import Connection, Connections
from pushsum.protocol.context import Context
from pushsum.protocol.ledger import Sighting
from pushsum.protocol.lineage import SHARE_INCREMENT, Lineage, choose_lineage, find_fork
from pushsum.protocol.membership import Membership
from pushsum.protocol.messages import Hello, Rumor, Verdict
from pushsum.protocol.records import InstallmentReleased, PeerSighted, RolledBack, SequenceAdvanced, Thawed
from pushsum.protocol.rumors import MAX_RUMOR_AGE_ROUNDS, Rumors
from pushsum.protocol.standing import Standing
from pushsum.protocol.weights import to_float

_FREEZE_ROUNDS = 3
_VERDICT = "verdict"
logger = logging.getLogger(__name__)


class Witness:
    def __init__(
        self,
        context: Context,
        connections: Connections,
        membership: Membership,
        rumors: Rumors,
        standing: Standing,
        on_thawed: Callable[[], None],
    ) -> None:
        self._context = context
        self._connections = connections
        self._membership = membership
        self._rumors = rumors
        self._standing = standing
        self._on_thawed = on_thawed
        self._thaw_at = context.now + _FREEZE_ROUNDS * context.period_s
        self._unanswered: set[str | None] = set()
        self._has_verdict = False

    def announce_restart(self) -> None:
        """Show the new lineage to every saved contact. Lost contacts are asked too, but not waited for."""
        self._context.is_frozen = True
        addresses = self._membership.get_addresses()
        self._unanswered.update(addresses)
        for address in addresses + self._membership.get_lost_addresses():
            self._connections.expect(self._connections.connect(address), _VERDICT)
        self.handle_timer()

    def handle_timer(self) -> None:
        if not self._context.is_frozen:
            return
        is_cleared = self._membership.is_alone or (self._has_verdict and not self._unanswered)
        if is_cleared or (self._context.is_due(self._thaw_at) and not self._is_awaiting_verdict()):
            self._context.is_frozen = False
            self._context.write(Thawed(), sync=True)
            # With nobody in reach the peer is a group of one, and its saved estimate is the best there is.
            self._standing.has_caught_up |= not self._has_verdict and self._standing.clock.origin is not None
            self._on_thawed()

    def start_round(self) -> None:
        """Show a restarted lineage to the next partners, and check it against what this peer saw of its own copies."""
        ledger = self._context.state.ledger
        if len(ledger.chain) > 1:
            # Among three copies, a witness may drop this lineage for one that it later drops too. In a swarm that
            # agrees, no Hello or share would show it again. An expired rumor is checked, but not forwarded.
            self._rumors.add(ledger.build_lineage(), self._context.address, MAX_RUMOR_AGE_ROUNDS)
        if (sighting := ledger.sightings.get(ledger.peer_id)) is not None:
            self.check_evidence(sighting.lineage)

    def handle_hello(self, connection: Connection, hello: Hello) -> None:
        connection.lineage = hello.lineage
        sighting = Sighting(hello.lineage, hello.joined_weight, connection.peer.address, self._standing.clock.time)
        known = self._context.state.ledger.sightings.get(hello.lineage.peer_id)
        objection = self.add_sighting(sighting)
        if hello.wants_verdict:
            self._rumors.add(objection or hello.lineage, connection.peer.address)
        if known is not None and known.lineage.ends_before(hello.lineage):
            objection = known.lineage
        if hello.wants_verdict or objection is not None:
            self._connections.send(connection, Verdict(objection))

    def handle_verdict(self, connection: Connection, verdict: Verdict) -> None:
        self._connections.fulfil(connection, _VERDICT)
        if verdict.objection is not None:
            self.check_evidence(verdict.objection)
        self._has_verdict = True
        self._unanswered.discard(connection.address)
        self.handle_timer()

    def handle_rumor(self, rumor: Rumor) -> None:
        self.check_evidence(rumor.lineage)
        known = self._context.state.ledger.sightings.get(rumor.lineage.peer_id)
        if known is not None and known.lineage.ends_before(rumor.lineage):
            # It stays until the peer's next Hello, which gets it as an objection.
            known = None
        if known is not None and find_fork(rumor.lineage, known.lineage) is not None:
            self.add_sighting(replace(known, lineage=rumor.lineage, address=rumor.address))
            self._rumors.add(known.lineage, known.address)
            if rumor.address is not None and rumor.address != self._context.address:
                self._connections.send(self._connections.connect(rumor.address), Verdict(known.lineage))
        elif known is not None and find_fork(known.lineage, rumor.lineage) is not None:
            # This peer knows only the old disk, so it becomes a witness against it.
            self.add_sighting(replace(known, lineage=rumor.lineage, address=rumor.address))
            self._rumors.add(rumor.lineage, rumor.address)
        elif rumor.age_rounds < MAX_RUMOR_AGE_ROUNDS:
            self._rumors.add(rumor.lineage, rumor.address, rumor.age_rounds)

    def add_sighting(self, sighting: Sighting) -> Lineage | None:
        """Keep the stronger of `sighting` and what is known. Return the known lineage if it is an objection."""
        claim = sighting.lineage
        known = self._context.state.ledger.sightings.get(claim.peer_id)
        if known is not None and choose_lineage(known.lineage, claim) is not claim:
            self._keep_losing_branch(sighting, known.lineage)
            return known.lineage if find_fork(claim, known.lineage) is not None else None
        if known is not None:
            if self._keep_losing_branch(known, claim):
                self._rumors.add(claim, sighting.address)
            sighting = replace(sighting, joined_weight=sighting.joined_weight or known.joined_weight)
        self._context.write(PeerSighted(sighting))
        return None

    def observe_sequence(self, connection: Connection, sequence: int) -> None:
        """Note how far the counterparty has come. Call it before the record whose sync should include this."""
        known = self._context.state.ledger.sightings.get(connection.peer.peer_id)
        if known is None or connection.lineage is None:
            return
        head = known.lineage.head
        if head.incarnation != connection.peer.incarnation:
            # Two copies of the peer may both keep a connection open, and then send no further Hello.
            lineage, seen_at = connection.lineage.advance(sequence), self._standing.clock.time
            objection = self.add_sighting(Sighting(lineage, known.joined_weight, connection.peer.address, seen_at))
            if objection is not None:
                self._connections.send(connection, Verdict(objection))
        elif head.sequence < sequence:
            lineage, seen_at = known.lineage.advance(sequence), self._standing.clock.time
            self._context.write(PeerSighted(Sighting(lineage, known.joined_weight, known.address, seen_at)))

    def check_evidence(self, evidence: Lineage) -> None:
        """Roll back if `evidence` proves that this peer resumed an old disk."""
        context, ledger = self._context, self._context.state.ledger
        if evidence.peer_id != ledger.peer_id:
            return
        own = ledger.build_lineage(len(ledger.chain))
        if (fork_depth := find_fork(own, evidence)) is not None:
            self._roll_back(fork_depth, evidence)
        elif context.can_move_mass and not context.is_handing_over and _is_decided_by_next_share(own, evidence):
            # A swarm in agreement sends no shares, so it would otherwise count both copies indefinitely.
            context.write(SequenceAdvanced(), sync=True)
            self._rumors.add(ledger.build_lineage(), context.address)

    def _keep_losing_branch(self, sighting: Sighting, winner: Lineage) -> bool:
        """Return whether `sighting` loses to `winner` after it has spent. It is then evidence against its copies."""
        fork_depth = find_fork(sighting.lineage, winner)
        if not fork_depth or not sighting.lineage.has_spent_since(fork_depth):
            return False
        branch = sighting.lineage.cut_at(fork_depth)
        known = self._context.state.ledger.sightings.get(branch.peer_id)
        # With no depth in common, `sighting` is usually just an old view of an honest peer.
        if not sighting.lineage.ends_before(winner) and (known is None or known.lineage != branch):
            self.add_sighting(Sighting(branch, 0, sighting.address, sighting.seen_at))
        return True

    def _roll_back(self, fork_depth: int, evidence: Lineage) -> None:
        # The first incarnation resumed nothing, so evidence against it is malformed and would unbalance the ledger.
        if fork_depth == 0:
            return
        context, ledger = self._context, self._context.state.ledger
        # The accounts of retired incarnations are compacted together, so they can only be disowned together.
        fork_depth = max(fork_depth, ledger.retired_count)
        owed_mass, owed_weight = inheritance.compute_debt(context, fork_depth)
        write_off = None
        if fork_depth < len(ledger.chain) - 1:
            write_off = inheritance.archive_inheritance(context, -owed_mass, -owed_weight, 0)
        context.write(RolledBack(fork_depth, owed_mass, owed_weight, write_off), sync=True)
        if owed_weight <= context.state.compute_free_weight():
            context.write(InstallmentReleased(-owed_weight))
        # A copy of this branch may keep the former id, so no incarnation may move mass under both.
        inheritance.renew_incarnation(context)
        self.add_sighting(Sighting(evidence, 0, None, self._standing.clock.time))
        self._rumors.add(evidence, None)
        self._standing.has_caught_up = False
        self._has_verdict = True
        logger.warning(
            "The data directory is an old copy. Its weight of %g was already spent, and is written off; "
            "updates saved since the restart are kept.",
            to_float(owed_weight),
        )
        # Partners know this peer by its old id.
        self._connections.close_all()

    def _is_awaiting_verdict(self) -> bool:
        return any(_VERDICT in each.waits and each.address in self._unanswered for each in self._connections)


def _is_decided_by_next_share(own: Lineage, evidence: Lineage) -> bool:
    """Return whether `evidence` is of another copy that loses only once `own` has moved more mass."""
    advanced = own.advance(own.head.sequence + SHARE_INCREMENT)
    return find_fork(evidence, own) is None and find_fork(evidence, advanced) is not None
