# Metadata in an export

## Problem

`pushsum export` wrote `round_index` and `is_current` as the file's only metadata. accelerate and transformers 4 accept a
file with no metadata, but refuse one that has metadata without `format`.

## Options

| Option | Result |
|---|---|
| Write no metadata | Breaks readers of `round_index`. |
| Save the checkpoint's metadata at the join | Changes the disk format, and does nothing for existing directories or for peers that joined from Python. |
| **Write `format: pt`, and copy a checkpoint's metadata with `--metadata-from`** | Chosen. `pt` is the only format that accelerate loads. |

The test takes the 91 MB `sentence-transformers/all-MiniLM-L6-v2` through a peer and back into transformers. transformers 5
no longer checks `format`, so the test also loads the file with accelerate, which does.
