# Witnesses

## Problem

A restored snapshot looks like a crash, so a restarted owner waits for witnesses before it uses its accounts. Meanwhile the swarm opens another. The wait ended only with most of the weight, a confirmed witness, or
360 rounds of one run, and so never for phones that run for minutes while most others sleep ([H360](bugs/H360-short-runs-accumulate-accounts.md)).

## What is possible

A snapshot behind a partition and a phone in a sleeping fleet have the same disk and see the same messages. The second must absorb its accounts, so the first will too. A rule can only make that take long, and happen seldom.

## Options

Only the last was built.

| Option | Result |
|---|---|
| No wait | Two restored seeds fork at once. |
| A saved deadline of 360 rounds, which starts anew after each confirmation | Accounts pile up for 360 rounds, again and again: 18 for runs of 20 rounds. Every phone needs two nights for each account. |
| A count of runs | A restored host in a crash loop passes it within seconds. |
| Most of the weight that was online in the last run | Random wake slots never have that. |
| **A saved deadline that only a real confirmation clears** | Chosen. |

## Design

The first run that meets a witness without being confirmed saves the local time, and its youngest account. Downtime counts, so a phone passes the 360 rounds by its next night. It is then *overdue*: it has not seen most of the weight for that long,
so waiting is useless, and any witness suffices after 1.5 rounds. It stays overdue until it is confirmed. Its witnesses become overdue too, since most phones of a fleet with churn have too few runs for their own deadline.
Where hosts keep running, they confirm the phones, and nobody is overdue.

Accounts that are opened during the wait are used without it. Only a snapshot from within the wait has them, and that is overdue anyway if it is restored an hour later.
