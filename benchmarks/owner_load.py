"""Prints the CPU time and the bytes of a real owner and its real neighbors under the offers of synthetic trainers.

python benchmarks/owner_load.py [--trainers 20000] [--offers steps|updates|announcements|metrics] [--profile owner]

The peers run in the simulator, and decode and encode every frame. TLS, sockets and the disk are not included. Each
round's offers reach the neighbors within `--spread` seconds, in lists of `--list-size`. A stub answers the owner's
calls to the synthetic trainers with the sums that they would compute.
"""

import argparse
import cProfile
import json
import pstats
import random
import time
from collections import Counter
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from typing import Any

import numpy as np

from pushsum.accounts.cohorts import StepBase
from pushsum.accounts.joins import Join, JoinId
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.parts import Part
from pushsum.accounts.sums import Lane, SumHeader, encode_mass
from pushsum.base.contacts import Contact
from pushsum.base.weights import to_units
from pushsum.engine.bodies import decode_body, encode_body
from pushsum.network.events import FrameReceived, MessageReceived
from pushsum.rpc.calls import Call, CallState
from pushsum.settings import SwarmSettings
from pushsum.testing.simulator.network import LinkModel
from pushsum.testing.simulator.scheduler import Scheduler
from pushsum.testing.simulator.swarm import Swarm, SwarmConfig
from pushsum.testing.workloads import Workload
from pushsum.wire.messages import MESSAGE_SERIALIZER
from pushsum.wire.messages.batches import MemberRequest
from pushsum.wire.messages.collections import Capability, Collection, UploadKind
from pushsum.wire.messages.handover import Confirmation
from pushsum.wire.messages.metrics import OfferedWindow
from pushsum.wire.messages.offers import Announcement, EntryOffer, Offerer, OfferList
from pushsum.wire.messages.shares import CallBody
from pushsum.wire.messages.trees import HalfRequest, HolderRequest, SumReply, SumRequest
from pushsum.wire.packed_offers import encode_offers

FORWARDER_COUNT = 8
PARAMETER_COUNT = 32_768
REPLY_DELAY_S = 1.0
WINDOW_ROUNDS = 6
FAST_FRACTION = 0.9


class Meter:
    """Adds up what the batches of one peer cost."""

    def __init__(self, node: Any, profile: cProfile.Profile | None) -> None:
        self.totals: Counter[str] = Counter()
        self._profile = profile
        self._process_batch = node._processor.process_batch
        node._processor.process_batch = self._measure_batch

    @contextmanager
    def measure(self) -> Iterator[None]:
        start_ns = time.process_time_ns()
        if self._profile:
            self._profile.enable()
        yield
        if self._profile:
            self._profile.disable()
        self.totals["cpu_us"] += (time.process_time_ns() - start_ns) // 1000

    def _measure_batch(self, events: list[Any], *arguments: Any) -> Any:
        for index, event in enumerate(events):
            if isinstance(event, MessageReceived) and isinstance(event.message, OfferList):
                frame = bytearray().join(MESSAGE_SERIALIZER.encode(event.message))
                events[index] = FrameReceived(event.connection_id, frame)
                self.totals.update(offer_lists=1, offer_bytes=len(frame))
        with self.measure():
            output = self._process_batch(events, *arguments)
            for _, message in output.sends:
                MESSAGE_SERIALIZER.encode(message)
        return output


class Fleet:
    """The synthetic trainers, of which a tenth are slow and most are behind NAT."""

    def __init__(self, swarm: Swarm, engine: Any, meter: Meter, trainer_count: int, rng: random.Random) -> None:
        self._swarm, self._context, self._meter, self._rng = swarm, engine._context, meter, rng
        self._offerers = {each.author.peer_id: each for each in (self._draw_offerer() for _ in range(trainer_count))}
        self._weights = {key: float(rng.randrange(20, 400)) for key in self._offerers}
        self._first_labels = {key: 1_800_000_000_000_000 + rng.getrandbits(30) for key in self._offerers}
        # By peer id, its last offered entry.
        self._entries: dict[int, Part] = {}
        self._collections: dict[int, Collection] = {}
        # By collection id and holder index, the members below that holder.
        self._members: dict[tuple[int, int], list[int]] = {}
        self._start_call, self._context.calls.start_call = self._context.calls.start_call, self._intercept_call
        self.joins = {JoinId(key): Join(to_units(1.0), step_weight=each) for key, each in self._weights.items()}

    def list_offers(self, name: str) -> list[EntryOffer]:
        """Return an offer of each trainer, of the kind that `--offers` names."""
        state, create_offer = self._context.state, getattr(self, f"_offer_{name}")
        counted = state.accounts[0].total.manifest if name == "updates" else state.progress[0].manifest
        for key, label in self._first_labels.items():
            stop = counted.get_stop(key)
            self._entries[key] = Part(key, stop, stop + 1 if stop else label)
        offers = [create_offer(each, Manifest.from_parts([self._entries[key]])) for key, each in self._offerers.items()]
        self._rng.shuffle(offers)
        return offers

    def _offer_steps(self, offerer: Offerer, manifest: Manifest) -> EntryOffer:
        progress, weight = self._context.state.progress[0], self._weights[offerer.author.peer_id]
        kind = UploadKind(Lane.STEP, needs_full_batch=True, model_digest=progress.origin_digest)
        offer = offerer.create_offer(0, manifest, kind, has_update=True, step_weight=weight)
        announcement = Announcement(weight, True, False, 2, StepBase(progress.step_count, weight), progress.step_count)
        return replace(offer, announcement=announcement, base_heights=None, may_lend=True)

    def _offer_announcements(self, offerer: Offerer, _: Manifest) -> EntryOffer:
        offer = self._offer_steps(offerer, Manifest())
        return replace(offer, step_weight=0.0, announcement=Announcement(offer.step_weight, True, False, 4))

    def _offer_updates(self, offerer: Offerer, manifest: Manifest) -> EntryOffer:
        offer = offerer.create_offer(0, manifest, UploadKind(Lane.UPDATE), has_update=True)
        return replace(offer, divisor_units=to_units(1e-3))

    def _offer_metrics(self, offerer: Offerer, manifest: Manifest) -> EntryOffer:
        window = OfferedWindow(self._context.clock.swarm_round // WINDOW_ROUNDS * WINDOW_ROUNDS, WINDOW_ROUNDS, b"loss")
        return replace(offerer.create_offer(0, manifest, UploadKind(Lane.METRIC), has_update=True), metrics=window)

    def _draw_offerer(self) -> Offerer:
        rng = self._rng
        address = f"{rng.randrange(1, 100)}.{rng.randrange(256)}.{rng.randrange(256)}.{rng.randrange(256)}:7400"
        ends = (address, None) if rng.random() < 0.1 else (None, f"203.0.113.{rng.randrange(5)}:7400")
        is_slow, author = rng.random() < 1 - FAST_FRACTION, Contact(rng.getrandbits(63), rng.getrandbits(63), *ends)
        return Offerer(author, Capability.SLOW if is_slow else Capability.REACHABLE, rng.getrandbits(32), is_slow)

    def _intercept_call(self, contact: Contact, body: CallBody, *arguments: Any, **options: Any) -> Any:
        if contact.peer_id not in self._offerers:
            return self._start_call(contact, body, *arguments, **options)
        call: Call[CallBody] = Call(contact, lambda: None)
        self._meter.totals["plan_bytes"] += len(data := encode_body(body))
        self._swarm.scheduler.call_later(REPLY_DELAY_S, self._answer_call, call, data)
        return call

    def _answer_call(self, call: Call[CallBody], data: bytes) -> None:
        start_ns, member_ids = time.process_time_ns(), []
        if isinstance(body := decode_body(data, 1), MemberRequest):
            # The owner aggregates a lone batch itself, which needs real members.
            call.cancel()
            return
        if isinstance(body, SumRequest | HolderRequest):
            member_ids = [each.peer_id for batch in body.batches for each in batch.members]
            self._meter.totals["plan_decoding_us"] += (time.process_time_ns() - start_ns) // 1000
        if isinstance(body, HolderRequest):
            self._members[body.collection.collection_id, body.holder_index] = member_ids
            member_ids = []
        elif isinstance(body, HalfRequest):
            indexes = (body.holder_index ^ each for each in range(1 << body.step_index))
            member_ids = [each for index in indexes for each in self._members.pop((body.collection_id, index), [])]
        if isinstance(body, SumRequest | HolderRequest):
            self._collections[body.collection.collection_id] = collection = body.collection
        else:
            assert isinstance(body, HalfRequest)
            collection = self._collections[body.collection_id]
        if not call.is_finished:
            call.record_result(CallState.ANSWERED, *self._compute_sum(collection, member_ids))
            self._context.clock.schedule(self._context.clock.now)
            self._swarm.devices["owner"].call(lambda core, now: None)

    def _compute_sum(self, collection: Collection, member_ids: Sequence[int]) -> tuple[CallBody, list[bytes]]:
        # The real peers have offers of metrics too, which their synthetic aggregators omit.
        if not (member_ids := [each for each in member_ids if each in self._offerers]):
            return Confirmation(), []
        header = SumHeader(Manifest.from_parts(self._entries[each] for each in member_ids))
        if collection.kind.lane is Lane.STEP:
            header = replace(header, weight_units=to_units(sum(self._weights[each] for each in member_ids)))
        bounds = self._context.get_bounds(collection)
        mass = np.round(np.random.default_rng(member_ids[0]).normal(size=bounds[-1]) * 256)
        self._meter.totals["summed_entries"] += len(member_ids)
        return SumReply(header), [encode_mass(mass * (collection.metric_layout is None), bounds)]


def get_engine(swarm: Swarm, name: str) -> Any:
    node = swarm.devices[name].node
    assert node is not None
    return node.core.node.engine


def create_swarm(seed: int) -> Swarm:
    """Return a swarm that has trained, and whose stripe stays with the peer "owner"."""
    config = SwarmConfig(SwarmSettings(), LinkModel(2.5e6, 0.05, 1.0), 1, None)
    swarm = Swarm(config, Workload(1, PARAMETER_COUNT, seed), Scheduler())
    for name in ["owner", "source", *(f"forwarder{index}" for index in range(FORWARDER_COUNT))]:
        swarm.add_host(name, ["owner"])
        swarm.add_peer(name)
        if name == "owner":
            get_engine(swarm, name)._stripes[0].ownership._start_transfer = lambda contact: None
            swarm.run_rounds(3)
    # It stands for all the peers below the forwarders.
    swarm.hosts["source"].host.bytes_per_s *= 100
    swarm.run_rounds(6)
    swarm.submit_update("owner", as_step=True)
    swarm.run_rounds(4)
    return swarm


def send_offers(swarm: Swarm, offers: list[EntryOffer], list_size: int, spread_s: float, rng: random.Random) -> None:
    connections = get_engine(swarm, "source")._context.connections
    ids = [swarm.devices[name].state.replica.peer_id for name in swarm.devices if name.startswith("forwarder")]
    links = [each for each in map(connections.get_by_peer_id, ids) if each is not None]

    def send_list(message: OfferList) -> None:
        swarm.devices["source"].call(lambda core, now: connections.send(rng.choice(links), message))

    for start in range(0, len(offers), list_size):
        for message in encode_offers([(each, 3) for each in offers[start : start + list_size]]):
            swarm.scheduler.call_later(rng.random() * spread_s, partial(send_list, message))


def count_steps(engine: Any) -> int:
    return int(engine._context.state.progress[0].step_count)


def wait_for_steps(swarm: Swarm, engine: Any, step_count: float) -> None:
    """Trainers begin their next steps once a block has the last ones."""
    swarm.run_rounds(3, lambda: count_steps(engine) >= step_count)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    for option, default in {"trainers": 20_000, "rounds": 4, "idle-rounds": 1, "list-size": 4, "seed": 0}.items():
        parser.add_argument(f"--{option}", type=int, default=default)
    parser.add_argument("--spread", type=float, default=4.0)
    parser.add_argument("--offers", choices=["steps", "updates", "announcements", "metrics"], default="steps")
    parser.add_argument("--profile", choices=["owner", "forwarder"])
    options, profile = parser.parse_args(), cProfile.Profile()
    swarm, rng = create_swarm(options.seed), random.Random(options.seed)
    owner, forwarder = (
        Meter(swarm.devices[name].node, profile if options.profile and name.startswith(options.profile) else None)
        for name in ("owner", "forwarder0")
    )
    engine = get_engine(swarm, "owner")
    fleet = Fleet(swarm, engine, owner, options.trainers, rng)
    swarm.devices["owner"].call(lambda core, now: engine.merge_joins(fleet.joins))
    swarm.run_rounds(4)
    profile.clear()
    for round_index in range(options.rounds + options.idle_rounds):
        owner.totals.clear()
        forwarder.totals.clear()
        started_at, first_count = swarm.scheduler.now, count_steps(engine)
        if round_index < options.rounds:
            send_offers(swarm, fleet.list_offers(options.offers), options.list_size, options.spread, rng)
            if options.offers == "steps":
                wait_for_steps(swarm, engine, first_count + FAST_FRACTION * options.trainers * 0.95)
        block_wait_s = swarm.scheduler.now - started_at
        swarm.scheduler.run_for(max(0.0, swarm.period_s - block_wait_s))
        result = {"published_steps": count_steps(engine) - first_count, "block_wait_s": round(block_wait_s, 2)}
        print(json.dumps(result | {"owner": owner.totals, "forwarder": forwarder.totals}))
    if options.profile:
        pstats.Stats(profile).sort_stats("cumulative").print_stats(70)


if __name__ == "__main__":
    main()
