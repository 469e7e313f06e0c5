"""What this package uses of a stripe's components, which are those of the default mixing."""

from dataclasses import replace
from typing import Protocol

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Lane
from pushsum.aggregation.author import Author
from pushsum.aggregation.uploader import Upload
from pushsum.progress.step_author import StepAuthor
from pushsum.replication.replica import Replica
from pushsum.roster.context import Context
from pushsum.roster.owners import OwnerTracker
from pushsum.wire.messages.collections import Collection


class StripeComponents(Protocol):
    tracker: OwnerTracker
    replica: Replica
    author: Author
    step_author: StepAuthor


def prepare_upload(
    context: Context, stripe: StripeComponents, collection: Collection, divisor_units: int, delegated: Manifest
) -> Upload | None:
    """Return this peer's terms of the kind of `collection`, if it has any, after saving their slot.

    `divisor_units` is the least divisor of the owner that will add them. `terms` lacks those that overlap `delegated`.
    """
    is_step = collection.kind.lane is Lane.STEP
    upload = (stripe.step_author if is_step else stripe.author).prepare_upload(collection)
    if upload is None or upload.kind != collection.kind:
        return None
    upload = replace(upload, terms=tuple(each for each in upload.terms if not each.header.manifest.overlaps(delegated)))
    is_magnified = upload.has_update and not is_step and divisor_units < stripe.author.divisor_units
    if is_magnified or not upload.terms or not upload.commit():
        return None
    context.counters["uploads"] += 1
    if upload.has_update and context.settings.upload_mode == "masked" and context.connections:
        context.counters["exposed_uploads"] += 1
        upload.record_exposure()
    return upload
