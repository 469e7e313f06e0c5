# K27: steps and pairs cost more bytes than their targets (open)

**Found by.** The project's benchmarks. The docs stated it as a limit.

| Target | Measured | Tried |
|---|---|---|
| 1.3 MB for a step of 5M parameters, and 25 steps on 50 MB | 5.9 MB, and 5 to 7 steps | `step_rows=sparse` gives 1.5 MB and 38 to 42 steps. It is off by default, since three attempts failed to keep its rows from [overshooting](W284-late-rows-overshoot.md). |
| Under 6 bits a value for a half in pairs | Up to 22 | Nothing. [By estimate](../pairs-on-slow-links.md#time-and-bytes), coarser halves would save 40% and leave an error of 1e-4, and residues would save under 15%. |

**Cause.** A mask hides zeros, so a step of a few rows is as large as a dense one. In pairs, a half is coded on the fine grid of its authors, since a lost half takes its rounding error with it.

**Test.** `test_a_half_costs_under_six_bits_a_value` in `tests/protocol/test_pairwise.py` is expected to fail. The first row has no test, since it needs the full model: `benchmarks/phone_nights.py` measures it.
