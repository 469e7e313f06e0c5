# H95: a signal or a fork could hang a trainer that recorded metrics

**Found by.** A language model's independent check of the fixes for H27 and H28.

**Symptom.** `Peer.suspend` in a signal handler never returned if the signal had interrupted `record_metric`. A child that
was forked while metrics were being sent hung in `Peer.close`.

**Cause.** Stopping a peer sends the trainer's buffered metrics, which needed locks that the interrupted or missing thread
held.

**Fix.** Recording appends to a queue with no lock, and a forked child runs no stop callbacks. A later check hung a
handler that had interrupted `close` itself. A flush now waits at most 2 s for another, and every `close` schedules the cleanup.

**Test.** `tests/training/test_metric_interrupts.py`.

**Cost.** Values are averaged when they are sent, so up to a round of them is in memory.
