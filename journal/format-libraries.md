# Libraries for DER and Prometheus text

## Problem

The project split DER, recognized key files and wrote Prometheus text with its own code. The key check took any file that
starts with `0x30` for a key, and the text spelled infinity as Python does. asn1crypto and prometheus_client are pure Python, and
`scripts/check-phone-install` passes with both.

## Measurements

Each import follows that of `pushsum.cli.peer`, which has 53 MB resident. Python 3.11.7 with cached bytecode, CPU time, three
runs on a shared machine.

| Import | Time | Resident memory |
|---|---|---|
| `prometheus_client` 0.27.0 | 99 to 124 ms | 3.3 MB |
| `asn1crypto.crl` 1.5.1 | 80 to 90 ms | 1.6 MB |
| `asn1crypto.parser` | 3 to 5 ms | 0.4 MB |

| Signed document | The project's 14 lines | `asn1crypto.crl` |
|---|---|---|
| 2,000 revoked certificates | 2 ms | 23 to 30 ms |
| 28,000, the limit | 34 ms, 8 MB | 362 to 469 ms, 25 MB |
| 1 MB of empty sequences, one run | 0.16 s, 5 MB | 0.55 s, 69 MB |
| 64, 128 and 256 KiB of `0xff`, one run | Under 1 ms | 1.1, 3.7 and 15.5 s |

## Decision

- **Prometheus text uses prometheus_client,** imported at the first scrape. A phone that is never scraped pays nothing.
- **Key files use asn1crypto.** They are the device's own, at most 64 KiB, and read only at enrollment. It also tells a PKCS #12
  archive, an encrypted key and another curve apart. A running peer does not import it.
- **Signed documents keep the project's reader.** I expected only the memory to matter. But asn1crypto decodes a tag number of any
  length, in quadratic time, and so does its low-level parser. A document of up to 1 MiB comes from any enrolled peer, or from a damaged
  file, and is parsed on the event loop before its signature is checked. By extrapolation, one would stop a peer for four minutes.

Verifying every document before parsing it would make the library safe there. That costs a TLS handshake and a temporary file for each
replayed document, and every peer the import, to remove 14 lines. It was not built.
