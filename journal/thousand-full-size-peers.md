# Do the bytes and rounds hold at 1,000 peers with 5M parameters?

**The question.** The simulator gives 11.0 MB a peer, with a smaller model whose bytes it scales. Do 1,000 real peers with the real model, 20 Mbit/s links and 50 ms
round trips send that little, and do they keep every promise through a real power loss? One machine cannot answer it: the peers need 190 GB.

**The setup.** 32 virtual machines with 5 cores and 20 GB each, with tunnels between them that use the same cores. One was several times slower than the rest.
It ran the first peer.

| Run | Commit, and seeds | MB a peer | Rounds | Result |
|---|---|---|---|---|
| Reference, seed 1 | The first, with one address for all | 15.3 | 4.8 | Passed, with two blocks a stripe and 17 exposed uploads |
| Reference, seed 2 | A second, with a tree of addresses | 11.1 | 3.8 | Passed |
| Reference, seed 3 | The same | 11.1 | 3.8 | Passed |
| Reference, seed 1 | The same | 18.2 | 4.8 | **Failed** progress: 630 reports that a peer was not yet current when the updates began |
| 10% slow, an update a minute, three power losses | The same | 132 until it stopped | | **Failed**: every disk filled up |

**The first run** dropped 17 stragglers, which were only busy. Their updates then needed a second block, which cost every peer 4 MB and hid them in no batch.
Stragglers are now dropped only from sums of steps. The second and third runs also changed the addresses, so they do not measure that change by itself.

**The start is the weak part.** With a tree of addresses, a peer's memory was 210 MB instead of 154. We infer, but did not trace, that no founder was alone, so that no account had a shared
model and 1,000 equal models went up as masked mass. In the fourth run that had not finished after 10 rounds, and its bytes are in the 18.2.

**The power losses** hit three machines 110 to 160 s after the start. Peers opened 12 more accounts and downloaded 15 whole ones each, and directories
reached 323 MB. We had sized the disks, at 250 MB a peer, from the fault-free runs. From 210 s on, 995 peers stopped with a clear error. Their disks kept conservation, saved and exactly once, with a
drift of 3e-15, but the run says nothing about convergence. Its updates began after only 6 rounds, probably before the start had finished.

**Next.** Let equal models share one copy in a mass start. Find out why a plain update under faults leaves so many accounts and so much on disk, and then repeat the last run. [Both are done](twenty-thousand-peers.md).
