# W161: in pairs, the release of provisional mass overshoots

**Found by.** `tests/simulation/provisional_search.py`, seed 1, after another protocol change had altered its timing.

**Symptom.** Eight rounds after the last absent weight had returned, the estimates were 6.4 to 11.8, where the search allows 11. All were at the
target of 10 within seven more rounds.

**Cause.** Each peer releases its provisional mass at its own time, and into its own estimate. That mass needs several rounds to spread.

**Fix.** The mass enters in 12 falling installments, one a round. If a rebase receipt cancels some of it, the rest still enters at once. A peer that has inherited the mass of many others can still overshoot until that has spread, as any update in pairs does.

**Test.** `test_the_release_of_inherited_mass_in_pairs_does_not_overshoot`, and that seed, which is no longer expected to fail.

**Cost.** The release takes 11 more rounds.
