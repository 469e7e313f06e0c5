"""This peer and those that it has met, as the overlay and an audit need them."""

from pushsum.base import tuning
from pushsum.base.contacts import Contact, SavedContacts
from pushsum.base.limits import BoundedDict
from pushsum.core.writer import RecordWriter
from pushsum.tensors.schema import TensorSchema
from pushsum.wire.messages.connection import Stage

_MAX_RECENT_PEER_COUNT = 64
_MAX_FORMER_PEER_COUNT = 128
# New peers wait for a trained swarm's model, so it must not be the first block, which may be on only one disk.
_MIN_TRAINED_BLOCK_COUNT = 4


class KnownPeers:
    """The `LocalPeer` of the state of `writer`."""

    def __init__(self, writer: RecordWriter) -> None:
        self._writer = writer
        self.swarm_id = writer.state.swarm_id
        self.incarnation = 0
        # By peer id, those that have connected last in this run, and have not announced a departure.
        self._recent = BoundedDict[int, Contact](_MAX_RECENT_PEER_COUNT)
        # The saved view, and peers that have suspended. The overlay drops them, but an audit must list them.
        self._former = BoundedDict[int, Contact](_MAX_FORMER_PEER_COUNT)
        for contact in writer.state.contacts.view:
            self._former.put(contact.peer_id, contact)

    @property
    def schema(self) -> TensorSchema:
        return self._writer.state.schema

    @property
    def generation_number(self) -> int:
        return self._writer.state.generation_number

    @property
    def peer_id(self) -> int:
        return self._writer.state.replica.peer_id

    @property
    def stage(self) -> Stage:
        state = self._writer.state
        block_counts = [each.block_count for each in state.replica.progress]
        if all(block_counts) and max(block_counts) >= _MIN_TRAINED_BLOCK_COUNT:
            return Stage.TRAINED
        return Stage.JOINED if state.pending_join is None else Stage.NEW

    @property
    def member_count(self) -> int:
        return self._writer.state.replica.join_totals.member_count

    @property
    def saved_contacts(self) -> SavedContacts:
        return self._writer.state.contacts

    def set_incarnation(self, incarnation: int) -> None:
        self.incarnation = incarnation

    def record_contact(self, contact: Contact) -> None:
        self._recent.put(contact.peer_id, contact)

    def record_departure(self, contact: Contact, *, has_left: bool) -> None:
        self._recent.pop(contact.peer_id, None)
        self._former.pop(contact.peer_id, None)
        if not has_left:
            self._former.put(contact.peer_id, contact)

    def save_contacts(self, contacts: SavedContacts) -> None:
        """Sync each of the first few. A power loss could otherwise leave only the seeds, if nothing else syncs."""
        saved_count, count = (len(each.view) + len(each.lost) for each in (self.saved_contacts, contacts))
        self._writer.write_record(contacts, sync=saved_count < count <= tuning.SHUFFLE_SIZE)

    def has_peer_left(self, peer_id: int) -> bool:
        join = self._writer.state.replica.joins.find_by_peer_id(peer_id)
        return join is not None and join.has_left

    def get_last_address(self, peer_id: int) -> str | None:
        return self._recent[peer_id].address if peer_id in self._recent else None

    def list_former_contacts(self) -> list[Contact]:
        return list(self._former.values())

    def list_partners(self) -> list[Contact]:
        return list(reversed(self._recent.values()))
