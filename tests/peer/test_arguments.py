"""Every argument is normalized or refused before anything is written."""

from fractions import Fraction

import numpy as np
import pytest

from pushsum import Estimate, InvalidInputError, Shaping
from tests.peer.support import create_model


@pytest.mark.parametrize("adopt", [None, 0, 1, np.False_, np.True_, np.int8(1)], ids=repr)
def test_any_accepted_adopt_leaves_a_directory_that_opens(open_peer, adopt):
    with open_peer("phone", adopt=adopt, seeds=[np.str_(open_peer().address)], weight=Fraction(3, 2)) as peer:
        receipt = peer.submit_update(create_model(1), update_id=np.str_("one"))
    peer = open_peer("phone")
    assert peer.get_receipt("one") == receipt
    assert peer.get_join_receipt().weight == 1.5
    assert (peer.get_join_receipt().adopted_tensors is not None) == bool(adopt)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("adopt", "false"),
        ("adopt", 2),
        ("adopt", np.ones(2)),
        ("weight", "1"),
        pytest.param("weight", 10**400, id="huge weight"),
        pytest.param("join_timeout_s", 10**400, id="huge timeout"),
        ("join_timeout_s", np.nan),
        ("credentials", b"path"),
        ("seeds", None),
        ("shaping", {}),
    ],
)
def test_invalid_argument_is_named_and_nothing_is_written(open_peer, tmp_path, name, value):
    with pytest.raises(InvalidInputError, match=name):
        open_peer(**{name: value})
    assert not list(tmp_path.iterdir())


def test_shaping_and_base_refuse_other_types(open_peer):
    with pytest.raises(InvalidInputError, match="delay_s"):
        Shaping(delay_s=None)
    with pytest.raises(InvalidInputError, match="round_index"):
        open_peer().submit_update(create_model(1), update_id="one", base=Estimate({}, True, is_current=True))
