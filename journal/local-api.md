# The local API

## Problem

An app in another language, an operator with curl and the test cluster all need to call a peer process. The bodies are
whole models (20 MB), the process should stay small, and the peer may be killed or paused during any call.

## Decisions

**HTTP on a Unix socket, with h11 and no framework.** File permissions are the only authentication that is needed, and
curl works. h11 is pure Python and parses only, so the server is a few non-blocking socket calls on the peer's own loop. I did
not measure a framework: the usual ones need compiled packages that a phone lacks.

**One connection per call.** A pooled connection cannot tell "the peer restarted since my last call" from "my request was
lost", so it would raise `PeerUnavailableError` once after every restart, or need retry rules. With a fresh connection,
`Client` has no state and no lock. The price is the fixed cost in the first row below, which is small beside a sync.

**Errors travel by class name**, and the status code is only for curl. An unexpected exception in the server becomes
`PeerUnavailableError`, because the update may have been saved and the right response is the same retry.

**`update_id` is a query parameter.** In a path, curl would normalize an id such as `../..`, and a header cannot hold a
line break.

**The checkpoint follows the delta in the body**, with its length in the query. As a tensor inside the safetensors data it
would need a reserved name, and as metadata it would need base64.

**Our own safetensors codec**, because the library has no phone wheels. It also returns views instead of one `bytes`
object. For 5M float32 parameters in 300 tensors, encoding takes 1.0 ms against 36 ms for `safetensors.numpy.save`, and
decoding 1.7 ms. Tests read and write files with the library.

## Measurements

One machine with 32 cores that ran other work (load average 15 to 370), Python 3.11, ten float32 tensors, a peer with no
partners. Times are medians in ms, and only comparisons within a row mean much.

| Call | `Peer` | `Client` |
|---|---|---|
| `get_status` | 0.13 | 0.92 |
| `get_estimate`, 10k parameters | 0.21 | 2.1 |
| `submit_update`, 10k | 2.5 | 5.2 |
| `get_estimate`, 5M | 9.3 | 30 (before the change below) |
| `submit_update`, 5M | 124 | 140 (1,137 in a second run at the peak load) |

- **Reading the response body with `recv_into`** instead of through h11's buffer, `get_estimate` at 5M, alternating old and
  new: 22.6/18.4, 18.3/20.1, 22.5/19.7, and later 35.8/22.4, 34.6/26.0, 32.7/27.3. It won five of six. The server still
  reads through h11, which also gives it chunked uploads; the sync dominates there.
- **One BLAS thread.** Importing NumPy started 32 OpenBLAS threads in each peer process. With `OPENBLAS_NUM_THREADS=1` as
  the command's default, start-up CPU fell from 2.1 s to 0.9 s. Memory did not change (43 MB resident, 25 MB private).
- **Lazy subcommands.** `pushsum --help` takes 0.2 s and does not import NumPy.
- **The schema**, 5M parameters in 300 tensors: `flatten` with its range check takes 4.8 ms. `unflatten` from float64 takes
  7.6 ms for float32, against 4.0 ms for a bare `astype`; the difference is the clip that keeps infinity out. It takes
  19 ms for float16 and 45 ms for bfloat16, mostly in the cast.

## One table of operations

`Peer`, `Client`, the server and the driver each had their own copy of the 17 operations' checks or encodings. Reading them
side by side found arguments that had no effect, or a different one on each path:

| Argument | Before | Now |
|---|---|---|
| `timeout_s=None` | `Client` used the default, and `Peer` raised | Both raise |
| `mixed_after`, another peer's receipt | `Peer` waited for its own update with that index, and `Client` raised | Both look up the id |
| `generation` of a `base` without tensors | Ignored | It applies, unless it is the default 0 |
| `base.round_index` far ahead of the peer's | The staleness check always passed | `StaleUpdateError` beyond K rounds |
| An invalid `timeout_s` of `Peer.suspend` | The stop callbacks ran before the error | The check comes first |

`peer/operations.py` now declares each operation once. Generating the public methods from it would be shorter, but editors and
type checkers would lose their signatures, so `peer/front_end.py` spells them out once for both classes. A test compares the
table with the interface and with the routes in the manual.

A repeated `update_id` still saves nothing, even with another `checkpoint` or `step_weight`. Raising a conflict there would fail
the retry of an app that rebuilds its checkpoint after a crash, and an app that then picks a new id would apply its update twice.

`python benchmarks/local_api.py`, five alternating runs on 32 cores at a load average of about 90. Each cell has the
best, median and worst of the runs' medians, in ms. Every pair of ranges overlaps.

| Call | Before | After |
|---|---|---|
| `Peer.get_estimate`, 10k | 0.15 / 0.2 / 0.24 | 0.15 / 0.25 / 0.38 |
| `Peer.submit_update`, 10k | 1.55 / 2.23 / 5.57 | 1.43 / 1.92 / 2.84 |
| `Client.get_estimate`, 10k | 1.18 / 1.4 / 1.5 | 1 / 1.13 / 1.28 |
| `Client.submit_update`, 10k | 3.78 / 3.85 / 5.6 | 2.86 / 3.49 / 4.82 |
| `Peer.get_estimate`, 5M | 15.8 / 17.5 / 18.8 | 13.6 / 18.2 / 21.9 |
| `Peer.submit_update`, 5M | 62.6 / 110 / 118 | 52.6 / 73.5 / 121 |
| `Client.get_estimate`, 5M | 11.1 / 13.2 / 15.6 | 12.9 / 13.5 / 17.3 |
| `Client.submit_update`, 5M | 71.2 / 108 / 126 | 93.2 / 108 / 118 |

## Wrong guesses

- I first pluralized `_count` fields for Prometheus, which produced `pushsum_join_copys`. Metrics now keep the field's name.
- I assumed that `connect` waits for room in the backlog, as it does for TCP. On a Unix socket with a timeout it fails at
  once. A Python build whose `SOMAXCONN` is 128 showed it with 148 concurrent callers. `Client` now retries until its timeout.
- I assumed that `typing.get_origin(NDArray[...])` is `np.ndarray` in every NumPy. It is not in 2.6, where no peer could be
  imported. Only a run on Python 3.13 found it, because Python 3.11 gets an older NumPy.
