"""A swarm of real peer processes on one machine, with fault injection."""

from pushsum.cluster.cluster import Cluster

__all__ = ["Cluster"]
