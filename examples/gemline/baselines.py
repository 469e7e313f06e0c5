"""Central FedAvg and training alone, for the authors and the duration of a swarm run."""

import multiprocessing
import pickle
from collections import Counter, defaultdict

import numpy as np
import torch

# Inherited by forked workers, so that the dataset is not pickled for every call.
_task = None


def train_interval(tensors, author, progress, optimizer_state):
    model = _task.create_model(tensors)
    for _ in _task.iterate_steps(model, author, progress, np.random.default_rng(), optimizer_state):
        pass
    return _task.trainer_class.get_shared_tensors(model)


def sum_weighted_models(tensors, participants, progress):
    """Return the weighted sum of the participants' float16 deltas, and their new optimizer states by author."""
    total = {name: np.zeros_like(values) for name, values in tensors.items()}
    new_states = {}
    for weight, author, pickled_state in participants:
        # Sent as bytes, because multiprocessing would put each torch tensor in its own shared memory segment.
        optimizer_state = pickle.loads(pickled_state) if pickled_state else {}
        for name, values in train_interval(tensors, author, progress, optimizer_state).items():
            total[name] += weight * round_to_float16(values - tensors[name])
        new_states[author] = pickle.dumps(optimizer_state)
    return total, new_states


def round_to_float16(values):
    return torch.from_numpy(values).half().float().numpy()


def train_alone(author, interval_count):
    tensors, optimizer_state = _task.initial_tensors, {}
    for index in range(interval_count):
        tensors = train_interval(tensors, author, index / interval_count, optimizer_state)
    return _task.compute_loss(tensors)


def create_pool(task, job_count):
    global _task
    _task = task
    return multiprocessing.get_context("fork").Pool(job_count)


def plan_rounds(intervals, author_count, slow_authors, round_count):
    """Return the authors of each FedAvg round: every fast one, and each slow one as often as it trained in the swarm.

    That favors FedAvg, which loses no update to churn or to a late publish.
    """
    rounds = [[author for author in range(author_count) if author not in slow_authors] for _ in range(round_count)]
    rng = np.random.default_rng(0)
    for author, count in Counter(author for _, author in intervals if author in slow_authors).items():
        for position in (np.arange(min(count, round_count)) + rng.random()) / min(count, round_count):
            rounds[int(position * round_count)].append(author)
    return rounds


def run_fedavg(pool, job_count, rounds, sample_count):
    """Return (uploaded bytes, loss) samples. The server waits for everyone, and weights by data size."""
    tensors = _task.initial_tensors
    model_size_bytes = sum(2 * values.size for values in tensors.values())
    samples, uploaded_bytes, optimizer_states = [], 0, defaultdict(bytes)
    sample_indexes = np.linspace(-1, len(rounds) - 1, sample_count + 1).round()
    for index, authors in enumerate(rounds):
        if authors:
            sizes = np.array([len(_task.dataset.training_sets[author]) for author in authors])
            states = [optimizer_states[author] for author in authors]
            participants = list(zip((sizes / sizes.sum()).tolist(), authors, states, strict=True))
            jobs = [(tensors, participants[job::job_count], index / len(rounds)) for job in range(job_count)]
            for total, new_states in pool.starmap(sum_weighted_models, jobs):
                tensors = {name: values + total[name] for name, values in tensors.items()}
                optimizer_states.update(new_states)
            uploaded_bytes += len(authors) * model_size_bytes
        if index in sample_indexes:
            samples.append((uploaded_bytes, _task.compute_loss(tensors)))
    return samples


def run_alone(pool, rounds, max_author_count=32):
    interval_counts = Counter(author for authors in rounds for author in authors)
    return pool.starmap(train_alone, sorted(interval_counts.items())[:max_author_count], chunksize=1)
