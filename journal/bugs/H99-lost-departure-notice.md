# H99: the last peer waits if its leaver dies before the notice

**Found by.** A language model's independent check of the core under load. Release 0.3 has it too.

**Symptom.** In a swarm of two, one was killed between saving its departure and sending its notice. The other held all weight, but was not current, and could not suspend, until another peer joined.

**Cause.** Only that unacknowledged notice shows that a leave has finished.

**Fix.** None. The last peer has received the same messages as when the leaver was killed just before its departure, and can still restart. `is_current` must be false then. An acknowledgment would only move that interval: some write makes the leave final, and the leaver can die before any message that follows it. Its `suspend` has no peer in reach. Nothing is lost or wrong meanwhile.

**Test.** `test_the_last_peer_is_current_although_the_departure_notice_was_lost`, expected to fail.

**Cost.** None.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_the_last_peer_is_current_although_the_departure_notice_was_lost` in `tests/protocol/test_last_peer.py`.
