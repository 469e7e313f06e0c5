# W41: `export --template` overwrote a frozen embedding

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** An untied output layer had been initialized as a copy of the embedding. The export gave both the trained values.

**Cause.** Equal values were taken as a tie.

**Fix.** A tie needs the checkpoint's record. Without one, the export is refused and names both tensors. The original
reproduction has no record and expects a copy, but the same input also comes from a tied model that was saved under both
names, where a copy silently loses the training. So the test expects a copy if the record says untied, and the refusal if
there is none.

**Test.** `tests/tensors/test_checkpoint_ties.py`.

**Cost.** A template with such equal tensors needs a `config.json`.

An independent check of the first fix found that an untied output layer also untied the shared input embedding of an
encoder and its decoder, which lost its training. Those names stay tied.
It also found that BERT's tied output bias had always been written under only one of its names.
