# Storage

## Problem

An exchange needs three syncs before its acknowledgments, a phone's flash should see about 6 MB a round for a 40 MB
state, and the target of 2,000 exchanges a second on one machine means 6,000 syncs a second. Damage must be refused,
but a tail torn by power loss must not be.

## Options

Durable 1,500-byte commits a second, each process on its own file; ext4 on a virtual disk, 32 EPYC cores shared with
other work. Five interleaved runs of 1 s; median (range).

| Design | 1 process | 32 processes |
|---|---|---|
| Snapshot per change (80 kB state: write, sync, rename, sync directory) | 624 (520-727) | 1,739 (1,612-1,896) |
| SQLite, WAL, `synchronous=FULL`, one insert | 3,675 (2,703-4,030) | 10,438 (9,270-11,380) |
| Append and `fdatasync` | 2,265 (2,108-2,728) | 12,796 (10,658-13,851) |
| The same, rewriting the file header after each sync | 2,271 (1,831-2,596) | 10,151 (9,757-11,936) |
| `posix_fallocate` first | 2,871 (2,693-3,478) | 13,843 (11,907-14,477) |
| 64 KiB of zeros written ahead | 4,577 (3,843-5,551) | 18,929 (17,739-20,414) |
| **Zeros ahead, and the header rewrite (chosen)** | 3,829 (3,121-4,285) | 16,497 (16,139-17,673) |
| A recycled file | 4,097 (3,616-6,204) | 20,939 (20,068-24,836) |

- Snapshot per change is ten times slower even for a tiny model, and writes 40 MB a change at 5M parameters.
- SQLite beats a plain append in one process, because it reuses its WAL, but it writes every large record twice (WAL,
  then database), and the simulator could not run its recovery on a simulated disk.
- I expected `posix_fallocate` to do as well as real zeros. It gained 8% against 48%: the first write to an unwritten
  extent still needs a journal commit.
- A recycled file is fastest, but a torn sector then shows old data instead of zeros, which defeats the rule below.
- Zeros are written only ahead of frames under 8 KiB. Ahead of shares they would double the bytes written.
- The header rewrite costs 13% with zeros ahead. It buys detection of truncation and of any damage to synced data.

## Torn tail or flipped bit

The usual rule, "a bad checksum at the end is a torn write", silently drops an acknowledged record when a bit flips
in it. Considered:

- A second sync for a commit marker: certain, but halves the rates above.
- A checksum per sector: needs a copy of every large buffer.
- "Torn if it contains a zero sector": wrong, since sparse updates contain zero sectors.
- The synced size in the file header, written after the sync and never synced by itself. It survives a killed
  process, but power loss may revert it, and the last batch is then unprotected.
- The count of nonzero bytes in each frame header. A torn write only turns bytes into zeros, and a flipped bit zeroes
  at most one, so a deficit of two or more is a torn write. It costs one vectorized pass and no copy.

The last two together are the design. The tests flip every bit of a file, with and without the last header rewrite.

## One file

With separate snapshot and log files, a deleted log looks like a valid older state, and needs a manifest to notice.
The snapshot is therefore the first frame of the log, and a rename replaces both. An empty marker file distinguishes
a deleted state file from a new directory.

After a failed `fdatasync`, Linux keeps the pages readable but marks them clean, so a later sync reports success
without writing them. Recovery therefore rewrites everything above the synced size. The simulated disk models this.

## Recovery memory

Decoding a snapshot from one buffer would let the 40 MB estimate keep every other array of that snapshot alive. Each
frame is instead verified in 256 KiB chunks and then read again, one allocation per array. At 5M parameters, a
snapshot and 15 dense updates (340 MB, in the page cache) recover in 0.31 s with a peak of 91 MB.

## Snapshot policy

A round with a dense update logs 22.7 MB against a budget of 26 MB, so snapshots may add 14%. Snapshotting when the
log reaches 8 snapshots adds 12.5%, whatever the snapshot's size. Without updates that would be over 100 rounds of
coded shares, too slow to replay, so a second limit counts passes over the model.

Measured at 5M parameters, with one simulated peer's records going to a real store while its partners saved an
update every round, and recovery timed from the page cache. One run each, on a loaded machine.

| Traffic | Written per round | Passes in the log | Recovery | Peak memory |
|---|---|---|---|---|
| Pairs, 54 rounds | 3.3 MB | 210 | 2.7 s | 128 MB |
| Groups of 6, 60 rounds (before the first snapshot) | 1.1 MB | 207 | 1.6 s | 114 MB |
| Pairs and a dense update, 56 rounds | 23.2 MB | 107 | 2.0 s | 110 MB |

I first allowed 400 passes, from the 0.31 s above. Replaying the codec is far slower than adding an update: 316 passes
took 5.5 s with the machine ten times oversubscribed. The limit is now 220, which under that load still took 5.9 s
once (4.6 s of CPU).
