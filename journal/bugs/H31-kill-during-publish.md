# H31: a kill during `publish` spread a generation without a model

**Found by.** A language model's independent check of the operator's tools.

**Symptom.** Every peer had a pending generation that nobody could download, and new peers timed out.

**Cause.** The document was saved and announced before the model.

**Fix.** The document is staged in a file that does not spread, then the model is saved in one batch, then the document is
installed. The next start finishes or drops a staged document.

**Test.** `tests/peer/test_restored_authority.py`: `test_an_interrupted_installation_leaves_the_old_or_the_new_generation`.

**Cost.** One more small synced write for each `publish`.
