# Figures of 0.1

These were the published figures of the protocol that [persistent groups](persistent-groups.md) replaced. The commands are
those of `0f59222`. [Measuring persistent groups](group-measurements.md) compares the two.

Every figure is from real processes, one per peer, and every run passed its checks against receipts with a weight error
of zero. The machine is a 32-core AMD EPYC virtual machine with 125 GiB, Linux and Python 3.11. It was otherwise idle
unless a figure is marked *busy*; CPU time and latency are then overstated. A figure without a range is one run.
A figure with a range in parentheses is the median of three. The baseline is this project with float32 shares and textbook push-sum;
the [journal](baseline.md) names the commit of each figure.
Multi-machine runs cover 1,000 peers with 5M parameters, and 20,000 peers.

## Method

Benchmark defines the workloads and the figures of `pushsum bench`.

## Against the baseline

The two commits ran alternately, with `--link unlimited`, which flatters the baseline. The first command mixes in groups and the second in pairs.

`pushsum bench --peers 16 --parameters 5000000 --round-period 1 --link unlimited --warmup-rounds 2`

| | Baseline | pushsum | Target |
|---|---|---|---|
| Rounds to 1e-3 | 19.4 (17.5 to 21.8) | 10.1 (10.1 to 10.2) | |
| MB sent to 1e-3 | 388 (351 to 438) | 21.3 (21.3 to 22.1) | |
| Disk writes a round, MB, with no snapshot | 22.4 (22.1 to 22.6) | 2.1 (2.1 to 2.2) | 6 |
| CPU for one model's worth of shares, both sides, ms | 104 (99 to 123) | 204 (201 to 211) | 100 (missed) |
| Peak RSS, MB | 201 (201 to 202) | 201 (200 to 208) | 200 (missed) |

Three *busy* runs of that command at `ed03eaf` took 11.0 (9.5 to 11.6) rounds, 21.6 (21.5 to 26.2) MB and 241 (236 to 254) ms.

`pushsum bench --peers 1000 --parameters 10000 --round-period 0.45 --link unlimited --warmup-rounds 5 --phase throughput
--phase-rounds 15` offers 2,222 exchanges a second. The disk's limit was 10,800 to 13,700 syncs a second.

| | Baseline | pushsum | Target |
|---|---|---|---|
| Rounds to 1e-3 | 32.1 (30.3 to 32.4) | 26.3 (26.3 to 29.2) | 25 (missed) |
| Bytes a parameter | 138 (130 to 143) | 18.5 (18.2 to 19.6) | |
| Durable exchanges a second | 2,225 (2,219 to 2,229) | 1,961 (1,754 to 2,227) | 2,000 (missed) |
| Syncs a second, as a part of the disk's limit | 62% (55% to 65%) | 48% (46% to 59%) | 70% (missed) |
| CPU an exchange, both sides, ms | 7.6 (7.6 to 8.1) | 12.7 (12.0 to 14.0) | |
| Exchange p50, ms | 11 (11 to 16) | 18 (11 to 105) | |
| Exchange p99, ms | 310 (225 to 1,718) | 303 (238 to 433) | |
| Start of 1,000 peers, s | 13 (13 to 18) | 14.0 (13.5 to 14.0) | 60 |
| PSS a peer, MB | 14.6 (14.6 to 14.7) | 17.0 (16.8 to 17.2) | 20 |

With a model this small the codec saves bytes and costs throughput. The same command with other flags, one run each:

| Flags | Exchanges a second, of those offered | Part of the sync limit | CPU an exchange, ms | p50 / p99, ms | Rounds | Bytes a parameter |
|---|---|---|---|---|---|---|
| `--round-period 0.35` | 1,977 of 2,857 | 43% | 12.6 | 144 / 485 | 44.6 | 23 |
| `--set share_encoding=float32` | 2,223 of 2,222 | 58% | 9.5 | 5 / 54 | 23.3 | 98 |
| Both | 2,855 of 2,857 | 66% | 8.8 | 6 / 86 | 24.6 | 101 |

## Rounds and bytes to 1e-3

One byte a parameter is 5 MB at 5M parameters.

| Swarm | `pushsum bench` flags | Rounds | Bytes a parameter | Busiest / median | Target |
|---|---|---|---|---|---|
| Pairs | `--peers 1000 --parameters 300000 --round-period 2.2 --warmup-rounds 5 --set mixing=pairs` | 25.2 | 11.6 | 1.2 | 25 rounds (missed by 0.2), 13 bytes |
| Groups | `--peers 1000 --parameters 1000000 --round-period 12 --warmup-rounds 2` | 14.2 | 7.8 | 1.4 | 25 rounds, 7.6 bytes (missed) |
| Baseline, 10% slow | `--peers 1000 --parameters 10000 --round-period 1 --link unlimited --slow-fraction 0.1` | 138 | 543 | 1.1 | |
| Pairs, 10% slow | `--peers 1000 --parameters 100000 --round-period 2 --warmup-rounds 20 --slow-fraction 0.1` | 35.8 | 17.6 | 1.4 | 45 rounds, 22 bytes |
| Pairs, 10% slow, CPU saturated | `--peers 1000 --parameters 1000000 --round-period 3 --warmup-rounds 20 --slow-fraction 0.1 --set mixing=pairs` | 50.9 | 19.7 | 1.3 | 45 rounds (missed), 22 bytes |
| Groups, 10% slow, *busy* | `--peers 128 --parameters 1000000 --round-period 10 --warmup-rounds 20 --slow-fraction 0.1` | 27.4 | 11.6 | 1.3 | 45 rounds, 14 bytes, at 1,000 peers |
| Pairs, 30% slow, *busy* | `--peers 200 --parameters 100000 --round-period 3 --warmup-rounds 20 --slow-fraction 0.3` | 38.3 | 17.6 | 1.3 | 60 rounds, at 1,000 peers |

The saturated run had 30 busy cores, against 15 in the row above it, and up to 5.5 of its rounds were detection lag.
With no slow peers and 3 s rounds, that swarm did not finish within a limit of 190 s, start included; the row for pairs
uses a smaller model.

Other workloads, with `--peers 1000 --parameters 10000 --round-period 1 --link unlimited --warmup-rounds 5`, two swarms
at a time. The target is 60 rounds. At this model size about half of the bytes are handshakes and control messages.

| Flag | Rounds, worst tensor | Of which detection lag, at most | Bytes a parameter | Busiest / median (target 2) |
|---|---|---|---|---|
| `--workload zipf-sparse` | 37.7 | 1.6 | 26 | 1.6 |
| `--workload heavy-tails` | 38.8 | 3.3 | 29 | 1.7 |
| `--workload mixed-scales` | 26.8 | 1.5 | 22 | 2.02 (missed) |
| `--workload wide-weights` | 28.4 | 1.4 | 24 | 1.8 |
| `--workload small-average` | 51.6 | 10.3 | 39 | 1.7 |
| `--dial-only-fraction 0.5` | 39.9 | 11.8 | 32 | 2.9 (missed) |

## One peer with 5M parameters

`pushsum bench --peers 16 --parameters 5000000 --round-period 3 --warmup-rounds 2 --phase load --set mixing=pairs` (or `groups`).
Pairs are *busy*; groups shared the machine with two other swarms, on about 6 cores in all. Baseline, three runs that did
not alternate with these: the same with `--round-period 0.5 --link unlimited --phase-rounds 10`.

| | Baseline | Pairs | Groups | Target |
|---|---|---|---|---|
| Rounds to 1e-3 | | 17.9 | 9.5 | |
| MB sent to 1e-3 | | 38.5 | 22.2 | |
| kB a round once peers agree (`--phase idle`) | 20,000 (computed) | 22 | 4.7 | 50 |
| Disk writes a round, MB, with no snapshot | | 2.2 | 2.2 | 6 |
| Disk writes a round with a dense update, MB | 43 to 44 | 24.0 | 23.3 | 26 |
| CPU for one model's worth of shares, both sides, ms | | 229 (missed) | 228 (missed) | 100 |
| Peak RSS under load, MB | 241 to 262 | 195 | 212 (missed) | 200 |
| Recovery after SIGKILL, s | 0.4 to 0.8 | 2.4 | 0.7 | 5 |
| Drift of the total after kills | 6e-16 | 1e-15 | 1e-15 | 1e-12 |

The idle figure for groups is from a separate run without `--phase load`. On an idle machine (the run
[beside hivemind](#beside-hivemind)), CPU for one model's worth of shares in pairs was 187 ms.

With 50M parameters (`--peers 3 --parameters 50000000 --round-period 6 --link unlimited --set mixing=pairs`, *busy*),
an exchange took 2.7 s of CPU and the peak RSS was 1.34 GB: about 12 and 7 times the figures at 5M.

Latency in the runs of the table, as p50 / p99 in ms, with a dense update on every peer in every round. An exchange includes
its time on the emulated link.

| | Pairs | Pairs, 10% killed | Groups | Groups, 10% killed |
|---|---|---|---|---|
| Exchange | 496 / 1,014 | 508 / 1,014 | 409 / 950 | 343 / 616 |
| `Peer.submit_update` | 85 / 314 | 79 / 224 | 52 / 199 | 45 / 237 |
| `Client.submit_update` | 106 / 633 | 111 / 447 | 87 / 346 | 73 / 309 |
| `Peer.get_estimate` | 13 / 256 | 13 / 266 | 6 / 190 | 7 / 63 |
| `Client.get_estimate` | 33 / 210 | 31 / 102 | 20 / 230 | 21 / 192 |

## Faults and churn

These runs are smaller than the 1,000 peers of the targets. The first command ran with a load average of about 4; the others were *busy*.

| Flags | Figure | Measured | Target |
|---|---|---|---|
| `--peers 100 --parameters 10000 --round-period 0.5 --link unlimited --phase faults`, seeds 0, 7 and 8 | Extra rounds after 10% are killed | -1.2 (-2.8 to -0.9) | 3 |
| | Extra rounds after 10% are paused | -2.1 (-4.4 to -1.4) | 3 |
| | Drift of the total | 2e-16 to 3e-16 | 1e-12 |
| `--peers 40 --round-period 1 --phase faults --repeats 2` | Extra rounds after 10% are killed | 18.3 (missed) and -3.6 | 3 |
| | Extra rounds after 10% are paused | 4.2 (missed) and -2.0 | 3 |
| | Drift of the total | 2e-16 in both | 1e-12 |
| `--peers 100 --parameters 10000 --round-period 1 --link unlimited --churn-per-hour 0.1 --phase-rounds 180` | Contacts with dead peers | 1.9% (3.4% of dials) | 2% |
| | Rounds after churn | 20.6 | 60 |
| The same with `--churn-per-hour 1 --phase-rounds 120` | Contacts with dead peers | 8.3% (14% of dials) | |
| | Rounds after churn | 20.3 | 60 |

Extra rounds exclude the outage of 5 rounds. They are negative when the other peers' progress during the outage counts
for more than the returning peers' lag. The cause of the 18.3 is not known; that run had the phone link, and was not repeated.

## Beside hivemind

5M parameters, the reference workload, loopback with no link limit. hivemind 1.1.12 has its best case, float16 in one
group of all peers: `python benchmarks/compare_hivemind.py --peers 32 --system hivemind`. Groups:
`pushsum bench --peers 32 --parameters 5000000 --round-period 4 --link unlimited --warmup-rounds 2`. At 16 peers, groups are
the median run [against the baseline](#against-the-baseline), and pairs add `--warmup-rounds 1 --set mixing=pairs` to that command.
pushsum's time is its rounds times the round period: 1 s at 16 peers and 4 s above.

| Peers | System | MB sent a peer to 1e-3 | CPU a peer, s | Time, s | PSS a peer, MB | Drift of the total after 10% are killed |
|---|---|---|---|---|---|---|
| 16 | hivemind | **19.0** | **0.8** | **0.6** | 431 | 8e-2 |
| 16 | Groups | 21.3 | 2.1 | 10 | **133** | [rounding error](#one-peer-with-5m-parameters) |
| 16 | Pairs | 40.5 | 3.5 | 18.5 | 134 | rounding error |
| 32, *busy* | hivemind, two of three runs | **19.8 to 19.9** | **1.0 to 1.3** | **1.6 to 2.0** | 442 to 446 | 4e-2 to 5e-2 |
| 32, *busy* | Groups | 20.4 | 2.6 | 32 | **134** | not measured |
| 64, *busy* | hivemind | **20.4** | **1.5** | **4.3** | 458 | 2e-2 |
| 64, *busy* | Groups | 25.7 | 3.9 | 39 | **136** | not measured |

When every peer fits in one group and nothing fails, hivemind wins on bytes, CPU and time. It saves nothing to disk, and
its memory includes PyTorch. In these runs its step with the kill ran into the 60 s timeout that the script sets, and float16
moved its total by 6e-5 to 7e-5 with no fault. In its other run at 32 peers, one peer logged that it had received only 95% of the results,
with no fault injected. The total moved by 2e-3, so three steps (60 MB) did not reach 1e-3; the kill then moved it by only 6e-5.

## Several machines

The machines were virtual, with 2 AMD EPYC cores and 8 GiB each, and Python 3.11. Their speed varies by up to a factor
of 2, and their traffic passes through tunnels that use the same cores. Every peer was its own process. Each run used
the procedure above with the named file from `examples/scenarios/`. Rounds count from the last update to the sample
from which every tensor of the worst peer stays within 1e-3.

### 1,000 peers with 5M parameters

125 machines in two sites, with a round trip of 80 ms between the sites and 20 ms inside each. Links are 20 Mbit/s,
rounds are 10 s, and all other settings are the defaults, so peers mix in groups.

`gemline-reference.toml` is the reference workload: no faults and no slow peers.

| Commit | MB sent per peer (target 38) | Rounds (target 25) | Busiest peer's bytes over the median | Weight error | Mass drift |
|---|---|---|---|---|---|
| `10f4ef1` | 31.2 | 11.3 | 1.36 | 0 | 5e-16 |
| `fecd06c` | 31.6 | 12.8 | 1.29 | 0 | 5e-16 |

Both runs crossed 1e-3 narrowly (9e-4 and 9.5e-4); one more group exchange costs 5 MB. Peers keep mixing until they
agree, at about 48 MB. The largest process at `fecd06c` had 201 MB resident.

`gemline-faults.toml` has 10% slow peers and an update per peer every 30 s. During those 300 s, two machines and then a
whole site of 62 lost power, three machines were paused for 40 to 150 s, one was destroyed, and the sites were split for
110 s by dropping packets.

| Commit | Updates | Rounds (target 60) | Weight error | Mass drift | Departed weight | Final error | Against all receipts |
|---|---|---|---|---|---|---|---|
| `90a8f63` | 9,518 | 30.6 | 0 | 5e-16 | 18.18 of 1,727.68 | 9e-6 | 2.3e-3 |
| `e72569e` | 9,452 | 26.9 | 0 | 5e-16 | 12.79 of 1,727.68 | 1e-5 | 2.6e-3 |

In the first run the split ended 24 s after the last update, which counts against it. The audit's departed weight equalled
what the destroyed machine's 8 disks held. The error against all receipts is the mass that was lost with them.

- While updates continue, single estimates are far off. The worst was 620 times the target's
  norm in the first run, and 75 times in the second, on a peer that had joined with 12 times the mean weight.
- When the sites were split in the first run, the peers on the one machine that we examined stopped mixing for about four
  rounds.
- The largest process had 256 and 268 MB resident, against a target of 200 MB. The largest data directory had 415 and
  446 MB.

### 20,000 peers with 1,000 parameters

`gemline-20000.toml`: 22,400 processes, one for each peer, on 140 machines. A tenth of them are slow, which leaves over
20,000 fast peers. The round trip is 50 ms, rounds are 10 s, churn is 10% an hour, and clients save 89,665 updates. The model
is small, so peers mix in pairs. Each machine had three other machines as its seeds.

| Commit | Rounds (target 55) | Weight error | Mass drift | Exchanges a second (target 2,000) | Busiest peer's bytes over the median (target 2) |
|---|---|---|---|---|---|
| `ed03eaf` | 29.8 | 0 | 5e-16 | 2,060 | 1.38 |

The audit of all ledgers balanced. The exchange rate is the mean of the whole run, and is set by the schedule. A third of
the exchanges found agreement and moved no payload. Give machines different seeds if all peers start at once: two seeds for
all made the busiest of 2,560 simulated peers send 2.03 times the median. 20,000 peers with the full model were not run,
so any figure for them is an extrapolation.

### Power loss

`power-loss.toml`: 24 peers on 4 machines, each client submitting ten updates a second. A machine's power was cut 8
times, dropping its unsynced writes, and once all four were down together. At `0f77d9a`, all 30,200 acknowledged updates
were on the disks, the weight error was 0 and the mass drift 3e-15. With the store's `fdatasync` removed, the first cut
fails the run.

## In the simulator

These figures come from the simulator, which runs the production protocol on
20 Mbit/s links with 50 ms round trips. They are single seeds, with 10% slow peers unless stated, mixing in pairs. Rounds
count until every tensor of the worst peer is within 1e-3. Multi-machine runs have real processes.

### Cost per peer

```sh
pushsum simulate --peers N --slow-fraction 0.1 --parameters 256 --full-parameters 3000000 --warmup-rounds 12 --json > N.json
python benchmarks/plot_scaling.py scaling.png *.json
```

| Peers | Rounds | Messages a round | CPU a round, ms | State, kB | Busiest peer's bytes over the median |
|---|---|---|---|---|---|
| 100 | 33 | 15.6 | 2.2 | 18 | 1.2 |
| 300 | 34 | 15.8 | 2.1 | 28 | 1.3 |
| 1,000 | 37 | 16.0 | 2.2 | 37 | 1.3 |
| 5,000 | 35 | 16.3 | 2.5 | 40 | 1.5 |
| 20,000 | 38 | 16.4 | 3.3 | 44 | 1.6 |

CPU includes the simulator's own, on one core of a virtual AMD EPYC machine; its rise with the size was not traced
to the simulator or the peer. State grows with the number of distinct
partners that a peer has met, up to its bounds. The commit was `dec4d5f`.

### Harder swarms

1,000 peers, from `python benchmarks/compare_policies.py --match target` at `5500aad`. The target is 60 rounds.

| Case | Rounds | Busiest over median | Dials to dead peers |
|---|---|---|---|
| 30% slow | 43 | 1.5 | |
| Half dial-only | 45 | 1.9 | |
| All join through one seed | 37 | 1.3 | |
| After churn of 10% an hour | 40 | 1.3 | 0.4% |
| After churn of 100% an hour | 38 | 1.4 | 2.8% |
| Weights spanning 1,000x | 36 | 1.4 | |
| An average 100 times smaller than the spread | 50 | 1.3 | |
| Tensors of very different scales | 38 | 1.3 | |
| Zipf-sparse rows | 38 | 1.3 | |
| Heavy tails | 38 | 1.3 | |
