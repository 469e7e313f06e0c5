"""Training on top of a peer: the trainer, its NumPy and PyTorch front ends, and a small next-word model."""
