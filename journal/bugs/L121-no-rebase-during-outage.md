# L121: no rebase on peers with provisional mass

**Found by.** A language model's independent check of the clients.

**Symptom.** A killed phone returned during an outage of the seed, and pulled the first night's training from 10 to 7.5.

**Cause.** Such peers were no sources, since their mass would repeat the rebase of a peer that holds their weight.

**Fix.** They are sources. By the length of the provisional training, a peer rebases only the weight that it joined with.

A language model's check broke a first version. That scaled ordinary training too (26 fell to 6.5), and gossiped whether the mass had been released,
which no one peer knows (20 became 32).

**Test.** `tests/training/test_rebase_provisional.py`.

**Second fix.** Weight for which nobody kept provisional mass still pulled that training back, and a mix of both kinds of training was
shortened in the wrong direction. A peer now rebases all its weight, which is idempotent, and reports the provisional distance that it has covered.
Each peer cancels its provisional mass up to there. See `tests/training/test_rebase_outage.py`.

**Cost.** The mass is cancelled as a whole. If a second holder does not rebase, as after an absence of under K rounds, it pulls that training back.
Beside 0.3 peers or one with rebases disabled, the first rule applies.
