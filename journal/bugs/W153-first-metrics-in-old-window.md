# W153: a new peer's first metrics went into a finished window

**Found by.** `test_new_and_restarted_peers_serve_the_whole_history`, after another change had altered its schedule.

**Symptom.** The values were in no reported window.

**Cause.** The peer's first partner had just restarted, with an old swarm time at the end of a window. The peer closed that window, and then learned the true time.

**Fix.** A peer closes no window in its first round.

**Test.** That test.

**Cost.** None.
