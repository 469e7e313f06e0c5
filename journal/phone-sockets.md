# Sockets on a phone

## Problem

Four faults were reproduced on Linux. One `ENOBUFS` dropped bytes from the TLS stream. A send on a closed connection killed a
process that does not ignore SIGPIPE. A listener that was shut down, as iOS does to a suspended app's, stayed dead. And a peer
behind a path MTU of 1,280 with no ICMP errors never finished a handshake. Nothing here has run on an Apple system.

## Path MTU

| Option | Result |
|---|---|
| `tcp_mtu_probing` | Not built: it is a system setting, which an app cannot change. |
| Lower the segment size after a stalled handshake | Not built: it needs state for each path, and a small handshake can pass where payloads do not. |
| `TCP_MAXSEG` of 1,220 on each dial and punch, and no "don't fragment" bit | Chosen. The SYN carries the limit, so it applies to both directions. Routers fragment IPv4 below 1,280. |

Two real peers in network namespaces, with ICMP errors dropped, stayed at an error of 1.0 for 60 rounds before, and now reach
3e-4: for IPv4 at 576, private IPv4 at 1,280 and IPv6 at 1,280.

The cost is 84 more header bytes for every 10 kB, by calculation. Plain TCP through a 20 Mbit/s token bucket, in alternate runs of
10 MB, moved 19.00, 18.68 and 19.03 Mbit/s without the limit, and 18.89, 18.83 and 18.82 with it. Loopback and private routes with
jumbo frames are exempt, since they would send up to 50 times the packets. Apple's kernel source enables black hole detection by
default and only lets `TCP_MAXSEG` be lowered, so nothing is set there.

## The others

- **SIGPIPE.** Ignoring the signal would change the app's own behavior, and a flag on each call misses asyncio's `sock_sendall`.
  So every stream socket is a `StreamSocket`, and so is each one that it accepts.
- **Listeners.** An error from `accept` needs the socket to become readable, which nothing promises. Apple's `solisten` refuses a
  defunct socket, so a repeated `listen` is the check. The new socket takes the old descriptor, so its owners need no change.
- **Long socket paths.** `pthread_fchdir_np` is a private interface, and `chdir` affects all threads. A symbolic link with a short
  name needs neither.
- **The punch port.** An exclusive socket chooses the port and closes, and a shared one binds it. Another process could take it
  in between. That dial then fails, and the next one chooses again.
- **`F_FULLFSYNC`.** SQLite falls back to `fsync` after any error. pushsum does only after "not supported", since a successful
  `fsync` after `EIO` would confirm lost data.
