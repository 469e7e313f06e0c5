"""Forming groups, and moving weight inside them."""
