# The baseline

The baseline is commit `fcbd58c`: float32 shares, half to a random peer, with the ledger and the durable exchange.
`pushsum bench` first worked a few fixes earlier, at `b9dc51c`. All runs used one process per peer on an otherwise
idle 32-core AMD EPYC virtual machine, and ended with a weight error of zero.

## At `b9dc51c`, one run each

`pushsum bench --link unlimited` with these flags:

| `--peers` | `--parameters` | `--round-period` | Slow | Rounds | Bytes a parameter | CPU an exchange | Peak RSS |
|---|---|---|---|---|---|---|---|
| 1,000 | 10,000 | 1 | none | 32.8 | 147 | 13.3 ms | 44 MB |
| 1,000 | 10,000 | 1 | 10% | 138.2 | 543 | 10.5 ms | 45 MB |
| 16 | 5,000,000 | 0.5 | none | 17.9 | 72 (360 MB) | 159 ms | 242 MB |
| 64 | 5,000,000 | 2 | none | 25.6 | 97 (483 MB) | 166 ms | 243 MB |

The second row reproduces the failure that leaves were built for: 10% slow peers break the 60-round promise. The
first row ended at an error of 3e-5, and this commit does not report its detection lag, so its rounds may be
overstated ([process launcher](process-launcher.md)).

The phone link costs the baseline more, because a float32 share occupies it for 0.8 rounds: 8 peers with 100,000
parameters took 32 and 33 rounds with it, and 15 without. With 1,000 peers that run did not finish, because link
emulation saturated the CPU, so the table flatters the baseline.

## At `fcbd58c`

| Run | Figure | Repeats |
|---|---|---|
| 16 peers, 5M, 0.5 s rounds | Rounds | 22.2, 18.2, 17.6 |
| | MB sent a peer | 438, 365, 353 |
| | CPU an exchange, ms | 129, 129, 123 |
| | Disk writes a round, MB | 22, 23, 23; with a dense update 43, 43, 44 |
| | Peak RSS, MB | 222, 221, 241 |
| | Drift of the total after kills | 6e-16 in all three |
| 1,000 peers, 10,000 parameters, 0.45 s rounds | Rounds | 31.4, 34.4 |
| | Exchanges a second | 2,221, 2,214 |
| | CPU an exchange, ms | 7.4, 7.2 |
| | Syncs a second, and the disk's limit | 7,028 of 11,360; 6,987 of 10,740 |

A third run with 1,000 peers was stopped at a time limit of 85 s.

These runs alternated with `ec1518b`, but all three of that commit's runs exceeded the same limits, which I had sized
for the baseline, and printed nothing. With longer limits, `fcbd58c` and `8dd7c9f` alternated three times; those are the
two comparison tables in [figures of 0.1](figures-of-0.1.md).

At 1,000 peers, `8dd7c9f` made 1,754, 2,227 and 1,961 exchanges a second, and `70a45ca` made 1,708 in one run. The codec's
CPU sets that limit: offered 2,857 a second, the same protocol makes 1,977 with the codec and 2,855 with float32 shares.

## Commits behind the other figures

| Figures | Commit |
|---|---|
| Baseline with 10% slow | `b9dc51c` |
| 1,000 peers with 1M parameters, the other workloads, 16 peers in pairs with the phone link | `6c9f66f` |
| Groups with 10% slow, pairs with 30% slow | `2935eb1` |
| 1,000 peers in pairs, hivemind and pairs at 16 peers, faults at 40 peers, churn, 50M, idle groups | `70a45ca` |
| Against the baseline; hivemind and groups at 32 and 64 peers | `8dd7c9f` |
| Pairs with 10% slow and 100,000 parameters, float32 shares, 0.35 s rounds, 16 peers in groups with the phone link | `0ed3176` |
| Faults at 100 peers | `bf4cf83`; seed 8 a few commits later |

At `6c9f66f` idle groups sent 193 kB a round, because of one late exchange near the agreement tolerance. At `70a45ca`,
where agreement has hysteresis, they sent 4.7 kB. The peak RSS of groups under load fell from 241 MB at `6c9f66f` to 212 MB
at `0ed3176`, after a change that reduced a stripe owner's memory.

Two runs at `0ed3176` reached a time limit of 260 s during their final checks and printed nothing: pairs under load, and
faults with 200 peers, which had been in its checks for about three minutes.
With 100 peers, the checks took 195 s, spent replaying logs in 16 threads that contended for the GIL. In one thread
they took under 20 s, so the drift check now uses one thread for models under 1M parameters. That threshold was not tuned.
