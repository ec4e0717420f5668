"""The states in which a restarted node finds its cache directory."""

import shutil
from pathlib import Path
from random import Random

DISK_STATES = ["old", "empty", "corrupt", "full"]
BLOCK_BYTES = 4096
#: Larger files get fewer damaged bytes per block, which bounds the time of a restart.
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
        for path in filter(Path.is_file, sorted(directory.rglob("*"))):
            _corrupt_file(path, random)
    return FULL_DISK_PREFIX if state == "full" else []


def _corrupt_file(path: Path, random: Random) -> None:
    """Truncate the file, or invert single bytes, which leaves most headers intact."""
    size = path.stat().st_size
    if size == 0:
        return
    with path.open("r+b") as file:
        if random.random() < 0.25:
            file.truncate(random.randrange(size))
            return
        for offset in random.sample(range(size), min(size // BLOCK_BYTES + 1, MAX_DAMAGED_BYTES)):
            file.seek(offset)
            value = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([value ^ 0xFF]))
