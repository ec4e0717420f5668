"""One run: rounds of writes under faults, then the reads of all tables."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from pathlib import Path
from random import Random

import psycopg

from shoal_faults.endpoint import Endpoint
from shoal_faults.processes import LEDGER_URL, Store, get_object_path
from shoal_faults.record import RECORD_FILE, Recorder
from shoal_faults.run import RECOVERY_TIMEOUT_SECONDS
from shoal_faults.tasks import wait_until
from shoal_faults.writes.catalogs import Catalogs
from shoal_faults.writes.clients import connect_postgres
from shoal_faults.writes.faults import Injector
from shoal_faults.writes.nodes import NodeFactory
from shoal_faults.writes.record import FAULT_KINDS, Round, TableRead, save_rounds
from shoal_faults.writes.workload import generate_writes

#: A round whose fault affected no request is followed by another of its kind, up to this many.
MAX_ATTEMPT_COUNT = 3


def record_run(binary_directory: Path, directory: Path, seed: int, duration_seconds: float) -> None:
    """Run a round of each kind of fault, and further cycles until `duration_seconds` has passed."""
    with ExitStack() as stack:
        recorder = stack.enter_context(closing(Recorder(directory / RECORD_FILE)))
        store = stack.enter_context(closing(Store(binary_directory, directory, seed)))
        catalogs = stack.enter_context(Catalogs())
        catalogs.start_servers(directory)
        factory = NodeFactory(binary_directory / "shoal", directory, store, catalogs, recorder)
        factory.write_config(has_grants=True)
        driver = factory.start_node(stack, "driver", "--workload-classes=analyst")
        front = factory.start_node(stack, "front", "--workload-classes=dashboard")
        for node in (driver, front):
            node.wait_for_metric("shoal_cluster_members", 2)

        rounds = _run_rounds(Injector(factory, driver, front), Random(seed), duration_seconds)
        active_directory = get_object_path(directory, f"{LEDGER_URL}/active")
        wait_until(lambda: not any(active_directory.glob("*")), RECOVERY_TIMEOUT_SECONDS)
        with ThreadPoolExecutor(4) as pool:
            for record in rounds:
                tables = {it.write.table: it.write.catalog for it in record.outcomes}
                reads = pool.map(lambda table: _read_table(driver.node, table), tables)
                record.reads += [catalogs.read_table(tables[table], table) for table in tables]
                record.reads += reads
        save_rounds(directory, rounds)


def _run_rounds(injector: Injector, random: Random, duration_seconds: float) -> list[Round]:
    """After the first cycle, half of the rounds have repeated requests beside their own fault."""
    rounds: list[Round] = []
    deadline = time.monotonic() + duration_seconds
    while not rounds or time.monotonic() < deadline:
        repeat_probability = 0.5 if rounds else 0
        for fault in random.sample(FAULT_KINDS, len(FAULT_KINDS)):
            for _ in range(MAX_ATTEMPT_COUNT):
                has_repeats = fault == "repeated_requests" or random.random() < repeat_probability
                index, record = len(rounds), Round(fault, has_repeats)
                injector.factory.catalogs.create_tables(f"round_{index}")
                injector.run_round(index, record, generate_writes(index, fault, random))
                rounds.append(record)
                if record.has_taken_effect():
                    break
    return rounds


def _read_table(node: Endpoint, table: str) -> TableRead:
    try:
        with connect_postgres(node) as connection:
            rows = connection.execute(f"SELECT id, amount FROM {table}".encode()).fetchall()
    except psycopg.errors.UndefinedTable:
        return TableRead(table, "shoal", None)
    except psycopg.Error as error:
        return TableRead(table, "shoal", None, str(error))
    return TableRead(table, "shoal", [list(row) for row in rows])
