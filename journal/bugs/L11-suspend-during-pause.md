# L11: a suspend while another member was paused stranded updates

**Found by.** A CI run, traced by a language model.

**Symptom.** `suspend` returned while a member was paused for 4 s. The others held all weight, and were current at an error of
4e-2 until the suspended peer returned.

**Cause.** `suspend` kept both ends of its channels. Its outbox to the paused peer stayed on its disk. That peer, on waking,
committed publishes and parts of sums for the weight that it still counted, and only the suspended disk could credit them.

**Fix.** A peer tracks who may yet commit a share to it (`transfer/expected_senders.py`), and asks them after its withdrawal.
Unless all confirm and its own shares are acknowledged, it passes its inbox and open outboxes to a successor, as `leave` does
(`node/channel_handover.py`). A successor that suspends passes them on in turn. The records are those of release 0.3.

**Rejected.** Passing the inbox on every suspend: peers that never stop would keep one for each phone and night.

**After a restart.** A peer that restarts with weight expects the senders on its disk. Unless they confirm, its next suspend also passes
the recent inboxes of earlier incarnations. A copy of the disk has those too, so they move with a liability that covers only their
shares (`transfer/movable_inboxes.py`). The successor keeps that chain for 30 days, and passes it on with the inboxes.

**Still open.** A share waits for the suspended disk if its sender has been silent for `departure_timeout_s`, which has a test that is
expected to fail; or if it is for an earlier incarnation of a leaver, whose liability is model-sized.
Also, a resumed peer answers a `ReleaseRequest` without the outboxes that it has passed on, so a doubt could end early.

**Test.** `tests/protocol/test_suspend_channels.py`. Its random scenario failed 66 of 240 runs before, and none after.
The reproduction on real processes passes 6 of 6 trials.

**Cost.** One round trip for each suspend, and two small messages before a partner's connection becomes idle. After a failure, up
to a quarter of a timeout, a second copy of the open shares, and an inbox that the successor keeps. A peer of release 0.3
never confirms, so a suspend among those always passes its inbox.
