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

**After a restart, or a long silence.** Two earlier fixes forgot a sender after `departure_timeout_s`, and inferred the senders of a killed run
from its group. That missed an owner's members, and the coordinator of a peer that had yet to get its weight. Saving each sender would miss one that has not answered yet.
Now a silent sender stays expected, and every run that has connected and ended without a handover leaves its inbox open. A suspend passes on each such inbox,
and each inherited inbox, at any age. A copy of a disk has its earlier inboxes too, so they move with a liability that covers only their
shares (`transfer/movable_inboxes.py`). A leaver's model-sized liability stays, and such a partial one moves under a new key.

**A sender that has passed its outbox on** answered that it was idle. Only the expected incarnation's answer counts now. It includes the outboxes that it has passed on, and so does its `DepartureNotice`.

**A receiver that has been absent for `departure_timeout_s`.** Its outbox passes to a 0.4 successor too, newest first, up to one byte a parameter or 256 KiB.
The rest stays, and a test of that is expected to fail. No limit in bytes can cover all: nobody can tell an absence from an uninstall, so these outboxes
grow without bound. [H61](H61-suspend-resends-shares-of-departed-peers.md) measured suspends without a limit.
Also, a resumed peer answers a `ReleaseRequest` without the outboxes that it has passed on, so a doubt could end early.

**Test.** `tests/protocol/test_suspend_channels.py`. Its random scenario failed 66 of 240 runs before, and none after.
The reproduction on real processes passes 6 of 6 trials.

**Cost.** One round trip for each suspend, and two small messages before a partner's connection becomes idle. After a failure, up
to a quarter of a timeout, a second copy of the open shares, and an inbox that the successor keeps. A peer of release 0.3
never confirms, so a suspend among those always passes its inbox.

A run's first connection costs one sync, and the first suspend after a kill or `close` always passes inboxes. A peer that holds an inherited inbox needs a successor for its suspend, so these inboxes
collect on peers that never stop.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_a_suspend_keeps_no_upload_whose_owner_has_been_absent_for_the_departure_timeout` in `tests/protocol/test_suspend.py`.
