"""pgjdbc reports the same metadata and rows as it does for PostgreSQL."""

import os
import shutil
import subprocess
from pathlib import Path

import pytest
from psycopg.conninfo import conninfo_to_dict

from .tables import SHIPMENT_COUNT

DRIVER_PATH = Path(os.environ.get("PGJDBC_JAR", "/usr/share/java/postgresql.jar"))
URL_FORMAT = "jdbc:postgresql://{host}:{port}/{dbname}?user={user}&password={password}"


def run_client(dsn: str) -> list[str]:
    url = URL_FORMAT.format_map({"password": "", **conninfo_to_dict(dsn)})
    command = ["java", "-Dfile.encoding=UTF-8", "-Duser.timezone=Europe/Oslo", "-cp", DRIVER_PATH]
    command += [Path(__file__).with_name("JdbcClient.java"), url]
    return subprocess.check_output(command, encoding="utf-8", timeout=300).splitlines()


@pytest.mark.skipif(
    not (shutil.which("javac") and DRIVER_PATH.exists()), reason="needs a JDK and PGJDBC_JAR"
)
def test_output_equals_that_for_postgresql(cluster, postgres_dsn):
    lines = run_client(cluster.get_dsn())
    assert lines == run_client(postgres_dsn)
    assert "columns [shipments, weight, 2, numeric, 9, 2, 1, 3]" in lines
    assert lines[-1] == f"fetched [{SHIPMENT_COUNT - 1}]"
