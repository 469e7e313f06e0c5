# H460: the operator's tools and other peers' downloads spent phones' budgets

**Found by.** An independent tester (a language model), on real processes.

**Symptom.** `watch` through a dedicated seed downloaded its samples from phones, although two public peers were current. A sample costs 17 MB of a night's 50 MB.

**Cause.** Neither a seed nor a downloader knew which peers have a budget.

**Fix.** Such a peer says so after its Hello.

| Download | Rule |
|---|---|
| `export`, `metrics`, `peers`, `watch` | The client first asks all seeds for a peer without a budget. A dedicated seed relays to one, or names those that have visited it. It asks the others at once if there is none, and after half of its timeout if one is not ready. |
| Pieces of a generation | While a partner without a budget has a missing piece, only such partners are asked, until none has delivered for 3 rounds. |
| A run's first download of a stripe | The same, for 3 rounds. An empty replica also waits up to a round for connections that are opening, and a seed refers a new peer to a public member without a budget first. |
| The map of joins | A neighbor without a budget is preferred, with no wait. |

Never falling back was rejected: two public peers cannot send 17 MB to each of 20,000 phones.

**Limits.** A phone chooses among its neighbors, so in a large fleet most downloads still come from phones. A phone with a budget also relays, and an audit costs each peer two short requests.

**Test.** `test_queries_spend_a_budget_only_if_no_peer_without_one_answers`, `test_first_downloads_cost_no_budget_while_a_host_can_serve_them` and `test_pieces_come_from_peers_with_a_budget_only_if_the_others_do_not_deliver`.

**Cost.** Two new messages, and up to 3 rounds for a first download, and for each piece of a generation. A tool makes each request twice if all peers have a budget.
