# N4: a route that dropped packets left idle owners not current

**Found by.** The fault search.

**Symptom.** Two owners of an idle group were never current again after the route between them began to drop packets.

**Cause.** Their reports need no answer, and sending them kept the connection from being closed as idle.

**Fix.** A member pings an owner that has been silent for two rounds. The timeout then leads to a relay.

**Test.** `tests/protocol/test_owner_links.py`.

**Cost.** One ping a round to each owner that does not publish.
