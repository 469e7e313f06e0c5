# L340: a leaver counted as a second disk, and one uninstall lost a final update

**Found by.** An independent tester (a language model), on three real peers of which one had a long delay.

**Symptom.** An owner saw `is_final` while its only fast neighbor was leaving, and was then uninstalled. `leave` returned, and no disk had the update.

**Cause.** A leaver fixed the heights that its successor needed when its wait began, but went on fetching and reporting blocks. Four places decided
separately whether a block was "on another disk", and none asked whether that disk would stay.

**Fix.** `Neighbor.has_copy` is the one definition, for updates, steps, transfers and successors, and it is false for a peer whose profile says that it is leaving.
Two more cases of the same kind are closed in `engine/succession.py`:

- The leaver may have been the second disk before its leave began, and could choose the first disk as its successor. Two neighbors must now have its replica, if it has two.
- A block that it fetched after its request could lose its source. `leave` returns only while a neighbor has reported the leaver's present version.

A leaver also refuses to be a copy of a new peer's join.

**Rejected.** Freezing the leaver's replica would make its version final, but it then could not tell that a neighbor had absorbed one of its accounts.
Requiring the newest version from the successor lets a steady load outrun a slow neighbor.

**Test.** `tests/protocol/test_succession.py`.

**Cost.** One field of `Profile`. A leave waits for its second fastest neighbor. A peer whose neighbors are all leaving publishes nothing until one has left, or cancels.
