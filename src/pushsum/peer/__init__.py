"""The runtime that joins the protocol, storage and network into a running peer."""
