"""A member's side of a batch, for one stripe and every lane.

author <-- MemberRequest -- aggregator      replies with the header of its entries, and its mask key
author <-- MassRequest ---- aggregator      commits the upload, and replies with the masked mass
author <-- MassRequest ---- aggregator      only the last member: replies with the seed of its own mask
author <-- MassRequest ---- aggregator      only if the sum has wrapped: replies with a refinement of that mass

A lender gets its first MassRequest only after the slow members' uploads, and until then may promise a later step.
"""

import hashlib
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace

from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Lane, SumHeader, Term, create_zero_mass
from pushsum.base.arrays import Float64Array
from pushsum.codec.exact import encode_exact
from pushsum.codec.fixed_point import FixedPoint, Segments, convert_to_fixed_point
from pushsum.codec.low_bits import fill_low_bits
from pushsum.codec.masked_sums import MaskedUpload, contains_extent, measure_extent, read_grid_exponents, widen_extent
from pushsum.codec.masking import MaskKeys
from pushsum.roster.context import Context
from pushsum.rpc.calls import Request, RequestState
from pushsum.wire.messages.batches import MaskPlan, MassRequest, MemberReply
from pushsum.wire.messages.collections import Collection, UploadKind
from pushsum.wire.messages.handover import Confirmation
from pushsum.wire.messages.shares import CallBody

# A batch of slow members takes several rounds, and its aggregator asks for a refinement only then.
_REFINEMENT_ROUNDS = 30
# The first member of a batch subtracts the mask of this seed, which the aggregator knows.
PUBLIC_SEED = b"pushsum public mask"
# Unreachable members could otherwise keep a batch below `Collection.min_update_count` for good.
_MAX_DECLINED_INVITATION_COUNT = 6
# A member has one upload at a time for each lane, and one more that it has lent.
_Queue = tuple[Lane, bool]


@dataclass(frozen=True, slots=True)
class Upload:
    """What a `MemberReply` promises."""

    kind: UploadKind
    header: SumHeader
    mass: Float64Array
    # Whether it is private, and hides the others in its batch.
    has_update: bool
    # Saves what must be on disk before the mass is sent. It returns False if the entries have changed.
    commit: Callable[[], bool]
    # What `header` and `mass` are the sum of.
    terms: tuple[Term, ...]
    # From `grid.find_updated_segments`. If it is empty, any other update hides this one.
    updated_segments: bytes = b""
    # One that holds `mass`, in place of that which `measure_extent` would give.
    extent: bytes = b""
    # The result of `convert_to_fixed_point` for `mass`, if that is at hand.
    integers: FixedPoint | None = None
    # Called if it is sent without being hidden.
    record_exposure: Callable[[], None] = lambda: None
    # The `own_steps` of `fill_low_bits`. Without them, the sum has exactly `mass`.
    grid_steps: tuple[float, ...] = ()
    # Whether a later step may replace it until it is sent.
    is_lent: bool = False


@dataclass(frozen=True, slots=True)
class _Promise:
    collection: Collection
    reply: MemberReply
    # It has no float64 masses, since `mass` usually takes a quarter of their memory.
    upload: Upload
    mass: FixedPoint
    # Its step is promised to another batch, and only a replacement may be uploaded.
    is_withdrawn: bool = False


@dataclass(slots=True)
class _SentUpload:
    # It outlasts `upload`, since the slowest member decides when the batch is unmasked.
    masks: MaskPlan
    # For refinements, until some rounds after `active_at`.
    upload: MaskedUpload | None
    # None once its reply is no longer being downloaded.
    request: Request[CallBody] | None
    active_at: float


class Uploader:
    def __init__(
        self,
        context: Context,
        get_keys: Callable[[], MaskKeys],
        sources: Mapping[Lane, Callable[[Collection], Upload | None]],
    ) -> None:
        self._context = context
        self._get_keys = get_keys
        self._sources = sources
        self._promised: dict[_Queue, _Promise] = {}
        # The last masked upload of each queue.
        self._sent: dict[_Queue, _SentUpload] = {}
        # The `collector_id` and the `sequence_number` of each queue's last invitation.
        self._latest: dict[_Queue, tuple[int, int]] = {}
        # By lane, the manifest of the last invitation, and how many earlier ones have had any of its entries.
        self._invited: dict[Lane, tuple[Manifest, int]] = {}
        # By lane, that of the last masked upload of an update.
        self._uploaded: dict[Lane, Manifest] = {}

    def is_retry(self, lane: Lane, manifest: Manifest) -> bool:
        """Return whether this run has sent an update in `manifest` to a batch, whose sum a peer may know."""
        return lane in self._uploaded and self._uploaded[lane].overlaps(manifest)

    def remove_expired_uploads(self) -> None:
        clock = self._context.clock
        for each in self._sent.values():
            if each.request is not None and each.request.state is RequestState.ANSWERED:
                each.active_at = clock.now
            else:
                each.request = None
            if clock.now >= each.active_at + _REFINEMENT_ROUNDS * clock.period_s:
                each.upload = None

    def handle_member_request(self, request: Request[CallBody], collection: Collection) -> None:
        # A peer that resumes after a pause may still run a collection that its owner has given up.
        collector_id, sequence_number = self._latest.get(_get_queue(collection), (0, 0))
        if collection.collector_id == collector_id and collection.sequence_number < sequence_number:
            request.refuse()
            return
        self._latest[_get_queue(collection)] = collection.collector_id, collection.sequence_number
        self._promised.pop(_get_queue(collection), None)
        upload = self._sources[collection.kind.lane](collection)
        if upload is None or not _fits_collection(upload.kind, collection.kind):
            request.refuse()
            return
        lent = self._promised.get(lent_queue := (collection.kind.lane, True))
        if lent is not None and lent.upload.header.manifest.overlaps(upload.header.manifest):
            self._promised[lent_queue] = replace(lent, is_withdrawn=True)
        promise = self._create_promise(collection, upload)
        if upload.is_lent:
            extent = widen_extent(promise.reply.extent, self._context.get_bounds(collection))
            promise = replace(promise, reply=replace(promise.reply, extent=extent))
        self._promised[_get_queue(collection)] = promise
        manifest, count = self._invited.get(collection.kind.lane, (Manifest(), 0))
        count = count + 1 if manifest.overlaps(upload.header.manifest) else 0
        self._invited[collection.kind.lane] = upload.header.manifest, count
        request.send_reply(replace(promise.reply, may_wait=count < _MAX_DECLINED_INVITATION_COUNT))

    def try_replace_promise(self, collection: Collection, upload: Upload) -> bool:
        """Promise `upload` instead of the unsent one for `collection`, if only the header of its reply would differ."""
        if not self.has_promise(collection) or not _fits_collection(upload.kind, collection.kind):
            return False
        promise, reply = self._create_promise(collection, upload), self._promised[_get_queue(collection)].reply
        has_same_segments = (upload.has_update, upload.updated_segments) == (reply.has_update, reply.updated_segments)
        bounds = self._context.get_bounds(collection)
        if is_replaced := has_same_segments and contains_extent(reply.extent, promise.reply.extent, bounds):
            self._promised[_get_queue(collection)] = replace(promise, reply=replace(reply, header=upload.header))
        return is_replaced

    def has_promise(self, collection: Collection) -> bool:
        """Return whether an upload for `collection` is promised and unsent."""
        promise = self._promised.get(_get_queue(collection))
        return promise is not None and promise.collection == collection

    def handle_mass_request(self, request: Request[CallBody], body: MassRequest) -> bool:
        """Answer `request`, and return whether the answer is an upload."""
        context, lane, bounds = self._context, body.collection.kind.lane, self._context.get_bounds(body.collection)
        queue = _get_queue(body.collection)
        if body.refinement is not None or body.is_unmasking:
            self._complete_upload(request, body)
            return False
        if queue not in self._promised or self._promised[queue].collection != body.collection:
            request.refuse()
            return False
        promise = self._promised.pop(queue)
        upload, mass = promise.upload, promise.mass
        is_full = body.masks is not None and body.update_count >= context.settings.min_aggregation_count
        is_hidden = is_full and body.segment_update_count >= context.settings.min_aggregation_count
        may_upload = is_hidden if context.settings.small_batch_policy == "hold" else is_full
        if (
            (upload.kind.needs_full_batch and upload.has_update and not may_upload)
            or promise.is_withdrawn
            or not upload.commit()
        ):
            request.refuse()
            return False
        if body.masks is None:
            data = encode_exact(mass.compute_values(Segments(bounds)), bounds)
        else:
            seeds = self._derive_seeds(body.masks)
            if any(upload.grid_steps):
                exponents = read_grid_exponents(body.masks.batch_format, bounds)
                mass = fill_low_bits(mass, bounds, upload.grid_steps, exponents, b"".join(seeds))
            masked = MaskedUpload(mass, bounds, body.masks.batch_format, seeds)
            self._sent[queue] = _SentUpload(body.masks, masked, request, context.clock.now)
            data = masked.encode()
        request.send_reply(promise.reply if upload.is_lent else Confirmation(), [data])
        context.counters.update(["uploads", "shares_sent"])
        context.counters["aggregated_uploads"] += upload.has_update and is_hidden
        if upload.has_update and body.masks is not None:
            context.counters["repeated_uploads"] += lane is Lane.STEP and self.is_retry(lane, upload.header.manifest)
            context.counters["minimal_batch_uploads"] += body.update_count == context.settings.min_aggregation_count
            self._uploaded[lane] = upload.header.manifest
        if upload.has_update and not is_hidden and context.settings.upload_mode == "masked" and context.connections:
            context.counters["exposed_uploads"] += 1
            upload.record_exposure()
        context.counters["unconnected_uploads"] += upload.has_update and not context.connections
        has_other_models = (
            body.masks is not None and body.segment_update_count >= context.settings.min_aggregation_count
        )
        if lane is Lane.MODEL and not has_other_models and context.connections and mass.integers.any():
            context.counters["unmasked_join_uploads"] += 1
        return True

    def _create_promise(self, collection: Collection, upload: Upload) -> _Promise:
        bounds = self._context.get_bounds(collection)
        mass = upload.integers or convert_to_fixed_point(upload.mass, Segments(bounds))
        extent, public_key = upload.extent or measure_extent(mass, bounds), self._get_keys().public_key
        reply = MemberReply(upload.header, upload.has_update, public_key, extent, upload.updated_segments)
        return _Promise(collection, reply, replace(upload, mass=create_zero_mass(), terms=()), mass)

    def _complete_upload(self, request: Request[CallBody], body: MassRequest) -> None:
        sent, refinement = self._sent.get(_get_queue(body.collection)), body.refinement
        if sent is None or sent.masks != body.masks:
            request.refuse()
        elif refinement is not None and sent.upload is not None:
            data = sent.upload.encode_refinement(refinement.refinement_index, refinement.frame_bitmap)
            request.send_reply(Confirmation(), [data])
        elif refinement is not None or sent.masks.next_key:
            request.refuse()
        else:
            request.send_reply(Confirmation(), [self._derive_seeds(sent.masks)[0]])

    def _derive_seeds(self, masks: MaskPlan) -> tuple[bytes, bytes]:
        """The last member's own seed is hashed, since it contains a secret that later batches use too."""
        keys = self._get_keys()
        added, subtracted = keys.derive_seeds(
            masks.batch_id, masks.previous_key or keys.public_key, masks.next_key or keys.public_key
        )
        added = added if masks.next_key else hashlib.sha256(added).digest()
        return added, subtracted if masks.previous_key else PUBLIC_SEED


def _get_queue(collection: Collection) -> _Queue:
    return collection.kind.lane, collection.kind.has_lenders


def _fits_collection(kind: UploadKind, collection_kind: UploadKind) -> bool:
    """`needs_full_batch` may differ, since the member checks the size of its batch by itself."""
    has_same_lane = (kind.lane, kind.model_digest) == (collection_kind.lane, collection_kind.model_digest)
    has_fewer_doubts = set(kind.doubted_ids) <= set(collection_kind.doubted_ids)
    return has_same_lane and has_fewer_doubts and kind.is_replacement <= collection_kind.is_replacement
