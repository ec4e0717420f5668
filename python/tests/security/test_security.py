"""`shoal node --config`: TLS, users, grants, query ownership and the peer secret."""

import asyncio
import os
import secrets
import ssl
import subprocess
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import adbc_driver_manager
import asyncpg
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from adbc_driver_flightsql import dbapi
from pyarrow import flight

from support.certificates import EC_KEY, create_certificate
from support.nodes import (
    TIMEOUT_SECONDS,
    assert_no_secret_is_stored,
    get_metric,
    run_node,
    wait_until,
)

# Random, because one test listens beyond loopback.
PASSWORDS = {user: secrets.token_hex() for user in ["maria", "omar", "root"]}
TOKEN = secrets.token_hex()
PEER_SECRET = secrets.token_hex()
PEER_CONFIG = f'peer_secret = "{PEER_SECRET}"\n'
USER_CONFIG = f"""
[users.maria]
password = "{PASSWORDS["maria"]}"
workload_class = "dashboard"
tables = ["freight.*", "hr.staff"]

[users.omar]
password = "{PASSWORDS["omar"]}"
workload_class = "analyst"
tables = ["freight.shipments"]

[users.robot]
tokens = ["{TOKEN}"]
tables = []

[users.root]
password = "{PASSWORDS["root"]}"
admin = true
"""
TABLES = [("freight", "invoices"), ("freight", "shipments"), ("hr", "salaries"), ("hr", "staff")]
LONG_QUERY = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) AS numbers(n)"


@dataclass
class Node:
    """Connects to one node over TLS, and verifies its certificate."""

    addresses: dict
    certificate: Path

    def get_dsn(self, user: str, password: str | None = None) -> str:
        address = f"{user}:{password or PASSWORDS[user]}@{self.addresses['pg']}"
        return f"postgresql://{address}/shoal?sslmode=verify-full&sslrootcert={self.certificate}"

    def run_query(self, user: str, sql: str, **options: str) -> list[tuple]:
        with psycopg.connect(self.get_dsn(user), autocommit=True, **options) as connection:
            return connection.execute(sql).fetchall()

    def send_request(
        self, user: str | None, method: str, path: str, **options
    ) -> requests.Response:
        url = f"https://{self.addresses['http']}{path}"
        options["auth"] = user and (user, PASSWORDS.get(user, "wrong"))
        return requests.request(
            method, url, verify=str(self.certificate), timeout=TIMEOUT_SECONDS, **options
        )

    def submit_query(self, user: str, sql: str) -> str:
        response = self.send_request(user, "POST", "/v1/queries", json={"sql": sql})
        assert response.status_code == 202, response.text
        return response.json()["query_id"]

    def connect_flight(self, user: str | None = None, **options: str) -> dbapi.Connection:
        options["adbc.flight.sql.client_option.tls_root_certs"] = self.certificate.read_text()
        if user:
            options = {"username": user, "password": PASSWORDS[user], **options}
        url = f"grpc+tls://{self.addresses['flight']}"
        return dbapi.connect(url, db_kwargs=options, autocommit=True)


def format_tls_config(certificate: Path, key: Path) -> str:
    return f'tls = {{ certificate = "{certificate}", private_key = "{key}" }}\n'


@pytest.fixture(scope="module")
def directory(tmp_path_factory) -> Path:
    """Holds the warehouse, the ledger, the certificate and the nodes' log."""
    path = tmp_path_factory.mktemp("security")
    (path / "ledger").mkdir()
    for namespace, name in TABLES:
        (path / "warehouse" / namespace / name).mkdir(parents=True)
        rows = pa.table({f"{name}_id": [1]})
        pq.write_table(rows, path / "warehouse" / namespace / name / "rows.parquet")
    return path


@pytest.fixture(scope="module")
def create_command(binary_directory, directory, tmp_path_factory) -> Callable[..., list]:
    def create(config: str, ledger_url: str | None = None, **listen_addresses: str) -> list:
        config_path = tmp_path_factory.mktemp("config") / "shoal.toml"
        config_path.write_text(config)
        command = [binary_directory / "shoal", "node", "--config", config_path, "--threads", "2"]
        command += ["--catalog", (directory / "warehouse").as_uri()]
        command += ["--ledger", ledger_url or (directory / "ledger").as_uri()]
        for port in ["pg", "flight", "http", "peer"]:
            command += [f"--{port}-listen", listen_addresses.get(port, "127.0.0.1:0")]
        return command

    return create


@pytest.fixture(scope="module")
def nodes(create_command, directory) -> Iterator[list[Node]]:
    certificate, key = create_certificate(directory)
    command = create_command(PEER_CONFIG + format_tls_config(certificate, key) + USER_CONFIG)
    with ExitStack() as stack:
        nodes = [stack.enter_context(run_node(command, directory)) for _ in range(2)]
        wait_until(lambda: all(get_metric(node, "shoal_cluster_members") == 2 for node in nodes))
        yield [Node(addresses, certificate) for addresses in nodes]


def assert_query_is_unknown(node: Node, user: str, query_id: str) -> None:
    """Check that the replies equal those for an ID that does not exist."""
    absent_id = "0" * len(query_id)
    for method, suffix in [
        *(("GET", it) for it in ["", "/result", "/progress", "/profile"]),
        ("DELETE", ""),
    ]:
        expected = node.send_request(user, method, f"/v1/queries/{absent_id}{suffix}")
        actual = node.send_request(user, method, f"/v1/queries/{query_id}{suffix}")
        assert actual.status_code == 404
        assert actual.text.replace(query_id, absent_id) == expected.text
    sql = f"SELECT * FROM query_result('{query_id}')"
    with pytest.raises(psycopg.errors.UndefinedObject):
        node.run_query(user, sql)
    with (
        node.connect_flight(user) as connection,
        connection.cursor() as cursor,
        pytest.raises(adbc_driver_manager.Error, match="42704"),
    ):
        cursor.execute(sql)


def assert_start_fails(command: list, *expected: str, environment: dict | None = None) -> None:
    environment = {**os.environ, **(environment or {})}
    result = subprocess.run(
        command, env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
    )
    assert result.returncode != 0
    assert all(text in result.stderr for text in expected), result.stderr


@pytest.mark.parametrize(("user", "expected_class"), [("maria", "dashboard"), ("omar", "analyst")])
@pytest.mark.parametrize(
    "options",
    [{"channel_binding": "require"}, {"channel_binding": "disable"}, {"sslnegotiation": "direct"}],
    ids=str,
)
def test_psycopg_logs_in(nodes, user, expected_class, options):
    options = {"require_auth": "scram-sha-256", **options}
    assert nodes[0].run_query(user, "SELECT current_user", **options) == [(user,)]
    assert nodes[0].run_query(user, "SHOW shoal.workload_class") == [(expected_class,)]


@pytest.mark.parametrize(
    "key_options",
    [
        ["-newkey", "rsa:2048"],
        ["-newkey", "ed25519"],
        [*EC_KEY, "-sha384"],
        [*EC_KEY, "-sha224"],
        [*EC_KEY, "-sha3-256"],
        ["-newkey", "rsa:2048", "-sigopt", "rsa_padding_mode:pss", "-sha256"],
        ["-newkey", "rsa:2048", "-sigopt", "rsa_padding_mode:pss", "-sha384"],
    ],
    ids=" ".join,
)
def test_other_key_types(create_command, tmp_path, key_options):
    certificate, key = create_certificate(tmp_path, key_options)
    config = format_tls_config(certificate, key) + USER_CONFIG
    with run_node(create_command(config, (tmp_path / "ledger").as_uri()), tmp_path) as addresses:
        assert Node(addresses, certificate).run_query("omar", "SELECT 1") == [(1,)]


def test_wrong_credentials_are_refused(nodes):
    for user in ["maria", "robot", "absent"]:
        with pytest.raises(psycopg.OperationalError, match="password authentication failed"):
            psycopg.connect(nodes[0].get_dsn(user, PASSWORDS["omar"]))
    for user in ["absent", "robot", None]:
        response = nodes[0].send_request(user, "POST", "/v1/queries", json={"sql": "SELECT 1"})
        assert response.status_code == 401
    with pytest.raises(adbc_driver_manager.Error, match="password authentication failed"):
        nodes[0].connect_flight("maria", password=PASSWORDS["omar"])


def test_plaintext_is_refused_except_for_probes(nodes):
    addresses = nodes[0].addresses
    with pytest.raises(psycopg.OperationalError, match="requires TLS"):
        nodes[0].run_query("maria", "SELECT 1", sslmode="disable")
    with (
        flight.connect(f"grpc://{addresses['flight']}") as client,
        pytest.raises(flight.FlightError, match="requires TLS"),
    ):
        client.authenticate_basic_token("maria", PASSWORDS["maria"])
    for path, status in [
        ("/v1/queries", 403),
        ("/", 403),
        ("/health/ready", 200),
        ("/metrics", 200),
    ]:
        url = f"http://{addresses['http']}{path}"
        assert requests.get(url, timeout=TIMEOUT_SECONDS).status_code == status


def test_token_identifies_its_user(nodes, binary_directory):
    sql = "SELECT current_user AS name"
    header = {"adbc.flight.sql.authorization_header": f"Bearer {TOKEN}"}
    with nodes[0].connect_flight(**header) as connection, connection.cursor() as cursor:
        cursor.execute(sql)
        assert cursor.fetchall() == [("robot",)]

    command = [binary_directory / "shoal", "sql", "--format=csv", "-c", sql]
    command += [
        f"--url=https://{nodes[1].addresses['http']}",
        "--ca-certificate",
        nodes[1].certificate,
    ]
    for token, expected in [(TOKEN, "name\nrobot\n"), (TOKEN[:-1], "")]:
        environment = {**os.environ, "SHOAL_TOKEN": token}
        assert (
            subprocess.run(command, env=environment, capture_output=True, text=True).stdout
            == expected
        )


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT * FROM hr.salaries",
        "SELECT * FROM hr.absent",
        "SELECT count(*) FROM freight.invoices WHERE false",
        "SELECT 1 FROM freight.shipments WHERE EXISTS (SELECT 1 FROM hr.staff)",
        "WITH t AS (SELECT * FROM hr.staff) SELECT 1 UNION SELECT staff_id FROM t",
        "SELECT * FROM hr.staff FOR VERSION AS OF 1",
        "EXPLAIN SELECT * FROM hr.staff",
        "EXPLAIN ANALYZE SELECT * FROM hr.staff",
    ],
)
def test_table_without_a_grant_is_refused(nodes, sql):
    # The node has cached the table for another user.
    assert nodes[0].run_query("maria", "SELECT * FROM hr.staff") == [(1,)]
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="permission denied for table"):
        nodes[0].run_query("omar", sql)


def test_every_protocol_checks_grants(nodes):
    sql = "SELECT * FROM hr.salaries"
    assert nodes[0].run_query("root", sql) == [(1,)]
    assert (
        nodes[0].send_request("maria", "POST", "/v1/queries", json={"sql": sql}).status_code == 403
    )
    assert (
        nodes[0].send_request("maria", "POST", "/v1/explain", json={"sql": sql}).status_code == 403
    )
    with nodes[0].connect_flight("maria") as connection, connection.cursor() as cursor:
        for call in [cursor.execute, cursor.adbc_execute_partitions]:
            with pytest.raises(adbc_driver_manager.Error, match="permission denied"):
                call(sql)


@pytest.mark.parametrize(
    "relation",
    [
        "information_schema.schemata",
        "information_schema.tables",
        "information_schema.columns",
        "pg_catalog.pg_namespace",
        "pg_catalog.pg_class",
        "pg_catalog.pg_attribute",
        "pg_catalog.pg_tables",
        "pg_catalog.pg_stat_user_tables",
    ],
)
def test_listing_shows_only_granted_tables(nodes, relation):
    def mentions_hidden_name(user: str) -> bool:
        text = str(nodes[0].run_query(user, f"SELECT * FROM {relation}"))
        return any(name in text for name in ["'hr'", "salaries", "staff", "invoices"])

    assert mentions_hidden_name("root")
    assert not mentions_hidden_name("omar")


def test_table_without_a_grant_cannot_be_probed(nodes):
    oid = nodes[0].run_query("root", "SELECT 'hr.staff'::regclass::oid")[0][0]
    for sql in [
        "SELECT to_regclass('hr.staff')",
        f"SELECT max(attname) FROM pg_attribute WHERE attrelid = {oid}",
    ]:
        assert nodes[0].run_query("root", sql) != [(None,)]
        assert nodes[0].run_query("omar", sql) == [(None,)]
    assert nodes[0].run_query("omar", f"SELECT {oid}::oid::regclass::text") == [(str(oid),)]


def test_flight_listing_shows_only_granted_tables(nodes):
    with nodes[0].connect_flight("omar") as connection:
        text = str(connection.adbc_get_objects().read_all().to_pylist())
    assert "shipments_id" in text
    assert not any(name in text for name in ["'hr'", "salaries", "staff", "invoices"])


def test_search_path_skips_tables_without_a_grant(nodes):
    options = "-c search_path=hr,freight"
    assert nodes[0].run_query("omar", "SELECT * FROM shipments", options=options) == [(1,)]
    with pytest.raises(psycopg.errors.UndefinedTable):
        nodes[0].run_query("omar", "SELECT * FROM staff", options=options)


def test_analyst_cannot_select_the_dashboard_class(nodes):
    options = "-c shoal.workload_class="
    assert nodes[0].run_query("maria", "SELECT 1", options=f"{options}analyst") == [(1,)]
    for sql in [
        "SELECT * FROM freight.shipments",
        "EXPLAIN ANALYZE SELECT * FROM freight.shipments",
    ]:
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="workload class dashboard"):
            nodes[0].run_query("omar", sql, options=f"{options}dashboard")


def test_result_is_visible_only_to_its_owner_and_to_admins(nodes):
    query_id = nodes[0].submit_query("maria", "SELECT 42")

    for node in nodes:
        for user in ["maria", "root"]:
            assert node.run_query(user, f"SELECT * FROM query_result('{query_id}')") == [(42,)]
        assert_query_is_unknown(node, "omar", query_id)


def test_flight_ticket_is_good_only_for_its_owner(nodes):
    with nodes[0].connect_flight("maria") as connection, connection.cursor() as cursor:
        [partition], _ = cursor.adbc_execute_partitions("SELECT * FROM freight.shipments")
    with nodes[1].connect_flight("maria") as connection, connection.cursor() as cursor:
        cursor.adbc_read_partition(partition)
        assert cursor.fetchall() == [(1,)]
    with (
        nodes[1].connect_flight("omar") as connection,
        connection.cursor() as cursor,
        pytest.raises(adbc_driver_manager.Error, match="42704"),
    ):
        cursor.adbc_read_partition(partition)


def test_saved_result_is_withheld_once_its_grant_is_withdrawn(nodes, create_command, directory):
    query_id = nodes[0].submit_query("maria", "SELECT * FROM hr.staff")
    sql = f"SELECT * FROM query_result('{query_id}')"
    assert nodes[0].run_query("maria", sql) == [(1,)]

    certificate = nodes[0].certificate
    config = format_tls_config(certificate, certificate.with_suffix(".key"))
    config += USER_CONFIG.replace(', "hr.staff"', "")
    with (
        run_node(create_command(config), directory) as addresses,
        pytest.raises(psycopg.errors.InsufficientPrivilege, match=r"hr\.staff"),
    ):
        Node(addresses, certificate).run_query("maria", sql)


@pytest.mark.parametrize("canceller", ["maria", "root"])
def test_running_query_is_cancelled_only_by_its_owner_or_an_admin(nodes, canceller):
    query_id = nodes[0].submit_query("maria", LONG_QUERY)

    for node in nodes:
        assert_query_is_unknown(node, "omar", query_id)

    path = f"/v1/queries/{query_id}"
    assert nodes[1].send_request("maria", "GET", path).json()["state"] == "running"
    assert nodes[1].send_request(canceller, "DELETE", path).json()["state"] == "cancelled"


def test_encrypted_cancel_request_stops_the_query_without_an_error(nodes):
    with psycopg.connect(nodes[0].get_dsn("maria"), autocommit=True) as connection:
        notices = []
        connection.add_notice_handler(notices.append)
        with ThreadPoolExecutor() as pool:
            query = pool.submit(connection.execute, LONG_QUERY)
            wait_until(lambda: notices)
            connection.cancel_safe()
            assert isinstance(query.exception(), psycopg.errors.QueryCanceled)


def test_monitoring_shows_a_query_only_to_its_owner_and_to_admins(nodes):
    marker = secrets.token_hex()
    with psycopg.connect(nodes[0].get_dsn("maria"), autocommit=True) as connection:
        connection.execute(f"SELECT '{marker}' FROM hr.staff")
        for node in nodes:
            for user, is_visible in [("maria", True), ("root", True), ("omar", False)]:
                rows = node.run_query(user, "SELECT * FROM system.queries")
                assert (marker in str(rows)) == is_visible
                assert (marker in node.send_request(user, "GET", "/v1/overview").text) == is_visible
            assert marker not in str(node.run_query("omar", "SELECT * FROM pg_stat_activity"))

            with suppress(psycopg.errors.InsufficientPrivilege):
                sql = f"SELECT pg_terminate_backend({connection.info.backend_pid})"
                assert node.run_query("omar", sql) == [(False,)]
        assert connection.execute("SELECT 1").fetchall() == [(1,)]

    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        nodes[0].run_query("omar", "SELECT * FROM system.query_log")
    for path in ["/", "/v1/overview"]:
        assert nodes[0].send_request(None, "GET", path).status_code == 401
    assert "maria" not in nodes[0].send_request(None, "GET", "/metrics").text


def test_asyncpg_logs_in_and_reattaches_by_parameter(nodes):
    queries = ["SELECT 1 AS a", "SELECT 2 AS b", "SELECT 'x' AS c, 3 AS d"]
    query_ids = [nodes[0].submit_query("maria", sql) for sql in queries]

    async def fetch_rows() -> list[dict]:
        context = ssl.create_default_context(cafile=nodes[1].certificate)
        connection = await asyncpg.connect(nodes[1].get_dsn("maria"), ssl=context)
        try:
            sql = "SELECT * FROM query_result($1)"
            return [dict(await connection.fetchrow(sql, query_id)) for query_id in query_ids]
        finally:
            await connection.close()

    assert asyncio.run(fetch_rows()) == [{"a": 1}, {"b": 2}, {"c": "x", "d": 3}]


@pytest.mark.parametrize(
    "peer_config", ["", f'peer_secret = "{PEER_SECRET}x"'], ids=["none", "other"]
)
def test_node_without_the_peer_secret_does_not_join(nodes, create_command, directory, peer_config):
    def count_rejections() -> float:
        return sum(
            get_metric(it.addresses, "shoal_cluster_gossip_rejections_total") for it in nodes
        )

    initial_count = count_rejections()
    with run_node(create_command(peer_config + USER_CONFIG), directory) as other_node:
        wait_until(lambda: count_rejections() > initial_count)
        assert all(get_metric(node.addresses, "shoal_cluster_members") <= 2 for node in nodes)
        assert get_metric(other_node, "shoal_cluster_members") <= 1


def test_no_secret_reaches_the_log_or_the_ledger(nodes, directory):
    nodes[0].run_query("maria", "SELECT * FROM hr.staff")
    for token in [TOKEN, f"{TOKEN}x"]:
        headers = {"Authorization": f"Bearer {token}"}
        response = nodes[1].send_request(
            None, "POST", "/v1/queries", json={"sql": "SELECT 1"}, headers=headers
        )
        assert TOKEN not in response.text

    key_line = (directory / "server.key").read_text().splitlines()[1]
    assert_no_secret_is_stored(directory, [PEER_SECRET, TOKEN, key_line, *PASSWORDS.values()])


@pytest.mark.parametrize("port", ["pg", "flight", "http", "peer"])
def test_port_without_authentication_stays_on_loopback(create_command, port):
    config, key = (USER_CONFIG, "peer_secret") if port == "peer" else (PEER_CONFIG, "users")
    command = create_command(config, **{port: "0.0.0.0:0"})
    assert_start_fails(command, f"--{port}-listen", f"requires {key}")


def test_key_of_another_certificate_stops_the_node(nodes, create_command, tmp_path):
    _, key = create_certificate(tmp_path)
    command = create_command(format_tls_config(nodes[0].certificate, key))
    assert_start_fails(command, "tls: private_key is not the key of")


def test_node_behind_a_tls_proxy_may_listen_on_every_interface(create_command, tmp_path):
    addresses = dict.fromkeys(["pg", "flight", "http", "peer"], "0.0.0.0:0")
    config = f"tls_terminated_by_proxy = true\n{PEER_CONFIG}"
    config += f'users.omar = {{ password = "{PASSWORDS["omar"]}", tables = ["*"] }}'
    command = create_command(config, (tmp_path / "ledger").as_uri(), **addresses)

    with run_node([*command, "--advertise", "127.0.0.1"], tmp_path) as addresses:
        address = addresses["pg"].replace("0.0.0.0", "127.0.0.1")
        with psycopg.connect(f"postgresql://omar:{PASSWORDS['omar']}@{address}") as connection:
            assert connection.execute("SELECT * FROM hr.salaries").fetchall() == [(1,)]


def test_store_that_ignores_conditional_writes_is_refused(create_command, stand_in):
    objects = {"/ledger?list-type=2&prefix=shoal%2F": b"<ListBucketResult></ListBucketResult>"}

    class UnconditionalStore(BaseHTTPRequestHandler):
        def do_PUT(self) -> None:
            objects[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
            self.do_GET()

        def do_GET(self) -> None:
            self.send_response(200 if self.path in objects else 404)
            self.send_header("ETag", '"1"')
            self.send_header("Content-Length", str(len(objects.get(self.path, b""))))
            self.end_headers()
            self.wfile.write(objects.get(self.path, b""))

    with ThreadingHTTPServer(("127.0.0.1", 0), UnconditionalStore) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        endpoint = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}"}
        command = create_command("", "s3://ledger/shoal")
        assert_start_fails(
            command, "despite If-None-Match", environment=stand_in.get_environment() | endpoint
        )
        server.shutdown()
