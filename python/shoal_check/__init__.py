"""Checks recorded answers against DuckDB, on the snapshots that each query pinned.

The package shares no code with the engine and reads no Iceberg metadata: the files and the
lifetime of each snapshot come from the lake's commit log.
"""

from shoal_check.check import Mismatch, Summary, check_record

__all__ = ["Mismatch", "Summary", "check_record"]
