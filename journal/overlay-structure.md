# The overlay's structure

## The problem

`Connections` did three jobs, called back into three other objects, and had fields that the mixer and the node assigned. The route to a peer was a stage,
a second dictionary for dials, two flags, and a relay chain that was only a use of the tunneling stage. Call sites scaled the timeout by literals, so
nobody could see which intervals must stay in order.

| | Before | After |
|---|---|---|
| Constructor callbacks in the overlay | 4 | 0 |
| Attributes of `Connections` | 22 | 17 |
| Lines of `connections.py` | 498 | 425 |
| A route | 4 stages, 2 flags, 3 timestamps | 9 states, 27 transitions, 3 roles, 1 flag, 1 timestamp |
| Intervals named in `Timeouts` | 0 | 28 |
| Lines of the overlay | 2157 | 2610 |

The overlay grew: the table, the events and the named intervals take more lines than what they replace.

## Decisions

**The Hello is a view, and the rest are events.** A Hello must be the first message of a connection, so an event that is handled later could let
`Addresses` pass it. `Connections` therefore owns the announced addresses and the load, and reads the rest from `Handshake`. A requested route, a failed address
and a prepared shuffle are events, which the node takes before each message and during each `advance`. They set no timer: a component requests a missing connection
in every `advance`, so a timer for the present would spin.

**One rule for a connection's timeout:** the failure timeout, plus the longest queue that a publish can cause at a relay, an owner or a slow member on its path.
Before, a slow member's time was added on top of the other two. Each queue keeps the size that was tuned for it. One unit for all three was considered and not tried:
in rounds, the allowance of a relay would halve with rounds of 1 s. A dial that has not reached its host has no path, and keeps its own cap.

**The token bucket holds no rate.** Signed settings change the round period in a running peer, so each call states the rate.

**What stays separate.** The limit on introductions is a sliding window, because a bucket admits twice its capacity within one window. Redelivery backs off by the
age of a failure, not by a count. The blocked addresses evict those that nobody has requested first, not the oldest.

## Checks

The split and the route table left the counters of 23 of 24 simulated seeds unchanged; the other was not traced. The events change the order of random draws, and so the runs.
After them, none of the 100 seeds from 700000 of the general fault search failed. The table also closed a gap: an introduction of the wrong kind, or with token 0 during a search,
used to open a connection, and is now ignored.
