# One phone's value in the fleet metrics

Reading the code showed two leaks. A reader got the exact mean and count of a name that only one phone recorded. And a
neighbor receives a phone's own values in its first share of a window, or in its handover. The first leak is closed. **The
second is open.**

## The reader: count the contributors of each name

With 16 names a peer already sent 1,910 of the 2,000 bytes allowed in a round, and each byte for a name adds 96. These options
were compared by arithmetic, and only the last was built:

| Count | Bytes for a name | Errs |
|---|---|---|
| One more push-sum weight | 4 | Both ways. Unmixed mass inflates it, and a phone that closes and restarts within a window counts each time. |
| The lowest 3 ids | 12 or more | Never, but it names the only contributor to every peer. |
| Chosen: one of 16 bits, selected by the peer id, and merged by OR | 2 | Only low: it omits 18% of the names with 3 contributors, and 0.3% of those with 5. |

OR is idempotent, so no fault can inflate the count. A random bit would not show 4 bits of the id to those who read shares, but
it would have to be saved to survive a restart. A share now lists each name's hash once for both of its windows, which pays for
the 2 bytes.

The threshold is 3, because one of two contributors can subtract its own value. A threshold of 8 would hide everything in a swarm
of 8 with one seed that records nothing. A window's own peer count cannot decide what a trial swarm is, since two phones that are
cut off together would look like one. So each peer also flags its mass if its history has a window of 8 peers.

These are the worst peers of `benchmarks/fleet_metrics.py --nat --peers 300 --churn-per-hour 2`, with seeds 0 to 3. The second row
also has the [rule for mass that returns late](fleet-metrics.md), and the two were not measured apart. Every window was reported.

| | Error of the mean, % | Error of the peer count, % | Bytes a round |
|---|---|---|---|
| Before | 0.13, 1.03, 0.15, 0.23 | 0.7, 1.0, 1.0, 0.7 | 919 to 923 |
| After | 0.19, 0.99, 0.19, 0.31 | 4.0, 1.7, 1.3, 0.7 | 941 to 951 |

The cause of the worse peer counts is not known. With 1,000 peers and 16 names, a peer sends at most 1,938 bytes.

## The neighbor: why not additive blinding

The obvious design splits a phone's weighted sum and count into two random parts for two neighbors. But a killed peer loses the
mass that it holds, so the other part's blinding stays in the result. No marker reveals that, and blinding that is wide enough
to hide a value is wide enough to falsify the mean.

A NumPy model, not the simulator, gave the figures below. It has the values of `benchmarks/fleet_metrics.py`, perfect mixing, and
one lost part, which is one phone's sum and count, each times 1/2 plus Gaussian noise. Each cell has 2,000 trials, and gives the
median error of the mean and the fraction of trials over the target of 2%.

| Standard deviation, over the phone's own value | 60 peers | 1,000 peers |
|---|---|---|
| 0, as today | 0.11%; 0.5% | 0.01%; 0% |
| 1 | 1.0%; 30% | 0.06%; 0.2% |
| 10 | 9.6%; 85% | 0.59%; 16% |
| 100 | 79%; 99% | 5.3%; 75% |

Noise in proportion to a value also shows its magnitude, and no public scale exists: values range up to 1e30.

A sound design removes masks exactly, for all members of a batch or none, before anything enters push-sum, as masked uploads do.
It was not built. It needs a collector with a round trip, which `close` does not wait for; fixed-point sums for that range, within
the 2 kB; and a rule for a name with one contributor in a batch, which the collector would otherwise see, or drop and so bias.
