# Punching, tunnels and the NAT lab

A dial cannot connect two phones behind NAT, so the transport gained hole punching and relayed tunnels.

## Success matrix

One punch and one tunnel for each of the 28 pairs of kinds, on real NAT (`tests/testing/test_nat_lab.py`). A punch that
was expected to fail had 0.3 s. The routers drop unsolicited packets; routers that reject them were not tried.

| Pairs | Punched | Tunnelled |
|---|---|---|
| `public` with any kind | 7 of 7 | 7 of 7 |
| Among `home`, `home_ipv6`, `shared` and `double` | 10 of 10 | 10 of 10 |
| `symmetric_ipv6` with `home_ipv6` or itself | 2 of 2 | 2 of 2 |
| Every other pair with a symmetric NAT | 0 of 9 | 9 of 9 |

## What failed

- After `expire_mappings` or `change_address`, the next punch failed (2 of 2). The closed connection lingered on its dead
  path and kept its pair of ports, so the new dial used another port. A closed punch-port connection is now reset when
  lingering ends, and within 0.2 s if its ports are needed. Both cases pass. Data still in the kernel then is lost.
- A punch's server never sent frames queued before the handshake, since it has no TLS output to send them with.

## A missed punch blocked its pair for 120 s

A NAT test timed out in CI because its two punchable peers never punched. With [thread delays](thread-delays.md), 10 of 161
swarms stayed like that for the 30 s that we watched. Our first guess, that partners are merely random, was wrong.

At short rounds a punch lasts 0.67 s. If one end is later than that, its SYN passes the other end's router, whose entry still
exists, and finds no socket. That entry is then in the state `SYN_SENT2`, and stays there for 120 s: every later punch between
those ports failed, however well it was timed. We infer that the router takes the reset, and each new sequence number, as out of window.

| Option | Result |
|---|---|
| An unanswered attempt keeps its socket for 10 s, and the next punch to that address continues it | Chosen: 0 of 136 swarms. The late SYN completes a connection, whose reset the routers accept. It costs the kernel's retransmissions of one SYN. |
| Longer punches | Not tried. They delay the relay for every pair that cannot punch. |
| A new punch port after a failure | Not tried. Every neighbor would have to observe the new mapping. An end that is over 10 s late is covered by [a longer wait](bugs/K21-late-punch.md). |

## Decisions by reasoning, with no measured alternative

- Credit is per hop, so a relay's bound of 256 KiB a direction does not depend on the ends.
- Tunnelled frames have their own inbound budget. With one budget, a carrier could wait for memory that only its own
  tunnels can release. This doubles the worst-case inbound memory.
- A tunnel frame fits one TLS record, so it causes no progress event that would extend the carrier's deadlines.
- `punch_failure_fraction` needs both names, so it fails a punch at the TLS handshake, sooner than a real timeout.
- The lab uses permanent neighbor entries, since all namespaces share a default limit of 1,024 dynamic ones.

Building the `mix` preset for 1,000 peers, about 1,960 namespaces, took 46 s in one thread on a busy machine.
