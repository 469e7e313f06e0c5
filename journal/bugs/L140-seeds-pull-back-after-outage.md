# L140: seeds pulled back the training from their outage

**Found by.** A language model's independent check of the rebase.

**Symptom.** With outages of the seeds, 3 of 4 schedules lost training. In one, two nights fell from 10 to 1.3.

**Cause.** Seeds hold the weight of suspended phones, but only a trainer's peer rebased. And only a stale peer did: two seeds
made each other current, and new phones adopted their model. The gap then counted as a pull, which disabled the rebases of killed phones.

**Fix.** Once a trainer has saved an update, all peers rebase by default, unless their application has saved updates without one. A peer that is not stale does too, if it has seen no training for
K rounds and a partner reports training from before that time, or from before its return. The report is the first message on a connection,
and a peer that has rebased sends it to all partners. So each moves its own weight before it mixes with the newer model.

In pairs, a step's distance now includes its magnification, which had limited rebases.

A language model's check broke a first version. A seed that had adopted erased the training from before that, so a seed now protects its
progress since the initial model. Under `hold`, its rebase blocked its `leave`, so it does not rebase there.

**Open in 0.4.** Seeds still pull back if any of the training was provisional ([L121](L121-no-rebase-during-outage.md)). So one of the three schedules
still fails: a night fell from 10 to 7.6. In groups, seed 25 of the search keeps a quarter of its last night, as it did before this fix, and seed 22
kept half on one build. Their cause is not traced.

*Rejected.* One returning phone could save the difference for the whole group, but two that return together would both do so.

**Test.** `tests/training/test_rebase_outage.py`. `tests/training/outage_search.py` runs seeded nights with outages.

**Cost.** Seeds save updates of their own, and keep the blobs of a trainer's peer and of up to 7 rebases. A peer that rebases while it is not stale
reconnects to its partners. Phones that train on the outdated model before the newer one returns
are averaged with it, as after a partition.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See `test_outages_over_several_nights_lose_no_training`
in `tests/training/test_nights.py`.
