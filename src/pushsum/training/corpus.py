"""Per-peer token sequences for next-word training, from text files or from a synthetic language."""

import functools
import re
import sys
import unicodedata
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from pushsum.base.arrays import Array
from pushsum.errors import InvalidInputError
from pushsum.training.next_word import create_examples

MIN_TOKEN_COUNT = 50
MAX_FILE_SIZE_BYTES = 20_000_000
HELD_OUT_INTERVAL = 10
_PUNCTUATION_TABLE = str.maketrans("\u2018\u2019\u201c\u201d\u2013\u2014", "''\"\"--", "\ufeff\u200b\x1a")


@dataclass(frozen=True, slots=True)
class Dataset:
    """Rows of (context..., next token). `held_out` pools all peers' held-out rows in proportion to their data."""

    training_sets: list[Array]
    held_out: Array


def split_dataset(sequences: Sequence[Array], context_length: int, max_held_out_count: int) -> Dataset:
    """Hold out every tenth block of each sequence. No example spans a training block and a held-out block."""
    training_sets, held_out_sets = [], []
    for tokens in sequences:
        block_count = HELD_OUT_INTERVAL * max(1, len(tokens) // 1000)
        blocks = [create_examples(block, context_length) for block in np.array_split(tokens, block_count)]
        held_out_sets += blocks[HELD_OUT_INTERVAL - 1 :: HELD_OUT_INTERVAL]
        del blocks[HELD_OUT_INTERVAL - 1 :: HELD_OUT_INTERVAL]
        training_sets.append(np.concatenate(blocks))
    held_out = np.random.default_rng(0).permutation(np.concatenate(held_out_sets))
    return Dataset(training_sets, held_out[:max_held_out_count])


@functools.cache
def _compile_token_pattern() -> re.Pattern[str]:
    """Match a word with its inner apostrophes, one punctuation mark, or one character of a script without spaces."""
    # `\w` omits combining marks and the two zero-width joiners, which Indic and Arabic words contain.
    marks = "".join(chr(code) for code in range(sys.maxunicode) if unicodedata.category(chr(code))[0] == "M")
    word = rf"\w[\w\u200c\u200d{marks}]*"
    return re.compile(rf"[\u3040-\u30ff\u3400-\u9fff]|{word}(?:'{word})*|[^\w\s]")


def tokenize_text(text: str) -> list[str]:
    return _compile_token_pattern().findall(unicodedata.normalize("NFKC", text).translate(_PUNCTUATION_TABLE).lower())


def encode_documents(documents: Sequence[Sequence[str]], vocabulary_size: int) -> list[Array]:
    """Number tokens by falling frequency, from 1. Tokens outside the vocabulary become 0."""
    counts = Counter(token for document in documents for token in document)
    indexes = {token: index for index, (token, _) in enumerate(counts.most_common(vocabulary_size - 1), start=1)}
    return [np.array([indexes.get(token, 0) for token in document], np.int32) for document in documents]


def list_text_files(directory: Path) -> list[Path]:
    """Return the .txt files by name. Hidden files, such as the ._* files that macOS adds, are skipped."""
    try:
        paths = [path for path in directory.iterdir() if path.suffix.lower() == ".txt" and not path.is_dir()]
    except OSError as error:
        raise InvalidInputError(f"{directory}: cannot list the directory: {error.strerror}") from error
    paths = sorted(path for path in paths if not path.name.startswith("."))
    if not paths:
        raise InvalidInputError(f"{directory}: the directory contains no .txt files")
    return paths


def read_document(path: Path) -> list[str]:
    """Return the tokens of a UTF-8 text file."""
    try:
        if (size_bytes := path.stat().st_size) > MAX_FILE_SIZE_BYTES:
            raise InvalidInputError(f"{path}: {size_bytes} bytes exceeds the limit of {MAX_FILE_SIZE_BYTES} bytes")
        text = path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise InvalidInputError(f"{path}: cannot read the file: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise InvalidInputError(
            f"{path}: not valid UTF-8 ({error.reason} at byte offset {error.start}); save the file as UTF-8"
        ) from error
    if "\0" in text:
        raise InvalidInputError(f"{path}: contains NUL bytes, so it is binary or UTF-16; save the file as UTF-8")
    tokens = tokenize_text(text)
    if len(tokens) < MIN_TOKEN_COUNT:
        raise InvalidInputError(f"{path}: has {len(tokens)} tokens, and training needs at least {MIN_TOKEN_COUNT}")
    return tokens


def generate_sequences(peer_count: int, vocabulary_size: int, seed: int, topic_count: int = 8) -> list[Array]:
    """Sample one synthetic language with very different usage per peer, and log-normal lengths.

    Every word has a few likely successors in each topic. A peer writes almost only about one or two topics, and each
    topic has its own share of the vocabulary, so a model trained on one peer's text predicts the others' badly.
    """
    rng = np.random.default_rng(seed)
    successor_count = 4
    common_words, *topic_words = np.array_split(rng.permutation(vocabulary_size), topic_count + 1)
    successors = np.stack(
        [
            rng.choice(np.concatenate([common_words, words, words]), (vocabulary_size, successor_count))
            for words in topic_words
        ]
    ).tolist()
    sequences = []
    for peer_index in range(peer_count):
        topic_probabilities = 0.3 * rng.dirichlet(np.full(topic_count, 0.1))
        topic_probabilities[peer_index % topic_count] += 0.7
        token_count = int(np.clip(4000 * rng.lognormal(0, 1), 500, 100_000))
        topics = rng.choice(topic_count, token_count // 20 + 1, p=topic_probabilities).repeat(20)
        choices = rng.choice(successor_count, token_count, p=[0.5, 0.25, 0.15, 0.1])
        tokens = [0]
        for topic, choice in zip(topics.tolist(), choices.tolist(), strict=False):
            tokens.append(successors[topic][tokens[-1]][choice])
        sequences.append(np.array(tokens[1:], np.int32))
    return sequences
