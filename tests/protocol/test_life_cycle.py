"""Properties of the life cycle's table."""

import numpy as np

from pushsum.ledger.shares import CodedBlock, RawBlock, ShareKind
from pushsum.node.handover import Handover, Throttle
from pushsum.node.life_cycle import TRANSITIONS, Event, LifeCycle, State
from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.support import get_protocol, submit_update, wait_until
from tests.protocol.test_dormancy import set_throttle
from tests.protocol.test_masked_uploads import NAMES, create_masked_swarm, list_mass_shares, record_messages


def find_reachable_states(initial_state, events=tuple(Event)):
    states = {initial_state}
    for _ in State:
        states |= {TRANSITIONS[event].get(state, state) for event in events for state in states}
    return states


def test_every_state_is_reachable_and_only_the_final_ones_cannot_become_active():
    assert find_reachable_states(State.JOINING) == set(State)
    assert {each for each in State if State.ACTIVE not in find_reachable_states(each)} == {State.SUSPENDED, State.LEFT}


def test_budget_neither_ends_nor_cancels_a_handover_of_the_application():
    events = set(Event) - {Event.CANCEL}
    for state in (State.SUSPENDING, State.LEAVING):
        assert not {State.ACTIVE, State.DORMANT} & find_reachable_states(state, events)


def test_every_leave_has_a_withdrawal_of_its_own():
    for state in TRANSITIONS[Event.LEAVE].values():
        assert State.LEFT not in find_reachable_states(state, set(Event) - {Event.WITHDRAWN})


def test_phases_are_the_documented_ones():
    life_cycle, phases = LifeCycle(is_joining=True), set()
    for state in State:
        life_cycle.state = state
        phases.add(life_cycle.phase)
    assert phases == {"joining", "frozen", "active", "suspending", "dormant", "leaving", "suspended", "left"}


def test_leave_after_a_withdrawal_for_the_budget_blinds_the_remainder(monkeypatch):
    swarm, _, (leaver, *_) = create_masked_swarm(size=1024)
    rng = np.random.default_rng(0)
    for name in NAMES:
        submit_update(swarm, name, rng.standard_normal(1024) * 1e-3)
    # As if the last shares were acknowledged only after the call of leave.
    monkeypatch.setattr(Handover, "_advance_suspension", lambda _: None)
    set_throttle(swarm, [leaver], Throttle.HAND_OVER)
    wait_until(swarm, lambda: get_protocol(swarm, leaver).life_cycle.state is State.THROTTLE_CLOSING)
    sent = record_messages(swarm)
    complete_handover(swarm, leaver, is_permanent=True)
    shares = list_mass_shares([each for each in sent if each[0] == leaver])
    # The noise is coded, and the remainder is raw.
    assert {type(each.block) for each in shares if each.kind is ShareKind.RETURN} == {CodedBlock, RawBlock}
