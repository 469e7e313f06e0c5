# H991: three origins can replace each other in a cycle (open)

**Found by.** [W283](W283-second-origin.md#one-verdict-for-the-whole-model) predicted it. A tester (a language model) ran it on real processes.

**Symptom.** Three sets had 2, 4 and 6 steps from different initial models, the oldest with the fewest. With 24 peers, they agreed after 0.9 and 2.3 rounds, on different winners. With 42 peers it took 10 rounds,
and each peer downloaded a whole model 6 to 11 times. The estimates and receipts were right afterwards. No larger swarm was run, and the time probably grows with the number of peers.

**Cause.** "The older stays, unless the younger has over twice its steps" is not transitive.

**Fix.** None was tried. An order by age alone or by steps alone has no cycle, but has the faults that W283 lists.

**Test.** `test_one_of_three_origins_outranks_both_others` in `tests/protocol/test_origins.py` is expected to fail.
