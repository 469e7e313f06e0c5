"""Passes signed settings and generations, from gossip or from the application, to the core and the transport."""

import asyncio
import contextlib

from pushsum.base.arrays import Buffer
from pushsum.base.documents import DocumentKind, parse_document
from pushsum.errors import InvalidInputError, PushsumError
from pushsum.identity.document_store import DocumentStore
from pushsum.ledger.generations import Generation, decode_generation, decode_generation_file
from pushsum.network.transport import Transport
from pushsum.node.core import PeerCore
from pushsum.peer.batch import MAX_INLINE_PARAMETER_COUNT, PENDING, Pending
from pushsum.peer.batch_loop import BatchLoop
from pushsum.peer.worker import Worker
from pushsum.tensors.schema import TensorSchema
from pushsum.wire.messages import get_max_message_size

_PROGRESS_PERIOD_ROUNDS = 0.1
# Handshakes and control messages do not shrink with the model.
_MIN_RELAY_PARAMETER_COUNT = 500_000


class DocumentApplier:
    """Used only on the peer's event loop. Each `install_` method returns the newest number of that kind."""

    def __init__(
        self, documents: DocumentStore, batches: BatchLoop, transport: Transport, worker: Worker, schema: TensorSchema
    ) -> None:
        self._documents = documents
        self._batches = batches
        self._transport = transport
        self._worker = worker
        self._initial_schema = schema
        documents.listeners.append(self._apply_documents)
        self._apply_documents()

    async def install_document(self, kind: DocumentKind, data: bytes) -> int:
        self._batches.check_running()
        self._documents.install_document(parse_document(kind, data))
        # Calls run in order, so the core has the document when this one returns.
        return await self._batches.submit_call(lambda core, now: self._documents.get_number(kind))

    async def install_generation(self, data: Buffer, allow_schema_change: bool) -> int:
        self._batches.check_running()
        document, generation, pieces = await self._worker.run(decode_generation_file, data)
        self._documents.verify_document(document)
        if not allow_schema_change:
            await self._batches.submit_call(lambda core, now: _check_same_schema(core, generation))
        self._documents.install_document(document)

        def poll(core: PeerCore, now: float) -> Pending | None:
            core.announce_generation(generation, now, pieces)
            return PENDING if core.state.download and core.state.download.generation == generation else None

        await self._batches.submit_call(poll)
        return self._documents.get_number(DocumentKind.GENERATION)

    def _apply_documents(self) -> None:
        settings, document = self._documents.get_settings(), self._documents.newest.get(DocumentKind.GENERATION)
        generation = decode_generation(document.number, document.content) if document else None
        schema, period_s = generation.schema if generation else self._initial_schema, settings.swarm.round_period_s
        relay_bytes = settings.swarm.relay_bytes_per_parameter * max(schema.size, _MIN_RELAY_PARAMETER_COUNT)
        self._transport.set_limits(
            get_max_message_size(schema), _PROGRESS_PERIOD_ROUNDS * period_s, relay_bytes / period_s
        )
        if schema.size > MAX_INLINE_PARAMETER_COUNT:
            self._worker.start_thread()

        def apply(core: PeerCore, now: float) -> None:
            core.apply_settings(settings.swarm, settings.version, now)
            if generation is not None:
                core.announce_generation(generation, now)

        # A peer that is stopping applies the saved documents at its next start.
        with contextlib.suppress(PushsumError):
            self._batches.submit_call(apply).add_done_callback(asyncio.Future.exception)


def _check_same_schema(core: PeerCore, generation: Generation) -> None:
    state = core.state
    if generation.number > state.generation_number and (
        difference := state.schema.describe_difference(generation.schema)
    ):
        raise InvalidInputError(
            f"generation {generation.number} changes the swarm's schema: {difference}; applications with the old model "
            "could not use it, so pass --allow-schema-change or allow_schema_change=True if that is intended"
        )
