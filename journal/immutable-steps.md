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
