# Mutation testing

## Problem

In 0.1, removing the tie-break between two clones in `lineage.py` passed every protocol test. The ledger had no tests of its
own: it was reached only through simulated swarms.

## Method

A throwaway AST mutator made one change at a time: it shifted or negated a comparison, swapped an arithmetic operator or `min`
and `max`, dropped an operand of `and` or `or`, dropped a negation, changed a constant, or deleted a statement. Each mutant ran in a
forked process, with the changed module supplied by an import hook.

`tests/protocol` was too slow to run for every mutant. The first row is therefore a random sample, against only its 41 fastest
tests, and understates what the whole directory and the fault search catch.

| Tests | Source | Mutants | Killed | Survived |
|---|---|---|---|---|
| The 41 fastest of `tests/protocol` | a4e2826 | 120 of 686 | 50 (42%) | 70 |
| `tests/ledger`, written before reading any survivor | 536cd4a | 712 | 604 (85%) | 108 |
| The same, with tests for survivors | 536cd4a | 712 | 654 (92%) | 58 |

| Module | Mutants | Survived at first | Survived at last |
|---|---|---|---|
| `ledger/holding.py` | 40 | 1 | 1 |
| `ledger/lineage.py` | 45 | 4 | 2 |
| `ledger/ledger.py` | 61 | 10 | 6 |
| `ledger/transitions.py` | 115 | 11 | 7 |
| `ledger/share_transitions.py` | 136 | 22 | 10 |
| `ledger/audit.py` | 98 | 25 | 6 |
| `protocol/transfers.py` | 217 | 35 | 26 |

Both ways to remove the clone tie-break, so that neither copy loses or both do, are killed.

## What the survivors showed

Nothing had tested the audit of an expired share or of an inherited inbox, what a leaver forfeits when it loses a fork, an
acknowledgment that arrives after its outbox has expired, or the end of a backoff. The test for inherited inboxes found a bug:
during two successive unfinished leaves, the audit reported a weight error of 1 for a correct swarm. That test now passes.

Most of the remaining survivors are equivalent (`<` for `<=` between values that differ), or change a tuning constant, a default
or only the work done. Some are real gaps: the age and the former holders of records in an estate, and an acknowledgment for an
archived outbox.
