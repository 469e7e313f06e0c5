# Watching the model and naming devices

In a trial of release 0.4, the training loss fell while held-out perplexity rose from 98 to 177. The operator had no
score, no checkpoint to return to, and no way from a join to the name that `pushsum revoke` takes.

## Names

Only the last option was built. Sizes are computed for 20,000 joins, which took 0.8 MB without names.

| Option | Size | Outcome |
|---|---|---|
| Ask each device, as an audit does | None | A phone that is asleep has no name. |
| A hash of the name | 1.1 MB | Only a machine with the swarm directory can resolve it. |
| The certificate and a signature | Over 10 MB | It would stop forgery, but is above the limit of 5 MB. |
| The device states its name, and neighbors refuse a wrong one | 2.1 MB at most | Copies of a directory under different credentials would be refused for relaying each other's join. |
| A neighbor sets the name from the TLS certificate | 1.06 MB with 10 characters, 2.14 MB with 64 | Chosen. |

In each run a device already sends its join to 3 neighbors, so there is no new message. A new name costs one more flood.
The name has its own version, because the device raises the join's version concurrently. Rows without a name are
encoded as before. The simulator has no certificates, so its byte counts omit names. Joins remain unsigned.

The last activity costs nothing: labels jump to the wall clock in each run, so the end of an author's labels is the start of its last
run with a publish. The watcher counts training peers as the authors whose labels have grown between two samples.

Listing 20,000 devices with 8 stripes took the answering peer 0.27 s of CPU, and the reply had 0.35 MB (synthetic joins, one run).

## Checkpoints

The best loss is in the best checkpoint's own metadata. With a separate index, a crash between two writes could let a worse model replace it.
A new generation does not reset the best loss, since a bad publish is a reason to roll back. If it scores better, the earlier best is kept beside it.

## Wrong guesses

- The launch example first had one permanent peer. Once the phones had stopped, it was not current, and every read timed out.
- Its first fault scaled the labels by -50. The trainer's own `max_step_ratio` dropped those steps. A factor of -4 passes.
- Revoking the phone did not remove its [step weight](bugs/revoked-trainer-pads-divisor.md).

## Latency, and refused and exposed steps

Block headers show only published steps, and no time of saving, so only a step's author knows these. They are four more digits of the census in the masked vector of
[fleet metrics](metrics-in-batches.md), and need no message. As names of `record_metric` they would have used 4 of the application's 16, 14 digits each, and made every window active.

A stopping peer hands its counts over only together with recorded values, because a stop should not wait for them alone. In one run of the launch example,
the windows had 15 of the 16 steps. The page was checked in a screenshot of headless Chromium.
