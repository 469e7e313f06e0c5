"""Idempotent calls between peers, with resumable payloads. It does no I/O and reads no real clock."""
