# L417: an adoption just before the first step took back a part of a plain update (partly fixed)

**Found by.** An independent tester (a language model), on real processes.

**Cause.** An entry has one lane. Before training, an adopter therefore puts the whole estimate, with the average of the plain updates, into the lane of joined models. Training drops that lane, and keeps the weight.

| Form | Symptom | State |
|---|---|---|
| The join is on its way when the first step is published | Half of a final plain update was lost. | Fixed. The owner drops a sum of joined models once the swarm has trained and has updates. Its authors replace any join that does not count yet, and not only one that was never uploaded. |
| The adoption is on one side of a partition, and both sides then take their first steps | It moves that side's origin, although the estimates are equal. The heal discards one side's final steps, and the update counts 0.8 times. | Narrowed. An origin also has a sketch of the estimate, and either sketch makes two compatible. The steps stay, unless one side has further updates, and the update counts 0.9 times. |

**Tried.** Two entries: the join with the average of the joined models, and then an update with that of the updates. It fixed the second form and not the first, and 29 existing tests failed.
The estimate moves between the two entries, and stays there if the adopter stops.

**Left to try.** One entry with both lanes, whose uploads and blocks have twice the stripe's size.
Or a second entry in a new lane, whose mass is added to the updates and subtracted from the joined models. It would not move the estimate, but would count twice if a first step came between the two entries.
Both change the sums of aggregators, owners and pairs, and neither was built. Compatible origins are not enough: the two branches differ by the adopted part of the update, so their average loses some of it.

**Test.** `tests/protocol/test_adoption_before_training.py`. The dilution in the second form is expected to fail.

**Cost.** Such a join takes one more upload. A swarm that has plain updates before its first step has 1 kB more in each branch's header.
