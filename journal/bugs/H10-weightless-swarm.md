# H10: peers that had lost all weight never averaged again

**Found by.** A language model's independent check of the core under load, and one of the ledger.

**Symptom.** Three phones suspended, the peer that took their weight was uninstalled, and they resumed. None became current again.

**Cause.** A mean divides by the held weight, so publishes, gossip and pairwise merges all needed a positive one. The simulator required no convergence of such a swarm.

**Fix.** After 8 rounds without weight, each peer counts with provisional weight (`mixing/provisional_weight.py`). The mass that it absorbs stays on the disk, and enters when real weight returns, so the audit and the average of receipts are unchanged. The simulator now requires these swarms to converge.

Two designs were rejected unbuilt. Joining again creates weight, and dilutes all updates if the absent weight returns. Creating a negligible weight breaks the exact totals, and magnifies any stray mass without bound. A first version released the mass once the returning member had uploaded its difference. An update then counted 1.25 times, so the release waits for that publish. It also diluted pending mass that was no update, such as a debt's, and in pairs a leaver's provisional mass blocked its successor's handover. A written-off disk could assume and drop the weight in a loop.

**Test.** `tests/protocol/test_provisional_weight.py`.

**Cost.** Two appended records, and one more float64 model in memory and on disk while it lasts. It caused L50, W80, W81 and H60. Peers of 0.3 assume no provisional weight.
