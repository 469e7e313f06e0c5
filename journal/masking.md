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
