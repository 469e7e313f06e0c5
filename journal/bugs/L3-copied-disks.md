# L3: copies of a disk (partly open)

**Found by.** Earlier checks by language models. The docs stated them as limits.

**Symptom.** Lost, doubled or estimated mass.

**Cause.** There are seven cases.

**Fix.** Five are fixed, each with a remainder.

| Case | State |
|---|---|
| A fork escapes, or is misplaced, after over eight restarts | Fixed while an observer has the history, or start times show a restore (L13, L24, L25). With three copies it was not reproduced. |
| A debt's mass is estimated after four restarts | Fixed for offline starts (L13), and for the first of the last run of unconfirmed starts with weight, which keeps its blob. Not fixable on a bounded disk if a majority confirmed the restore: any start may then be the fork, and each has other mass. |
| A share that a clone acknowledged is lost after a day | Fixed: the loser rebuilds each share that it writes off from its restart blob, and delivers it to the winner. Keeping it on the sender was rejected, since every restart leaves such shares. Open for handover records, and once the clone has restarted five more times. |
| A masked upload that a clone refused counts twice after a day | Fixed: the member keeps it without a time limit. Each crash of an owner during a batch leaves one such upload, a stripe in size, on each member of that batch. |
| A copy leaves after a majority without witnesses has confirmed its restart, and its debt is taken at the present estimate | Fixed: its successor gets the estimate and the sums that it resumed, which costs one model for each of its last five starts with weight. Its own pending updates still count twice. Passing them would expose those of every honest peer that is killed and then leaves. Splitting them with noise between two successors was rejected without a build: if only one pays, the error is the noise. |
| A copy that is destroyed before it pays leaves a surplus | Not fixable. The others have only the total of its resumed mass and its later updates, which must be kept, and any split of that total gives them the same disks. Removing only the weight would hide the wrong average from the audit. |
| An update that is submitted again after a restore applies twice | Not fixable. Its id was only on the overwritten disk, so a retry and a new update with equal values leave the same disks. The copy may be offline when it must return the receipt. |

**Test.** `tests/protocol/test_forfeited_shares.py`. `tests/protocol/test_copied_disk_limits.py` shows the four remaining cases.

**Cost.** That of L13, and one more restart blob. After a restore that was detected late, those shares stay in doubt with the overwritten disk.

**Later fix.** [Labelled shares](../labelled-shares.md) close a part of it. An unnoticed snapshot restore behind a partition can fork or overlap an
account, which loses final updates. An update that is submitted again after a restore applies twice. See
`test_a_copy_that_is_destroyed_before_it_meets_a_witness_leaves_no_surplus` in `tests/protocol/test_copied_disks.py`.

A search with frequent snapshot restores found two more forms, in 2 of 172 seeds. If a snapshot makes the first updates of an entry final, a disk with the whole entry sends them
again, since it has only their sum (`tests/protocol/test_label_jumps.py`). And an owner that is restored without any witness drops a final join, which magnifies that author's updates.

**The forms on labelled shares.** Found by the fault search and by reviews by language models.

| Form | State | Test, in `tests/protocol` |
|---|---|---|
| A fork loses other peers' final updates | [Rescued](../fork-rescue.md) once the restored owner has run after the heal. They are missing until then. They stay lost if that disk is destroyed or has resumed accounts again, or if an entry of another peer is final on both sides. The needed sum is then on no disk. | `test_forks.py`; the expected failures of `test_rollback.py` and `test_pending_updates.py` also forbid the gap before a rescue |
| A fork drops a final join, and magnifies that author's updates | Fixed. The join is rescued like any entry. If it cannot be, its author keeps its weight in the divisor of the updates, also if it is a copy. A directory from 0.4 has no join entry whose absence would show the loss, and only its own weight then bounds the divisor. | `test_forks.py` |
| An entry is final on both sides, in unrelated accounts | Not fixable; see below. | `test_copied_disks.py` |
| A snapshot publishes the first updates of a longer entry | Not fixable on a bounded disk. Any prefix may be the snapshot's, so the other disk would need each update by itself. | `test_label_jumps.py` |
| An update is submitted again after a restore | Not fixable without the ids of all updates in the manifests, which at 8 bytes each are 1.4 GB a day. Even then, the copy may be offline when it must return the receipt, and may add the update to an entry with others. | `test_copied_disks.py` |

**Why no rule removes the first and the third form.** A restored snapshot and a crashed disk have the same bits, and behind a partition they get the same messages.
After a crash, the peer's side must go on, make its pending entry `x` final and in time absorb its account, or else a fleet that never has most of its weight online [grows without bound](H360-short-runs-accumulate-accounts.md) and never has a final update.
So it does the same after a restore, while the original has done it on the other side. At the heal:

| The sides have | These leave the same sums | So the total needs |
|---|---|---|
| `F + A` and `F + B` | `F + D`, `A - D`, `B - D` | `F`, the sum at the fork point |
| `x + A` and `x + B` | `x + D`, `A - D`, `B - D` | `x`, which masks have kept from every other disk |

Only the restored disk has either, and it can be destroyed or asleep at the heal. Keeping `F` on other disks needs one stripe for each restart of an owner, for as long as a partition can last, since nobody knows which restart was a restore.
Keeping `x` on its author's disk after it is final would repair that form only once the author runs, and would keep a stripe of private data for each of its runs, again without limit.

**Check.** A tester (a language model) found that this holds for the first four forms on a bounded disk, whereas the resubmitted update rests on cost alone: a copy could keep its later updates apart until it is connected, and compare their ids with replicated ones.
