"""Runs one machine's nodes, and injects faults into them on a seeded schedule.

It needs only the standard library and accepts no connection or command. Started again after a
power loss, it appends to its fault log.
"""

import argparse
import signal
import threading
import time
from concurrent.futures import FIRST_EXCEPTION, ThreadPoolExecutor, wait
from contextlib import closing, suppress
from pathlib import Path
from random import Random

from shoal_faults.node_faults import NODE_FAULTS, fail_node
from shoal_faults.processes import Cluster, NodeOptions
from shoal_faults.record import Recorder, read_record

FAULT_LOG_FILE = "faults.jsonl"
#: Between machines, peers connect without a proxy.
HOST_FAULTS = {kind: profile for kind, profile in NODE_FAULTS.items() if kind != "peer_partition"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m shoal_faults.host", description=__doc__)
    add = parser.add_argument
    add("--binaries", type=Path, required=True, help="the directory that has shoal")
    add("--store", required=True, metavar="HOST:PORT", help="the address of shoal-store")
    add("--advertise", required=True, metavar="HOST", help="this machine's name")
    add("--config", type=Path, required=True, help="the users and the peer secret")
    add("--output", type=Path, required=True, help="for the fault log and the nodes' logs")
    add("--cache-dir", type=Path, required=True, help="for the nodes' cache directories")
    add("--nodes", type=int, default=2, help="single-threaded nodes")
    add("--first-port", type=int, default=7000, help="PostgreSQL, HTTP, Flight, peer, and so on")
    add("--seed", type=int, default=1, help="the seed of the faults, with --advertise")
    add("--mean-gap", type=float, default=18, help="seconds between two faults of one node")
    add("--until", type=float, default=0, metavar="UNIX_TIME", help="no faults from then on")
    return parser.parse_args()


def inject_faults(
    cluster: Cluster,
    recorder: Recorder,
    stop: threading.Event,
    slot_index: int,
    mean_gap_seconds: float,
    random: Random,
) -> None:
    weights = [profile.round_count for profile in HOST_FAULTS.values()]
    while not stop.wait(random.expovariate(1 / mean_gap_seconds)):
        [(kind, profile)] = random.choices(list(HOST_FAULTS.items()), weights)
        duration, mode = random.choice(profile.durations_seconds), profile.draw_mode(random)
        fail_node(cluster, recorder, stop, cluster.nodes[slot_index], kind, duration, mode)


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    options = NodeOptions(
        program=arguments.binaries / "shoal",
        store_address=arguments.store,
        cache_directory=arguments.cache_dir,
        log_directory=arguments.output / "node-logs",
        advertise_host=arguments.advertise,
        first_port=arguments.first_port,
        config_path=arguments.config,
    )
    arguments.output.mkdir(parents=True, exist_ok=True)
    log_path = arguments.output / FAULT_LOG_FILE
    # Each restart has a schedule of its own.
    start_count = len(read_record(log_path).node_starts) if log_path.exists() else 0
    seed = f"{arguments.seed} {arguments.advertise} {start_count}"
    stop = threading.Event()
    with (
        closing(Recorder(log_path)) as recorder,
        closing(Cluster(options, recorder)) as cluster,
        ThreadPoolExecutor(arguments.nodes) as pool,
    ):
        cluster.start_nodes(arguments.nodes)
        gap = arguments.mean_gap
        futures = [
            pool.submit(inject_faults, cluster, recorder, stop, i, gap, Random(f"{seed} {i}"))
            for i in range(arguments.nodes)
        ]
        try:
            wait(futures, max(0, arguments.until - time.time()), FIRST_EXCEPTION)
        finally:
            stop.set()
        for future in futures:
            future.result()
        with suppress(KeyboardInterrupt):
            threading.Event().wait()


if __name__ == "__main__":
    main()
