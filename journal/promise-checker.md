# The promise checker

## Problem

The audit is computed by the peers' own ledger code, so a bug there can balance itself. The simulator runs the real
protocol but no real process, socket or disk. We needed a verdict on real processes that rests only on what clients
sent, what they got back and what is on the disks, and that works for 1,000 peers with 5M parameters on machines that
share no file system.

## Summing the disks is not enough

A share that its sender has debited and its receiver has not yet credited is in nobody's holdings. Any run that is
stopped with SIGKILL can have some, and a destroyed disk leaves them open for good.

| Option | Outcome |
|---|---|
| Drain the swarm before reading it | Not built. It needs a mode that no user has, and cannot drain a share whose other end is destroyed. |
| Take the in-flight weight from the audit | Not built. It is the code under test, and it knows no mass. |
| Match share ids across disks | Chosen. A share counts if one disk has it staged and another has it committed. |

A disk is read just before it is destroyed, so the departed weight is known independently, and the audit's figure must
equal it to the last bit.

A restored backup can answer for shares that its overwritten disk had open. Both ends then forget them, and no disk
says whether they were committed. The checker reads every disk at the moment of the restore to learn these shares'
values, and accepts a residual only if it is exactly the sum of up to three of them, in weight and in mass.

## Channels

With one-way channels, a share counts if an outbox holds it and an inbox's cursor is below its number. Either can be
inside an estate that is itself in flight. The overwritten disk's cursors say what it credited, so the search over three
shares is gone, and the balance is exact.

A restored disk had to roll back if the overwritten one's weight had moved. Weight now rarely moves, so that rule demanded
almost nothing. It must now roll back if another peer acknowledged a share that was committed after the backup.

A run on three machines ended at an error of 1.14e-3, which looked like a stall of the protocol. It was the checker's bound:
it went by way of each machine's own mass over weight, and one machine held the group's unpublished sum. In 25 simulated
runs of the same faults the error was 3.3e-4 to 4.3e-4. The bound now goes by way of the machine's mean final estimate.

## Keeping the record small

1,000 updates of 5M parameters are 20 GB, and one estimate per peer and round is another 20 GB a round.

| Option | Outcome |
|---|---|
| Regenerate updates from seeds | Works for synthetic updates only, not for a trainer's, and says nothing about estimates. |
| A fixed sample of coordinates | Blind to an error in one block, which is how a codec fails. |
| A count sketch per tensor | Chosen. It is linear, so conservation holds on the sketches (drift of 7e-16 at 5M parameters), and every value contributes. 8 kB per model. |

Sketches of every sample would still be about 800 MB for 1,000 peers and 100 samples. Each machine therefore reduces a
sample to its distance from the machine's own final average, and the checker adds that average's distance from the
target. The error is then an upper bound, which is tight when the run ends well below the threshold. A summary of 8
peers with 5M parameters took 37 kB.

## Can it fail?

`tests/testing/test_checker.py` falsifies a real history in eleven ways: one extra unit (2^-64) of weight, 1e-9 of
mass, an update applied twice, a lost receipt, agreement on a wrong value, and others. Each breaks the expected promise.
With `fdatasync` removed from the store, the first real power cut failed the run: a peer's state file came back empty.

## Wrong guesses

- Reading disks in four threads made an inspection of 8 small peers take 5.4 s on a busy machine, with every peer
  paused. One replay takes 0.05 s, but it makes thousands of small reads, and the threads fought over the GIL. Disks are
  now read on one thread.
- The first scenario for broken exchanges cut 40 peers in two 8 times a second, and fell far behind its schedule: each
  cut is one request to every peer, from one Python process. At 24 peers and 4 cuts a second, 25 s of schedule still
  took 78 s. Fewer cuts with a longer link delay break as many exchanges.
- An exception in a client thread was only printed. A training run then had no updates at all and almost passed. Client
  errors now end the run.
- When the original of a clone was lost, the checker assumed that the clone had replaced it, although the clone had long
  been rolled back and only its disk had not been read yet. Seeds 6 and 8 of `everything.toml` failed with a negative
  departed weight, while the audit was right. A copy now stays open until a disk of either peer shows a rollback.

## Scenario results of 0.1, before persistent groups

Each is `pushsum run examples/scenarios/NAME.toml` on one virtual machine with 2 or 8 AMD EPYC cores. The weight error
was 0 in every run that passed.

| Scenario | Commit | Result |
|---|---|---|
| `broken-exchanges` | `90a8f63`, seed 1 | 100,600 shares delivered. Peers counted 22,582 broken exchanges, at least 10% of all even if both ends counted each. Mass drift 5e-15. |
| `broken-exchanges` | `da3c7de`, on 12 shared cores | 93,466 shares delivered and 12,555 agreements, with 16,415 broken exchanges counted. Mass drift 4e-15. |
| `lost-together` | `dec4d5f` | 20 seeds in pairs and 20 in groups: the audit's departed weight equalled the destroyed disks' in all. |
| `split` | `dec4d5f` | 6 seeds: each side converged alone, and both within 17 rounds of healing. |
| `everything` | `2935eb1` | 159 of 159 runs passed, in pairs and in groups. |

The soak ran for its hour at `ed03eaf`, on a 32-core machine shared with other tests, and passed: 14,441 rounds, 65,428 updates,
a weight error of 0 and a mass drift of 7e-15. Its churn shrinks the swarm from 16 peers to 6. Resource use is for the largest peer.

| Median of | Resident memory | Descriptors | Disk use | Held-out loss, median and worst |
|---|---|---|---|---|
| The first sixth | 53.5 MB | 31 | 1.2 MB | 1.99, 2.01 |
| The last sixth | 59.3 MB | 21 | 1.8 MB | 1.85, 1.86 |

Memory levels off at the receipt limit. With 3 peers and an update every 10 ms, a peer's anonymous memory rose from
34.0 MB to 41.1 MB at 12,000 updates, and stayed between 41.1 and 42.5 MB up to 43,000
([journal](resource-bounds.md)).
