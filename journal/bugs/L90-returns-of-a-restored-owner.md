# L90: a restored owner lost parts of published updates

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** An owner and a member were restored from backups that were taken during an update, and met before any witness.
All peers then agreed on a model that lacked a quarter of that update, which had long been published.

**Cause.** A restarted owner returns parts of its sums to the members on its disk. Its rollback pays for those sums in
full. A part that no surviving disk credited was therefore subtracted twice: if the member's copy forfeited it to the
overwritten disk, if that copy had already rolled back, or if the member was uninstalled.

**Fix.** Peers save which incarnations have lost a fork. Whoever holds such an incarnation's outbox commits the negative of each
unsettled return to the same addressee (`transfer/share_reversal.py`). The total is then right whether that addressee returns or
not. Negatives are ordinary shares, so 0.3 credits them.

**Rejected.** Sending the part to the member's present incarnation: that is unknown if the member starts later. Letting the
member's copy keep the part: it cannot know whether the other copy has credited it.

**A confirmed restart.** The first fix kept an acknowledged part for only a day if a majority had confirmed the owner's restart, although that majority can consist of copies.
A part is now kept for as long as the restart blob from which a rollback would pay for it, also by a leaver's successor.

**All peers restored.** Simultaneous backups gave the exact average in 8 of 8 runs. With staggered ones, most disks are old and lose their
forks. Updates from before the first backup were exact in 6 of 6 runs, but later ones were partly on the overwritten disks ([L117](L117-staggered-backups.md)).

**Test.** `tests/protocol/test_share_reversal.py`. `tests/simulation/restore_search.py` restores up to five of seven peers from
simultaneous or staggered backups under load. In its first form, 13 of 80 seeds lost 3 to 16% of the model on some stripes before the fix, and none of 120 after.

**Cost.** One more share for each unsettled return of a loser, and up to 8,192 incarnations on a disk. Returns that another
incarnation has acknowledged are kept for the owner's last five starts instead of one day.
