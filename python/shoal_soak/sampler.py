"""Measures this machine's nodes and directories from outside, through /proc and the file system."""

import os
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

MEBIBYTE = 1 << 20
STAT_BLOCK_BYTES = 512
#: It is kept for days, so it has a series of its own, apart from the rest of the ledger.
QUERY_LOG = "query_log"


def measure_nodes() -> dict[str, float]:
    """Return the resident size and the descriptor count of each `shoal node` process."""
    values: dict[str, float] = {}
    for directory in Path("/proc").glob("[0-9]*"):
        # A process may exit at any time.
        with suppress(OSError):
            program, *arguments = (directory / "cmdline").read_bytes().split(b"\0")
            if program.endswith(b"shoal") and arguments[:1] == [b"node"]:
                page_count = int((directory / "statm").read_text().split()[1])
                name = f"process {directory.name}"
                values[f"{name}: descriptors"] = len(list((directory / "fd").iterdir()))
                values[f"{name}: resident MiB"] = page_count * os.sysconf("SC_PAGESIZE") / MEBIBYTE
    return values


def measure_directories(directories: Iterable[Path]) -> dict[str, float]:
    """Return the file count and the allocated size of each directory. Cache files are sparse."""
    file_counts: Counter[str] = Counter()
    byte_counts: Counter[str] = Counter()
    for directory in directories:
        for parent, _, file_names in os.walk(directory):
            name = QUERY_LOG if QUERY_LOG in Path(parent).parts else str(directory)
            for file_name in file_names:
                with suppress(FileNotFoundError):
                    byte_counts[name] += Path(parent, file_name).stat().st_blocks * STAT_BLOCK_BYTES
                    file_counts[name] += 1
    sizes = {f"{name}: MiB": count / MEBIBYTE for name, count in byte_counts.items()}
    return sizes | {f"{name}: files": count for name, count in file_counts.items()}
