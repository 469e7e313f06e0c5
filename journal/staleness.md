# Measuring age without a wall clock

## Problem

A share over K rounds old must be limited. A phone that was off for a week has run for no rounds, and its wall clock may
be hours wrong or jump back.

## Options

None of these was timed; each loser fails a case that the promise names.

| Option | Fails when |
|---|---|
| Wall-clock time of the last mix | Clocks differ or jump. |
| Own running rounds since the last mix | The peer was switched off, which is the common case. |
| A count of mixes, compared between peers | Slow peers and small partitions fall behind for good. |
| **A swarm clock: monotonic time that jumps forward to any partner's** | Chosen. Two swarms that started separately merge, and the younger is stale once, which is harmless. |

A swarm that restarts as a whole resumes its saved clock, so nobody is stale. The same clock later aligned the epochs of
[groups](group-mixing.md).

## Decisions

- Age is relative to the partners' last mix, not to the clock. Otherwise peers that paused together would limit each
  other.
- One pull does not make a stale peer fresh, since its own old mass still dominates a heavy peer. Each pull halves its
  age, starting between 3 K and 8 K, so catching up takes two to four pulls. Without the lower bound, a peer just past K
  pulled once and then pushed half of its mostly old mass, with no counter showing it.
- A share to a stale or weightless receiver is coded 16 times more finely. The step follows the distance between the two,
  and the rounding error stays with the donor, so a coarse step would put the old estimate's error into a current peer.
- A share that ages while it is staged is held and released in installments, by the mechanism that pays debts. The
  simulator found 225 such vectors on one peer, so they are now merged into one.
