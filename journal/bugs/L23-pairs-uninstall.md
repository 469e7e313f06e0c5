# L23: in pairs, an uninstall loses part of a published update (open)

**Found by.** A language model's independent check of the API.

**Symptom.** One of four peers saved an update of 100, waited until it was published, and was uninstalled. The others
converged to 16.7 instead of 25.

**Cause.** An update counts as published after one exchange, which moves only the partner's part of it. The peer still holds
more than its part of the average.

**Fix.** None; none was built. An exchange halves the surplus at best, so an exact answer must wait for convergence, which a
training swarm never reaches. Giving the whole update to the partner would move the loss to the partner's uninstall.

**Test.** `tests/protocol/test_uninstalls.py`, expected to fail in pairs.

**Cost.** None.
