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

**Later finds,** both fixed.

| Cause | Fix | Cost |
|---|---|---|
| This fix's rebase had no length limit, and protected only the training since an adoption. If an outdated 0.3 phone returned first, adopters rebased on it: 10 fell to 3.1, for 7.5. | A peer saves its application's initial model, also on a directory that adopted earlier. A rebase omits a return toward it. | A rounded blob, which is empty if the two are equal. |
| A new trainer on a 0.3 `pushsum peer` process got no rebase. | The trainer saves it, by the same rule (`training/legacy_rebase.py`). | Two more copies of the model in that trainer. |

An application that opens its peer with a trained model, or with none, gives no direction in which to recognize an older estimate
of a 0.3 peer. Release 0.3 counts no distance, so that estimate is the same as one that training has produced.

A first version applied that direction to counted training too, which lost 40% of a loss gain if each phone had its own random model.
Such phones can still rebase too little on the training of 0.3 peers.
