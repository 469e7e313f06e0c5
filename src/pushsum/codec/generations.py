"""Model generations. The authority signs a schema and the hash of each piece of a model, and a piece is one stripe.

A generation file holds the signed document and the pieces. It is what the operator gives to one peer.
"""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass

from pushsum.base.arrays import Buffer, Tensors
from pushsum.base.documents import MAX_DOCUMENT_SIZE_BYTES, DocumentKind, SignedDocument, parse_document
from pushsum.codec.vectors import encode_bit_exact
from pushsum.errors import CredentialsError, InvalidInputError
from pushsum.serialization import DecodeError, Serializer
from pushsum.tensors.schema import MAX_PARAMETER_COUNT, MAX_SCHEMA_SIZE_BYTES, TensorSchema
from pushsum.tensors.stripes import choose_stripe_count, split_stripes

MAX_GENERATION_FILE_SIZE_BYTES = 8 * MAX_PARAMETER_COUNT + 2 * DocumentKind.GENERATION.max_size_bytes
_FILE_MAGIC = b"pushsumG"
# With escapes, the longest tensor names could exceed the size limit of a document.
_CONTENT_SERIALIZER: Serializer[tuple[TensorSchema, tuple[str, ...]]] = Serializer(
    tuple[TensorSchema, tuple[str, ...]], MAX_SCHEMA_SIZE_BYTES, escapes_unicode=False
)
_FILE_SERIALIZER: Serializer[tuple[Buffer, tuple[Buffer, ...]]] = Serializer(
    tuple[Buffer, tuple[Buffer, ...]], MAX_DOCUMENT_SIZE_BYTES
)


@dataclass(frozen=True, slots=True)
class Generation:
    """A signed model. Generation 0 has no such description: it is the average of the models that peers joined with."""

    number: int
    schema: TensorSchema
    # SHA-256.
    piece_hashes: tuple[str, ...]

    @property
    def piece_count(self) -> int:
        return len(self.piece_hashes)

    def is_valid_piece(self, index: int, data: Buffer) -> bool:
        return 0 <= index < self.piece_count and _hash_piece(data) == self.piece_hashes[index]

    def get_blob_name(self, index: int) -> str:
        return f"generation-{self.number}-{index}"


def encode_model(tensors: Tensors, stripe_count: int | None = None) -> tuple[bytes, tuple[Buffer, ...]]:
    """Return the content of a generation document for `tensors`, and its pieces, which are lossless."""
    schema = TensorSchema.from_tensors(tensors)
    values = schema.flatten(tensors)
    stripes = split_stripes(schema.bounds, stripe_count or choose_stripe_count(schema.size))
    pieces = tuple(encode_bit_exact(stripe.select(values), stripe.bounds) for stripe in stripes)
    return b"".join(_CONTENT_SERIALIZER.encode((schema, tuple(map(_hash_piece, pieces))))), pieces


def decode_generation(number: int, content: bytes) -> Generation:
    try:
        return Generation(number, *_CONTENT_SERIALIZER.decode(content))
    except DecodeError as error:
        raise CredentialsError(f"generation {number} is invalid: {error}") from error


def encode_generation_file(document: SignedDocument, pieces: Sequence[Buffer]) -> bytes:
    return b"".join([_FILE_MAGIC, *_FILE_SERIALIZER.encode((document.data, tuple(pieces)))])


def decode_generation_file(data: Buffer) -> tuple[SignedDocument, Generation, tuple[Buffer, ...]]:
    """Return the document, its generation and the pieces, which match their hashes. The signature is not checked."""
    prefix = f"the data is not a generation file from `{DocumentKind.GENERATION.command}`"
    if (magic := bytes(data[: len(_FILE_MAGIC)])) != _FILE_MAGIC:
        raise InvalidInputError(f"{prefix}: it starts with {magic!r}")
    try:
        document_data, pieces = _FILE_SERIALIZER.decode(memoryview(data)[len(_FILE_MAGIC) :])
    except DecodeError as error:
        raise InvalidInputError(f"{prefix}, or is truncated: {error}") from error
    document = parse_document(DocumentKind.GENERATION, bytes(document_data))
    generation = decode_generation(document.number, document.content)
    if tuple(map(_hash_piece, pieces)) != generation.piece_hashes:
        raise InvalidInputError(f"the file of generation {generation.number} is damaged: its model fails its hashes")
    return document, generation, pieces


def _hash_piece(data: Buffer) -> str:
    return hashlib.sha256(data).hexdigest()
