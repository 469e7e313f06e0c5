"""Saved state, the records that change it, and the audit. No I/O."""
