# Credentials and revocation

## Problem

Peers need mutual TLS with no server, and a phone has the `ssl` module but not `cryptography`. So a peer must load and
check its credentials, and verify a revocation list, with the standard library alone.

## One file per device

The alternatives were a directory of PEM files or an archive. A directory is easy to copy incompletely, and an archive
must be unpacked to disk, because `ssl` loads a key only from a path. The file is instead TOML whose key and certificate are
multi-line PEM strings. OpenSSL skips text outside PEM blocks, so it reads the same file directly, and the key is never
copied. The authority's certificate is bare base64, or OpenSSL would load it as part of the chain.

Loading runs a TLS handshake of the device with itself, in memory and with the time check off. That proves that the key
matches the certificate and that the authority signed it, and yields the name and dates for a clear expiry message, with no
X.509 parser. A cold load took 23 ms.

## Key type

CPU time of one mutual TLS 1.3 handshake in memory, both sides, and its bytes; three runs of 200 on a busy machine with
OpenSSL 3.0:

| Certificates | ms | Bytes |
|---|---|---|
| P-256 | 2.64 to 2.78 | 2,275 |
| P-256, with the default two session tickets | 3.29 to 3.36 | 3,423 |
| Ed25519 | 2.70 to 2.89 | 2,001 |
| RSA 2048 | 3.09 to 3.24 | 4,233 |

I expected the key type to decide the cost, but my first run gave 9.5 to 11.8 ms for all four. The cause was this
machine's default key exchange group, P-384; the table is with P-256 selected. I kept P-256 certificates: Ed25519 saves 274
bytes and no CPU. Tickets are off, since no connection resumes a session.

## Revocation

Options:

1. **Short-lived certificates.** They need a renewal service that is always online, which is a server.
2. **A file that the operator delivers to every device.** A phone that misses the delivery accepts the revoked device
   until its own renewal.
3. **Gossip of a signed list.** Chosen. One peer needs the list, and a swarm that has revoked nothing sends no bytes.

The difficulty of 3 is checking a signature without `cryptography`, and I did not want to write ECDSA. The list is a
standard X.509 CRL, so OpenSSL can check it: the peer loads it into a temporary context and runs the same handshake with
itself. A test flips one bit in every byte of a list, and all are refused. The serial numbers are then read by a 15-line DER
splitter and enforced after each handshake. Leaving enforcement to OpenSSL would not cut connections that are already open,
and it would make the list's dates matter.

The gossip sits in the transport, so the averaging protocol and the simulator know nothing about it. A refused device is
sent the list. Without that it would see only closed connections and could not say why.

## Enrolment speed

`pushsum enroll` with 1,000 names took 5.3 s on the busy machine, 3.7 s of it CPU. Each device costs four syncs, because its
serial number must be durable before its certificate exists. The registry is one small file per name, so the cost per device
does not grow with the swarm.

## Files as people save them

Of 24 variants of `swarm.toml` (BOM, CRLF, quoting and so on), two needed a change. A no-break space gave only "Invalid
value", and the message now names the character. An empty file silently selected every default, and is now an error.
