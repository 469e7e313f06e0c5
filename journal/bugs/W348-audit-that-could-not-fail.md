# W348: an audit called doubled weight balanced, and a suspended peer departed

**Found by.** Two independent testers (language models), on real peers.

| Symptom | Cause | Fix |
|---|---|---|
| From 16 joins, a join that counted twice was balanced, and was added to the joined weight. | Any author that the map of joins lacked turned the check off, and the excess was booked as its join. The remainders of rounded blocks have an account as their author. So did every former id of a copy. | Only an unknown author with the label 0, which is that of a join, does so. Accounts are left out, and a copy's labels now start at 1. An audit that books such weight is provisional. |
| An audit without a suspended peer was not provisional. | Its neighbors forgot its contact, as for a leaver. A restart also forgot every peer behind NAT. | They keep the contact for audits. If a member is missing and an audited peer has started within `departure_timeout_s`, the audit is provisional. |

**Test.** The two tests of excess weight in `tests/engine/test_rounded_blocks.py` and `tests/protocol/test_audits.py`, and
`test_suspended_peer_is_provisional_also_after_its_neighbor_has_restarted` in `tests/network/test_audit_client.py`.

**Cost.** Two fields of an audit's report, and one of `PeerIdReplaced`. A fleet in which peers keep starting, and any member is absent, never has a final audit.
Former ids that 0.5 gave to copies still have the label 0, and keep the audit from telling excess weight from an unknown join until the next generation.
