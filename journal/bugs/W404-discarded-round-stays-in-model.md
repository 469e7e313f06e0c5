# W404: a discarded round left NaN in a personal layer, or raised for a donated pytree

**Found by.** An independent tester (a language model), on real processes.

**Cause.** A round was undone by writing the averaged tensors into whatever the model then was. That left all other tensors, and failed if JAX had deleted the buffers.

**Fix.** Before each round, the job copies the tensors that are not averaged, or the whole pytree. Any round that is not saved restores those, and loads the estimate again.

**Test.** `tests/training/test_job_sequences.py`, whose harmful rounds write NaN into an excluded layer, and whose JAX rounds donate.

**Cost.** Those copies. PyTorch's frozen parameters are not copied.
