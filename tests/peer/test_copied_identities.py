"""A copied directory has a new peer id, and may have other credentials, but shares the join of its original."""

import shutil

from pushsum.identity.credentials import load_credentials
from pushsum.network.audit_client import audit_swarm
from pushsum.peer.remote import fetch_devices
from tests.peer.support import wait_until
from tests.peer.test_revocation import revoke_device


def open_phone_and_copy_it(open_peer, host, tmp_path):
    with open_peer("old", seeds=[host.address]) as phone:
        phone.wait_for_estimate()
        wait_until(lambda: host.get_status().member_count == 2)
    shutil.copytree(tmp_path / "old", tmp_path / "new")


def test_revoking_a_device_leaves_the_running_copy_of_its_directory_a_member(swarm, open_peer, tmp_path):
    host, credentials = open_peer("host"), swarm.enroll_device()

    def list_states():
        return {each.name: each.has_left for each in fetch_devices(credentials=credentials, seeds=[host.address])}

    def start_original():
        """Return whether the join has its name. It has not if the copy has just sent it to this new neighbor."""
        with open_peer("old", seeds=[host.address]) as phone:
            wait_until(lambda: phone.get_status().join_copy_count)
        return "old" in list_states()

    open_phone_and_copy_it(open_peer, host, tmp_path)
    open_peer("new", seeds=[host.address])
    wait_until(lambda: "new" in list_states())
    wait_until(start_original)
    host.install_revocation_list(revoke_device(swarm, "old"))
    wait_until(lambda: list_states().get("new") is False)
    assert host.get_status().member_count == 2


def test_an_audit_does_not_list_the_former_id_of_a_running_peer_as_unreachable(swarm, open_peer, tmp_path):
    host = open_peer("host")
    open_phone_and_copy_it(open_peer, host, tmp_path)
    open_peer("new", seeds=[host.address]).wait_for_estimate()
    report = audit_swarm(load_credentials(swarm.enroll_device()), [host.address])
    assert (report.peer_count, report.unreachable, report.is_provisional) == (2, (), False)


def test_an_audit_lists_no_id_of_a_directory_that_was_moved_twice(swarm, open_peer, tmp_path):
    """W932."""
    host, credentials = open_peer("host"), load_credentials(swarm.enroll_device())
    open_phone_and_copy_it(open_peer, host, tmp_path)
    with open_peer("new", seeds=[host.address]) as phone:
        wait_until(lambda: phone.get_status().join_copy_count)
    shutil.copytree(tmp_path / "new", tmp_path / "newest")
    phone = open_peer("newest", seeds=[host.address])
    wait_until(lambda: phone.get_status().join_copy_count)
    report = audit_swarm(credentials, [host.address])
    assert (report.peer_count, report.unreachable, report.is_provisional) == (2, (), False)
    phone.leave()
    wait_until(lambda: host.get_status().member_count == 1)
    report = audit_swarm(credentials, [host.address])
    assert (report.peer_count, report.unreachable, report.is_provisional) == (1, (), False)
