"""Ends the doubts that a peer has from the time when its swarm mixed in groups.

In pairs, a former owner merges its sums into its estimate as soon as it is active. It, or its successor, shows that it
is by acknowledging an empty share, whose outbox provides the dials and the search.
"""

from dataclasses import replace

from pushsum.ledger.channels import Channel
from pushsum.ledger.records import PublicationNoted
from pushsum.ledger.shares import EMPTY_SHARE, Contact
from pushsum.mixing.member.publication import REBASED_ID, RELEASED_ID
from pushsum.mixing.recovery.recovered_doubts import MEMBERS_ID
from pushsum.overlay.writer import StateWriter
from pushsum.transfer.transfers import Transfers


class PairDoubts:
    def __init__(self, writer: StateWriter, transfers: Transfers) -> None:
        self._writer, self._state, self._transfers = writer, writer.state, transfers
        # By the holder's peer id: the channel whose acknowledgment ends its doubts.
        self._channels: dict[int, Channel] = {}

    def start_round(self) -> None:
        publications = self._state.publications
        holder_ids = sorted({doubt.holder_id for saved in publications.values() for doubt in saved.doubts})
        for holder_id in holder_ids:
            channel = self._channels.get(holder_id)
            is_released = holder_id in (self._state.ledger.peer_id, RELEASED_ID, REBASED_ID, MEMBERS_ID)
            if is_released or (channel is not None and self._is_acknowledged(channel)):
                self._remove_doubts(holder_id)
            elif channel is None:
                self._channels[holder_id] = self._contact_holder(holder_id)

    def _contact_holder(self, holder_id: int) -> Channel:
        """Return a channel with an unacknowledged share for `holder_id`, after committing one if there is none."""
        ledger = self._state.ledger
        known = ledger.observations.get(holder_id)
        contact = known.contact if known else Contact(holder_id, holder_id, None)
        for channel in self._state.outboxes:
            if channel.receiver == contact.incarnation and not self._is_acknowledged(channel):
                return channel
        self._transfers.commit(contact, EMPTY_SHARE)
        return Channel(ledger.head.incarnation, contact.incarnation)

    def _is_acknowledged(self, channel: Channel) -> bool:
        outbox = self._state.outboxes.get(channel)
        return outbox is None or outbox.acknowledged_number >= outbox.last_number

    def _remove_doubts(self, holder_id: int) -> None:
        for index, saved in self._state.publications.items():
            if (doubts := tuple(each for each in saved.doubts if each.holder_id != holder_id)) != saved.doubts:
                self._writer.write(PublicationNoted(index, replace(saved, doubts=doubts)))
