# W10: four calls did something other than what their caller probably meant

**Found by.** An earlier review by a language model.

| Case | Cause | Fix | Test |
|---|---|---|---|
| An update with neither `base` nor `generation` was added to a new generation. | Nothing recorded which model the caller had. | `Peer` and `Client` use the generation of the last estimate that they returned. The server does so for all plain HTTP callers together, until it restarts. A caller that has read none, like `pushsum submit`, gives the peer nothing to check. | `tests/peer/test_implicit_generation.py`, `test_local_api.py` |
| `enroll` signed and spread a draft `swarm.toml`. | Every enrollment signed the file. | Only the first does. Later ones use the signed settings, and warn. | `tests/identity/test_enrollment.py` |
| `adopt=True` without seeds joins with `model`, and the default of False moves the average. | A peer without seeds is a swarm's first. The average of the joined models is the product's promise. | None: both results are right for the first peer and for plain averaging, whose calls are identical. | |
| `publish` omits an added layer (open). | In a checkpoint, a new layer and a frozen one look the same, and a swarm's schema lists neither. | None. Refusing would refuse every checkpoint with a frozen layer. The omitted tensors are listed. | `test_publish_refuses_an_added_layer` |

**Cost.** After a new generation, a program that passes no `base` must read an estimate before its next update.

That generation is kept for each thread, since a monitoring thread's read admitted another thread's old update. A program that reads
and submits in a thread pool must therefore pass `base` or `generation`.

**Why an added layer has no fix.** A swarm that averages `a` with `b` frozen or excluded, and one whose model has only `a`, have the same
export. The checkpoint with `a` and `b` is the same file too. `publish` is promised to accept it for the first swarm, so it cannot
refuse it for the second. An application with the added layer then gets an error that names it.

**Later fix.** That reasoning kept a promise that was the fault. `publish` now needs `--omit`, and an update that names no generation and follows
no read is for generation 0 (`tests/cli/test_fleet_commands.py`). No case is open.
