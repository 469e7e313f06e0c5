# The ledger, and old disks

## Problem

Departed weight must come from the survivors' records, so that the audit can fail. A disk restored from a backup holds
mass that was already spent, and nothing on it shows that.

## The audit

- **One pass over a running swarm** cannot check anything: two ends of an edge are read at different times, so any
  difference might be traffic. Pausing the swarm would need a coordinator. Totals only grow, so **two passes** bound the
  skew of each edge by its growth between them, and whatever lies outside that bound is a real mismatch.
- **Compaction.** A phone in groups meets about 35 peers every 20 s, so accounts reach tens of thousands in a night.
  Dropping single accounts breaks the pairing with the other end's. Instead, a whole past incarnation is folded into one
  total and then counts as outside the audited set; its partners' entries cancel that total. The first version compacted
  only at a start. An always-on seed would have passed the 16 MiB message limit in about three days (computed), so a
  running peer now starts a new incarnation when it needs to.

## Detecting an old disk

| Option | Outcome |
|---|---|
| One sequence number | Misses a copy that has overtaken the original. Not built. |
| Announce every restart to the whole swarm | 2,000 restarts an hour reach every peer, so the cost grows with the swarm. Kept only as a buffer of 8 rumors on each shuffle. |
| Announce to the saved view | The view turns over in a few rounds, so it names the next partners but few later ones. |
| **The view, four stable anchors, and a check in every Hello** | Chosen. Anchors are visited in turn, so any backup older than a few rounds knows a witness. |

A branch is evidence only once it has spent something. That needs no "thawed" flag on the wire, and a peer that started
and did nothing does not condemn a later restore. The accused checks the evidence against its own chain, so a stale rumor
is harmless. A property test holds that at most one side of a fork loses.

## One mechanism for early and late objections

The first sketch had a frozen buffer, discarded on an early objection, and a separate debt for a late one. Instead, every
start archives the resumed mass on disk, and any objection turns that into a debt. A peer that has spent nothing pays at
once, which discards the old mass and keeps the updates saved since. It costs one 40 MB write a start and no memory. A
leaver pays its debt before it leaves, so heirs inherit none.

## What testing found

- A second rollback, at an incarnation that had started before the first, owed the first debt again.
- Forks were checked only at Hello, so two copies that both kept their connections open were never compared.
- Seeds were the first contacts and so became everyone's anchors: 20,000 peers would have dialed one seed 1,250 times a
  round (computed).
- The sequence number counted only shares. On real processes, a peer was cloned, saved an update, restarted and lost the
  fork, so its debt included an acknowledged update that existed nowhere else. Updates now count too, in the low bits, so
  the disk with the update is the later one and wins.

## Copies of copies

At c9d4db7, 7 of 100,320 seeds failed the `audit` or `old disk` check. That rate is too low to judge a fix, so I used two
stress variants of the search, with 8 parameters, no convergence check and no exemption for copies of copies. Both take
backups, stop peers and destroy disks right after a stage, commit, credit, start or rollback. The second also has shorter
freezes, more dial-only peers and up to about 60 disks a seed. More random copies alone did not help (1 failure in 600).

| Seeds | Cause | Fix |
|---|---|---|
| 117420, 125319, 139045, 190021 | A witness kept one lineage for a peer id and dropped the loser's, which was the only evidence against the loser's own copies. | It files the losing branch under the id that the branch takes. The loser keeps and spreads the evidence against its former id. |
| 182119 | A copy rolled back and went on in the same incarnation, which another copy had under the old id. | A rollback starts an incarnation. The audit does not attribute to a loser the incarnations in which it spent nothing. |
| 180649 | Clones of both ends had settled a share, so both originals kept it dormant and neither repeated it. | A dormant commit is repeated to each other connected copy of the receiver. |
| 183653 | A clone credited a share. The sender and the winning copy were both dial-only. | The audit counts a dormant share that both ends list as in flight. |
| Stress | A lineage with no depth in common replaced the evidence, so an old disk escaped by restarting 8 times. | The witness sends the old lineage to the peer, which has its whole chain. |
| Stress | The fork rule is not transitive: an unspent lineage can beat a spent one, and lose to a third that the spent one beat. In a quiet swarm, two live disks then kept one id. | A restarted peer shows its lineage on its shuffles. |

| Variant | Before | First four fixes | First five | All six |
|---|---|---|---|---|
| First | 3 of 1,000 | 0 of 18,000 | | |
| Second | 4 of 500 | 3 of 14,000 | 1 of 7,000 | 0 of 5,000 |

I did not measure the first four fixes apart. Each fix has a test in `tests/protocol/test_rollback.py` that fails without
it. One more stress run failed because the variant restored a backup of a peer that had left.

Rejected without building: evidence keyed by incarnation, whatever the peer id. It finds more forks, but when an unspent
branch loses while its spent copy wins, all three disks write off the same weight.

Still open, each seen once in the second variant or found by reading:

- A witness drops spent evidence for an unspent winner, which then loses to a live copy. That copy never pays.
- A fork over 8 starts old was missed once after its fix, with 64 disks. I did not trace why; the old lineage is sent only
  once, and in that seed the only witness was dial-only, like the copy.
- A dormant share expires after the departure timeout. If its two real ends have not met by then, its weight is lost and
  the audit reports a mismatch. Keeping the sender's record longer would leave one behind after honest restarts too.

## Shares in doubt with a destroyed peer

Such a share blocks `leave`, and is kept and retried for good. I left that as it is.

| Option | Why not |
|---|---|
| Drop it after a timeout, and record it as departed | A destroyed peer looks like a long partition. If it returns, a committed share is credited to nobody. |
| Let `leave` succeed with the share on its disk | The same loss, because the disk never starts again. |
| Hand the share to the heir | Exact, but not bounded: today the share ends with its holder, whereas heirs would collect all of them. It also needs new messages and records, and a rule for a restored copy of the leaver. |
| Move the staged mass to a blob | Saves memory only, and changes the disk format. |

A bound and exact reconciliation after any partition exclude each other, since only the staged copy holds a committed
share's mass. The cost is small. A peer must vanish within one round trip of a commit, 0.5% of a 10 s round at 50 ms. At
10% abrupt departures an hour, that is about one share in 2,000 hours for each peer (computed). Only the receiver keeps
mass, and each share costs one dial in 8 rounds. `leave` hands over all other mass before it times out.
