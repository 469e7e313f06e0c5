# L130: new settings right after an owner's loss lose its members' updates

**Found by.** A language model's independent check.

**Symptom.** An operator revoked an owner, and changed a setting one round later. The five updates in its sum were lost, and stayed in doubt.

**Cause.** New settings replace the mixer on every neighbor at once, and the mixer kept the shares that a recovery needs. A trainer's rebase did the same on one peer.

**Fix.** The next mixer takes over those shares and any recovery under way. It drops an owner's entry when that owner connects again, as before.
A switch to pairs still drops all of them ([L60](L60-incomplete-recovery.md)).

**Test.** `test_new_settings_right_after_an_uninstall_lose_no_update`.

**Cost.** The shares stay in memory while the peer has no mixer.
