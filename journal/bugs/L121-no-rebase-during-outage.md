# L121: no rebase on peers with provisional mass

**Found by.** A language model's independent check of the clients.

**Symptom.** A killed phone returned during an outage of the seed, and pulled the first night's training from 10 to 7.5.

**Cause.** Such peers were no sources, since their mass would repeat the rebase of a peer that holds their weight.

**Fix.** They are sources. Until their mass is released, a peer rebases only the weight that it joined with.

**Test.** `tests/training/test_rebase_provisional.py`.

**Cost.** A defaulted field in each distance report. If that peer also holds other peers' weight and has missed ordinary training, that weight's pull is not cancelled.
