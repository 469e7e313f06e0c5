# W66: `audit` added a directory of another swarm

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** A swarm of weight 1 was reported as balanced with weight 101.

**Cause.** The swarm ids were not compared.

**Fix.** Every directory must belong to the swarm of the credentials, or else of the first directory.

**Test.** `tests/cli/test_refused_operator_input.py`.

**Cost.** None.
