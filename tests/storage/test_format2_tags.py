"""The tags with which release 0.4 wrote its unions. The fixtures lack some members, so they do not pin all tags."""

import typing

import pytest

from pushsum.storage.migrations.format2 import records, share_records, shares
from pushsum.upgrade.blocks import Block

RECORD_NAMES = """
    Started Activated RestartConfirmed Adopted UpdateSaved PendingMerged PendingSummed SumReleased StripeRebased
    StripePublished MembersCounted ShareCommitted PendingCommitted ShareCredited MassResumed SharesAcknowledged
    OutboxRedirected OutboxArchived OutboxRestored OutboxExpired RecordsExpired RolledBack PeerObserved
    SequenceObserved JoinsReplicated JoinCopied SavedContacts SavedClock Left LateMassNoted
    GenerationAnnounced PieceSaved GenerationSwitched UploadCommitted UploadUnsealed BatchSummed UploadRefunded
    PrivateBitCleared PublicationNoted ProvisionalWeightSet ProvisionalMassReleased LineageArchived PartnerAdded
    SavedDistance SavedRebases TrailingEstimateMoved CheckpointSaved RoundPeriodChanged FormIdSaved
    PrivateBitSet ForkObserved SharesReversed GapFilled ConnectedSinceSet RecoveredParts"""


@pytest.mark.parametrize(
    ("members", "expected_names"),
    [
        (records.RECORD_TYPES, RECORD_NAMES),
        (typing.get_args(shares.Share), "MassShare PublishShare WeightShare RecordsShare StagedShare"),
        (typing.get_args(Block), "CodedBlock RawBlock"),
        (typing.get_args(typing.get_type_hints(records.UpdateSaved)["delta"]), "SparseVector CodedUpdate"),
    ],
    ids=["record", "share", "block", "update"],
)
def test_every_member_has_the_tag_of_release_0_4(members, expected_names):
    assert [member.__name__ for member in members] == expected_names.split()


def test_every_enumeration_member_has_the_value_of_release_0_4():
    assert {each.name: each.value for each in share_records.Location} == {
        "PENDING": 0,
        "SUM": 1,
        "ESTIMATE": 2,
        "PROVISIONAL": 3,
    }
    names = ["UPLOAD", "UPDATE", "COARSE_UPDATE", "GOSSIP", "RETURN", "SUM", "WITHHELD"]
    assert [shares.ShareKind(value).name for value in range(len(names))] == names
