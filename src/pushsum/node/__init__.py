"""One peer as a pure state machine: its interface, life cycle, handover and dispatch."""
