"""States of 12 values in two stripes. Stripe 0 has two segments, and stripe 1 has one."""

import numpy as np

from pushsum.codec.vectors import encode_exact
from pushsum.ledger import records
from pushsum.ledger.shares import Contact, MassShare, Publish, RawBlock, ShareKind, WeightShare
from pushsum.ledger.state import STATE_SERIALIZER, create_state
from pushsum.ledger.transitions import apply_record
from pushsum.results import Receipt
from pushsum.serialization import Serializer
from pushsum.tensors.schema import TensorSchema
from pushsum.tensors.sparse import SparseVector

UNIT = 2**64
RECORD_SERIALIZER = Serializer(records.Record)


def create_peer(incarnation=1, value=2.0, weight=3, *, adopt=False, dtype=np.float64):
    schema = TensorSchema.from_tensors({"a": np.zeros(5, dtype), "b": np.zeros(7, dtype)})
    state = create_state("swarm", schema, np.full(12, value), weight, adopt, 2)
    return apply_records(state, records.Started(incarnation, 0, None))


def apply_records(state, *log):
    """Apply each record as recovery would read it, and check the ledger's balance."""
    for record in log:
        apply_record(state, RECORD_SERIALIZER.decode(bytearray().join(RECORD_SERIALIZER.encode(record))))
        state.verify()
    return state


def encode_state(state):
    return bytearray().join(STATE_SERIALIZER.encode(state))


def create_contact(incarnation, peer_id=None):
    return Contact(peer_id or incarnation, incarnation, f"host{peer_id or incarnation}:1")


def create_mass_share(value, stripe_index=0, kind=ShareKind.UPLOAD):
    return MassShare(kind, RawBlock(stripe_index, 2.0, np.full(6, value / 2)))


def create_weight_share(state, weight):
    return WeightShare(int(weight * UNIT), tuple(map(state.holding.get_digest, state.stripes)), {})


def create_publish(change, grid_step=0.0):
    return Publish(1, encode_exact(np.full(6, change), (0, 6)), np.array([grid_step]), 0)


def create_update(value, index=1, scale=1.0, checkpoint=None):
    receipt = Receipt(str(index), index, 0, scale, "")
    return records.UpdateSaved(receipt, SparseVector.from_dense(np.full(12, value)), checkpoint)


def commit_share(state, receiver, share, source=records.Location.PENDING):
    apply_records(state, records.ShareCommitted(create_contact(receiver), share, source))


def credit_share(state, channel, share, destination=records.Location.PENDING):
    apply_records(state, records.ShareCredited(channel, share, destination))


def get_stripe_values(vector):
    """Return the one value that each stripe of `vector` has throughout."""
    assert np.array_equal(vector, vector[::6].repeat(6))
    return vector[::6].tolist()


def get_mass(state):
    return get_stripe_values(state.compute_mass())


def list_share_values(shares):
    return [share.block.scale * share.block.values[0] for share in shares]
