# L45: no rebase on training by peers of release 0.3

**Found by.** A language model's independent check of the trainer's fixes.

**Symptom.** An upgraded phone returned after only a 0.3 phone had trained. The estimate fell from 10 to 5, where 0.3
kept 8.4 of 9.5.

**Cause.** A rebase needs a lead in training distance, which only updates of upgraded peers create.

**Fix.** Peers gossip the last round in which they had a 0.3 partner or ran 0.3. A stale peer that last mixed before it
copies one current estimate, from a 0.3 peer too, and rebases on all of the difference that dilution cannot explain
([L8](L8-oldest-phone-first.md)).

**Test.** `tests/training/test_rebase_upgrade.py`.

**Cost.** A feature bit. Beside 0.3 peers, each long absence costs a download even if nobody trained, and reports flow
in every round.

**Open.** A new trainer on a 0.3 `pushsum peer` process gets no rebase. A pull back beyond the estimate that a peer
adopted looks like training, as it did in 0.3.

**Open, and caused by this fix.** If an outdated 0.3 phone returns first, upgraded phones that had adopted the model rebase on its estimate: 10 fell
to 2.5 for 7.5. That rebase has no length limit, and protects only the training since the adoption. Release 0.3 loses this training too (L8). There is no test yet.
