"""psql: its backslash commands print what they print for PostgreSQL, and Ctrl-C cancels."""

import re
import signal
import subprocess

import pytest
import requests

from .tables import ENDLESS_QUERY

PSQL = ["psql", "--no-psqlrc", "--no-align", "--set=ON_ERROR_STOP=1"]


def run_psql(dsn: str, command: str) -> str:
    arguments = [*PSQL, dsn, "-c", "SET search_path = freight", "-c", command]
    result = subprocess.run(arguments, capture_output=True, text=True, timeout=120)
    return result.stdout.removeprefix("SET\n") + result.stderr


@pytest.mark.parametrize(
    "command",
    [
        r"\d",
        r"\dt",
        r"\dt (billing|freight).*",
        r"\d shipments",
        r'\d "Route Plans"',
        r"\d billing.sam*",
        r"\d missing",
        r"\dn (billing|freight)",
        r"\dn+ billing",
        r"\di",
        r"\dv",
        r"\dm",
        r"\ds",
        r"\df",
        r"\dp shipments",
        r"\dT",
    ],
)
def test_output_equals_that_for_postgresql(cluster, postgres_dsn, command):
    expected = run_psql(postgres_dsn, command).replace("|analyst", "|shoal")
    assert run_psql(cluster.get_dsn(), command) == expected


@pytest.mark.parametrize(
    ("command", "expected_line"),
    [
        (r"\l", "shoal|shoal|UTF8|libc|C|C|||"),
        (r"\dn", "billing|shoal"),
        (r"\du", "analyst|"),
        (r"\dt+", "freight|shipments|table|shoal|permanent|||"),
        (r"\d+ shipments", "weight|numeric(9,2)||||plain|||"),
        (r"\d pg_namespace", "nspacl|text[]|||"),
    ],
)
def test_output_has_line(cluster, command, expected_line):
    assert expected_line in run_psql(cluster.get_dsn(), command).splitlines()


def test_interrupt_cancels_the_query(cluster):
    command = [*PSQL, cluster.get_dsn(), "-c", ENDLESS_QUERY]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        query_id = re.search(r"query_id=(\S+)", process.stderr.readline())[1]
        process.send_signal(signal.SIGINT)
        assert "canceling statement" in process.stderr.read()
    status = requests.get(f"{cluster.get_http_url(1)}/v1/queries/{query_id}", timeout=60).json()
    assert status["state"] == "cancelled"
