# H520: with `step_rows=sparse`, `leave` on a spent budget raised

**Found by.** An independent tester (a language model), on real processes. It came with the fix of [L421](L421-lost-step-remainders.md), and was in no release.

**Symptom.** A dormant phone with 1.3M parameters had a reserve of 1.1 MB. `leave` spent it, and raised `PeerTimeoutError`.

**Cause.** A leaver sent its unsent rows as an uncompressed step, whereas the reserve is sized for two sparse uploads. That step also made the round uncompressed for all other trainers.

**Fix.** The step is compressed, and its offer asks the owner for a block of all rows. While a peer has unsent rows, it keeps another byte a parameter of `network_bytes` and `download_bytes`.
The same leave then sent 0.75 bytes a parameter.

**Test.** `test_the_reserve_has_a_byte_a_parameter_for_a_leave_with_unsent_rows` and `test_the_step_of_a_leaver_is_compressed_and_its_block_has_all_rows`.

**Cost.** Nothing under the defaults. With `sparse`, that phone published 85 steps instead of 94. A leaver's rows have the rounding error of any compressed step. An offer has one more flag.
In a fleet that has a leaver in every round, every block has all rows, so `sparse` saves nothing.
