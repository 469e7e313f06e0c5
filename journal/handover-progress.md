# Handovers that finish in time

## Phones that unplug together

With no fault, 12 to 50% of `suspend` calls timed out when 58 of 64 real peers unplugged within a few rounds. The timeout was two
rounds, as with the defaults.

The simulator reproduces it: 64 peers, 4 of them public, 2,400 parameters in 2 stripes, 4 s rounds. Each of 58 peers saves three
updates a round apart and then suspends. Their starts are spread over 0, 1, 3 or 6 rounds, by seed. `tests/protocol/test_handover.py`
has the scenario. A trace of each slow call showed that any missed publish costs a whole round, and that a handover can afford none.

| Why a publish was missed | Change |
|---|---|
| A small batch waited two rounds for more updates, and started over with each new owner. An aborted batch was repeated a round later. | A handover's offer names its `due_round`. From that round's batch on, the owner closes the queue after 0.1 round, at any phase. |
| An owner gave up its stripes as soon as it began to suspend, often just before a publish. | It keeps them until its own updates are published, and releases them early in a round. This replaces the rule that leavers own stripes if they are a majority. |
| The shrinking group merged, and a rebased member needs another publish before it can send weight. | A current group that can take the weight postpones a merge for two rounds after a member begins to hand over. |
| Released weight was spread over members that were about to upload. They declined their invitations, which aborted the batch for all. | A draining member gets no surplus, and a change of weight no longer declines an invitation. |
| Weight waited for one more configuration. | A member sends it as soon as its updates are published. |

| Version | Seeds | Calls over two rounds |
|---|---|---|
| Before | 0 to 7 | 204 of 464 |
| `due_round` alone | 0 to 7 | 17 of 464 |
| `due_round`, and invitations accepted after a change of weight | 0 to 7 | 36 of 464 |
| `due_round` alone | 0 to 15 | 32 of 928 |
| `due_round`, and owners keep stripes | 0 to 15 | 47 of 928 |
| `due_round`, and merges postponed | 0 to 31 | 32 of 1,856 |
| `due_round`, owners keep stripes, and merges postponed | 8 to 31 | 18 of 1,392 |
| All changes | 0 to 31 | 2 of 1,856 |
| Before, on new seeds | 100 to 115 | 455 of 928; median 1.99 rounds, maximum 7.06 |
| All changes, on new seeds | 100 to 115 | 0 of 928; median 1.00, maximum 1.88 |
| All changes, 10 s rounds and 8 stripes | 100 to 107 | 0 of 464; median 0.74, maximum 1.70 |

Two changes gained nothing alone, and were kept because the traces of the remaining calls showed their causes. The release phase, the
surplus and the early weight were not measured separately. The two slow calls are of one seed. In the slower, which took 2.26 rounds,
a stripe changed owner right at the publish. On real peers, 58 of 58 calls finished in each of two runs.

The cost is privacy: in this scenario, uploads in a batch below `min_aggregation_count` rose from 4.6% to 9.2%. A wait of two rounds for
more updates cannot fit into a timeout of two. `small_batch_policy=hold` is unchanged.

Rejected without a build: letting `suspend` return at a deadline with its updates still on the disk. It would end every timeout, but an
uninstall would then lose updates that `suspend` promises to publish.

## Handovers on saturated links

The search's remaining `handover during faults` failures that were traced all had a model that takes half a round on a link: 9 in seeds
720000 to 724999, of which only those with such links were run. One publish to the group then takes up to three rounds. Reports
and configurations queue behind it, so members time out, merge and split. A peer that joins such a group needs a sync, an upload, a publish
and a configuration in sequence, which can exceed six rounds.

Three rules were tried on seeds 720000 to 722299, of which about 134 have a handover on such links. None removed the tail, so none was kept.

| Rule | Seeds with a handover over 4, 5 and 6 rounds |
|---|---|
| None | 10, 6, 2 |
| During a handover, an owner waits for the acknowledgments of its last publish | 7, 5, 2 |
| That, and it skips up to two publishes while weight is released | 9, 3, 1 |
| The first, and weight waits 0.3 round for equal digests instead of 1.5 | 7, 5, 2 |

## Stale mass that entered at once

| Check | Cause | Change |
|---|---|---|
| `stale peer rate` | The time of the last mix was saved at the peer's next round, without a sync. A new or slow peer that stopped before then returned as one that had never mixed. All five traced seeds had this cause. | The first mix is saved at once. |
| `stale share rate` | A withheld update skipped the limit when its weight returned. | It is halved like any other share. |
| None; found by the test of the previous row | The other half was redelivered at the retry interval, so the whole share entered within a round. | It is redelivered after one round. |
