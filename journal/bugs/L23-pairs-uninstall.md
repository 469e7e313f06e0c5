# L23: in pairs, an uninstall loses part of a published update (open)

**Found by.** A language model's independent check of the API.

**Symptom.** One of four peers saved an update of 100, waited until it was published, and was uninstalled. The others
converged to 16.7 instead of 25.

**Cause.** An update counts as published after one exchange, which moves only the partner's part of it. The peer still holds
more than its part of the average.

**Fix.** Tried, and not kept. A prototype counted an update as published after a fixed number of its peer's exchanges. In the
simulator, with 10 seeds for each row, the peer was uninstalled at that moment:

| Exchanges | Rounds waited, at most | Part of the update lost, at most: 4 peers | 16 peers |
|---|---|---|---|
| 1 | 1.0 | 33% | 47% |
| 4 | 3.1 | 17% | 20% |
| 8 | 5.3 | 1.3% | 9.9% |
| 12 | 7.2 | 0.19% | 2.9% |
| 16 | 9.2 | 0.007% | 0.37% |

No row is exact, and those under 1% outlast the default timeout of 6 rounds and the trainer's of 5. Every wait with default
arguments would fail, where a wait is promised in 1 or 2 rounds. Giving the whole update to the partner would move the loss to
the partner's uninstall. `leave`, `suspend` and the default, groups, lose nothing.

**Test.** `tests/protocol/test_uninstalls.py`, expected to fail in pairs.

**Cost.** None.
