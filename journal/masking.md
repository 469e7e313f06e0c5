# Masked uploads

## The problem

A stripe's owner received that stripe of each member's update. In `tests/protocol/test_privacy.py`, with real text and 160
planted words, an unmodified owner names the typist of over 90% of its group's words. Chance is 11%.

## Who removes the masks

These were compared on paper, and only the last was built.

| Option | Why not |
|---|---|
| A mask server, which gets each member's seed and gives the owner the sum of the masks | Every member needs a connection to a second peer for each stripe. With one reachable owner, that means punching or relaying. The server needs saved state, and its failure stalls a batch that nothing else is wrong with. |
| Pairwise masks between all members, with secret shares for dropouts (Bonawitz et al.) | 31 masks for each upload instead of 2, and more round trips. Dropouts are expected in about 1% of rounds. |
| **Pairwise masks on a ring, and a batch that is summed whole or not at all** | Chosen. It needs only the connections to the owner. No message gives a partial sum, so there are no two sums to subtract. |

The ring's costs: a dropout wastes the batch's bytes, and a batch takes as long as its slowest member. Slow members therefore
get a batch of their own, with just enough fast ones. Keys pass through the owner, so a modified owner can unmask alone. It
could with a mask server too, by refusing a batch that it has summed.

`cryptography` has no wheels for phones, so X25519 is transcribed from RFC 7748 and tested against that package. It takes
1.6 ms. Rings are ordered by peer id, so a member has few different neighbors.

## Where an upload is while its batch is open

| Option | Why not |
|---|---|
| The owner credits the masked bytes, and returns them if the batch fails | A rollback must give up what a disk resumed, and the owner cannot know that amount. |
| Masking only as a wire coding: a share that misses its batch is delivered plain | Every restart or change of an owner would expose a whole batch. |
| The share waits on the ordinary channel | It would block the publishes behind it, and two stripes of one owner could wait for each other. |
| **A channel for each stripe, on which a refusal refunds the sender** | Chosen. |

The masked bytes are sent once, in answer to one invitation. So an upload that is neither summed nor in an open batch can never be
summed, and a refusal needs no record. The owner logs one sum instead of 31 uploads. Outboxes, locating, archiving, estates and
generations work unchanged. A refund is a credit to the sender's own inbox, so a rollback treats it like any other.

A clone of the owner can refuse what the original has summed. The member keeps the share, as it does for any acknowledgment by
another incarnation, and reverses the refund when the original answers. If the original never does, that update can count twice.

## The model check

`tests/model/masking_model.py` found no violation in the design as built. Each of these variants fails it:

| Variant | Result |
|---|---|
| Abort without closing the connection of a missing upload | The upload arrives late, and the retry without one member reveals that member. |
| Refuse a complete batch, for example because a member is no longer counted | The same. The owner therefore aborts when the configuration changes, not when the last upload arrives. |
| Send the masked bytes again after a reconnection | The same. |
| Refuse while the batch is open, refund on a timeout, or forget the share after a clone's refusal | An update counts twice. |

An owner that crashes between reading the last upload and syncing the sum has had a sum that it then refuses. The crash erases it,
so only someone who records the process's memory gains from that.

## What the fault search found

The stock search has few batches, since its swarms are small and rarely update together: 399 in 600 seeds. A variant with 4 to 8
peers that all update in 70% of rounds has about 8 a seed, and a sixth of its uploads are refunded.

| Failure | Cause | Fix |
|---|---|---|
| Convergence | Pending mass grew between the offer and the invitation, was clipped, and was never offered again. | A stripe stays private until an upload leaves less than one step. |
| Settlement | A query has no shares, so it passed as a delivery of publishes and went through a relay that could not answer. | It takes the tunnel. |
| Settlement | A new generation emptied a share, which was then never refunded or dropped. | Any answer drops an empty share. |
| Handover progress | The remainder of an exposed upload waited for other members again. | An unmasked upload ends the stripe's privacy. |
| Convergence with slow peers | A clipped or dropped offer cost a slow peer its turn. | An open offer extends the turn. |

The oracle was wrong once: it took a sum that a crash had kept from the disk for a saved one.

Moving uploads to a later phase also exposed a magnification of 1.05 that needs no masks. A peer that had just released its weight
still counted it as its group's, and passed on part of a late publish.

## Bytes while training

A masked value costs the bits of the worst-case sum, even if it is zero. The candidates ran in an offline simulation that is not
kept: the 5M Gemline model, 32 authors, 10% slow, one round of staleness, 60 rounds, one seed, and the product's codec.

| Upload | MB up a round | MB down | Perplexity over FedAvg: round 10 | Round 60 |
|---|---|---|---|---|
| No masks | 0.36 | 1.03 | 1.034 | 1.017 |
| Rotated, about five levels: 7 bits | 4.47 | 1.08 | 1.032 | 1.017 |
| About three levels: 6 bits | 3.83 | 1.15 | 1.031 | 1.017 |
| Three batches of 10: 5 bits | 3.19 | 1.11 | 1.032 | 1.017 |
| 7 bits, each stripe in every second round | 2.24 | 0.55 | 1.079 | 1.023 |
| The same in every third | 1.49 | 0.37 | 2.19 | 1.032 |
| 7 bits, each segment at a rate proportional to the RMS of its updates | 1.86 | 0.46 | 1.042 | 1.019 |
| 7 bits, unless a segment's pending RMS is below 0.85 of its tensor's | 2.37 | 1.03 | 1.034 | 1.017 |
| **The same below 1.0** | 1.87 | 1.00 | 1.037 | 1.018 |

The three rows with fewer bytes down also left out the publishes of the stripes that they skipped. The product does not.

- **Deferral by RMS** was built, for whole stripes and with a threshold of 0.97. It needs no shared schedule, and never defers a
  tensor that lies on one stripe. Deferring single segments would publish the owner's own update alone on them. It applies only to
  training steps, because a deferred update counts as published, as a coarse one does.
- **Small batches** would show each word among 10 members instead of 31. If their members changed, a few occurrences would name its typist.
- **6 bits** leave a limit of 1 for every member of a group of 32, so the heaviest member sets the step. That cost nothing here, and is
  worth trying on weights that span more than this text's 50x.

On real peers (`examples/gemline/compare.py --no-alone`), the first version sent 3.73 MB a round. Its uploads averaged 10 bits a
value, since one member's first step or last remainder made the whole batch fine. The owner now makes such offers coarse while most
members stream, unless one is handing over. That gave 2.28 MB a round, and 3.8 MB an update instead of 5.3. Both runs were on overloaded
machines. Median perplexity over FedAvg's was 1.023 in the first, with 42 updates, and 1.036 in the second, with 36. A third run, of the
second version with less load, fitted 54 updates: 2.64 MB a round, 2.9 MB an update, and 1.024.

## Timing

With 128 simulated peers and 10% slow ones, the reference workload took 26.0 MB without masks and at first 38.7 MB with them. Batches
were summed after that round's gossip had ended in agreement, and slow members' waits left gaps in which owners published finely. Four
changes, not measured apart, gave 31.6 MB: gossip resumes after a sum, an offer keeps publishes coarse, a batch does not wait
for slow members, and offers wait one round instead of three unless enough members are training.

With 1,000 real peers and 5M parameters, the reference workload took 17.8 MB and 5.7 rounds, and no upload was exposed.

## CPU

At 32 peers, masks raise the CPU to 1e-3 from 1.0 to 1.4 s to 1.9 to 2.1 s; the target is 0.8 s. Alone on a core, a fine upload of 5M
values spends about 35 ms on the rotation for its offer, 65 ms on rotating and rounding, 60 ms on its logged form and 55 ms on masks,
against 40 ms for coding and decoding a plain one. The rest of the difference has not been profiled.

## Too few updates

A sum hides an update only among others. `small_batch_policy="hold"` never uploads into a smaller sum, but a lone update then never
mixes, and its peer cannot suspend or leave. The default therefore uploads after a bounded wait, and counts `exposed_uploads`.
