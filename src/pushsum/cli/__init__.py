"""The `pushsum` command. Each subcommand is the `command` attribute of the module with its name."""
