"""Hashed passwords, groups, and changes to users and certificates while two nodes serve load."""

import os
import signal
import ssl
import subprocess
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from adbc_driver_flightsql import dbapi

from support.certificates import create_certificate
from support.nodes import LOG_NAME, TIMEOUT_SECONDS, get_metric, run_node, wait_until

PASSWORD = "pässword: 1"
USER_COUNT = 300
ORDERS_QUERY = "SELECT count(*) FROM sales.orders"
SALARIES_QUERY = "SELECT count(*) FROM hr.salaries"
ENDLESS_QUERY = "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) AS numbers(n)"
TLS_CONFIG = 'tls = { certificate = "tls/server.crt", private_key = "tls/server.key" }\n'
GROUP_CONFIG = """
groups.sales.tables = ["sales.*"]
groups.hr.tables = ["hr.*"]
groups.interns = { max_queries = 1 }
groups.brief.limits.run_time = "100ms"
"""


@dataclass
class Deployment:
    directory: Path
    nodes: list[dict]
    password_hash: str

    def format_user(self, name: str, *groups: str) -> str:
        fields = f'password_hash = "{self.password_hash}", groups = {list(groups)}'
        return f"users.{name} = {{ {fields} }}\n"

    def write_config(self, further_users: str) -> None:
        users = "".join(self.format_user(f"user{index}", "sales") for index in range(USER_COUNT))
        text = TLS_CONFIG + GROUP_CONFIG + users + further_users
        (self.directory / "shoal.toml").write_text(text)

    def select_certificate(self, name: str) -> None:
        """Replace a symbolic link, as Kubernetes does."""
        (self.directory / "link").symlink_to(name)
        (self.directory / "link").replace(self.directory / "tls")

    def get_metrics(self, name: str) -> list[float]:
        return [get_metric(node, name) for node in self.nodes]

    @contextmanager
    def wait_for_reload(self) -> Iterator[None]:
        expected = [count + 1 for count in self.get_metrics("shoal_config_reloads_total")]
        yield
        wait_until(lambda: self.get_metrics("shoal_config_reloads_total") == expected)

    def connect_postgres(self, user: str, password: str = PASSWORD) -> psycopg.Connection:
        return psycopg.connect(
            f"postgresql://{user}@{self.nodes[0]['pg']}/shoal?channel_binding=require",
            password=password,
            sslmode="verify-full",
            sslrootcert=self.directory / "trusted.crt",
            autocommit=True,
        )

    def connect_flight(self, user: str) -> dbapi.Connection:
        certificates = (self.directory / "trusted.crt").read_text()
        options = {"adbc.flight.sql.client_option.tls_root_certs": certificates}
        options |= {"username": user, "password": PASSWORD}
        url = f"grpc+tls://{self.nodes[1]['flight']}"
        return dbapi.connect(url, db_kwargs=options, autocommit=True)

    def call_api(self, user: str, method: str, path: str, password: str = PASSWORD, **options):
        options |= {"verify": str(self.directory / "trusted.crt"), "timeout": TIMEOUT_SECONDS}
        url = f"https://{self.nodes[0]['http']}{path}"
        return requests.request(method, url, auth=(user, password.encode()), **options)


@pytest.fixture(scope="module")
def deployment(binary_directory, tmp_path_factory) -> Iterator[Deployment]:
    directory, program = tmp_path_factory.mktemp("reload"), binary_directory / "shoal"
    for name in ["ledger", "old", "new", "warehouse/sales/orders", "warehouse/hr/salaries"]:
        (directory / name).mkdir(parents=True)
    for table_directory in directory.glob("warehouse/*/*"):
        pq.write_table(pa.table({"n": [1]}), table_directory / "rows.parquet")
    certificates = [create_certificate(directory / name)[0] for name in ["old", "new"]]
    (directory / "trusted.crt").write_text("".join(path.read_text() for path in certificates))
    output = subprocess.check_output([program, "hash-password"], input=f"{PASSWORD}\n".encode())
    deployment = Deployment(directory, [], output.decode().strip())
    deployment.select_certificate("old")
    deployment.write_config(deployment.format_user("maria", "sales", "hr"))

    command = [program, "node", "--config", directory / "shoal.toml", "--threads=2"]
    command += ["--catalog", (directory / "warehouse").as_uri()]
    command += ["--ledger", (directory / "ledger").as_uri()]
    command += ["--pg-listen=127.0.0.1:0", "--http-listen=127.0.0.1:0"]
    # A loaded machine would otherwise cause hand-offs and refusals.
    command += ["--disable=avoidance,admission"]
    with ExitStack() as stack:
        deployment.nodes += [stack.enter_context(run_node(command, directory)) for _ in range(2)]
        wait_until(lambda: deployment.get_metrics("shoal_cluster_members") == [2, 2])
        yield deployment


@contextmanager
def run_load(deployment: Deployment) -> Iterator[None]:
    """Query on old and new connections, during the block and once after it. No query may fail."""
    stop = threading.Event()

    def repeat_query(run_query) -> None:
        while not stop.wait(0.05):
            run_query()
        run_query()

    def query_on_connection(connection) -> None:
        with connection.cursor() as cursor:
            cursor.execute(ORDERS_QUERY)
            assert cursor.fetchall() == [(1,)]

    def query_on_new_connection() -> None:
        with deployment.connect_postgres("user2") as connection:
            query_on_connection(connection)

    def query_over_http() -> None:
        reply = deployment.call_api("user299", "POST", "/v1/queries", json={"sql": ORDERS_QUERY})
        result = deployment.call_api("user299", "GET", f"{reply.headers['Location']}/result")
        assert result.json()["rows"] == [[1]]

    with (
        deployment.connect_postgres("user0") as postgres,
        deployment.connect_flight("user1") as flight,
        ThreadPoolExecutor(4) as executor,
    ):
        clients = [lambda: query_on_connection(postgres), lambda: query_on_connection(flight)]
        clients += [query_on_new_connection, query_over_http]
        futures = [executor.submit(repeat_query, client) for client in clients]
        try:
            yield
        finally:
            stop.set()
        for future in futures:
            future.result()


def test_new_user_revoked_grant_and_new_certificate_break_no_other_session(deployment):
    with run_load(deployment), deployment.connect_postgres("maria") as maria:
        assert maria.execute(SALARIES_QUERY, prepare=True).fetchall() == [(1,)]
        maria.execute("BEGIN; SET application_name = 'before the reload'")
        assert deployment.call_api("omar", "GET", "/").status_code == 401

        with deployment.wait_for_reload():
            users = deployment.format_user("maria", "sales") + deployment.format_user("omar", "hr")
            deployment.write_config(users)

        with deployment.connect_postgres("omar") as omar:
            assert omar.execute(SALARIES_QUERY).fetchall() == [(1,)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            maria.execute(SALARIES_QUERY, prepare=True)
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            maria.execute(f"ROLLBACK; {SALARIES_QUERY}")

        with deployment.wait_for_reload():
            deployment.select_certificate("new")

        expected = (deployment.directory / "new" / "server.crt").read_text()
        for address in [node[port] for node in deployment.nodes for port in ["http", "flight"]]:
            assert ssl.get_server_certificate(tuple(address.split(":"))) == expected
        assert maria.execute(ORDERS_QUERY).fetchall() == [(1,)]


def test_limits_apply_to_open_sessions_and_a_removed_user_is_disconnected(deployment):
    with ExitStack() as stack:
        with deployment.wait_for_reload():
            deployment.write_config("".join(deployment.format_user(it, "hr") for it in "abc"))
        brief, intern, removed = (
            stack.enter_context(deployment.connect_postgres(user)) for user in "abc"
        )
        libpq_hash = brief.pgconn.encrypt_password(b"other", b"d", b"scram-sha-256").decode()
        with deployment.wait_for_reload():
            deployment.write_config(
                deployment.format_user("a", "hr", "brief")
                + deployment.format_user("b", "hr", "interns")
                + f'users.d = {{ password_hash = "{libpq_hash}", tables = [] }}'
            )

        with pytest.raises(psycopg.errors.QueryCanceled):
            brief.execute(ENDLESS_QUERY)
        reply = deployment.call_api("b", "POST", "/v1/queries", json={"sql": ENDLESS_QUERY})
        with pytest.raises(psycopg.errors.InsufficientResources, match="max_queries"):
            intern.execute(SALARIES_QUERY)
        deployment.call_api("b", "DELETE", reply.headers["Location"])
        with pytest.raises(psycopg.OperationalError, match="has been removed"):
            removed.execute("SELECT 1")

    deployment.connect_postgres("d", "other").close()
    for password, expected in [(libpq_hash, 401), ("other", 200), ("other\0", 401), ("", 401)]:
        assert deployment.call_api("d", "GET", "/", password).status_code == expected


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("users.maria.password =", "invalid TOML at line 1"),
        (TLS_CONFIG, "removing the last one requires a restart"),
        ("users.maria.password = 'x'", "removing [tls] requires a restart"),
    ],
)
def test_unusable_config_changes_nothing(deployment, text, cause):
    def reload_config(expected_gauge: int) -> None:
        for node in deployment.nodes:
            os.kill(node["pid"], signal.SIGHUP)
        gauges = [expected_gauge] * 2
        wait_until(lambda: deployment.get_metrics("shoal_config_reload_failed") == gauges)

    (deployment.directory / "shoal.toml").write_text(text)
    reload_config(expected_gauge=1)

    assert cause in (deployment.directory / LOG_NAME).read_text()
    assert deployment.call_api("user7", "GET", "/").status_code == 200
    assert deployment.call_api("maria", "GET", "/", "x").status_code == 401
    deployment.write_config("")
    reload_config(expected_gauge=0)
