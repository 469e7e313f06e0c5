# Small sums

No test compared the sums that one peer sees. `tests/simulation/sum_search.py` now records each sum that a simulated peer can unmask, as aggregator, parent, holder or owner, and every block.
It counts a sum as seen once it is sent, even if it is late or cancelled. It then searches each peer's sums, without its own updates, for a linear combination with under 8 authors. The search is exact:
it cancels or counts each group of authors that are in the same sums.

It found these bugs:

| Bug | Cause |
|---|---|
| [P821](bugs/P821-sum-of-seven.md) | A receiver's own update counted among the 8. |
| [P822](bugs/P822-retries-can-be-subtracted.md) | A retry went to nearly the same batch. |
| [P823](bugs/P823-exposed-plain-uploads.md) | Light authors hid nobody, shrunken batches went on, and late updates waited too briefly. |

## What averaging forces

Every member can read its estimate before and after a block. The difference is the block's sum over a known divisor, so no mask hides what a block has.

| Leak | Why no fix exists | Counter |
|---|---|---|
| The only update of a swarm (P1) | Convergence requires a block with it within 60 rounds, although nobody else may ever update. [H19](bugs/H19-step-wait-takes-13-rounds.md) has the ideas that fail. `hold` gives up Convergence instead. | `exposed_uploads`, `exposed_steps` |
| The only joined model (P2) | The target includes it, and nobody else may ever join. From the estimates around its block, it is `((W + w) * after - W * before) / w`. | `unmasked_join_uploads` |
| The updates of a peer without contacts (P2) | It cannot tell a swarm of one, whose estimate must have them, from a swarm that it meets later. By then they are final, and every estimate must move by their sum. Uploading them again would withdraw a final update until 7 others exist. | `unconnected_uploads` |
| A sum of 7 ([P821](bugs/P821-sum-of-seven.md)), and a retry ([P822](bugs/P822-retries-can-be-subtracted.md)) | See their entries. | `minimal_batch_uploads`, `repeated_uploads` |
| Blocks that are compared over rounds ([K10](bugs/K10-intersection-over-rounds.md)) | See its entry. | Every one of `aggregated_uploads` |
| Modified peers (P4) | Eight of them that upload zeros beside one honest author send it the same messages as eight honest ones, since masks hide their values. The block is then its update. A forged sum likewise looks like one of other updates. | None can exist, since the honest peer's two executions are equal. |

The counters of a lone peer and of a masked batch of few joins were missing. A join that adopts an estimate counts as a model, although it is public.

`test_colluding_authors_cannot_compute_another_update` in `tests/protocol/test_known_issues.py` is expected to fail for P4.

**Check.** A tester (a language model) found by reasoning that the arguments hold for the only update, the only joined model, a peer without contacts and modified peers.

## Results

Distinct sets of authors that a subtraction isolates, and exposed uploads, with 100 simulated peers and four seeds. In `pauses`, a tenth of the peers pause in each round.

| Arguments of the search | Subtractions before and after | Exposed uploads before and after |
|---|---|---|
| `updates pauses 100 4` | 7, 1 | 54 of 1,642; 11 of 1,948 |
| `updates owners 100 4` | 4, 1 | 0 of 2,730; 1 of 2,784 |
| `steps pauses 36 10`, with 36 peers and ten seeds | 1, 0 | None |

`benchmarks/step_latency.py fleet_churn` with 100 peers and one stripe made 0.90 to 0.95 steps a round with four seeds, against 0.87 to 0.98 before, for 289 to 313 kB a peer and round against 286 to 299.

On real processes, 300 trainers ran 600 jobs of 2 to 8 rounds on four cores, with 118 kills and 164 pauses. None of their 2,295 uploads was exposed, and 8 were in a sum of just 8.
Only a third of those jobs ended with all steps published, and the model moved by 8 steps in about 30 rounds. With 110 trainers, it moved by 7.9 both with and without the changes for P821 to P823. That was overload of the host, since such a trainer takes 0.06 s of CPU a round there:

| 40 trainers | Jobs that ended published |
|---|---|
| Three cores, rounds of 2 s, 41 kills and 73 pauses | 203 of 227 |
| Two cores, rounds of 2 s, 17 kills and 27 pauses | 114 of 117 |
| One core, rounds of 3 s, no faults | 105 of 118, while blocks fell to one in 2 to 4 rounds at the peak |
| The same with 26 kills and 46 pauses | 19 of 86, and half of the collections were empty |

On 058c4109, 300 trainers ran 993 jobs in 40 rounds of 4 s on twelve shared cores, with 245 kills and 328 pauses. All 5,556 uploads were in sums of 9 or more, and 745 of the jobs ended published.
