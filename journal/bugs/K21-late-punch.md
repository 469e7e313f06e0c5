# K21: a late punch blocked its pair for 120 s, and some connections need a public host

**Found by.** A review of the known limits, by a language model. The NAT lab then reproduced the first part.

**Symptom.** If one end read its introduction more than 10 s after the other, as after a pause, every punch between the two failed for 120 s, and their traffic took a relay.

**Cause.** The first end closed its unanswered socket after 10 s, while its router kept the entry. The late SYN passed that router, found no socket, and left the entry in a state that [drops all further SYNs](../nat-transport.md).

**Fix.** The socket stays open for 120 s, as long as Linux keeps such an entry without a retransmission. A new punch replaces one that is over 10 s old, since that seldom retransmits. It costs three more SYNs for each failed punch.

**Test.** `test_a_punch_succeeds_after_one_whose_second_end_was_paused` in `tests/testing/test_nat_lab.py`.

**What remains.** A peer keeps 32 such sockets, and an end can be later still. The pair then uses a relay, and its review punches again.

## Why the rest is open

- **A join or restart needs a public host.** A NAT that filters by address passes a packet only after its host has sent one to that source. A process that has just started has no connection, so no running phone can learn that it should.
  Its first packet must therefore go to a host that accepts unknown sources. Saved punch addresses do not help: the other phone does not expect it, and a restart or a carrier changes the mapping.
- **A partition heals only through a public address that one side knows.** Once all connections across it have timed out, the same argument applies to every pair of phones. Sending SYNs to every lost phone on a schedule
  would need both ends to keep their mappings and to choose each other, and costs radio time for phones that are asleep.

Both cost only time. Updates stay on their authors' disks, and each side keeps averaging.

### A test of that argument

A language model tried to break it. It holds for a first join, for a changed address and for a symmetric NAT. **It is wrong for a quick restart:** the neighbors of a killed process see their connections end, and so do learn that they should send.

In the NAT lab, with plain sockets and no public host, one of two connected processes was killed, and started again 3 s later with the same local port and the other's saved address.
They reconnected behind two home routers, and behind a home router and a carrier NAT. They did not if the neighbor made no further attempt. Each is one run.

A peer would have to save its punch port and its neighbors' addresses, and to retry a lost neighbor with no rendezvous. That was not attempted: it would not help a phone that returns after hours, so a fleet would still need its public hosts.
Both ends of a connection that a partition has cut know each other in the same way, so the second argument also shows a cost, and not that no fix exists.
