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
