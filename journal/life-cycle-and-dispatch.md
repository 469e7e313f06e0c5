# The life cycle, the mixer's interface and message ranges

## The problem

A peer's phase was derived from four values in three objects: a stage, a goal, `is_joining` and the presence of a mixer. The
handover took three callbacks and assigned fields of the mixer and its formation, so no second algorithm could replace the group
mixer. Handlers were listed in `PeerCore` and twice in the node. Ranges were a separate list, which found some fields by name.

## The life cycle

| Option | Outcome |
|---|---|
| One state for each public phase, plus "closing" | Not built. Closing would need a goal beside it, and a cancelled handover would have to ask whether a mixer exists. |
| Goal times progress: 15 states, 10 events | Chosen. It is a regular grid, and the state alone says whether there is a mixer. |
| A null mixer, to remove the tests for `None` | Not built: about 20 empty methods. The tests that remain only guard calls. |

The handover returns one of four events instead of calling back. Runs of 24 seeds had the same counters before and after, both
for this step and for the interface.

Writing out the table exposed one fault. `leave` on a peer that had just withdrawn for its budget kept that withdrawal, so its
successor got the rounding remainder without the blinding noise. That transition now returns to the frozen column.

## The mixer's interface

`mixing/interface.py` is all that the node knows of a mixer. A handover is `drain` until nothing blocks, and then `withdraw`. The
waits for publishes, stripes and owners are specific to groups, and moved to `mixing/member/drain.py`. Each mixer lists its own
handlers, and `node/dispatch.py` all others.

## Ranges

A range is an annotation on its field, and a rule between fields is the dataclass's `check_invariants`. They are compiled once
into functions that visit only constrained fields. Checking inside the serializer would save a pass, but it does not know the
stripe count, and it also reads stored data, which must not be refused.

The old and new checks ran on the 13,643 messages of four simulated runs, alternately, in microseconds a message:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The list, with `getattr` and `match` | 2.29 | 2.17 | 1.94 |
| Compiled annotations | 1.87 | 1.66 | 1.53 |

On 22,826 mutations of one field, in 33 types of message, both refused the same 4,317.

One thing was lost: a new field no longer gets a range just from its name. The first such field, a keepalive's `load`, was
declared as a plain `int`, and the test of extreme fields found the overflow.
