"""The oracle's own bookkeeping of one batch of records. It uses the product's decoders, and none of its transitions.

A share's amount is fixed when it is committed, and a credit adds that amount whatever the receiver was sent.
"""

from dataclasses import replace
from typing import TYPE_CHECKING

import numpy as np

from pushsum.base.arrays import Buffer, Float64Array
from pushsum.codec.updates import decode_update
from pushsum.codec.vectors import decode_vector
from pushsum.ledger import records
from pushsum.ledger.channels import Channel
from pushsum.ledger.handover_records import decode_handover_records
from pushsum.ledger.rebase_state import REBASE_ID_PREFIX
from pushsum.ledger.shares import MassShare, RawBlock, RecordsShare, Share, WeightShare, is_empty
from pushsum.ledger.state import PeerState
from pushsum.testing.simulator.history import (
    UNITS_PER_WEIGHT,
    Amount,
    Chain,
    CommittedShare,
    History,
    Holders,
    Obligations,
    ShareId,
    Start,
    require,
)

if TYPE_CHECKING:
    from pushsum.testing.simulator.oracle import Oracle

# A documented limit: for a fork more starts ago than this, a peer owes the exact weight but an estimated mass.
_EXACT_DEBT_START_COUNT = 4
_NOTHING = Amount(0, np.zeros(0))
# A member that changes groups is briefly counted in both.
_MAX_CENSUS_RATIO = 2


class BatchAccountant:
    """Applies records to `history.current`. `state` is the product's state after the whole batch."""

    def __init__(self, oracle: "Oracle", history: History, state: PeerState) -> None:
        self._oracle, self._state = oracle, state
        self._name, self._client, self._version = history.name, history.client, history.current
        self._obligations = history.current.obligations
        self._started_incarnations = history.started_incarnations
        self.has_estimated_debt = False
        self.oldest_mass_share_age_s = 0.0
        self.credited_mass_shares: list[CommittedShare] = []
        # The estimate itself may move again within the batch of an adoption.
        self._adopted_stripes: list[Float64Array] = []
        self.debits: list[Amount] = []
        # Those of `debits` that an owner has returned to its former members.
        self.returned_parts: list[Amount] = []

    def apply_record(self, record: records.Record) -> None:
        version, obligations = self._version, self._obligations
        match record:
            case records.ShareCredited():
                self._credit_share(record)
            case records.SharesAcknowledged() if record.acknowledger_incarnation == record.channel.receiver:
                obligations.outbox -= {
                    e for e in obligations.outbox if e[0] == record.channel and e[1] <= record.number
                }
            case records.ShareCommitted(receiver=receiver, share=share):
                if isinstance(share, WeightShare):
                    share = self._find_next_share(receiver.incarnation) or share
                handover = self._remove_records(share) if isinstance(share, RecordsShare) and share.data else None
                if isinstance(share, RecordsShare) and (copy := share.outbox_copy):
                    numbers = (number for number, each in enumerate(copy.shares, copy.first_number) if each)
                    handover = Obligations(outbox={(copy.channel, number) for number in numbers})
                self._debit_share(receiver.incarnation, self._measure_share(share), handover)
                if isinstance(share, MassShare) and share.owner_incarnation is not None:
                    self.returned_parts.append(self.debits[-1])
            case records.UploadCommitted(receiver=receiver, share=share):
                channel = record.get_channel(version.chain[-1].incarnation)
                self._debit_share(receiver.incarnation, self._measure_share(share), None, channel)
            case records.BatchSummed():
                self._credit_batch(record)
            case records.UploadRefunded():
                self._refund_upload(record)
            case records.StripePublished(publish=publish):
                change = self._decode_stripe(publish.stripe_index, publish.data, 1.0)
                for incarnation, weight in version.counted:
                    self._debit_share(incarnation, Amount(0, change.mass, change.offset, weight / UNITS_PER_WEIGHT))
            case records.PendingCommitted(receiver=receiver):
                while isinstance(raw := self._find_next_share(receiver.incarnation), MassShare):
                    self._debit_share(receiver.incarnation, self._measure_share(raw))
            case records.MembersCounted():
                others = [each for each in record.members if each.contact.peer_id != version.peer_id]
                version.counted = tuple((each.contact.incarnation, each.weight) for each in others)
            case records.PeerObserved():
                version.known_ids |= {record.observation.lineage.peer_id}
            case records.UpdateSaved(receipt=receipt):
                require(receipt.update_id not in version.receipts, "saved", f"{self._name} applied {receipt} twice")
                version.receipts = version.receipts | {receipt.update_id: receipt}
                version.change_count += 1
                if receipt.update_id.startswith(REBASE_ID_PREFIX):
                    self._add_rebase(record)
                else:
                    self._check_scale(record)
                delta = self._client.updates[receipt.update_id].astype(np.float64) * receipt.scale
                version.held.add(Amount(0, delta, 0, self._client.weight, version.held.generation))
                # The same batch may upload the update, which was held all the same.
                self._oracle.magnitude = max(self._oracle.magnitude, float(np.abs(version.held.mass).max()))
                # A step of a peer that lacks its weight is scaled down only because less weight shares it.
                is_scaled_down = record.is_step and version.held.weight < self._client.units
                self._oracle.record_update(delta / min(1.0, receipt.scale) if is_scaled_down else delta)
            case records.Started():
                self._start_incarnation(record)
            case records.Activated():
                version.change_count += 1
            case records.RestartConfirmed():
                version.chain = (*version.chain[:-1], version.chain[-1]._replace(is_confirmed=True))
            case records.StripeRebased() if not version.has_joined:
                self._adopted_stripes.append(self._decode_stripe(record.stripe_index, record.data, 1.0).mass)
            case records.Adopted():
                self._adopt_model(record.has_estimate)
            case records.JoinsReplicated():
                obligations.join_ids |= frozenset(record.joins)
            case records.RolledBack():
                self._roll_back(record)
            case records.GenerationSwitched():
                self._oracle.stability_bound = None
                version.held.add(replace(_NOTHING, generation=self._oracle.generations[self._state.generation_number]))
            case records.Left():
                self._oracle.left_ids.add(version.chain[0].incarnation)

    def _check_scale(self, record: records.UpdateSaved) -> None:
        """A step counts with at most all the weight that has joined, and any other update with that of its peer."""
        scale, joined_units = record.receipt.scale, sum(each.client.units for each in self._oracle.histories)
        max_scale = _MAX_CENSUS_RATIO * joined_units / self._client.units
        is_valid = 0 < scale <= max_scale if record.is_step else scale == 1
        require(is_valid, "update scale", f"{self._name} scaled {record.receipt.update_id} by {scale:.4g}")

    def _add_rebase(self, record: records.UpdateSaved) -> None:
        """Count an update that the peer has saved by itself as one of its client. This does not check its size."""
        state = self._state
        is_enabled = state.rebases.is_active(state.training.distance)
        require(is_enabled, "saved", f"{self._name} saved a rebase that its client has not enabled")
        delta = self._client.updates[record.receipt.update_id] = np.zeros(state.schema.size)
        for stripe in state.stripes:
            if (values := decode_update(record.delta, stripe, state.schema.size)) is not None:
                stripe.select(delta)[:] = values
        amount = Amount(0, delta, 0, self._client.weight * record.receipt.scale, self._version.held.generation)
        self._add_owed({None: self._version.chain[0].incarnation}, amount, 1)

    def _start_incarnation(self, record: records.Started) -> None:
        version, chain = self._version, self._version.chain if self._version.has_joined else ()
        if not chain:
            self._obligations.inboxes.clear()
        # The peer drops a start at which it did nothing, and still answers for the shares committed to it.
        if len(chain) > 1 and chain[-1].change_count == version.change_count:
            self._obligations.inboxes[chain[-1].incarnation] = {None: chain[-2].incarnation}
            chain = chain[:-1]
        chain += (
            Start(self._client, record.incarnation, record.started_at, version.change_count, version.held.copy()),
        )
        old = [start._replace(has_exact_mass=False) for start in chain[:-_EXACT_DEBT_START_COUNT]]
        version.chain = (*old, *chain[-_EXACT_DEBT_START_COUNT:])
        self._obligations.inboxes[record.incarnation] = {None: record.incarnation}
        self._started_incarnations.add(record.incarnation)
        if version.has_joined and len(chain) == 1:
            self._record_join()

    def _adopt_model(self, has_estimate: bool) -> None:
        values, generation = self._client.model, None
        if has_estimate:
            values, generation = np.concatenate(self._adopted_stripes), self._version.held.generation
        require(not self._version.has_joined, "weight", f"{self._name} joined twice")
        self._oracle.check_markers(self._name, values)
        self._version.held.add(
            Amount(self._client.units, values.astype(np.float64), 0, self._client.weight, generation)
        )
        self._version.has_joined = True
        self._record_join()

    def _record_join(self) -> None:
        peer_id = self._version.chain[0].incarnation
        self._oracle.joined_weights[peer_id] = self._client.units
        self._oracle.stability_bound = None
        self._obligations.join_ids |= {peer_id}

    def _get_next_id(self, receiver: int, upload_channel: Channel | None = None) -> ShareId:
        channel = upload_channel or Channel(self._version.chain[-1].incarnation, receiver)
        return channel, self._version.committed_counts.get(channel, 0) + 1

    def _find_next_share(self, receiver: int) -> Share | None:
        """Return the share as its outbox has it, with the values that its record only refers to."""
        channel, number = self._get_next_id(receiver)
        outbox = self._state.outboxes.get(channel)
        return next(iter(outbox.list_shares_after(number - 1)), None) if outbox else None

    def _decode_stripe(self, index: int, data: Buffer, scale: float) -> Amount:
        stripe = self._state.stripes[index]
        return Amount(0, decode_vector(data, stripe.bounds), stripe.start, scale)

    def _measure_share(self, share: Share) -> Amount:
        stripes = self._state.stripes
        if isinstance(share, MassShare):
            if isinstance(block := share.block, RawBlock):
                return Amount(0, block.values.astype(np.float64), stripes[block.stripe_index].start, block.scale)
            return self._decode_stripe(block.stripe_index, block.data, block.scale)
        if isinstance(share, WeightShare):
            values = self._state.holding.estimate.astype(np.float64)
            for index, data in share.copies.items():
                stripes[index].select(values)[:] = self._decode_stripe(index, data, 1.0).mass
            return Amount(share.weight, values, scale=share.weight / UNITS_PER_WEIGHT)
        return _NOTHING

    def _debit_share(
        self, receiver: int, amount: Amount, handover: Obligations | None = None, upload_channel: Channel | None = None
    ) -> None:
        channel, number = share_id = self._get_next_id(receiver, upload_channel)
        amount = replace(amount, generation=self._version.held.generation)
        self._oracle.shares[share_id] = CommittedShare(amount, self._oracle.scheduler.now, handover)
        self._version.committed_counts[channel] = number
        self._version.change_count += 1
        self._version.held.add(amount, -1)
        self.debits.append(amount)
        if handover is not None or (amount.scale and len(amount.mass)):
            self._obligations.outbox.add(share_id)

    def _credit_share(self, record: records.ShareCredited) -> None:
        version, obligations, channel = self._version, self._obligations, record.channel
        number = obligations.cursors[channel] = obligations.cursors.get(channel, 0) + 1
        is_due = (channel, number) in self._oracle.shares and channel.receiver in obligations.inboxes
        require(is_due, "exactly-once", f"{self._name} credited share {number} of {channel}, which was not due to it")
        share, holders = self._oracle.take_share((channel, number)), obligations.inboxes[channel.receiver]
        is_early = share.amount.generation_number > version.held.generation_number
        require(not is_early, "generation", f"{self._name} credited a share of a generation that it has not reached")
        version.change_count += 1
        version.held.add(share.amount)
        self._add_owed(holders, share.amount, 1)
        if isinstance(record.share, MassShare):
            self.credited_mass_shares.append(share)
            age_s = self._oracle.scheduler.now - share.committed_at
            self.oldest_mass_share_age_s = max(self.oldest_mass_share_age_s, age_s)
        # The receiver of an `OutboxCopy` answers for its shares only by committing it again.
        if share.handover is not None and not is_empty(record.share):
            self._add_records(share.handover, channel.sender, holders[None])

    def _credit_batch(self, record: records.BatchSummed) -> None:
        """The amounts are those that the members debited, so a sum that has wrapped fails the check of the mass."""
        self._version.change_count += 1
        for sender, number in record.numbers.items():
            channel = Channel(sender, self._version.chain[-1].incarnation)
            is_due = number > self._obligations.cursors.get(channel, 0)
            is_due &= bool(self._oracle.copy_count) or not self._is_last_credited(channel.refund_channel, number)
            self._version.held.add(self._take_upload((channel, number), is_due, record))
            self._obligations.cursors[channel] = number

    def _refund_upload(self, record: records.UploadRefunded) -> None:
        obligations, channel, number = self._obligations, record.channel.refund_channel, record.number
        cursor, is_summed = obligations.cursors.get(channel, 0), self._is_last_credited(record.channel, number)
        if record.is_reversal:
            is_due, sign = cursor == number and is_summed, -1
        else:
            # Only a copy of the owner's disk can refuse an upload that the original has summed.
            is_due, sign = cursor < number and (bool(self._oracle.copy_count) or not is_summed), 1
        amount = self._take_upload((record.channel, number), is_due and channel.receiver in obligations.inboxes, record)
        obligations.cursors[channel] = number - record.is_reversal
        self._version.change_count += 1
        self._version.held.add(amount, sign)
        self._add_owed(obligations.inboxes[channel.receiver], amount, sign)

    def _is_last_credited(self, channel: Channel, number: int) -> bool:
        return any(each.current.obligations.cursors.get(channel) == number for each in self._oracle.list_restartable())

    def _take_upload(self, share_id: ShareId, is_due: bool, record: records.Record) -> Amount:
        details = f"{self._name} logged {type(record).__name__} for the upload {share_id}, which was not due"
        require(is_due and share_id in self._oracle.shares, "exactly-once", details)
        share = self._oracle.take_share(share_id)
        age_s = self._oracle.scheduler.now - share.committed_at
        self.oldest_mass_share_age_s = max(self.oldest_mass_share_age_s, age_s)
        return share.amount

    def _add_records(self, handover: Obligations, leaver: int, holder: int) -> None:
        own = self._obligations

        def extend_holders(holders: Holders) -> Holders:
            return {**holders, leaver: holders[None], None: holder} if holders else {None: holder}

        own.outbox |= handover.outbox
        own.join_ids |= handover.join_ids
        inboxes = {key: extend_holders(each) for key, each in handover.inboxes.items()}
        inboxes = {key: each for key, each in inboxes.items() if self._is_held(each)}
        added = inboxes.keys() - own.inboxes.keys()
        own.cursors = {channel: number for channel, number in own.cursors.items() if channel.receiver not in added}
        own.cursors |= {
            key: max(n, own.cursors.get(key, 0)) for key, n in handover.cursors.items() if key[1] in inboxes
        }
        own.inboxes = inboxes | own.inboxes
        for key, (holders, chain) in handover.liabilities.items():
            if self._is_held(extend_holders(holders)):
                own.liabilities[key] = extend_holders(holders), chain

    def _remove_records(self, share: RecordsShare) -> Obligations:
        """The product chooses which entries move. Their contents are the oracle's."""
        handover, own, chain = decode_handover_records(share), self._obligations, self._version.chain
        outbox = {
            (channel, number)
            for channel, number in own.outbox
            if channel in handover.outboxes and number <= handover.outboxes[channel].last_number
        }
        own.outbox -= outbox
        for key in handover.liabilities.keys() - own.liabilities.keys():
            if (source_key := handover.liabilities[key].chain[-1].incarnation) != key:
                # A leaver's liability stays, and a copy that owes nothing yet moves.
                holders, source_chain = own.liabilities[source_key]
                own.liabilities[key] = holders, self._clear_debts(source_chain)
                continue
            # What the disk has resumed is owed by exactly one of the disk and its successor.
            emptied = self._clear_debts(chain)
            self._version.chain, chain = (chain, emptied) if handover.liabilities[key].is_partial else (emptied, chain)
        for key, inbox in handover.inboxes.items():
            own.inboxes[key] = _rename_holders(own.inboxes[key], inbox.former_holders)
        for key in handover.liabilities.keys() & own.liabilities.keys():
            holders, held_chain = own.liabilities[key]
            own.liabilities[key] = _rename_holders(holders, handover.liabilities[key].former_holders), held_chain
        return Obligations(
            outbox,
            {key: own.inboxes.pop(key) for key in handover.inboxes},
            {channel: number for channel, number in own.cursors.items() if channel.receiver in handover.inboxes},
            {key: own.liabilities.pop(key, ({}, chain)) for key in handover.liabilities},
            own.join_ids.intersection(handover.joins),
        )

    def _clear_debts(self, chain: Chain) -> Chain:
        nothing = Amount(0, np.zeros(self._state.schema.size))
        return tuple(start._replace(owed=nothing) for start in chain)

    def _list_chains(self) -> dict[int | None, Chain]:
        chains: dict[int | None, Chain] = {key: chain for key, (_, chain) in self._obligations.liabilities.items()}
        return chains | {None: self._version.chain}

    def _set_chain(self, key: int | None, chain: Chain) -> None:
        if key is None:
            self._version.chain = chain
        else:
            self._obligations.liabilities[key] = self._obligations.liabilities[key][0], chain

    def _is_held(self, holders: Holders) -> bool:
        """Return False if one of `holders` is before a fork that its chain has lost."""
        return all(
            any(start.incarnation == holders[key] for start in chain)
            for key, chain in self._list_chains().items()
            if key in holders
        )

    def _add_owed(self, holders: Holders, amount: Amount, sign: int) -> None:
        """A copy of a disk from any start after its holder makes the same entry, so a rollback must undo it."""
        for key, chain in self._list_chains().items():
            for count, start in enumerate(chain, 1):
                if start.incarnation == holders.get(key):
                    self._set_chain(key, chain[:count] + _add_to_chain(chain[count:], amount, sign))

    def _roll_back(self, record: records.RolledBack) -> None:
        version, own, key = self._version, self._obligations, record.liability_key
        chain = self._list_chains()[key]
        version.change_count += 1
        fork = chain[record.fork_depth]
        version.rollbacks |= {(fork.client, fork.incarnation)}
        self._oracle.check_rollback(self._name, fork.client)
        self._oracle.stability_bound = None
        version.held.add(fork.owed, -1)
        # What is written off now cannot be owed again for a later fork.
        branch = _add_to_chain(chain[record.fork_depth :], fork.owed, -1)
        if not fork.has_exact_mass or (key is not None and any(start.is_confirmed for start in branch)):
            self.has_estimated_debt = True
            branch = tuple(start._replace(has_exact_mass=False) for start in branch)
        self._set_chain(key, branch)
        if key is None:
            version.counted = ()
        else:
            self._add_owed(own.liabilities[key][0], fork.owed, -1)
        own.inboxes = {receiver: each for receiver, each in own.inboxes.items() if self._is_held(each)}
        own.liabilities = {leaver: each for leaver, each in own.liabilities.items() if self._is_held(each[0])}


def _rename_holders(holders: Holders, former_holders: dict[int, int]) -> Holders:
    """Return `holders` with the new key that `former_holders` has for each holder whose liability has been copied."""
    new_keys = {holder: key for key, holder in former_holders.items() if key not in holders}
    return {
        key if key is None or key in former_holders else new_keys.get(holder, key): holder
        for key, holder in holders.items()
    }


def _add_to_chain(chain: Chain, amount: Amount, sign: int) -> Chain:
    return tuple(start._replace(owed=start.owed.copy().add(amount, sign)) for start in chain)
