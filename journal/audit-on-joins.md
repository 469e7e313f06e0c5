# The weight audit on the map of joins

## Problem

Release 0.4 moved weight between disks, and its audit added up each disk's record of its exchanges. On labelled shares weight never
moves, and every peer replicates a map of joins. The first audit read live weight from each peer's own word and departed weight from
the map. That had two faults, both found by reading it:

1. It could hardly fail. Estimates divide by the weight in the accounts, which it never read, so a join that was added twice passed.
2. Every report carried the whole map. With 20,000 joins a report is 432,205 bytes, so two passes over 20,000 peers would download
   17 GB, and keep 400 million map entries a pass.

## Checking the accounts

| Option | Result |
|---|---|
| Require each stripe's weight to equal the joined weight | Not built: it is false while any join is unpublished, which is normal. |
| Require it to equal the weights of the manifest's authors | Not built: a copy's new id has no join, and a later generation takes its weight from the map. |
| Refuse more weight than has joined, and report the divisor | Chosen. |

A block can reach a peer before the join that it contains, so a report lists the authors that its map lacks. An excess is a mismatch only
if the audit knows all of them. A copy that has since been destroyed, or a directory converted from release 0.4, whose entries have ids of
their own, therefore disables that check for the rest of the generation.
Missing weight is never a mismatch: it shows as an `averaged_weight` that stays below `joined_weight`.

## The size of a report

| Option | Result |
|---|---|
| Only the first few peers send their maps | Not built: a join that only a later peer knows would look like excess weight. |
| A request lists the digests of the maps that the auditor has | Chosen. A report with a known map, and no contacts, is 114 bytes. |

Reports with equal digests share one map in memory, and the audit adds each distinct map once. On 20,000 synthetic reports with one map,
`compute_audit` took 0.1 s. No audit of that many real peers has run.
