# H582: 16-bit models and flat models cost too many bytes

**Found by.** Testers, on real processes.

**Symptom.** Adopting a bfloat16 model took 4.0 bytes a parameter, against 1.35 in 0.4. A step of a model that is one vector took 34 bits a parameter.

**Cause.** A shared model travelled as the raw float32 that its digest covers. And only matrices were compressed, since vectors include most statistics.

**Fix.** A shared model whose values have 16 bits is coded in transit, and stays raw on disk: under 1.4 bytes a parameter for bfloat16. In a model without a compressible matrix, vectors of at least 131,072 values are compressed.
With four trainers, the payloads of a step fell from 21.8 to 6.7 bits a parameter and peer.

**Test.** `tests/engine/test_model_shapes.py`.

**Cost.** The steps of a flat model now have the noise of compression, also in any statistics that were flattened into it. `compress_steps=False` keeps them as they were.

**Not changed.** A large vector beside a compressible matrix stays uncompressed. Saved blocks of such a model name its compressed segments, and must replay to the same bits. Trained values are float32, whatever the model's dtype.
