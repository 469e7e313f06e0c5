# The cost of one exchange

The targets are 100 ms of CPU for both sides of a 5M-parameter exchange, 200 MB of peak memory, and 2,000 exchanges a
second at 10k parameters on 32 cores. **The CPU targets were missed in these runs, and memory is met only with pairs.**

All figures are from a 32-vCPU AMD EPYC virtual machine with Python 3.11 and NumPy 2.4, while other jobs kept its load
average between 20 and 110. The same code ran up to twice as slowly from one minute to the next.

## The machine's limits

| Operation | Best CPU time |
|---|---|
| Read 40 MB | 2.1 ms |
| Update 40 MB in place | 1.9 ms |
| Fill 40 MB of fresh pages | 5.2 ms |
| One float64 NumPy operation on 5M values that stay in the cache | 0.9 ms |
| XXH3 of 20 MB | 0.7 ms |
| AES-256-GCM | 2.9 GB/s |
| Append and sync 2.25 MB | 1.0 ms (2.5 ms of wall time) |
| Overwrite and sync 200 bytes | 0.05 ms (0.3 ms of wall time) |
| Wake an idle asyncio loop, `recv` and `send` | 0.23 to 0.28 ms |

## 5M parameters: bound by NumPy passes

One pairwise push of 2.2 MB, both sides, in ms. The roofline counts each stage's unavoidable memory passes. "Alone" is
15 runs of the stage in a loop. "In a peer" is from `py-spy` on four processes, over 72 pushes.

| Stage | Roofline | Alone, best / median | In a peer |
|---|---|---|---|
| Two sketches | 4.2 | 8.0 / 9.3 | 17 |
| Quantize | 2.7 | 5.8 / 6.7 | 15 |
| Encode | 1.0 | 10.6 / 13.2 | 22 |
| Decode | 2.7 | 48.5 / 65.6 | 118 |
| Debit and credit | 5.8 | 12.4 / 14.0 | 34 |
| TLS and sockets | 1.5 | about 6, scaled from 20 MB frames | |
| Log and three syncs | 1.1 | | 15, with the updates and the waits |
| Total | 19 | 91 / 115 | |

`pushsum bench --peers 4 --parameters 5000000 --round-period 1 --link unlimited --warmup-rounds 2 --set mixing=pairs`
measured 219, 221 and 235 ms a push. With five peers in a group it measured 265 to 305 ms for each model's worth of
values sent. The event loop's lag stayed at 1 to 4 ms (p99) with four processes, and 17 ms with eight at load 60.

The network and the disk together are about a tenth of the time. The rest is the codec, whose decoder makes over a
hundred NumPy passes; in its profile no line has more than 6%. What was tried:

| Change | Result | Kept |
|---|---|---|
| Chunks of 4,096 to 65,536 values in the debit and credit | Medians of 21.2, 16.4, 14.1, 13.5 and 12.8 ms; the current 32,768 is on the plateau | No |
| Cast inside the subtraction, not in a pass of its own | 16.3 against 13.5 ms, because NumPy's buffered cast is slower | No |
| Float32 stages on 32,768 values instead of a whole frame | 0.15 against 0.20 ns a value and pass in a microbenchmark; about 8% of decoding, so not built | No |
| 64-byte aligned buffers | 0.20 ns either way at the frame's size | No |
| A group owner's corrections in two reused vectors, not five temporaries for each member | Identical output. 103, 92, 104 to 80, 94, 66 ms for a group of 4; no gain above the noise for 32. Peak RSS 229 to 208 MB in one side-by-side run | Yes |

Dropping the parity code would save about a quarter of the codec's time for 6% more bytes
([share-codec.md](share-codec.md)). Bytes rank higher. Reaching the roofline needs a compiled kernel, which would end
the rule that a peer needs only NumPy and xxhash.

## Memory at 5M parameters

The interpreter and libraries take 45 MB of RSS, the float64 estimate 40 MB, and each open share, update or copy of the
estimate 20 MB. The pairwise runs above peaked at 167, 187 and 187 MB. Groups of five, whose stripes are large, peaked at
197 to 218 MB, and at 208 to 212 MB under concurrent updates and reads.

glibc keeps freed 20 MB blocks, in one arena for each thread, so I expected allocator settings to close the gap. Each
row ran side by side with the default, with `--peers 5 --round-period 1.5 --phase load`:

| Setting | Peak MB while converging | Peak MB under load | CPU ms a push under load |
|---|---|---|---|
| `MALLOC_ARENA_MAX=1` | 174 against 211 | 208 against 208 | 442 against 400 |
| `mmap` threshold 4 MiB, trim threshold 16 MiB | 195 against 197; 177 against 218 | 198 against 211; 214 against 212 | 426 against 356; 345 against 303 |

Neither reliably lowers the peak under load, and both cost 10% to 20% more CPU. The peer leaves the allocator alone. A
1 MB `mmap` threshold, which catches the codec's temporaries, raised system time from 36 to 104 ms a push.

## 10k parameters: bound by wake-ups

An exchange on an open connection is seven messages and a round timer, so eight wake-ups and three syncs. With float32
shares it cost 8 to 11 ms at 20 exchanges a second in each process, and the same at 1,000 parameters. At about 200 a second
it cost 3.7 ms. Arithmetic is therefore not the limit: a process that has slept runs on cold caches. A bare asyncio echo
takes 0.25 ms after a sleep, where a frame through the whole transport takes 0.03 ms in a tight loop.

The roofline is 8 x 0.25 ms of wake-ups, 0.9 ms of codec and 0.2 ms of syncs, or 3 ms, plus 1.8 ms for a handshake if
the partner is new. Exclusive CPU time by layer, with lattice shares and no handshakes, of about 13 ms:

| Core and codec | Event loop and driver | Receive and TLS | Send and TLS | Serializer | Log | `fdatasync` |
|---|---|---|---|---|---|---|
| 35% | 19% | 11% | 8% | 13% | 9% | 5% |

`pushsum bench --peers 80 --parameters 10000 --link unlimited --phase throughput` measured 17.8 ms an exchange, with a
handshake in every second one, at load 50 (12.6 ms with float32 shares), and 18.2 MB of PSS a peer. At that cost 32 cores
would carry 1,800 exchanges a second. That is an extrapolation; the limit is CPU and not the disk, which allowed 5,300
to 9,000 syncs a second.

| Change | Result | Kept |
|---|---|---|
| Key exchange on P-256, not the system's P-384 | 6.1 to 1.8 ms a handshake ([transport.md](transport.md)) | Yes |
| Batches inline, not in a thread | 14.2 to 9.6 ms an exchange | Yes |
| No function call for each plain field in the serializer (a prototype was measured) | 18 to 11 µs for a `Commit` in a loop, but only 2% to 3% of an exchange | Yes |
| Callbacks instead of a coroutine | Noise | No |
| No parity code at this size | 13.5 to 12.7 ms, and 5,910 to 6,180 bytes | No |
| No repair table either | 12.4 ms, and 6,790 bytes | No |

The remaining lever is the number of messages. Sending `Forgotten` with the next message on the connection would remove
one wake-up of the eight; it was not built.
