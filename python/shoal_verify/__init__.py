"""Runs suites of queries with known answers in each mode in which Shoal can execute them."""

from shoal_verify.cases import Case
from shoal_verify.modes import MODES, Mode, Target, start_target

__all__ = ["MODES", "Case", "Mode", "Target", "start_target"]
