"""The oracle for runs on real processes.

A run writes a `history`. `summary` reduces one machine's history, and `checker` judges the summaries of all machines.
"""
