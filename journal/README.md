# Journal

One entry for each key design decision: the problem, the options tried with their numbers, the wrong guesses, and the
choice. Entries describe the commits that they name. The commits that built labelled shares were squashed, so entries on that work name none. The current figures are in [the docs](../docs/performance.md).

[`bugs/`](bugs) has one entry for each bug, fixed or open. In an id, L is lost data, W a wrong answer, H a hang or crash, P a
privacy or security hole, N a bug that was found during a redesign that was dropped, and K a limit that the docs had stated.

[Labelled shares](labelled-shares.md) are today's protocol. They replaced [persistent groups](persistent-groups.md), the protocol of 0.2 to 0.4, whose last commit is 1d0bd08.
Those had replaced the protocol of 0.1. An entry marked *replaced* describes a design that is gone. One marked *partly replaced* was written for such a design,
and some of its decisions still hold. Links from older entries into the docs may name sections that have since changed.

| Area | Entry | Question |
|---|---|---|
| Protocol | [Labelled shares](labelled-shares.md) | Why does an author keep its updates, and every sum have a manifest? |
| | [Both cores compared](cores-compared.md) | What is better and what is worse than in 0.4, on real processes? |
| | [Witnesses](witnesses.md) | When may a restarted owner use its accounts, if most peers sleep? |
| | [Fork rescue](fork-rescue.md) | What can be saved once a restored snapshot has forked an account? |
| | [Growth](growth.md) | What does a year of one generation cost a peer? |
| | [Label gaps](label-gaps.md) | How do two copies of a disk keep their updates apart without a clock? |
| | [The divisor of steps](divisor.md) | What is a block divided by, when trainers finish at different times, stop, or vanish? |
| | [The open bugs of 0.4](open-bugs-after-labelled-shares.md) | Which test closes each, or why does it remain? |
| | [Steps as branches](steps-as-branches.md) | How do training steps count, and two sides of a partition merge? |
| | [Immutable steps](immutable-steps.md) | How do pending steps share an upload, and who decides whether one counts? |
| | [Training on labelled shares](training-on-labelled-shares.md) | What changed in the trainer, and how well does it train? |
| | [Pairs on labelled shares](pairs-on-labelled-shares.md) | How does a manifest hold the fractions of textbook push-sum? |
| | [Upgrade to labelled shares](upgrade-to-labelled-shares.md) | How does a directory of 0.4 become entries? |
| | [Audit on joins](audit-on-joins.md) | What does an audit check when weight never moves? |
| | [Generations and budgets on shares](generations-and-budgets-on-shares.md) | How does a model switch, and what does a budget pay for? |
| | [Metrics in batches](metrics-in-batches.md) | How are fleet metrics added exactly, and masked? |
| | [Coefficient oracle](coefficient-oracle.md) | How does the simulator know how often each update counts? |
| | [The step oracle](step-oracle.md) | How does the simulator check divisors, merges and the receipts of steps? |
| | [Receipts oracle](receipts-oracle.md) | How is a real run judged when a destroyed disk may lose updates? |
| | [Catching up](catching-up.md) | What does a phone download, write and hold? |
| | [Failover time](failover-time.md) | How soon is a dead or slow owner replaced? |
| | [Fleet scale](fleet-scale.md) | What grows with the number of peers? |
| | [Full-size steps](full-size-steps.md) | Where does the cycle of a step with 5M parameters go? |
| | [The owner's load](owner-load.md) | What do the offers of 20,000 trainers cost an owner? |
| | [Block drafts](block-drafts.md) | How does a round avoid waiting for its slowest peer, without a second block? |
| | [Mass start](mass-start.md) | What breaks when thousands of peers start at once? |
| | [Slow links](slow-links.md) | How does a peer tell its own slow link from its partner's? |
| | [Pairs on slow links](pairs-on-slow-links.md) | How does a step count whole in pairs, and why is there no fallback? |
| | [Rounded blocks](rounded-blocks.md) | What does rounding a block save, and who keeps the remainder? |
| | [Seeds](seeds.md) | What does a public host without a model do? |
| | [Sparse rows checked](sparse-rows-checked.md) | Should `step_rows=sparse` be the default, and what do sizes and low bits reveal? |
| | [Step compression](step-compression.md) | How small can a masked step be? |
| | [Thread delays](thread-delays.md) | How are races in tests on real peers found? |
| | [Small sums](small-sums.md) | Which sums can a peer subtract, and which leaks does averaging force? |
| | [Tight modulus](tight-modulus.md) | How is a masked sum sized, and a wrap repaired? |
| | [Wake slots](wake-slots.md) | How do short jobs fill their batches? |
| | [Watching and naming](watching-the-model-and-naming-devices.md) | How does the operator keep the best model, and name a device? |
| | [1,000 full-size peers](thousand-full-size-peers.md) | Do the bytes and rounds hold on many machines? |
| | [20,000 peers](twenty-thousand-peers.md) | Does the whole fleet converge, also through faults? |
| | [Where the time goes](where-the-time-goes.md) | Why does an average take 30 times the limit? |
| | [20,000 trainers](twenty-thousand-trainers.md) | Do they make a step a round, and what stands in the way? |
| Reference | [Baseline](baseline.md) | What do float32 shares and textbook push-sum cost? |
| | [Figures of 0.1](figures-of-0.1.md), *replaced* | What did the first protocol cost? |
| | [Measuring persistent groups](group-measurements.md), *replaced* | Which targets does the second protocol meet, and which does it miss? |
| Exactness | [Exchange protocol](exchange-protocol.md), *replaced* | How does a share arrive exactly once? |
| | [Number formats](number-formats.md), *partly replaced* | How are weight and mass represented? |
| | [Channels](channels.md), *replaced* | Why does the sender commit alone, and how do shares settle after a leave or a fork? |
| | [Masking](masking.md), *partly replaced* | How does an owner get the sum of its members' updates, and none of them? |
| | [What every peer pays](peer-cpu.md) | Where does a trainer's CPU go in a large swarm, and what do its tables cost? |
| | [Resource use](resource-use.md) | Where do CPU, memory and disk go, and what stands in the way of less? |
| | [Storage](storage.md) | What is logged, and how is damage told from a torn tail? |
| | [Migration](migration.md), *partly replaced* | How does a directory of format 1 open whole? |
| | [Ledger and old disks](ledger-and-old-disks.md), *replaced* | How is weight audited, and a restored backup caught? |
| | [Intermittent tests](intermittent-tests.md), *partly replaced* | Which tests fail under load, and why? |
| | [Second reading](second-reading.md), *partly replaced* | Are the checks that were changed as strict as before? |
| | [Running audit](running-audit.md), *replaced* | How does an audit balance while peers leave and restart? |
| | [Staleness](staleness.md), *partly replaced* | How old is a share, without a wall clock? |
| | [Published updates](publication.md), *replaced* | When is an update published, and when is it in doubt? |
| | [Stability](stability.md), *replaced* | How does the average stay right when most of the weight stops? |
| Convergence | [Persistent groups](persistent-groups.md), *replaced* | Who holds mass between an upload and a publish? |
| | [Late mass](late-mass.md), *replaced* | Why did an update count twice, although mass was exact? |
| | [Group formation](group-formation.md), *replaced* | Which faults kept groups from forming or mixing? |
| | [NAT traversal](nat-traversal.md) | Who introduces two phones, and at which addresses? |
| | [Load behind NAT](nat-load.md), *partly replaced* | Why did swarms with few public peers not converge? |
| | [Handshakes](handshakes.md) | Which connections does a peer need to open? |
| | [Membership](membership.md), *partly replaced* | Whom does a peer know, and how does a partition heal? |
| | [Pairwise policy](pairwise-policy.md), *replaced* | Who pushes to whom? |
| | [Slow peers](slow-peers.md), *replaced* | How do stragglers keep up? |
| | [Liveness](liveness.md), *replaced* | Which states kept a swarm from converging? |
| | [Trainer](trainer.md), *partly replaced* | How does exact averaging train well? |
| | [Literal push-sum](literal-push-sum.md), *replaced* | How does `mixing="pairs"` use the same ledger? |
| | [Saturated links](saturated-links.md), *replaced* | Why do small groups of slow peers miss 60 rounds? |
| | [Handover progress](handover-progress.md), *replaced* | Why did `suspend` time out when phones unplugged together? |
| | [Partial reachability](partial-reachability.md) | How do peers connect that cannot dial each other? |
| Models | [Frozen tensors](frozen-tensors.md) | What happens when a tensor that the swarm lacks is trained? |
| | [Module adapter](module-adapter.md) | How does any module join, with no side effects? |
| | [Framework front ends](framework-front-ends.md) | Where do JAX, transformers and Lightning call the trainer? |
| | [Export metadata](export-metadata.md) | What does a loader need in an exported file? |
| | [Diverged steps](diverged-steps.md) | Which steps does a trainer drop by default? |
| | [Training job](training-job.md) | How does a phone train without the trainer guessing? |
| | [Replaced weights](weight-replacement.md) | Which changes of a model are training? |
| | [Framework checkpoints](checkpoints.md) | How are a checkpoint's tensors matched to the swarm's? |
| Cost | [Share codec](share-codec.md), *partly replaced* | How few bits does a share need? |
| | [Group mixing](group-mixing.md), *replaced* | Do groups beat pairs? |
| | [Exchange roofline](exchange-roofline.md), *replaced* | Where do CPU and memory go? |
| | [Groups on a full link](full-links.md), *replaced* | Why did an overloaded group collapse? |
| | [Group roofline](group-roofline.md), *replaced* | Where do they go with persistent groups? |
| | [Budgets](budget.md), *partly replaced* | How does a peer stay within the bytes of a night, and what is their best use? |
| | [Resource bounds](resource-bounds.md), *partly replaced* | What grows on a peer, and where does it stop? |
| | [Dropping the parity code](parity-code.md), *replaced* | What does it save once only gossip uses it? |
| | [Whole-group batches](whole-group-batches.md), *replaced* | What did a model of an upload that was never built show? |
| Structure | [The mixing gate](mixing-gate.md), *replaced* | Where do all waits live? |
| | [Life cycle and dispatch](life-cycle-and-dispatch.md), *partly replaced* | How are states, handlers and ranges declared once? |
| | [Roles and transfers](roles-and-transfer-events.md), *replaced* | Why do staged shares of disk format 1 stay? |
| | [The overlay](overlay-structure.md), *partly replaced* | What are the states of a route, and the rule for a timeout? |
| | [One driver](one-driver.md) | How does the simulator run the production batch processor? |
| Runtime | [Transport](transport.md) | How do TLS and the driver stay small and responsive? |
| | [NAT transport](nat-transport.md) | How are connections punched and relayed, and tested on real NAT? |
| | [Local API](local-api.md) | How do other programs call a peer? |
| | [Credentials](credentials.md) | How are devices enrolled and revoked? |
| | [Device-held keys](device-held-keys.md) | How does a device enroll without revealing its key? |
| | [Limits in certificates](device-limits.md) | How does the operator bound the weight of a device? |
| | [Fleet metrics](fleet-metrics.md), *replaced* | How does any one peer learn the fleet's loss? |
| | [Signed documents](signed-documents.md) | How do settings change on running peers? |
| | [Model generations](generations.md), *partly replaced* | How is a poisoned model replaced for good? |
| | [A plus sign in a query](plus-in-queries.md) | How is an update id decoded over HTTP? |
| | [File descriptors](descriptors.md) | How does a peer survive its process's limit? |
| | [Running on phones](phone-platforms.md) | What do Android and iOS lack? |
| | [Rolling upgrades](rolling-upgrades.md), *partly replaced* | How does a fleet change its protocol over weeks? |
| | [Sockets on a phone](phone-sockets.md) | Which assumptions does a phone's system break? |
| | [Metric privacy](metric-privacy.md), *replaced* | Who can still see one phone's metric? |
| | [Secret randomness](secret-randomness.md), *partly replaced* | What does the system's random source cost? |
| | [Format libraries](format-libraries.md) | Why do signed documents keep their own DER reader? |
| Evidence | [Simulator](simulator.md), *partly replaced* | What did seeded faults find? |
| | [Results of the fault search](fault-search-results.md) | Which seeds still fail, and why? |
| | [Strict checks](strict-checks.md), *partly replaced* | Which checks trusted the product, and what replaced them? |
| | [Model check](model-check.md), *replaced* | Which orders of messages magnify an update? |
| | [Mutation testing](mutation-testing.md), *replaced* | Which changes to the ledger does no test notice? |
| | [Promise checker](promise-checker.md), *partly replaced* | How are real runs judged? |
| | [One runner](one-runner.md) | Can the benchmark and the demo be scenarios? |
| | [Process launcher](process-launcher.md) | How are 1,000 processes started and observed? |
| | [Runs on several machines](multi-machine-runs.md), *partly replaced* | How does one scenario span machines, and what did the runs find? |
| | [Independent check](independent-check.md), *partly replaced* | What did a separate harness find? |
| | [Design review](design-review.md), *partly replaced* | What did a separate reading find? |
| | [Acceptance runs](acceptance-runs.md) | Do the independent scripts still pass together? |
