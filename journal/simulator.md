# Simulator

## Problem

Exactly-once transfer fails in windows of one write or one round trip, which tests on real processes rarely hit and
cannot replay. Killing a process also leaves its page cache intact, so it tests no sync.

## Design

The core is pure and the store runs on a small file system protocol, so both run unchanged on a simulated network and
disk. Only the driver, which saves and then sends, is written a second time.

**The checker.** Summing all disks after each step says nothing once a disk has been copied, because the sum is then
legitimately wrong until a rollback. The checker instead keeps a history of expected holdings for each disk. A copy
branches the history, and a crash truncates it to the version whose hash matches what was recovered. Local equality
plus "debited once, credited once, by the staged amount" implies the global sum.

**Half of the faults per seed.** With all faults on, few peers live long enough to reach deep states. I did not
measure this against the alternative.

**Speed.** The goal was 0.3 s a seed; it is 0.8 to 0.9 s, on a machine shared with other work. The first version took
2.4 s, of which hashing the state after every batch was 37%, mostly during healing, where nothing can crash. Skipping
it there gave 0.9 s. Fewer calls in the serializer gained 14%, and smaller swarms gave 0.44 s. The codec and groups
doubled that again. The profile is now flat.

A 1,000-peer convergence run takes about 3 ms per peer and round, half of it in the core.

## Bugs found

All were in the protocol; none in the store or the codec.

| Kind | Bug | Fix |
|---|---|---|
| Weight | A clone that thawed first aborted a share that the original then committed, and the receiver acknowledged it with nothing to credit. | A share settled by a later incarnation stays dormant. |
| Weight | A second rollback owed the first debt again, and left a negative holding. | Later links inherit the write-off. |
| Weight | A clone was never detected while both copies kept their connections open. | Sequence numbers are checked against the evidence too, not only each Hello. |
| Mass | Adding a share to a tiny weight with a huge estimate lost 2e-12 of the mass. | Interpolate from the heavier side. |
| Memory | Each stale share was held in its own vector; one peer had 225. | They share one. |
| Progress | After a stripe's owner lost power, a member stayed in its group and never mixed again. | Uploads that nothing awaits are dropped. |
| Progress | A contact that failed on one connection while another stayed open was never restored. The peer's view emptied, and it collected all the weight. | A shuffle restores it. |
| Progress | A seed whose peer had left was never tried again. | It is. |
| Progress | Rounds keep their phase, so one dial-only peer always found the only listener busy. | Retry at a random time. |
| Progress | Light peers filled all the listener's slots, so the heavy one never pushed. | A spare slot for much heavier senders. |
| Progress | A peer that had met only adopting peers never became current, so they waited forever. | After 4 rounds they take any thawed estimate. |
| Progress | A listener could not adopt from dial-only peers. | It asks over their connections. |
| Progress | A slow listener with only dial-only fast partners became a leaf with nobody to call. | Those partners do not count. |
| Progress | A leaf paid a debt from its 1% weight, and had not finished after 400 rounds. | A peer with held mass is no leaf. |
| Progress | A stale peer that reached only leaves was refused by all. | Leaves donate to it. |
| Progress | A lost reply was never retried while other traffic extended the wait. | Retry after one timeout. |

After these fixes, seeds 4000 to 6999, none of which had been run before, all passed.

## Failures that looked like limits

The final checks at first exempted these, because no surviving peer has the evidence or the debt:

- Both copies of a disk have spent, and the one that loses the fork has left or been destroyed. The weight stays
  doubled. It needs a copy that thaws with no witness in reach and then wins, for example by a wall clock that is behind.
- A copy of an undetected copy continues as a new peer while its source is lost. The evidence is filed under the old id.
- A copy knows no peer but its own clone.

One more exemption was added after seed 7982, the only failure of seeds 7000 to 9799. The sole survivor was a former
leaf that kept mass pending and reported its estimate as not current. Merging that mass would satisfy the check, but
would also magnify the update of any leaf that is merely cut off, so the behavior stays.

## Independent review

Someone who had not written the simulator diagnosed the 7 failures of 12,100 seeds at 0f77d9a, and judged each
relaxation of the checks. Five failures were bugs that could be fixed. The fixes change the random draws, so the old seeds no
longer replay them; the first three rows have tests in `tests/protocol` that fail without their fix.

| Seeds | Bug | Fix |
|---|---|---|
| 10187 | Three dial-only peers formed the same group every epoch, agreed, and so never mixed with anyone else. All reported a wrong estimate as current. | A peer that nobody has dialed pulls after an agreement. |
| 610, 11661, 11857 | The witness and the old disk were both dial-only. Rumors started only at a frozen peer's Hello, so the evidence never moved. | Each shuffle shows one random sighting, and a peer that knows only the loser becomes a witness. |
| 10853 | A clone spent while its original, in a swarm that agreed, did not. Neither lost, so the weight stayed doubled. | A running peer that sees such a copy advances its sequence number. |
| 3118 | A backup from just before a rollback resumed the old peer id, and the evidence was filed under the new one. | None; see the wrong guesses. |
| 7982 | The sole survivor described above. | None. |

The new random draws also failed `test_peers_that_agree_send_no_payload_until_an_update`: a group that had agreed since
round 24 exchanged again in round 74, on sketch noise alone. Group agreement now has hysteresis, and the test is unchanged.

| Relaxation | Verdict |
|---|---|
| A copy that knows only its own clone | Removed. It also skipped convergence, and the audit was skipped for any two live disks with one id, which hid doubled weight. Two such disks are now a failure. |
| 4,000 rounds if the common seed is slow | Narrowed to swarms in which every listener is slow. Seed 22963, on a working copy, then showed a stall: two dial-only peers kept both slots of the only fast listener busy, and no leaf pushed after round 35. With the spare slot for a leaf's forced push it heals in 57 rounds. |
| Only K = 40 with slow peers | Kept, as a stated limit. Of 300 seeds with 30% slow hosts and K of 6 or 12, none broke a safety check and one did not converge. With K = 6, peers that run every 10 rounds are always stale and their weights collapse. Withholding shares while most weight is held did not cure that. |
| A sole survivor keeps mass pending | Kept. It reports that it is not current, and merging would magnify the update of every leaf that is only cut off. |
| The loser of a fork has left or been destroyed | Kept. Nobody is left to owe the debt. |
| A copy of an undetected copy | Kept. It skips only the audit, whose mismatch is true. Witnesses keep one lineage for each peer id, that of the first fork's winner. |
| Only the weight for a fork over four starts old | Kept. Exact mass would take one model on disk for every start. |

## 100,000 seeds

At fec43a2, 20 of 100,200 seeds failed.

| Seeds | Bug | Fix |
|---|---|---|
| 112309, 120611, 169511, 194495 | A debtor paid half its weight each round, down to one unit, and its estimate reached 1e31. Deferring a share against such an estimate lost up to 0.3% of the largest mass. | A debtor keeps a minimum weight, and never defers a share with weight. |
| 149214, 194284 | A stale peer's pull was withdrawn by a busy donor in every round. | Retry at a random time. |
| 114637, 180750 | Other traffic extended the wait for a lost message forever, in a group and in a handover. | A group has a deadline, and an overtaken transfer is aborted. |
| 101299, 126241 | The simulated network failed on a process that crashed while accepting its own dial. | In the simulator. |

The repeat at 0ed3176 failed 19, among them 11 new convergence failures. My minimum weight, 1/1024 of a partner's, is the
likely cause of several: such a debtor stays fresh on tiny stale shares and sends none, so its partners stay stale. In
three, stale mass was held by a peer whose weight had collapsed. A minimum of 1/4, together with withholding shares while
most weight is held, passes 8 of the 11; I did not measure the two apart. A fix also changes a seed's later random draws,
so one passing seed is weak evidence. The same seeds at bf4cf83 bore that out: 21 failed, 10 of them new or returned
convergence failures. Three full runs gave 20, 19 and 21, so tuning the debtor's minimum weight moves the failures
without removing them. Paying a debt by subtracting an old estimate from a light holding extrapolates that holding, and
probably needs another design. That guess was wrong: [liveness](liveness.md) has the causes of the 14 convergence failures,
and [the ledger](ledger-and-old-disks.md) those of the other 7.

## Wrong guesses

- For seed 3118, a peer rolled back whenever a later incarnation of its chain appeared as a peer id. Seed 201641 at
  30576e5 showed that a copy can lose a fork that its original wins, so all three disks wrote off the same weight. The
  rule was removed.
- Scaling the whole link down to a tiny model made a Hello outlast its timeout, and looked like a membership bug. Only
  model data is scaled now.
- "Every committed share is credited" is never true of a running swarm. It applies to shares at least 3 rounds old.
- A staleness limit of 12 rounds with peers 10 times slower does not converge in 400 rounds. The setting's description
  rules it out, so those seeds use 40.
- 400 rounds is not a test for being stuck when the only listener is slow: four dial-only peers behind one, at 5 rounds
  a transfer, converged in 1,257. The limit now counts that listener's rounds.

## One simulator for persistent groups

The protocol tests had a simulator of their own, and convergence runs had no oracle. All three now drive one `Swarm`,
so every scripted story is also checked after every batch.

| Decision | Alternative | Reason |
|---|---|---|
| The oracle fixes a share's amount at its commit, and credits that. | Replay the records on a second `PeerState`. | A replay would share every bug of the transitions. |
| Each update adds 1 to a marker coordinate, in tensors that are never rounded. | Bound estimates by the range of the contributions. | Coding error would need a wide margin. With markers, a factor of 1.115 was caught. |
| A version is identified by a hash of its mass, estimate and chain. The whole state is compared when a peer stops between batches. | Serialize the state after every batch. | That was 37% of the first version's time. |
| States are compared field by field. | Compare their encodings. | The serializer writes a shared buffer once, so equal states encode differently. That failed 4 of 48 seeds. |
| A failed check of an estimate does not end the seed. | Stop at the first failure. | A frequent failure, such as `stale share`, would hide rarer ones. |
| Long partitions and timed handovers follow the first convergence. | Check them among the other faults. | Only then does the oracle know which peers can reach each other. |

Wrong guesses in the oracle: a peer that is alone mixes with itself, so it is current when its first partner arrives; a
joining peer drops its inboxes at a restart; and a leaver no longer owes what it has passed to its successor.

**Limits that no protocol could meet.** A handover limit of 6 rounds is shorter than two timeouts when a round is 0.5 s,
so it has 4 s more. Scaling a model of exact float64 tensors to half a round made one publish take 45 rounds for a slow
owner with one stripe and nine members. The faults keep that scale, and healing caps it at a slow phone's 8 rounds.
