"""The callbacks submit every optimizer step, however it is taken and however training ends, and nothing else."""

import copy
import signal

import numpy as np
import pytest

import pushsum
import tests.training.torch_support  # noqa: F401  It skips this module if torch is missing.
from tests.peer.support import wait_until
from tests.training.test_callbacks import (  # noqa: F401
    CountingModel,
    create_callback,
    framework,
    read_saved_value,
    train_model,
)
from tests.training.torch_support import torch

# ruff: noqa: F811

pytestmark = pytest.mark.filterwarnings("ignore")
only_lightning = pytest.mark.parametrize("framework", ["lightning"], indirect=True)


def fit_manually(callback, on_batch=lambda _: None, *, use_pl_optimizer=True, **arguments):
    """Train for 2 epochs of 8 batches, with an optimizer step in every second batch."""
    import lightning

    class Module(lightning.LightningModule):
        def training_step(self, batch, batch_index):
            optimizer = self.optimizers(use_pl_optimizer=use_pl_optimizer)
            self.manual_backward(self.network(batch)["loss"] / 2)
            if batch_index % 2:
                optimizer.step()
                optimizer.zero_grad()
            on_batch(batch_index)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), lr=1)

    module = Module()
    module.network, module.automatic_optimization = CountingModel(), False
    trainer = lightning.Trainer(
        max_epochs=2, callbacks=[callback], accelerator="cpu", logger=False, enable_checkpointing=False, **arguments
    )
    trainer.fit(module, torch.utils.data.DataLoader(torch.zeros(8)))
    return trainer


@only_lightning
def test_the_steps_of_an_unwrapped_optimizer_are_saved(create_callback, read_saved_value):
    fit_manually(callback := create_callback(), use_pl_optimizer=False)
    assert (callback.trainer.step_count, read_saved_value()) == pytest.approx((8, 8))


@only_lightning
@pytest.mark.parametrize("signal_index", [3, 4, 7])
def test_sigterm_saves_the_progress(create_callback, read_saved_value, signal_index):
    callback = create_callback()
    previous_handler = signal.signal(signal.SIGTERM, lambda *_: callback.trainer.interrupt())
    try:
        with pytest.raises(SystemExit):
            fit_manually(callback, lambda index: index == signal_index and signal.raise_signal(signal.SIGTERM))
    finally:
        signal.signal(signal.SIGTERM, previous_handler)
    assert read_saved_value() == pytest.approx((signal_index + 1) // 2)


@only_lightning
@pytest.mark.parametrize(("argument", "value"), [("min_epochs", 2), ("min_steps", 7)])
def test_an_interrupt_overrides_the_minimum_duration(create_callback, read_saved_value, argument, value):
    callback = create_callback()
    trainer = fit_manually(callback, lambda index: index == 3 and callback.trainer.interrupt(), **{argument: value})
    assert (read_saved_value(), getattr(trainer, argument)) == pytest.approx((2, value))


@pytest.mark.parametrize("is_loaded", [False, True])
def test_statistics_that_a_callback_restores_are_not_submitted(framework, create_callback, train_model, is_loaded):
    package, model, callback = pytest.importorskip(framework), CountingModel(), create_callback()
    model.register_buffer("running_mean", torch.zeros(1))
    saved_state = copy.deepcopy({"running_mean": model.running_mean})

    def restore_statistics(*_, **__):
        callback.trainer.peer.submit_update({"value": np.zeros(1), "running_mean": np.full(1, 5.0)}, update_id="remote")
        callback.trainer.synchronize()
        model.load_state_dict(saved_state, strict=False) if is_loaded else model.running_mean.zero_()

    restorer = package.Callback() if framework == "lightning" else package.TrainerCallback()
    setattr(restorer, "on_train_epoch_end" if framework == "lightning" else "on_epoch_end", restore_statistics)
    train_model(model, callback, 7, other_callbacks=[restorer])
    assert callback.trainer.mixed_estimate.tensors == pytest.approx({"value": 7, "running_mean": 5})


def test_steps_in_the_backward_pass_are_saved(create_callback, train_model, read_saved_value):
    model = CountingModel()
    optimizer = torch.optim.SGD(model.parameters(), lr=1)

    def step_optimizer(_):
        optimizer.step()
        optimizer.zero_grad()

    model.value.register_post_accumulate_grad_hook(step_optimizer)
    train_model(model, create_callback(settings=pushsum.TrainerSettings()), 7)
    assert read_saved_value() == pytest.approx(7)


def test_a_schema_change_closes_the_peer(swarm, join_trainer, create_callback, train_model):
    seed, model = join_trainer(CountingModel()), CountingModel()
    callback = create_callback(seeds=[seed.peer.address])
    generation = pushsum.sign_generation(swarm.directory, {"value": np.zeros(2, np.float32)})

    def change_schema(*_):
        peers = seed.peer, callback.trainer.peer
        for peer in peers:
            peer.install_generation(generation, allow_schema_change=True)
        wait_until(lambda: all(peer.get_status().is_current and peer.get_status().connection_count for peer in peers))
        callback.trainer.synchronize()

    model.register_forward_pre_hook(change_schema)
    with pytest.raises(pushsum.GenerationMismatchError), callback:
        train_model(model, callback, 1)
    with pytest.raises(pushsum.PeerUnavailableError):
        callback.trainer.peer.get_status()


@only_lightning
@pytest.mark.parametrize("is_module_hook", [False, True])
def test_a_swap_for_the_validation_after_a_late_stop_is_not_submitted(
    create_callback, read_saved_value, is_module_hook
):
    """Lightning's timer sets `should_stop` after all other callbacks have seen the batch."""
    import lightning

    class Module(lightning.LightningModule):
        def training_step(self, batch, batch_index):
            return self.network(batch)["loss"]

        def validation_step(self, batch, batch_index):
            pass

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), lr=1)

    module, swapper, stopper = Module(), lightning.Callback(), lightning.Callback()
    module.network, loader = CountingModel(), torch.utils.data.DataLoader(torch.zeros(8))
    target, hook_name = (module, "on_validation_model_eval") if is_module_hook else (swapper, "on_validation_start")
    setattr(target, hook_name, lambda *_: module.network.value.data.sub_(0.5))
    swapper.on_validation_end = lambda *_: module.network.value.data.add_(0.5)
    stopper.on_train_batch_end = lambda trainer, *_: setattr(trainer, "should_stop", trainer.global_step == 3)
    options = {"accelerator": "cpu", "logger": False, "enable_checkpointing": False, "num_sanity_val_steps": 0}
    callbacks = [swapper, create_callback(), stopper]
    lightning.Trainer(max_epochs=1, callbacks=callbacks, **options).fit(module, loader, loader)
    assert read_saved_value() == pytest.approx(3)
