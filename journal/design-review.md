# Design review

A model-run review, by a model that had not written the code. It read `protocol/`, `peer/`, `network/` and `storage/` in
full, and most of `tensors/`, `cluster/`, `benchmark/`, `scenarios/` and `training/`. Of `simulation/` it read only the
final checks, and of `cli/` a few commands. Duplicate and dead-code scans covered all of `src/`. No module is over 500
lines, and no function over 70.

## Bugs

| Finding | Outcome | Test |
|---|---|---|
| A light peer's pending update never mixed in a swarm that agreed, because no sketch shows pending mass. Found in acceptance testing. | The peer now asks for weight, and does not count as mixed until it has merged the update. | `test_a_pending_update_mixes_although_all_estimates_agree` |
| Message fields were checked for type and finiteness, but not range. A clock or weight of 1e308 overflowed in a handler, and the clock was saved and passed on. | `protocol/validation.py` checks ranges before any handler runs. | `tests/protocol/test_validation.py` |
| Malformed evidence against a first incarnation caused a rollback with no debt. The ledger no longer balanced, so the disk failed to load. | Such evidence is ignored. | The same file |
| A float64 estimate of 1e99 passed the check and became infinite in float32. | An estimate must be float32. | The same file |
| `read_holdings` counted a repeated directory twice. | It is refused. | `test_a_repeated_directory_is_refused` |

The field test replaces one number or array in a tenth of all messages by an extreme value, across restarts. It passed
120 runs after the fixes; the suite keeps 12.

## Structure

| Finding | Outcome |
|---|---|
| A sketch was validated by calling `estimate_rms` and dropping the result, in three places. | `check_sketch` |
| Two connection queries, the directory sync and the size limit of a ledger report were each written twice. | Each is written once. |
| `RECORD_SERIALIZER` had no use outside tests. | Moved to the test harness. |
| Names such as `wants_share`, `heir`, `courtesy` and `solvent`. | Renamed. `Hello.wants_verdict` stays, as part of the wire format. |
| Comments on blob deletion and TLS tickets, the schema refusal and the bound on join records were wrong or outdated. | Corrected. |
| Most other reports of the duplicate scan are dataclasses of one shape, or the signatures of `PeerInterface`. | Left. |

## Left open

All but the first are from reading, and were not measured.

- On a leaf, `mixed_after` returns after the next exchange, while the update may still be pending. Waiting for the push
  and the following pull would also slow a leaf's trainer, so [guarantees](../docs/guarantees.md) states the limit instead.
- A share in doubt with a destroyed peer is kept, and retried every eight rounds, for ever. A staged one holds a
  model-sized vector. Dropping it could lose mass if the peer returns, so any bound needs an operator's decision.
- The benchmark sums disks itself, in threads, with the same rule for shares in flight as `read_holdings`.

Two further findings were fixed after the review: copies of a join record now stop at 16, and a gossiped mean of the
joined weights, which nothing used, was removed.
