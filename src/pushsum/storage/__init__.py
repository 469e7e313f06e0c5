"""Durable state of one peer: a snapshot followed by a log of records, and archive blobs."""
