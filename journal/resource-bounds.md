# Resource bounds

## Problem

Two soaks ended with the largest peer still growing: 56 to 60 MB of memory, and 1.3 to 1.8 MB of disk, or 6.1 MB in the
first. No check looked at either, nor at the loss. The figure of 14 MB for a year's ledger and receipts was computed from
averages.

## Memory

We logged `mallinfo2`, `sys.getallocatedblocks` and, in one peer, `tracemalloc` every 20 s, with 10,000 parameters on
Python 3.11. We found no leak. Four things grow, and each stops:

| Cause | Size | Evidence |
|---|---|---|
| Receipts, and the encoding of a snapshot that holds them | 7 to 8 MB at 11,000 | Anonymous memory was 34.0 MB at the start and 41.1 MB at 12,000 updates, then 41.1 to 42.5 MB up to 43,000. |
| CPython's free lists | About 12,000 blocks | The first full collection, after 10 to 13 minutes, released them without changing the count of tracked objects. Memory then stayed within 0.4 MB for the remaining 1 to 3 minutes. |
| Free heap after a restart | About 3 MB | `malloc` held 4 to 5 MB free in restarted processes and 2 MB in others, with equal use. |
| The codec's tables | 1.2 MB | They are built on first use, in caches of fixed size. |

The free lists make the first ten minutes look like a leak of 7 kB a second. Accounts, sightings, the chain and join
records stayed below 100 entries each. After the receipt limit an update adds its 8-byte hash and nothing else, which
`tests/protocol/test_growth.py` checks.

Wrong guess: failed dials, 99% of all, leave TLS objects in reference cycles. With the collector off, 500 failed and 500
successful dials left no garbage.

## Disk

A log is replaced once it has 1 MiB and either its replay cost is reached or it is 8 times the snapshot. While shares
flow the replay cost comes first, so a directory holds about 1 MiB, a snapshot of 112 bytes a receipt, and up to six
archived models. The first soak's 6.1 MB began when its training diverged. That size fits the other limit, 9 snapshots,
which applies when few shares flow; we did not have that run's disks to confirm it.

## Join records coalesced

The average of 0.6 MB a year was right, but a leaver gave all its join records to one heir, so they collected on ever
fewer peers. We modelled the counts for 20,000 peers with 48,000 leaves and joins a day and 12 copies of each record. The
model does not merge two copies of one record on a peer, so it overstates counts in the millions. A record takes 46 bytes.

| Records on the fullest peer | 30 days | 60 days | 1 year |
|---|---|---|---|
| One heir | 208,000 | 544,000 | 17 million, with a median of 14 |
| A random heir for each 4,096 (chosen) | 22,000 | 35,000 | 154,000, with a median of 8,100 |

Above about 360,000 records the deposit exceeds the 16 MiB frame limit of a small model, so that peer could never have
left. Lost disks do not cure it: with 8 copies and 1% of departures losing their disk, the fullest peer still had 727,000.
Batches of 1,024 were no better than 4,096 (94,000 against 85,000, with 8 copies). With all 16 copies that a peer may
make, the fullest has 171,000, which is the figure in the docs.

Summing the records of departed peers would bound them, but copies on different peers could then not be told apart, and
the audit would count a join twice.

## Checks

A scenario can now limit each series' values and its growth between the first and the last sixth. The first soak's
summary, which had passed, fails three of the limits: loss, worst loss and disk growth. A 15-minute soak with twice the
churn and three times the kills passes them: 51.1 to 57.7 MB, 28 to 34 descriptors, 1.0 to 1.3 MB of disk, and a final
loss of 1.84.

An absolute limit on memory would depend on the Python build, so the soak limits growth. A test for a flat slope would
fail on a correct peer, since no peer of the soak reaches the receipt limit within the hour.
