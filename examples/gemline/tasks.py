"""The models of the comparison, behind one interface. All train on the same real text.

Each learning rate was chosen for FedAvg, not for the swarm; journal/trainer.md has the search.
"""

import model as gemline
import numpy as np
import torch

import pushsum
from pushsum.training import next_word

BATCH_SIZE = gemline.BATCH_SIZE


class GemlineTask:
    """The 5M-parameter PyTorch model, with SGD."""

    trainer_class = pushsum.TorchTrainer
    model_class = gemline.NextWordModel
    steps_per_update = 200
    learning_rate = gemline.LEARNING_RATE
    batch_size = BATCH_SIZE
    context_length = gemline.CONTEXT_LENGTH
    vocabulary_size = gemline.INPUT_VOCABULARY_SIZE
    scored_example_count = 16_384

    def __init__(self, peer_count, seed, split):
        torch.set_num_threads(1)
        # Lets oneDNN multiply in bfloat16 on CPUs that support it, which halves the time of a step.
        torch.set_float32_matmul_precision("medium")
        torch.manual_seed(seed)
        self.dataset = gemline.load_dataset(peer_count, split, self.context_length, self.vocabulary_size)
        self.initial_tensors = self.trainer_class.get_shared_tensors(self.model_class())
        # The first step imports modules for seconds, so take it before the workers fork.
        next(self.iterate_steps(self.create_model(self.initial_tensors), 0, 0.0, np.random.default_rng(0), {}))

    def create_model(self, tensors):
        with torch.device("meta"):
            model = self.model_class()
        model.load_state_dict({name: torch.tensor(values) for name, values in tensors.items()}, assign=True)
        return model

    def create_optimizer(self, model, learning_rate):
        return gemline.create_optimizer(model, learning_rate)

    def iterate_steps(self, model, author, progress, rng, optimizer_state):
        """Train for one update, yielding after each step. The author keeps `optimizer_state` between updates."""
        optimizer = self.create_optimizer(model, next_word.schedule_learning_rate(self.learning_rate, progress))
        for name, parameter in model.named_parameters():
            optimizer.state[parameter] = optimizer_state.setdefault(name, {})
        for batch in rng.choice(self.dataset.training_sets[author], (self.steps_per_update, self.batch_size)):
            optimizer.zero_grad()
            model.compute_loss(batch).backward()
            optimizer.step()
            yield

    def compute_loss(self, tensors):
        model = self.create_model(tensors)
        batches = np.array_split(self.dataset.held_out[: self.scored_example_count], 64)
        with torch.no_grad():
            return float(np.average([model.compute_loss(batch) for batch in batches], weights=list(map(len, batches))))


class LstmModel(torch.nn.Module):
    """A 165k-parameter language model."""

    VOCABULARY_SIZE = 1024
    WIDTH = 64

    def __init__(self):
        super().__init__()
        self.embedding = torch.nn.Embedding(self.VOCABULARY_SIZE, self.WIDTH)
        self.lstm = torch.nn.LSTM(self.WIDTH, self.WIDTH, batch_first=True)
        self.output = torch.nn.Linear(self.WIDTH, self.VOCABULARY_SIZE)

    def compute_loss(self, examples):
        tokens = torch.from_numpy(examples.astype(np.int64))
        logits = self.output(self.lstm(self.embedding(tokens[:, :-1]))[0])
        return torch.nn.functional.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten())


class LstmTask(GemlineTask):
    """An LSTM with AdamW, whose state stays on each phone."""

    model_class = LstmModel
    steps_per_update = 20
    learning_rate = 0.04
    batch_size = 8
    context_length = 12
    vocabulary_size = LstmModel.VOCABULARY_SIZE
    scored_example_count = 2048

    def create_optimizer(self, model, learning_rate):
        return torch.optim.AdamW(model.parameters(), learning_rate, fused=True)


class TransformerModel(torch.nn.Module):
    """A dense language model with 5.0M parameters and tied embeddings."""

    VOCABULARY_SIZE = 4096
    WIDTH = 256
    LENGTH = 32

    def __init__(self):
        super().__init__()
        self.table = torch.nn.Parameter(0.02 * torch.randn(self.VOCABULARY_SIZE, self.WIDTH))
        self.positions = torch.nn.Parameter(0.02 * torch.randn(self.LENGTH, self.WIDTH))
        options = {"dropout": 0, "activation": "gelu", "batch_first": True, "norm_first": True, "bias": False}
        self.layers = torch.nn.ModuleList(
            torch.nn.TransformerEncoderLayer(self.WIDTH, 4, 1024, **options) for _ in range(5)
        )

    def compute_loss(self, examples):
        tokens = torch.from_numpy(examples.astype(np.int64))
        state = self.table[tokens[:, :-1]] + self.positions
        mask = torch.nn.Transformer.generate_square_subsequent_mask(self.LENGTH)
        for layer in self.layers:
            state = layer(state, mask, is_causal=True)
        logits = torch.nn.functional.layer_norm(state, (self.WIDTH,)) @ self.table.T
        return torch.nn.functional.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten())


class TransformerTask(LstmTask):
    """Every step changes every value. Its learning rate was not tuned."""

    model_class = TransformerModel
    steps_per_update = 8
    learning_rate = 1e-3
    batch_size = 4
    context_length = TransformerModel.LENGTH
    vocabulary_size = TransformerModel.VOCABULARY_SIZE
    scored_example_count = 256


class SmallTask:
    """The demo's NumPy model with 50k parameters, with SGD."""

    trainer_class = pushsum.Trainer
    steps_per_update = 30
    learning_rate = 6.0
    vocabulary_size = 1024

    def __init__(self, peer_count, seed, split):
        self.dataset = gemline.load_dataset(peer_count, split, next_word.CONTEXT_LENGTH, self.vocabulary_size)
        self.initial_tensors = next_word.create_model(self.vocabulary_size, seed)

    def create_model(self, tensors):
        return {name: values.copy() for name, values in tensors.items()}

    def iterate_steps(self, model, author, progress, rng, optimizer_state):
        learning_rate = next_word.schedule_learning_rate(self.learning_rate, progress)
        for batch in rng.choice(self.dataset.training_sets[author], (self.steps_per_update, BATCH_SIZE)):
            next_word.train_batch(model, batch, learning_rate)
            yield

    def compute_loss(self, tensors):
        return float(
            np.mean([next_word.compute_loss(tensors, each) for each in np.array_split(self.dataset.held_out, 64)])
        )


TASKS = {"gemline": GemlineTask, "lstm": LstmTask, "transformer": TransformerTask, "small": SmallTask}
