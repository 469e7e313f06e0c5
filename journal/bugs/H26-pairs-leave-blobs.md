# H26: in pairs, `leave` sent five copies of the model

**Found by.** A language model's independent check of the local API.

**Symptom.** `leave` sent 55 bytes a parameter and timed out.

**Cause.** No restart was confirmed (H25), so the blob of each went to the successor.

**Fix.** That of H25.

**Test.** That of H25.

**Cost.** None.
