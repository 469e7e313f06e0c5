# H365: a new peer's request stopped a peer with large manifests (fixed)

**Found by.** A review by a language model, with a lowered limit in the simulator.

**Symptom.** From about 350,000 trainers in one generation, answering a catch-up request raised `ValueError`, which stopped the peer. So did a request for over about 500,000 joins.
From about 5,000 accounts a stripe, every report would have closed its connection, and each block compared all pairs of accounts.

**Cause.** Limits that were chosen for 20,000 live peers applied to tables with a row for every peer that has ever joined.

**Fix.** A body or payload of the engine may have 2 GiB, which is over 20 million joins. A larger reply refuses the call. Long dicts of integers travel as buffers, outside the limit of a header.
The union of the accounts' manifests is passed from one replica to the next, and otherwise merged as a tree.

| Rejected | Reason |
|---|---|
| Manifests as payloads of their own | Joins and handovers have the same limit, and would each need the same splitting. |
| A header of 4 MiB | Decoding takes up to 40 times the header's size. |

**Test.** `tests/protocol/test_long_history.py`, and `test_an_oversized_reply_refuses_the_call_and_does_not_stop_the_callee` in `tests/rpc/test_calls.py`.

**Cost.** A new encoding of long dicts. All downloads of a peer together are limited to 4 GiB, as before. The tables still [grow](../growth.md).
