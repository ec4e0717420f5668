"""The comparison with peer engines, at a tiny size. A mock stands in for Trino's protocol."""

import json
import os
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import duckdb
import pytest

from shoal_check.compare import ExpectedResult
from shoal_peers.cases import Case, Query
from shoal_peers.comparison import CAPACITY, CPU, HALF_CAPACITY_P99, THROUGHPUT, TOUCHED, TPCH_MEAN
from shoal_peers.engine import WrongAnswerError
from shoal_peers.mixed import MEAN_RATIO
from shoal_peers.open_loop import search_downwards
from shoal_peers.results import Results

LAKE_ARGUMENTS = ["--shipments=2000", "--days=8", "--files-per-day=1"]


def run_comparison(output: Path, options: str, *lake_arguments: str) -> Results:
    command = [sys.executable, "-m", "shoal_peers", f"--output={output}", *options.split()]
    command += ["--runs=1", "--query-count=8", "--memory-gib=4", "--profile=instant"]
    subprocess.run([*command, "--", *LAKE_ARGUMENTS, *lake_arguments], check=True)
    return Results(output / "results.jsonl")


def test_commands_add_to_one_table(tmp_path):
    engines = ["duckdb-parquet", "duckdb-storage", "shoal", "shoal-small-cache", "shoal-no-cache"]
    results = run_comparison(tmp_path, f"--engines={','.join(engines)} --measures=cpu")
    assert all(results.get_median(CPU, engine) is not None for engine in engines)
    assert results.get_median(TOUCHED.format("dashboards"), "shoal") > 0

    results.add_value(CAPACITY.format("never-repeating"), "shoal-cold", 960)
    options = "--engines=shoal-cold --measures=half-capacity --step-seconds=3 --step-queries=8"
    assert run_comparison(tmp_path, options).get_median(HALF_CAPACITY_P99, "shoal-cold") > 0
    header = (tmp_path / "results.md").read_text().splitlines()[0]
    assert header == f"| Median (range) | {' | '.join(engines)} | shoal-cold |"


def test_mixed_panels_are_compared_by_throughput_and_by_template(tmp_path):
    panels = tmp_path / "one.toml"
    panels.write_text(
        """parameters.charge = { decimal = { min = 100, max = 9000 } }
        [[template]]
        name = "count"
        ranges = ["1d", "3d"]
        sql = "SELECT count(*) FROM freight.shipments WHERE freight_charge < {charge}"
        """
    )
    results = run_comparison(tmp_path, f"--engines=duckdb-storage --panels={panels}", "--mixed")
    for engine in ("duckdb-storage", "shoal"):
        assert results.get_median(f"one: {THROUGHPUT}", engine) > 0
    seconds = json.loads((tmp_path / "templates.jsonl").read_text())
    expected_ratio = seconds["shoal"]["count"] / seconds["duckdb-storage"]["count"]
    assert results.get_median(f"one: {MEAN_RATIO}", "duckdb-storage") == pytest.approx(
        expected_ratio
    )


def test_shoal_answers_tpch_on_the_generated_tables(tmp_path, pytestconfig):
    cache_directory = pytestconfig.cache.mkdir("tpch")
    options = f"--engines=shoal --measures=tpch --scale-factor=0.01 --tpch-cache={cache_directory}"
    assert run_comparison(tmp_path, options).get_median(TPCH_MEAN, "shoal") > 0


@pytest.mark.parametrize("rows", [[], [(2,)], [(1,), (1,)], [(1, 1)]])
def test_a_wrong_answer_is_an_error(rows):
    case = Case(Query("one", "SELECT 1", is_ordered=True), ExpectedResult(["integer"], [(1,)]))
    case.check_answer([(1,)])
    with pytest.raises(WrongAnswerError):
        case.check_answer(rows)


@pytest.mark.parametrize("capacity", [0, 9, 400, 850, 950, 1000])
def test_downward_search_finds_the_capacity(capacity):
    assert capacity / 1.1 <= search_downwards(1000, lambda rate: rate <= capacity) <= capacity


def create_trino_mock(lake_directory: Path) -> ThreadingHTTPServer:
    """Return a server that answers from DuckDB, in Trino's pages of one row each."""
    database = duckdb.connect()
    database.execute("CREATE SCHEMA freight")
    for table in (lake_directory / "freight").iterdir():
        source = f"read_parquet('{table}/**/*.parquet', hive_partitioning = false)"
        database.execute(f"CREATE TABLE freight.{table.name} AS FROM {source}")
    pages_by_path = {}

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            sql = self.rfile.read(int(self.headers["Content-Length"])).decode()
            if "DISTINCT" in sql:
                self.send_page({"error": {"errorName": "NOT_SUPPORTED", "message": "DISTINCT"}})
                return
            cursor = database.cursor().execute(sql)
            columns = [{"name": it[0], "type": str(it[1])} for it in cursor.description]
            page = {"columns": columns}
            for index, row in enumerate(reversed(cursor.fetchall())):
                path = f"/{hash(sql)}/{index}"
                pages_by_path[path] = page
                page = {"data": [row], "nextUri": f"http://{self.headers['Host']}{path}"}
            self.send_page(page)

        def do_GET(self):
            self.send_page(pages_by_path[self.path])

        def do_DELETE(self):
            self.send_page({})

        def send_page(self, page):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps({"id": "query", **page}, default=str).encode())

    class Server(ThreadingHTTPServer):
        request_queue_size = 256

    return Server(("127.0.0.1", 0), Handler)


def test_answers_in_trinos_protocol_are_recorded_and_checked(binary_directory, tmp_path):
    bench, lake, output = binary_directory / "shoal-bench", tmp_path / "lake", tmp_path / "run"
    subprocess.run([bench, "generate", "--lake", lake, *LAKE_ARGUMENTS], check=True)
    with create_trino_mock(lake) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        options = f"--url=http://127.0.0.1:{server.server_port} --pids={os.getpid()} --rate=960"
        options += " --analyst-rate=0 --warm-up=0s --duration=2s --commit-every=0s"
        command = [bench, "trino", "--lake", lake, "--output", output, *options.split()]
        subprocess.run(command, check=True)
        server.shutdown()
    subprocess.run([bench, "check", "--output", output, "--python", sys.executable], check=True)

    report = json.loads((output / "report.json").read_text())
    assert list(report["errors"]) == ["NOT_SUPPORTED"]
    assert report["answer_count"] == 7 * report["errors"]["NOT_SUPPORTED"]["count"]
