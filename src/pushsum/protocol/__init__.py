"""The pure protocol core: events in, effects out, no I/O."""
