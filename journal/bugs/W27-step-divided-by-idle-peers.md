# W27: idle peers divided an isolated step

**Found.** By a language model's independent check of the clients.

**Symptom.** One of six peers saved steps over K rounds apart. Each moved the estimate by a sixth.

**Cause.** A peer that was not training assumed that all idle members were starting with it.

**Fix.** After a pause, it assumes that only of the peers that have saved a step.

**No fix exists for a peer's very first step.** Take two runs of six equal peers. In one, only `a` steps. In the other, the five others step just after
`a` has its receipt. `a` cannot tell them apart, but the mean needs a scale of 6 in the first and 1 in the second, and a receipt is final.
Waiting before the receipt does not help when one program calls the peers in turn: the scales would add up to 2.45 means. Assuming
that nobody else starts would multiply a fleet's first step by its size. So the first step stays too small, which is the harmless error.
A later top-up would add more than `receipt.scale * delta`. Counting only peers that have a trainer fails too, since any peer may call `submit_update(as_step=True)`.

**Test.** `test_idle_peers_do_not_divide_a_step_after_a_pause`, and as an expected failure `test_idle_peers_do_not_divide_the_first_step`,
in `tests/protocol/test_step_mean.py`.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_idle_peers_divide_neither_the_first_step_nor_one_after_a_pause` in `tests/protocol/test_step_mean.py`.
