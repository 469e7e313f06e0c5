# W101: a successor reads one stripe of a recovered update (partly open)

**Found by.** The tests of the fix for [L1](L1-lost-owner.md), which caused it.

**Symptom.** A member recovers its update from a stopped owner, and suspends or leaves. When the owner returns, the member's
successor decrypts that stripe, and counts it in `exposed_uploads`.

**Cause.** A compensation is the negative of the upload, and whoever holds it gets the refund.

**Fix.** A member now compensates its part of the group's sum instead of its own upload ([W100](W100-compensation-absent.md)). That needs no
encryption, and its refund uploads nothing. A successor still reads an upload that the owner never acknowledged, once that owner refuses it or its compensation.

**Test.** `test_the_return_of_an_owner_exposes_no_update_of_a_member_that_has_suspended`, whose case without an acknowledgment
is expected to fail, and `tests/protocol/test_owner_return.py`.

**Cost.** That of W100.
