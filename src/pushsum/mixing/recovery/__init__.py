"""Recovering what the sums of a lost owner held. `sum_recovery.py` explains the protocol."""
