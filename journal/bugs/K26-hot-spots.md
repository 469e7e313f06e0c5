# K26: some peers carry many times the median load (narrowed)

**Found by.** Runs of 1,000 real and 5,000 simulated peers. The docs stated it as a limit.

**Symptom.** With 10,000 parameters, the busiest of 1,000 peers sent 8 and 16 times the median in two runs. In a simulated mass start, members that served as seeds had up to 700 connections.

**Cause.** A stripe's owner gets every offer and sends every plan, whatever the model's size. Every new peer dials its seeds, and downloads the map of joins from its first neighbors.

**Narrowed.** [Offers are packed and seldom repeated](../owner-load.md), and [public peers make under half as many handshakes](../handshakes.md). The runs of 1,000 were not repeated.

**Tried and dropped.** [Flooding joins to fewer neighbors](../fleet-scale.md#tried-and-dropped) cut a seed's bytes by a quarter, and tripled the time until all had the map. A relay that serves fewer blocks stayed at 3.1 times the median.

**Still open.** An owner's load grows with the swarm. Planning the batches in several peers was not tried, and there is no argument against it.

**Test.** `test_no_peer_sends_over_twice_the_median_with_a_small_model` in `tests/protocol/test_known_issues.py` is expected to fail.
