# L145: restored seeds that had owned no stripe replaced the phones' model

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** Three seeds were restored while four phones were suspended. Only the former owner rolled back. All peers were then current at the backup's model.

**Cause.** A member saw the sequence numbers of its owners and its coordinator only, so no phone had evidence against the other seeds.

**Fix.** Since the fix for L118, a suspending peer asks every member for its open shares. A member now sends its sequence number before that reply.

**Not covered.** Phones that are killed or closed ask nobody. They keep their weight, so the restored members are averaged with them. A 0.3 member does not reply.

**Test.** `test_a_suspended_peer_detects_the_restore_of_members_that_own_no_stripe`. The reproduction on real processes passes in its three failing variants.

**Cost.** One small message from each member at a suspend.
