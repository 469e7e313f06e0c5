# W101: a successor reads one stripe of a recovered update (open)

**Found by.** The tests of the fix for [L1](L1-lost-owner.md), which caused it.

**Symptom.** A member recovers its update from a stopped owner, and suspends or leaves. When the owner returns, the member's
successor decrypts that stripe, and counts it in `exposed_uploads`.

**Cause.** A compensation is the negative of the upload, and whoever holds it gets the refund.

**Fix.** Open. If it stayed on the suspended disk, the update would count twice until that peer returned.
[W100](W100-compensation-absent.md) has a design that would end both.

**Test.** `test_the_return_of_an_owner_exposes_no_update_of_a_member_that_has_suspended`, expected to fail.

**Cost.** None.
