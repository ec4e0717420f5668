"""The states in which a restarted node finds its cache directory."""

import os
import shutil
from contextlib import suppress
from pathlib import Path
from random import Random

DISK_STATES = ["old", "empty", "corrupt", "full"]
BLOCK_BYTES = 4096
#: For each file. It bounds the time of a restart.
MAX_DAMAGED_BYTES = 2000
#: Under this prefix every write to a file fails. Unlike a small file system, it needs no privilege.
FULL_DISK_PREFIX = ["sh", "-c", 'trap "" XFSZ; ulimit -f 0; exec "$@"', "sh"]


def prepare_disk(directory: Path, state: str, random: Random) -> list[str]:
    """Put `directory` in `state`, and return the prefix of the node's command."""
    directory.mkdir(parents=True, exist_ok=True)
    if state == "empty":
        for path in directory.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
    elif state == "corrupt":
        corrupt_files(directory, random)
    return FULL_DISK_PREFIX if state == "full" else []


def corrupt_files(directory: Path, random: Random) -> None:
    for path in filter(Path.is_file, sorted(directory.rglob("*"))):
        # A running node deletes its oldest files.
        with suppress(FileNotFoundError):
            _corrupt_file(path, random)


def _corrupt_file(path: Path, random: Random) -> None:
    """Truncate the file, or invert one byte in every fourth block, which spares most headers."""
    with path.open("r+b", buffering=0) as file:
        blocks = _list_written_blocks(file.fileno())
        if blocks and random.random() < 0.25:
            file.truncate(random.choice(random.choice(blocks)))
            return
        for block in random.sample(
            blocks, min(len(blocks) // 4 + len(blocks[:1]), MAX_DAMAGED_BYTES)
        ):
            offset = random.choice(block)
            file.seek(offset)
            value = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([value ^ 0xFF]))


def _list_written_blocks(descriptor: int) -> list[range]:
    """Cache files are sparse, and damage to a hole would test nothing."""
    blocks, end = [], 0
    # The search fails after the last data.
    with suppress(OSError):
        while True:
            start = os.lseek(descriptor, end, os.SEEK_DATA)
            end = os.lseek(descriptor, start, os.SEEK_HOLE)
            blocks += [range(i, min(i + BLOCK_BYTES, end)) for i in range(start, end, BLOCK_BYTES)]
    return blocks
