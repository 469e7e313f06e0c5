import contextlib
import json
import time
from datetime import datetime

import numpy as np
import pytest
from click.testing import CliRunner

from pushsum import Peer
from pushsum.cli.main import main
from pushsum.cli.peers import build_row, format_rows, sort_rows
from pushsum.core.audit import DeviceReport
from tests.peer.support import wait_until


def test_devices_are_listed_through_a_seed_with_their_certificates_names(
    swarm, start_command, run_command, credentials_path, tmp_path
):
    def open_peer(directory_name, name, weight):
        options = {"credentials": swarm.enroll_device(name), "weight": weight, "listen": None, "seeds": [address]}
        return stack.enter_context(Peer(tmp_path / directory_name, model={"w": np.zeros(4)}, **options))

    def list_devices():
        options = "--credentials", credentials_path, "--seed", address, "--sort", "weight", "--reverse"
        return run_command("peers", *options)["devices"]

    def wait_for_states(*expected):
        wait_until(lambda: tuple((each["name"], each["state"], each["weight"]) for each in list_devices()) == expected)

    seed = start_command("seed", tmp_path / "seed", "--credentials", swarm.enroll_device(), "--listen", "127.0.0.1:0")
    address, started_at = json.loads(seed.stdout.readline())["address"], int(time.time())
    error = run_command("peers", "--credentials", credentials_path, "--seed", address, "--timeout-s", 0, exit_code=1)
    assert "no peer is connected" in error["message"]
    with contextlib.ExitStack() as stack:
        first, second, third = open_peer("a", "ada", 1), open_peer("b", "bob", 2), open_peer("c", "cy", 3)
        wait_for_states(("cy", "member", 3), ("bob", "member", 2), ("ada", "member", 1))
        second.submit_update({"w": np.ones(4)}, update_id="update")
        wait_until(lambda: [each["name"] for each in list_devices() if each["last_active"]] == ["bob"])
        second.close()
        open_peer("b", "renamed", 2).leave()
        third.close()
        run_command("revoke", swarm.directory, "cy")
        first.install_revocation_list((swarm.directory / "revocations.crl").read_bytes())
        wait_for_states(("cy", "revoked", 3), ("renamed", "left", 2), ("ada", "member", 1))
        assert started_at <= datetime.fromisoformat(list_devices()[1]["last_active"]).timestamp() <= time.time()


@pytest.mark.parametrize(("is_descending", "expected_ids"), [(False, "2301"), (True, "3201")])
def test_rows_without_a_value_are_sorted_last(is_descending, expected_ids):
    stops = 1, 2**62 - 1, 1_700_000_000 * 10**6, 1_800_000_000 * 10**6
    devices = [DeviceReport(str(index), None, 1.0, 2.0, False, False, stop) for index, stop in enumerate(stops)]
    rows = sort_rows(list(map(build_row, devices)), "last_active", is_descending=is_descending)
    assert "".join(row.join_id for row in rows) == expected_ids
    assert "\n-     trainer  1       2            2023-11-14T22:13:20Z  2\n" in format_rows(rows)


def test_a_seed_is_required():
    result = CliRunner().invoke(main, ["peers"])
    assert result.exit_code == 2
    assert "pass --seed with --credentials" in result.stderr
