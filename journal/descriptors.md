# File descriptors

## Problem

macOS and iOS give a process 256 descriptors by default, and the transport accepted 256 connections. When 300 dial-only
peers restarted at once, a listener could not open its next snapshot. That was a `StorageError`, which stops the peer.

## Options

1. **A lower fixed limit on connections.** A public peer needs several hundred, and no constant knows how many descriptors
   the app or other peers in the process hold.
2. **Raise the soft limit.** A library should not change its process, and the hard limit may be as low.
3. **Count the open descriptors.** That needs `/proc`, or a scan for every connection.
4. **Read the new descriptor's number.** Chosen. POSIX allocates the lowest free number, so refusing the top eighth of
   `RLIMIT_NOFILE` keeps it free of inbound sockets, whoever holds the rest. Dials and the local API stop later, so a full
   peer can still reach others and be called.

The app can still take the top eighth. So a locked data directory holds three spare descriptors, gives one up when `open`
fails, and takes it back with `dup2` when the file closes. It syncs through its lock's descriptor.

## Results

Two listeners with a limit of 256, while 300 dial-only peers restart: at most 225 descriptors, and neither stops (one run).
The tests use a limit of 128. There a peer holds 90 connections, and writes snapshots while the app has every free descriptor.
