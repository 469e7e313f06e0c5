"""Shorthands for fleet metrics in the simulator. Window 6 covers swarm rounds 0 to 6, and finishes in round 12."""

from dataclasses import replace

from pushsum import FleetMetrics, MetricsWindow, MetricValue
from pushsum.base.phases import Throttle
from pushsum.testing.simulator.traffic import find_body
from tests.protocol.support import add_peer, create_swarm, get_node, wait_until

# Each is markup for rich, HTML, Prometheus, matplotlib or jinja2.
MARKUP_NAMES = ("[/bold]:smile:", '"><script>x</script>', 'a\\n"} 1', r"$\frac$ {{ 1 }}", "_损失")


def create_fleet_metrics(names, window_count=4):
    windows = (
        MetricsWindow(6 * number, 6, 1000, 0.99, 2e6, dict.fromkeys(names, MetricValue(1 / number, 1e7)), 0.0, False)
        for number in range(1, window_count + 1)
    )
    step_fields = {"published_step_count": 6000, "publish_latency_s": 7.5, "refused_step_count": 2}
    return FleetMetrics(6.0 * window_count + 12, 10.0, tuple(replace(each, **step_fields) for each in windows))


def create_fleet(names, **options):
    swarm = create_swarm("", **options)
    for name in names:
        add_peer(swarm, name)
    run_until_round(swarm, 3)
    return swarm


def run_until_round(swarm, swarm_round):
    swarm.run_rounds(swarm_round - swarm.scheduler.now / swarm.period_s)


def record_metric(swarm, peer_name, name, value, example_count):
    swarm.devices[peer_name].call(lambda core, now: core.record_metric(name, value, example_count))


def record_losses(swarm, names):
    """Peer number i records the loss i for i examples. Return the weighted mean."""
    for number, name in enumerate(names, 1):
        record_metric(swarm, name, "loss", number, number)
    return (2 * len(names) + 1) / 3


def read_windows(swarm, name):
    while (metrics := swarm.devices[name].call(lambda core, now: core.poll_fleet_metrics(100, now))) is None:
        swarm.run_rounds(0.01)
    return {window.end_round_index: window for window in metrics.windows}


def find_collector(swarm, observer="a"):
    """Return the name of the peer that owns stripe 0."""
    tracker = get_node(swarm, observer).engine._stripes[0].tracker
    wait_until(swarm, lambda: tracker.route)
    peer_id = tracker.route.heartbeat.owner.peer_id
    return next(name for name, device in swarm.devices.items() if device.state.replica.peer_id == peer_id)


def close_peers(swarm, names):
    """Close the peers `names` at the same time, as `Peer.close` does."""
    closing = list(names)
    while closing:
        for name in list(closing):
            if swarm.devices[name].call(lambda core, now: core.hand_over_metrics(now)):
                swarm.devices[name].close()
                closing.remove(name)
        swarm.scheduler.run_for(0.01)


def stop_peers(swarm, names, method):
    """Start to stop the peers `names` by "close", "suspend", "leave" or "throttle"."""
    if method == "close":
        close_peers(swarm, names)
        return
    for name in names:
        if method == "throttle":
            swarm.devices[name].set_throttle(Throttle.HAND_OVER)
        else:
            assert swarm.devices[name].hand_over(60, is_permanent=method == "leave")


def install_settings(swarm, names, settings):
    for name in names:
        swarm.devices[name].call(lambda core, now: core._set_time(now).apply_settings(settings, 1))


def record_messages(swarm):
    """Return a list that gets the sender and each sent message, or the body of its call."""
    messages = []

    def record_message(sender, _, message):
        messages.append((sender, find_body(message) or message))
        return message

    swarm.network.intercept = record_message
    return messages
