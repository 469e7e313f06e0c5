# L4: power loss could leave a directory that did not open

**Found by.** An earlier check by a language model. The docs stated it as a limit.

**Symptom.** An unsynced frame that lost a sector with exactly one nonzero byte was refused as corrupt.

**Cause.** That loss cannot be told from a flipped bit.

**Fix.** The writer detects such a sector, and syncs the payload before it writes the frame's header. The format is
unchanged.

Two double faults remain. If several bytes of the last synced batch are zeroed directly after power loss, it is dropped
instead of refused; its data is gone either way, and reporting it would take a second sync for each batch. A file system
that fills unsynced sectors with other data makes the directory be refused.

**Test.** `tests/storage/test_torn_sectors.py`, with an expected failure for the zeroed bytes.

**Cost.** A scan of each frame's sectors, and one more sync for a frame with such a sector.
