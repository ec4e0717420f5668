"""`shoal node --config`: users, query ownership and the peer secret, with real clients."""

import asyncio
import base64
import json
import os
import re
import secrets
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import asyncpg
import psycopg
import pytest

TIMEOUT_SECONDS = 60
# Random, because one test listens beyond loopback.
PASSWORDS = {"maria": secrets.token_hex(), "omar": secrets.token_hex()}
PEER_SECRET = secrets.token_hex()
PEER_CONFIG = f'peer_secret = "{PEER_SECRET}"\n'
USER_CONFIG = f"""
[users.maria]
password = "{PASSWORDS["maria"]}"
workload_class = "dashboard"

[users.omar]
password = "{PASSWORDS["omar"]}"
"""
LONG_QUERY = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) AS numbers(n)"


@pytest.fixture(scope="module")
def directory(tmp_path_factory) -> Path:
    """Holds the empty warehouse, the ledger and the nodes' log."""
    path = tmp_path_factory.mktemp("security")
    (path / "warehouse").mkdir()
    (path / "ledger").mkdir()
    return path


@pytest.fixture(scope="module")
def create_command(binary_directory, directory, tmp_path_factory) -> Callable[..., list]:
    def create(config: str, **listen_addresses: str) -> list:
        config_path = tmp_path_factory.mktemp("config") / "shoal.toml"
        config_path.write_text(config)
        command = [binary_directory / "shoal", "node", "--config", config_path, "--threads", "2"]
        command += ["--catalog", (directory / "warehouse").as_uri()]
        command += ["--ledger", (directory / "ledger").as_uri()]
        for port in ["pg", "http", "peer"]:
            command += [f"--{port}-listen", listen_addresses.get(port, "127.0.0.1:0")]
        return command

    return create


@contextmanager
def run_node(command: list, directory: Path) -> Iterator[dict]:
    """Yield the node's addresses."""
    environment = {**os.environ, "SHOAL_LOG": "info,shoal=trace"}
    with (
        (directory / "nodes.log").open("a") as log,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, env=environment) as process,
    ):
        try:
            yield json.loads(process.stdout.readline())
        finally:
            process.kill()


@pytest.fixture(scope="module")
def nodes(create_command, directory) -> Iterator[list[dict]]:
    with ExitStack() as stack:
        command = create_command(PEER_CONFIG + USER_CONFIG)
        nodes = [stack.enter_context(run_node(command, directory)) for _ in range(2)]
        wait_until(lambda: all(get_metric(node, "shoal_cluster_members") == 2 for node in nodes))
        yield nodes


def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {TIMEOUT_SECONDS} s"
        time.sleep(0.05)


def get_metric(node: dict, name: str) -> float:
    with urlopen(f"http://{node['http']}/metrics", timeout=TIMEOUT_SECONDS) as response:
        match = re.search(rf"^{name} (\S+)$", response.read().decode(), re.MULTILINE)
    return float(match[1]) if match else 0


def get_dsn(node: dict, user: str, password: str | None = None) -> str:
    return f"postgresql://{user}:{password or PASSWORDS[user]}@{node['pg']}/shoal"


def send_request(
    node: dict, user: str, method: str, path: str, body: dict | None = None
) -> tuple[int, dict]:
    credentials = base64.b64encode(f"{user}:{PASSWORDS.get(user, 'wrong')}".encode()).decode()
    headers = {"Authorization": f"Basic {credentials}", "Content-Type": "application/json"}
    data = json.dumps(body).encode() if body else None
    request = Request(f"http://{node['http']}/v1/queries{path}", data, headers, method=method)
    try:
        with urlopen(request, timeout=TIMEOUT_SECONDS) as response:
            return response.status, json.load(response)
    except HTTPError as error:
        with error:
            return error.code, json.load(error)


def submit_query(node: dict, user: str, sql: str) -> str:
    status, document = send_request(node, user, "POST", "", {"sql": sql})
    assert status == 202, document
    return document["query_id"]


def assert_query_is_unknown(node: dict, user: str, query_id: str) -> None:
    """Check that the replies equal those for an ID that does not exist."""
    absent_id = "0" * len(query_id)
    for method, suffix in [("GET", ""), ("GET", "/result"), ("DELETE", "")]:
        expected = send_request(node, user, method, f"/{absent_id}{suffix}")
        actual = send_request(node, user, method, f"/{query_id}{suffix}")
        assert actual[0] == 404
        assert str(actual).replace(query_id, absent_id) == str(expected)
    with (
        psycopg.connect(get_dsn(node, user), autocommit=True) as connection,
        pytest.raises(psycopg.errors.UndefinedObject),
    ):
        connection.execute(f"SELECT * FROM query_result('{query_id}')")


@pytest.mark.parametrize(("user", "expected_class"), [("maria", "dashboard"), ("omar", "analyst")])
def test_psycopg_logs_in(nodes, user, expected_class):
    with psycopg.connect(get_dsn(nodes[0], user), require_auth="scram-sha-256") as connection:
        assert connection.execute("SELECT current_user").fetchall() == [(user,)]
        assert connection.execute("SHOW shoal.workload_class").fetchall() == [(expected_class,)]


def test_wrong_credentials_are_refused(nodes):
    for user in ["maria", "absent"]:
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            psycopg.connect(get_dsn(nodes[0], user, PASSWORDS["omar"]))
    assert send_request(nodes[0], "absent", "POST", "", {"sql": "SELECT 1"})[0] == 401


def test_result_is_visible_only_to_its_owner(nodes):
    query_id = submit_query(nodes[0], "maria", "SELECT 42")

    for node in nodes:
        assert send_request(node, "maria", "GET", f"/{query_id}/result")[1]["rows"] == [[42]]
        assert_query_is_unknown(node, "omar", query_id)


def test_running_query_is_cancelled_only_by_its_owner(nodes):
    query_id = submit_query(nodes[0], "maria", LONG_QUERY)

    for node in nodes:
        assert_query_is_unknown(node, "omar", query_id)

    assert send_request(nodes[1], "maria", "GET", f"/{query_id}")[1]["state"] == "running"
    assert send_request(nodes[1], "maria", "DELETE", f"/{query_id}")[1]["state"] == "cancelled"


def test_asyncpg_logs_in_and_reattaches_by_parameter(nodes):
    queries = ["SELECT 1 AS a", "SELECT 2 AS b", "SELECT 'x' AS c, 3 AS d"]
    query_ids = [submit_query(nodes[0], "maria", sql) for sql in queries]

    async def fetch_rows() -> list[dict]:
        connection = await asyncpg.connect(get_dsn(nodes[1], "maria"))
        try:
            sql = "SELECT * FROM query_result($1)"
            return [dict(await connection.fetchrow(sql, query_id)) for query_id in query_ids]
        finally:
            await connection.close()

    assert asyncio.run(fetch_rows()) == [{"a": 1}, {"b": 2}, {"c": "x", "d": 3}]


def test_node_without_the_peer_secret_does_not_join(nodes, create_command, directory):
    with run_node(create_command(USER_CONFIG), directory) as other_node:
        for node in nodes:
            wait_until(lambda node=node: get_metric(node, "shoal_cluster_gossip_rejections_total"))
            assert get_metric(node, "shoal_cluster_members") == 2
        assert get_metric(other_node, "shoal_cluster_members") <= 1


def test_no_secret_reaches_the_log_or_the_ledger(nodes, directory):
    with psycopg.connect(get_dsn(nodes[0], "maria")) as connection:
        connection.execute("SELECT 'marker'")
    submit_query(nodes[1], "omar", "SELECT 1")

    content = b""
    for path in directory.rglob("*"):
        # The nodes rename and delete files meanwhile.
        with suppress(IsADirectoryError, FileNotFoundError):
            content += path.read_bytes()
    assert b"maria" in content
    for secret in [PEER_SECRET, *PASSWORDS.values()]:
        assert secret.encode() not in content


@pytest.mark.parametrize(
    ("port", "config", "expected"),
    [
        ("pg", PEER_CONFIG, "requires users"),
        ("http", PEER_CONFIG, "requires users"),
        ("peer", USER_CONFIG, "requires peer_secret"),
    ],
    ids=["pg", "http", "peer"],
)
def test_port_without_authentication_stays_on_loopback(create_command, port, config, expected):
    command = create_command(config, **{port: "0.0.0.0:0"})

    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    assert result.returncode != 0
    assert f"--{port}-listen" in result.stderr
    assert expected in result.stderr


def test_node_with_authentication_may_listen_on_every_interface(create_command, directory):
    addresses = dict.fromkeys(["pg", "http", "peer"], "0.0.0.0:0")
    command = create_command(PEER_CONFIG + USER_CONFIG, **addresses)

    with run_node([*command, "--advertise", "127.0.0.1"], directory) as node:
        dsn = get_dsn(node, "omar").replace("0.0.0.0", "127.0.0.1")
        with psycopg.connect(dsn) as connection:
            assert connection.execute("SHOW TimeZone").fetchall() == [("UTC",)]
