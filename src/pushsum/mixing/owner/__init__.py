"""A stripe owner's side of a group: batches, gossip and publishes."""
