# Migration from disk format 1

Format 2 replaced the staged two-phase exchange by one-way channels, and the float64 estimate by one in the model's
precision. A format 1 log holds coded shares that decode only against the old estimate, bit for bit, so the old replay
has to stay.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Commit point | The snapshot's rename. Converted blobs get new, deterministic names, so a repeat overwrites its own leftovers. | Converting blobs in place: the old state file would then name new blobs. |
| Readers | They convert in memory. `read_blob` replays the log again for each blob. | A cache, which would have to notice a running peer's writes. |
| Old code | One class for each record, with its transition. Current classes are reused where their fields match; the fixtures catch a change to one. | The release's modules, with their validation, encoders and queries. |
| Downtime | Format 1 saved no wall time but that of the last start, which overstates the downtime. | No wall time, which would accept an update on a month-old estimate. |
| Dormant commits | They migrate as unacknowledged. | Marking them acknowledged: with the overstated downtime they would expire in the first round. |
| Resumed mass of zero | An empty blob. | No blob, which in format 2 means weight times the estimate. |
| Share staged by a retired incarnation | An inbox that the oldest unretired incarnation holds. | No inbox, which loses the share. |
| Held mass beside a huge estimate | The estimate becomes mass over weight once it is 1,000 times that. | Cancelling it in pending mass, whose rounding error grows with the ratio. |

The release wrote `bool`, `int` and `str` fields unchecked. By reading its entry points, only `adopt` reaches one without
a type check, so any JSON value can be there. The fixture has `None`, 0, 1, a float, a string, a list and a dict.

## Two copies of one disk

Identical copies number their open shares alike, and one is rolled back. Copies from different moments do not: each
numbers its own open shares from 1. With every prefix of a fixture's log as the older copy, 9 pairs differed on a
common channel, and 2 lost a stripe's mass when the older copy ran first. There were two causes, both fixed:

- The older copy advanced the receiver's cursor past the original's share. A `StagedShare` is now credited whenever its
  staged mass exists, whatever the cursor says.
- The day for which an outbox waits for a clone's original counted from the commit. It now counts from the
  acknowledgment.

With both rules all 9 conserve mass. No numbering inside the migration is enough: format 1 numbers are per sender, so
using them needs unbounded padding, and a channel for each share splits accounts that the two ends cannot agree on.

## Measurements

The release's simulator wrote 1,618 swarms, from seeds 1000 to 1099 under all faults, and its own replay gave the
expected values (`tests/storage/create_format1_fixtures.py`). Migrated into 1 and into 4 stripes, all match: weight
exactly, and mass to 1e-12 on each disk, in flight and in each possible debt. A first comparison of debts differed where
a blob was due for deletion but still on disk. The release estimates that mass, and the migration keeps it exact.

Three real peers of 5M parameters with one restart each, killed while mixing; one run on a loaded machine:

| | Release | Migration |
|---|---|---|
| Recovery | 0.3 to 0.7 s | 0.6 to 1.2 s |
| Peak memory | 104 to 114 MiB | 142 to 153 MiB |
| Bytes written | 0 | 100 to 108 MB |
| `read_holdings` of all three | 1.1 s | 2.4 s |
