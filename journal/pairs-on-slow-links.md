# Pairs: whole steps, slow links and bytes

This follows `pairs-on-labelled-shares.md`. All figures are from a 32-core machine with a load of 20 to 190, so CPU times are rough.

## A step counted in part

An epoch of steps ended once shares agreed within a quarter, and a lost half left any fraction. The branch then marked the whole
step as published. A test saw 89%, and a crash early in an epoch leaves less.

| Option | Why not |
|---|---|
| Settle only whole steps, and repeat the epoch otherwise | With 1,000 peers and 0.5% broken exchanges, nearly every epoch loses a half. |
| Authors top up their terms within the epoch | A dead author's part cannot be taken out again. |
| The author issues the rest as a new step | Two copies of a disk would each issue it. |
| **The branch's manifest keeps the parts, and the author offers the rest, as for updates** | Chosen. |

None of the other three was built. A block has the whole weight of each author, so that the parts add up to one step. A trainer waits
for its whole step, so an epoch of steps now runs to 2^-8. That costs about 12 more exchanges on slow links, by the rate of two a bit.

## The fault search

A seed takes about 10 s of CPU, and one in ten over 30 s. No run broke a safety check. These missed a deadline:

| Seed | Cause | Change |
|---|---|---|
| 2007 | A rest of 5e-7 at a proxy kept all later updates of its author out of the epochs. | Only the delegated labels stay out. |
| 35 | An epoch of rests ran on to `tolerance * width ** 2`, although an author waited for only the tolerance. | It ends at the tolerance. |
| 1006, 1030, 5002 | One relay, or only slow links, carry all exchanges. | None that stayed; see below. 1006 and 5002 still fail. |
| 1050 | A leave timed out. I did not trace it, or run it again. | A stopping author's entries go to the owner in a tree. |

**Tried and removed: trees on slow links.** The code is not in the history. An owner dropped an epoch that gained less than a bit in 2 or 3 rounds, and
used the default's tree for 60 rounds. Seeds 35, 1006 and 1030 then passed. But an owner cannot tell slow links from a loaded machine:
200 real processes converged in 34 rounds with 33 bytes a parameter, a third of what halving needs, and 20 processes dropped 4 of their 6
epochs. A baseline that silently becomes the default is none. It also missed 3 of 9 runs with 12M to 15M parameters, at least one because its epochs
ended as idle before they could fall behind.

## Time and bytes

| Change | Gain by itself |
|---|---|
| A peer requests a new call's chunks before it sends any | With halves of about one window, the directions ran in turn. On 20 real processes, an exchange fell from 1.1 rounds to 0.68. |
| Rests within the tolerance wait until the block has spread | Not measured alone. 200 simulated peers took 48 rounds and 650 MB before, and 45 and 503 MB after, with other chunk sizes. |
| Equal rows of a label are cached | By its format, a label falls from 72 bytes an entry to 8 once all have spread. |
| One contact in an invitation in swarms up to 32, and a cache of hosts' scopes | 10% fewer function calls in a simulation of 9 trainers. Its CPU time did not change measurably. |

My first fix for the idle direction requested chunks as soon as a call arrived. That only moved the wait to the other peer.

A half still has up to 22 bits a value, and nothing cheap lowers that. By estimate:

- Halves as coarse as 2^-8 of the shares' disagreement would save 40%. But a lost half takes its rounding error with it, which would leave
  about 1e-4 of the updates in the average for good, in place of 1e-6.
- Residues against the receiver's share would save under 15%, because shares differ wholly for the first half of an epoch.

The simulator is slow in pairs because of the rule itself. Ten peers need about 88 exchanges to settle three steps to 2^-8, each has six
messages, and the profile is flat: 8 ms an exchange, of which a third is in `pairs/` and the codec.
