"""The import path of `pushsum.testing.simulator.convergence` in version 0.1."""
