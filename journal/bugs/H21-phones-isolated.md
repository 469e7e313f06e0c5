# H21: punchable phones were isolated with the last public peer

**Found by.** A language model's independent check of the network.

**Symptom.** With a model of one stripe, four punchable phones stopped averaging when the only public peer was killed.

**Cause.** That peer was the coordinator and the only owner. The phones had closed their punched connections as idle, so
nobody could introduce them.

**Fix.** Each punching member that knows at most three public peers stays connected to two others: those that coordinate or own a stripe,
and then those with the lowest ids. A first fix kept only one, whose suspend left the others without an introducer until the next keepalive.
The loss of four or more public peers at once is not covered.

**Test.** `tests/protocol/test_last_public_peer.py`.

**Cost.** Up to two more connections, with keepalives, for each such phone. The two members with the lowest ids hold all of them.
