"""Properties of the life cycle's table."""

from pushsum.base.phases import Throttle
from pushsum.core.life_cycle import TRANSITIONS, Event, RunState
from pushsum.testing.simulator.swarm_checks import complete_handover
from tests.protocol.faults import get_counters, record_messages
from tests.protocol.support import assert_converges_to, submit_update
from tests.protocol.test_masked_uploads import NAMES, create_masked_swarm


def find_reachable_states(initial_state, events=tuple(Event)):
    states = {initial_state}
    for _ in RunState:
        states |= {TRANSITIONS[event].get(state, state) for event in events for state in states}
    return states


def test_every_state_is_reachable_and_only_the_final_ones_cannot_become_active():
    assert find_reachable_states(RunState.JOINING) == set(RunState)
    final_states = {each for each in RunState if RunState.ACTIVE not in find_reachable_states(each)}
    assert final_states == {RunState.SUSPENDED, RunState.LEFT}


def test_budget_neither_ends_nor_cancels_a_handover_of_the_application():
    events = set(Event) - {Event.CANCEL}
    for state in (RunState.SUSPENDING, RunState.LEAVING):
        assert not {RunState.ACTIVE, RunState.DORMANT} & find_reachable_states(state, events)


def test_every_leave_has_a_handover_of_its_own():
    for state in TRANSITIONS[Event.LEAVE].values():
        assert RunState.LEFT not in find_reachable_states(state, set(Event) - {Event.FINISH})


def test_phases_are_the_documented_ones():
    phases = {state.phase.value for state in RunState}
    assert phases == {"joining", "active", "suspending", "dormant", "leaving", "suspended", "left"}


def test_a_leave_during_the_handover_for_the_budget_shows_no_update_to_the_successor():
    swarm, _, (leaver, *_) = create_masked_swarm(size=1024)
    for name in NAMES:
        submit_update(swarm, name, 5.0)
    swarm.devices[leaver].set_throttle(Throttle.HAND_OVER)
    sent, counters = record_messages(swarm), get_counters(swarm, leaver)
    complete_handover(swarm, leaver, is_permanent=True)
    assert "handover" not in {phase for _, _, phase, _ in sent}
    assert counters["exposed_uploads"] == 0
    assert_converges_to(swarm, 4.0)
