# Group roofline

Targets for `pushsum bench --peers 32 --parameters 5000000 --round-period 3 --link unlimited --warmup-rounds 4`: 0.6 s
of CPU a peer, 160 MB, and no more bytes. Memory is met except around `suspend`. CPU is missed: the codec is two to
three times faster, but whole runs show no gain beyond their noise.

Everything was measured on a 32-vCPU AMD EPYC virtual machine, mostly at a load average of 25 to 90.

## Roofline

One NumPy pass over 5M cached float64 values takes 1.2 ms, or about 3 ms with a cast. A peer must at least add its
update (6 ms), round and code it (25), debit it (4), decode and sum one model of uploads (17), and decode and install
one of publishes (31). That is about 85 ms. Under load, the log's 38 MB took 60 to 140 ms more, and TLS and sockets 70
to 100 ms. The floor with this design is therefore 0.2 to 0.3 s.

The first profile had 1.13 s of thread time from the update on: 316 ms in the codec, 137 in the log, 122 in the
protocol, 110 in `Holding`, 96 in TLS and sockets, 46 in the serializer and 34 in `unflatten`.

## The benchmark itself

The baseline sample often ended after the load had begun, which charged a peer's start to convergence: 57 MB written
instead of 38. It is now taken earlier for large models, on both sides of the whole runs below. The release's CPU figure
excluded `submit_update`. Today's includes it, and about two reads of the estimate over HTTP.

## Changes

Thread time for 5M values. Ranges are three alternating runs, each the best of seven.

| Change | Before | After |
|---|---|---|
| Rice code over ranked pairs at 9.5 bits: encode | 55 to 71 ms | 26 to 28 ms |
| The same: decode | 27 to 30 ms | 15 to 18 ms |
| The same at 2 bits: encode, decode | 39 to 46, 15 to 17 ms | 20 to 30, 12 to 13 ms |
| The same: bits a value | 9.503, 1.969 | 9.475, 1.983 |
| Sparse positions at 2% nonzero: decode, bits | 11 to 12 ms, 0.254 | 6 to 8 ms, 0.174 |
| The same on a Zipf-sparse update | 3.46 MB | 2.98 MB |
| A sender reuses its indexes (one run) | 13 ms | 2 ms |
| No multiplication for a scale of 1 or -1 | 4.4 to 5.1 ms | 2.1 to 3.0 ms |
| Fewer passes in `install` | 19 to 21 ms | 15 to 20 ms |
| `unflatten` copies instead of clipping | 7.0 to 7.3 ms | 4.1 to 6.6 ms |
| Density from each block's first value | 3.5 ms | 1.0 to 1.2 ms |
| Small tensors joined: serving an estimate of 2,000 | 69 to 73 ms | 28 to 36 ms |
| The request body is the flat vector: peak memory (one run) | 179 MB | 147 MB |
| Mapped model-sized temporaries: peak memory (two runs) | 163, 166 MB | 147, 147 MB |
| Replay from mapped memory: peak of `outage_kill` (one run) | 178 MB | 159 MB |

The Rice code applies only to nearly normal segments. Heavy tails keep the Huffman code and its bytes; their encoding
took 70 ms against 57 in one run.

Mapping costs CPU. The allocator used to retain 35 MB from the peer's start, so `pending` landed on pages that were
already resident. Now the first update faults them in: 17,000 faults against 7,500, and 1.13 s against 1.06 in
simultaneous runs. That is paid once, and the memory is saved for as long as the peer runs.

## Tried and dropped

| Option | Result |
|---|---|
| Rounding in 32,768-value chunks, with a range check instead of `clip` | 10.5 ms against 9.0 |
| Multiplying with a cast in `add_scaled` | 7.8 ms against 6.8 |
| Mapping without huge pages | `get_estimate` 23 ms against 6 to 8. With them, one run took 26 ms. |

## Whole runs

Before / after, without the joining of small tensors and the mapped replay. Seeds 3 to 5 ran simultaneously. Every
answer was correct. Bytes vary with the number of publishes, which depends on timing.

| Run | CPU a peer, s | Peak memory, MB | Sent, MB |
|---|---|---|---|
| Seed 0 | 1.15 / 0.84 | 197 / 145 | 13.9 / 12.1 |
| Seed 1 | 0.80 / 0.85 | 169 / 145 | 12.2 / 13.2 |
| Seed 2 | 0.86 / 1.04 | 165 / 144 | 12.1 / 12.5 |
| Seed 3 | 1.01 / 0.92 | 188 / 147 | 13.3 / 13.2 |
| Seed 4 | 0.82 / 0.82 | 166 / 145 | 13.1 / 13.1 |
| Seed 5 | 0.83 / 0.91 | 172 / 150 | 13.0 / 13.0 |
| `zipf-sparse` | 0.84 / 1.00 | 177 / 145 | 9.0 / 9.1 |
| `heavy-tails` | 0.80 / 0.77 | 173 / 145 | 12.6 / 12.6 |
| `mixed-scales` | 0.88 / 0.82 | 169 / 145 | 12.0 / 12.0 |

Peak memory afterwards: 146 to 155 MB in `faults`, 158 to 160 in `outage`, 148 to 150 in `suspend`, but 172 and 249 in
`suspend_after_update`, before and after the mapped replay. The cause is unknown. Among three peers, a restarted one
reached 145 MB, an adopter 131 and a leaver 149.

The peer's CPU time for a call, in ms, as the range of three medians. A peer that is alone also merges its update.

| Model | `Peer.submit_update` | `Client.submit_update` | `Peer.get_estimate` | `Client.get_estimate` |
|---|---|---|---|---|
| 10,000 values | 2-4 / 2-3 | 4-6 / 3-6 | 1 / 1 | 2-3 / 2-3 |
| 5M values | 60-82 / 52-63 | 66-76 / 54-107 | 9-11 / 6-8 | 17-20 / 16-18 |
| ResNet-18's shapes | 205-308 / 128-210 | 351-394 / 244-325 | 27-40 / 18-28 | 41-53 / 45-50 |
| 2,000 tensors of 500 | 18-28 / 18-23 | 51-88 / 53-59 | 22-24 / 9-16 | 69-73 / 28-36 |

## Small models

3,600 peer-rounds a second on 32 cores leaves 8.9 ms for each. At 2.4 syncs each it also needs 8,800 syncs a second, and the
disk's limit was 7,800 to 9,100. So the target is at the roofline of the disk as well as beyond that of the CPU.

The profile is flat: `advance` 22%, message handlers 17%, the store 15%, sockets and TLS 14%, the serializer 11%, and the
benchmark's own updates 6%. I guessed that cold caches at each wake-up dominate, but 32 peers in one process still took 11.2 ms.
The rows are simultaneous runs of 32 peers with 10,000 parameters and plain uploads, on a loaded machine.

| Change | CPU a peer-round, ms |
|---|---|
| Timers with slack, heartbeats in the same write, no empty batches, fewer shuffle handshakes | 12.2 to 11.0 |
| All changes, and the features that were added meanwhile (three runs) | 14.2-15.0 to 12.9-13.9 |
| Dropped: holding a publish's sync and acknowledgment until the next upload (three runs) | 12.9-13.9 to 12.6-13.3 |

With 1,000 peers on an idle machine and rounds of 0.5 s, `e4b35f2` completed 954 peer-rounds a second and `29c732e` 1,775,
in one run each. An offered round cost 17.5 and 15.9 ms, so most of the gain is from [stable groups](full-links.md). Both runs
ended within 5e-4 but failed a check, whose text was not kept. An earlier attempt gave each run 110 s, and none finished.

## Memory and disk

| Change | Before | After |
|---|---|---|
| `malloc_trim` before mapping an array: peak of masked tracking, 24 peers (one run) | 174 MB, 30 to 40 of them free heap | 155 MB |
| A log limit of 180 MB, which adds a third to the bytes written instead of an eighth: largest directory | 550 MB | 245 MB |
| 0.005 rounds between batches: CPU to 1e-3 under load (two runs) | 1.28 s | 1.12 to 1.15 s |
| `install` in chunks, with decoding (three medians) | 26 to 57 ms | 26 to 33 ms |
| Dropped: `einsum` casts instead of `astype` | 3.9 to 5.0 ms | 5.9 to 7.1 ms |

On the idle machine, the same two commits took 0.83 to 1.41 s and 0.78 to 0.88 s to 1e-3, which is no gain beyond the noise.
Their peaks were 146 to 148 MB and 137 to 142 MB.

## What is left

- One update makes a peer encode each stripe twice and install it two to four times. Once each would do.
- System time is 0.24 to 0.7 s a peer. The calls that vary most are those that touch fresh pages or write the log.
- With 100 peers of 10,000 parameters, a peer-round takes 14.4 ms (14.5 before), and 3,600 a second on 32 cores needs
  8.9. The profile is flat: sockets and TLS 17%, the store 15%, the serializer 11%, the codec 9%. A free serializer
  would not be enough, so it is unchanged; the gain must come from fewer messages and batches.
