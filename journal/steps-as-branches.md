# Training steps as branches of progress

## Problem

In 0.4 a step is an update, so a heal adds both sides' training and overshoots, a returning phone's old model pulls the average back, and
one heavy untrained join took perplexity from 131 to 4,158. [Training on labelled shares](training-on-labelled-shares.md) has the measurements of this design.

## Decision

Steps have a lane of their own. A step block adds `mass / divisor` to a branch of absolute trained values. Each branch has a version vector over
chains of blocks. A peer keeps all concurrent branches, serves their weighted average, and the owner's next block has all of them as parents.

## Options that lost

These were argued, not measured.

- **One branch on each peer, which only an owner merges.** A concurrent branch far from the owner must then be routed to it, and peers on the border
  must work out which one the owner lacks. With a set of branches, ordinary catching up delivers it, and the merge block has no payload.
- **Progress inside the account.** Each destroyed owner would leave a model behind, and a successor that has the account but not its steps could never extend it.
- **A chain for each owner.** The version vector would grow by 540 rows a day for each stripe. An owner instead passes its chain to its successor's run, so only
  a failover or a restart starts one. A restored disk is another run, and so cannot fork a chain.
- **Progress as a difference from the average of the joins,** with late joins turned into adoptions by their authors. A replaced seed starts without
  seeds, settles its own untrained model, and moves everyone when they return. So joined models have a lane of their own, and the first step block fixes their average for good.
- **Dividing each step by the weight that landed while it was trained.** It needs no knowledge of who is training, but 500 trainers that start at once and finish over 10 rounds
  then move the model by 1 + 1/2 + ... + 1/10 = 2.9 steps. Trainers instead tell the owner at each heartbeat that they are training.
- **A floor of half a cohort of mean weights.** Five lone trainers of a swarm of five would move the model twice as far as together. The floor pads only the absent
  trainers, so it vanishes when all are online.
- **Filling a slow trainer's batch with fast ones.** Seven fast trainers would wait ten rounds for it. The price is that 1 to 7 slow trainers in a swarm of 32 or more publish nothing.
- **A label for each step.** A phone that is killed each morning would leave a gap in the manifest each day. An upload instead starts at the author's last published label.

## Wrong guess

Steps that wait for a full batch were collected apart from those that do not. When 40 trainers started together, the six that had not yet heard of 32 trainers formed
a batch of their own and were exposed, and in a mixed fleet those with a budget would never have filled one.

## An author uploads no stale step

An author drops a stale step when it next makes an offer. An invitation for an earlier offer can arrive in the same batch of events as the blocks that make the step
stale, and requests are answered before offers are made. The step would then be in a sum and have a receipt with the scale 0. So `prepare_upload` applies the test
of staleness too, and refuses. A proxy in pairs keeps a step for only K/2 rounds, for the same reason.

## A step in only some stripes

A trainer that stops between the blocks of two stripes, and returns after K rounds, drops the rest of its step. No rule for that was found. These were argued, not built.

| Option | Problem |
|---|---|
| Publish the rest, however old | It breaks the promise of staleness. Other trainers have since made the same progress in those stripes, so it would count twice. |
| Take the published part back | That is another stale step, and others have trained on top of it. It also needs a full batch to stay hidden. |
| Commit all stripes together | Every block would wait for 8 owners, and for its slowest author. One silent owner would stop all stripes. |
| Give the whole step to a neighbor first | The neighbor could read it, and it doubles the upload. |

Only the third helps if the phone never returns. A partial step changes some coordinates by a fresh step and leaves the others, and its receipt shows the smaller scale.

## Variances in large tensors

Only a vector of up to 8,192 values without a negative one was rounded finely and upward. Extending that to every tensor without a negative value would cost 24 bits a value, and all
compression, for a matrix that starts as zeros or ones. So a larger tensor needs a name that the trainer also takes for a variance. With variances from 1 to 1e-30, one step that
shrinks them by 90% had made some negative in a vector of 9,000, in a matrix, and in a compressed matrix. Now all stay positive. No rounding helps a step that was computed on a larger variance than it meets;
a trainer repairs that when it loads the model.
