# L1221: a peer's metrics are lost while it downloads a generation slowly (open)

**Found by.** A tester (a language model), which added up the example counts of all windows while it ran the operator's commands on real processes.

**Symptom.** Ten peers recorded 200 values around each `publish`. With one of them on a link of 200 kbit/s, the windows had 181 and 184 of them, and all 200 without the `publish`.
With fast links, one of 13 publishes lost 8. Release 0.5 loses them too. No peer stopped, and models and receipts are unaffected.

**Cause.** Generations do not mix, so a switch is a partition, and the result with more peers stays. The switched side finishes a window 6 rounds after its end.
A peer that is still downloading then is in no `peer_count` either, so `current_fraction` does not show it.

**Fix.** None was tried. The batches of metrics use the engine's calls, which reach only peers of one generation. They would need calls of their own, or late values would have to join a later window.

**Test.** `test_a_window_has_the_values_of_a_peer_on_a_slow_link`, which is expected to fail with a generation.
