"""Upload, gossip and publish on one stripe: which actions a state enables, and how a trace prints them."""

import itertools
import math
from fractions import Fraction

from tests.model.mixing_actions import Transaction, has_open_share, is_counted, list_deliverable
from tests.model.mixing_state import PEER_NAMES, Peer, State, Variant, divide_exactly


class MixingModel:
    def __init__(self, scenario, variants=()):
        self.scenario, self.variants = scenario, tuple(variants)
        # Every divisor is the weight of one or two groups. `divide_exactly` raises if the exponent is too small.
        self.denominator = math.lcm(*range(1, 2 * sum(scenario.weights) + 1)) ** (sum(scenario.budget) + 4)
        names = PEER_NAMES[: len(scenario.weights)]
        self._all_groups = [
            owner + "".join(others)
            for owner in names
            for size in range(len(names))
            for others in itertools.combinations(names.replace(owner, ""), size)
        ]
        self.initial_state = self._build_initial_state()

    def list_transitions(self, state):
        for label, budget_field, action, *arguments in self.list_actions(state):
            budget = state.budget
            if budget_field is not None:
                if not (remaining_count := getattr(budget, budget_field)):
                    continue
                budget = budget._replace(**{budget_field: remaining_count - 1})
            yield label, self.apply_action(state, budget, action, *arguments)

    def apply_action(self, state, budget, action, *arguments):
        transaction = Transaction(state, self.variants)
        action(transaction, *arguments)
        return transaction.build_state(budget)

    def list_actions(self, state):
        """Yield (label, field of the budget or None, method of Transaction, *arguments)."""
        yield from self.list_round_actions(state)
        live_names = {PEER_NAMES[index] for index, peer in enumerate(state.peers) if not peer.is_destroyed}
        for name in sorted(live_names):
            index = PEER_NAMES.index(name)
            yield from self._list_gossip_actions(state, index)
            if state.budget.weight_moves and not self._is_regrouping_blocked(state):
                yield from self._list_weight_actions(state, index)
            yield f"{name} restarts", "restarts", Transaction.restart_peer, index
            yield f"{name} is destroyed", "destructions", Transaction.destroy_disk, index
        if (remaining_count := state.budget.configurations) and not self._is_regrouping_blocked(state):
            announcements = self.scenario.announcements
            for group in [announcements[-remaining_count]] if announcements else self._all_groups:
                if live_names.issuperset(group.replace("/", "")):
                    yield f"{group[0]} owns group {group}", "configurations", Transaction.announce_group, group

    def list_round_actions(self, state, has_departure_timed_out=False):
        """Yield the actions of a fault-free round inside the groups, with the publishes last."""
        for share_index in list_deliverable(state):
            channel, kind, *_ = state.shares[share_index]
            sender, receiver = PEER_NAMES[channel.sender], PEER_NAMES[channel.receiver]
            yield f"{receiver} receives {kind} from {sender}", None, Transaction.credit_share, share_index
            may_reclaim = kind == "publish" and Variant.UNCLAIMED_SHARE_RETURNS in self.variants
            if may_reclaim and not state.peers[channel.sender].configuration.has_member(*channel[2:]):
                yield f"{sender} reclaims publish to {receiver}", None, Transaction.reclaim_share, share_index
        live = [(index, PEER_NAMES[index], peer) for index, peer in enumerate(state.peers) if not peer.is_destroyed]
        for index, name, peer in live:
            owner_index = peer.configuration.owner
            owner = state.peers[owner_index]
            if peer.announced is not None:
                yield f"{name} adopts the configuration", None, Transaction.adopt_configuration, index
            may_sync = not peer.is_synced or peer.is_recounted or peer.estimate != owner.estimate
            if Variant.RESYNC_AFTER_WEIGHT in self.variants:
                may_sync &= (index, peer.incarnation, peer.weight) in owner.configuration.members
            if may_sync and is_counted(state, index) and not has_open_share(state, owner_index, index):
                yield f"{name} syncs with {PEER_NAMES[owner_index]}", None, Transaction.sync_estimate, index
            if peer.sum and peer.is_synced and owner_index != index:
                yield f"{name} forwards its sum", None, Transaction.forward_sum, index
            may_upload = peer.pending and peer.is_synced and (has_departure_timed_out or self._is_mixing(peer))
            if may_upload and (has_departure_timed_out or self._can_take_updates(state, index)):
                yield f"{name} uploads to {PEER_NAMES[owner_index]}", "uploads", Transaction.upload_pending, index
        for index, name, peer in live:
            is_alone = has_departure_timed_out and len(live) == 1 and peer.weight
            if peer.sum and (is_alone or self._may_mix(state, index)):
                yield f"{name} publishes", "publishes", Transaction.publish_sum, index

    def format_state(self, state):
        parts = []
        for name, peer in zip(PEER_NAMES, state.peers, strict=False):
            fields = [field for field in ("estimate", "pending", "sum") if getattr(peer, field)]
            values = "".join(f" {field}={self.to_fraction(getattr(peer, field))}" for field in fields)
            parts.append(f"{name}{' (destroyed)' * peer.is_destroyed} weight={peer.weight}{values}")
        for channel, kind, mass, *_ in state.shares:
            parts.append(
                f"{kind} {PEER_NAMES[channel.sender]}->{PEER_NAMES[channel.receiver]} {self.to_fraction(mass)}"
            )
        return " | ".join(parts)

    def to_fraction(self, numerator):
        return Fraction(numerator, self.denominator)

    def _build_initial_state(self):
        scenario, peers = self.scenario, []
        mass = scenario.weights[0] * self.denominator
        group = next(group for group in scenario.groups if "A" in group)
        group_weight = sum(weight for name, weight in zip(PEER_NAMES, scenario.weights, strict=False) if name in group)
        for name, weight in zip(PEER_NAMES, scenario.weights, strict=False):
            estimate = divide_exactly(mass, group_weight) if scenario.is_published and name in group else 0
            pending = mass if name == "A" and not scenario.is_published else 0
            peers.append(Peer(weight, estimate, None, frozenset(), pending=pending, unpublished=pending))
        transaction = Transaction(State(peers, (), scenario.budget), self.variants)
        for group in scenario.groups:
            transaction.announce_group(group)
        for index, peer in enumerate(transaction.peers):
            if peer.announced is not None:
                transaction.adopt_configuration(index)
        return transaction.build_state(scenario.budget)

    def _list_gossip_actions(self, state, index):
        peer, name, exchange_id = state.peers[index], PEER_NAMES[index], state.budget.exchanges
        has_reply = peer.exchange is not None and peer.exchange.partner_mean is not None
        if not (has_reply or exchange_id) or not self._may_mix(state, index):
            return
        if has_reply:
            label = f"{name} commits gossip to {PEER_NAMES[peer.exchange.partner]}"
            yield label, None, Transaction.finish_exchange, index
        member_indexes = {member.index for member in peer.configuration.members}
        for responder in range(len(state.peers)):
            if Variant.ACKNOWLEDGE_BEFORE_GOSSIP in self.variants and (
                has_open_share(state, index, responder) or has_open_share(state, responder, index)
            ):
                continue
            if responder not in member_indexes and self._may_mix(state, responder):
                label = f"{PEER_NAMES[responder]} sends its mean to {name}"
                yield label, "exchanges", Transaction.send_mean, responder, index, exchange_id

    def _list_weight_actions(self, state, index):
        """A peer sends its surplus, or all its weight as in a handover, which first waits for its own update."""
        peer, coordinator = state.peers[index], state.peers[index].configuration.coordinator
        is_published = self._has_published_all(state, index)
        if Variant.PUBLISH_BEFORE_WEIGHT in self.variants and not is_published:
            return
        if (index, peer.incarnation, peer.weight) not in peer.configuration.members:
            return
        weights = {peer.weight - self.scenario.get_joined_weight(index)}
        has_unpublished_update = index == 0 and not (self.scenario.is_published or (is_published and peer.estimate))
        must_upload = peer.pending and self._can_take_updates(state, index)
        if index != coordinator and not (has_unpublished_update or must_upload):
            weights.add(peer.weight)
        for member, weight in itertools.product(peer.configuration.members, sorted(weights)):
            receiver = state.peers[member.index]
            is_synced = receiver.is_synced and receiver.configuration.owner == peer.configuration.owner
            if not is_synced and receiver.estimate != peer.estimate:
                continue
            if weight > 0 and member.index != index and coordinator in (index, member.index):
                label = f"{PEER_NAMES[index]} sends weight {weight} to {PEER_NAMES[member.index]}"
                yield label, "weight_moves", Transaction.send_weight, index, member, weight

    def _has_published_all(self, state, index):
        peer, owner = state.peers[index], state.peers[index].configuration.owner
        is_open = has_open_share(state, index, owner) or has_open_share(state, owner, index)
        has_mass = peer.pending or peer.sum or state.peers[owner].sum
        return peer.is_synced and is_counted(state, index) and not (is_open or has_mass)

    def _is_mixing(self, peer):
        return len(peer.configuration.members) > 1 or self.scenario.singletons_mix

    def _may_mix(self, state, index):
        peer = state.peers[index]
        is_owner = peer.configuration.owner == index and not peer.is_destroyed
        if not (is_owner and peer.configuration.weight and self._is_mixing(peer)):
            return False
        return Variant.BLOCK_WHILE_IN_DOUBT not in self.variants or not any(
            self._is_in_doubt(state, index, member) for member in peer.configuration.members
        )

    def _is_regrouping_blocked(self, state):
        return Variant.BLOCK_WHILE_IN_DOUBT in self.variants and bool(
            state.shares
            or any(peer.sum or (peer.exchange and peer.exchange.partner_mean is not None) for peer in state.peers)
        )

    def _is_in_doubt(self, state, owner, member):
        """Return whether mass that belongs to the member's weight is, or may yet be, outside the owner's sum."""
        peer = state.peers[member.index]
        if peer.configuration.owner != owner or peer.estimate != state.peers[owner].estimate:
            return True
        if peer.pending or peer.weight != member.weight:
            return True
        for index, other in enumerate(state.peers):
            is_other_owner = index != owner and (other.configuration.owner == index or other.sum)
            if is_other_owner and any(each.index == member.index for each in other.configuration.members):
                return True
            if other.exchange and other.exchange.partner_mean is not None and other.exchange.partner == member.index:
                return True
        return any(member.index in (share.channel.sender, share.channel.receiver) for share in state.shares)

    def _can_take_updates(self, state, index):
        """GroupConfiguration.can_take_updates"""
        configuration = state.peers[index].configuration
        if Variant.UPLOAD_NEEDS_HELD_WEIGHT in self.variants and configuration.weight < self.scenario.weights[index]:
            return False
        joined = {
            each.index: 0 if state.peers[each.index].is_releasing else self.scenario.get_joined_weight(each.index)
            for each in configuration.members
        }
        weight = next(each.weight for each in configuration.members if each.index == index)
        is_covered = weight >= joined[index] or 2 * configuration.weight >= sum(joined.values())
        return is_covered and configuration.weight >= max(1, joined[index])
