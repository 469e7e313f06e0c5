# W101: a successor reads one stripe of a recovered update

**Found by.** The tests of the fix for [L1](L1-lost-owner.md), which caused it.

**Symptom.** A member recovers its update from a stopped owner, and suspends or leaves. When the owner returns, the member's
successor decrypts that stripe, and counts it in `exposed_uploads`.

**Cause.** A compensation is the negative of the upload, and whoever holds it gets the refund.

**Fix.** A member now compensates its part of the group's sum instead of its own upload ([W100](W100-compensation-absent.md)). That needs no
encryption, and its refund uploads nothing. W100 has the case that remains.

**Test.** `test_the_return_of_an_owner_exposes_no_update_of_a_member_that_has_suspended`, and `tests/protocol/test_owner_return.py`.

**Cost.** That of W100.
