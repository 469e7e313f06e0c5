# Rolling upgrades

## The problem

The upgrade to 0.2 required all peers to upgrade together, which an app store cannot do. In 0.2 one added field closes the
connection as a malformed frame, so every change to a message needed a new protocol version. And a peer takes another version for
a dead address: in a swarm of 64 that is split in half, a peer of 0.2 makes 3.3 to 3.8 failed dials a round, for as long as the split lasts.

## The encoding

| Option | Assessment |
|---|---|
| Field names or numbers in each message | Not built. Fields could also be removed, but every field would cost more bytes, and the disk would need a second layout. |
| Protocol Buffers | Not built. Weights are integers above 64 bits, arrays must not be copied, and phones would run its pure Python path. |
| Positional fields, with unknown trailing fields and message tags ignored | Chosen. The layout is unchanged, so disks and signed documents need no migration. |

`benchmarks/message_encoding.py`, three alternating runs on a busy machine:

| Commit | Control bytes of a peer in a round | µs to encode a message | µs to decode it |
|---|---|---|---|
| 7888a9b | 33,787 | 6.67, 7.55, 5.93 | 6.83, 7.71, 6.26 |
| 7066609 | 33,792 | 6.42, 5.74, 5.50 | 6.66, 7.15, 6.63 |

Two things stay strict. An unknown kind of share is an error, since a receiver that skipped it would acknowledge mass that it has
not credited. An unknown field on disk is an error, since the next snapshot would drop it. The weakness of positions is that a
reordering is easy to overlook, so a test compares the types with a snapshot.

## Versions and features

A range of versions, as in TLS, is useful only if a release implements several protocols, and we keep one. So the versions in
the two preambles must be equal, and gradual changes are features. `required_features` is in the first `Hello` of this kind although it is empty:
a release that later deletes a fallback needs today's peers to recognize the refusal.

## Dialing the other side

| Option | Assessment |
|---|---|
| Retry it as a lost address, as 0.2 does | 3.3 to 3.8 failed dials of a peer in a round. |
| Never dial it again | Not built. Nobody can dial a phone behind NAT, so one that upgrades first would stay alone. |
| A backoff for each address | Not built. The rate would grow with the contacts, of which a peer has 64 or more. |
| Block it, with one recheck an interval for all addresses | Chosen. 0.04 to 0.06 failed dials. |

An upgrade is a restart, so a contact with a new incarnation unblocks its address. Without that rule, a member could not dial an
upgraded owner of its own group. A recheck that is not refused is followed by the next at once, which ends the split quickly.
Blocked addresses are saved with the lost ones, or a phone would know only its seeds after its own upgrade.

The first version rechecked seeds and the receivers of shares 16 times as often as other addresses. By calculation, three old seeds then
delay the other contacts by up to 48 rechecks. The two kinds now alternate.

An upgraded peer cannot stop 0.2 from dialing. That would take a `Hello` and a `Goodbye` in protocol version 2, and the old peer would record it as having left.

## Against 7888a9b

`benchmarks/rolling_upgrade.py --old 7888a9b`: 64 processes, rounds of 1 s, up to two runs at a time on 8 shared cores. The mixing code changed between
the rows. In every run no receipt was missing or counted twice, and the audit found all weight live.

| Flags | Receipts | Rounds to 1e-3 at the end | Longest stall in rounds: old side, new side |
|---|---|---|---|
| None, with a departure timeout of an hour | 8,236 | 6.0 | 3.8, 7.1 |
| `--seed 2 --stop-methods kill` | 8,538 | 8.1 | 1.5, 4.9 |
| `--seed 1 --stop-methods suspend suspend terminate suspend` | 12,180 | 15.5 | 1.8, **14.2** |
| None | 11,560 | 5.2 | 3.8, 5.4 |
| As the third, with `--as-steps` | 15,035 | 4.9 | 3.7, **23.9** |
| None | 10,981 | 3.9 | 1.2, 7.5 |
| As the fifth | 13,648 | 8.4 | 5.0, **18.2** |

The script's limit for a stall is 12 rounds, so the bold runs fail. In them every phone suspends before it upgrades. The wrong guess was
that this is the safe way to upgrade, since it leaves no share in doubt. But it leaves the phone's weight on the old side.

- With plain updates, up to 36 upgraded peers at a time waited for weight, because their group held under half of what its members had joined with.
  The deployment guide therefore moves half of the weight first, on the public peers.
- With steps, the stall was at the start. The new side had one public peer and at most 7 peers, and none was current until the second public peer
  upgraded. The first guess was slow discovery, but the last run counted 70 withheld publishes in that time, which is 14 rounds of all 5 stripes.
  That is the wait for late mass in a group that is lighter than the heaviest peer. It protects the Same model promise, and ends within 30 rounds.

The guide's order, with half of the public peers first, has not been measured.

After the core was restructured (96e311f and later), six runs on idle 8-core machines gave these stalls. No receipt was miscounted, and every audit balanced.

| Flags | Receipts | Longest stall in rounds: old side, new side |
|---|---|---|
| None, `--seed 2`, `--seed 4` | 9,499; 10,156; 9,302 | 4.2, 6.5; 4.0, 5.2; 3.0, 7.9 |
| `--seed 3 --as-steps` | 9,742 | 4.0, 6.6 |
| `--seed 1 --stop-methods suspend suspend terminate suspend` | 10,821 | 2.4, 7.3 |
| The same with `--as-steps` | 12,024 | 2.5, **17.6**, with 55 withheld publishes |
