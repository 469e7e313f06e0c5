"""Mutual TLS transport, framing and credentials."""
