"""Replay of older disk formats, and their conversion to the current one. The store does all I/O."""
