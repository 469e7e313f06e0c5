# A core of labelled shares

## Problem

Release 0.4 keeps each piece of mass on one disk, in sums that do not say what they contain. When a holder falls silent, its
neighbors must guess whether it sleeps or is gone. Weight handover, provisional weight, rebases, owner recovery, late mass and debts
are those guesses. They caused 46 of the 64 open bugs, and their fixes caused new ones. After three ordinary nights with a few
uninstalls, 352 of 430 updates had the wrong size against their receipts.

## Decision

An author keeps each update until it is final, and sends only copies. Every sum has a manifest of its entries. One owner for
each stripe settles sums into an account that all peers replicate. A retry whose first attempt may have counted goes into a
tentative sum. Safety then depends on no timeout. [Both cores compared](cores-compared.md) has the measurements.

The last commit with the old core is 1d0bd08.

## Options that lost

These were argued, not measured.

- **Drawing batches from a full roster.** Peers with different views draw different rings, and a dead member breaks its ring.
  Offers instead travel to the owner along the path of its heartbeat, and it draws from peers that have just spoken. The cost is
  that an owner handles one offer for each author. If that limits a large swarm, the forwarding peers can form the batches.
- **One entry for each update.** An offline peer's log would grow without bound. An entry covers a range of labels instead.
  A copy of a disk can then hold a prefix of the original's entry, so a tentative sum may take precedence over such a prefix.
- **Moving a leaver's entries as they are.** After an interrupted leave, two disks could each make them final. The leaver
  first marks its own copies as in doubt for good.
- **Slots of a few heights.** A slow collection would expire behind fast blocks. An owner checks each sum against its own
  account, so a retry to the same account needs no doubt, and long slots delay nobody.

## What failed first

| Symptom | Cause | Change |
|---|---|---|
| Two peers passed their accounts back and forth 204 times. | Every stripe balanced the load at once. | One stripe at a time, and a term of at least 2 rounds. |
| 32 peers on 20 Mbit/s links had not converged after 18 rounds and 122 MB each. | All neighbors downloaded from one source at once, so nobody could pass a block on. Heartbeats stopped at peers that were still downloading, and others failed over. Each also downloaded the model that it had joined with. | A peer serves 3 downloads at a time and refuses the rest, always forwards heartbeats, and looks a model up by digest. In the simulator the joins went from over 12 rounds and 41 MB to 1.2 rounds and 1.9 MB. The three were not measured apart. |
| With that limit, a slow peer lost the race for a slow hub 99 times. | Refusals had no order. | One neighbor a round is served once it has waited for 8 rounds. |
| The first peer's estimate differed from its model by 1e-4. | Its join was rounded like any entry. | Equal joined models are one unrounded vector and a weight, and upload only a digest. |
| Mass was off by one remainder, 1e-5. | A join that had been sent as a digest was rounded for its retry, and the first upload counted. We had judged that harmless. | Such a retry sends the exact mass. |
| Estimates were 5.6% off, for good. | The fallback for entries that fit no modulus rounded with a step of 0, which `np.frexp` turns into 0.5. It was on the integration branch for four minutes, untested. | The step has a floor, and a test. |
| An update counted 7.1 times. | Its owner had not yet downloaded the account with its author's join. | An owner takes an update only over a divisor with the author's weight, and a catch-up brings all accounts at once. |
| Phones behind NAT formed a star, and were isolated when the public peer stopped. | Only reachable peers were named to others, and a phone is reachable only after a punch. | Reports name peers behind NAT to those that have not punched. |
| Under `hold`, one retry in doubt made every batch tentative. | All held offers formed one group. | A retry takes only the members that it needs. |

## Open points

- A join in a tentative sum that is voided is missing from the divisor until its author sends it again. That author's final
  updates count too much meanwhile, and for good if its disk is destroyed first.
- Two sums that differ by one member after a retry are counted only as `repeated_uploads`, since the author cannot tell.
- An unnoticed restore of an owner can fork its account. That is reported, and the shorter branch's final updates are lost.
- 500 peers that join through one seed in one instant make it send 19 MB of joins, which grows with the square of their number.

## Copies that go unnoticed

The restore of a whole file system looks like a crash. Three rules were tried on the ported restore tests and on real processes.

1. **Refuse an account that overlaps another.** Both sides then refused each other for good, and never became current.
2. **Keep the heavier of two overlapping accounts.** That converged, but one duplicate entry discarded a whole side of a partition: four live peers lost their final updates.
3. **Keep both, unless they have absorbed the same account or one has nothing else.** The copied disk's own entry then counts twice, which peers report. We kept this.

A restarted peer also leaves its accounts alone until a witness has answered. Any peer that it knew was too weak a witness, since two restored seeds confirmed each
other. It now needs one that is confirmed itself, or most of the weight.

Delaying a wait until the owner's own block is on a second disk broke another promise: a wait must return as soon as the estimate has the update.
