# P820: the first steps of phones with a budget were exposed

**Found by.** An independent tester (a language model), on real processes: two hosts, and 12 phones with a budget that join 5 rounds apart. 1,096 of 2,512 uploads were exposed.

**Cause.** Under 32 members, a step with a budget waited for a full batch only once 8 peers had already trained.

**Fix.** It waits once the swarm has 8 members, whether they train or not. With fewer, it waits until no peer has joined for 10 rounds, since phones that are installed together train before they know each other.
The same run then exposed 0 of 2,480 uploads.

**What remains.** A swarm that stays below 8 members has no full batch, and a peer cannot tell it from one whose next phone joins later. So its steps are published after that wait, or when the peer stops, and count in `exposed_steps`.
Holding them for good would keep every small swarm with budgets from training. `small_batch_policy=hold` does that.

**Test.** `test_first_steps_with_a_budget_wait_if_the_members_can_fill_a_batch` and `test_first_steps_with_a_budget_wait_while_phones_keep_joining` in `tests/protocol/test_exposure.py`.

**Cost.** Phones with a budget publish nothing while fewer than 8 of 8 or more members train ([H19](H19-step-wait-takes-13-rounds.md)). Below 8 members, each join delays their steps for 10 rounds.

**Check.** A tester (a language model) found by reasoning that the argument holds for a swarm that stays below 8 members.
