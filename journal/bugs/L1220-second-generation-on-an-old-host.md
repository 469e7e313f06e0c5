# L1220: publishing on an old host that showed no split signed a second generation

**Found by.** A language model that followed step 3 of [Upgrading a fleet](../../docs/deployment.md#upgrading-a-fleet) on real processes of 0.2, 0.3, 0.4 and 0.5.

**Symptom.** With a host of 0.2 (7888a9b), `publish --socket` signed generation 1 for the upgraded side and 2 for the old one. The next peer to upgrade brought generation 2 along,
and the upgraded side dropped every update since the publish. The other releases got one generation.

**Cause.** The fix of [L465](L465-two-generations-in-a-split.md) recognized a split only by the peer's `incompatible_version`. Release 0.2 has no such field, and later ones clear it after 64 rounds without a meeting.

**Fix.** A peer whose `protocol_version` differs from that of the command counts as split too. The rerun with 0.2 signed one generation, and kept the updates of both sides.

**Limits.** An upgraded host that has met no old peer for 64 rounds still cannot tell. That has no effect if it gets the generation first.

**Test.** `test_publishing_to_a_peer_of_another_version_signs_one_generation_before_it_has_met_any`.

**Cost.** None.
