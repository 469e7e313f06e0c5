"""An optimizer with its own copy of the weights works or is refused, and never undoes another peer's update."""

import copy
import gc

import numpy as np
import pytest

import pushsum
from tests.training.torch_support import nn, torch

SETTINGS = pushsum.TrainerSettings(steps_per_update=4, min_update_interval_rounds=0)


class MasterWeightSGD(torch.optim.Optimizer):
    """`location` is the key of the master weights in `state`, or "attribute" or "group" for a list."""

    def __init__(self, parameters, location):
        super().__init__(parameters, {})
        self.location, [self.parameter] = location, self.param_groups[0]["params"]
        if location == "attribute":
            self.master_weights = [self.parameter.detach().clone()]
        elif location == "group":
            self.param_groups[0]["precise"] = [self.parameter.detach().clone()]

    @torch.no_grad()
    def step(self):
        if self.location in ("attribute", "group"):
            [master] = self.param_groups[0].get("precise") or self.master_weights
        else:
            master = self.state[self.parameter].setdefault(self.location, self.parameter.detach().clone())
        self.parameter.copy_(master.sub_(self.parameter.grad))


class Lookahead(torch.optim.Optimizer):
    """Like most implementations, it does not call the base constructor, so its `step` runs no hook."""

    def __init__(self, parameters):
        self.optimizer = torch.optim.SGD(parameters, lr=2)
        self.param_groups, self.step_count = self.optimizer.param_groups, 0
        self.state = {each: {"cached_params": each.detach().clone()} for each in self.param_groups[0]["params"]}

    @torch.no_grad()
    def step(self):
        self.optimizer.step()
        self.step_count += 1
        for parameter, state in self.state.items() if self.step_count % 2 == 0 else ():
            parameter.copy_(state["cached_params"].lerp_(parameter, 0.5))


@pytest.fixture
def module():
    module = nn.ParameterDict({"w": torch.ones(2)})
    module["w"].grad = torch.tensor([-0.125, 0])
    return module


def take_steps(trainer, optimizer, step_count):
    for _ in range(step_count):
        optimizer.step()
        trainer.step()


def add_remote_update(trainer, update_id):
    trainer.peer.submit_update({"w": np.array([0.0, 5.0])}, update_id=update_id)


@pytest.mark.parametrize("location", ["master", "unknown_name", "attribute", "group", "lookahead"])
def test_a_copy_in_the_optimizer_follows_the_join_and_each_load(join_trainer, module, location):
    first = join_trainer(copy.deepcopy(module))
    add_remote_update(first, "before")
    parameters = module.parameters()
    optimizer = Lookahead(parameters) if location == "lookahead" else MasterWeightSGD(parameters, location)
    with pushsum.TorchTrainer(first.peer, module, SETTINGS) as trainer:
        take_steps(trainer, optimizer, 8)
        add_remote_update(trainer, "during")
        take_steps(trainer, optimizer, 8)
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx([3, 11])


def test_master_weights_from_a_checkpoint_are_not_submitted(join_trainer, module):
    trainer, optimizer = join_trainer(module, settings=SETTINGS), MasterWeightSGD(module.parameters(), "master")
    take_steps(trainer, optimizer, 4)
    saved_state = copy.deepcopy(optimizer.state_dict())
    add_remote_update(trainer, "remote")
    take_steps(trainer, optimizer, 6)
    optimizer.load_state_dict(saved_state)
    take_steps(trainer, optimizer, 6)
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx([3, 6])


def restore_after_spike(trainer, module, key, *, restores_optimizer, has_update=False):
    """Return the change of the state `key`, which the bad step has not written."""
    optimizer = torch.optim.SGD(module.parameters(), lr=1)
    optimizer.state[module["w"]][key] = torch.ones(2)
    take_steps(trainer, optimizer, 2)
    targets = [optimizer, module] if restores_optimizer else [module]
    checkpoint = [copy.deepcopy(each.state_dict()) for each in targets]
    if has_update:
        trainer.peer.submit_update({"w": np.array([0.125, 0.0])}, update_id="remote")
        trainer.synchronize()
    module["w"].grad = torch.full((2,), 0.5)
    take_steps(trainer, optimizer, 1)
    for target, state in zip(targets, checkpoint, strict=True):
        target.load_state_dict(state)
    if has_update:
        # Until the next step, the load may be the first half of a swap.
        module["w"].grad = torch.zeros(2)
        optimizer.step()
    return optimizer.state[module["w"]][key][1].item() - 1


@pytest.mark.parametrize("key", ["slow_buffer", "x0"])
def test_a_restore_of_the_optimizer_and_then_the_model_does_not_reverse_a_spike(join_trainer, module, key):
    assert restore_after_spike(join_trainer(module), module, key, restores_optimizer=True) == 0


def test_a_restore_of_only_the_model_after_an_update_does_not_reverse_a_spike(join_trainer, module):
    trainer = join_trainer(module)
    assert restore_after_spike(trainer, module, "slow_buffer", restores_optimizer=False, has_update=True) == 0


def test_a_reload_of_the_current_optimizer_state_keeps_the_offset_of_its_copy(join_trainer, module):
    trainer, optimizer = join_trainer(module), MasterWeightSGD(module.parameters(), "z")
    take_steps(trainer, optimizer, 1)
    optimizer.state[module["w"]]["z"].add_(0.5)
    optimizer.load_state_dict(copy.deepcopy(optimizer.state_dict()))
    take_steps(trainer, optimizer, 1)
    assert module["w"].tolist() == [1.75, 1.5]


@pytest.mark.xfail(reason="W20", strict=True, raises=pytest.fail.Exception)
@pytest.mark.parametrize("is_loaded", [False, True])
@pytest.mark.parametrize("earlier_step_count", [0, 4])
def test_a_copy_that_the_trainer_cannot_reach_is_refused(join_trainer, module, is_loaded, earlier_step_count):
    trainer, master = join_trainer(module, settings=SETTINGS), torch.ones(2)

    def train_master(step_count):
        for _ in range(step_count):
            master[0] += 0.125
            module.load_state_dict({"w": master}) if is_loaded else module["w"].data.copy_(master)
            trainer.step()

    train_master(earlier_step_count)
    with pytest.raises(pushsum.InvalidInputError, match="own copy of the weights"):
        add_remote_update(trainer, "remote")
        trainer.synchronize()
        train_master(8)
    assert trainer.synchronize()
    assert trainer.mixed_estimate.tensors["w"][1] == pytest.approx(6)


def test_a_moment_that_equals_the_weights_is_not_a_copy(join_trainer, module):
    trainer, optimizer = join_trainer(module), torch.optim.SGD(module.parameters(), lr=0, momentum=1)
    module["w"].grad = torch.ones(2)
    take_steps(trainer, optimizer, 1)
    add_remote_update(trainer, "remote")
    trainer.synchronize()
    take_steps(trainer, optimizer, 1)
    assert optimizer.state[module["w"]]["momentum_buffer"].tolist() == [2, 2]


def test_an_optimizer_that_gc_freeze_hides_is_reset(join_trainer, module):
    trainer, optimizer = join_trainer(module), torch.optim.SGD(module.parameters(), lr=1e9, momentum=0.9)
    gc.freeze()
    try:
        optimizer.step()
        assert not trainer.synchronize()
    finally:
        gc.unfreeze()
    assert not optimizer.state


@pytest.mark.parametrize(
    "name", ["optimizer.exp_avg_slow.w", "optimizer.b1", "optimizer.slow.b1", "optimizer.slow.sum.w"]
)
def test_other_state_that_resembles_a_copy_does_not_move(join_trainer, name):
    trainer = join_trainer(model := {"w": np.array(1.0), name: np.array(0.9)}, trainer_class=pushsum.Trainer)
    trainer.peer.submit_update({"w": np.array(5.0)}, update_id="remote")
    trainer.synchronize()
    assert model == {"w": 6, name: 0.9}


@pytest.mark.parametrize("is_torch", [False, True])
def test_ftrl_is_refused(join_trainer, module, is_torch):
    if is_torch:
        trainer, optimizer = join_trainer(module), torch.optim.SGD(module.parameters(), lr=1)
        optimizer.state[module["w"]] = {"z": -torch.ones(2), "n": torch.zeros(2)}
        optimizer.step()
    else:
        model = {"w": np.ones(2), "optimizer.z.w": -np.ones(2), "optimizer.n.w": np.zeros(2)}
        trainer = join_trainer(model, trainer_class=pushsum.Trainer)
    with pytest.raises(pushsum.InvalidInputError, match="FTRL"):
        trainer.synchronize()
    assert trainer.peer.get_status().update_count == 0


def test_a_copy_has_moved_before_a_wrapper_can_swap_it_with_the_weights(join_trainer, module):
    trainer, optimizer = join_trainer(module), MasterWeightSGD(module.parameters(), "z")
    take_steps(trainer, optimizer, 1)
    iterate = optimizer.state[module["w"]]["z"].add_(0.5)
    add_remote_update(trainer, "remote")
    trainer.synchronize()
    assert iterate.tolist() == [1.625, 6.5]


def test_the_origin_of_cocob_moves(join_trainer):
    model = {"w": np.ones(2), "optimizer.init_particles.w": np.zeros(2)}
    trainer = join_trainer(model, trainer_class=pushsum.Trainer)
    add_remote_update(trainer, "remote")
    trainer.synchronize()
    assert model["optimizer.init_particles.w"].tolist() == [0, 5]


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_copy_follows_a_load_if_the_optimizer_step_is_compiled(join_trainer, module, is_restored):
    trainer, optimizer = join_trainer(module, settings=SETTINGS), MasterWeightSGD(module.parameters(), "master")
    optimizer.step = torch.compile(optimizer.step, backend="eager")
    take_steps(trainer, optimizer, 4)
    saved_state = copy.deepcopy(optimizer.state_dict())
    add_remote_update(trainer, "remote")
    take_steps(trainer, optimizer, 4)
    if is_restored:
        optimizer.load_state_dict(saved_state)
    take_steps(trainer, optimizer, 4)
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx([2.5, 6])


@pytest.mark.xfail(reason="H80: the optimizer hook breaks the graph", strict=True, raises=RuntimeError)
def test_the_optimizer_of_the_trained_module_compiles_to_one_graph(join_trainer, module):
    trainer, optimizer = join_trainer(module, settings=SETTINGS), MasterWeightSGD(module.parameters(), "master")
    optimizer.step = torch.compile(optimizer.step, backend="eager", fullgraph=True)
    take_steps(trainer, optimizer, 1)


def test_the_optimizer_of_another_module_compiles_to_one_graph(join_trainer, module):
    class PlainSGD(torch.optim.Optimizer):
        @torch.no_grad()
        def step(self):
            other_module["w"].add_(1)

    other_module = copy.deepcopy(module)
    join_trainer(module)
    torch.compile(PlainSGD(other_module.parameters(), {}).step, backend="eager", fullgraph=True)()
    assert other_module["w"].tolist() == [2, 2]
    optimizer = PlainSGD(other_module.parameters(), {})

    def take_step():
        optimizer.step()

    torch.compile(take_step, backend="eager", fullgraph=True)()
    assert other_module["w"].tolist() == [3, 3]


@pytest.mark.parametrize("has_other_load", [False, True])
@pytest.mark.parametrize("is_exported", [False, True])
def test_a_restored_snapshot_leaves_the_copy_of_an_idle_optimizer_alone(
    join_trainer, module, is_exported, has_other_load
):
    trainer, optimizer = join_trainer(module, settings=SETTINGS), MasterWeightSGD(module.parameters(), "master")
    take_steps(trainer, optimizer, 4)
    snapshot = copy.deepcopy(module.state_dict()) if is_exported else {"w": module["w"].detach().clone()}
    expected = optimizer.state[module["w"]]["master"].tolist()
    module["w"].grad = torch.ones(2)
    for _ in range(3):
        torch.optim.SGD(module.parameters(), lr=1).step()
        if has_other_load:
            module.load_state_dict({"w": torch.full((2,), 9)})
        module.load_state_dict(snapshot)
        assert optimizer.state[module["w"]]["master"].tolist() == pytest.approx(expected)


@pytest.mark.parametrize("local_name", ["personal.scale", "scale"])
def test_the_copy_of_an_excluded_array_does_not_follow_a_shared_one(join_trainer, local_name):
    names = ["shared.scale", local_name]
    model = {f"{prefix}.{name}": np.ones(2) for prefix in ("params", "opt_state.z") for name in names}
    trainer = join_trainer(model, trainer_class=pushsum.Trainer, exclude=[f"params.{local_name}"])
    trainer.peer.submit_update({"params.shared.scale": np.full(2, 0.5)}, update_id="remote")
    trainer.synchronize()
    assert model["opt_state.z.shared.scale"] == pytest.approx([1.5, 1.5])
    assert model[f"opt_state.z.{local_name}"].tolist() == [1, 1]


@pytest.mark.parametrize("is_created_late", [False, True])
def test_a_copy_that_each_step_refreshes_before_the_hook_is_not_moved(join_trainer, module, is_created_late):
    class SAM(torch.optim.Optimizer):
        @torch.no_grad()
        def perturb_weights(self):
            self.state[module["w"]]["old_p"] = module["w"].clone()
            module["w"].add_(0.125)

        @torch.no_grad()
        def step(self):
            module["w"].copy_(self.state[module["w"]]["old_p"] - module["w"].grad)

    optimizer = None if is_created_late else SAM(module.parameters(), {})
    trainer = join_trainer(module, settings=SETTINGS)
    optimizer = optimizer or SAM(module.parameters(), {})
    for index in range(16):
        if index == 6:
            add_remote_update(trainer, "remote")
        optimizer.perturb_weights()
        take_steps(trainer, optimizer, 1)
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx([3, 6])


@pytest.mark.parametrize("is_load", [False, True])
def test_a_copy_moves_with_a_replacement(join_trainer, module, is_load):
    trainer, optimizer = join_trainer(module), MasterWeightSGD(module.parameters(), "z")
    take_steps(trainer, optimizer, 1)
    iterate = optimizer.state[module["w"]]["z"].add_(0.5)
    if is_load:
        module.load_state_dict({"w": torch.full((2,), 4)})
    else:
        with trainer.replace_weights():
            module["w"].data.fill_(4)
    assert iterate.tolist() == [4.5, 4.5]


def test_a_copy_follows_an_unreported_reversal_of_a_replacement(join_trainer, module):
    trainer, optimizer = join_trainer(module, settings=SETTINGS), MasterWeightSGD(module.parameters(), "master")
    take_steps(trainer, optimizer, 2)
    weights = module["w"].detach().clone()
    module.load_state_dict({"w": torch.full((2,), 4)})
    module["w"].data.copy_(weights)
    take_steps(trainer, optimizer, 2)
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx([1.5, 1])


def test_a_copy_stays_while_its_optimizer_is_in_evaluation_mode(join_trainer, module):
    trainer, optimizer = join_trainer(module), MasterWeightSGD(module.parameters(), "z")
    optimizer.train_mode = True
    take_steps(trainer, optimizer, 1)
    with trainer.replace_weights():
        optimizer.train_mode = False
        module["w"].data.add_(1)
    assert optimizer.state[module["w"]]["z"].tolist() == [1.125, 1]


def test_the_second_iterate_of_accsgd_moves(join_trainer, module):
    trainer, optimizer = join_trainer(module), MasterWeightSGD(module.parameters(), "momentum_buffer")
    optimizer.defaults |= {"kappa": 1000, "xi": 10}
    take_steps(trainer, optimizer, 1)
    add_remote_update(trainer, "remote")
    trainer.synchronize()
    assert optimizer.state[module["w"]]["momentum_buffer"].tolist() == [1.125, 6]


def test_a_nested_origin_moves_after_the_weights_have_left_it(join_trainer, module):
    trainer, optimizer = join_trainer(module), torch.optim.SGD(module.parameters(), lr=1)
    optimizer.step()
    optimizer.state["trac"] = {"step": 1, module["w"]: (origin := torch.ones(2))}
    trainer.step()
    take_steps(trainer, optimizer, 15)
    add_remote_update(trainer, "remote")
    trainer.synchronize()
    assert origin.tolist() == [1, 6]


def test_a_reset_keeps_the_entries_that_the_constructor_created(join_trainer, module):
    optimizer = MasterWeightSGD(module.parameters(), "master")
    entries = {"master": torch.ones(2), "squares": torch.full((2,), 0.5), "mask": torch.tensor([True, False]), "k": 0}
    optimizer.state[module["w"]] = entries
    trainer = join_trainer(module)
    entries |= {"k": 1, "later": torch.zeros(2)}
    entries["squares"].add_(1)
    module["w"].grad = torch.full((2,), 1e9)
    optimizer.step()
    assert not trainer.synchronize()
    values = {key: torch.as_tensor(each).tolist() for key, each in optimizer.state[module["w"]].items()}
    assert values == {"master": [1, 1], "squares": [0.5, 0.5], "mask": [True, False], "k": 0}


@pytest.mark.parametrize("location", ["group", "state"])
@pytest.mark.parametrize("is_refreshed", [False, True])
def test_the_target_of_a_penalty_is_never_written(join_trainer, module, location, is_refreshed):
    optimizer, target = torch.optim.SGD(module.parameters(), lr=1), torch.ones(2)
    if location == "group":
        optimizer.param_groups[0]["pretrain_params"] = [target]
    else:
        optimizer.state[module["w"]]["reference"] = target
    trainer = join_trainer(module, settings=SETTINGS)
    add_remote_update(trainer, "remote")
    take_steps(trainer, optimizer, 4)
    target += is_refreshed
    take_steps(trainer, optimizer, 4)
    assert target.tolist() == [1 + is_refreshed] * 2


def test_unknown_state_in_a_dict_moves_only_once_training_has_written_it(join_trainer):
    model = {"w": np.ones(2), "optimizer.target.w": np.ones(2), "optimizer.precise.w": np.ones(2)}
    trainer = join_trainer(model, trainer_class=pushsum.Trainer)
    add_remote_update(trainer, "remote")
    for _ in range(3):
        trainer.synchronize()
        model["optimizer.precise.w"] += [0.125, 0]
        model["w"][...] = model["optimizer.precise.w"]
        trainer.step()
    trainer.synchronize()
    assert model["optimizer.target.w"].tolist() == [1, 1]
    assert trainer.mixed_estimate.tensors["w"] == pytest.approx([1.375, 6])


def test_the_optimizer_of_an_excluded_parameter_is_neither_changed_nor_refused(join_trainer, module):
    module["head"] = nn.Parameter(torch.ones(2))
    optimizer = torch.optim.SGD(module.parameters(), lr=1)
    state = optimizer.state[module["head"]] = {"z": -torch.ones(2), "n": torch.ones(2)}
    trainer = join_trainer(module, exclude=["head"])
    take_steps(trainer, optimizer, 1)
    assert trainer.synchronize()
    assert state["z"].tolist() == [-1, -1]


def test_optimizer_state_may_have_any_type(join_trainer, module):
    optimizer = MasterWeightSGD(module.parameters(), "master")
    optimizer.defaults, optimizer.state[module["w"]] = None, {"history": np.ones(3)}
    trainer = join_trainer(module)
    take_steps(trainer, optimizer, 1)
    assert trainer.synchronize()


@pytest.mark.parametrize("is_torch", [False, True])
def test_unknown_state_that_a_step_refreshes_gets_a_load_once(join_trainer, module, is_torch):
    class RefreshingSGD(torch.optim.Optimizer):
        def step(self):
            model["optimizer.old.w"][...] = model["w"]

    model = {"w": module["w"].detach().numpy(), "optimizer.old.w": np.ones(2, np.float32)}
    optimizer = RefreshingSGD(module.parameters(), {})
    optimizer.state[module["w"]]["old"] = torch.from_numpy(model["optimizer.old.w"])
    trainer = join_trainer(module) if is_torch else join_trainer(model, trainer_class=pushsum.Trainer)
    add_remote_update(trainer, "remote")
    trainer.synchronize()
    take_steps(trainer, optimizer, 1)
    trainer.synchronize()
    assert model["optimizer.old.w"].tolist() == [1, 6]
