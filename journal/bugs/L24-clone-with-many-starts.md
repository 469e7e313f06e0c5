# L24: a clone with nine offline starts made its original roll back too

**Found by.** A language model's independent check of the core under load.

**Symptom.** Both copies paid, so the swarm held a weight of 3 of 4.

**Cause.** The clone's offline starts pushed the fork out of its lineage. The original then lost by depth, and the clone
by its whole chain.

**Fix.** Offline starts no longer count towards a lineage's 8 entries. Depth alone no longer causes a rollback (L13). An
observer that sees the clone under its new id drops the clone's former lineage, with which it would refuse the original.

Evidence with no common entry must be repeated after a timeout, and is ignored if its incarnations are proved to have
lost. Without that, an original that restarted just after its clone still paid in 6 of 64 simulated schedules.

**Test.** `tests/protocol/test_long_lineages.py`: `test_a_clone_with_many_starts_does_not_make_its_original_pay`.

**Cost.** A lineage has up to 128 entries after offline starts.
