"""Fault scenarios on real processes, and the checker that holds their history against the promises.

`definition` and `schedule` turn a TOML file into timed actions. `runner` and `session` perform them and write a
`history`. `summary` reduces one machine's history, and `checker` judges the summaries of all machines.
"""
