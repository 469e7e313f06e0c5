# H21: punchable phones were isolated with the last public peer

**Found by.** A language model's independent check of the network.

**Symptom.** With a model of one stripe, four punchable phones stopped averaging when the only public peer was killed.

**Cause.** That peer was the coordinator and the only owner. The phones had closed their punched connections as idle, so
nobody could introduce them.

**Fix.** If no punching member coordinates or owns a stripe, each one that knows at most three public peers stays connected
to the punching member with the lowest id. The loss of four or more public peers at once is not covered.

**Test.** `tests/protocol/test_last_public_peer.py`.

**Cost.** One more connection, with keepalives, for each such phone. The member with the lowest id holds all of them.
