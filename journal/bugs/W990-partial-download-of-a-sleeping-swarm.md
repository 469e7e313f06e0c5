# W990: new peers with only some stripes of a sleeping swarm replaced the others (fixed with dedicated seeds)

**Found by.** A tester (a language model) that checked the fixes of [W911](W911-joins-while-the-swarm-sleeps.md) and [W790](W790-origin-in-one-stripe.md), on real processes with default settings.

**Symptom.** A trained swarm stopped while two new peers on slow links had 1 or 2 of its 8 stripes. They became current, with their own initial model in the other stripes.
After the swarm returned, its final plain update counted half in those. If the new peers had saved over twice its steps meanwhile, their mixed model replaced the trained one on every peer.

**Cause.** A branch in any stripe ended the wait for the trained model in all.

**Fix.** Each stripe waits until it has a branch. A peer tells a seed that the swarm has trained only if it has a branch in every stripe, so that each awaited one has existed.

**Test.** `test_new_phones_with_one_stripe_of_a_sleeping_swarm_wait_for_the_other` in `tests/protocol/test_seeds.py`.

**Cost.** Such peers are not current until a peer with the other stripes returns. If every copy of one stripe is destroyed, new peers wait until the seeds are emptied, or a generation is published.
