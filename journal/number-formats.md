# Number formats

## Problem

Weight must be conserved within 1e-9 and mass within 1e-12, over any number of exchanges.

## Options

Relative drift of the totals after 100,000 pushes of half between 32 peers with log-normal weights and 64 values, with
float32 shares, in a throwaway NumPy loop:

| Mass | Weight | Mass drift | Weight drift |
|---|---|---|---|
| float32 | float32 | 1.1e-6 | 1.9e-7 |
| float64 | float64 | 1.4e-15 | 0 in this run |
| float64 | integer, units of 2^-64 | 2.1e-15 | 0 by construction |
| float64 estimate, with mass = weight × estimate | integer | 1.2e-15 | 0 by construction |

float32 misses both promises. float64 weight would meet its promise, but the audit could then only compare with a
tolerance, and a lost leaf share, a thousandth of one peer in 20,000, is 5e-8 of the total. With integers any error is a
bug, and the tests catch a single unit. Integer mass was not tried: tensors differ in scale by a million and more, so it
would need a scale for each tensor that all peers agree on for ever.

## The estimate is stored, not the mass

It drifts no more, and:

- it survives a weight of zero, so a suspended peer still serves its model and has side information for its next share;
- equal estimates stay exactly equal, as `x += a * (q - x)` adds zero, so frozen tensors cost no bits;
- sketching, coding and `get_estimate` need no division pass.

Mass without weight goes to a separate pending vector, allocated only when needed.

**Wrong guess.** `x + a * (q - x)` is not accurate for all `a`. When a tiny weight had made `x` huge and a heavy share
arrived, the result lost 2e-12 of the mass, which the simulator caught. The sum is now anchored on the heavier side.

## Shares

A share's values are float32, whatever the codec, and the sender debits exactly those. A handover is float64, because it
must leave nothing behind. If nothing has changed since it was reserved, its commit sets the holding to empty instead of
subtracting: the rounding noise would otherwise be mass to hand over again.
