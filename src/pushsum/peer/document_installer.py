"""Installs the signed documents that the application gives to a running peer."""

import asyncio
from pathlib import Path

from pushsum.base.arrays import Buffer
from pushsum.base.documents import DocumentKind, SignedDocument, parse_document
from pushsum.base.private_files import write_private_file
from pushsum.codec.generations import Generation, decode_generation, decode_generation_file
from pushsum.core.share_core import ShareCore
from pushsum.core.state import ShareState
from pushsum.errors import InvalidInputError, StorageError
from pushsum.identity.document_store import DocumentStore
from pushsum.peer.batch import PENDING, Pending
from pushsum.peer.batch_loop import BatchLoop
from pushsum.peer.worker import Worker

# The document of a generation while its model is being saved. Peers that got it earlier could wait for a lost model.
_STAGED_FILE_NAME = "generation.staged"


class DocumentInstaller:
    """Used only on the peer's event loop. Each `install_` method returns the newest number of that kind."""

    def __init__(self, documents: DocumentStore, batches: BatchLoop, worker: Worker, data_directory: Path) -> None:
        self._staged_path = data_directory.absolute() / _STAGED_FILE_NAME
        self._generation_lock = asyncio.Lock()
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
        self._documents.check_document(document)
        if not allow_schema_change:
            await self._batches.submit_call(lambda core, now: _check_same_schema(core, generation))
        await asyncio.shield(self._switch_generation(document, generation, pieces))
        return self._documents.get_number(DocumentKind.GENERATION)

    async def _switch_generation(
        self, document: SignedDocument, generation: Generation, pieces: tuple[Buffer, ...]
    ) -> None:
        """Save `pieces` before `document` can spread. After a crash, `recover_staged_generation` finishes that."""

        def poll(core: ShareCore, now: float) -> Pending | None:
            core.announce_generation(generation, now, pieces)
            return PENDING if core.state.download and core.state.download.generation == generation else None

        async with self._generation_lock:
            await self._worker.run(self._stage_document, document)
            await self._batches.submit_call(poll)
            await self.install_document(document.kind, document.data)
            self._staged_path.unlink(missing_ok=True)

    def _stage_document(self, document: SignedDocument) -> None:
        try:
            write_private_file(self._staged_path, [document.data], overwrite=True)
        except InvalidInputError as error:
            raise StorageError(f"generation {document.number} is not installed: {error}") from error


def recover_staged_generation(documents: DocumentStore, state: ShareState, data_directory: Path) -> None:
    """Install the document of an interrupted `install_generation` if `state` has its model, and otherwise drop it."""
    if (path := data_directory / _STAGED_FILE_NAME).exists():
        document = documents.load_document(DocumentKind.GENERATION, path)
        is_newer = document.number > documents.get_number(document.kind)
        if is_newer and decode_generation(document.number, document.content) == state.get_newest_generation():
            documents.install_document(document)
        path.unlink()


def _check_same_schema(core: ShareCore, generation: Generation) -> None:
    state = core.state
    if generation.number > state.generation_number and (
        difference := state.schema.describe_difference(generation.schema)
    ):
        raise InvalidInputError(
            f"generation {generation.number} changes the swarm's schema: {difference}; applications with the old model "
            "could not use it, so pass --allow-schema-change or allow_schema_change=True if that is intended"
        )
