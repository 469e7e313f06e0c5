# Short jobs and wake slots

## Problem

A phone's job lasts at most 10 minutes, and must stop within seconds. `Trainer.suspend` took up to 12 s, and a budget blocked inside `step()` between
its bursts. Each phone timed those from its own start, so few were awake together. Its reserve, 8 bytes a parameter, was half of a 50 MB night.

## One job a night

A phone that is awake downloads every block. One that returns downloads the blocks that it missed, or the whole model. In a large fleet each wake
therefore costs a model, and 50 MB pays for 25 updates only with a single wake. Those take 250 s, which fits one job. Jobs thus spend a budget without pacing.

## Slots

`benchmarks/wake_slots.py` gives the fraction of phones with 25 updates, and their mean minutes awake. Its distributions of plug-in times and lateness are guesses.

| Option | 16 phones | 100 | 20,000 | Blocks a night at 20,000 |
|---|---|---|---|---|
| Each phone's own 30-minute timer | 2%, 113 | 8%, 33 | 33%, 5 | 3,274 |
| Slots every 15 minutes | 30%, 104 | 83%, 23 | 100%, 6 | 1,714 |
| **Every 30 minutes (the default)** | 53%, 59 | 89%, 14 | 100%, 6 | 893 |
| The same, with a start delay of 30 s instead of 180 | 50%, 39 | 83%, 11 | 100%, 5 | 798 |
| Every 2 hours | 67%, 15 | 94%, 8 | 100%, 7 | 266 |
| Daily at 03:00 (advised for small fleets) | 84%, 6 | 86%, 6 | 89%, 6 | 48 |

Longer periods suit small fleets, and cost large ones their sequential blocks. A daily slot needs the fleet's time zone, so it cannot be the default.
The start delay gains less than expected, because a job that is too late for a short one simply takes the next slot. With a daily slot there is no next one.

Not built:

- **A stride that grows with the number of trainers.** Plug-in times already spread 20,000 phones over the slots, and a job outside a slot would have to open its peer to learn the count.
- **Slots in swarm time.** A phone knows that only after connecting. A wrong wall clock only costs that phone its slots.
- **Starting once most trainers are online.** It would help small fleets most, but only an owner knows that number.

A job that misses its slot does not open its peer, which would start the night's budget and download a model that is old again by the next slot.

## The reserve

The network's reserve is two updates, and a burst 32, at the median cost of the last five. A mean would follow the rounds in which the phone adds a batch or serves the
model. The disk keeps its constants, because one dense checkpoint that does not fit stops the peer.

With dense updates of 5M parameters, a 44 MB budget now sends 37 MB instead of 24, and one of 200 MB sends 190 instead of 159 (`benchmarks/budget_fit.py`).
[Performance](../docs/performance.md#nights-on-a-budget) has three nights of training. Perplexity rose in the third; no run with a lower learning rate or central FedAvg has checked why.

## Stopping

`benchmarks/unplug_time.py`, 24 stops with 5M parameters, at a load of 40 to 70 on 32 cores. Closing used to wait another 2 s for fleet metrics, and now waits 0.4 s after a suspend.

| Default timeout | Longest stop: healthy network, silent, 2 Mbit/s |
|---|---|
| 1 s | 1.72, 2.01, 2.02 s |
| **0.5 s** | 1.02, 1.42, 1.58 s |

Neither publishes a step at 10 s rounds. The step stays on disk, so the cost is that it may be stale by the next job.

## Wrong guesses

- A new peer without `weight` first ran a round only to count its examples. Once owners scaled low announcements, three first steps gave exactly their mean without it, and it was removed.
- Slots alone do not prevent exposure. With 12 phones that start 5 rounds apart, 632 of 952 uploads were exposed, all before the eighth had trained. With `hold`, none of 720 was.
