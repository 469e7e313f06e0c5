# L23: in pairs, an uninstall loses part of a published update

**Found by.** A language model's independent check of the API.

**Symptom.** One of four peers saved an update of 100, waited until it was published, and was uninstalled. The others
converged to 16.7 instead of 25.

**Cause.** An update counted as published after one exchange, which moves only the partner's part of it. The peer still holds
more than its part of the average.

**Fix.** An update is published after 24 of its peer's exchanges (`mixing/pair_spread.py`). In the
simulator, with 8 to 10 seeds for each row, the peer was uninstalled at that moment:

| Exchanges | Rounds waited, at most | Part of the update lost, at most: 4 peers | 16 peers |
|---|---|---|---|
| 1 | 1.0 | 33% | 47% |
| 4 | 3.1 | 17% | 20% |
| 8 | 5.3 | 1.3% | 9.9% |
| 12 | 7.2 | 0.19% | 2.9% |
| 16 | 9.2 | 0.007% | 0.37% |
| 24 | 15.2 | 0 | 0.012% |

A slow peer's update is also published once a partner agrees with it after 16 rounds. Giving the whole update to the partner would not help,
since the next exchange can return half of it.

**Test.** `tests/protocol/test_uninstalls.py`.

**Cost.** In pairs, a wait for an update takes 9 to 15 rounds instead of 1, so its default timeout extends to 45 rounds. Trainers wait for one exchange, as before.
