"""Mutations of valid payloads of the averaging protocol. Each is refused, or decodes to a valid value."""

import numpy as np

from pushsum.accounts.increments import decode_increments, encode_increments
from pushsum.accounts.joins import Join, decode_joins, encode_joins
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import UNIT_COUNT, Part
from pushsum.accounts.sums import Term
from pushsum.accounts.value_grid import decode_branch_values
from pushsum.codec.vectors import encode_bit_exact
from pushsum.errors import ProtocolError
from pushsum.pairs.share import Share, decode_share
from pushsum.wire.messages.pairs import TermConditions
from tests.fuzzing import fuzz_parser

BOUNDS = (0, 100, 300)
VALUES = np.random.default_rng(0).integers(-50, 50, BOUNDS[-1]) / 8


def test_mutated_joins_are_refused_or_survive_a_round_trip():
    def parse_joins(data):
        joins = decode_joins(data)
        assert decode_joins(encode_joins(joins)) == joins

    joins = {1: Join(5).rename("phone"), 2**63 - 1: Join(7, 3, 2, 0.5), 3: Join(9).rename("c" * 64)}
    fuzz_parser(parse_joins, [encode_joins(joins)], ProtocolError)


def test_mutated_increments_are_refused_or_continue_the_parent():
    parent = Manifest.from_parts(Part(author_id, 0, 5) for author_id in range(40))
    manifest = Manifest.from_parts(Part(author_id, 5, 6 + author_id % 3) for author_id in range(0, 40, 2))
    rest, sample = encode_increments(manifest, parent)

    def parse_increments(data):
        assert not decode_increments(rest, data, parent).overlaps(parent)

    fuzz_parser(parse_increments, [sample], ProtocolError)


def test_a_mutated_payload_of_a_share_is_refused_or_finite():
    shares = (
        Share.from_term(Term(Part(author_id, 0, 1, UNIT_COUNT // 2), 7, VALUES), TermConditions())
        for author_id in range(3)
    )
    payloads = sum(shares, Share()).encode_payloads(BOUNDS)
    for index, sample in enumerate(payloads):

        def parse_share(data, index=index):
            share = decode_share([*payloads[:index], data, *payloads[index + 1 :]], TermConditions(), BOUNDS)
            assert np.isfinite(share.mass).all() and np.isfinite(share.fractions).all()

        fuzz_parser(parse_share, [sample], ProtocolError, case_count=300)


def test_mutated_branch_values_are_refused_or_finite():
    values = VALUES.astype(np.float32)

    def parse_values(data):
        decoded = decode_branch_values(data, BOUNDS, values.dtype)
        assert decoded.shape == values.shape and np.isfinite(decoded).all()

    fuzz_parser(parse_values, [values.tobytes(), encode_bit_exact(values, BOUNDS)], ProtocolError)
