# W280: a step was added to a model from which nobody had trained

**Found by.** The fault search (seed 22330, before the fix below), as one of six seeds that missed convergence. We had guessed that all six were slow links.

**Symptom.** A seed was replaced with an empty disk and its own model, and owned a stripe at once. A phone's step reached it before the
swarm's model did. The step then counted on top of the seed's model: a swarm at 1.0 with a step of 1 ended at 3.0 if it had trained, instead of 2.0.

**Cause.** An owner without a branch opens one from its own accounts. Nothing tied those to the model of the step's author.

**Options.** Waiting until the owner has no download open misses an author that is not its neighbor. Comparing total weights misses a heavy seed.

**Fix.** An offer of steps says whether its author has a branch, or else names its accounts. An owner without a branch ignores the steps until it has
those accounts or a branch. A proxy's offer in pairs names none, so the owner also waits for its open downloads.

**Test.** `tests/protocol/test_first_step.py`.

**Cost.** One byte an offer, once the swarm has trained.
