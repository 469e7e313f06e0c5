# W344: new peers adopted a stale estimate after 24 rounds (partly open)

**Found by.** An independent tester (a language model). It is [W17](W17-stale-adoption.md) again, which 0.4 had fixed.

**Symptom.** Three new peers adopted from a seed that was cut off, and pulled the average from 0.8 to 0.5.

**Cause.** A stale member and a new peer searched for another member for only 24 rounds, and not at all in a trained swarm, whose plain updates an adoption dilutes too.
When the member did meet another, it vouched for its old estimate until its download had ended ([W343](W343-owner-current-by-its-own-heartbeats.md)).

**Fix.** The search lasts until the member has been alone for `departure_timeout_s`, as in 0.4, and the opening times out meanwhile. Only a swarm without plain updates is exempt once it has trained.

**Still open, and no fix is possible without giving up Progress.** Each of these runs is the same, message for message, as one in which the answer is right and required:

| Run | Cannot be told from |
|---|---|
| Two members reach only each other, and are current. | All others have been uninstalled, or sleep, as nine tenths of a fleet do. |
| A member has been cut off for longer than `departure_timeout_s`, and serves new peers. | The same. Refusing forever would end a swarm whose only other member was a test phone. |
| A sleeper learns from a dedicated seed that every member that it knew is revoked, and is current until it reaches a newer one. | It is the last member. |
| All seeds get empty disks while the phones sleep, and serve the initial model as current. | The first day of the swarm. Replace one seed at a time, or use dedicated seeds, which serve no estimate. |

**Check.** A tester (a language model) found no gap in the four pairs of runs: only a statement of the operator could tell replaced seeds from the first day.

**Test.** `test_new_peers_adopt_nothing_from_a_stale_seed_before_it_has_caught_up` in `tests/protocol/test_recency.py`. `tests/protocol/test_open_limits.py` has the first and the last open case.

**Cost.** If all other members of a swarm with plain updates, or without training, vanish without `suspend`, no new peer can adopt from K rounds until an hour later. A peer that joins without `adopt` ends that.
The fault search therefore adds a second member when a peer waits to adopt.
