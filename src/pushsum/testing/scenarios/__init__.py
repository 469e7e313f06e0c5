"""Scenarios on real processes: `definition` and `schedule` turn a file into timed actions, which `runner` performs."""
