import time

import numpy as np
import pytest

import pushsum

torch = pytest.importorskip("torch")
torch.set_num_threads(1)

LISTEN = "127.0.0.1:0"


class AwkwardModel(torch.nn.Module):
    """Tied weights, a frozen layer, BatchNorm, a 0-d parameter, an integer buffer and an infinite mask."""

    def __init__(self):
        super().__init__()
        self.embedding = torch.nn.Embedding(10, 4)
        self.frozen = torch.nn.Linear(4, 4).requires_grad_(False)
        self.norm = torch.nn.BatchNorm1d(4)
        self.output = torch.nn.Linear(4, 10, bias=False)
        self.output.weight = self.embedding.weight
        self.temperature = torch.nn.Parameter(torch.tensor(1.0))
        self.register_buffer("positions", torch.arange(3) + 2**40)
        self.register_buffer("mask", torch.tensor([0.0, -torch.inf]))

    def forward(self, tokens):
        return self.output(self.norm(self.frozen(self.embedding(tokens)))) * self.temperature


def join_swarm(directory, swarm, model, **arguments):
    return pushsum.TorchTrainer.join(
        directory, model, credentials=swarm.enroll_device(), weight=1.0, listen=LISTEN, **arguments
    )


def train_model(trainer, model, step_count):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.05)
    for _ in range(step_count):
        tokens = torch.randint(10, (16,))
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(tokens).float(), tokens).backward()
        optimizer.step()
        trainer.step()


def test_only_trainable_floating_point_tensors_are_shared():
    shared = pushsum.TorchTrainer.get_shared_tensors(AwkwardModel().bfloat16())
    names = {"embedding.weight", "norm.weight", "norm.bias", "norm.running_mean", "norm.running_var", "temperature"}
    assert shared.keys() == names
    assert {values.dtype for values in shared.values()} == {np.dtype(np.float32)}


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16, torch.float32, torch.float64])
def test_two_peers_train_a_real_state_dict(tmp_path, swarm, dtype):
    torch.manual_seed(0)
    models = [AwkwardModel().to(dtype), AwkwardModel().to(dtype)]
    models[1].frozen.load_state_dict(models[0].frozen.state_dict())
    before = {name: tensor.clone() for name, tensor in models[1].state_dict().items()}
    parameter_ids = list(map(id, models[1].parameters()))
    settings = pushsum.TrainerSettings(steps_per_update=4)
    with (
        join_swarm(tmp_path / "a", swarm, models[0], settings=settings) as first,
        join_swarm(tmp_path / "b", swarm, models[1], settings=settings, seeds=[first.peer.address]) as second,
    ):
        adopted_embedding = models[1].embedding.weight.clone()
        torch.testing.assert_close(adopted_embedding, models[0].embedding.weight)
        train_model(first, models[0], 8)
        train_model(second, models[1], 12)
        deadline = time.monotonic() + 60
        while not torch.allclose(models[0].embedding.weight, models[1].embedding.weight, rtol=1e-2, atol=1e-3):
            assert time.monotonic() < deadline
            first.synchronize()
            second.synchronize()
    after = models[1].state_dict()
    assert all((after[name].shape, after[name].dtype) == (old.shape, old.dtype) for name, old in before.items())
    assert all(torch.equal(after[name], before[name]) for name in ("frozen.weight", "positions", "mask"))
    assert after["norm.num_batches_tracked"] == 12
    assert not torch.equal(after["embedding.weight"], adopted_embedding)
    assert models[1].output.weight is models[1].embedding.weight
    assert list(map(id, models[1].parameters())) == parameter_ids
    assert models[1].eval()(torch.arange(10)).isfinite().all()


def test_steps_below_the_bfloat16_spacing_accumulate_in_the_peer(tmp_path, swarm):
    model = torch.nn.Linear(1, 1, bias=False).bfloat16()
    torch.nn.init.ones_(model.weight)
    with join_swarm(tmp_path, swarm, model) as trainer:
        for index in range(16):
            # Another peer's contribution: an eighth of the spacing at 1.
            trainer.peer.submit_update({"weight": np.full((1, 1), 2.0**-10)}, update_id=str(index))
            trainer.synchronize()
    assert model.weight.item() == 1 + 2**-6


def test_batch_norm_stays_finite_when_the_estimated_variance_is_negative(tmp_path, swarm):
    model = torch.nn.BatchNorm1d(2)
    with join_swarm(tmp_path, swarm, model) as trainer:
        delta = {name: np.zeros(2) for name in trainer.get_shared_tensors(model)}
        trainer.peer.submit_update(delta | {"running_var": np.array([-3.0, 1.0])}, update_id="noise")
        trainer.synchronize()
        assert model.running_var.tolist() == [1, 2]
        assert model.eval()(torch.ones(3, 2)).isfinite().all()
        trainer.synchronize()
        assert trainer.peer.get_estimate().tensors["running_var"].tolist() == [1, 2]


def test_a_peer_that_joined_with_the_whole_state_dict_works(tmp_path, credentials_path):
    model = AwkwardModel()
    del model.mask
    tensors = {name: tensor.numpy() for name, tensor in model.state_dict().items()}
    with pushsum.Peer(tmp_path, credentials=credentials_path, model=tensors, weight=1.0, listen=LISTEN) as peer:
        with pushsum.TorchTrainer(peer, model) as trainer:
            train_model(trainer, model, 3)
        estimate = peer.get_estimate().tensors
    for name in ("embedding.weight", "output.weight", "frozen.weight"):
        np.testing.assert_allclose(estimate[name], model.state_dict()[name], atol=1e-6)
    assert model.norm.num_batches_tracked == 3


def test_each_front_end_refuses_the_others_model():
    with pytest.raises(pushsum.InvalidInputError, match="TorchTrainer"):
        pushsum.Trainer.get_shared_tensors(AwkwardModel())
    with pytest.raises(pushsum.InvalidInputError, match=r"torch\.nn\.Module"):
        pushsum.TorchTrainer.get_shared_tensors({"w": np.ones(1)})
