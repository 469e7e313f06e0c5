# L412: peers that stop while their window is collected lose their metrics (partly fixed)

**Found by.** An independent tester (a language model), on real processes. It explains why nights without faults lost 1 to 10% of the examples.

**Cause.** A peer takes its masked upload for delivered. The masks cancel only in the whole batch, so one member that fails voids it, and the repeat lacks those that have stopped since.
Without any fault, a member failed by starting its own stop between the invitation and the upload.

**Fix.** A member that has accepted any invitation postpones its stop, as it did for cover. Of 32 simulated stops of 9 peers in 12 around the collection, 8 lost examples before and 5 after, and the mean loss fell from 6.6% to 0.8%.

**Still open.** A batch can still fail after an upload, above all if a member falls asleep. The stopping peer cannot wait for that timeout within its 2 s.
It cannot hand a covered copy over either: if the first upload counts after all, the owner must drop that copy, and with it the neighbors' cover, which they have subtracted. An uncovered copy would expose its values.
Cover that is a copy too, and is subtracted only by an owner that uses it, would need another kind of sum. It was not built.

**Test.** `test_a_member_that_stops_after_its_invitation_does_not_void_the_batch`. `test_a_peer_that_stops_after_its_upload_keeps_its_values_if_the_batch_fails` is expected to fail.
