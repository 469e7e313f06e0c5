# The two cores on real processes

"Old" is the core of 0.4, with its own oracle. "New" is labelled shares, at several stages of its development, whose commits were squashed. Everything ran on one
machine with 32 cores that **was shared with other work**: its load average was 16 to 140, and up to 620 with 1,000 processes.
Bytes and correctness are therefore more reliable than rounds, CPU and latency. Each row is one run unless it gives a range.

## Correctness

| Workload | Old | New |
|---|---|---|
| Three nights of 36 phones with suspends, kills and uninstalls, 1.5 s rounds, seed 7741: marked updates off by over 1% | 353 of 428 | 0 of 448, and at another stage 0 of 451 |
| The same: largest coefficient | 4.8 | 1.001 |
| The same: rounds that a fast phone waits for its update, median and maximum | 1.5; 9% time out at 15 | 0.65; 3.6 and 6.0 |
| Uninstalls while other peers are killed: an update's coefficient | 0.833 | 1.000 |
| Phones return at dusk: longest wait, rounds | 26.6 | 1.1 |
| A join with 5M parameters at 2 Mbit/s | Fails twice | 37 s |

The last three use scripts that are not in this repository, as does the first.

## Bytes to 1e-3

`pushsum bench --peers 32 --parameters 5000000 --round-period 10 --warmup-rounds 4`, seeds 0 to 2, on phone links. The new core was at
one commit for seed 0, and at another for the others. The two cores did not alternate here.

| For one peer | Old | New |
|---|---|---|
| Mean MB sent, by seed | 23.9, 19.8, 20.5 | **17.3, 16.6, 17.3** |
| Busiest peer's MB | 19.8 to 25.3 | 22.2 to 24.6 |
| Rounds | 2.3 to 3.2 | 2.4 to 2.9 |
| CPU, s | 1.7 to 2.1 | 1.9 to 2.1 |
| MB written | 36 to 41 | 34 to 35 |
| Peak RSS, MB | **175 to 183** | 265 to 271 |
| Largest directory, MB | **57 to 63** | 95 to 96 |

| Alternating runs, seeds 0 to 2 | Old | New |
|---|---|---|
| The same with `--link unlimited --round-period 5`: mean MB | 19.9, 22.7, 20.5 | 19.9, 19.2, 17.3 |
| Its busiest peer's MB | **20 to 25** | 39 to 43 |
| Its rounds, and CPU in s | **2.5 to 4.2, 1.1 to 1.8** | 3.2 to 5.2, 1.9 to 2.2 |
| `pushsum bench` with its defaults: mean kB, and rounds | 443 to 530, 7.4 to 9.8 | 392 to 409, 4.9 to 7.2 |

`benchmarks/local_api.py`, one run each: on a peer with no partner, `submit_update` with 5M parameters takes **1,070 ms on the new
core and 107 ms on the old**. With 10,000 parameters it takes 11 and 4 ms. The cause was not traced.

## Kills and a partition at scale

`pushsum run examples/scenarios/thousand.toml` has 10% slow peers, kills 10% twice, and cuts off 30% for 8 rounds. The runs with 100 peers
have a tenth of its counts and a fifth of its times. All four kept every promise. The old core was not run with 1,000.

| Run | Error against all receipts | Rounds after the last fault | MB sent a peer | Busiest over median | Busy cores |
|---|---|---|---|---|---|
| Old, 100 | 3.2e-4 | 6.3 | 1.63 | 7.0 | 6.3 |
| New, 100 | 2.7e-4 | 1.3 | 0.79 | 3.3 | 2.8 |
| New, 1,000 | 2.3e-4 | 3.3 | 1.38 | 8.3 | 8.1 |
| New, 1,000, at a later commit | 2.4e-4 | 1.6 | 1.40 | 16.1 | 7.9 |

## What real processes found

| Failure | Cause | After the fix |
|---|---|---|
| Phones behind NAT formed a star, and were isolated when the public peer died | A peer was named to others only after a successful punch, and punched only to peers that were named | All tests of the NAT lab pass |
| 32 peers with 5M parameters that start together on phone links had not converged after 18 rounds and 122 MB each | Joins were sent as mass, and later every joiner downloaded the model that it already had. Saturated peers looked dead, so 46 accounts were opened | 8 accounts, and 0.2 MB a peer |
| The disks' mass was off by 1e-5 to 5e-5, with no fault | A join was sent exactly, and rounded for its retry. The first upload counted, and the remainder stayed | Exact |
| The first fix for that left every estimate 5.6% off | `round_to_grid` took a step of 0 for 0.5 | Exact |
| Pairs did not converge under `everything.toml` with seeds 1 and 2 | Few blocks were settled, and new entries waited behind tiny rests of old ones | Both pass, in 35 and 34 of the 60 rounds |
