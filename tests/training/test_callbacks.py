"""The framework callbacks, on a model whose only parameter grows by exactly 1 with each optimizer step."""

import contextlib
from types import SimpleNamespace

import pytest

import pushsum
from tests.training.torch_support import nn, torch

pytestmark = pytest.mark.filterwarnings("ignore")

DATASET = [{"labels": 1.0}] * 8


class CountingModel(nn.Module):
    def __init__(self, failing_value=None):
        super().__init__()
        self.value = nn.Parameter(torch.zeros(1))
        self.failing_value = failing_value

    def forward(self, labels):
        if self.value.item() == self.failing_value:
            raise RuntimeError("injected failure")
        return {"loss": -self.value.sum()}


def train_with_transformers(model, callback, directory, step_count, other_callbacks=(), **arguments):
    import transformers

    defaults = {"optim": "sgd", "learning_rate": 1, "lr_scheduler_type": "constant", "max_grad_norm": 0}
    defaults |= {"per_device_train_batch_size": 1, "gradient_accumulation_steps": 2, "use_cpu": True}
    defaults |= {"save_steps": 2, "report_to": "none", "disable_tqdm": True}
    arguments = transformers.TrainingArguments(directory, max_steps=step_count, **defaults | arguments)
    checkpoint = directory / "checkpoint-2"
    trainer = transformers.Trainer(
        model, arguments, train_dataset=DATASET, eval_dataset=DATASET, callbacks=[*other_callbacks, callback]
    )
    trainer.train(str(checkpoint) if checkpoint.exists() else None)


def train_with_lightning(model, callback, directory, step_count, other_callbacks=(), **arguments):
    import lightning

    class Module(lightning.LightningModule):
        def training_step(self, batch):
            return self.network(**batch)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), lr=1)

    module = Module()
    module.network = model
    saver = lightning.pytorch.callbacks.ModelCheckpoint(directory, "{step}", every_n_train_steps=2, save_top_k=-1)
    checkpoint = directory / "step=2.ckpt"
    trainer = lightning.Trainer(
        max_steps=step_count,
        accumulate_grad_batches=2,
        callbacks=[*other_callbacks, callback, saver],
        accelerator="cpu",
        logger=False,
        **arguments,
    )
    trainer.fit(module, torch.utils.data.DataLoader(DATASET), ckpt_path=checkpoint if checkpoint.exists() else None)


@pytest.fixture(params=["transformers", "lightning"])
def framework(request):
    pytest.importorskip(request.param)
    return request.param


@pytest.fixture
def create_callback(framework, tmp_path, credentials_path):
    settings = pushsum.TrainerSettings(steps_per_update=3, min_update_interval_rounds=0)
    defaults = {"credentials": credentials_path, "weight": 1, "listen": None, "settings": settings}
    if framework == "lightning":
        defaults["submodule"] = "network"
    callback_class = getattr(pushsum, f"{framework.capitalize()}Callback")
    return lambda **arguments: callback_class(tmp_path / "peer", **defaults | arguments)


@pytest.fixture
def train_model(framework, tmp_path):
    train = train_with_lightning if framework == "lightning" else train_with_transformers
    return lambda model, callback, step_count, **arguments: train(
        model, callback, tmp_path / "output", step_count, **arguments
    )


@pytest.fixture
def read_saved_value(tmp_path, credentials_path):
    """Return a function that reopens the callback's data directory, which fails unless its peer is closed."""

    def read_value():
        with pushsum.Peer(tmp_path / "peer", credentials=credentials_path, listen=None) as peer:
            return peer.get_estimate().tensors["value"].item()

    return read_value


def test_training_stops_once_the_trainer_is_interrupted(create_callback, train_model, read_saved_value, monkeypatch):
    monkeypatch.setattr(pushsum.TorchTrainer, "is_interrupted", property(lambda trainer: trainer.step_count >= 2))
    train_model(CountingModel(), create_callback(), 7)
    assert read_saved_value() == pytest.approx(2)


def test_each_optimizer_step_is_counted_and_saved(create_callback, train_model, read_saved_value):
    callback = create_callback()
    train_model(CountingModel(), callback, 7)
    assert callback.trainer.step_count == 7
    assert read_saved_value() == pytest.approx(7)


def test_resuming_an_older_checkpoint_undoes_no_progress(create_callback, train_model, read_saved_value):
    train_model(CountingModel(), create_callback(), 7)
    # Resumes at step 2, so it takes 2 more.
    train_model(CountingModel(), create_callback(), 4)
    assert read_saved_value() == pytest.approx(9)


def test_an_exception_closes_the_peer_at_its_last_update(framework, create_callback, train_model, read_saved_value):
    callback = create_callback()
    context = callback if framework == "transformers" else contextlib.nullcontext()
    with pytest.raises(RuntimeError, match="injected failure"), context:
        train_model(CountingModel(failing_value=5), callback, 7)
    assert read_saved_value() == pytest.approx(3)


def test_the_callback_joins_a_swarm_of_plain_modules(join_trainer, create_callback, train_model):
    seed_model, model = CountingModel(), CountingModel()
    nn.init.constant_(seed_model.value, 100)
    seed = join_trainer(seed_model)
    train_model(
        model, create_callback(seeds=[seed.peer.address], settings=pushsum.TrainerSettings(mix_timeout_rounds=1000)), 7
    )
    assert model.value.item() > 100.5
    assert seed.peer.get_estimate().tensors["value"].item() > 100.5


@pytest.mark.parametrize("framework", ["transformers"], indirect=True)
def test_loading_the_best_checkpoint_is_not_submitted(create_callback, train_model, read_saved_value):
    model = CountingModel()
    arguments = {"eval_strategy": "steps", "eval_steps": 2, "metric_for_best_model": "loss", "greater_is_better": True}
    train_model(model, create_callback(), 7, load_best_model_at_end=True, **arguments)
    assert (model.value.item(), read_saved_value()) == pytest.approx((2, 7))


@pytest.mark.parametrize("is_each_epoch", [False, True])
def test_weights_that_an_earlier_callback_replaces_are_kept_but_not_submitted(
    framework, create_callback, train_model, read_saved_value, is_each_epoch
):
    package, model = pytest.importorskip(framework), CountingModel()
    replacer = package.Callback() if framework == "lightning" else package.TrainerCallback()

    def replace_weights(*_, **__):
        model.value.data += 100

    epoch_hook = "on_train_epoch_end" if framework == "lightning" else "on_epoch_end"
    setattr(replacer, epoch_hook if is_each_epoch else "on_train_end", replace_weights)
    train_model(model, create_callback(), 7, other_callbacks=[replacer])
    assert (model.value.item(), read_saved_value()) == pytest.approx((107, 7))


@pytest.mark.parametrize("framework", ["lightning"], indirect=True)
def test_a_moving_average_is_not_submitted(create_callback, train_model, read_saved_value):
    from lightning.pytorch.callbacks import EMAWeightAveraging

    train_model(model := CountingModel(), create_callback(), 7, other_callbacks=[EMAWeightAveraging(decay=1.0)])
    assert (model.value.item(), read_saved_value()) == pytest.approx((1, 7))


@pytest.mark.parametrize("framework", ["lightning"], indirect=True)
def test_the_statistics_epoch_of_stochastic_weight_averaging_is_not_submitted(create_callback, tmp_path):
    from lightning.pytorch.callbacks import Callback, StochasticWeightAveraging

    def train_with_averaging(callback):
        model = CountingModel()
        model.norm = nn.BatchNorm1d(1, affine=False)
        model.register_forward_hook(lambda module, _, output: output | {"norm": module.norm(torch.ones(2, 1))})
        averaging = StochasticWeightAveraging(1.0, swa_epoch_start=1, device="cpu")
        train_with_lightning(model, callback, tmp_path / type(callback).__name__, -1, [averaging], max_epochs=2)
        return model.state_dict()

    callback = create_callback()
    torch.testing.assert_close(train_with_averaging(callback), train_with_averaging(Callback()))
    tensors = callback.trainer.mixed_estimate.tensors
    assert (tensors["value"].item(), tensors["norm.running_mean"].item()) == pytest.approx((8, 1 - 0.9**16))


def test_an_unknown_submodule_is_refused(create_callback, train_model):
    callback = create_callback(submodule="absent")
    with pytest.raises(pushsum.InvalidInputError, match="submodule 'absent'"):
        train_model(CountingModel(), callback, 1)
    with pytest.raises(pushsum.PeerStateError, match="until training starts"):
        callback.trainer.step()


def test_several_processes_are_refused(framework, create_callback):
    callback, distributed_run = create_callback(), SimpleNamespace(world_size=2)
    with pytest.raises(pushsum.InvalidInputError, match="world_size must be 1, got 2"):
        if framework == "lightning":
            callback.on_train_start(distributed_run, CountingModel())
        else:
            callback.on_train_begin(distributed_run, None, None, model=CountingModel())
