# L121: no rebase on peers with provisional mass

**Found by.** A language model's independent check of the clients.

**Symptom.** A killed phone returned during an outage of the seed, and pulled the first night's training from 10 to 7.5.

**Cause.** Such peers were no sources, since their mass would repeat the rebase of a peer that holds their weight.

**Fix.** They are sources. By the length of the provisional training, a peer rebases only the weight that it joined with.

A language model's check broke a first version. That scaled ordinary training too (26 fell to 6.5), and gossiped whether the mass had been released,
which no one peer knows (20 became 32).

**Test.** `tests/training/test_rebase_provisional.py`.

**Cost.** If that peer holds other peers' weight for which nobody keeps provisional mass, that weight pulls the provisional training back.

**A failed attempt.** Holders rebased all their weight, and reported that, upon which peers cancelled their provisional mass. But not every
holder rebases. A language model's check cut off four seeds, of which up to three then did not, and 10 fell to between 4.4 and 8.7 for good. It was undone.
`test_seeds_rebase_on_ordinary_and_provisional_training_together` is expected to fail.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See `test_returning_seeds_do_not_pull_the_model_back`
in `tests/training/test_seed_outages.py`.
