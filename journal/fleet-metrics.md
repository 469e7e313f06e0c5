# Fleet metrics

An operator had no way to see the fleet's loss: each peer knew only its own status, and 94% of them cannot be scraped. The
target was a weighted mean within 2% at 1,000 peers under churn, for under 2 kB a round.

Unless stated, figures are from `benchmarks/fleet_metrics.py --nat` in the simulator, are one seed, and are the worst over all
peers and windows. Heavy churn is `--churn-per-hour 2`, 20 times Gemline's.

## Flat push-sum on open connections

Two designs lost on arithmetic, and were not built:

| Design | Why not |
|---|---|
| Members report to their coordinator, and coordinators gossip | Coordinators are not connected to each other, and a dial costs 4 kB. Metrics would also stop when groups do, which is when they are needed. |
| Push-pull, or acknowledged shares | The only owner of a small model answers 31 members, so it would send several times the limit. |

Shares carry a 4-byte hash of each name, and a peer asks once for a name that it lacks. Sixteen names of 64 characters would
add 1 kB to each of three shares a round.

## Options, one at a time

300 peers with heavy churn:

| Option | Windows reported | Mean | Peer count | Bytes a round |
|---|---|---|---|---|
| Chosen: 3 shares a round, 8 markers, connections in turn | 100% | 0.32% | 0.7% | 899 |
| One marker, the textbook way to count | 100% | 1.2% | 15% | 575 |
| One share a round | 23% | 48% | 99.7% | 309 |
| No handover on `suspend` or `leave` | 100% | 0.45% | 6% | 908 |
| A read does not ask neighbors | 72% | 0.65% | 5.3% | 899 |
| A random connection | 100% | 0.12% | 1% | 899 |

The random choice looked as good and was simpler, so commit f13dd72 switched to it. That was wrong: at 1,000 peers its peer count
was off by up to 31%, and by 25% on real processes, against 0.8% and 0% in turn. The likely cause is that a member behind NAT
hears mostly from one hub, which at random can skip it for many rounds. A read then preferred the inflated count as the larger
side of a partition, so that now takes a factor of 1.5, not 1.2.

## Wrong results that markers did not reveal

| Case | Error | Rule | Afterwards |
|---|---|---|---|
| One of 60 peers, with 4 times the others' loss, pauses at the end of a window and resumes in the last 3 rounds of mixing | Mean 62%, and 192 peers | Withhold a result whose peer count still moves by 2% | 3.5% |
| The same rule at 1,000 peers with heavy churn | Peer count 27% | | 2.1% in one run and 22% in another. The cause of that rest is not known. |
| With one share a round, a peer gets back only its own mass | Mean 45%, and 1 peer | Withhold a result for at most half as many peers as are connected | Mean 2.2% |
| The paused peer resumes in the last round and first takes in its queued shares, so its mass has markers | Mean 10% on its neighbors, whose peer counts move by under 2%. A read often replaced those results with better mixed ones, so the test passed until shares changed in size. | Do not send or report mass of which no share was sent for a window | Every peer's own mean is between the true mean without that peer and 2% above that with it. |

Withholding a result whose means still move by 2% was not built: a mean near zero would never be reported.

Leaving the paused peer out altogether would be 4.8%. With 12 peers and a pause or an uninstall in the first 3 rounds of mixing,
73% and 83% of the reads had that window, over 30 seeds. No mean was over 0.35% outside the range between the true means with
and without the failed peer.

The documented runs on real processes and with 5M parameters precede the last two rules above and the factor of 1.5. With the random
choice and the first of those, their means were within 0.74% and 0.004%.

## Short rounds

Windows were first at least 3 s long. With rounds under 0.5 s, that woke each peer 12 times a second. The setting
`metrics_window_s` now keeps a phone's 60 s at any shorter round.

## Found on the way

The new messages shifted the simulator's seeds, and a liveness test failed. The cause was older: two owners whose gossip offers
crossed both declined, and their retries crossed again. Over 100 seeds without metrics, two peers took 1 to 49 rounds to mix
after a pause. Now one of the two offers is answered, and all 100 take one round.
