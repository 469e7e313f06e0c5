"""A checked-in format-1 directory opens whole. If this fails, migrate old directories; never replace the fixture."""

import contextlib
import dataclasses
import json
import random
import shutil
from pathlib import Path

import pytest

from pushsum.ledger.records import ShareReceived, ShareReserved, UpdateSaved
from pushsum.ledger.shares import LatticeContent, LatticePlan, StripeContent
from pushsum.ledger.transitions import apply_record
from pushsum.protocol.core import PeerCore
from pushsum.settings import SwarmSettings
from pushsum.storage import store as store_module
from pushsum.storage.files import LocalDirectory
from pushsum.storage.store import Store, read_state

FIXTURE_DIRECTORY = Path(__file__).parent / "format1"
EXPECTED = json.loads((FIXTURE_DIRECTORY / "expected.json").read_text())


@pytest.fixture
def files(tmp_path):
    return LocalDirectory(shutil.copytree(FIXTURE_DIRECTORY / "peer", tmp_path / "peer"))


def check_state(state):
    assert state.compute_weight() == EXPECTED["weight_units"]
    assert state.compute_mass().tolist() == EXPECTED["mass"]
    assert [dataclasses.asdict(receipt) for receipt in state.receipts.recent.values()] == EXPECTED["receipts"]
    assert state.checkpoint == b"trainer"
    open_share_ids = sorted(list(key) for key, share in state.incoming.items() if share.mass is not None)
    assert open_share_ids == EXPECTED["open_share_ids"] != []


def test_format_1_replays_updates_and_coded_shares_bit_for_bit(files, monkeypatch):
    kinds = set()

    def record_kind(state, record):
        kinds.add((type(record), type(getattr(record, "content", None) or getattr(record, "plan", None))))
        apply_record(state, record)

    monkeypatch.setattr(store_module, "apply_record", record_kind)
    check_state(read_state(files))
    assert kinds >= {
        (UpdateSaved, type(None)),
        (ShareReserved, LatticePlan),
        (ShareReserved, StripeContent),
        (ShareReceived, LatticeContent),
        (ShareReceived, StripeContent),
    }


def test_a_peer_starts_on_format_1_and_extends_its_log(files):
    with contextlib.closing(Store(files)) as store:
        state = store.recover()
        assert len(store.load_blob(state.ledger.head.resumed.blob_name)) == 8 * len(EXPECTED["mass"])
        core = PeerCore(state, SwarmSettings(), store, address=None, seeds=(), rng=random.Random(0), now=0, wall_time=0)
        store.save(core.take_effects(), state)
    check_state(read_state(files))
