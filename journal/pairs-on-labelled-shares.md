# Pairs on labelled shares

`mixing="pairs"` must stay the textbook rule: every exchange hands half of a peer's mass and weight to a fresh random peer. The old
version (`literal-push-sum.md`) moved saved mass between ledgers, which are gone. Accounts know only whole labels, and random halving
leaves fractions.

## Options for the fractions

| Option | Why not |
|---|---|
| A block consumes an entry with a fraction `c`, and its author issues the rest as a new entry | Two copies of a disk, or a leaver and its successor, would each issue the rest. The rest of a tentative sum must be void with it, and a doubt about a destroyed owner is never decided. |
| Mix until every fraction is 1, and settle only whole entries | One lost share leaves other fractions for good. Under churn no epoch of a large swarm would settle. |
| Give every entry 2^24 real labels | Labels follow the clock, to detect copies, and there are not enough bits for both. A partial overlap means a copied disk. |
| **A second axis: an entry has 2^48 units, and a manifest holds ranges of them** | Chosen. |

Parts add and overlap as labels do. So doubts, tentative sums, copies, successors and the default mode needed no new rule, and the
weights of an entry's parts add up exactly. None of the other three was built.

The owner's `Collector` still decides when a round starts. It starts an epoch in place of a tree, and the heartbeat carries it.

## Precision

A block's rounding error is recorded nowhere, so it must be small: halves and blocks have a step of 2^-20 of their RMS, about 22 bits
a value. The sender keeps each half's rounding error, so cancellation within an epoch does no harm. An entry that lacks 2^-24 counts as
whole. Steps have 12 bits, and are whole at 2^-10. At 2^-8, three steps could be 1.1e-3 from their sum, depending on the timing. The change cost 16 simulated trainers 27 shares a step instead of 25, and 0.71 rounds instead of 0.67. An equal joined model sends no mass, so any fraction stands for all of it.

The old version sent about 4 bits a value, as residues against the receiver's estimate, and needed 73 MB and 15 rounds at 32 peers.
This one needs six times the bytes. Coarse early halves would be safe only if the owner refused to settle until their noise had
decayed, and residues need the receiver's share as side information. Neither was tried. Together they might save a factor of 3.

## What went wrong

| Fault | Evidence | Fix |
|---|---|---|
| The first version sent a half as a request and got one as the reply, with several exchanges open at once. Halves in transit do not mix. | 12 peers on saturated links: after 30 rounds and 600 MB each, shares were 40% apart. That run also had a model so small that values took 60 bits. | Both halves at once, and one long transfer at a time. |
| A peer that became slow during an epoch sent its entry to a proxy too. | The doubled entry halved every other fraction. | No proxy for terms that are in a running epoch. |
| Transfers of labels alone set the rate against which links were compared. | 3 of 11 fast peers used proxies, and none with the fix. | Only masses are timed. |
| The owner offered its own rest first, and that epoch ended at once. | A second block of 14 MB for one entry. | An epoch waits for the authors that the last one left unfinished. |
| An author offered one kind of entry at a time. | On real processes with one exchange a round, whole updates waited behind rests of under 5e-4. Giving rests a turn in every fourth round was the first attempt. | All kinds mix at once, except that updates wait for their own join. |
| Entries that arrived after an epoch had closed waited until it had reached the tolerance. | Seed 1: an epoch of 3 of 13 joins ran for 27 rounds. | It then ends once shares agree within 1/8. |
| A slow peer refused invitations, and was the only neighbor of two peers behind NAT. | Seed 34: a leave never ended. | Owners are candidates too. |
| A union kept a part beside its whole entry. | A replica reported a fork for each account that had completed an entry. | The union drops it. |
| A peer that installs a whole branch did not learn the fraction of its step. | The scale of every first step was that of a whole one. | The branch header has the last block's parts. |
| I blamed the protocol for links that were half idle. | The measurement had 6 chunks a half, so chunk requests waited behind the other half. With 90 chunks, a half took 6.3 s against an ideal 5.6 s. | None. |

## Figures

Rounds, and mean bytes sent, from one update on every peer until the worst peer is within 1e-3. A tenth of the peers are slow, and
the others have 20 Mbit/s. Each figure is one simulated run.

| Peers | Model | Default | Pairs | Command |
|---|---|---|---|---|
| 32 | 5M parameters | 9 rounds, 24 MB | 29 rounds, 436 MB | `pushsum simulate --peers 32 --slow-fraction 0.1 --tracking-rounds 0 --set mixing=MIXING` |
| 200 | 5M parameters | 19 rounds, 29 MB | 48 rounds, 650 MB | `python -m tests.pairs.measure_convergence MIXING 200 65536 5000000 4096 25` |
| 1,000 | 512 parameters | 1 round, 0.04 MB | 3 rounds, 2.7 MB | `python -m tests.pairs.measure_convergence MIXING 1000 512 512 262144 8` |

- The run of 1,000 peers in pairs predates the last five fixes. It used the same swarm as that command, and took 18 minutes on a loaded core. Its
  one epoch lasted 1.6 rounds and made all 1,000 entries whole. Labels were most of its bytes.
- An earlier run of 200 peers took 49 rounds. Its epoch took 31, and the block needed 18 more to reach the last peer, while the
  epoch of rests shared the links. Deferring that epoch is untried. At 1,000 peers I expect 55 to 60 rounds, which is not measured.
- `python examples/gemline/compare.py --task small --peers 12 --round-period-s 2 --jobs 2 --no-alone --swarm mixing=pairs` gave 1.006, 1.000 and
  0.999 times FedAvg's perplexity. The first two had `--scenario steady`, and the last `--scenario churn --seed 1`. Halfway, they
  were at 1.05, 1.08 and 1.05. Fast peers made 0.98 steps a round or more.
- 40 further schedules of `tests/pairs/test_faults.py` (seeds 1000 to 1039) passed, with 3,367 estimates that had fractions.
- Of the seeds 47 to 121 of `pushsum simulate --mixing pairs`, 64 passed. I stopped the other 11 after 25 s each, without a result.
- `examples/scenarios/everything.toml` in pairs, on real processes, converged in 8 and 13 rounds for two seeds. Both had failed on an
  earlier version and a far more loaded machine, so that does not isolate any fix.

## What remains

`pairs-on-slow-links.md` continues from here.

- Matching halves the variance with each exchange, so a bit of precision costs two. If every peer is slow, or a single slow link
  joins two groups, 60 rounds are not enough. Seed 35 has both, and fails.
- `suspend` and `leave` wait for an epoch. On saturated links that exceeds the simulator's deadline of 6 rounds.
- Every half carries its label, 72 bytes for each entry and stripe. At 20,000 peers that is nearly as large as the mass.
