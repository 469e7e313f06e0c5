# Results of the fault search

The search ran on 058c4109 with the default faults.

| Mixing | First seed | Seeds | Of which failed |
|---|---|---|---|
| Default | 50000000 | 10,000 | 31 (0.3%) |
| Pairs | 50100000 | 1,000 | 22 (2.2%) |

## Method

`pushsum simulate --seed N [--mixing pairs]` replays a failure. Each was replayed with all deadlines raised to 300 rounds and every other check unchanged, until the seed ended or had used 100 s of CPU. 50100044 and 50100101 then got 2,000 rounds.
The replay counts the bytes that are queued for each link until the missed deadline, against its capacity.

The first three causes are assigned from those figures alone. They show where the time went, and not that the protocol needed those bytes. A language model read the traces of the others.

| Cause | Evidence | Bug |
|---|---|---|
| Full relay | The busiest link is at least 80% used, and at least half of that is relayed. | [H1](bugs/H1-slow-convergence.md), [H346](bugs/H346-untraced-fault-seeds.md) |
| Full link | The same, with less relayed | H1, [H791](bugs/H791-slow-recovery-behind-one-public-peer.md) |
| Slow peers | No link is that full, but at least half of the peers have ten times the period and a tenth of the bandwidth. They get 6 of their own rounds. | H1 |
| `hold` | Links are idle, and a peer is not current until all peers save another update. The search fills no batch for such a peer. | [L347](bugs/L347-limits-of-destroyed-and-absent-disks.md) |
| Long timeout | [See below](#traces). | [H3](bugs/H3-handover-overruns.md) |

For a handover, the figures are those of the peers that stay. *Rounds* is the length of each wait that missed its deadline, which is 60 for all checks but `handover progress`. A plain number means that the seed then passed all checks to its end.
"Over" means that the replay was stopped, so that seed is **not shown to converge**. "Not traced" means that no cause above fits the figures, or that there are none, and that nobody read the trace.

## Default mixing

| Seed | Check | Peers, public, slow | Busiest link | Rounds | Cause |
|---|---|---|---|---|---|
| 50000207 | `progress` | 5, 1, 0 | Idle | 101 | `hold` |
| 50000459 | `convergence` | 6, 4, 6 | 77% | 131 | Slow peers |
| 50000767 | `progress` | 5, 2, 5 | 100%, 17% relayed | 67 | Full link |
| 50000888 | `progress` | 6, 1, 1 | 100%, 86% relayed | 198 | Full relay |
| 50001081 | `published` | 3, 3, 3 | 63% | 68 | Slow peers |
| 50001198 | `handover progress` | 1, 1, 0 | Idle | 12 | Long timeout |
| 50001653 | `progress` | 10, 7, 10 | 100%, 52% relayed | 87 | Full relay |
| 50002532 | `progress` | 8, 1, 8 | 100%, 38% relayed | 69 | Full link |
| 50002562 | `progress` | 7, 1, 2 | 100%, 51% relayed | 75 and 104 | Full relay |
| 50002792 | `convergence` | 6, 6, 6 | 98% | 65 | Full link |
| 50003330 | `step receipt` |  |  | No deadline | A wrong scale, [W1310](bugs/W1310-exact-scale-after-uploads-of-a-copy.md) |
| 50003790 | `step progress` | 6, 1, 2 | 100%, 77% relayed | 71 | Full relay |
| 50004200 | `progress` | 14, 1, 4 | 100%, 73% relayed | 122; rest not run | Full relay |
| 50004226 | `step weight` |  |  | No deadline | An error of the oracle, [W1312](bugs/W1312-oracle-forgets-an-announcement.md) |
| 50004474 | `step stripes` |  |  | No deadline | A step in one stripe, [W1311](bugs/W1311-lagging-author-drops-uploaded-first-steps.md) |
| 50004916 | `progress` | 13, 1, 13 | 100%, 71% relayed | Over 60, with 1 current | Full relay |
| 50005478 | `saved` |  |  | No deadline | Probably an error of the oracle, [W1314](bugs/W1314-replay-check-compares-encodings.md) |
| 50005633 | `step stripes` |  |  | No deadline | A step in one stripe, [W1313](bugs/W1313-copy-publishes-dropped-step-in-one-stripe.md) |
| 50005670 | `progress` | 15, 1, 4 | 100%, 80% relayed | 124 | Full relay |
| 50005833 | `convergence` | 3, 3, 3 | 86% | 61 | Full link |
| 50006080 | `convergence` | 5, 1, 1 | 97% | 64 | Full link |
| 50006108 | `progress` | 6, 6, 6 | 100%, 52% relayed | 124 | Full relay |
| 50006257 | `step receipt` |  |  | No deadline | A wrong scale, [W1310](bugs/W1310-exact-scale-after-uploads-of-a-copy.md) |
| 50007004 | `convergence` | 9, 1, 9 | 100%, 57% relayed | 170 | Full relay |
| 50007465 | `convergence` | 4, 1, 2 | Idle | Over 300 | A missing update whose holder is stopped, [L1315](bugs/L1315-leavers-update-waits-for-its-successor.md) |
| 50007670 | `step progress` | 5, 1, 5 | 100%, 58% relayed | 80 | Full relay |
| 50008262 | `progress` | 8, 1, 4 | 100%, 68% relayed | 105 | Full relay |
| 50008269 | `progress` | 40, 1, 0 | 99% | 73 and 65 | Full link |
| 50008488 | `step receipt` |  |  | No deadline | A wrong scale after a copy, like [W1310](bugs/W1310-exact-scale-after-uploads-of-a-copy.md); also on 32ea0058 |
| 50008577 | `step weight` |  |  | No deadline | A power loss during the save of an announced step, like [W1312](bugs/W1312-oracle-forgets-an-announcement.md); also on 32ea0058 |
| 50009906 | `progress` | 16, 1, 9 | 100%, 69% relayed | 67 | Full relay |

## Pairs

| Seed | Check | Peers, public, slow | Busiest link | Rounds | Cause |
|---|---|---|---|---|---|
| 50100044 | `progress` | 7, 1, 7 | 100%, 58% relayed | 213 and 330 | Full relay |
| 50100066 | `progress` | 10, 1, 0 | 98%, 92% relayed | 89 | Full relay |
| 50100101 | `progress` | 16, 1, 16 | 100%, 81% relayed | 394 and 221 | Full relay |
| 50100129 | `progress` | 8, 1, 8 | 100%, 62% relayed | 291 | Full relay |
| 50100186 | `progress` | 8, 3, 0 | 82%, 64% relayed | 72 | Full relay |
| 50100195 | `progress` | 8, 1, 5 | 74% | Over 200, with 4 current | Not traced |
| 50100204 | `progress` | 8, 1, 0 | 95%, 66% relayed | 121; rest not run | Full relay |
| 50100332 | `progress` | 10, 10, 10 | 70% | 152 | Slow peers |
| 50100394 | `progress` | 8, 8, 0 | 45% | 63 | Not traced |
| 50100431 | `progress` | 14, 1, 0 | 99%, 89% relayed | 139, then over 84 | Full relay |
| 50100472 | `conservation` | 8, 1, 0 | 71%, 61% relayed | 74 and 66 | [A late divisor](#traces); its cause is not traced |
| 50100480 | `progress` | 13, 1, 13 | 100%, 64% relayed | Replay unfinished | Full relay |
| 50100536 | `conservation` | 8, 1, 0 | 67%, 65% relayed | 79 | [A late divisor](#traces); its cause is not traced |
| 50100550 | `progress` | 8, 8, 2 | 73% | 195 | Not traced |
| 50100596 | `progress` | 12, 1, 0 | 99%, 80% relayed | 70; rest not run | Full relay |
| 50100721 | `convergence` | 3, 1, 2 | 97%, 73% relayed | Replay unfinished | Full relay |
| 50100733 | `progress` | 14, 1, 0 | 100%, 73% relayed | 149, then over 100 | Full relay |
| 50100773 | `progress` | 16, 16, 0 | 65%, 32% relayed | 64 | Not traced |
| 50100949 | `progress` | 5, 1, 5 | 86%, 42% relayed | 74 and 61 | Full link |
| 50100961 | `convergence` | 5, 5, 4 | 74% | 103 | Not traced |
| 50100964 | `progress` | 14, 1, 1 | 97%, 85% relayed | 163; rest not run | Full relay |
| 50100997 | `conservation` | 7, 2, 7 | 60% | 67 | A divisor that is off by 1.2e-4; its cause is not traced |

## Traces

**50000207** has `hold` and restored disks. One peer has five pending updates, and is still not current after 300 rounds. When every peer saves an update after 100 rounds, it is current in the next, and the seed passes.
That matches L347's dropped retry, although the retry itself was not located in the trace. The seed fails at the same instant on 32ea0058.

**50001198** delays messages by up to 4 rounds until 6.6 rounds before a `leave`. One of the leaver's two neighbors is uninstalled as the leave begins. The leaver has measured a round trip of 20 s to it, and its estimate is still 6.8 s at the deadline.
The extension for overloaded peers ([H2](bugs/H2-lasting-overload.md)) therefore keeps that connection open, and the leaver waits for both neighbors to report its last block. It leaves after 11.7 rounds, against a deadline of 6, and nothing is lost.
The seed passes on 32ea0058, but the code that computes timeouts and counts those neighbors is the same there.

**50100472 and 50100536** mix in pairs. All peers are current after about 43 rounds, with a divisor that is too low by 2.7e-4 and 1.3e-4 of itself, against a tolerance of 1e-4. It stays so for 30 and 37 rounds, and then passes, as do both seeds.
They were not run on 32ea0058.
