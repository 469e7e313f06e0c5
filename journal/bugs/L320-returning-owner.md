# L320: a returning owner took back a round of final training

**Found by.** A review of the rules, and then on real processes by an independent tester (both language models).

**Symptom.** An owner was killed after it had saved a step block, and before a neighbor had fetched it. The authors published the same steps through the next owner, and trained on.
When the former owner restarted after `n` blocks, its stripes lost `1 / (n + 1)` of all training since the kill. Every receipt stayed final.

**Cause.** A merge weighed each branch by the *blocks* that the other lacked. The old branch had no step of its own, yet it had the weight of a whole block.

**Fix.** A branch has the weight of the *steps* that the other lacks (`accounts/branches.py`). Without any, it has none. Of two branches with the same steps, the one with more chains stays,
since the failover has started a chain, and the authors have their receipts from it. With three or more branches, those without a step of their own are merged last.

Headers have no weights of single steps. If a block has both steps that were published again and others, the others count with the block's mean weight.
Exact weights would add 8 bytes for each author to every block, which now needs about one bit.

**Wrong guess.** Correcting only the merge of two branches seemed enough. But branches were merged in the order of their chain ids, so a redundant one still had weight against a third, the side of a partition.

**Test.** `tests/protocol/test_returning_owner.py` and `tests/accounts/test_branch_merges.py`.

**Cost.** A merge compares the two manifests, once for each set of heads. A block of disk format 3 replays with the former weights (`storage/migrations/format3_merges.py`).
