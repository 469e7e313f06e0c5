# Measuring persistent groups

The current figures and their commands are in [performance](../docs/performance.md) and
[multi-machine runs](../docs/multi-machine-runs.md#results). This entry has the comparison with 0.1, the failed runs and the misses.

## Against 0.1

`0f59222` and `27eb1f7` alternated three times on an idle 32-core machine, with
`pushsum bench --peers 32 --parameters 5000000 --round-period 3 --link unlimited --warmup-rounds 3`.

| | 0.1 | Persistent groups |
|---|---|---|
| MB to 1e-3 | 20.47 to 20.74 | 11.96 |
| Rounds | 7.1 to 8.2 | 1.6 to 1.7 |
| PSS a peer, MB | 131 to 136 | 99 |

With 1 s rounds, 0.1 needed 26.8 to 44.0 MB, so the comparison uses the period that favors it.

The runs on several machines were at `5c80730` (seed 0, and slow peers), `6ac603b` (seed 1, and power loss) and `3adcad7` (seed 2, and tracking).
The 8-core and NAT figures were at `5817bc6`.

## What saved bytes

In the simulator, with 256 peers:

| Change | Before | After |
|---|---|---|
| No upload of the remainder that a publish's grid leaves, while it is within the tolerance | 5.19 MB of uploads | 4.94 MB |
| A member forwards publishes to members that the owner reaches only by relay (30% of punches fail) | 3.86 MB relayed | 2.97 MB |
| A busy relay owns no stripes | Busiest peer at 4.0 times the median | 3.0 |

## Failed runs

- **Seed 2 of the reference workload did not converge at `6ac603b`.** Its error stayed at 0.229. On two of the 20 machines, all
  50 peers agreed with each other and with nobody else. Each of those machines had one of its own peers as a seed, and its other
  seed started later. The views filled first, and a peer with a full view never tried a seed again. Failed seeds are now retried
  like lost addresses. The rerun passed, with those two seeds' machines started another 20 s late.
- A tracking run of 128 peers on 8 machines filled their disks after 320 s, at 542 MB a peer.
- 1,000 processes in the NAT lab overloaded a 32-core machine, and the run was stopped.
- Six throughput runs with rounds of 0.25 s timed out. The one with rounds of 1 s failed its limit of 30 rounds, at 31.9.
- 200 public peers, 10% of them slow, took 53.8 rounds and 8.87 MB on an overloaded 8-core machine. That is no baseline for
  the NAT run with slow peers.
- One of four hivemind runs did not reach 1e-3.

## Misses

| Target | Measured | What is known |
|---|---|---|
| 0.6 s of CPU at 32 peers | 0.8 s | See [the roofline](group-roofline.md). |
| 160 MB of memory | 161 to 171 MB at 1,000 peers; 162 MB while tracking, and 190 in the run that filled its disks | Single early suspend runs peaked at 172 and 249 MB. |
| Tracking error of 0.3 and 1 with a small model | 0.95 and 3.7 | A group's only owner needs 2.4 times the scaled link. With no link limit, the target is met. |
| 3,600 peer-rounds a second | 864 | 30 ms of CPU each, on a loaded machine. |
| NAT mix: 1.2 times the bytes, 1.5 times the rounds | 1.13 and 1.6; with 30% failed punches, 1.7 and 2.1 | A relayed byte is sent twice. |
| Busiest peer under 3.5 times the median | 3.1; with failed punches, 5.3 | |
| No failing simulator seed | 230 of 16,000 at `6ac603b` | Most of those examined are swarms of only slow peers. Others: a handover waits for weight (22119, 27887); both wall clocks go back (9220); an update counts 2.4 times its limit (110063). |

## Throughput after timers shared wake-ups

With `--peers 1000 --parameters 10000 --round-period 0.5 --link unlimited --phase throughput --max-rounds 60`, plain uploads, one
run each: 954 peer-rounds a second before and 1,775 after, on an otherwise idle 32-core machine. The final code gave 1,047 on another
machine, with the default warm-up instead of 30 rounds. All of these runs failed the benchmark's check. In the last, the only one whose message was kept, the cause was the 60-round
limit: 60.4 rounds from the start and 82.3 after the load, with exact weight. With 0.5 s rounds one timeout is four rounds. The cause
of the slow start, at 15 busy cores, was not traced.
