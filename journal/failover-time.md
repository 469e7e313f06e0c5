# How soon is a dead or slow owner replaced?

**Problem.** A step's p99 latency should be at most 4 rounds when all owners are killed. An owner counts as alive for 1.5 rounds and one timeout
(0.8 rounds) after its heartbeat. The number of peers that open an account then doubles in each step, and that wait grows with the members that are asleep.

**The step.** `benchmarks/step_latency.py owners`, with 100 simulated peers, 10% slow, one stripe, seeds 0 to 2:

| Step, in rounds | p99, in rounds | Accounts opened |
|---|---|---|
| 0.4 | 3.11, 3.40, 3.45 | 1 |
| **0.2** | 2.90, 3.05, 2.95 | 1 |
| 0.1 | 2.75, 3.00, 2.80 | 1 |

A step must outlast the flood of a heartbeat, which takes more hops at 20,000 peers and queues behind chunks. So we kept a margin, and tied the step to a quarter of the timeout.

**Not built.** The owner's neighbors see a killed process at once. Their heartbeat would have to overrule the dead owner's everywhere, which adds a
message field and false failovers. It would save about 1.3 rounds after a kill, and little after a silent loss, which is how phones go.

**A slow owner** asked its successor for consent, and the reply waited behind its downloads. On a link of 0.1 bytes a parameter and round it kept its stripe for
50 rounds with masks, and for over 60 without. It now transfers after 3 rounds without a reply, which is safe, and gives the stripe up in round 18 in both cases.
Without masks, the successor then still waited for the last block, until [polls stopped repeating queued replies](catching-up.md) ([H14](bugs/H14-slow-idle-owner.md)).

**A throttled owner,** which is paused for most of each timeout, now avoids the role after six late rounds in a row ([H47](bugs/H47-throttled-owner.md)).

**Three earlier fixes had no entry.** An owner whose collection of fast authors takes 4 rounds passes its role to a peer of the same capability. A step has one grid and
one bound for each tensor, because a bound for each segment showed an aggregator who had changed a rare word's rows. The author of a first step counts as a
trainer in that block's divisor, before its join says so.
