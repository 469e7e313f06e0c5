"""The switch to a new generation: every amount on the disk keeps its weight, and its mass becomes `weight * model`.

That covers the holding, the shares in outboxes, handover records, staged shares and what a rollback would owe.
Shares move only between peers of one generation, so no old mass reaches a peer that has switched. Channels, accounts
and lineages do not change, so neither does the audit.
"""

from dataclasses import replace

import numpy as np

from pushsum.base.arrays import Buffer
from pushsum.codec.vectors import decode_vector, find_negative_zeros
from pushsum.errors import CorruptDataError
from pushsum.ledger import records
from pushsum.ledger.handover_records import HandoverRecords, decode_handover_records, encode_handover_records
from pushsum.ledger.ledger import MODEL_MASS_NAME, Incarnation
from pushsum.ledger.local_mass import LocalMass
from pushsum.ledger.rebase_state import SavedDistance
from pushsum.ledger.shares import EMPTY_SHARE, RecordsShare, Share, WeightShare
from pushsum.ledger.staged_shares import StagedShare
from pushsum.ledger.state import Download, PeerState


def announce_generation(state: PeerState, record: records.GenerationAnnounced) -> None:
    state.download = Download(record.generation)


def add_piece(state: PeerState, record: records.PieceSaved) -> None:
    _get_download(state).piece_mask |= 1 << record.piece_index


def switch_generation(state: PeerState, record: records.GenerationSwitched) -> None:
    state.set_generation(_get_download(state).generation)
    state.download, state.counted, state.publications, state.recovered_parts = None, (), {}, {}
    state.has_adopted = state.has_late_mass = False
    state.training, state.trailing_estimate = SavedDistance(), None
    state.rebases = replace(state.rebases, updates=(), snapshots=())
    state.holding = LocalMass(np.empty(state.schema.size, state.schema.estimate_dtype), state.holding.weight)
    is_negative_zero = np.empty(state.schema.size, bool)
    for stripe, data in zip(state.stripes, record.pieces, strict=True):
        values = decode_vector(data, stripe.bounds)
        stripe.select(state.holding.estimate)[:] = state.holding.cast_values(values)
        stripe.select(is_negative_zero)[:] = find_negative_zeros(values)
    has_bits = record.keeps_negative_zeros and is_negative_zero.any()
    state.negative_zero_bits = np.packbits(is_negative_zero).tobytes() if has_bits else None
    _convert_chain(state.ledger.chain)
    own = HandoverRecords(outboxes=state.outboxes, staged=state.staged, liabilities=state.ledger.liabilities)
    _convert_records(state, own, record.pieces)


def convert_share(state: PeerState, share: Share, pieces: tuple[Buffer, ...]) -> Share:
    """Return `share` in the generation that `state` has just switched to, whose model is `pieces`."""
    if isinstance(share, WeightShare):
        return WeightShare(share.weight, tuple(map(state.holding.get_digest, state.stripes)), dict(enumerate(pieces)))
    if isinstance(share, RecordsShare) and share.data:
        handover = replace(decode_handover_records(share), blobs={})
        _convert_records(state, handover, pieces)
        return encode_handover_records(handover)
    # A share with no weight still takes its number on the channel.
    return share if isinstance(share, StagedShare) else EMPTY_SHARE


def _convert_records(state: PeerState, handover: HandoverRecords, pieces: tuple[Buffer, ...]) -> None:
    """Convert the entries of `handover` in place."""
    for outbox in handover.outboxes.values():
        outbox.shares = [convert_share(state, share, pieces) for share in outbox.shares]
    for key, staged in handover.staged.items():
        handover.staged[key] = replace(staged, blob_name=MODEL_MASS_NAME)
    for liability in handover.liabilities.values():
        _convert_chain(liability.chain)


def _convert_chain(chain: list[Incarnation]) -> None:
    for entry in chain:
        entry.resumed = [replace(mass, blob_name=MODEL_MASS_NAME if mass.weight else None) for mass in entry.resumed]


def _get_download(state: PeerState) -> Download:
    if state.download is None:
        raise CorruptDataError("the log has a record of a generation that was never announced")
    return state.download
