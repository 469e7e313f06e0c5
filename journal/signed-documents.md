# Signed documents

## Problem

Settings were plain text in each credentials file. A change needed a renewal and a restart of every device, peers with different
round periods did not notice, and a device could raise its own `max_update_norm`. Revocation lists already spread by gossip.

## Checking a signature on a phone

A peer has no `cryptography`, and the ssl module verifies only certificates and CRLs. These options were compared by reading, not
measured.

| Option | Outcome |
|---|---|
| ECDSA in Python | About 30 lines of our own cryptography. Rejected. |
| A certificate with the content in an extension | OpenSSL verifies a chain only in a handshake, which needs that certificate's private key. |
| **A CRL with the content in an extension** | Chosen. The revocation list's parser, verifier and gossip serve all three kinds, and released lists stay valid. |

A settings document with a CRL number would be an empty, signed revocation list to version 0.1, and could readmit revoked devices.
So the kind and the number are inside the extension.

Gossip stays below the protocol. A revoked device, an auditor and a peer with another model must all get documents, and none of
them completes a `Hello`.

## Who signs

`renew` has always carried an edited `swarm.toml`, so `enroll` and `renew` sign a new version when it has changed. The alternative,
issuing the last configured version, would silently break that. The cost is that one enrollment spreads an edit to the whole fleet.

## Changing the round period

Both round counters were a time divided by the period. A change from 10 s to 5 s would double `swarm_round_index`, which drives
learning-rate schedules, and make every update's base stale. The swarm time is therefore rescaled, and the local counter gets an
offset. Swarm times in different periods are not comparable, and a peer jumps to any partner's, so such peers do not mix or read
each other's clocks. Unsigned settings are exempt, since nothing would reconcile them.

A change builds a new mixer instead of updating the values that its parts derive from the settings. In the simulator, 200 peers
with 5M parameters were all current 20 s after a change from 10 s to 5 s, and sent 9 MB each (41 MB at most), because new groups
must agree on one estimate. That is too much for a learning rate or for tightening `max_update_norm` in an incident, so neither
regroups.
