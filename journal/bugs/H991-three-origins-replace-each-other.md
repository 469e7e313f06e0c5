# H991: three origins can replace each other in a cycle (fixed)

**Found by.** [W283](W283-second-origin.md#one-verdict-for-the-whole-model) predicted it. A tester (a language model) ran it on real processes.

**Symptom.** Three sets had 2, 4 and 6 steps from different initial models, the oldest with the fewest. With 24 peers, they agreed after 0.9 and 2.3 rounds, on different winners. With 42 peers it took 10 rounds,
and each peer downloaded a whole model 6 to 11 times. The estimates and receipts were right afterwards. No larger swarm was run, and the time probably grows with the number of peers.

**Cause.** "The older stays, unless the younger has over twice its steps" is not transitive.

**Fix.** A claim also has the greatest step count that its peer has seen in any conflict of this run, and both ends of a conflict keep the greater. The oldest origin with at least half of that wins, or if neither has so many, the one with more steps.
That number only grows, and spreads with the conflicts, and for any one value the order is total. Between two origins the rule is the same as before.

| Rejected, by argument | Problem |
|---|---|
| An order by age alone, or by steps alone | The faults that W283 lists |
| Step counts in classes of powers of two, then age | A newcomer with one more step than the swarm can win. |
| A winner inherits the loser's age | Three origins that have all replaced a fourth form the cycle again. |

Which of three origins stays still depends on the order in which they meet, since one may be gone before the third arrives.

**Test.** `test_three_origins_do_not_replace_each_other_in_a_cycle` and the two tests before it, in `tests/protocol/test_origins.py`. They replace a test that required a winner among three claims without that number, which the rule for two origins excludes. With 42 real processes, two runs now agreed after 1 round, and no peer downloaded more than 3 whole models.

**Cost.** One integer in a claim.
