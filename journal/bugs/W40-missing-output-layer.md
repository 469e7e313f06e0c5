# W40: `publish` installed the embedding as the output layer

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** With the last shard missing, `publish` succeeded, and every peer replaced its trained output layer with the
frozen embedding.

**Cause.** An embedding and an output layer of one shape were taken as tied. Nothing checked the shards.

**Fix.** A tie needs the checkpoint's record, in its metadata or `config.json`. The index and the files' names must show no
missing shard.

The fix first made `publish` refuse the output of `export --template`, which dropped the template's record of ties. It keeps
that now (`tests/cli/test_export.py`).

**Test.** `tests/tensors/test_checkpoint_ties.py`.

**Cost.** A bare file that stores a tied weight under its other name, with no metadata, needs a `config.json`.
