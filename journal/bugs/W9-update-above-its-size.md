# W9: an update that lacked weight was published above its own size

**Found by.** An earlier check, which recorded it as a limit.

**Symptom.** An update of 0.01 waited 360 rounds, and then moved the estimate by 16.7.

**Cause.** At the departure timeout the update's mass was divided by the weight that was left.

**Fix.** After 30 rounds its peer assumes [provisional weight](H10-weightless-swarm.md) for what it lacks. Two tests that required the magnified value and the long wait now require the update's own size and 30 rounds.

**Test.** `test_an_update_that_lacks_weight_is_published_within_its_own_size`.

**Cost.** Such a group converges to the mean by joined weights, not to its mass over its held weight.
