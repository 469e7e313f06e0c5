"""Lossy coding of training steps: which rows a block has, and the rotated integers that stand for them."""
