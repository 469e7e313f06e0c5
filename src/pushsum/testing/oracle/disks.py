"""Reads data directories and ledger reports. No other module of the oracle knows how a peer stores either."""

import contextlib
import logging
from collections.abc import Mapping
from functools import partial
from pathlib import Path

from pushsum.base.arrays import Float64Array
from pushsum.codec.masking import derive_sealing_key
from pushsum.errors import InvalidInputError, PushsumError
from pushsum.ledger.audit import LEDGER_REPORT_SERIALIZER, LedgerReport, build_ledger_report
from pushsum.ledger.channels import Channel
from pushsum.ledger.handover_records import decode_handover_records
from pushsum.ledger.masked_uploads import unseal_share
from pushsum.ledger.outbox_copies import unseal_copy
from pushsum.ledger.shares import EMPTY_SHARE, Inbox, Outbox, RecordsShare, Share, get_weight
from pushsum.ledger.state import PeerState, load_shares
from pushsum.serialization import DecodeError
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import read_blob, read_state
from pushsum.testing.oracle.history import Amount, Channels, Disk
from pushsum.testing.oracle.projection import Projection

_logger = logging.getLogger(__name__)


class DiskReader:
    """Reads the disks of one machine, which are subdirectories of one directory.

    A masked upload that a leaver has sealed can be opened only with a key on its receiver's disk. The reader keeps the
    keys of every disk that it has read, since that disk may be destroyed.
    """

    def __init__(self, projection: Projection) -> None:
        self._projection = projection
        self._inbox_keys: dict[int, int] = {}

    def read_disk(self, peer: int, data_directory: Path, published_model: Float64Array | None = None) -> Disk:
        """Replay a stopped or paused peer's disk. `read_holdings` cannot match shares with a lost or remote disk."""
        state, load_blob = self._read_state(data_directory), partial(read_blob, LocalDirectory(data_directory))

        def project_amount(mass: Float64Array, weight_units: int, model: Float64Array | None = None) -> Amount:
            return Amount(
                mass=self._projection.project_tensors(state.schema.split(mass)),
                weight_units=weight_units,
                generation=state.generation_number,
                model=model if state.generation else None,
            )

        def read_channels(outboxes: Mapping[Channel, Outbox], inboxes: Mapping[int, Inbox]) -> Channels:
            channels = Channels()
            for channel, outbox in outboxes.items():
                for number, share in enumerate(load_shares(outbox, load_blob), outbox.first_number):
                    share_id = _format_id(*channel, number)
                    if channel.is_upload:
                        channels.refund_ids[share_id] = _format_id(*channel.refund_channel, number)
                        share = share if outbox.sealing_key else self._unseal(channel, number, share, data_directory)
                    mass = state.sum_blocks(state.list_share_blocks(share))
                    channels.committed[share_id] = project_amount(mass, get_weight(share))
                    if isinstance(share, RecordsShare) and (copy := share.outbox_copy):
                        if (key := self._find_inbox_key(copy.channel.receiver, data_directory)) is not None:
                            channels.handovers[share_id] = read_channels({copy.channel: unseal_copy(copy, key)}, {})
                    elif isinstance(share, RecordsShare):
                        handover = decode_handover_records(share)
                        channels.handovers[share_id] = read_channels(handover.outboxes, handover.inboxes)
            for receiver, inbox in inboxes.items():
                for sender, number in (inbox.cursors or {0: 0}).items():
                    channels.cursors[_format_id(sender, receiver)] = number
            return channels

        return Disk(
            peer=peer,
            holdings=project_amount(state.compute_mass(), state.holding.weight, published_model),
            **dict(read_channels(state.outboxes, state.ledger.inboxes)),
            commit_counts=_count_commits(state),
            last_receipt=next(reversed(state.receipts.recent.values()), None),
            rollback_count=state.ledger.rollback_count,
            has_left=state.has_left,
            ledger_report=encode_report(build_ledger_report(state)),
        )

    def _read_state(self, data_directory: Path) -> PeerState:
        state = read_state(LocalDirectory(data_directory))
        self._keep_keys(state.outboxes, state.ledger.inboxes, LocalDirectory(data_directory))
        return state

    def _keep_keys(
        self, outboxes: Mapping[Channel, Outbox], inboxes: Mapping[int, Inbox], files: LocalDirectory
    ) -> None:
        self._inbox_keys |= {receiver: inbox.key for receiver, inbox in inboxes.items()}
        for outbox in outboxes.values():
            for share in load_shares(outbox, partial(read_blob, files)):
                if isinstance(share, RecordsShare):
                    handover = decode_handover_records(share)
                    self._keep_keys(handover.outboxes, handover.inboxes, files)

    def _find_inbox_key(self, receiver: int, data_directory: Path) -> int | None:
        for directory in data_directory.parent.iterdir():
            if receiver not in self._inbox_keys:
                with contextlib.suppress(PushsumError):
                    self._read_state(directory)
        return self._inbox_keys.get(receiver)

    def _unseal(self, channel: Channel, number: int, share: Share, data_directory: Path) -> Share:
        if (key := self._find_inbox_key(channel.receiver, data_directory)) is None:
            _logger.warning("warning: sealed upload %s counts as zero, since its key is on no local disk", channel)
            return EMPTY_SHARE
        return unseal_share(number, share, derive_sealing_key(key, channel.cursor_key))


def _format_id(*parts: int) -> str:
    return ":".join(map(str, parts))


def _count_commits(state: PeerState) -> dict[str, int]:
    ledger, counts = state.ledger, {}
    for key, count in ledger.committed_counts.items():
        channel = Channel.from_commit_key(ledger.head.incarnation, key)
        if channel.receiver not in ledger.inboxes:
            counts[_format_id(*channel)] = count
    return counts


def encode_report(report: LedgerReport) -> bytes:
    return b"".join(LEDGER_REPORT_SERIALIZER.encode(report))


def decode_report(data: bytes) -> LedgerReport:
    try:
        return LEDGER_REPORT_SERIALIZER.decode(data)
    except DecodeError as error:
        raise InvalidInputError(f"a ledger report is damaged, or from another version of pushsum: {error}") from error
