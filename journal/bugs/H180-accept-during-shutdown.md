# H180: a connection during the shutdown logged a traceback

**Found by.** A language model's load script, in 1 of 4 runs.

**Symptom.** A peer that was suspending logged `InvalidStateError`. The client lost its connection and retried.

**Cause.** asyncio's `sock_accept` sets a result on a future that was cancelled in the same iteration of the loop.

**Fix.** The server removes the listener's reader before it cancels the task.

**Test.** `test_a_connection_in_the_iteration_of_the_shutdown_logs_no_error`.

**Cost.** None.
