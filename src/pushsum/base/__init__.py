"""Utilities and constants that every other package may import."""
