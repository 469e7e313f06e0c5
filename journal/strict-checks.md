# Checks that do not trust the product

## Problem

Real swarms drifted after most of their weight was killed, while every check passed. Several checks took their limit from
the behavior under test:

- Convergence compared a connected set with its own mass over its own weight, which includes a magnified remainder.
- A saturated link stopped the convergence and handover clocks, and a reported wait for weight extended them.
- Staleness read the peer's own counter.
- A handover that timed out during faults was never a failure.
- Same model compared magnitudes, so an update could count with the opposite sign.

## Decisions

Each count is for the protocol at the time that the check was written. Any change to the protocol reshuffles the seeds.

| Check | Choice | Result |
|---|---|---|
| `stability` | A bound around the settled average, with no term for what the connected peers hold | 23 of 142 mass kills failed (seeds 0 to 299). With remainders rounded for their holder's weight, 0 of 383 did (seeds 0 to 399, and 700000 to 700399). |
| Stability in `pushsum run` | The same bound on samples. Each machine measures from its own reference, and the checker subtracts that reference's error. | `mass-kill.toml` failed 3 of 3 runs with the old rounding, at errors of 0.005 to 0.015, and passes with the new. |
| Deadlines | 60 rounds, and 6 rounds of the slowest peer | 13 of seeds 700000 to 700399 failed: 11 lacked weight, and 2 had slow peers on full links. |
| `stale peer rate`, `stale share rate` | Markers in an added phase; the oracle's debits and credits | With both limits removed and the counter kept, 20 of the 24 seeds that had a heavy enough peer failed. Unmodified, 2 of 46 failed: a peer that restarted with no saved `mixed_at` was not limited. |
| `handover during faults` | The clock restarts whenever an injected fault starts or ends | 3 of seeds 0 to 299 failed. |
| `negative update` | Minus the update's peak coefficient | See below. |

`mass_kill` and `stale_return` run after a seed's other phases, with their own random streams. Eight peers of equal weight
cannot lose 90% and keep two survivors, so heavy peers join first.

## What did not work

- **A lower bound of 0** on a coefficient failed 23 of 800 seeds, down to -0.28. The three that were traced followed the join
  of heavy peers. A correction that is credited late subtracts a mean that its receiver no longer holds. The weaker bound
  accepts these; no change to the protocol was tried.
- **A flat deadline for all mass** contradicts Same model. In 3 of the 11 seeds that lacked weight, the target counted an update
  1.9 to 2.8 times, which no peer may serve before the departure timeout. So the pending mass of a peer that outweighs the
  connected set gets that timeout, once everything else has converged. The oracle's accounts decide that, not the peer's status.
- **Limiting every stale share** reported a withheld rounding remainder, with values of 1e-6. The check now skips a share
  whose values are within the target error.
- **Starting the stability check at the first settled round** was too early for a slow peer whose tensor had just shrunk.

## Limits

- A handover with slow peers has a deadline of 60 rounds, which outlasts the faults. Only the last phases check it.
- The exemption for a share to its own sender reads the share's scale, which the sender chooses.

## The remaining failures

At eb028f7, 44 of the 10,010 seeds from 900000 failed. None of them had guided a fix.

| Check | Seeds | Note |
|---|---|---|
| `convergence` | 900487 900881 901377 903056 904146 904288 905380 905837 906432 908287 | Not traced. |
| `handover during faults` | 900270 900677 901309 904576 906395 907865 908440 909937 | Not traced. |
| `published update` | 900740 902220 906030 906131 906471 906489 908416 | Not traced. See below. |
| `publication progress` | 902082 902207 902403 903805 905468 906141 908761 | Not traced. |
| `progress` | 901117 907003 909159 | Not traced. |
| `mass` | 901927 908087 | Both were errors of the oracle, and pass since it was corrected. |
| `stale share` | 903209 907534 | Not traced. |
| `current` | 905476 908672 | The peer took itself for the last one after another had left. Not traced further. |
| `stability` | 902630 | 1.05 times the limit, from pending mass that a survivor uploaded after a mass kill. |
| `handover progress` | 903727 | Not traced. |
| `stale share rate` | 909987 | Not traced. |

In earlier searches, nearly all late seeds had [saturated links](saturated-links.md), and the stale shares followed a wall clock that was set back, or reached a leaver.

The dominant-peer search failed 9 of seeds 0 to 1039 (97, 289, 533, 602, 697, 849, 919, 956, 1024), all with `published update` and none with `same model`.
In four of five that were traced, a member uploaded and restarted, and no part of the sum came back to it. Two of them held no weight. The update was
with its former owner's group, and gossip had not brought it to the member's new one.

In all seven `publication progress` seeds, the former owner had left and the member did not know its successor. Six pass since it takes the successor from its outbox.
After that fix, at 946bf34, 42 of the 10,000 seeds from 1000000 failed. None was traced.

| Check | Seeds |
|---|---|
| `convergence` | 1001924 1002112 1002437 1002912 1003086 1003235 1003912 1004704 1005227 1006216 1006881 1007696 1008907 |
| `published update` | 1001820 1002179 1002666 1002746 1002981 1003758 1004728 1005392 1007868 1009415 |
| `handover during faults` | 1001612 1003067 1004048 1006351 1007251 1008555 |
| `stale share` | 1001335 1002761 1004755 1009471 1009789 |
| `publication progress` | 1003432 1007703 1007984 |
| `handover progress` | 1007308 1007798 1009549 |
| `progress` | 1000111 |
| `negative update` | 1008949 |
