# H33: a schema within the limits could not be published, exported or read

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** With 10,000 names of 110 characters, `publish` and `export --seed` failed.

**Cause.** The limits on decoded headers, 1 MiB and 8 MiB, were below the size of the largest schema, and safetensors
headers escaped non-ASCII names.

**Fix.** A generation and a requested export may decode to the largest schema. Safetensors headers are UTF-8, with up to
24 MiB. A signed generation may have almost 16 MiB instead of 1 MiB, for names that do not compress. A frame allows no more,
and 10,000 names of 512 random non-ASCII characters exceeded that as JSON escapes. The signed schema is now UTF-8, which earlier releases decode too.
The worst case is then about 22 bits a character, or 14 MB.

**Test.** `tests/peer/test_large_schema.py` and `test_generation_limits.py`.

**Cost.** Peers of release 0.3 cannot decode such a generation.
