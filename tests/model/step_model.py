"""An asynchronous model of divisors and merges, built from the real `Activity`, `TrainerTable` and `Progress`.

A step's delta is 1 at its own index, so a branch's values list the true coefficients. The model has one stripe,
trainers that lag, pause, stop and change their weights, collections of any subset of the offers, transfers, changes of
settings, and owners that stop with a block that has not spread. It has no connections, and pads no cohort.

`python -m tests.model.step_model SEED_COUNT` prints how many seeds fail, with the rules and with each mutant.
"""

import enum
import random
import sys
from collections import defaultdict
from dataclasses import dataclass, replace
from types import SimpleNamespace

import numpy as np

from pushsum.accounts.branches import Branch, BranchHead, BranchHeader, ChainTotal, Progress, StepBlock
from pushsum.accounts.cohorts import StepBase, find_first_cohort
from pushsum.accounts.joins import Join
from pushsum.accounts.manifest import Manifest
from pushsum.accounts.sums import Lane, SumHeader
from pushsum.base.contacts import Contact
from pushsum.base.saved_clock import SavedClock
from pushsum.base.weights import to_units
from pushsum.overlay.clock import Clock
from pushsum.progress.activity import Activity, Announcer
from pushsum.progress.trainer_table import MAX_EXCESS_FRACTION, TrainerTable
from pushsum.settings import SwarmSettings
from pushsum.storage.migrations.format3_merges import Format3Progress
from pushsum.wire.messages.collections import Capability, UploadKind
from pushsum.wire.messages.offers import Offerer
from pushsum.wire.messages.reports import Heartbeat

TRAINER_COUNT, MAX_STEP_COUNT, FAULT_ROUND_COUNT = 6, 256, 30
# No step becomes stale during the faults.
SETTINGS = SwarmSettings(round_period_s=1.0, staleness_limit_rounds=FAULT_ROUND_COUNT + 10)
WEIGHTS = (1.0, 1.0, 2.0, 5.0, 1000.0)
TRAINER_EVENT_WEIGHTS = {"begin": 12, "reweigh": 1, "save": 8, "suspend": 2, "pause": 2, "resume": 1, "fetch": 8}
OWNER_EVENT_WEIGHTS = {"wait": 10, "publish": 8, "transfer": 2, "configure": 1, "crash": 1, "return": 1}


class Mutant(enum.Enum):
    FINISHED_AUTHOR_LEAVES = enum.auto()
    SILENT_TRAINER_LEAVES = enum.auto()
    BASE_IS_TAKEN_AT_SAVE = enum.auto()
    TRANSFER_FORGETS_TRAINERS = enum.auto()
    SETTINGS_RESET_ANNOUNCEMENTS = enum.auto()
    WEIGHT_IS_NOT_LIMITED = enum.auto()
    OWNER_IGNORES_EXCESS_WEIGHT = enum.auto()
    PEAK_NEVER_ENDS = enum.auto()
    COHORT_HAS_OLDEST_BASE = enum.auto()
    MERGE_WEIGHS_BLOCKS = enum.auto()


class ModelViolationError(Exception):
    """The message starts with "overshoot", "too short", "pulled back" or "differ"."""


@dataclass(eq=False)
class Step:
    index: int
    # The indexes of the steps in the model from which it is trained.
    base_indexes: frozenset[int]
    # Whether an owner had its announcement before any step from that base was published, and no crash has lost it.
    is_announced: bool = False
    weight: float = 0.0
    base: StepBase | None = None
    last_base_step_count: int = 0
    manifest: Manifest = Manifest()  # noqa: RUF009
    # Whether it is heavier than announced, and its author had missed a block. Only the owner then limits it.
    is_unlimited: bool = False


class Trainer:
    def __init__(self, peer_id, clock, progress, weight):
        self.peer_id, self.weight, self.label = peer_id, weight, 0
        self.state = SimpleNamespace(progress=[progress], joins={0: Join(1)}, join_id=0)
        self.context = SimpleNamespace(clock=clock, state=self.state, settings=SETTINGS)
        self.begun = self.saved = None
        self.is_paused = self.is_stopping = False
        self.restart_engine(Activity(False))

    def restart_engine(self, activity):
        self.activity, self.announcer = activity, Announcer(self.context, activity, 0)

    def take_offer(self, heartbeat):
        capability = Capability.UNAVAILABLE if self.is_stopping else Capability.REACHABLE
        offerer, entries = (
            Offerer(Contact(self.peer_id, 0, None), capability, 0, False),
            [self.saved] if self.saved else [],
        )
        header = SumHeader(self.saved.manifest, to_units(self.saved.weight)) if self.saved else SumHeader()
        return self.announcer.take_offer(offerer, heartbeat, entries, header, UploadKind(Lane.STEP))


class StepModel:
    def __init__(self, seed, mutant):
        self.rng, self.mutant = random.Random(seed), mutant
        self.clock = Clock(SavedClock(), SETTINGS, 0.0, 0.0)
        header = BranchHeader(BranchHead(1, 1, 0), {1: ChainTotal(1)}, Manifest())
        self.progress = Progress({1: Branch(header, np.zeros(MAX_STEP_COUNT))})
        self.chain_id, self.owner_number, self.table = 1, 0, TrainerTable(self.clock)
        self.trainers = [
            Trainer(peer_id, self.clock, self.progress, self.rng.choice(WEIGHTS)) for peer_id in range(TRAINER_COUNT)
        ]
        self.steps, self.published_bases, self.stopped_branches = [], set(), []
        self.send_heartbeat()

    def run(self):
        for _ in range(FAULT_ROUND_COUNT):
            for trainer in self.rng.choices(self.trainers, k=TRAINER_COUNT):
                name = self.draw_event(TRAINER_EVENT_WEIGHTS)
                if name == "resume" or not trainer.is_paused:
                    getattr(self, f"handle_{name}")(trainer)
                self.deliver_offers()
            getattr(self, f"handle_{self.draw_event(OWNER_EVENT_WEIGHTS)}")()
            self.end_round()
        self.check_full_speed()

    def draw_event(self, weights):
        return self.rng.choices(list(weights), list(weights.values()))[0]

    def end_round(self):
        self.clock.set_time(self.clock.now + 1)
        self.send_heartbeat()

    def send_heartbeat(self):
        self.heartbeat = Heartbeat(self.chain_id, 1, self.clock.now, Contact(99, self.owner_number, None))
        self.deliver_offers()

    def deliver_offers(self):
        for trainer in (each for each in self.trainers if not each.is_paused):
            if offer := trainer.take_offer(self.heartbeat):
                self.table.record_offer(replace(offer, announcement=self.mutate_announcement(offer)), self.progress, 0)

    def mutate_announcement(self, offer):
        announcement = offer.announcement
        if self.mutant is Mutant.SILENT_TRAINER_LEAVES:
            return replace(announcement, is_explicit=False)
        if self.mutant is Mutant.OWNER_IGNORES_EXCESS_WEIGHT and announcement.base:
            return replace(announcement, base=replace(announcement.base, announced_weight=offer.step_weight))
        return announcement

    def handle_fetch(self, trainer):
        trainer.state.progress[0] = self.progress
        if trainer.saved and trainer.saved.manifest.overlaps(self.progress.manifest):
            trainer.saved = None

    def handle_begin(self, trainer):
        if trainer.begun is None and trainer.saved is None:
            if self.rng.random() < 0.8:
                self.handle_fetch(trainer)
            base_indexes = frozenset(np.flatnonzero(trainer.state.progress[0].merged.values).tolist())
            trainer.begun = Step(len(self.steps), base_indexes, base_indexes not in self.published_bases)
            self.steps.append(trainer.begun)
            trainer.is_stopping = False
            trainer.activity.record_announcement(trainer.context, trainer.weight)

    def handle_reweigh(self, trainer):
        trainer.weight = self.rng.choice(WEIGHTS)
        if trainer.begun and self.rng.random() < 0.5:
            self.handle_fetch(trainer)
            trainer.activity.record_announcement(trainer.context, trainer.weight)

    def handle_save(self, trainer):
        if (step := trainer.begun) is None:
            return
        [step.base] = trainer.activity.find_bases(trainer.context, trainer.weight, None)
        step.last_base_step_count = trainer.activity.get_last_base(trainer.context, 0)
        if self.mutant is Mutant.BASE_IS_TAKEN_AT_SAVE:
            step.base = replace(step.base, step_count=trainer.state.progress[0].step_count)
        step.weight = trainer.activity.limit_weight(trainer.context, trainer.weight, None)
        has_block = find_first_cohort(trainer.state.progress[0].cohorts, step.base.step_count) is not None
        if not has_block and (cohort := find_first_cohort(self.progress.cohorts, step.base.step_count)):
            reserved_weight = cohort.compute_reserved_weight(step.base.announced_weight, is_first=step.base.is_first)
            step.is_unlimited = step.weight > reserved_weight
        if self.mutant is Mutant.WEIGHT_IS_NOT_LIMITED:
            step.weight = trainer.weight
        step.manifest = Manifest.from_range(trainer.peer_id, trainer.label, trainer.label + 1)
        trainer.begun, trainer.saved, trainer.label = None, step, trainer.label + 1
        trainer.activity.record_step(trainer.context, trainer.weight)
        trainer.state.joins[0] = Join(1, step_weight=trainer.weight)

    def handle_suspend(self, trainer):
        trainer.begun, trainer.is_stopping = None, True
        trainer.activity.record_announcement(trainer.context, 0.0)

    def handle_pause(self, trainer):
        trainer.is_paused = True

    def handle_resume(self, _):
        self.rng.choice(self.trainers).is_paused = False

    def handle_wait(self):
        pass

    def list_offered_steps(self):
        steps = (each.saved for each in self.trainers if each.saved and not each.is_paused)
        return [each for each in steps if not each.manifest.overlaps(self.progress.manifest)]

    def handle_publish(self):
        if offered := self.list_offered_steps():
            steps = self.rng.sample(offered, self.rng.randint(1, len(offered)))
            # Such a step could take the share of an unannounced one from its base, which `check_means` leaves out.
            bases = {each.base.step_count for each in steps if each.is_unlimited and each.is_announced}
            self.write_block([each for each in steps if each.is_announced or each.base.step_count not in bases])

    def handle_transfer(self):
        data, self.table = self.table.encode_pending(self.progress), TrainerTable(self.clock)
        if self.mutant is not Mutant.TRANSFER_FORGETS_TRAINERS:
            self.table.merge_pending(data, 0)
        self.owner_number += 1
        self.send_heartbeat()

    def handle_configure(self):
        is_reset = self.mutant is Mutant.SETTINGS_RESET_ANNOUNCEMENTS
        for trainer in (each for each in self.trainers if not each.is_paused):
            trainer.restart_engine(Activity(False) if is_reset else trainer.activity)
        self.owner_number += 1
        self.send_heartbeat()

    def handle_crash(self):
        """The owner stops after a block that no other peer has. A trainer that is paused too is then forgotten."""
        spread = self.progress
        self.handle_publish()
        if self.progress is not spread:
            self.stopped_branches.append(self.progress.merged)
        self.progress, self.table = spread, TrainerTable(self.clock)
        self.chain_id, self.owner_number = self.rng.getrandbits(63), self.owner_number + 1
        for trainer in (each for each in self.trainers if each.is_paused):
            for step in filter(None, (trainer.begun, trainer.saved)):
                step.is_announced = False
        self.send_heartbeat()

    def handle_return(self):
        branches, self.stopped_branches, previous = self.stopped_branches, [], self.progress.merged
        merge_type = Format3Progress if self.mutant is Mutant.MERGE_WEIGHS_BLOCKS else Progress
        for branch in branches:
            self.progress = merge_type(self.progress.install_branch(branch).branches)
        merged = self.progress.merged
        if not np.array_equal(merge_type(dict(reversed(self.progress.branches.items()))).merged.values, merged.values):
            raise ModelViolationError("differ: the merge depends on the order in which its branches have arrived")
        has_no_new_step = merged.header.manifest == previous.header.manifest
        candidates = [previous, *(each for each in branches if each.header.manifest == previous.header.manifest)]
        if has_no_new_step and not any(np.array_equal(merged.values, each.values) for each in candidates):
            raise ModelViolationError("pulled back: a branch without a step of its own has changed the model")
        if branches:
            self.write_block([])

    def write_block(self, steps):
        manifest, mass = Manifest(), np.zeros(MAX_STEP_COUNT * bool(steps))
        for step in steps:
            manifest, mass[step.index] = manifest | step.manifest, step.weight
        header, divisor, cohort = SumHeader(manifest, sum(to_units(each.weight) for each in steps)), 1.0, None
        if steps:
            base_step_count = 0 if self.mutant is Mutant.PEAK_NEVER_ENDS else self.progress.step_count
            participants = self.table.count_participants(header, base_step_count, self.progress)
            min_divisor = 0 if self.mutant is Mutant.FINISHED_AUTHOR_LEAVES else participants.min_divisor
            divisor, cohort = max(participants.weight, min_divisor), participants.cohort
            if self.mutant is Mutant.COHORT_HAS_OLDEST_BASE:
                cohort = replace(cohort, step_count=min(each.base.step_count for each in steps))
        height = self.progress.merged.header.totals.get(self.chain_id, ChainTotal()).height + 1
        head = BranchHead(self.chain_id, height, 0)
        block = StepBlock(head, self.progress.heads, manifest, header.weight_units, divisor, cohort=cohort)
        self.progress = self.progress.apply_block(block, mass)
        self.published_bases |= {each.base_indexes for each in steps}
        self.check_means()

    def check_means(self):
        totals = defaultdict(float)
        for step in (each for each in self.steps if each.is_announced):
            coefficient = self.progress.merged.values[step.index]
            totals[step.base_indexes] += max(0.0, coefficient - MAX_EXCESS_FRACTION * step.is_unlimited)
        if (total := max(totals.values(), default=0.0)) > 1 + 1e-9:
            raise ModelViolationError(f"overshoot: the steps from one base count {total:.3f} times their mean")

    def check_full_speed(self):
        """After the faults, two trainers go on. They must count exactly by their weights, in separate blocks."""
        active = self.trainers[:2]
        for trainer in self.trainers:
            trainer.is_paused = False
            self.handle_suspend(trainer)
        self.deliver_offers()
        while self.list_offered_steps():
            self.handle_publish()
        for trainer in self.trainers:
            self.handle_fetch(trainer)
        for trainer in active:
            self.handle_begin(trainer)
        self.deliver_offers()
        for trainer in active:
            self.handle_save(trainer)
            self.deliver_offers()
            self.write_block([step := trainer.saved])
            self.handle_suspend(trainer)
            expected = trainer.weight / sum(each.weight for each in active)
            if not np.isclose(coefficient := self.progress.merged.values[step.index], expected):
                raise ModelViolationError(f"too short: a step counts {coefficient:.3g} times, not {expected:.3g}")


def find_violation(seed, mutant=None):
    try:
        StepModel(seed, mutant).run()
    except ModelViolationError as error:
        return str(error)
    return None


if __name__ == "__main__":
    for each_mutant in (None, *Mutant):
        failures = {seed: each for seed in range(int(sys.argv[1])) if (each := find_violation(seed, each_mutant))}
        print(f"{each_mutant.name if each_mutant else 'rules'}: {len(failures)} seeds fail", list(failures.items())[:3])
