# W100: a leaver's successor gets its entries that are not final unmasked (fixed under `hold`, narrowed otherwise)

**Found by.** A review by a language model. It is what remained of [the first W100](W100-compensation-absent.md) with labelled shares.

**Symptom.** An owner stopped, and an author retried its update and left. Its successor saved that update unmasked, also with `small_batch_policy=hold`.

**Cause.** A retry counts in a tentative sum, which the owner's return can void. So `leave` gave the entry to another disk as soon as it counted.

**Fix.** A leaver already sent its updates through a batch, and handed over only what was not final afterwards. Now:

- With `hold`, it hands over no entry with an update. `leave` waits for finality, and its timeout names the reason. It also no longer gives both shares of its rounding remainder to the only other member.
- Otherwise it waits while every owner that must decide the tentative sum is alive, as between a return and the merge of the two accounts.

**What remains, by default only.** The entry is handed over if that owner is absent, or if a copy or restore has put it in doubt. Three promises conflict there. Let the retry be `x + y`, where `y` is the leaver's, and let the absent owner have either `x` or nothing.
The leaver cannot tell which, or whether that owner will return.

| The leaver | Breaks |
|---|---|
| Waits | Progress: `leave` depends on one particular peer, which may be destroyed. `hold` chooses this. |
| Leaves nothing behind | Its update drops out after `leave` if the owner returns with `x` ([L102](L102-return-erases-unread-upload.md)). |
| Leaves anything from which `y` can be restored | Privacy: the peer that restores it knows it. If it is the only such entry, so does every peer that subtracts two estimates. |

Secret shares on two neighbors would postpone the exposure until the sum is void. But then both must still exist and meet, which turns a loss that needs one particular disk into one that needs either of two.

**Check.** A tester (a language model) found that the conflict holds for a complete fix, but leaves a narrower one, not built: two secret shares, each on two disks, that are uploaded under masks only once the sum is void, would expose no more than any update under the default policy.

**Test.** `test_with_hold_a_leaver_waits_until_its_retried_update_is_final` and `test_a_leaver_waits_for_finality_if_the_absent_owner_is_back` in `tests/protocol/test_stopped_owner.py`, which also has the remaining case as an expected failure.
The fault search no longer exempts leavers from its check of `hold`. On real processes under `hold`, `leave` timed out while the owner was down, and returned after its restart with no exposure.

**Cost.** With `hold`, `leave` times out for good if an update was retried past a destroyed owner, or was pending in a copied directory, and for the last but one member if it has had an update. `suspend` still returns.
An update that was pending at an ordinary restart delays it by up to 360 rounds while most of the weight sleeps ([L500](L500-restored-snapshot-in-a-sleeping-swarm.md)): 338 rounds with 4 of 12 simulated peers running.
