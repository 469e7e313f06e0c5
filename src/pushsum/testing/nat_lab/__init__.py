"""Peers behind real Linux NAT, in unprivileged network namespaces with no link to the outside."""
