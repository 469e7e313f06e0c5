"""Rescues the rivals of one stripe with this disk's fork points. `accounts/forks.py` has the rule."""

from itertools import product

from pushsum.accounts.account import Account, Head
from pushsum.accounts.forks import ForkPoint, compute_rescued_sum
from pushsum.accounts.records import AccountInstalled
from pushsum.accounts.sums import Sum
from pushsum.roster.context import Context


class Rescuer:
    def __init__(self, context: Context, stripe_index: int) -> None:
        self._context = context
        self._stripe = context.state.stripes[stripe_index]
        # The rivals, the account ids and the points of the last attempt. Further blocks only add to the overlap.
        self._attempted: tuple[set[int], set[int], list[tuple[ForkPoint, ...]]] | None = None

    def advance(self) -> None:
        state, index = self._context.state, self._stripe.index
        if not (rivals := state.rivals.get(index)):
            return
        point_sets = [each[index] for each in (state.fork_points, state.inherited_points) if index in each]
        if self._attempted == (inputs := (set(rivals), set(state.accounts[index].by_id), point_sets)):
            return
        self._attempted = inputs
        for rival, points in product(rivals.values(), point_sets):
            if (total := compute_rescued_sum(rival, points, state.accounts[index], self._stripe.bounds)) is not None:
                self._open_account(total)
                return

    def _open_account(self, total: Sum) -> None:
        """Save `total` in a new account, which this peer passes on like any other. Its key precedes all that count."""
        context, index, rng = self._context, self._stripe.index, self._context.rng
        accounts = context.state.accounts[index]
        key = min(accounts.viable_sums, default=0) - 1 - rng.getrandbits(32)
        head = Head(max(accounts.by_id) + 1 + rng.getrandbits(32), context.state.peer_id, 1, rng.getrandbits(63))
        account = Account(head, tentative={key: total})
        payloads = tuple(account.encode_payloads(self._stripe.bounds))
        context.save_record(AccountInstalled(index, account.build_header(), payloads))
        context.counters["forks_rescued"] += 1
