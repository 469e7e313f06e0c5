# Budgets

## Problem

At 1.7 MB for a plain update, a night of 2,880 rounds sends 4.9 GB, and nothing limited that. Pacing a peer's own updates is not
enough. Control messages alone cost about 60 MB a night. An owner publishes, and every member writes each publish,
whenever any member has trained.

## Design

| Option | Verdict |
|---|---|
| Pace the peer's own updates | No limit if others train. Measured below: it is also the worst use of the bytes. |
| Also own no stripes when behind the schedule | Not built. It limits neither the disk nor control messages, and with equal budgets someone must own. |
| Go offline, and keep the weight | Only as the last resort. The old estimate pulls the average back, and the difference must be uploaded. |
| Be dormant in periods aligned to swarm time | Not built. If all peers stop together nobody can take their weight, and a large fleet trains in only 4% of the rounds. |
| Suspend when the credit is used up, and resume with a burst's worth (chosen) | One mechanism for both resources and any mix of budgets. The swarm sees only what it already handles. |

The schedule only keeps a peer away from its limits. The socket's one `send` and the store's one append enforce them, so no
code path and no other peer's request can exceed them. Resuming keeps the incarnation, because a new one writes 40 MB of pending mass.

A handover with 5M parameters and plain uploads sent 3.4 to 4.9 MB and wrote 3.0 to 6.3 MB in four runs. The reserves are 22 and 66 MB.
The disk's is that large because one dense float32 update, saved with the last byte of credit, writes 20 MB.

In those runs `disk_bytes_written` was within 1,003 bytes of the kernel's `wchar`, once it included the file header that each
sync rewrites. The kernel's `write_bytes`, which counts dirtied pages, was 1.3 to 2.4 times as much; that was not investigated.

With the faults `dormancy`, `update`, `training` and `join`, 1,000 simulator seeds passed. With crashes, partitions and
leaves too, 4 of 400 failed. Two of them fail identically without budgets. The others, a magnification of 1.014 and a
missed convergence bound, were not traced to a cause.

## The best use of 100 MB

32 phones, 5M parameters, plain uploads, 120 rounds, the validation split; one run each on an 8-core machine. The perplexity
is that of each phone's last estimate. Rows marked * ran before the rule of the next section.

| Use | Updates per phone | MB an update | Median / worst |
|---|---|---|---|
| Bursts of 8 bytes a parameter (chosen) | 45 | 1.7 | 92.4 / 98.6 |
| Bursts of 2; one phone's thread crashed in torch at the start | 33 | 2.5 | 91.3 / 93.6 |
| Rarer: every eighth round, always connected * | 11 | 6.9 | 114.5 / 126.3 |
| Rarer: every third round, kept coarse with `STREAMING_ROUNDS = 6` * | 26 | 2.9 | 102.4 / 112.1 |
| Rarer: 400 local steps instead of 200 | 35 | 2.3 | 90.0 / 95.5 |
| Half of the stripes in each round, up and down (a patch, not kept) * | 71 | 1.1 | 86.0 / 95.5 |
| Coarser: a step of 2.4 times the RMS instead of 1.2 * | 93 | 0.87 | 84.0 / 91.3 |

- Rarer updates lose, because every idle round publishes more of the remainder.
- Coarser ones cost nothing per round: 130.2, 105.0 and 95.0 at rounds 12, 24 and 36, against 129.2, 105.0 and 95.4. Half of the
  stripes do: 151.4, 114.7 and 104.6.
- The learning rate decays in the second half of the run, which favors the variants that still have bytes then. That is
  probably why small bursts end level, although a quarter of their bytes went to catching up. The burst size was not searched further.

`coarse_step_ratio` became a setting, and not the default. The simulated tracking error of 64 peers is 0.28 at 1.2, 0.31 at 1.8
and 0.40 at 2.4, against a target of 0.3. With masks it saves a sixth instead of half, since masked uploads hardly shrink.

## Wrong guess: any cohort will do

A step was scaled as a part of the mean over the members that train. Peers do not run out together, and the last ones
remain in a small group. They then took full steps on their own text, round after round.

Absent peers now count as steps of zero, up to a cohort of half of `group_size`. The later runs also have the changes of the next section.

| Median / worst at the end | Mean over the present members | Absent peers count |
|---|---|---|
| Defaults | 172.5 / 327.7, from 90.8 at round 48 | 92.4 / 98.6 |
| 400 local steps | 149.5 / 1,379 | 90.0 / 95.5 |
| Bursts of 2 | 114.8 / 162.5 | 91.3 / 93.6 |

Stragglers still do some harm: with the defaults, the last ones took the model from 93 to 99.

Waiting for a larger cohort instead would block a fleet in which few phones charge. The rule applies only with a budget,
because without one the swarm should match FedAvg with the same cohort.

## Costs that other peers impose

18 real peers with 600k parameters, equal budgets and no host run out within three rounds of each other. Figures are bytes per
parameter, and the reserve is 4. In the first 5M run, one peer used up its reserve, and 26 were never current again.

| Cause | Cost to one peer | Change | Gain |
|---|---|---|---|
| The last member that is not leaving gets all stripes | 4.6 | If most members leave, they keep their stripes until they release their weight | Most sent after the throttle, in 8 simulated runs of 20 peers: from 1.7 to 2.6, to 1.5 to 2.1 |
| The same, but they keep them to the end | Up to 9.6, since an owner that withdraws returns its sum to everyone | Dropped | |
| Eight synced members admitted ten fetches, but seven were leaving and owned nothing | 7.5 | Leaving members admit none | Not measured by itself |
| A former owner that had missed a publish returned its sums to every member | Up to 5.7 | It does so only if one peer is over half of the group's weight | Not measured by itself |

After these changes, one peer of a 5M run without hosts still sent 98.8 of its 100 MB. The docs therefore ask for two hosts.
They are no guarantee: in the 2,880-round run of docs/budget.md, on a machine at a load of up to 600 and before the table's last change,
one phone sent 199.8 of 200 MB. That run's FedAvg baseline was stopped unfinished, and its figures were read from the running process.

## Restarts

Each opening used to start a new budget, and the docs asked the app to pass what had remained. An app that the system kills never
learns that figure, so every kill gave the phone a full budget and a fresh burst.

| Option | Verdict |
|---|---|
| A record in the log | Not built. It changes the disk format, and the limit must be known before recovery writes anything. |
| Write the totals after every batch | Not built. It dirties one more page for each batch, also in an idle night. |
| Save only the totals | Not built. A restart would still release a new burst, so a phone that is killed often spends its night early. |
| **A 69-byte file with the totals, the elapsed time and the throttle, 0.5% ahead of the spending** | Chosen. At most 200 writes for each limit, and two for each burst. |

A test kills a schedule 15 times in a night of 1 GB. It keeps its pace, and spends over 80% of the limit.

A budget is identified by its two limits and not by its duration. An app that passes the time until morning then continues
its budget, and one that passes the remaining bytes, as the old docs asked, is not charged twice.

Each opening wrote 266 kB for a model of 25,000 parameters, most of it the new incarnation's copy of the pending mass. The ninth restart
of a dormant peer with the minimum disk budget therefore failed. That is left as a refusal: exempting openings would let a crash
loop write without bound.

## Not kept

Uploading the first update of a burst coarsely too. A fine upload costs 1.4 MB against 0.4 MB, which is 2% of a burst.
