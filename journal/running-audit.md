# Auditing peers that leave or restart meanwhile

## The problem

One CI run of `examples/scenarios/departures.toml` failed with "at 2.0 s, the audit did not balance", the moment at which two
peers leave. The final accounts were exact, and the message did not name the mismatch. It now does.

A running audit reads every peer twice. It excused a difference between the two ends of an edge by the growth of that edge in
the second pass, and nothing else. To find every case, `tests/ledger/test_running_audit.py` records all ledgers of a simulated
swarm 100 times a round, and assembles the two passes from random instants. An audit must balance. Unless it is provisional, its
departed weight must be the true one of some instant while it ran.

## Causes

| Event during the audit | Effect | Fix |
|---|---|---|
| A peer is read before its debit, and has left by the second pass | A leaver's report had no accounts, so nothing explained the credit. This fits the CI failure. | The report keeps its accounts and says `has_left`. The audit drops them only in the first pass. |
| A peer restarts, or renews its incarnation after a failed handover | The new incarnation counted as outside, so its shares made departed weight positive or negative. | Incarnations of the second pass are audited, with empty accounts. |
| Weight passes from a peer that was read early, through an unread one, to one that is read late | Negative departed weight. | A deficit is excused up to the growth of the terms of departed weight, and the audit is provisional. |
| An inbox or an outbox passes to a successor that was read early | Its shares counted as departed. | Provisional. `Cluster.audit` tries up to four times. |
| A peer stops between the passes | Its join records were dropped with it. | They stay. |
| A peer passes on its inboxes, fails to leave, and compacts its accounts | The second pass showed no growth. | It is outside the audit, which is provisional. |

We found the first five by reading the code, and guessed that compaction happens only after the 30 days of retention. The search
refuted that.

## Numbers

200,000 audits: 4 fault mixes, 50 seeds each, 7 peers. The passes are far longer than real ones, relative to the faults.

| Audit | False mismatch | Wrong departed weight, not provisional |
|---|---|---|
| ddbb0a9 | 19,691 | 2,355 |
| First five fixes | 71 | 0 |
| All six | 0 | 0 |

Extending the search to 440,000 audits found two more wrong weights: the first fix covered inboxes but not outboxes.

One later failure was the test's. The audit rightly counted a join whose last record was on a leaver's disk, and the reference
did not read such disks. The reference now reads the same disks, and its live weight must equal the oracle's.

## Options not taken

- Repeat until no peer changes its incarnation between two passes. With 10% of 20,000 phones leaving each hour, that never ends.
- Ignore mismatches in a provisional audit. Such a swarm's audits are all provisional, so they would check nothing. Instead each
  excuse is an exact amount, and one unit more is a mismatch. With two equal passes the audit is what it was.
