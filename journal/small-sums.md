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
