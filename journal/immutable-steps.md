# Immutable steps

**Problem.** The log added steps up to stay bounded, and each stripe dropped them by itself. That caused [W300](bugs/W300-merged-steps.md), [L297](bugs/L297-step-dropped-in-some-stripes.md),
[L301](bugs/L301-step-in-some-stripes.md) and a part of [W285](bugs/W285-three-fault-seeds.md), and each earlier fix had added a special case.

**Decision.** A saved step never changes, and its author decides once for all stripes whether it counts. The log is bounded by refusing the 65th step.

| How pending steps share an upload | Result |
|---|---|
| One step an upload, or only steps of equal weight | Each counts as it would alone. But 64 steps take up to 64 rounds, and a caller that saves one a round never catches up. |
| Groups that the first stripe fixes for all | Equal weights in all stripes, but a slower stripe could not combine groups, and would fall behind without bound. |
| Each step with the greatest weight | A light step would count more than its weight allows. |
| **Each step with its own weight, and the author in the divisor with the greatest** | No step is magnified. In a large cohort it counts as it would alone. A lone trainer's light step counts less than alone. |

These were compared by reasoning, not measured. An upload has at most 16 steps, since the event loop decodes each.

**Measured.** Two real peers, 5M parameters and 5 s rounds, one run each. One peer saved 64 random steps while the other was off, was killed, and published them in 28 s, each exactly once.

| Steps | Resident memory before, with 64 steps, and at most | Growth of the data directory |
|---|---|---|
| Uncompressed | 81, 587 and 634 MB | 436 MB |
| Compressed | 78, 281 and 353 MB | 136 MB |

Keeping the masses only on disk would save that memory, but the engine has no access to files. An upload's grid assumes that its steps are parallel, so the compressed sum of these independent steps had 1.8 times its own RMS as noise.
