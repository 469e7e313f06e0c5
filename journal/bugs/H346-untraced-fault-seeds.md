# H346: ten fault seeds that nobody had traced

**Found by.** The fault search. All ten replay at ab2b2f82, and were traced there.

| Seeds | Symptom | Cause | Result |
|---|---|---|---|
| 304306, 9140067, 9140332 | With `hold`, the updates of a copy were never published. | Two copies of a disk offered one entry, and both counted towards a batch that had exactly the minimum. The aggregator took only one, so the batch failed, in every round. | Fixed: a retry that overlaps another offer waits for the next round. All three pass with only that change. |
| 307388 | The swarm lacked a leaver's join. | The oracle required a joined model in a swarm that had since trained. | The oracle is fixed, and the seed passes. |
| 306880 | The same | The join was an adoption, which changes no estimate, so the oracle took two disks behind a partition for its holders. Its only real holder was overwritten. | The same |
| 304716 | With `hold`, a slow author's update was missing. | The 38 peers used up the oracle's markers in 7 rounds, and no further batch was filled. The update counts once they submit again. | A limit of the search |
| 307764 | With `hold`, a peer was not current. | Its retried update had dropped out, and the search filled no batch for it. It counts once the others submit again. | [L347](L347-limits-of-destroyed-and-absent-disks.md) |
| 306893, 307770, 9140273 | Peers were not current. | Nearly all blocks cross one public peer, which in the last two is slow. There, late heartbeats also open further accounts, up to 8 in a stripe. | Open, as [H1](H1-slow-convergence.md). No attempt was made. |

**Wrong guess.** Neither seed that lacked a leaver's join was a lost handover, although [leaves did lose joins](H341-lost-departures.md).

**Afterwards.** 600 new seeds passed in the default mixing. In pairs, 80 passed, and a further search that was cut short had three failures. One was a [doubled weight](W324-joins-across-a-generation.md),
which is fixed. In the other two, updates or a join were unpublished at the deadline, and we did not trace why. The earlier seeds 1006, 1050 and 5002 were not rerun to their end.

An independent load script ran 14 cases on real processes of a busy machine. All passed in the default mixing, and 10 in pairs. Two of the other four were errors of its checker: it misread an adoption
that counted in part, and took 99.96% of an update for all of it. In a line and across one bridge, pairs had not settled at the deadline. ab2b2f82 also failed across the bridge, but passed its one run in a line, where this code failed two.
A simulated line of 8 peers takes 3 to 5 rounds with either. Two more runs of each, alternately on two busy cores, show no regression: this code passed both, and ab2b2f82 one.
In all four, about 80 waits of 15 rounds timed out, so pairs in a line is close to that script's deadline with either.

The two seeds in pairs were traced later, on dbf65264. In 5500106, 12 peers reach each other only through one relay, which sent 1.5 GB at 50 MB/s in a run of 38.5 s. It passes with a deadline of 400 rounds, so it is
[H1](H1-slow-convergence.md). 5500091 passes, but heals in 40 rounds. Its peers are behind NAT and have one public seed.

**A second pass of that load script,** with new seeds on a machine with a load of 55 to 100, again passed all 14 cases in the default mixing, and 9 in pairs. Each case ran once.

| Case in pairs | Finding | Trace |
|---|---|---|
| In a line, across one bridge | Not settled at the deadline | As above |
| Network faults | Waits returned their update at 0.996. | Four joins counted in part, and every update had that factor against the first join: their weight stays in the divisor ([L347](L347-limits-of-destroyed-and-absent-disks.md)). All were 1 at the end. |
| Absences | Six updates were read as 1.0026. | Probably the checker: with an adoption at 0.97 in place of 1, no coefficient exceeds 1.0003. All were 1 at the end. |
| 20 peers | Waits returned their update at 0.973. | The checker; see below. |

The 0.973 is a misread adoption, of weight 51. An adopted model nearly equals the estimate of its time, so its join barely changes the older markers. The checker took its coefficient for 0, and so omitted its weight from the divisor of all newer updates.
With 0.94, which another join of that time had too, the updates of all four waits are 1 within 3e-4. The older markers confirm that the adoption counts: they are within 2.3e-5 of 1 with a coefficient near 1, and off by 1.4e-4 without it.

**A third pass in pairs,** on 32ea0058 with new seeds and saturated cores, passed 10 of 14. Each case ran once.

| Case in pairs | Finding | Trace |
|---|---|---|
| Across one bridge | Not settled after 60 rounds | An epoch takes 20 to 50 rounds. With a later deadline, all updates counted after 78 to 89 rounds ([H1](H1-slow-convergence.md)). |
| Uninstalls | Final updates stayed at 0.9923. | 5.4% of a retried join of weight 188 dropped out when an owner returned after its author's uninstall ([L102](L102-return-erases-unread-upload.md)). That weight stays in the divisor of 1,303, which gives this factor (L347). |
| Absences | An update was read as 1.035. | The checker fitted a partial adoption. Without that adoption no coefficient exceeds 1, and all equal those of the next estimate, which has all of it. |
| Handovers | Two waits returned their update at 0.977. | One is a misread adoption. The other is within the range of L347's factor for a join that counted in part. Both were 1 within 6 rounds. |

A copy of the checker that solves for each adoption's coefficient, and keeps a valid reading with whole adoptions, finds no violation in the records of the absences and of the 0.973 above. In the latter, it still detects all ten kinds of injected damage.

**Eight later seeds in pairs** missed the deadline. On 5283255f, 33000283 and 33000684 pass, the second in 51 rounds. In the other six, one public peer is the only relay, and its link is full:

| Seed | Peers | Use of that peer's uplink in 60 rounds | Of which relayed | With a later deadline |
|---|---|---|---|---|
| 33000775 | 6, all slow, in two address families | 91% | 29% | Current after 68 rounds. The seed passes. |
| 33000459 | 7, all links slow | 100% | 98% | Current after 73 rounds. The seed passes. |
| 33000614 | 12 | 95% | 70% | Current after 132 rounds. The next updates need over 200, while 22 epochs settle. |
| 33000696 | 8, with 8 stripes | 80% | 58% | 2 are current after 110 rounds. For 20 rounds the link is mostly idle, probably while a peer with a slow link exchanges. |
| 33000071 | 16, all slow | 100% | 81% | 3 are current after 140 rounds. |
| 33000101 | 16, with 8 stripes | 100% | 90% | 1 is current after 170 rounds, and 33 epochs have settled. |

A peer is current only once its join is whole, which needs about 20 exchanges for each peer. Epochs keep settling in all six, so none is a stall. The last three runs were stopped there, and are not shown to converge.

A relayed partner is allowed in 5% of the *draws*, and a busy relay declines most invitations, so most *exchanges* are relayed. **Tried and dropped:** one such decision for each exchange, and no relayed partner while a direct one is invited.
In 33000614 that cut the relayed part from 70% to 26%, but all six seeds still failed, and so did 33000684.

**Seeds with `hold`.** Five of about 390 missed the deadline of their convergence. Four of them had saved about as many updates as they had markers, after which no batch is filled. Every such swarm now has a marker for each host in each round.
That changes the model and so the run. 97300080, 97300121 and 97700563 then passed, and so did 180 new seeds and 32001000 with 38 peers. 97100595, which has slow links behind one public peer, still fails. The fifth, 97101785, is a large swarm, and was not traced.
In 97300121, a peer's only connection went silent at an address change, just after injected delays of 4 rounds. It closed that connection 29 rounds later, and dialed again after 8 more.

**Test.** `test_copies_that_offer_the_same_held_update_do_not_count_towards_its_batch` in `tests/protocol/test_copied_disks.py`.

**Cost.** None.
