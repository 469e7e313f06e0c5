# H96: each suspend passed on a growing set of inboxes

**Found by.** A language model's independent load test of the fix for L10.

**Symptom.** After one `leave`, three peers that suspended in turn sent 3 shares in the first suspend and 49 in the 71st.

**Cause.** An inherited inbox counted as new at each successor, so it stayed open. Each suspend that passed it on added its
own inbox, in a share of its own.

**Fix.** Handover records carry an inherited inbox's age, and have many inboxes in one share. A peer whose only open channels
are inherited keeps its own inbox.

**Test.** `tests/protocol/test_inherited_inboxes.py`.

**Cost.** None.
