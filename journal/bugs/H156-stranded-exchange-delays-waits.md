# H156: an uninstalled group kept earlier updates unpublished

**Found by.** The fault search: seed 7000111.

**Symptom.** The estimates had converged, but `mixed_update_index` stayed 0 for over 60 rounds. Later updates were published as usual.

**Cause.** An owner reports a dilution while a disconnected partner has not confirmed their exchange. With that partner's members gone too, no recovery
is decided, so the dilution lasts until the stripe has another owner.

**Fix.** Not attempted. A timeout would let a wait return while a stopped partner holds part of its update.

**Test.** `tests/protocol/test_stranded_exchange.py`, expected to fail.

**Cost.** None.

**Later fix.** [Labelled shares](../labelled-shares.md) close the cases that were open in 0.4. See
`test_an_earlier_update_stays_published_after_its_owner_is_uninstalled` in `tests/protocol/test_publication.py`.
