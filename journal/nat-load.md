# Load behind NAT: relays and overloaded owners

## The problem

At ddbb0a9, with 200 processes and 1M parameters, a swarm in which 95% could not punch had not converged at 57 rounds, and
one with 1% public peers took 53.8. With 30% of punches failing, the mix sent 1.7 times the bytes of an all-public swarm.

Simulated figures below are one seed of 200 peers with the lab's presets, from a script that adds IPv6 to the simulator's NAT kinds.
Uploads are plain. Other seeds differ by up to 0.25 MB, so the smaller gains in bytes are within the noise; those in relayed bytes are not.

## 95% unable to punch

Public peers own every stripe, and each serves 19 phones over a phone's link. Its uploads alone take 4 rounds.

- An overloaded owner's own upload was slow, so it declared itself slow. Its stripes went to the other public members, which
  followed, until one owner served 78 members. The upload's duration is now divided by the members that share the link.
- It published coarsely whenever the last publish had nearly drained, and acknowledgments of uploads waited behind that.
  It now skips rounds after a publish that outlasted its round.
- Groups formed by size alone: one had 49 members and one public peer, another 46 and four. Coordinators now even that out.

| Simulated | Rounds | Busiest peer, MB |
|---|---|---|
| Before | Over 60 | 353 |
| All three changes | 18.75 | 51 |
| Without the first | Over 60 | 328 |
| Without the second | 20.5 | 92 |
| Without the third | 24.75 | 60 |

The first version of the third moved about ten members a round for ever. Hysteresis, the first guess, did not stop that. A
coordinator does not know its own address, so it counted one public member too few. Members now report their connectivity.

1,000 simulated peers then took 22.75 rounds, but 1,000 processes were still far off at 37. The simulator sends control
messages at once, while on an emulated link they wait behind a piece of every other transfer. Members timed out on their owner,
changed group and fetched a whole estimate, about 0.7 MB a peer. With two or three timeouts in such groups, the run took 28.1
rounds and no sync. That run also had other changes of the same hour, longer timeouts for slow members among them.
The price is that these groups notice a dead owner up to three times later.

## 1% public peers

The simulator took 9 rounds where processes took 54, for the same reason. A relay of 350 pairs had a queue longer than the timeout,
and 200 peers had 100 to 450 timeouts in most rounds. Members behind it also reported every owner as unreachable, which demotes them.
A connection now gets one more timeout for each 100 pairs on its relay, and a demotion waits longer the more owners a
member names. These two were not measured apart. With the changes below, 100 processes took 8.1 rounds and 1,000 took 29.9.
Smaller credit windows on a busy relay would shorten the queue itself, and were not tried.

## 30% of punches failing

Four of the 12 public peers each relayed 7 to 10 MB. A tunnel stayed on the first relay that was found, and in a new group few
others are connected to both ends.

| Simulated | MB a peer | Of that, relayed | Rounds | Busiest over median |
|---|---|---|---|---|
| Before | 3.53 | 0.65 | 3.5 | 2.25 |
| All changes | 3.31 | 0.43 | 3.25 | 1.81 |
| Without reviews of tunnels | 3.48 | 0.54 | 3.5 | 2.43 |
| Without dropping relayed gossip partners | 3.43 | 0.54 | 3.25 | 1.98 |
| Without moving dependent members | 3.38 | 0.44 | 3.25 | 2.47 |

On three further seeds the ratio to an all-public swarm was 1.23, 1.25 and 1.23, against a target of 1.2. What remains is
mostly uploads, of which about 36% must cross a relay; that alone gives 1.14 (computed). Two options were rejected by
computation. Choosing the better connected half of the members as owners lowers that fraction by a sixth, but doubles each
owner's load. A relay that adds a member's upload to its own would cost nothing, but would see that upload.

Processes did worse, on a machine that other work saturated: 1.38 times the bytes and 1.50 times the rounds at 200 peers. Half of the
excess is relayed bytes, and most of the rest is the gossip and publishes of two more rounds. With no failed punches the ratios were
1.26 and 1.53, where ddbb0a9 had 1.13 and 1.6 on another machine. The two commits were not run side by side, so a regression there
is not ruled out. With 10% slow peers too, they were 1.02 and 1.10.

## Runs of 1,000 processes that failed

The first runs of the mix and of 1% public peers were stopped after 505 s with no result. The second of the mix did not converge:
its groups had not formed when the updates began, after 714 kB
of traffic a peer, and ownership kept moving for the following 14 rounds, on a saturated machine. The next run converged in 7.4 rounds.
It had nine rounds of warm-up instead of five, and coordinators that send only the changes of a configuration; which of
the two mattered was not measured. Updates that start during formation on a saturated machine remain a weak case.

## The runs of release 0.2

The rule for the number of public peers comes from these runs of `pushsum bench --peers 1000 --parameters 1000000 --set upload_mode=plain` in the NAT lab.
The CPU was often saturated, which adds rounds and so bytes. They have not been repeated with labelled shares.

| `--round-period`, `--warmup-rounds` | Other flags | MB sent to 1e-3 | Rounds | Busiest peer's bytes over the median |
|---|---|---|---|---|
| 15, 6 | None: all peers are public. | 2.79 | 4.7 | 1.6 |
| 20, 9 | `--nat mix --punch-failure-fraction 0.3` | 3.90 | 7.4 | 2.9 |
| 20, 6 | `--nat few-public` | 8.59 | 29.9 | 13 |
| 10, 8 | `--nat unpunchable` | 3.49 | 28.1 | 66 |
