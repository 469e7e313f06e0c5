import unicodedata

import numpy as np
import pytest

from pushsum.errors import InvalidInputError
from pushsum.training import corpus, next_word

TEXT = 'The caf\u00e9 isn\'t open, "yet".\n' * 10


@pytest.mark.parametrize(
    "content",
    [
        TEXT.encode("utf-8-sig"),
        TEXT.replace("\n", "\r\n").encode(),
        TEXT.replace("\u00e9", "e\u0301").encode(),
        TEXT.replace("'", "\u2019").replace(" ", "\u00a0").upper().encode(),
    ],
)
def test_equivalent_files_give_the_same_tokens(tmp_path, content):
    (tmp_path / "a.txt").write_bytes(content)
    assert (
        corpus.read_document(tmp_path / "a.txt")
        == ["the", "caf\u00e9", "isn't", "open", ",", '"', "yet", '"', "."] * 10
    )


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (TEXT.encode("cp1252"), "not valid UTF-8"),
        (TEXT.encode("utf-16"), "not valid UTF-8"),
        ("plain text".encode("utf-16-le"), "NUL bytes"),
        (b"", "has 0 tokens"),
    ],
)
def test_unreadable_files_are_named(tmp_path, content, message):
    (tmp_path / "notes.txt").write_bytes(content)
    with pytest.raises(InvalidInputError, match=f"notes.txt: .*{message}"):
        corpus.read_document(tmp_path / "notes.txt")


@pytest.mark.parametrize("text", ["नमस्ते दुनिया", "আমি বাংলায় গাই", "வணக்கம் உலகம்", "كَتَبَ الوَلَدُ", "क्\u200cष क्\u200dष"])
def test_combining_marks_stay_inside_their_words(text):
    assert corpus.tokenize_text(text) == unicodedata.normalize("NFKC", text).split()


def test_an_oversized_file_is_refused_unread(tmp_path):
    with (tmp_path / "a.txt").open("wb") as file:
        file.truncate(corpus.MAX_FILE_SIZE_BYTES + 1)
    with pytest.raises(InvalidInputError, match="exceeds the limit"):
        corpus.read_document(tmp_path / "a.txt")


def test_only_visible_text_files_are_listed(tmp_path):
    for name in ("b.TXT", "a.txt", "._a.txt", "c.pdf"):
        (tmp_path / name).touch()
    (tmp_path / "d.txt").mkdir()
    assert [path.name for path in corpus.list_text_files(tmp_path)] == ["a.txt", "b.TXT"]


@pytest.mark.parametrize("token_count", [corpus.MIN_TOKEN_COUNT, 12_345])
def test_held_out_examples_share_no_token_position_with_training(token_count):
    dataset = corpus.split_dataset([np.arange(token_count)], 2, 10_000)
    assert len(dataset.held_out)
    assert not set(dataset.held_out.flat) & set(dataset.training_sets[0].flat)


def test_a_model_of_one_peers_synthetic_text_predicts_anothers_badly():
    own, other = (next_word.create_examples(tokens) for tokens in corpus.generate_sequences(2, 64, seed=0))
    model = next_word.create_model(64, seed=0)
    for batch in np.random.default_rng(0).choice(own, (500, 32)):
        next_word.train_batch(model, batch, 0.5)
    assert next_word.compute_loss(model, own) < 0.5 * np.log(64)
    assert next_word.compute_loss(model, other) > 2 * next_word.compute_loss(model, own)
