# L347: limits of destroyed and absent disks (open)

**Found by.** A language model's list of the limits that the docs state. Each has an argument here, and the last also an attempt.

| Limit | Why it stays |
|---|---|
| A destroyed disk loses its acknowledged updates that were not final, or leaves them in some stripes. The same goes for its join, whose weight is then missing from the divisor. | An update is acknowledged offline too, and is then on one disk. Each stripe goes to another owner, and some message is the last before the loss. Removing the published stripes would need their values, which are masked. |
| An update that was retried past an absent owner is not final until that returns. | The owner may have settled the first upload. Making the retry final would count it twice in that run, and the other peers see the same in both. |
| With `hold`, its author is not current once the retry has dropped out, until a full batch publishes it. | Its estimate really lacks an update that it had, and sending that alone is what `hold` forbids. |
| A retried join can drop out, and its model is then missing until its author returns. | It is [L102](L102-return-erases-unread-upload.md) for a join: outside the void sum, the model is only on the stopped disk. Its weight stays in the divisor of the updates on purpose, since they would otherwise be magnified. |
| A generation whose only disk is lost stays pending. | The peers get the same messages if its holder is only asleep. In that run they must go on asking for it, so that it spreads on the return, and `pending_generation` is then true. They cannot switch without the model. Meanwhile they keep averaging and accept updates, and any newer generation ends it. |
| In pairs, a block is off by about 1e-6 of its entries, and an update counts in part until its author returns. | Each halving needs one more bit to stay exact, and the errors of rounded halves are in shares that anyone may drop. A lost half lowers one author's fraction, and only that author has the rest. See below. |

**Finer epochs in pairs.** Push-sum only approaches equal fractions, so an epoch must stop at some precision. We raised that, and let 7 of 8 simulated peers save updates of a multiple of the model, which the eighth then cancelled. Each figure is one run.

| Bits of the fractions and of the halves | Error at 1e3 times the model | At 1e6 | At 1e10 | Bytes a value and peer | 32 peers with 5M parameters |
|---|---|---|---|---|---|
| 24 and 20, as now | 3.1e-4 | 0.13 | 1,200 | 122 | 30 rounds, 456 MB |
| 36 and 32 | 2.8e-4 | 2.9e-4 | 0.28 | 248 | 40 rounds, 625 MB |
| 46 and 42 | 2.8e-4 | 2.8e-4 | 3.9e-4 | 396 | 42 rounds, 641 MB |

That only moves the limit, and it breaks Convergence: with 36 and 32 bits, 200 peers with 5M parameters took 82 rounds, where 60 are promised and [45 were measured](../../docs/pairs.md#cost). It was not kept.

**Check.** A tester (a language model) found no gap in the arguments for the destroyed disk, the retry, the retried join and the pending generation.

**Test.** `tests/protocol/test_open_limits.py`, whose tests are expected to fail. `tests/protocol/test_tentative_joins.py` and `tests/protocol/test_stopped_owner.py` check the states after a retry has dropped out.
