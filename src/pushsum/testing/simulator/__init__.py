"""Deterministic simulation of a swarm: the production core and store on a simulated network and disk."""
