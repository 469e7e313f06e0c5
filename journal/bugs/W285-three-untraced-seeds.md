# W285: three of 4,000 fault seeds break a safety check

**Open, not traced, and without a test.** `pushsum simulate --seed SEED --trace` replays each at 1fb77345. All three have cloned and restored disks, partitions and leaves.

| Seed | The check's report | First guess |
|---|---|---|
| 100570 | A peer has left with the last copy of a final update. | Several disks were destroyed shortly before, so the check may be too narrow. |
| 102245 | A stripe counts updates, and no join. | The rest of [W281](W281-join-voided-with-an-update.md). |
| 103805 | A step's receipt has the scale 0, and the step counts. | Its author dropped it as stale while a sum, or a copy of the disk, had it. |

The other 3,997 seeds from 100000 pass every check.
