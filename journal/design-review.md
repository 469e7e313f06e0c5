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

Two further findings were fixed after the review: copies of a join record now stop at 16, and a gossiped mean of the
joined weights, which nothing used, was removed.

## Second review: the packages around the peer

Another model that had not written the code read `cli/`, `tensors/`, `cluster/`, `benchmark/`, `training/`, `report/`,
`scenarios/` and `simulation/`, and ran about 30 commands with invalid or extreme options. It found no bug in `tensors/` or
`report/`, and no dead code: every name without a caller is public, a framework hook, or an entry of the fault table.

| Bug | Test |
|---|---|
| A `user_state` that is no dict, or a float `step_count`, was saved. No trainer could then resume on that peer. | `test_a_checkpoint_that_could_not_be_restored_is_not_saved` |
| The benchmark ignored a failed background update, so it could measure less load than it reported. | `test_a_failed_background_update_fails_the_phase` |
| One NaN among the repeats made a figure's median, minimum and maximum depend on the order of the runs. | `test_summary_skips_runs_that_did_not_measure_a_figure` |
| Churn faster than peers start crashed the benchmark. | `test_churn_waits_when_every_peer_is_being_replaced` |
| Text output rounded listed integers to six digits, failed seeds included. | `test_listed_integers_keep_every_digit` |
| `run --start-time nan` and an oversized `bench --parameters` ended in tracebacks, and `simulate --slowdown 0.5` was accepted. | The tests of invalid options |

| Structure | Outcome |
|---|---|
| The benchmark summed disks itself, with its own copy of the rule for shares in flight. | It calls `read_holdings`, which now replays large files in threads. |
| The check for a repeated directory was written twice. | `check_distinct_directories` |
| The `Cluster` module also held the general `map_in_threads`, and three pools were sized by `os.cpu_count`, which ignores CPU affinity. | `threads.py` |
| The trainer copied the whole model to list its names. | `list_shared_names` |
| `demo` checks `--report` itself, and exits with 1 where `run` and `check` exit with 2. | Left, since exit codes are public. |

### Auditing stopped disks

`Cluster.audit` makes two passes, and replayed every stopped disk in each, in 64 threads. The replay of a small model is
many short system and NumPy calls, each of which releases the GIL and then waits for it. Replays now get one thread if
the largest state file is under 8 MiB, and up to 16 otherwise. The threshold was chosen, not tuned. A report is reused while
the hash of its state file is unchanged. Size and modification time were rejected as the key, because small frames overwrite
preallocated space and timestamps are coarse.

Old and new alternated three times, on 2 cores of a busy machine. Each run audited twice, in seconds:

| Stopped disks | Old, either audit | New, first audit | New, second audit |
|---|---|---|---|
| 64 of 1,000 parameters, 20 MB in all | 29.6-35.5 | 2.8-4.2 | 0.04-0.07 |
| 8 of 2M parameters, 201 MB in all | 5.8-7.3 | 2.1-2.5 | 0.04 |

The first audit replays each disk once instead of twice, so the cache explains a factor of about 2 and the thread count the
rest. Peak memory with the large disks fell from 334-351 MB to 126-130 MB.

### The simulator's speed

The guess was that tracing, the checker and serialization dominate a seed. A sampling profile of seeds 0-49 (0.76 s each) is
flat: the step check takes 10%, state digests 7%, `Network.send` 8% and garbage collection 1.5%. Tracing is already skipped, and
most of the rest is production code. The digests and the step check are the checks themselves, and the sizes that `send` samples
decide each seed's timing, so nothing was changed.

## Following one update

After the core was split into layers, a model that had not written it read the path from `Peer.submit_update` to another
phone's `get_estimate`, in the default mode. It had read the README, the previous architecture page and the authors' short notes on
their packages, so it knew more than a reader of the code alone. No person has repeated this reading.

| What it could not follow | Outcome |
|---|---|
| The architecture page showed packages that no longer exist, and named no module for any step. | It lists the layers, and each step's modules and record. |
| Nothing visibly calls `PeerDriver.submit_update`, which is found by the operation's name. `Peer._execute_operation` documented only an error. | Both docstrings name the next call. |
| The chain of calls ends in `save_update`, and nothing said what continues it. `UpdateSaved` did not say what it changes. | `PeerCore.submit_update` points to `advance`, and the record has its formula. |
| `PeerCore` and `ProtocolNode` seemed to have one job, and `_set_time` returns the node and may close connections. | Docstrings |
| Handlers were said to "only record", but they credit shares and answer gossip. | Corrected |
| `LocalMass` said that only a rebase changes the estimate, which leaves an update no way in. | Corrected |
| `Uploader._upload_stripe` has three routes, and takes an invitation that no owner has sent. | A docstring. It is still the hardest function on the path. |
| An update never enters the table of a stripe's upload, which is for rebases. | The architecture page says so. |
| "Merge" meant joining a group, publishing alone, and uploading a rebase's difference. | The last is `is_rebase_uploaded` and `is_rebase_published`. Two meanings remain. |
| Three methods named `handle_share` called each other. | `handle_share`, `route_share`, which states where each kind goes, and `record_share` |
| In gossip, `_finish_exchange` moved the mass and `_end_exchange` did not, and `_find_exchange` completed a request. | `_commit_difference` and `_match_reply` |
| A `Delivery` on an upload channel credits nothing. | A docstring: it asks for an outcome. |
| `ByteBudget` has nothing to do with `Budget`. | A docstring; the name remains. |

| Written more than once | Outcome |
|---|---|
| The constructors of over 20 components took and stored the same writer, clock, connections, counters and random source. | `PeerContext`, about 180 lines fewer. The cost is that a signature no longer shows whether a component writes to the disk. |
| `is_estimate_unverified` was in two objects, and the mixer assigned both. | Only `LateMass` has it. |
| The lookup of a connection to one incarnation, three times; "host:port", twice | `Connections.get_by_contact`; `join_address` |

Vulture found no dead function in the runtime, and a scan for repeated expressions found only fragments of one or two lines.
So the runtime will get much shorter only by losing a mechanism or a feature. Each change left the counters of 24 simulated seeds equal.

Left open:

- `GroupMixer` has about 30 attributes and `ProtocolNode` 28, many of them components. Nothing explains the order of the calls in
  `GroupMixer.advance`.
- `LocalMass.changed_stripes` is one set that the ledger, the uploader and the pairwise mixer all change. `Uploader.install_publish`
  undoes one of the ledger's writes to it.
- `Connection` is a record whose fields four modules assign.
- `PeerState.holding` is a `LocalMass`, and variables named `protocol` hold a `ProtocolNode`.
- "Batch" means both one step of the driver and a set of masked uploads.
