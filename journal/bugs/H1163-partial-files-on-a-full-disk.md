# H1163: commands left partial output on a full disk (fixed)

**Found by.** A tester (a language model), for `metrics --report`. A review of every write found the others.

**Symptom.** The HTML reports of `metrics`, `run` and `check`, and a machine's summary, replaced an earlier file with a truncated one. `init` left its first files, and then refused the retry.

**Fix.** Reports and summaries are written to a temporary file and renamed, unless the path is a pipe or a device. `init` deletes the files that it has written.

On a full tmpfs, `init`, `metrics --report`, `export`, `enroll`, `request`, `publish` and `revoke` then left no partial file, and their retries succeeded. An `enroll` of several names keeps the devices that it has completed, so its retry must omit those.
Histories and profiles are logs, which grow by appends.

**Test.** `tests/cli/test_full_disk.py`.

**Cost.** Replacing a report needs write access to its directory, and room for both versions. The file must be no mount point.
