# An oracle of true coefficients

## Problem

The oracle of release 0.4 kept its own account of every disk, share, debt and provisional weight. It needed 20 exemptions,
most of which restated a mechanism, and its target left out whatever those accounts placed on a destroyed disk. So it
passed runs in which other peers' updates had the wrong size against their receipts.

## Options

| Option | Result |
|---|---|
| Compare each mass with its manifest | Not built. It trusts the labels, and a wrong label is one of the bugs to find. |
| Compare estimates with the receipts' average | Kept for runs without markers. It says nothing before convergence, and has no target once a disk is destroyed. |
| A marker for each contribution in each stripe | Chosen. It reads every coefficient of every estimate. Reading and checking took 5% of a profile of 8 seeds. |

An estimate shows only `coefficient * weight / divisor`. The joins' markers give the divisor. An adopter's join has no
marker of its own, so a reading tries each subset of the adoptions. In a later generation or a trained swarm the updates
give the divisor. A join in a trained swarm adopts a value that no receipt shows, and only bounds remain.

## Wrong guesses

- **An update never counts without its author's join.** It does, whenever a replica has one account and not yet another.
  That is harmless unless the author's weight exceeds the divisor, which is now the check.
- **Scaling payload sizes is enough to model a large model.** With a scale of 6,000, one inline payload blocked its
  connection for tens of seconds, and so did a download window of 512 KB. Heartbeats arrived 100 s late, and 4 of 160
  seeds missed their deadline. Chunk size, inline limit and window now shrink by the same factor (`scaling.py`).
- **Updates of zeros can fill a held batch.** They hide nothing, and the engine knows that for each tensor.
- **A final update survives any one destroyed disk.** Not if the only other disk has left before. The check allows a loss
  once two copies are gone, and separately requires that a leaver does not take the last one.

## What it found in the engine

| Bug | Seeds |
|---|---|
| An original never published its unsealed updates after a copy of its disk had published a prefix of them. | 5 of 700 |
| An owner added an update before it had the account with the author's join, which magnified it up to 7.1 times. | 2 of about 570 |
| With `hold`, one entry in doubt made everyone's batch tentative for good. | 1 of 700 |
| With `hold`, authors offered only their oldest, sparse entry, and no batch ever filled. | 1 of 700 |
| After an unnoticed restore, a forked account replaced the true one without a report. | 1 of 700 |
| An isolated owner stayed current beyond K rounds while its timeouts backed off. | 1 of 700 |

## The models

The exhaustive models of channels, groups, recovery and refunded masked uploads described code that is gone. The account
model replaces them, and drives the real `AccountSet`. Of 60 seeds, its mutants fail on these many:

| Mutant | Seeds |
|---|---|
| A silent owner is replaced | 49 |
| The slot is not saved | 42 |
| A retry goes into the final sum; there is no retry in doubt | 41 each |
| Aggregators ignore manifests | 33 |
| A transfer is not saved first | 3 |
| A leaver has no successor; a copy keeps its id; a copy doubts nothing | 1 each |
| The owner ignores the slot's last height | 0, and 4 of the next 640 |
