# Launching and observing 1,000 processes

The targets were 1,000 peers in under a minute at 20 MB each, from any script or thread, with no process left behind.
Figures are from a 32-core AMD EPYC virtual machine.

## Starting

Only the chosen design was built and measured. The others were rejected by reasoning:

- One interpreter per peer imports NumPy, asyncio and OpenSSL 1,000 times and shares none of their heap.
- `multiprocessing` with spawn or forkserver imports the caller's `__main__` again, so a script needs a guard.
- Forking the caller is unsafe once it has threads, and copies whatever it has loaded.

The fork server is a fresh single-threaded interpreter that imports the peer's modules, calls `gc.freeze()` and forks
on request. With a 10,000-parameter model, 1,000 peers started in 10.1 to 17.4 s (four runs), enrollment included,
at 14.7 to 14.8 MB PSS each. On a machine busy with other work the start took about 30 s.

## Ending

`PR_SET_PDEATHSIG` exists only on Linux, and a paused child cannot notice a closed pipe. So the server, which has its
own session, kills its children when its stdin closes or its parent changes. If both the caller and the server get
SIGKILL, the peers survive.

## Ports, partitions and audits

- A port is held by a bound socket that never listens, so that no dial takes it while the peer is down.
- A partition is a predicate on certificate names. A list would need an update on every peer for each later join.
- An audit reads every ledger twice, and holds back new joins meanwhile: a peer that joins between the passes would
  look departed.

## Observing

Each peer's process computes its own error against a file. The benchmark polls one peer that is known to be above the
threshold, and checks all of them only after that one and a batch of others pass.

The first version sent these requests from 64 threads and searched in batches of 1, 8, 64 and 512. I assumed that the
lag was a fraction of a round. One run ended at an error of 3e-5, which made me add `detection_rounds`, the time since
a peer was last seen failing. On a saturated machine it was 1.4 to 11.8 rounds of 1 s. Requests now overlap in one
thread, and the search has three steps. With 1,000 peers the lag was then 0.3 rounds of 2.2 s, and 4.5 rounds of 0.45 s
on a nearly saturated machine.

## Link emulation

The emulated link sent 10 ms pieces, and each piece wakes both peers. With 8 peers and 100,000 parameters an exchange
cost 36 ms of CPU against 14.5 ms with no link, and a run of 1,000 peers with 2 s rounds saturated the machine and did
not finish in 220 s. The benchmark now uses pieces of 0.02 rounds.
