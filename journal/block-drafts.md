# How does a round avoid waiting for its slowest peer?

**The problem.** A collection was a barrier. It started only when offers had paused, and it waited for every callee that answered pings. At 20,000 peers, trainers made 0.25 steps a round, and the reference
average took 89 s, of which [46 were those two waits](where-the-time-goes.md). Going on without late peers seemed to need a second block, which costs every phone 4 MB.

**The choice.** An owner adds the sums of several collections in memory, and writes one block. Every task drops callees that are late beside their siblings. [The manual](../docs/architecture.md#late-peers) has the rules.

## Figures

All are simulated, one run for each seed. "Before" is the commit before this design. "After" also has other changes made since, so no row isolates one rule. The runs precede the fixes of P543, which lengthened the timeouts below 640 trainers.

| Workload | Before | After |
|---|---|---|
| 1,000 trainers, 10% slow, 5 stop in each round: steps a fast peer and round; p50 and p99 rounds; kB a peer and round | 0.87; 0.95 and 1.55; 323 | 1.00; 0.90 and 1.15; 279 |
| 600 trainers, 10% slow links, 5 go offline in each round | 0.82; 1.30 and 2.30; 455 | 0.98; 0.90 and 1.75; 553 |
| The same, but a tenth go offline at once, between two collections | 0.99; 0.80 and 2.10; 523 | 0.95; 1.05 and 2.10; 552 |
| 400 trainers, 10% slow, of which a tenth go offline just after a collection has started | 0.79; 1.15 and 2.90; 260 | 0.93; 0.70 and 1.75; 281 |
| The reference average at 200 peers with 30 s rounds, if 3% are starved and save up to 16 s late: seconds; MB; blocks | 49.0, 46.5 and 51.5; 12.95, 13.08 and 13.47; 8 | 37.5, 34.0 and 37.5; 12.99, 13.11 and 13.52; 8 |
| `suspend` among 80 peers with plain updates, of which two vanish in each round: median and longest of 30, in rounds | 3.5 and 10.0 | 1.5 and 3.0 |

On real processes, ten trainers beside one on 64 kbit/s waited 3.3 rounds, and up to 85 before.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| When is a callee late? | Once half of its siblings have answered, it gets as long again or more, plus a timeout that the owner sets and a step for each level. | Pings pass on a link of 64 kbit/s. A deadline from the owner would drop everyone on starved machines. |
| What is that timeout? | It follows the cost of a drop. A step only joins the next block, so a large collection waits 0.1 rounds. A plain update would need a block. | A switch at 64 members, which counted sleeping phones. |
| Who hides a late plain update? | Its whole batch is retried in the same draft. | Holding a spare batch back until the tree has ended would add a serial stage to every block. |
| Who hides late offers? | A draft that opens early leaves one batch pending, which runs beside the tree. | |
| How does a lost step return? | Its author offers it again. | The owner's copy of the offer would also bring back the dead members that have sunk its batch. |
| When does a round of steps start? | When most authors of the last block are back, at least a round after the last start. | On a grid of rounds, a cycle of 1.1 rounds splits the trainers into two groups with a block each. |

## Dropping a member must not reveal it

A dropped member may be alive, and its upload may still arrive. The aggregator would then have the sum with it from the first attempt, and the sum without it from the second.
So the last member adds a mask of its own, and sends its seed only when asked, which happens once all uploads have arrived. That is the double masking of Bonawitz et al. with one mask for the whole batch.
It costs a round trip, and the aggregator the encoding of one upload ([P540](bugs/P540-late-upload-reveals-update.md)).

A dropped subtree is retried by other aggregators. **What remains:** a parent or an owner that cancels a sum may have received some of it. If it later sees the retry of the same authors, and one of them has vanished meanwhile, the two differ by that update.

## What failed on the way

- **Members behind symmetric NAT were dropped in nearly every round,** since their tunnel took 3.2 s and their siblings 0.3. Routes have since become faster, and a collection with such a member waits 0.16 rounds more.
- **A peer that resumed after a pause ran its old collection,** whose invitations spoiled the retry. Collections now have sequence numbers.
- **On full links, equal subtrees took 24 and 48 s.** Dropping the second made convergence take 21 rounds in place of under 10. The wait is now up to three times the elapsed time wherever a drop is costly.
- **The new round trip timed out on a saturated link,** and twice discarded 70 s of uploads. It is now repeated.
- **At 1,000 starved real peers, 126 live members were dropped,** and 19 last steps then lacked a full batch. A member that has been heard now gets 0.8 rounds, so that its parent drops the whole batch first. That run was not repeated.
- **An owner took its offers as complete when they reached its count of members.** At 2,000 real peers, the map of joins lacked 70 of them, so the last offers missed the block in 6 of 8 stripes, and 13 uploads were exposed
  ([P543](bugs/P543-late-updates-go-up-alone.md)).
- **A draft of steps stayed open for 0.25 rounds.** Its second collection took 2.2 s beside 2.6 s for the first, and so delayed the block by 2 s. It now closes after 0.1 rounds.

## Not done

- **The pacing of small plain blocks stays,** from 64 members, which include sleeping phones. No peer knows how many others are awake but idle, and without the rule a trickle of updates costs four times the blocks.
- **Full links gain nothing (H1, H3).** If one batch takes 7 rounds of its aggregator's link, `suspend` takes 8 to 20 rounds, and took 6 to 22. Of 1,050 seeds of the fault search on four commits, four missed a deadline with slow peers (541067, 542120, 543141 and 544144). In 541198, a step counted in one stripe after a change of origin, which is not traced further.

## The latency table, rerun

Five rows of [the table](../docs/scaling.md#latency-of-a-step) dated from before block drafts. With 100 peers and 8 stripes, the p99 in rounds went from 1.15 to 2.0 in `churn`, from 3.0 to 3.15 in `fleet_churn`, from 3.0 to 2.0 in `crash_loops`, and from 1.1 to 1.55 in `heal`.
`dawn --rounds 60` stayed at 3.0. Each is one run of 8 rounds, or 60 for the last, and the differences were not traced. The other three rows were rerun too, and hardly changed.
