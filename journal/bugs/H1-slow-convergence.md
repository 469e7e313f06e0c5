# H1: convergence can take over 60 rounds (open)

**Found by.** The simulator's fault search, and cluster runs.

**Symptom.** The bound is missed on full links, at 1,000 peers with short rounds or updates during group formation, with one
dual-stack relay, and in pairs if all peers are slow. Of four known seeds, 704083 and 810113 still failed when rerun; 713148
and 812472 passed, with no fix aimed at them.

**Cause.** Several, most of them a slow link that all mass has to cross. See [saturated links](../saturated-links.md), [NAT
load](../nat-load.md) and [literal push-sum](../literal-push-sum.md).

**Fix.** None. In seed 810113, every peer is ten times slower and mixes in pairs, so it starts six exchanges in 60 rounds. Seed 704083 has
ten slow peers on one public peer's link, and passes or fails as other changes reshuffle it. [H2](H2-lasting-overload.md) and
[H47](H47-throttled-owner.md) were two other causes.

**Test.** `tests/simulation/test_slow_recovery.py`, expected to fail. It is not strict, since any protocol change alters what
a seed does.

**Cost.** None.

**Later seeds.** At 5231f5a, 4200009 mixes in pairs with three slow peers of eight, and is at 1.02e-3 after 60 rounds. In 5300040, one
transfer takes five rounds, and an owner change returns a stale member's last installment. Both are open.

## One slow relay

**Symptom.** Eight phones behind symmetric NAT have one public peer on 2 Mbit/s, and all save a step of 2M uncompressed parameters. In three simulated runs they had not converged after 70 rounds, had opened 33 to 48 accounts, and had sent 153 to 160 MB through the relay.

**Cause.** Each tunnel had up to 512 KiB of chunks queued, which took several rounds of its part of the relay. Heartbeats waited behind them and expired, and each new account added uploads and blocks.

**Fix.** A window that takes over a quarter of a round shrinks, to one chunk in a tunnel and two otherwise. No account is opened then; [the journal](../slow-links.md#windows) has the times.

**Test.** `test_heartbeats_stay_in_time_behind_a_slow_relay_that_carries_all_steps` in `tests/protocol/test_slow_links.py`.

**What remains.** The relay's 80 MB alone take 32 rounds, and more phones exceed the 60. If one chunk takes rounds, heartbeats still expire.

## Failed attempts on labelled shares

Serving the longest-waiting neighbor first, and writing fewer blocks while one waits, [fixed none of three seeds](H791-slow-recovery-behind-one-public-peer.md#a-second-trace-and-two-failed-attempts).

No rule can meet the bound on every link. Each phone behind symmetric NAT must get the whole change of the model through its relay. At 4 MB for each and 2 Mbit/s, 38 phones need over 60 rounds of 10 s.
The fault search leaves more room than that, so its failures show only that the protocol needs several such passes after a heal.

**Check.** A second language model found that this bound holds, since a relay sends each phone its own copy. It covers none of the failing seeds.

**Expected failure.** `test_updates_are_published_in_60_rounds_behind_one_slow_relay` in `tests/protocol/test_known_issues.py`.
