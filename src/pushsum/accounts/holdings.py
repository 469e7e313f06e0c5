"""The mass and weight that a set of stopped disks holds together, with each entry counted once."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from pushsum.accounts.author_log import EntryId
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.state import ReplicaState, create_state
from pushsum.accounts.sums import Sum, SumHeader
from pushsum.base.arrays import Float64Array
from pushsum.base.weights import to_float
from pushsum.tensors.stripes import Stripe


def compute_holdings(states: Sequence[ReplicaState]) -> tuple[Float64Array, int]:
    """Return the flat mass and the weight, in units, of the accounts and pending entries on any of `states`.

    A join that only some stripes have gives them more weight. The others are scaled to it, which keeps their average.
    Published training steps count, and unpublished ones do not, since they have no divisor yet.
    """
    merged = _merge_replicas(states)
    totals = [_add_pending_sums(merged, states, stripe) for stripe in merged.stripes]
    weight_units = max(each.header.weight_units for each in totals) + merged.get_carried_weight_units(0)
    mass = np.zeros(merged.schema.size)
    for stripe, total in zip(merged.stripes, totals, strict=True):
        if len(average := merged.compute_average(stripe.index, total)):
            stripe.select(mass)[:] = average.astype(np.float64) * to_float(weight_units)
    return mass, weight_units


def compute_update_mass(state: ReplicaState) -> Float64Array:
    """Return the flat mass of the plain updates in the accounts and the pending entries of `state`."""
    mass = np.zeros(state.schema.size)
    for stripe in state.stripes:
        if len(stripe_mass := _add_pending_sums(state, [state], stripe).mass):
            stripe.select(mass)[:] = stripe_mass
    return mass


def _merge_replicas(states: Sequence[ReplicaState]) -> ReplicaState:
    """Return a state with the joins of all `states`, and the accounts and branches of their latest generation."""
    latest = max(states, key=lambda each: each.generation_number)
    merged = create_state(latest.schema, latest.peer_id, latest.weight_units)
    merged.start_generation(latest.generation_number, latest.schema, latest.base)
    for state in states:
        merged.merge_joins(state.joins)
        for index in range(len(state.stripes)) if state.generation_number == merged.generation_number else ():
            for account in state.accounts[index].by_id.values():
                if merged.accounts[index].find_unreached({account.head.account_id: account.head.height}):
                    merged.accounts[index] = merged.accounts[index].install_account(account)
            for chain_id, branch in state.progress[index].branches.items():
                if merged.progress[index].find_unreached({chain_id: branch.header.head.height}):
                    merged.progress[index] = merged.progress[index].install_branch(branch)
    return merged


def _add_pending_sums(merged: ReplicaState, states: Sequence[ReplicaState], stripe: Stripe) -> Sum:
    states = [state for state in states if state.generation_number == merged.generation_number]
    pending = {key: each for state in states for key, each in _list_pending_sums(state, stripe).items()}
    total = merged.accounts[stripe.index].compute_total()
    # A copy of a disk can have a prefix of the original's entry. The longer one then adds only the difference.
    prefixes: dict[tuple[int, int], Sum] = {}
    for entry_id in sorted(pending, key=lambda each: each.stop):
        entry, prefix = pending[entry_id], prefixes.get((entry_id.author_id, entry_id.start), Sum())
        parts = entry_id.list_missing_parts(total.manifest)
        if not any(part.is_whole for part in parts):
            for part in parts:
                header = SumHeader(Manifest.from_parts([part]), part.scale_weight(entry.header.weight_units))
                model_mass = entry.shared_model.compute_mass() if entry.shared_model else entry.model_mass
                if not header.manifest.overlaps(total.manifest):
                    total += Sum(header, entry.mass * part.fraction, model_mass * part.fraction)
        elif entry_id.count_in(total.manifest) == entry_id.count_in(prefix.manifest):
            weight_units = total.header.weight_units + entry.header.weight_units - prefix.header.weight_units
            header = SumHeader(total.manifest | entry.manifest, weight_units)
            total = replace(total.add_masses(entry), header=header).add_masses(Sum(header, -prefix.mass))
        prefixes[entry_id.author_id, entry_id.start] = entry
    return total


def _list_pending_sums(state: ReplicaState, stripe: Stripe) -> dict[EntryId, Sum]:
    log = state.logs[stripe.index]
    entries = (*log.entries, *log.list_remainder_entries(state.accounts[stripe.index].remainders))
    sums = {each.entry_id: each.decode_sum(stripe.bounds) for each in entries}
    if log.unsealed_indexes is not None or len(log.unsealed_mass):
        # A rounding remainder alone has the label that it would get.
        entry_id = EntryId(state.peer_id, log.sealed_label, max(log.next_label, log.sealed_label + 1))
        sums[entry_id] = Sum(SumHeader(entry_id.manifest), log.unsealed_mass)
    return sums
