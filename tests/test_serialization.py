import dataclasses
import enum
import random
import struct
import types
import typing
import zlib

import numpy as np
import pytest
from numpy.typing import NDArray

from pushsum.accounts.records import ReplicaRecord
from pushsum.accounts.sums import Lane
from pushsum.base.arrays import Array, Buffer
from pushsum.base.contacts import Contact
from pushsum.base.documents import DocumentKind
from pushsum.core.state import ShareRecord
from pushsum.serialization import DecodeError, Serializer
from pushsum.tensors.schema import TensorSchema
from pushsum.wire.messages import MAX_HEADER_SIZE_BYTES, MESSAGE_SERIALIZER, Message, Shuffle, UnknownMessage
from tests.fuzzing import fuzz_parser, limit_memory

# In the order of their tags. Append new members; any other change is a new format.
MEMBER_NAMES = {
    Message: """
        UnknownMessage PeerHello ModelDescription Ping Progress PeerDeparture Shuffle Addresses DialBackRequest
        Keepalive KeepaliveReply RouteRequest RouteReply IntroductionRequest Introduction DocumentInventory
        DocumentDelivery PieceInventory PieceCall EstimateRequest EstimateReply AuditRequest AuditReply
        ExportRequest ExportReply NeighborReport Renewal JoinList OfferList CallRequest CallReply CallPoll CallStatus
        CallRelease CallReleaseReply ChunkRequest ChunkReply MetricsNotice MetricsRequest MetricsReply NoticeList
        NoticeDigest NoticeRequest UpgradeHandover UpgradeHandoverReply ReferralRequest Referrals
        BudgetNotice BudgetQuery PeerIdConflict""",
    ShareRecord: """
        ReplicaChanged JoinSaved ReceiptIssued CheckpointSaved SavedContacts SavedClock DirectoryIdentity
        CopyDetected SwarmLeft StepPending StepSettled DownloadStarted PieceSaved DownloadFinished UpgradeChanged
        MetricIdsSent SavedLink SwarmTrainingStated""",
    ReplicaRecord: """
        ContributionAdded EntrySealed SlotsAdded EntryAdded BlockApplied BlockReplicated AccountInstalled
        JoinsMerged PeerIdReplaced JoinAdopted GenerationStarted StepSaved StepDropped StepBlockApplied
        StepBlockReplicated BranchInstalled JoinRounded AdoptionAdded StepLent RemainderSaved
        StepsUploaded
        EntriesCounted WitnessWaitChanged AccountRenamed
        JoinSharingChanged MoveDecided RemainderAdded JoinUnsettled SparseUploadSent ForkPointsKept RivalInstalled
        ForkPointsInherited StepAnnounced
        StepGapLeft ShareOpened ShareClosed TrainingWeightSaved""",
}
VALIDATED_VALUES = {
    TensorSchema: TensorSchema.from_tensors({"w": np.zeros((2, 3))}),
}
for_each_union = pytest.mark.parametrize("union", MEMBER_NAMES, ids=["message", "record", "replica record"])


@dataclasses.dataclass
class Sample:
    name: str
    data: bytes


@dataclasses.dataclass
class ExtendedSample(Sample):
    scale: float | None = 1.0
    counts: dict[int, bool] = dataclasses.field(default_factory=dict)


def encode_value(annotation, value):
    return b"".join(Serializer(annotation).encode(value))


def build_frame(header):
    return struct.pack("<I", len(header)) + header


def create_value(annotation, rng):
    """Return a random value of the type `annotation`."""
    origin, arguments = typing.get_origin(annotation), typing.get_args(annotation)
    if annotation in (bytes, Buffer):
        return rng.randbytes(rng.randrange(2, 12))
    if origin in (np.ndarray, NDArray):
        return np.arange(rng.randrange(4), dtype=rng.choice(["f4", "f8", "u8"]))
    if origin in (types.UnionType, typing.Union):
        return create_value(rng.choice(arguments), rng)
    if origin is dict:
        return dict(create_value(list[tuple[arguments]], rng))
    if origin is list or Ellipsis in arguments:
        return origin(create_value(arguments[0], rng) for _ in range(rng.randrange(3)))
    if origin is tuple:
        return tuple(create_value(each, rng) for each in arguments)
    if annotation in VALIDATED_VALUES:
        return VALIDATED_VALUES[annotation]
    if dataclasses.is_dataclass(annotation) or hasattr(annotation, "_fields"):
        return annotation(**{name: create_value(each, rng) for name, each in typing.get_type_hints(annotation).items()})
    if isinstance(annotation, enum.EnumType):
        return rng.choice(list(annotation))
    choices = {int: [0, 1, -1, 2**70], float: [0.0, 0.1, -1e300], str: ["", 'ö"\ud800'], bool: [False, True]}
    return rng.choice(choices.get(annotation, [None]))


@for_each_union
def test_every_member_has_its_pinned_tag_and_round_trips(union):
    rng, names = random.Random(0), MEMBER_NAMES[union].split()
    assert [member.__name__ for member in typing.get_args(union)] == names
    for member in typing.get_args(union) * 5:
        data = encode_value(union, value := create_value(member, rng))
        assert data[4:].startswith(b"[[%d," % names.index(member.__name__))
        decoded = Serializer(union).decode(data)
        assert type(decoded) is member
        assert encode_value(union, decoded) == data
        assert "array(" in repr(value) or decoded == value


def test_enum_values_are_pinned():
    assert [lane.name for lane in sorted(Lane, key=lambda lane: lane.value)] == [
        "MODEL",
        "UPDATE",
        "STEP",
        "METRIC",
        "SHARED_MODEL",
    ]
    assert [DocumentKind(value).name for value in range(3)] == ["REVOCATION_LIST", "SETTINGS", "GENERATION"]


def test_layout_is_pinned_and_a_shared_buffer_is_written_once():
    first, second = Sample("a", b"xyz"), Sample("b", b"12")
    expected = build_frame(b'[[["a",0],["b",1],["a",0]],[3,2]]') + bytes(3) + b"xyz" + bytes(5) + b"12"
    assert encode_value(list[Sample], [first, second, first]) == expected


def test_appended_fields_take_their_defaults_in_older_data():
    assert Serializer(ExtendedSample).decode(encode_value(Sample, Sample("a", b"x"))) == ExtendedSample("a", b"x")


def test_appended_fields_are_ignored_in_remote_data_and_refused_in_stored_data():
    data = encode_value(list[ExtendedSample], [ExtendedSample("a", b"x", 2.0, {1: True})])
    assert Serializer(list[Sample], MAX_HEADER_SIZE_BYTES).decode(data) == [Sample("a", b"x")]
    with pytest.raises(DecodeError, match="2 to 2 values, got 4"):
        Serializer(list[Sample]).decode(data)


@pytest.mark.parametrize(
    ("header", "expected_message"),
    [
        (
            b'[[6,[[[[1,2,"a:1",null,{"new":[]}],7]],true,false,0]],[3]]',
            Shuffle(((Contact(1, 2, "a:1"), 7),), True, False),
        ),
        (b'[[9999,[0,"new"]],[3]]', UnknownMessage()),
    ],
)
def test_message_of_a_later_release_decodes(header, expected_message):
    frame = build_frame(header)
    assert MESSAGE_SERIALIZER.decode(frame + bytes(-len(frame) % 8) + b"new") == expected_message


@pytest.mark.parametrize(
    "header",
    [b"[[16,[99,0]],[0]]   ", b"[[6,[[[[1,2,null],7,8]],true,false]],[]]", b"[[-1,[]],[]]", b'[["new",[]],[]]'],
    ids=["unknown enumeration value", "longer tuple", "negative tag", "string tag"],
)
def test_extension_that_is_not_safe_to_ignore_is_refused(header):
    assert MESSAGE_SERIALIZER.decode(build_frame(b"[[6,[[[[1,2,null],7]],true,false]],[]]")).contacts[0][1] == 7
    assert MESSAGE_SERIALIZER.decode(build_frame(b"[[16,[2,0]],[0]]    ")).kind is DocumentKind.GENERATION
    with pytest.raises(DecodeError):
        MESSAGE_SERIALIZER.decode(build_frame(header))


@pytest.mark.parametrize(
    ("annotation", "value"),
    [
        *((bool, value) for value in (None, 1, np.True_)),
        *((int, value) for value in (True, 1.0, np.int64(1))),
        *((float, value) for value in (float("nan"), float("inf"), None)),
        *((tuple[int, int], value) for value in ((1,), (1, 2, 3), (1, True))),
        *((Array, value) for value in (np.ones(2, "i4"), np.ones(2, ">f8"), np.ones((2, 2)), np.ones(4)[::2])),
        *((Buffer, value) for value in ("text", memoryview(np.ones(2)))),
        (Sample, Sample(5, b"")),
        (DocumentKind, Lane.METRIC),
        (Message, Sample("a", b"")),
    ],
)
def test_nothing_is_written_that_could_not_be_read(annotation, value):
    with pytest.raises((TypeError, ValueError, LookupError)):
        Serializer(annotation).encode(value)


@pytest.mark.parametrize(
    ("annotation", "header"),
    [(float, b"[NaN,[]]"), (float, b"[1e999,[]]"), (int, b"[true,[]]"), (bytes, b"[0,[-1]]"), (Sample, b'[["a"],[]]')],
)
def test_value_of_another_type_is_refused(annotation, header):
    with pytest.raises(DecodeError):
        Serializer(annotation).decode(build_frame(header))


@for_each_union
def test_fuzzed_data_is_refused_or_can_be_written_again(union):
    rng, serializer = random.Random(0), Serializer(union, MAX_HEADER_SIZE_BYTES)
    samples = [encode_value(union, create_value(member, rng)) for member in typing.get_args(union) * 2]
    fuzz_parser(lambda data: serializer.encode(serializer.decode(data)), samples, DecodeError, case_count=3000)


@pytest.mark.parametrize("buffer_count", [8_000_000, MAX_HEADER_SIZE_BYTES // 2 - 100])
def test_frame_that_declares_millions_of_empty_buffers_is_refused_in_little_memory(buffer_count):
    frame = build_frame(b"[[3,[]],[0" + b",0" * buffer_count + b"]]")
    frame += bytes(-len(frame) % 8)
    with limit_memory(8 * 2**20), pytest.raises(DecodeError, match="the limit is"):
        MESSAGE_SERIALIZER.decode(frame)


def test_long_header_is_compressed_only_in_remote_data():
    values, remote = [2**64] * 1000, Serializer(list[int], max_header_size_bytes=2**20)
    frame = b"".join(remote.encode(values))
    assert remote.decode(frame) == values
    assert 10 * len(frame) < len(encode_value(list[int], values))


@pytest.mark.parametrize("damage", ["truncated", "extended", "oversized", "corrupt"])
def test_invalid_compressed_header_is_refused_in_little_memory(damage):
    stream = zlib.compress(b"[[3,[]],[]]" + b" " * 2**25 * (damage == "oversized"))
    header = {"truncated": stream[:-1], "extended": stream + b"x", "oversized": stream, "corrupt": b"xx"}[damage]
    with limit_memory(8 * 2**20), pytest.raises(DecodeError):
        MESSAGE_SERIALIZER.decode(build_frame(header))


def test_equal_single_bytes_have_one_encoding_whether_or_not_they_are_one_object():
    separate = tuple(bytes(memoryview(b"x")) for _ in range(2))
    assert separate[0] is not separate[1]
    assert encode_value(tuple[bytes, ...], separate) == encode_value(tuple[bytes, ...], separate[:1] * 2)
