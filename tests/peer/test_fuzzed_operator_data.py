"""Mutated generation files and audit reports are refused with the documented errors, or else are usable."""

import asyncio
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from pushsum import InvalidInputError, PeerUnavailableError, sign_generation
from pushsum.base.contacts import ContactReport
from pushsum.cli.peers import build_row, format_rows
from pushsum.codec.generations import decode_generation_file
from pushsum.core.audit import DeviceReport, JoinReport
from pushsum.identity.credentials import load_credentials
from pushsum.identity.document_store import DocumentStore
from pushsum.network.audit_client import _audit_swarm
from pushsum.network.audit_reports import decode_report, encode_report
from pushsum.serialization import DecodeError
from pushsum.settings import SwarmSettings
from pushsum.wire.messages import AuditReply
from tests.fuzzing import fuzz_parser

PEER_ID, OTHER_ID = "0000000000000001", "00000000000000ab"
REPORT = JoinReport(
    PEER_ID,
    "127.0.0.1:1",
    (ContactReport(OTHER_ID, None, 1.5, is_connected=True),),
    PEER_ID,
    2**64,
    {PEER_ID: 2**64, OTHER_ID: 2**64},
    has_left=False,
    stripe_weights=(2**65,),
    devices=(DeviceReport(PEER_ID, "phone", 1.0, 1.0, False, False, 2**50),),
)


def audit_report(data):
    """Run the auditor on a client that gets `data` from the first seed, and no answer on any other route."""

    async def fetch_reply(address, request, reply_type):
        if address != "seed:1" or request.route:
            raise PeerUnavailableError("no answer")
        return AuditReply(data, ())

    return asyncio.run(
        _audit_swarm(SimpleNamespace(fetch_reply=fetch_reply, get_settings=SwarmSettings), ["seed:1"], ())
    )


def test_fuzzed_generation_files(swarm, credentials_path):
    def parse_file(data):
        document, generation, pieces = decode_generation_file(data)
        documents.check_document(document)
        assert (generation, list(map(bytes, pieces))) == expected

    sample = sign_generation(swarm.directory, {"w": np.arange(8, dtype=np.float32), "steps": np.array(3)})
    documents = DocumentStore(load_credentials(credentials_path))
    _, generation, pieces = decode_generation_file(sample)
    expected = generation, list(map(bytes, pieces))
    fuzz_parser(parse_file, [sample], InvalidInputError, case_count=3000)


def test_fuzzed_audit_reports():
    def parse_report(data):
        format_rows(list(map(build_row, decode_report(data).devices)))
        audit_report(data)

    def replace_header(header):
        return len(header).to_bytes(4, "little") + header

    # Mutating only the header keeps its declared length valid.
    header = b"".join(encode_report(REPORT))[4:]
    errors = DecodeError, PeerUnavailableError
    fuzz_parser(lambda data: parse_report(replace_header(data)), [header], errors, case_count=3000)


@pytest.mark.parametrize(
    "changes",
    [
        {"contacts": (ContactReport("phone", None, 0.0, is_connected=True),)},
        {"joined_weight": 10**400},
        {"joins": {OTHER_ID: 10**400}},
        {"stripe_weights": (10**400,)},
    ],
    ids=lambda changes: next(iter(changes)),
)
def test_a_report_with_an_impossible_value_counts_as_no_answer(changes):
    with pytest.raises(PeerUnavailableError, match="must have"):
        audit_report(b"".join(encode_report(replace(REPORT, **changes))))
