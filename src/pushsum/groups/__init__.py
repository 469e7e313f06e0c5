"""Mixing in persistent groups: configuration, upload, gossip and publish. No I/O."""
