"""Time, connections, routes and membership: how a peer finds and reaches others."""
