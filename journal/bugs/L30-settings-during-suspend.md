# L30: new settings during a suspend left the weight on the phone

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** Settings or a generation arrived while the phone's weight was in flight. `suspend` returned, and the running peers held 2 of 3.

**Cause.** The change closes all connections. A peer with no weight and no connection had nothing to hand over, whatever its outboxes held.

**Fix.** That of [L21](L21-offline-suspend.md): an open share is something to hand over.

**Test.** `test_a_new_generation_during_a_suspend_strands_no_weight`.

**Cost.** That suspend connects and joins a group again.
