"""Run the target benchmark's dashboards on three nodes, alone and beside CREATE TABLE AS in turn.

Prints a JSON line for each window. Binaries come from SHOAL_BIN_DIR.
"""

import argparse
import json
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import asdict, dataclass
from pathlib import Path
from urllib.request import urlopen

from shoal_check.cluster import get_binary_directory
from shoal_writes import tables
from shoal_writes.latency import compute_latency

NODE_COUNT = 3
# Followed by the node's index.
PG_ADDRESS_PREFIX = "127.0.0.1:2801"
HTTP_ADDRESS_PREFIX = "127.0.0.1:2802"
CPU_METRIC = "process_cpu_seconds_total"


@dataclass(frozen=True)
class Window:
    """A measured interval from the Unix time `start`, with the durations of its writes."""

    name: str
    start: float
    seconds: float
    node_cores: float
    write_seconds: list[float]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m shoal_writes", description=__doc__)
    parser.add_argument("--lake", type=Path, required=True, help="of shoal-bench generate --mixed")
    parser.add_argument("--output", type=Path, default=Path("target/bench/writes"))
    parser.add_argument("--pairs", type=int, default=3, help="pairs of windows")
    parser.add_argument("--window-seconds", type=int, default=60)
    parser.add_argument("bench_arguments", nargs="*", help="more options of shoal-bench run")
    return parser.parse_args()


def get_window_offset(arguments: argparse.Namespace, pair_index: int) -> int:
    """Return the seconds from the start of the load to the first window of a pair.

    The warm-up takes two windows, and a third follows each pair, for the checksum. With windows of
    60 s, each has one commit to the dimensions, and whole partitions are compacted between pairs.
    """
    return int(arguments.window_seconds) * (2 + 3 * pair_index)


def create_bench_command(arguments: argparse.Namespace) -> list[str]:
    binaries = get_binary_directory()
    warm_up_seconds = get_window_offset(arguments, 0)
    duration_seconds = get_window_offset(arguments, arguments.pairs) - warm_up_seconds
    return [
        *(str(binaries / "shoal-bench"), "run", f"--shoal={binaries / 'shoal'}"),
        *(f"--python={sys.executable}", f"--output={arguments.output}"),
        *("--mixed", f"--lake={arguments.lake}", f"--nodes={NODE_COUNT}"),
        *("--workload=full", "--analyst-rate=0", "--ramp-up"),
        *(f"--warm-up={warm_up_seconds}s", f"--duration={duration_seconds}s"),
        *arguments.bench_arguments,
        *("--", "--allow-writes", tables.CATALOG_ARGUMENT),
        f"--pg-listen={PG_ADDRESS_PREFIX}{{index}}",
        f"--http-listen={HTTP_ADDRESS_PREFIX}{{index}}",
    ]


def measure_cpu_seconds() -> float:
    """Return the CPU time of all nodes."""
    total = 0.0
    for index in range(NODE_COUNT):
        with urlopen(f"http://{HTTP_ADDRESS_PREFIX}{index}/metrics", timeout=30) as response:
            lines = response.read().decode().splitlines()
        total += next(float(line.split()[1]) for line in lines if line.startswith(CPU_METRIC))
    return total


def sleep_until(deadline: float) -> None:
    time.sleep(max(0, deadline - time.time()))


def run_pair(arguments: argparse.Namespace, source: tables.Source, index: int) -> Iterator[Window]:
    """Wait for one window, then write copies in succession until a second one has ended."""
    seconds = arguments.window_seconds
    start, baseline = time.time(), measure_cpu_seconds()
    sleep_until(start + seconds)
    yield Window("alone", start, seconds, (measure_cpu_seconds() - baseline) / seconds, [])

    dsn = f"postgresql://analyst@{PG_ADDRESS_PREFIX}{index % NODE_COUNT}/shoal"
    start, baseline = time.time(), measure_cpu_seconds()
    write_seconds: list[float] = []
    while True:
        name = f"copy_{index}_{len(write_seconds)}"
        copy = tables.write_copy(dsn, name, source, arguments.output / "stand-in")
        write_seconds.append(copy.seconds)
        cores = (measure_cpu_seconds() - baseline) / (time.time() - start)
        if index == 0 and len(write_seconds) == 1:
            yield Window("first write", start, copy.seconds, cores, [copy.seconds])
        if time.time() >= start + seconds:
            break
        copy.delete_files()
    if (checksum := tables.compute_checksum(copy.files)) != source.checksum:
        raise RuntimeError(f"{name} has the checksum {checksum}, expected {source.checksum}")
    copy.delete_files()
    yield Window("beside writes", start, seconds, cores, write_seconds)


def measure_windows(arguments: argparse.Namespace) -> int:
    source = tables.read_source(arguments.lake)
    print(source, file=sys.stderr)
    windows: list[Window] = []
    command = create_bench_command(arguments)
    with subprocess.Popen(command, stdout=sys.stderr, stderr=subprocess.PIPE, text=True) as bench:
        assert bench.stderr
        try:
            for line in bench.stderr:
                sys.stderr.write(line)
                if line.startswith("Warming up"):
                    break
            else:
                raise RuntimeError(f"shoal-bench exited with status {bench.wait()} at start-up")
            load_start = time.time()
            for index in range(arguments.pairs):
                sleep_until(load_start + get_window_offset(arguments, index))
                for window in run_pair(arguments, source, index):
                    print(window, file=sys.stderr)
                    windows.append(window)
            sys.stderr.writelines(bench.stderr)
        except BaseException:
            bench.terminate()
            raise
    with (arguments.output / "requests.jsonl").open() as lines:
        requests = [json.loads(line) | {"rows": []} for line in lines]
    for window in windows:
        latency = compute_latency(requests, window.start, window.seconds)
        print(json.dumps(asdict(window) | asdict(latency)))
    return bench.returncode


if __name__ == "__main__":
    sys.exit(measure_windows(parse_arguments()))
