# H97: a JAX trainer could not join in a mesh context

**Found by.** A language model's independent check of the connectors. Release 0.3 did not have it.

**Symptom.** Under `jax.set_mesh` with two devices, or under a transfer guard, `JaxTrainer.join` raised.

**Cause.** The trainer samples each leaf at every step, to recognize a restored checkpoint. It did so in a jitted function, which ran in the application's mesh and under its guard.

**Fix.** NumPy indexes a view of the leaf's first shard.

**Test.** `test_a_sharded_tree_trains_in_a_mesh_context_under_a_transfer_guard`.

**Cost.** On the CPU, a sample of 5M parameters takes 0.2 ms, and donation still works. On an accelerator, each step copies that shard to the host, which was not measured.
