"""The two models of the comparison, behind one interface."""

import model as gemline
import numpy as np
import torch

import pushsum
from pushsum.training import corpus, next_word


class GemlineTask:
    """The 5M-parameter PyTorch model on real text."""

    trainer_class = pushsum.TorchTrainer
    steps_per_update = 200

    def __init__(self, peer_count, seed):
        torch.set_num_threads(1)
        # Lets oneDNN multiply in bfloat16 on CPUs that support it, which halves the time of a step.
        torch.set_float32_matmul_precision("medium")
        torch.manual_seed(seed)
        self.dataset = gemline.load_dataset(peer_count)
        self.initial_tensors = self.trainer_class.get_shared_tensors(gemline.NextWordModel())

    def create_model(self, tensors):
        with torch.device("meta"):
            model = gemline.NextWordModel()
        model.load_state_dict({name: torch.tensor(values) for name, values in tensors.items()}, assign=True)
        return model

    def iterate_steps(self, model, author, progress, rng):
        """Train for one update, yielding after each step."""
        optimizer = gemline.create_optimizer(model, next_word.schedule_learning_rate(gemline.LEARNING_RATE, progress))
        for batch in rng.choice(self.dataset.training_sets[author], (self.steps_per_update, gemline.BATCH_SIZE)):
            optimizer.zero_grad()
            model.compute_loss(batch).backward()
            optimizer.step()
            yield

    def compute_loss(self, tensors):
        model = self.create_model(tensors)
        batches = np.array_split(self.dataset.held_out, 64)
        with torch.no_grad():
            return float(np.average([model.compute_loss(batch) for batch in batches], weights=list(map(len, batches))))


class SmallTask:
    """The demo's NumPy model on synthetic text that differs a lot from peer to peer."""

    trainer_class = pushsum.Trainer
    steps_per_update = 30
    _VOCABULARY_SIZE = 256
    _BATCH_SIZE = 32
    _LEARNING_RATE = 4.0

    def __init__(self, peer_count, seed):
        sequences = corpus.generate_sequences(peer_count, self._VOCABULARY_SIZE, seed)
        self.dataset = corpus.split_dataset(sequences, next_word.CONTEXT_LENGTH, max_held_out_count=4096)
        self.initial_tensors = next_word.create_model(self._VOCABULARY_SIZE, seed)

    def create_model(self, tensors):
        return {name: values.copy() for name, values in tensors.items()}

    def iterate_steps(self, model, author, progress, rng):
        learning_rate = next_word.schedule_learning_rate(self._LEARNING_RATE, progress)
        for batch in rng.choice(self.dataset.training_sets[author], (self.steps_per_update, self._BATCH_SIZE)):
            next_word.train_batch(model, batch, learning_rate)
            yield

    def compute_loss(self, tensors):
        return next_word.compute_loss(tensors, self.dataset.held_out)


TASKS = {"gemline": GemlineTask, "small": SmallTask}
