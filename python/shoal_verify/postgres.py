"""A real PostgreSQL server, which decides the expected results of the sqllogictest files.

`python -m shoal_verify.postgres FILE...` rewrites the results of each file's `query` records, and
then checks all its records. `initdb` and `postgres` come from PATH.
"""

import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import psycopg

from shoal_check.cluster import START_TIMEOUT_SECONDS, find_free_address
from shoal_verify import logic
from shoal_verify.cases import check_case, connect


@contextmanager
def run_postgres() -> Iterator[str]:
    """Yield the DSN of a server that has the tables of `tables.sql`."""
    # PostgreSQL does not run as root.
    user = "nobody" if os.geteuid() == 0 else None
    with TemporaryDirectory(prefix="shoal-postgres-") as directory:
        if user:
            shutil.chown(directory, user)
        locale = [
            "--locale-provider=builtin",
            "--builtin-locale=PG_UNICODE_FAST",
            "--encoding=UTF8",
        ]
        command = ["initdb", "--no-sync", "--username=analyst", *locale, directory]
        command += ["--auth-local=trust", "--auth-host=scram-sha-256"]
        subprocess.run(command, user=user, cwd=directory, check=True, stdout=subprocess.DEVNULL)
        host, port = find_free_address().split(":")
        command = ["postgres", "-D", directory, "-k", directory, "-h", host, "-p", port]
        command += ["--TimeZone=UTC", "--log_min_messages=panic"]
        with subprocess.Popen(command, user=user, cwd=directory) as server:
            try:
                dsn = f"host={directory} port={port} user=analyst dbname=postgres"
                _create_tables(dsn)
                yield dsn
            finally:
                server.send_signal(signal.SIGINT)


def _create_tables(dsn: str) -> None:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while psycopg.pq.PGconn.ping(dsn.encode()) != psycopg.pq.Ping.OK:
        if time.monotonic() > deadline:
            raise TimeoutError(f"PostgreSQL is not ready after {START_TIMEOUT_SECONDS} s")
        time.sleep(0.05)
    with connect(dsn, (f"SET search_path = {logic.NAMESPACE}",)) as connection:
        connection.execute(f"CREATE SCHEMA {logic.NAMESPACE}; {logic.TABLES_SCRIPT.read_text()}")


def fetch_result(dsn: str, record: logic.Record) -> tuple[int, list[str]]:
    """Return the number of columns and the lines of the result of `record`."""
    with connect(dsn, record.settings) as connection:
        result = connection.execute(record.sql).pgresult
    assert result is not None
    return result.nfields, logic.format_rows(record, result)


def main() -> int:
    paths = [Path(name) for name in sys.argv[1:]] or logic.list_files(includes_extensions=False)
    with run_postgres() as dsn:
        for path in paths:
            logic.record_results(path, partial(fetch_result, dsn))
        outcomes = [(case, check_case(dsn, case)) for case in logic.list_cases(paths)]
    failures = [f"{case.name}: {failure}" for case, failure in outcomes if failure]
    print(*failures, f"{len(outcomes) - len(failures)} of {len(outcomes)} records agree", sep="\n")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
