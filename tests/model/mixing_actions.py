"""The effect of each action of the mixing model. Docstrings name the code that an action stands for."""

from operator import attrgetter

from tests.model.mixing_state import (
    PEER_NAMES,
    Channel,
    Configuration,
    Exchange,
    Member,
    Share,
    State,
    Variant,
    divide_exactly,
)


def is_counted(state, index):
    """Return whether the peer and its owner agree that it is a member."""
    peer = state.peers[index]
    owner_index = peer.configuration.owner
    owner = state.peers[owner_index]
    return (
        not owner.is_destroyed
        and owner.incarnation == peer.configuration.owner_incarnation
        and owner.configuration.owner == owner_index
        and owner.configuration.has_member(index, peer.incarnation)
    )


def has_open_share(state, sender, receiver):
    channel = (sender, state.peers[sender].incarnation, receiver, state.peers[receiver].incarnation)
    return any(share.channel == channel for share in state.shares)


def list_deliverable(state):
    """Return the index of the first share of each channel whose two disks exist."""
    return [
        index
        for index, (channel, *_) in enumerate(state.shares)
        if not (state.peers[channel.sender].is_destroyed or state.peers[channel.receiver].is_destroyed)
        and all(earlier.channel != channel for earlier in state.shares[:index])
    ]


class Transaction:
    """A mutable copy of a state. Each public method is one atomic action."""

    def __init__(self, state, variants):
        self.peers, self.shares = list(state.peers), list(state.shares)
        self._variants = variants

    def build_state(self, budget):
        for index, peer in enumerate(self.peers):
            owner = peer.configuration.owner
            is_new = index not in self.peers[owner].merged and peer.is_synced and not peer.is_rebased
            if is_new and is_counted(self, index) and not has_open_share(self, index, owner):
                self._update_peer(owner, merged=self.peers[owner].merged | {index})
        return State(tuple(self.peers), tuple(sorted(self.shares, key=attrgetter("channel"))), budget)

    def upload_pending(self, index):
        """Uploader._upload_stripe"""
        peer = self.peers[index]
        self._update_peer(index, is_rebased=False)
        if peer.configuration.owner == index:
            self._add_mass(index, to_pending=-peer.pending, to_sum=peer.pending)
        else:
            self._add_mass(index, to_pending=-peer.pending)
            self._commit_to_owner(index, peer.pending)

    def forward_sum(self, index):
        """Publisher._forward_sum"""
        peer = self.peers[index]
        if Variant.RETURN_ALL_PARTS in self._variants:
            self._return_parts(index, peer.configuration.members)
            return
        self._add_mass(index, to_sum=-peer.sum)
        if Variant.SUM_LISTS_MEMBERS in self._variants:
            self._commit_share(index, peer.configuration[:2], "sum", peer.sum, members=peer.configuration.members)
        else:
            self._commit_to_owner(index, peer.sum)

    def publish_sum(self, index):
        """publish_stripe"""
        peer = self.peers[index]
        change = divide_exactly(peer.sum, peer.configuration.weight)
        is_paid = Variant.MEMBERS_PAY_FOR_PUBLISH not in self._variants
        self._update_peer(index, sum=0 if is_paid else peer.sum, unpublished=peer.unpublished - peer.sum)
        for member in peer.configuration.members:
            mass = member.weight * change if is_paid else 0
            if member.index == index:
                self._install_change(index, change, mass)
            else:
                self._commit_share(index, member[:2], "publish", mass, change=change, base_estimate=peer.estimate)

    def sync_estimate(self, index):
        """Replica.handle_report"""
        peer = self.peers[index]
        estimate = self.peers[peer.configuration.owner].estimate
        self._add_mass(index, to_pending=peer.weight * (peer.estimate - estimate))
        is_rebased = (peer.is_rebased or estimate != peer.estimate) and self.peers[index].pending != 0
        self._update_peer(index, estimate=estimate, is_synced=True, is_rebased=is_rebased, is_recounted=False)

    def send_mean(self, index, initiator, exchange_id):
        """Gossip._send_mean"""
        peer = self.peers[index]
        reply = Exchange(exchange_id, index, peer.incarnation, self._compute_mean(index), peer.configuration.members)
        self._update_peer(initiator, exchange=reply)
        self._update_peer(index, exchange=Exchange(exchange_id, initiator, self.peers[initiator].incarnation))

    def finish_exchange(self, index):
        """Gossip._commit_difference"""
        exchange, weight = self.peers[index].exchange, self.peers[index].configuration.weight
        difference = self._compute_mean(index) - exchange.partner_mean
        partner_weight = sum(member.weight for member in exchange.partner_members)
        mass = divide_exactly(weight * partner_weight * difference, weight + partner_weight)
        self._update_peer(index, exchange=None)
        self._add_mass(index, to_sum=-mass)
        if mass:
            receiver = exchange.partner, exchange.partner_incarnation
            members = exchange.partner_members if Variant.GOSSIP_LISTS_MEMBERS in self._variants else ()
            self._commit_share(index, receiver, "gossip", mass, exchange_id=exchange.exchange_id, members=members)

    def expire_exchange(self, index):
        self._update_peer(index, exchange=None)

    def send_weight(self, index, member, weight):
        """WeightSender.send_weight"""
        peer = self.peers[index]
        self._add_weight(index, -weight)
        self._update_peer(index, is_releasing=weight == peer.weight)
        self._commit_share(index, member[:2], "weight", weight * peer.estimate, weight=weight)
        if Variant.UNCOUNT_BEFORE_WEIGHT in self._variants and is_counted(self, index):
            old = self.peers[peer.configuration.owner].configuration
            members = tuple(
                each._replace(weight=min(each.weight, peer.weight - weight)) if each.index == index else each
                for each in old.members
            )
            new = old._replace(members=members, weight=sum(each.weight for each in members))
            self._update_peer(old.owner, configuration=new)

    def credit_share(self, share_index):
        """GroupMixer.handle_share and credit_share"""
        share = self.shares.pop(share_index)
        sender, index = share.channel[:2], share.channel.receiver
        peer = self.peers[index]
        is_direct = share.channel == (sender[0], self.peers[sender[0]].incarnation, index, peer.incarnation)
        if share.kind == "weight":
            self._add_mass(index, to_pending=share.mass - share.weight * peer.estimate)
            self._add_weight(index, share.weight)
        elif share.kind == "publish":
            if is_direct and peer.configuration.owner == sender[0] and peer.estimate == share.base_estimate:
                self._install_change(index, share.change, share.mass)
            else:
                self._add_mass(index, to_pending=share.mass)
        elif share.kind == "return":
            self._add_mass(index, to_pending=share.mass)
        elif share.kind == "sum":
            self._credit_sum(share)
        elif share.kind in ("gossip", "refused gossip"):
            self._credit_gossip(share)
        elif share.kind == "upload" and self._may_sum_upload(index, sender, is_direct):
            self._add_mass(index, to_sum=share.mass)
        else:
            self._commit_share(index, (sender[0], self.peers[sender[0]].incarnation), "return", share.mass)

    def reclaim_share(self, share_index):
        share = self.shares.pop(share_index)
        self._add_mass(share.channel.sender, to_sum=share.mass)

    def announce_group(self, group):
        """Coordinator._rebuild. The coordinator and the owner adopt at once, and other members later or never."""
        names, _, coordinator_name = group.partition("/")
        owner, coordinator = PEER_NAMES.index(names[0]), PEER_NAMES.index(coordinator_name or names[0])
        members = []
        for index in sorted(map(PEER_NAMES.index, names)):
            ends = {index, coordinator}
            moving = sum(each.weight for each in self.shares if {each.channel.sender, each.channel.receiver} == ends)
            if Variant.UNCOUNT_BEFORE_WEIGHT in self._variants:
                moving = 0
            members.append(Member(index, self.peers[index].incarnation, self.peers[index].weight + moving))
        weight = sum(member.weight for member in members)
        configuration = Configuration(owner, self.peers[owner].incarnation, coordinator, tuple(members), weight)
        for member in members:
            self._update_peer(member.index, announced=configuration)
        for index in {owner, coordinator}:
            self.adopt_configuration(index)

    def adopt_configuration(self, index):
        """GroupMixer._reconfigure"""
        peer = self.peers[index]
        old, new = peer.configuration or peer.announced, peer.announced
        removed = [each for each in old.members if each.index != index and not new.has_member(*each[:2])]
        if Variant.RETURN_REDUCED_PART in self._variants:
            weights = {each[:2]: each.weight for each in new.members}
            reduced = [each for each in old.members if weights.get(each[:2], each.weight) < each.weight]
            removed += [each._replace(weight=each.weight - weights[each[:2]]) for each in reduced]
        if Variant.RETURN_ALL_PARTS in self._variants and new.owner != index:
            removed = old.members
        if Variant.NO_RETURNED_PART not in self._variants:
            self._return_parts(index, removed)
        if Variant.REFUSE_STALE_UPLOAD in self._variants:
            for member in new.members:
                if member.index != index and not old.has_member(*member[:2]):
                    self._invalidate_uploads(member.index, index)
        is_owner = new.owner == index
        kept_indexes = {each.index for each in new.members if old.has_member(*each[:2])}
        ends_exchange = not is_owner or (Variant.REFUSE_LATE_GOSSIP in self._variants and new != old)
        self._update_peer(
            index,
            configuration=new,
            announced=None,
            is_synced=is_owner or (peer.is_synced and old[:2] == new[:2]),
            exchange=None if ends_exchange else peer.exchange,
            merged=self.peers[old.owner].merged & kept_indexes if is_owner else frozenset(),
        )

    def restart_peer(self, index):
        """A crash keeps the holding, the outboxes and the counted members. The next incarnation starts alone."""
        incarnation = self.peers[index].incarnation + 1
        self._update_peer(index, incarnation=incarnation, exchange=None, is_rebased=False, is_releasing=False)
        self.announce_group(PEER_NAMES[index])

    def destroy_disk(self, index):
        """The holding and the shares from and to it stay in the state, as the record of what has departed."""
        self._update_peer(index, is_destroyed=True, announced=None, exchange=None)

    def _invalidate_uploads(self, sender, receiver):
        if self.peers[sender].configuration.owner == receiver:
            self._update_peer(sender, is_recounted=True)
        for share_index, share in enumerate(self.shares):
            if (share.kind, share.channel.sender, share.channel.receiver) == ("upload", sender, receiver):
                self.shares[share_index] = share._replace(kind="stale upload")

    def _may_sum_upload(self, index, sender, is_direct):
        configuration = self.peers[index].configuration
        if Variant.ONLY_OWNER_SUMS in self._variants and configuration.owner != index:
            return False
        return (is_direct and configuration.has_member(*sender)) or Variant.UNCOUNTED_UPLOAD_SUMMED in self._variants

    def _add_weight(self, index, weight):
        peer = self.peers[index]
        is_synced = peer.is_synced and Variant.RESYNC_AFTER_WEIGHT not in self._variants
        self._update_peer(index, weight=peer.weight + weight, is_synced=is_synced)

    def _credit_sum(self, share):
        index = share.channel.receiver
        weights = {each[:2]: each.weight for each in self.peers[index].configuration.members}
        self._add_mass(index, to_sum=share.mass)
        for member in share.members:
            if weights.get(member[:2], 0) < member.weight:
                mass = divide_exactly(member.weight * share.mass, sum(each.weight for each in share.members))
                self._add_mass(index, to_sum=-mass)
                self._commit_share(index, member[:2], "return", mass)

    def _credit_gossip(self, share):
        index = share.channel.receiver
        exchange = self.peers[index].exchange
        if exchange is not None and exchange.exchange_id == share.exchange_id:
            self._update_peer(index, exchange=None)
        elif share.kind == "gossip" and Variant.REFUSE_LATE_GOSSIP in self._variants:
            self._commit_share(index, share.channel[:2], "refused gossip", share.mass)
            return
        self._credit_sum(share)

    def _return_parts(self, index, members):
        peer = self.peers[index]
        if not (peer.sum and peer.configuration.weight):
            return
        change = divide_exactly(peer.sum, peer.configuration.weight)
        for member in members:
            mass = member.weight * change
            self._add_mass(index, to_pending=mass if member.index == index else 0, to_sum=-mass)
            if mass and member.index != index:
                self._commit_share(index, member[:2], "return", mass)

    def _install_change(self, index, change, mass):
        peer = self.peers[index]
        self._update_peer(index, estimate=peer.estimate + change)
        self._add_mass(index, to_pending=mass - peer.weight * change)

    def _compute_mean(self, index):
        peer = self.peers[index]
        return peer.estimate + divide_exactly(peer.sum, peer.configuration.weight)

    def _commit_to_owner(self, index, mass):
        peer = self.peers[index]
        self._commit_share(index, peer.configuration[:2], "stale upload" if peer.is_recounted else "upload", mass)

    def _commit_share(self, index, receiver, kind, mass, **fields):
        """`receiver` is (index, incarnation)."""
        self.shares.append(Share(Channel(index, self.peers[index].incarnation, *receiver), kind, mass, **fields))

    def _add_mass(self, index, to_pending=0, to_sum=0):
        if to_pending or to_sum:
            peer = self.peers[index]
            unpublished = peer.unpublished + to_pending + to_sum
            self._update_peer(index, pending=peer.pending + to_pending, sum=peer.sum + to_sum, unpublished=unpublished)

    def _update_peer(self, index, **fields):
        self.peers[index] = self.peers[index]._replace(**fields)
