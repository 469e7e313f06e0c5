# One group view, one gate, and events in group mixing

## The problem

Each fault of magnified mass had been fixed by one more wait, in whichever class was nearest. Six classes decided whether
mass may move, and none could say why or until when. Eight objects kept the group configuration, and five constructor
callbacks let components enter each other in mid-step.

| In `mixing/`, without the coordinator | Before | After |
|---|---|---|
| Objects that keep the configuration or its weight | 8 | 1 |
| Constructor callbacks | 5 | 0 |
| Most arguments of a component's constructor | 13 | 7 |
| Classes that components ask whether mass may move | 6 | 1, with 11 named reasons |
| Progress of a rebased stripe | a set, and a number with two sentinels | 4 states in one table |
| Flags and timestamps of waits and merges in the mixer | 6 | 1 enum; the gate has the timestamps |
| Lines | 3,726 | 4,205 |

The code grew: by the new modules' explanations, and by the message table and handover calls that came from `node/`.

## Decisions

Each step was compared with the one before by a hash of the counters of 24 seeded fault runs.

**A view and a context** (24 of 24 runs equal). A base class binds the context's fields, so that methods read
`self._clock` and not `self._context.clock`. The view is a read-only protocol, which the type checker enforces.

**Events are lists, not generators.** A generator would have kept the order of the callbacks, and with it the re-entry.
Lists changed 17 of 24 runs. The first version also failed 3 of them: the uploader read the clock to tell whether a rebased
estimate had been stale, but by then the same report had made it current, so stale mass entered at no limited rate. An event
must carry what was true when it happened, here `Rebased.was_stale`.

**The gate keeps the rules and adds none** (23 of 24 equal; the other was not traced). The start of staleness is now noted
once in each step, where a property used to write it on every read. The accounts of late mass, pending weight and other groups
stay in their own classes, since uploads and gossip write to them. The gate only turns them into answers.

**The table of a stripe's upload** (24 of 24 equal) follows a rebase until it is published. A refund, a turn and an
installment can each occur in any of its four states, so including them would multiply the states. Turns became a class,
and the other two are fields. The set of changed stripes stays, because the ledger adds to it.

**Late mass is logged when it changes.** Four idle peers wrote 400 such records in 100 rounds, and now write 87. The saved
time of the heaviest peer lags by up to four rounds. A restart adds those, so it waits longer rather than shorter.

After these steps, 100 of 100 seeded fault runs passed.

## Left as it was

- Copying a publication record for each report was suspected of costing CPU. Under cProfile, with 16 simulated peers, 16 stripes
  and an update on each peer in each of 6 rounds, it took 0.45% of the time.
- Fleet metrics also count peers, but that count is the divisor of their own push-sum mass and must describe the same mass.
  The estimator in `mixing/owner/swarm_size.py` is low on purpose and also gives the weight. Neither can replace the other.

## A regression, and the whole restructuring's cost

The gate changed one of 24 simulated runs, and nobody traced that. A later search of 4,000 seeds found an update that counted 49 times: the early
return for uploads had moved into the gate, so an owner kept half of a stale upload instead of returning it. Trace every changed run.

`pushsum simulate --parameters 16384 --tracking-rounds 0` with seeds 0 to 2, at 47e9c60 and at 96e311f, side by side on one idle machine:

| Flags | MB before | MB after | Rounds before | Rounds after |
|---|---|---|---|---|
| `--peers 32` | 20.64, 20.06, 21.36 | 20.64, 20.06, 21.36 | 3, 3, 3 | 3, 3, 3 |
| `--peers 128` | 23.45, 22.17, 23.87 | 23.35, 22.09, 23.89 | 4, 3, 4 | 4, 3, 4 |
| `--peers 128 --slow-fraction 0.1` | 43.7, 42.7, 46.2 | 43.1, 39.9, 44.8 | 17, 16, 19 | 16, 15, 18 |

At 128 peers the simulator's CPU time rose by 7 to 29%. That includes its oracle, and the cause was not traced.
