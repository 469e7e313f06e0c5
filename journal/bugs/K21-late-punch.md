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

### A gap in that argument

A language model tried to break it. It holds for a first join, for a changed address and for a symmetric NAT. **It is wrong for a quick restart:** the neighbors of a killed process see their connections end, and so do learn that they should send.

In the NAT lab, with plain sockets and no public host, one of two connected processes was killed, and started again 3 s later with the same local port and the other's saved address.
They reconnected behind two home routers, and behind a home router and a carrier NAT. They did not if the neighbor made no further attempt. Each is one run.

### The corrected argument

A phone without a connection reaches another phone only if that one sends to its present public address and port at the same time.

| Case | Result |
|---|---|
| A first join | No fix exists. No running phone knows its address. |
| A restart or a heal after either end's address has changed, or behind a symmetric NAT | No fix exists. The other end knows only the former address or port, and only a public host can observe the new one. |
| A restart after all its former neighbors have stopped, as on the next night | No fix exists. Nobody that knows its address is running. |
| A restart or a heal with the same addresses and ports, while a former neighbor runs | A fix exists, and **was not attempted** beyond that experiment. |

A phone cannot tell the last case from the second, so every fleet needs a public host in any case, and with one, all four cases connect. The fix would help only while all public hosts are down. For that, each phone would keep sending SYNs to
every neighbor that has ended its job, and keep its punch port open without a token that an introducer has issued.

A tester (a language model) checked the corrected argument, and found one more untried case: if only one end is behind a symmetric NAT and its IP address is unchanged, the other can guess its port, with far more attempts than a peer may make now.

**Expected failure.** `test_a_phone_that_restarts_at_once_finds_its_running_neighbors` in `tests/protocol/test_known_issues.py`.
