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
