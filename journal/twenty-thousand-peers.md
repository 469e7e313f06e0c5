# Do 20,000 real peers converge, and keep up through faults?

**The questions.** One machine holds about 1,000 small peers or 100 full-size ones, so it cannot answer these.

1. Where does the time of the reference workload go, at the density of 10 peers a core that 20,000 full-size peers would need? (1,000 peers, 13 machines.)
2. Do 20,000 real peers with a small model start, keep up with continuous updates under churn, and survive the loss of a machine and a split between two sites?
3. If so, do 20,000 peers with 5M parameters converge and stay there, and for how many bytes?
4. Do 1,000 full-size peers keep every promise through a real power loss? The [first attempt](thousand-full-size-peers.md) filled its disks.
5. Does `mixing="pairs"` keep the promises at 1,000 real peers with 10% slow? One epoch takes them 30 s of 32 cores, and that run did not finish on one machine.
