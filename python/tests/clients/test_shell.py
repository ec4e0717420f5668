"""`shoal sql` against a cluster, with real and injected node failures."""

import json
import os
import pty
import re
import select
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import requests

TIMEOUT_SECONDS = 60
DIGITS = "WITH d(n) AS (VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9))"
ENDLESS_QUERY = (
    f"{DIGITS}, k AS (SELECT a.n + b.n + c.n AS n FROM d a, d b, d c)"
    " SELECT sum(a.n * b.n * c.n * e.n) FROM k a, k b, k c, k e"
)


@pytest.fixture(scope="module")
def cluster(start_cluster, tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("warehouse").as_uri()) as cluster:
        yield cluster


@pytest.fixture
def run_shell(binary_directory, cluster):
    def run(*arguments: str, url: str | None = None, **options) -> subprocess.CompletedProcess:
        command = [binary_directory / "shoal", "sql", "--url", url or cluster.get_http_url()]
        return subprocess.run(
            [*command, *arguments],
            capture_output=True,
            text=True,
            timeout=TIMEOUT_SECONDS,
            **options,
        )

    return run


@contextmanager
def start_truncating_proxy(node_url: str, truncated_method: str) -> Iterator[tuple[str, list]]:
    """Yield the URL and the accepted query IDs of a proxy that truncates one method's replies."""
    query_ids = []

    class Handler(BaseHTTPRequestHandler):
        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            url = node_url + self.path
            reply = requests.request(self.command, url, data=body, headers=dict(self.headers))
            if self.command == "POST":
                query_ids.append(reply.json()["query_id"])
            self.send_response(reply.status_code)
            self.send_header("Content-Length", str(len(reply.content)))
            self.end_headers()
            is_truncated = self.command == truncated_method
            self.wfile.write(reply.content[:-2] if is_truncated else reply.content)

        do_GET = do_POST = forward_request

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", query_ids
        finally:
            server.shutdown()


def read_until(terminal: int, pattern: str) -> re.Match:
    output = b""
    while not (match := re.search(pattern, output.decode(errors="replace"))):
        assert select.select([terminal], [], [], TIMEOUT_SECONDS)[0], output
        output += os.read(terminal, 1)
    return match


def test_formats_keep_every_digit_and_distinguish_null(run_shell):
    sql = "SELECT 9007199254740993 AS id, 'a,b' || chr(27) AS name, NULL::text AS note"

    assert run_shell("-c", sql).stdout.splitlines() == [
        "+------------------+-----------+------+",
        "|               id | name      | note |",
        "+=====================================+",
        r"| 9007199254740993 | a,b\u{1b} | NULL |",
        "+------------------+-----------+------+",
        "(1 row)",
    ]
    csv = run_shell("-c", sql, "--format", "csv").stdout
    assert csv == 'id,name,note\n9007199254740993,"a,b\x1b",\n'
    document = json.loads(run_shell("-c", sql, "--format", "json").stdout)
    assert document["rows"] == [[9007199254740993, "a,b\x1b", None]]


def test_error_escapes_the_control_characters_of_a_value(run_shell):
    message = run_shell("-c", "SELECT ('a' || chr(27))::int").stderr
    assert r"a\u{1b}" in message and "\x1b" not in message


def test_script_carries_settings_and_splits_outside_strings(run_shell):
    script = """
        SET TIME ZONE 'Asia/Tokyo'; -- a comment;
        SHOW TimeZone;
        SELECT 'a;
b' AS text;
        RESET TimeZone; SELECT current_user AS name, current_setting('TimeZone') AS zone"""

    result = run_shell("--format", "csv", "--user", "maria", input=script)

    assert (result.returncode, result.stderr) == (0, "")
    assert result.stdout == 'TimeZone\nAsia/Tokyo\ntext\n"a;\nb"\nname,zone\nmaria,UTC\n'


@pytest.mark.parametrize(
    ("sql", "expected"),
    [("SELECT 1 / 0", "22012"), ("SELECT * FROM a.b", "42P01"), ("SET nothing = 1", "nothing")],
)
def test_script_stops_at_the_first_error(run_shell, sql, expected):
    result = run_shell("--format", "csv", input=f"SELECT 1 AS a;\n{sql};\nSELECT 2;\n")

    assert (result.returncode, result.stdout) == (1, "a\n1\n")
    assert expected in result.stderr


def test_script_may_start_with_a_byte_order_mark(run_shell):
    result = run_shell("--format", "csv", input="\ufeffSELECT 1 AS a;")

    assert (result.returncode, result.stdout) == (0, "a\n1\n")


def test_syntax_error_names_its_line_in_the_script(run_shell):
    result = run_shell(input="SELECT\n1;\nSELECT 2,\n  3 4;\n")

    assert "Line: 4, Column: 5" in result.stderr


def test_explain_prints_the_plan_and_analyze_also_the_profile(run_shell):
    plan = run_shell("-c", "EXPLAIN SELECT 1 / 0 + random()")
    profile = run_shell("-c", "EXPLAIN ANALYZE SELECT 6 * 7")

    assert (plan.returncode, profile.returncode) == (0, 0), plan.stderr + profile.stderr
    assert plan.stdout.startswith("Stage 0: ")
    assert re.search(r"succeeded after .*: 1 row.*\nCritical path:\n", profile.stdout)


def test_lost_reply_to_a_submission_does_not_run_the_query_twice(run_shell, cluster):
    with (
        start_truncating_proxy(cluster.get_http_url(0), "POST") as (first_url, first_ids),
        start_truncating_proxy(cluster.get_http_url(1), "NONE") as (second_url, second_ids),
    ):
        result = run_shell("--format=csv", "-c", "SELECT 7 AS n", url=f"{first_url},{second_url}")

    assert (result.returncode, result.stdout) == (0, "n\n7\n")
    assert len(first_ids) == 1
    assert second_ids == first_ids


def test_truncated_result_is_fetched_again_and_never_printed(run_shell, cluster):
    arguments = ["--format=csv", "-c", "SELECT 12345 AS n"]
    with start_truncating_proxy(cluster.get_http_url(0), "GET") as (url, query_ids):
        recovered = run_shell(*arguments, url=f"{url},{cluster.get_http_url(1)}")
        failed = run_shell(*arguments, url=url)

    assert (recovered.returncode, recovered.stdout) == (0, "n\n12345\n")
    assert (failed.returncode, failed.stdout) == (1, "")
    assert query_ids[-1] in failed.stderr


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_dead_or_paused_node_is_skipped(run_shell, start_cluster, tmp_path, fault):
    with start_cluster(tmp_path.as_uri(), node_count=2) as cluster:
        urls = f"{cluster.get_http_url(0)},{cluster.get_http_url(1)}"
        os.kill(cluster.nodes[0]["pid"], fault)
        result = run_shell("--format=csv", "-c", "SELECT 7 AS n", url=urls)
        if fault == signal.SIGSTOP:
            os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)

    assert (result.returncode, result.stdout) == (0, "n\n7\n")
    assert f"retrying at {cluster.get_http_url(1)}" in result.stderr


def test_terminal_shows_progress_cancels_and_saves_history(binary_directory, cluster, tmp_path):
    terminal, child_terminal = pty.openpty()
    process = subprocess.Popen(
        [binary_directory / "shoal", "sql", "--url", cluster.get_http_url()],
        stdin=child_terminal,
        stdout=child_terminal,
        stderr=child_terminal,
        env={"HOME": str(tmp_path), "TERM": "xterm"},
        start_new_session=True,
    )
    os.close(child_terminal)
    try:
        read_until(terminal, "shoal> ")
        os.write(terminal, f"{ENDLESS_QUERY};\r".encode())
        query_id = read_until(terminal, r"query (\S+) running, \d+/\d+ tasks")[1]
        process.send_signal(signal.SIGINT)
        read_until(terminal, r"has the state cancelled[\s\S]*shoal> ")
        os.write(terminal, b"SELECT 6 *\r")
        read_until(terminal, "-> ")
        os.write(terminal, b"7;\r")
        read_until(terminal, r" 42 \|[\s\S]*shoal> ")
        os.write(terminal, b"\x04")
        assert process.wait(TIMEOUT_SECONDS) == 0
    finally:
        process.kill()
        os.close(terminal)

    status = requests.get(f"{cluster.get_http_url(1)}/v1/queries/{query_id}").json()
    assert status["state"] == "cancelled"
    assert "SELECT 6 *" in (tmp_path / ".shoal_history").read_text()
