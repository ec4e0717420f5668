"""Measures the CPU time of each template of the mixed benchmark, and checks its answers."""
