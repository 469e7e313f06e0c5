# W1314: the check of a replayed log can reject an equal state (open)

**Found by.** The fault search, with seed 50005478. That seed passes on 32ea0058; the two runs were not compared.

**Symptom.** `saved: the log of host3/disk3 does not replay to its state`, when a peer stops after a cancelled `suspend`.

**Trace.** A recursive comparison of the two states finds no difference in any field, array or order of keys. Their encodings have 221,712 and 210,752 bytes.

**Probable cause.** The check compares encodings, and the serializer writes a buffer once if several fields refer to that object. The live state then shares a buffer that the replayed one has twice. That buffer was not identified.

**Not fixed.** The check should compare buffers by value.

**Test.** `tests/simulation/test_open_seeds.py`, expected to fail.
