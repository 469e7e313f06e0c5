# L123: the training of a copied estimate cancelled later steps

**Found by.** A language model's independent check of the clients.

**Symptom.** Weightless phones took one step, copied a more trained model, and trained it by 20. Once the weight was back, 15 remained.

**Cause.** They recorded the copied training as concurrent with theirs, and cancelled as much of their provisional mass.

**Fix.** Distance reports carry the distance of the last such copy, and concurrent training starts there.

**Test.** `tests/training/test_rebase_provisional.py`.

**Cost.** A defaulted field in each distance report.
