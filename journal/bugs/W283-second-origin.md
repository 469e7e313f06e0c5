# W283: new phones trained their own model into that of a sleeping swarm (fixed, except for equal initial models)

**Found by.** A language model's independent check on real processes.

**Symptom.** Three phones trained to 10 and suspended. Two new ones joined with a model of -50 through the seeds, and saved steps. After the others woke, all held -19.9.

**Cause.** The new phones opened a first branch from their own model. Branches merged by step weight, whether or not they had one origin.

**First fix.** A seed saves that the swarm has trained. An owner that hears so opens no first branch. That failed if every seed had been emptied.

## The rule

A branch records its *origin*, the model from which it started. Branches with incompatible origins are never averaged. One replaces the other,
whose receipts then have the scale 0. That is decided between two peers, so it needs no seed and no view.

These options were argued, not measured. Two sets that have never met are symmetric, so every choice can discard the set that the operator would have kept.

| Which origin stays | Problem |
|---|---|
| More step weight | One heavy newcomer erases all training. |
| More blocks | Two phones write as many blocks in an hour as 20,000. |
| More steps | Two sides that have trained equally long tie, and each stripe may choose another. |
| The older | One trial on a developer's phone, or one wrong clock, erases all training. |
| **The older, unless the younger has over twice its steps** | Chosen. No weight matters, and the loser has at most twice the winner's steps. |

The age is the least label in the first block. Labels are wall times, and unlike an owner's clock they are equal in all stripes.

| When origins are compatible | Problem |
|---|---|
| Equal digests | Joins are rounded, so a partition around the first step would erase one side's training although all phones had one model. |
| A common join | A restored, untrained member would make any newcomer's model compatible. |
| **16 random projections agree within 2%** | Chosen. Rounding gives about 0.1%, and two initializations about 140%. |

## Steps on the discarded model

The merge alone was not enough: a step that was trained on the loser must not be added to the winner. Removing any one of these parts fails a test in `tests/protocol/test_origins.py`.

| Where the step is | What drops it |
|---|---|
| In the author's log | The record that changes the origin marks it, and it is dropped like a stale step. Before a first branch, the origin is the model that the peer serves. |
| In an offer of a peer that lacks the winner | Offers and collections name their origin. |
| In an open collection | The owner cancels it. |
| In a trainer's model or checkpoint | The trainer follows `Status.origin_change_count`, as it follows a generation. |

A receipt is computed from the labels of the present branch when it is read. So it is right again if a recent copy of the loser returns, and wins.

## Wrong guesses

- **The seeds' guard can go.** Newcomers usually have the swarm's own initial model, since the app ships it. Without the guard, five steps of 0 beside five steps from 1 to 6 gave 3.5.
  It stays for that case.
- **A step is rarely discarded in one stripe and dropped in another.** That is the usual end of the last step before a heal. Its receipt first kept half of its scale.

## One comparison for the whole model

An independent tester (a language model) pointed out that each stripe compared only its own values. Two sides with the same pretrained layers and different random heads were averaged in some stripes,
and one was discarded in the others. The first block with steps now records the sketch of every stripe, and origins are compatible only if all of those are. That costs 1 kB in a branch's header.
See `test_sides_whose_origins_differ_in_one_stripe_are_averaged_in_none`.

## One verdict for the whole model

At first, each stripe's merge kept one origin. The stripes differed if the younger side had about twice the older one's steps, or if the winner had no branch in some stripe ([W790](W790-origin-in-one-stripe.md)).
Any rule that lets a stripe give up a branch by itself has such a boundary, since it cannot know that the winner's other stripes exist.

**Now a peer gives up its branches only for a whole model, and all at once.** A request to a neighbor with an unknown chain in any stripe carries a *claim*: each stripe's origin, the age, and the least step count.
If the two claims conflict in any stripe, the peers exchange no steps. The one that is outranked gets the other's branches of all stripes in one reply, and installs them in one batch of records.
A winner first opens a branch from its joined models in each stripe that has not trained. Claims rank first by the most stripes that have one author's steps, so a mixture of two origins loses to either.

| Rejected, by argument | Problem |
|---|---|
| Stripe 0's merge decides, and the others follow | Its owner cannot tell a stripe that is on its way from one that no disk has. A timeout would erase a swarm's training. |
| Every stripe keeps the loser until the verdict is certain | It never is, since a recent copy can return. One trial would double every newcomer's download. |
| An origin whose stripes agree on their `model_sketch` wins | Joins during the first step make those differ in plain use, so a trial could outrank a fleet. |
| The opener of a first branch opens all stripes | It may lack the joins of the others. |

**Wrong guess: conflicts come only from sides that have never met.** In the fault search, most came from one swarm: a first block did not spread, a join moved that stripe, and the next owner opened another branch.
The two had other stripes in common, so a verdict left steps in only those. A stripe's first block now inherits the `model_sketch` of one that has already trained, if its accounts have the join of that one's first author.
A newcomer with another network lacks that join. An author also publishes a step in every stripe if any counts it, whatever its origin.

**Cost.** A claim has 2 to 5 kB, and is sent after a failover and after an absence, until the new chain is known. An outranked peer holds a second whole model during its download.
The winner asks again every 4 rounds while its neighbor has not switched. After a change of origin, a dropped step leaves a gap in its author's labels, which costs a row in the manifest.
Among three origins, the steps of the most trained one decide which may win ([H991](H991-three-origins-replace-each-other.md)).

## Still open

- If no seed knows of the training and the newcomers have the same initial model, nothing distinguishes them from a side of a partition at the start. They count by their step weight.
  No rule can tell them apart: the same headers and messages arise if two sets start apart with one initial model, and then the promise is that average.
- The losing side's final steps are dropped. They are deltas on another network, whose units are in another order, so neither adding nor averaging them keeps what they have learned.
  Refusing to merge would keep both models, but connected peers would then never agree. A digest of the initial model in the credentials could prevent the second origin instead; that was not tried.
- `submit_update` checks the age and the generation of its `base`, but not its origin. A caller other than a trainer must watch `Status.origin_change_count`.
- A model from an upgrade has no known origin, and is averaged with any other. Release 0.4 has not recorded it, so the same directory arises from training on either of two initial models.

**Test.** `tests/protocol/test_origins.py`, and `test_new_phones_do_not_train_their_own_model_into_that_of_a_sleeping_swarm`.

**Check.** A tester (a language model) found by reasoning that the arguments hold for equal initial models, for a model from 0.4, and for the losing steps once two origins exist, which leaves the untried digest that would prevent a second origin.
