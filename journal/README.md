# Journal

One entry for each key design decision: the problem, the options tried with their numbers, the wrong guesses, and the
choice. Entries describe the commits that they name. The current figures are in [the docs](../docs/performance.md).

[`bugs/`](bugs) has one entry for each bug, fixed or open. In an id, L is lost data, W a wrong answer, H a hang or crash, P a
privacy or security hole, and N a bug that was found during a redesign that was dropped.

[Persistent groups](persistent-groups.md) replaced the protocol of 0.1. An entry marked *replaced* describes that protocol.
One marked *partly replaced* was written for it, and some of its decisions still hold.

| Area | Entry | Question |
|---|---|---|
| Reference | [Baseline](baseline.md) | What do float32 shares and textbook push-sum cost? |
| | [Figures of 0.1](figures-of-0.1.md), *replaced* | What did the first protocol cost? |
| | [Measuring persistent groups](group-measurements.md) | Which targets does the second protocol meet, and which does it miss? |
| Exactness | [Exchange protocol](exchange-protocol.md), *replaced* | How does a share arrive exactly once? |
| | [Number formats](number-formats.md), *partly replaced* | How are weight and mass represented? |
| | [Channels](channels.md) | Why does the sender commit alone, and how do shares settle after a leave or a fork? |
| | [Masking](masking.md) | How does an owner get the sum of its members' updates, and none of them? |
| | [Storage](storage.md) | What is logged, and how is damage told from a torn tail? |
| | [Migration](migration.md) | How does a directory of format 1 open whole? |
| | [Ledger and old disks](ledger-and-old-disks.md), *partly replaced* | How is weight audited, and a restored backup caught? |
| | [Intermittent tests](intermittent-tests.md) | Which tests fail under load, and why? |
| | [Second reading](second-reading.md) | Are the checks that were changed as strict as before? |
| | [Running audit](running-audit.md) | How does an audit balance while peers leave and restart? |
| | [Staleness](staleness.md), *partly replaced* | How old is a share, without a wall clock? |
| | [Published updates](publication.md) | When is an update published, and when is it in doubt? |
| | [Stability](stability.md) | How does the average stay right when most of the weight stops? |
| Convergence | [Persistent groups](persistent-groups.md) | Who holds mass between an upload and a publish? |
| | [Late mass](late-mass.md) | Why did an update count twice, although mass was exact? |
| | [Group formation](group-formation.md) | Which faults kept groups from forming or mixing? |
| | [NAT traversal](nat-traversal.md) | Who introduces two phones, and at which addresses? |
| | [Load behind NAT](nat-load.md) | Why did swarms with few public peers not converge? |
| | [Membership](membership.md), *partly replaced* | Whom does a peer know, and how does a partition heal? |
| | [Pairwise policy](pairwise-policy.md), *replaced* | Who pushes to whom? |
| | [Slow peers](slow-peers.md), *replaced* | How do stragglers keep up? |
| | [Liveness](liveness.md), *replaced* | Which states kept a swarm from converging? |
| | [Trainer](trainer.md), *partly replaced* | How does exact averaging train well? |
| | [Literal push-sum](literal-push-sum.md) | How does `mixing="pairs"` use the same ledger? |
| | [Saturated links](saturated-links.md) | Why do small groups of slow peers miss 60 rounds? |
| | [Handover progress](handover-progress.md) | Why did `suspend` time out when phones unplugged together? |
| | [Partial reachability](partial-reachability.md) | How do peers connect that cannot dial each other? |
| Models | [Frozen tensors](frozen-tensors.md) | What happens when a tensor that the swarm lacks is trained? |
| | [Module adapter](module-adapter.md) | How does any module join, with no side effects? |
| | [Framework front ends](framework-front-ends.md) | Where do JAX, transformers and Lightning call the trainer? |
| | [Export metadata](export-metadata.md) | What does a loader need in an exported file? |
| | [Diverged steps](diverged-steps.md) | Which steps does a trainer drop by default? |
| | [Replaced weights](weight-replacement.md) | Which changes of a model are training? |
| | [Framework checkpoints](checkpoints.md) | How are a checkpoint's tensors matched to the swarm's? |
| Cost | [Share codec](share-codec.md) | How few bits does a share need? |
| | [Group mixing](group-mixing.md), *replaced* | Do groups beat pairs? |
| | [Exchange roofline](exchange-roofline.md), *replaced* | Where do CPU and memory go? |
| | [Groups on a full link](full-links.md) | Why did an overloaded group collapse? |
| | [Group roofline](group-roofline.md) | Where do they go with persistent groups? |
| | [Budgets](budget.md) | How does a peer stay within the bytes of a night, and what is their best use? |
| | [Resource bounds](resource-bounds.md), *partly replaced* | What grows on a peer, and where does it stop? |
| | [Dropping the parity code](parity-code.md) | What does it save once only gossip uses it? |
| | [Whole-group batches](whole-group-batches.md) | What does a model of the planned upload show? It is not built. |
| Structure | [The mixing gate](mixing-gate.md) | Where do all waits live? |
| | [Life cycle and dispatch](life-cycle-and-dispatch.md) | How are states, handlers and ranges declared once? |
| | [Roles and transfers](roles-and-transfer-events.md) | Why do staged shares of disk format 1 stay? |
| | [The overlay](overlay-structure.md) | What are the states of a route, and the rule for a timeout? |
| | [One driver](one-driver.md) | How does the simulator run the production batch processor? |
| Runtime | [Transport](transport.md) | How do TLS and the driver stay small and responsive? |
| | [NAT transport](nat-transport.md) | How are connections punched and relayed, and tested on real NAT? |
| | [Local API](local-api.md) | How do other programs call a peer? |
| | [Credentials](credentials.md) | How are devices enrolled and revoked? |
| | [Device-held keys](device-held-keys.md) | How does a device enroll without revealing its key? |
| | [Fleet metrics](fleet-metrics.md) | How does any one peer learn the fleet's loss? |
| | [Signed documents](signed-documents.md) | How do settings change on running peers? |
| | [Model generations](generations.md) | How is a poisoned model replaced for good? |
| | [A plus sign in a query](plus-in-queries.md) | How is an update id decoded over HTTP? |
| | [File descriptors](descriptors.md) | How does a peer survive its process's limit? |
| | [Running on phones](phone-platforms.md) | What do Android and iOS lack? |
| | [Rolling upgrades](rolling-upgrades.md) | How does a fleet change its protocol over weeks? |
| | [Sockets on a phone](phone-sockets.md) | Which assumptions does a phone's system break? |
| | [Metric privacy](metric-privacy.md) | Who can still see one phone's metric? |
| | [Secret randomness](secret-randomness.md) | What does the system's random source cost? |
| | [Format libraries](format-libraries.md) | Why do signed documents keep their own DER reader? |
| Evidence | [Simulator](simulator.md), *partly replaced* | What did seeded faults find? |
| | [Strict checks](strict-checks.md) | Which checks trusted the product, and what replaced them? |
| | [Model check](model-check.md) | Which orders of messages magnify an update? |
| | [Mutation testing](mutation-testing.md) | Which changes to the ledger does no test notice? |
| | [Promise checker](promise-checker.md) | How are real runs judged? |
| | [One runner](one-runner.md) | Can the benchmark and the demo be scenarios? |
| | [Process launcher](process-launcher.md) | How are 1,000 processes started and observed? |
| | [Runs on several machines](multi-machine-runs.md), *partly replaced* | How does one scenario span machines, and what did the runs find? |
| | [Independent check](independent-check.md), *partly replaced* | What did a separate harness find? |
| | [Design review](design-review.md), *partly replaced* | What did a separate reading find? |
