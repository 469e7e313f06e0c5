"""Workloads and measurements behind `pushsum bench`."""
