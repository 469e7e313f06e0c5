"""Installs the signed documents that the application gives to a running peer."""

from pushsum.base.arrays import Buffer
from pushsum.base.documents import DocumentKind, parse_document
from pushsum.errors import InvalidInputError
from pushsum.identity.document_store import DocumentStore
from pushsum.ledger.generations import Generation, decode_generation_file
from pushsum.node.core import PeerCore
from pushsum.peer.batch import PENDING, Pending
from pushsum.peer.batch_loop import BatchLoop
from pushsum.peer.worker import Worker


class DocumentInstaller:
    """Used only on the peer's event loop. Each `install_` method returns the newest number of that kind."""

    def __init__(self, documents: DocumentStore, batches: BatchLoop, worker: Worker) -> None:
        self._documents = documents
        self._batches = batches
        self._worker = worker

    async def install_document(self, kind: DocumentKind, data: bytes) -> int:
        """Verify and save the document of `kind` in `data`, and return once the core and the transport use it."""
        self._batches.check_running()
        # Batches install documents too, and the worker runs one function at a time.
        await self._worker.run(self._documents.install_document, parse_document(kind, data))
        return await self._batches.submit_call(lambda core, now: self._documents.get_number(kind))

    async def install_generation(self, data: Buffer, allow_schema_change: bool) -> int:
        self._batches.check_running()
        document, generation, pieces = await self._worker.run(decode_generation_file, data)
        self._documents.verify_document(document)
        if not allow_schema_change:
            await self._batches.submit_call(lambda core, now: _check_same_schema(core, generation))
        await self.install_document(document.kind, document.data)

        def poll(core: PeerCore, now: float) -> Pending | None:
            core.announce_generation(generation, now, pieces)
            return PENDING if core.state.download and core.state.download.generation == generation else None

        await self._batches.submit_call(poll)
        return self._documents.get_number(DocumentKind.GENERATION)


def _check_same_schema(core: PeerCore, generation: Generation) -> None:
    state = core.state
    if generation.number > state.generation_number and (
        difference := state.schema.describe_difference(generation.schema)
    ):
        raise InvalidInputError(
            f"generation {generation.number} changes the swarm's schema: {difference}; applications with the old model "
            "could not use it, so pass --allow-schema-change or allow_schema_change=True if that is intended"
        )
