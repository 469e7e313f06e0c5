# Transport and driver

All figures are from one 32-vCPU AMD EPYC virtual machine with Python 3.11 and OpenSSL 3.0, on loopback, while other
jobs kept its load average between 4 and 35. Variants ran alternately or side by side, and every repeat is listed. CPU
time varied by up to 2x with the load, so only figures within one table are comparable.

## TLS over memory BIOs, not asyncio's TLS transport

A peer keeps up to 40 connections and should fit in 20 MB. asyncio's TLS layer allocates a 256 KiB buffer for each
connection, which is 11 MB before any payload has moved. It also hides the ciphertext, which the byte counters and the
link emulation both need.

The test opened 100 connections within one process and echoed frames. Memory is for one end, and CPU for both.

| | asyncio streams | Memory BIOs, one record at a time |
|---|---|---|
| Idle connection | 288, 288, 288 KiB | 25, 25, 25 KiB |
| Idle after a 1 MB frame each way | 1112, 1109, 1109 KiB | 73, 73, 73 KiB |
| Connect and first echo | 3.9, 6.5, 3.2 ms | 4.0, 5.0, 3.8 ms |
| 100-byte frame | 23, 24, 22 µs | 25, 33, 34 µs |
| 20 MB frame | 65, 56, 53 ms | 52, 58, 46 ms |

Forty used connections cost 2.9 MB instead of 44 MB. The price is about 8 µs for each small frame, of the 1.1 ms that
a message costs in a running peer (see [exchange-roofline.md](exchange-roofline.md)).

A memory BIO never shrinks, so the BIOs see 16 KiB at a time while system calls move up to 256 KiB. `ssl.SSLSocket`
would avoid the BIOs and one copy, but it hides the ciphertext too; it was not built.

Wrong guess: `recv(256 KiB)` would map and unmap memory for each small message. `strace -c` over 200 exchanges showed
the same 838 `mmap` and 74 `munmap` calls with `recv` and with `recv_into` on one shared buffer, and the timings
differed by less than their noise. `recv_into` stayed, with no measured gain.

## The handshake

Partners are random, so in a large swarm most exchanges start with a handshake: 0.5 to 1.0 per peer and round with 80
peers. The test ran 150 mutual TLS 1.3 handshakes in memory, three times. CPU is for both sides.

| Authority key / device key | Key exchange | CPU (ms) | Bytes |
|---|---|---|---|
| P-256 / P-256 | this machine's default, P-384 | 10.6, 10.2, 10.5 | 2,375 |
| **P-256 / P-256** | **P-256** | **3.0, 3.1, 3.2** | **2,065** |
| P-256 / P-256 | X25519 | 2.8, 3.0, 3.1 | 1,998 |
| Ed25519 / Ed25519 | P-256 | 3.3, 3.0, 3.2 | 1,787 |
| RSA-2048 / P-256 | P-256 | 2.8, 2.7, 3.0 | 3,243 |
| RSA-2048 / RSA-2048 | P-256 | 3.5, 3.3, 3.8 | 4,021 |
| P-256 / P-256, resumed from a ticket | P-256 | 2.1, 2.1, 2.1 | 1,662 |
| P-256 / P-256, authority's certificate not sent | P-256 | 2.4, 2.4, 2.4 | 1,463 |

With the machine nearly idle, the first two rows were 6.2, 6.1, 6.1 and 2.7, 1.8, 1.9 ms.

- I expected the key type to matter. It does not. The cost was the key exchange group, because the system's OpenSSL
  configuration lists P-384 first. The contexts now ask for P-256, which matches the strength of the certificates.
  From OpenSSL 3.5 on they keep the defaults, so as not to lose the post-quantum group; that version was not measured.
- Resumption saves a third, but only when the same two peers meet again, which is rare among 20,000. A ticket adds
  520 bytes to every other handshake, so servers issue none.
- OpenSSL appends the authority's certificate to each chain. Omitting it saves 0.7 ms and 600 bytes, but the `ssl`
  module has no option for it. The measurement poked the context through `ctypes`, which is not fit to ship.

## Refusals need a lingering close

In TLS 1.3 the dialer finishes its handshake before the listener has checked its certificate, and sends its first
frames at once. A listener that closed its socket with those frames unread would reset the connection, and the alert
that names the cause could be lost. A closing connection therefore sends what is queued, shuts down its output, and
discards input until the other end closes or 2 s pass. Waiting for the listener's preamble before sending would have
cost every dial a round trip.

## Batches inline or in a thread

A batch includes the arithmetic and the disk sync. In a thread it leaves the event loop free, at the cost of two thread
switches. CPU is for both sides of one push, updates included. Lag is how late a 5 ms timer fired.

| Parameters | Thread: CPU (ms) | Inline: CPU (ms) | Thread: lag p99 (ms) | Inline: lag p99 (ms) |
|---|---|---|---|---|
| 10,000 (float32 shares) | 15.2, 14.4, 13.0 | 10.5, 8.2, 10.1 | | |
| 100,000 | 28.5, 24.3, 27.1 | 25.2, 22.7, 22.9 | 4, 9, 3 | 10, 17, 8 |
| 1,000,000 | 78, 68, 72 | 67, 60, 62 | 13, 9, 3 | 40, 28, 31 |
| 5,000,000 | | | 3.9, 1.5 | |

Models of up to 100,000 parameters run inline. Above that, the thread costs about 15% and keeps the lag flat. An inline
sync blocks the other peers of the same process, which matters only when several share one.

Replacing the batch coroutine by plain callbacks gave 8.8, 9.0 and 7.9 ms against 9.4, 7.9 and 9.5 ms, side by side.
That is noise, so the coroutine stayed.

The worker was first a `ThreadPoolExecutor`. That refuses work once the main thread has returned, which would stop a
peer that a training thread still uses. It is now a daemon thread with a queue.

## A busy thread in the same process

Each TLS record and each NumPy call releases the GIL, and may wait a 5 ms switch interval to get it back. With a
spinning thread in both processes, the median 5M-parameter exchange took 766 ms (pure Python) and 438 ms (small matrix
products), against about 200 ms with none; `submit_update` took 624 and 74 ms. One run each. A switch interval of
0.1 ms gave 1,126 ms for the exchange and 177 ms for the update, so the peer leaves that process-wide setting alone.

## Link emulation

Sender and receiver each pace ciphertext in pieces of 10 ms, at least 1 KiB. One frame echoed between two shaped ends:

| Link | Frame | Measured | Ideal |
|---|---|---|---|
| 20 Mbit/s, 25 ms | 2.5 MB | 2.04 s | 2.05 s |
| 400 Mbit/s | 20 MB | 0.79 s | 0.80 s |
| 25 ms | 100 bytes | 52 ms | 50 ms |
| 40 kbit/s | 5 kB | 2.43 s | 2.00 s |

The last row is slow because each piece crosses the sender's link and then the receiver's, and there one piece takes
0.2 s. TCP's slow start, packet loss and IP headers are not emulated.
