"""What a wait is for, and why it has timed out."""

from pushsum.core.share_core import ShareCore
from pushsum.errors import InvalidInputError, StaleUpdateError, UpdateConflictError
from pushsum.results import Receipt, Status


def find_receipt(core: ShareCore, mixed_after: Receipt | str) -> Receipt:
    """Return the receipt of this peer's update with the id of `mixed_after`, or raise InvalidInputError."""
    update_id = mixed_after if isinstance(mixed_after, str) else mixed_after.update_id
    try:
        receipt = core.get_receipt(update_id)
    except UpdateConflictError:
        # The peer saved the update, but its own copy of the receipt has expired.
        if isinstance(mixed_after, str):
            raise
        expired_indexes = range(1, len(core.state.receipts.expired_hashes) + 1)
        if mixed_after.update_index in expired_indexes and isinstance(mixed_after.generation, int):
            return mixed_after
        raise _create_foreign_receipt_error(update_id) from None
    if receipt is None:
        raise InvalidInputError(f"mixed_after names update_id {update_id!r}, which this peer has not saved")
    if mixed_after not in (update_id, receipt):
        raise _create_foreign_receipt_error(update_id)
    return receipt


def _create_foreign_receipt_error(update_id: str) -> InvalidInputError:
    return InvalidInputError(
        f"mixed_after differs from this peer's receipt for update_id {update_id!r}, so it is that of another peer"
    )


def describe_wait(update_index: int) -> str:
    return f"the peer has not mixed since update {update_index}" if update_index else "the peer has no current estimate"


def describe_batch_wait(status: Status) -> str | None:
    """Return the likely cause of a timeout if a current peer has an update that waits for a masked batch."""
    if not (status.is_waiting_for_batch and status.is_current):
        return None
    return (
        "an update waits for a masked batch, which can need min_aggregation_count authors at the same time "
        f"(member_count={status.member_count}, trainer_count={status.trainer_count})"
    )


def describe_connectivity(core: ShareCore, now: float) -> str:
    status = core.get_status(now)
    description = f"phase {status.phase!r}, {status.contact_count} contacts, {status.connection_count} connections"
    description += "".join(f"; seed {seed}: {failure}" for seed, failure in core.list_seed_failures().items())
    description += f"; {cause}" if (cause := describe_batch_wait(status)) else ""
    return f"{description}; last refusal: {status.last_refusal}" if status.last_refusal else description


def check_update_retained(core: ShareCore, receipt: Receipt) -> None:
    """Raise StaleUpdateError if the update of `receipt` was replaced by a generation, or is a step that was dropped."""
    saved = core.get_receipt(receipt.update_id) if receipt.update_id in core.state.receipts.recent else receipt
    if (saved and saved.scale == 0) or core.node.engine.steps.is_step_dropped(receipt.update_index):
        raise StaleUpdateError(
            f"the step with update_id {receipt.update_id!r} was dropped, because the swarm trained for over "
            f"staleness_limit_rounds={core.settings.staleness_limit_rounds} before its first upload, "
            "or it was trained from another model than the swarm's, or it exceeds a renewed max_weight"
        )
    if receipt.generation != core.state.generation_number:
        raise StaleUpdateError(
            f"update_id {receipt.update_id!r} was dropped with generation {receipt.generation}; "
            f"the peer is in generation {core.state.generation_number}"
        )


def describe_join_timeout(core: ShareCore, now: float) -> str:
    goal = "the model of the swarm's generation" if core.state.download else "an estimate to adopt that is current"
    return f"no peer sent {goal}: {describe_connectivity(core, now)}"
