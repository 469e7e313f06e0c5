"""Opening a peer whose schema or constants differ from its swarm's."""

import pytest

from pushsum import InvalidInputError, PeerTimeoutError, read_holdings
from tests.peer.support import TIMEOUT_S, create_model, is_near, wait_for_average, wait_until

OTHER_MODEL = create_model(9.0, size=8)
CONSTANTS = {"embedding": "a", "mask": "b"}


@pytest.fixture(autouse=True)
def extend_first_contact(monkeypatch):
    monkeypatch.setattr("pushsum.peer.driver._FIRST_CONTACT_TIMEOUT_S", TIMEOUT_S)


@pytest.mark.parametrize("adopt", [False, True])
@pytest.mark.parametrize("listen", [None, "127.0.0.1:0"])
@pytest.mark.parametrize(
    ("difference", "expected_message"),
    [
        ({"model": OTHER_MODEL}, "schema.*'kernel'"),
        ({"constants": CONSTANTS | {"mask": "c"}}, "tensors .?'mask'.? have"),
    ],
)
def test_new_peer_fails_by_name_and_can_join_with_the_right_model(
    open_peer, adopt, listen, difference, expected_message
):
    member = open_peer(value=1.0, constants=CONSTANTS)
    arguments = {"seeds": [member.address], "adopt": adopt, "listen": listen, "constants": CONSTANTS}
    with pytest.raises(InvalidInputError, match=expected_message):
        open_peer("joiner", weight=5.0, join_timeout_s=float("inf"), **arguments | difference)
    joiner = open_peer("joiner", value=3.0, **arguments)
    wait_for_average([member, joiner], 1.0 if adopt else 2.0)
    assert member.get_ledger_report().joins == {peer.get_status().peer_id: 2**64 for peer in (member, joiner)}


def test_existing_directory_and_its_other_files_stay(open_peer, tmp_path):
    (directory := tmp_path / "joiner").mkdir()
    (directory / "peer.notes").write_bytes(b"text")
    with pytest.raises(InvalidInputError, match="'kernel'"):
        open_peer("joiner", model=OTHER_MODEL, seeds=[open_peer().address])
    assert {path.name: path.read_bytes() for path in directory.iterdir()} == {"peer.notes": b"text"}


def test_adoption_that_timed_out_before_has_acknowledged_nothing(open_peer, unreachable_seeds):
    with pytest.raises(PeerTimeoutError):
        open_peer("joiner", model=OTHER_MODEL, adopt=True, seeds=unreachable_seeds, join_timeout_s=0.1)
    seeds = [open_peer(value=2.0).address]
    with pytest.raises(InvalidInputError, match="does not match the swarm"):
        open_peer("joiner", model=OTHER_MODEL, adopt=True, seeds=seeds)
    assert is_near(open_peer("joiner", adopt=True, seeds=seeds).get_estimate().tensors, 2.0)


def test_acknowledged_join_opens_reports_the_refusal_and_keeps_its_data(open_peer, tmp_path):
    member = open_peer(value=1.0)
    open_peer("other", model=OTHER_MODEL).close()
    with open_peer("other", model=None, seeds=[member.address]) as other:
        wait_until(lambda: all("'kernel'" in str(peer.get_status().last_refusal) for peer in (member, other)))
    assert is_near(member.get_estimate().tensors, 1.0)
    assert is_near(read_holdings(tmp_path / "other").mass, 9.0)


def test_one_seed_with_another_model_does_not_refuse_the_join(open_peer):
    other, member = open_peer(model=OTHER_MODEL), open_peer(value=1.0)
    wait_for_average([member, open_peer(value=3.0, seeds=[other.address, member.address])], 2.0)
