# Whole-group batches

**This protocol is modelled and not yet built.** Today's uploads work as [security](../docs/security.md#masked-uploads) describes.

Today an owner forms a batch from the members that offer an update. It therefore knows who updated, and a member with too few
companions goes up unmasked. In the planned protocol, every member takes part in every batch, with zeros if it has nothing:

| Phase | Each member sends, masked | The owner, from the sum |
|---|---|---|
| Header | Sums of squares and flags | Skips the stripe, or picks the step |
| Pilot | 1/128 of its integers | Picks a modulus of seven deviations |
| Body | The rest, a repair table and a checksum | Saves the sum, or requests a retry |
| Retry | The same integers, with the worst-case modulus | Saves the sum |

A timeout aborts the batch, and its uploads are refunded. Only the coordinator removes a member.

## What the model shows

`tests/model/group_batch_model.py` lets any request arrive late or never, and the owner abort or crash at any time. The owner
reads every message that was ever sent, also after an abort. Each mask is an unknown, and a member is isolated if its input is a
linear combination of the messages. Members are counted without the owner.

| Members | Batches | Membership | States | Conservation, exactly once | No member is isolated |
|---|---|---|---|---|---|
| 3 | 2 | Stable | 35,047 | Hold | Holds |
| 4 | 1 | One removal, which each peer learns at any time | 36,210 | Hold | Not checked |
| 2 | 2 | The same | 37,171 | Hold | Not checked |
| 3 | 2 | The same | 373,785 | Hold; too slow for the test suite | **Fails** |

The search for 4 members and 2 batches was stopped unfinished.

**A removal after an abort isolates the removed member.** The owner has the sum of a completed phase, and then the same sum
without one member. The shortest counterexample needs only headers. The same subtraction gives the pilot of a member that
crashes after it, and whatever a failed body revealed. This is worse than a comparison of two rounds across a leave, because
refunded inputs do not change. One crash of a phone causes it. Refusing late messages does not help, since the phase was complete.
No remedy is modelled. At the least, an owner must erase the partial sums of an aborted batch and never log them.

## Rules for an implementation

The checker finds each planted defect: `pytest tests/model/test_group_batch_model.py`.

| Rule | Defect | Violation |
|---|---|---|
| The roster is the coordinator's configuration. An owner never omits a silent member. | `OWNER_SHRINKS_BATCH` | Privacy |
| A member with an upload in doubt settles it before it answers. The owner would know that its zeros are zeros. | `SEND_ZEROS_IN_DOUBT` | Privacy |
| Each phase has its own masks, the retry too, and is answered once. | `REUSE_MASKS_IN_RETRY` | Mask reuse |
| A batch id is never used again, also after an abort or a restart. | `REUSE_BATCH_ID` | Mask reuse |
| Body and retry send the integers that were committed at the pilot. A later update waits. | `ROUND_AGAIN_IN_RETRY` | Exactly once |
| A member syncs that commit before it sends the integers. | `SEND_BEFORE_SYNC` | Exactly once |
| Only the owner's refusal refunds an upload, never a member's timeout. | `REFUND_ON_TIMEOUT` | Exactly once |
| A failed checksum is no refusal. The batch stays open through the retry. | `REFUSE_BEFORE_RETRY` | Exactly once |
| Each request names its configuration, and a member with another one does not answer. | `IGNORE_CONFIGURATION` | Conservation |
| The owner syncs the sum before it announces it. | `ANNOUNCE_BEFORE_SYNC` | Conservation |

## Not modelled

Liveness, timing, joins, two coordinators, collusion, a checksum that misses a wrap, and what the content of a sum reveals.
Changes of owner and old copies of its disk are checked only for today's protocol, in `tests/model/masking_model.py`.
