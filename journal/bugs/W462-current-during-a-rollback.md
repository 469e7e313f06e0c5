# W462: peers stayed current during a rollback

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** Two rounds after a publish, peers with a pending generation returned the replaced model as current, and accepted updates that the switch dropped.

**Cause.** A generation whose model is lost must stop nothing, so a peer needed evidence of the model. Only a partner that had switched counted, which most peers lack at first.

**Fix.** Downloaders tell each other, at once and then once a round, how long ago any peer was connected to one with the whole model. That counts for 12 rounds.

| Rejected | Reason |
|---|---|
| The signed document as the evidence | With a lost model, every run of every phone would refuse updates for a time. |
| A partner's pieces as the evidence | Distant peers have no such partner for several rounds. |

**Limits.** A peer that has the document but no such news is current, and its updates are dropped by a later switch, as are those of a peer that lacks the document.

**Test.** `test_peers_without_a_switched_partner_refuse_updates_until_the_only_holder_is_lost`.

**Cost.** If the only holder stops, the others refuse updates for 12 more rounds. One short message a round on each connection during a download.
