"""Reads data directories and audit reports. No other module of the oracle knows how a peer stores either."""

from pathlib import Path

import numpy as np

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.state import ReplicaState
from pushsum.accounts.sums import Sum, SumHeader, add_masses, create_zero_mass
from pushsum.base.weights import to_float
from pushsum.core.audit import JOIN_REPORT_SERIALIZER, JoinReport, build_join_report
from pushsum.errors import InvalidInputError
from pushsum.peer.core_factory import read_saved_state
from pushsum.serialization import DecodeError
from pushsum.storage.files import LocalDirectory
from pushsum.testing.oracle.contents import AccountReplica, Contents, LabelledSum, StripeContents
from pushsum.testing.oracle.history import Disk
from pushsum.testing.oracle.projection import Projection


def read_disk(projection: Projection, peer: int, data_directory: Path) -> tuple[Disk, Contents]:
    """Replay a stopped or paused peer's disk."""
    state = read_saved_state(LocalDirectory(data_directory))
    replica = state.replica
    index_ranges = {each for log in replica.logs for each in log.list_unfinished_indexes()}
    index_ranges |= {each for step_log in replica.step_logs for each in step_log.list_unfinished_indexes()}
    disk = Disk(
        peer=peer,
        join_id=replica.join_id,
        weight_units=replica.weight_units,
        last_receipt=next(reversed(state.receipts.recent.values()), None),
        non_final_index_ranges=sorted(index_ranges),
        rollback_count=state.rollback_count,
        has_left=state.has_left,
        audit_report=encode_report(build_join_report(state)),
    )
    stripes = [_read_stripe(projection, replica, stripe.index) for stripe in replica.stripes]
    return disk, Contents(generation=replica.generation_number, stripes=stripes)


def _read_stripe(projection: Projection, replica: ReplicaState, index: int) -> StripeContents:
    def project_sum(value: Sum) -> LabelledSum:
        mass = add_masses(value.mass, value.model_mass)
        if shared := value.shared_model:
            mass = add_masses(mass, shared.values.astype(np.float64) * to_float(shared.weight_units))
        mass = projection.project_stripe(index, mass)
        return LabelledSum(
            labels=value.manifest.data, parts=value.manifest.parts, weight_units=value.header.weight_units, mass=mass
        )

    log = replica.logs[index]
    held = (*log.entries, *log.list_remainder_entries(replica.accounts[index].remainders))
    entries = [project_sum(each.decode_sum(replica.stripes[index].bounds)) for each in held]
    remainder = log.unsealed_mass
    if log.unsealed_indexes is not None:
        manifest = Manifest.from_range(replica.peer_id, log.sealed_label, log.next_label)
        entries.append(project_sum(Sum(SumHeader(manifest), remainder)))
        remainder = create_zero_mass()
    accounts = {
        account_id: AccountReplica(
            height=account.head.height,
            absorbed_ids=list(account.absorbed_ids),
            final=project_sum(account.final),
            tentative={key: project_sum(each) for key, each in account.tentative.items()},
        )
        for account_id, account in replica.accounts[index].by_id.items()
    }
    return StripeContents(
        accounts=accounts,
        entries=entries,
        remainder=projection.project_stripe(index, remainder),
        carried_weight_units=replica.get_carried_weight_units(index),
        unreplicated_author_ids={replica.peer_id} if log.unreplicated else set(),
    )


def encode_report(report: JoinReport) -> bytes:
    return b"".join(JOIN_REPORT_SERIALIZER.encode(report))


def decode_report(data: bytes) -> JoinReport:
    try:
        return JOIN_REPORT_SERIALIZER.decode(data)
    except DecodeError as error:
        raise InvalidInputError(f"an audit report is damaged, or from another version of pushsum: {error}") from error
