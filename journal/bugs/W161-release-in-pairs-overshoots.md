# W161: in pairs, the release of provisional mass overshoots (open)

**Found by.** `tests/simulation/provisional_search.py`, seed 1, after another protocol change had altered its timing.

**Symptom.** Eight rounds after the last absent weight had returned, the estimates were 6.4 to 11.8, where the search allows 11. All were at the
target of 10 within seven more rounds.

**Cause.** Each peer releases its provisional mass at its own time, and into its own estimate. That mass needs several rounds to spread.

**Fix.** None was attempted.

**Test.** That seed of `tests/simulation/test_provisional_search.py`, which is expected to fail.

**Cost.** None.
