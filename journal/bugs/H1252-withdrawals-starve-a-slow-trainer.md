# H1252: withdrawn steps starved a slow trainer

**Found by.** A tester (a language model), on real processes, before the withdrawal of [H1000](H1000-loan-has-no-deadline.md) was merged.

**Symptom.** Eleven callers saved a step every 12 rounds and waited for it. Under `hold`, a peer at 50 kbit/s uploaded six times, and published nothing in 97 rounds.

**Cause.** Each loan was withdrawn after 3 rounds, and the slow upload ended after about 7.

**Fix.** Once a loan has lacked its step after a withdrawal, a lender withdraws no more until its restart. The same case published two slow steps, in rounds 40 and 77, against three without any withdrawal.

**Test.** `test_lenders_that_wait_and_step_rarely_do_not_starve_a_slow_trainer` in `tests/protocol/test_straggler_costs.py`.

**Cost.** Those callers then wait for each slow upload, up to 8.9 rounds in that run. In a large swarm, lenders are drawn at random, so several loans can fail first.
