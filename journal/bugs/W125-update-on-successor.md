# W125: a wait returned for an update that a successor held

**Found by.** A language model's independent check of the core, and the fault search (seed 3000148). Release 0.3 does not have it.

**Symptom.** A member suspended with an upload to a killed owner, or with a withheld update. After it resumed, the wait returned an estimate
with none of that stripe.

**Cause.** The suspend passed the share to a successor. The member then found no open share on its disk, and the owner had never got one.

**Fix.** A handover that passes on a share with an update or a sum makes the successor a holder of the stripe's doubts: of the peer's own
at once, and of other peers' by a forward. The successor answers only once that mass has left its disk.

**Test.** `tests/protocol/test_inherited_doubts.py`: the tests named `test_a_doubt_lasts_while...`.

**Cost.** Such an update stays in doubt while the successor is absent.
