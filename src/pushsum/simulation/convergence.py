"""Re-exports the names that version 0.1 documented under this path."""

from pushsum.testing.simulator.convergence import ConvergenceConfig, ConvergenceResult, simulate_convergence

__all__ = ["ConvergenceConfig", "ConvergenceResult", "simulate_convergence"]
