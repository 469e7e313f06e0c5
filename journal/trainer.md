# The trainer

## On persistent groups

A group now publishes the weighted mean of its members' steps, so the swarm is FedAvg with at most a round of staleness.
The step cap, the outlier limit, the weight-ratio scales, drift correction and smoothing all compensated for magnified
estimates, and were deleted together. Version 0.1's record follows this section.

Ratios are perplexity over central FedAvg's, median / worst, from `examples/gemline/compare.py`. Each is one run on 10
cores of a shared 32-core machine at a load of 35 to 75. Repeats of the small case differ by about 0.5%.

### Learning rates

They are FedAvg's best after 40 rounds on `--split validation`, which is cut from the training text.

| Task | Rate: perplexity |
|---|---|
| small, SGD | 1: 61.2, 2: 54.5, 3: 51.8, 4: 50.4, **6: 50.1**, 8: 51.3 |
| LSTM, AdamW | 0.01: 51.1, 0.02: 47.7, **0.04: 46.2**, 0.08: 47.7 |
| 5M, SGD, 12 rounds only | 2: 123.8, 3: 116.0, **4.5: 111.6** |

The 5M model's default stays at 3, which version 0.1 chose for FedAvg on the test split, so that the two versions compare.

### Each rule by itself

`--task small --split validation --rounds 60 --round-period-s 0.8`. "Stale" forces every update to overlap, in groups of at
most 12: `--swarm group_size=12 --trainer overlap_threshold_rounds=0 --trainer min_update_interval_rounds=0`.

| Variant | Median / worst | kB written a round |
|---|---|---|
| Defaults (the second with 0.7 s rounds) | 1.012 / 1.013 and 1.009 / 1.009 | 83 and 90 |
| Deltas not rounded | 1.009 / 1.009 | 218 |
| Groups of at most 12, 1.5 s rounds | 1.005 / 1.005 | 102 |
| Stale, base has none of the unpublished updates | 4.3 / 41 | |
| Stale, half of them (chosen) | 1.043 / 1.043 | |
| Stale, three quarters | 1.049 / 1.049 | |

Staleness costs about 3.5% at equal steps, so a loop whose steps fit into the upload phase waits for its own publish. The
threshold of 0.3 rounds is that phase, 0.45, less an allowance for receiving the publish and saving; it was not searched.

Deltas are rounded to a power of two of a quarter to half of their RMS. The remainder stays in the model as progress, so
it needs no buffer. `synchronize()` does not round, because it may be the last call.

### Outer momentum: not kept

Each fast peer added `beta` times the estimate's last change to its delta.

| `beta` | Final ratio | Perplexity at rounds 6, 12, 24, 36, 48 |
|---|---|---|
| 0 | 1.012 | 83, 68, 60, 57, 50 |
| 0.5 | 0.978 | 100, 69, 59, 56, 50 |
| 0.9 | 1.091 | 264, 110, 75, 73, 58 |
| 0, stale | 1.043 | 92, 73, 65, 60, 53 |
| 0.5, stale | 1.041 | 113, 116, 81, 63, 56 |

At 0.5 it ends 3% better once the learning rate has decayed, but saves no rounds before that, and it is far worse mid-run
with staleness, which a trainer cannot rule out. The local rate was not retuned for it.

### Training offline

A suspended phone that trained offline submitted an update every round. All were pending, and their sum moved the swarm to 70
where at most 2.67 was right. The options, of which only the last was built:

| Option | Verdict |
|---|---|
| Save nothing offline | A restart loses the night's training. |
| Submit, and retract with each later update | Any prefix may be uploaded before its retraction, and the peer refuses a stale base. |
| Let the peer clip its pending mass | Receipts would no longer define the target. |
| Keep the progress in the checkpoint of a zero update, and submit its mean later | Nothing is pending, and one atomic write both submits and clears it. |

The simulator found two ways to exceed one update. A publish in flight at the cut made the next base look fresh, so two updates
went out (2.0 times); a second one now needs a mix later than the first one's save. And the rebase repeated part of the phone's own
update (1.17 times); it is now skipped unless the estimate moved by more than that update.

### The rebase stays

A peer that held weight while away pulls the average back by its share of all progress since. In
`tests/training/test_simulated_training.py`, one of six peers returns to a swarm at 61, which ends at 51 without the rebase and above 59
with it. It no longer downloads a partner's estimate. On loopback the group replaced the old estimate before `Peer` had opened, so
`Peer` keeps a copy for the trainer. A `Client` that attaches late has none; an exact rebase for both belongs in the protocol.

### Interrupts

Slicing the long polls would not end a call to a stalled peer, so each call runs in a thread that the trainer can abandon. That has
the meaning of `PeerUnavailableError`, and the update is retried with its id. With 5M parameters, `step()` returned 0.21 to 0.56 s after
each of eight interrupts, one of them with the peer under SIGSTOP.

An interrupt ended the wait for a dormant peer in 0.09 s, and `suspend()` then took 0.1 s.

### Idle peers

A peer counted as training for K rounds after its start, so five idle peers cut the sixth one's steps to a sixth for that long.
It now counts from its first step. Only that step is scaled as if all idle members were starting too.

### 1,000 peers

`--task small --peers 1000`, with churn and 10% slow peers.

| Machine and version | Rounds | Median / worst |
|---|---|---|
| 8 cores, plain uploads, two seeds | 40 of 13 s, with 30 and 25 updates | 1.040 / 1.044 and 1.063 / 1.064 |
| 32 cores, masked uploads | 45 of 5.5 s, with 36 updates | 1.020 / 1.023 |
| 32 cores, version 0.1 unsmoothed on its own smaller task, three seeds | 45 of 5.5 s | 1.034 to 1.044 / 1.76 to 2.28 |

The 8 cores were at a load of 200 to 480. The 32 were over half used, so no larger model was tried.

Two more runs on 32 cores gave no result, because a training process died of SIGKILL, and the second run on 8 cores lost an eighth of its
phones. The probable cause is fixed: restarting a killed peer signalled its old pid, and a thread for each call to a peer makes
pids wrap within a minute. The runs were not repeated.

### Worse runs

| Run | Median / worst | Updates in rounds |
|---|---|---|
| 5M, load up to 95 | 1.028 / 1.031, and 55 MB to a perplexity of 100 | 38 in 60 |
| 5M, validation | 1.033 / 1.042 | 20 in 20 |
| Small, validation, load up to 95: relays, grown, 96 peers | 1.042, 1.029, 1.040 | 31 in 60, 17 in 60, 19 in 50 |

Short runs end 3 to 4% behind, except one of 29 updates with 300 peers, which ended at 1.014 and took 75 ms of CPU a
round and 25 MB for each peer with its trainer. Version 0.1 without smoothing, with the 5M defaults, made 28 updates in 60
rounds and ended at 93.6 (1.000 / 1.025), against 86.3 now.

## Version 0.1

### Problem

An update moves a peer's estimate by joined weight over held weight. With a loop that submits its raw progress, the
small model on 32 real peers diverged (median perplexity 1e15 times FedAvg's; the machine was overloaded in that run).
The trainer has to choose deltas that train well, with no change to what receipts mean.

Two tools. An idealized simulation (arrays, synchronous rounds, no codec; not kept) picked the candidates.
`examples/gemline/compare.py` then ran real peers. Ratios are held-out perplexity over that of central FedAvg with the
same local steps, for the median / worst peer. All real runs shared a 32-core machine at a load of 25 to 470, and each
is a single run. Repeats of the small case differ by about 3% in the median, so smaller differences mean nothing.

### Measuring fairly

- **Tune the baseline first.** At learning rate 1 the swarm "beat" FedAvg by 16%. The model was undertrained, so any
  larger effective rate wins, and a trainer tends to submit just after a share has raised its weight. The small task now
  uses FedAvg's best rate of 1, 2, 3, 4 and 6, which is 4. The large one uses the best of five pairs of rates.
- **Score the right model.** A peer's estimate holds its own unmixed step for most of a round. Scoring it at a random
  instant measures one phone's local model. The trainer therefore exposes `mixed_estimate`.
- **Do not starve the baseline.** Binning updates by wall time gave FedAvg rounds with a few participants, and a spike
  from 111 to 195. Each author's steps are now spread evenly over the rounds.
- The final sample is taken while the peers still train. After they settle, median and worst are nearly equal.

### Each rule by itself

Small model, 32 real peers, pairs, churn, 10% slow, 150 rounds, before smoothing:

| Variant | Median / worst |
|---|---|
| Defaults: cap 1.5, drift gain 0.05 and decay 0.95 | 0.99 / 1.04 |
| No cap (100) | 1.65 / 2.23 |
| Cap 2 | 1.02 / 1.07 |
| Cap 1, which ignores data sizes | 1.06 / 1.10 |
| No drift correction | 1.05 / 1.32 |
| Drift gain 0.05, decay 0.99 | 1.03 / 1.07 |
| Drift gain 0.1, decay 0.99 | 1.14 / 1.28 |
| 30% crash for 65 rounds, with the rebase | 1.04 / 1.12 |
| The same without it | 1.06 / 1.14 |

The first guess was cap 2 and drift 0.1 / 0.99. The long memory is the worst setting here, probably because the
correction outlives the learning rate that it was measured at. The rebase's gain is within the noise at the end of the
run; on the first sample after the return, the worst peer was at 12 with it and at 90 without.

**Renormalizing the cap.** `min(weight / mean, 2)` averages below 1 on log-normal weights, and so lowers the learning
rate. Idealized held-out loss on synthetic text: FedAvg 2.548, capped 2.626, capped and renormalized 2.495. This is why
`Status` carries a sample of partners' weights instead of their mean.

**Overlap.** Idealized, 5M model, groups of 8, 24 rounds, FedAvg 96.4:

| The next steps start from | Median perplexity |
|---|---|
| The mixed estimate (no overlap) | 97.5 |
| The estimate with all of the own unmixed step | 102.8 |
| With half of it (chosen) | 99.1 |
| With none of it | 148.4 |

With pairs, all of the step diverged for the worst peer (8,371), and half still cost 11% (119.7 against 107.5). So the
trainer overlaps only if the local steps take a round or more. Overlap was not measured on real peers without overload.

**Pacing.** At first a peer that had received no share for five rounds counted as cut off, and its loop ran unpaced on
its own data: 163,530 local steps in a run that otherwise takes 38,880. Now only a peer with no contacts is unpaced.

**The checkpoint** holds the step count and the caller's state. The drift buffer is model-sized and would double the flash
writes, so it restarts from zero.

**The rebase** first used `as_step`, and overshot by 0.9% in a test when a share arrived between reading the estimate and
saving. It now scales by the weight that it read together with the estimate.

### The worst peer

The median was easy. The worst peer took five changes:

| Symptom | Cause | Change | Gain |
|---|---|---|---|
| In groups, leaves 3 to 4 times worse than FedAvg mid-run | A leaf copies a donor that holds an unmixed step | The donor waits for its next group | Worst over 8 samples: from 148, 37, 26, 57, 17, 10, 16, 8.4 to 36, 15, 15, 38, 11, 8.7, 8.1, 8.4 |
| 7 of 1,300 loaded estimates had a loss above 3.6 | A leaf's step lands on one light peer | Leaves take half steps | 2 of 1,300 |
| Worst 2.29 at 1,000 peers | Some peer has always just been hit | `mixed_estimate` is a moving average | Worst loss of the last 12 rounds at 64 peers: from 2.49 to 2.12, and from 2.33 to 2.24 |
| Worst 897 with two thirds of 1,000 peers suspended | A resumed peer saves a step at its partners' weight, then merges it into a tiny one | Scale such a step by the weight ratio | 1.04 at 150 peers; docs/training.md has 1,000 |
| Repeated steps from an estimate that lacks the pending one | Found by reading the code | The model stays put until the step has mixed | None measured: 1.018 / 1.049 against 1.015 / 1.044 |

One more was a plain bug: a leaf whose step stayed pending kept serving one old estimate (perplexity 212.6 for 45 rounds).

With the 5M model in groups, five runs gave 1.000 / 1.15, 1.010 / 1.15 and 1.007 / 1.03 before smoothing, then
1.18 / 1.69 at a load of 200 and 1.012 / 1.023 on a nearly quiet machine. In the overloaded run the peers saved only 22
updates each, and the settled median was 1.06, so most of that gap is the lag of smoothing.

FedAvg's model is not smoothed. Smoothing lags while the loss falls, and removes some noise at the end.

### Divergence under severe overload

The causes were in the protocol, and are fixed: see [slow peers](slow-peers.md#training-diverged-on-an-overloaded-machine).
This is what was known before that.

A default run diverged when the machine's load reached 470. To reproduce it, give 32 peers 0.2 s rounds on two busy
cores, where a peer manages about one update in seven rounds:

```sh
taskset -c 0,1 python examples/gemline/compare.py --task small --peers 32 --rounds 300 --round-period-s 0.2 --jobs 2 --no-alone
```

| Variant | Median / worst |
|---|---|
| Before any change | 1.29 / 1.78 |
| No repeated steps; leaves submit at most every 5 rounds | 1.82 / 2e5 |
| Also clipping outlier steps, and steps from the estimate of a much smaller weight | 1.52 / 2.6 and 10 / 8e8 |
| Also a finer lattice for much lighter receivers (dropped) | 1.62 / 9.8 and 2.6 / 2e9 |
| Pending mass merged only from a quarter of the mean weight (dropped) | 7.6 / 30 |
| The third row with `share_encoding=float32` | 1.15 / 1.19 and 1.15 / 1.19 |

A trace shows estimates of 25 to 60 times the model's norm, and one step of 30 times the usual length, made from such an
estimate and applied to four times the mean weight. The trainer's limits stop that step, and are kept for that reason,
but they showed no gain in these runs. Float32 shares are stable, so the source is probably rounding remainders that stay
with a sender of little weight. That is a guess; the codec also costs CPU, which makes the overload worse.
