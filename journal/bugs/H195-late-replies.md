# H195: a peer whose replies are late stalled a stripe, or was never heard

**Found by.** Two seeded tests, when an unrelated change had shifted their timing.

| Symptom | Cause | Fix | Test in `tests/protocol` |
|---|---|---|---|
| An owner collected nothing for over 15 rounds. | It waited for the consent of a successor whose link was full. A call has no deadline while its callee is alive. | It gives up after a round, and avoids that neighbor for a term. | `test_liveness.py` |
| A peer with a delay of 11 s needed 35 rounds to publish. | The owner closed each connection after 8 s, and so never measured the round trip. | A run that reconnects after a timeout gets a longer one until it answers. | `test_saturated_links.py` |

The second test missed its 15 rounds with 3 of 10 seeds before the fix, and with 1 of 20 after it.
