# H1280: each offer after a restart of all trainers read the owner's whole table (fixed)

**Found by.** A tester (a language model) that read the fix for the third case of [W912](W912-all-trainers-restart.md), which caused it. No release has it.

**Symptom.** `TrainerTable.record_offer` took 8.6 to 9.0 s of CPU for 20,000 restarted trainers with pending steps, and 7.0 to 7.3 s if half of them were new instead. That is three runs on a busy machine, without a network.

**Cause.** Each such offer joined all rows into one array, to add the weights of new trainers.

**Fix.** The table keeps those weights apart. The same offers took 0.40 and 0.95 s, and gave the same totals.

**Cost.** One entry of a dictionary for each new trainer. Each restarted trainer still sums those.

**Test.** `test_offers_after_a_restart_of_all_trainers_read_no_other_rows` in `tests/protocol/test_trainer_table.py`.
