"""The promises, as invariants of the mixing model."""

from tests.model.mixing_actions import Transaction, list_deliverable
from tests.model.mixing_state import PEER_NAMES, Budget, Variant

_MAX_CONTINUATION_STEP_COUNT = 100
_MAX_CACHED_STATE_COUNT = 500_000


class Invariants:
    """With `is_always_current`, an owner's estimate counts as current even if its members have not merged.

    That is stricter than the code, so it suits proofs. The default marks fewer estimates, so it suits counterexamples.
    """

    def __init__(self, model, is_always_current=False):
        self._model = model
        self._is_always_current = is_always_current
        self._converging_states = set()
        self._min_estimate = self._max_estimate = 0
        self.accounting_checks = [self.check_conservation, self.check_loss, self.check_convergence]

    def get_estimate_range(self):
        return self._model.to_fraction(self._min_estimate), self._model.to_fraction(self._max_estimate)

    def record_estimates(self, state):
        """An invariant that always holds, and measures the range of the current estimates."""
        for _, estimate in self._list_current_estimates(state):
            self._min_estimate, self._max_estimate = (
                min(self._min_estimate, estimate),
                max(self._max_estimate, estimate),
            )

    def check_conservation(self, state):
        model, holders = self._model, state.peers + state.shares
        mass, weight = sum(each.mass for each in holders), sum(each.weight for each in holders)
        if (mass, weight) != (model.scenario.weights[0] * model.denominator, sum(model.scenario.weights)):
            return f"Conservation: mass={model.to_fraction(mass)} and weight={weight}"
        return None

    def check_same_model(self, state):
        """The update counts for less than 1 in the target, so the limit is its own size."""
        for index, estimate in self._list_current_estimates(state):
            if abs(estimate) > self._model.denominator:
                return f"Same model: the update counts {self._model.to_fraction(estimate)} times on {PEER_NAMES[index]}"
        return None

    def check_loss(self, state):
        """Checked for every disk, since any may be destroyed next."""
        for name, peer in zip(PEER_NAMES, state.peers, strict=False):
            if excess := peer.mass - peer.weight * peer.estimate - peer.unpublished:
                return f"Loss: destroying {name} loses published mass {self._model.to_fraction(excess)}"
        return None

    def check_convergence(self, state):
        """Deliver every share, form one group of the live peers, and run rounds until no action is enabled."""
        model, budget = self._model, Budget()
        transaction = Transaction(state, model.variants)
        while share_indexes := list_deliverable(transaction):
            transaction.credit_share(share_indexes[0])
        live = [index for index, peer in enumerate(state.peers) if not peer.is_destroyed]
        for index in live:
            transaction.expire_exchange(index)
        transaction.announce_group("".join(PEER_NAMES[index] for index in live))
        for index in live[1:]:
            transaction.adopt_configuration(index)
        state, visited = transaction.build_state(budget), []
        while state not in self._converging_states:
            visited.append(state)
            if len(visited) > _MAX_CONTINUATION_STEP_COUNT:
                return f"Convergence: actions remain after {_MAX_CONTINUATION_STEP_COUNT} fault-free steps"
            if (action := next(model.list_round_actions(state, has_departure_timed_out=True), None)) is None:
                peers = [state.peers[index] for index in live]
                mass, weight = sum(peer.mass for peer in peers), sum(peer.weight for peer in peers)
                if weight and any(peer.estimate * weight != mass for peer in peers):
                    return f"Convergence: the fault-free continuation ends in {model.format_state(state)}"
                break
            state = model.apply_action(state, budget, *action[2:])
        if len(self._converging_states) > _MAX_CACHED_STATE_COUNT:
            self._converging_states.clear()
        self._converging_states.update(visited)
        return None

    def _list_current_estimates(self, state):
        """Yield (index, estimate) of the owners that have published their sum. Members only copy those estimates."""
        model = self._model
        min_weight = model.scenario.weights[0] if Variant.MIN_CURRENT_WEIGHT in model.variants else 1
        for index, peer in enumerate(state.peers):
            configuration = peer.configuration
            if peer.is_destroyed or peer.sum or configuration.owner != index or configuration.weight < min_weight:
                continue
            merged = [member.weight for member in configuration.members if member.index in peer.merged]
            is_mixed = len(merged) > 1 and configuration.weight < 2 * sum(merged)
            is_singleton = model.scenario.singletons_mix and len(configuration.members) == 1
            if is_mixed or is_singleton or self._is_always_current:
                yield index, peer.estimate
