"""One node whose catalog, store, token endpoint, STS or name resolution misbehaves."""

import itertools
import re
import secrets
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from datetime import UTC, datetime, timedelta
from pathlib import Path

import flask
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from pyiceberg.manifest import DataFile
from pyiceberg.typedef import Record
from werkzeug import Request, Response
from werkzeug.serving import make_server

from catalogs.test_catalogs import Lake, create_command
from support.catalog_servers import CatalogServer, run_sqlite, run_vending_rest
from support.certificates import create_certificate
from support.http_mocks import run_http_server, run_s3_proxy
from support.local_nodes import connect_postgres, make_distinct
from support.nodes import LOG_NAME, TIMEOUT_SECONDS, get_metric, run_node, wait_until

CLIENT_COUNT = 4
THROTTLING_SECONDS = 5
STS_RESPONSE = """<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
<AccessKeyId>key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
<SessionToken>token</SessionToken><Expiration>{}</Expiration>
</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"""


@pytest.fixture
def start_lake(binary_directory, tmp_path):
    with ExitStack() as stack:

        def start(server, *arguments: str, ledger_url: str | None = None) -> Lake:
            command = create_command(binary_directory, server, tmp_path, ledger_url)
            command += arguments
            node = stack.enter_context(run_node(command, tmp_path, server.environment))
            lake = Lake(server, tmp_path, [node])
            lake.create_table("db", "t", 1)
            return lake

        yield start


@pytest.fixture
def catalog(minio, tmp_path):
    with run_vending_rest(minio, tmp_path) as server:
        yield server


def test_query_outlasts_five_seconds_of_throttling_and_obeys_retry_after(start_lake, catalog):
    lake, request_times = start_lake(catalog), []

    def throttle_request(_):
        request_times.append(time.monotonic())
        is_throttled = request_times[-1] < request_times[0] + 5
        return ({}, 429, {"Retry-After": "5"}) if is_throttled else None

    catalog.rest_server.intercept_request = throttle_request
    assert lake.list_ids("db.t") == [1]
    assert get_metric(lake.nodes[0], "shoal_catalog_retries_total") == 1


def test_stalled_lookup_is_hedged(start_lake, catalog):
    lake, first_request, release = start_lake(catalog), threading.Lock(), threading.Event()

    def stall_first_request(_):
        if first_request.acquire(blocking=False):
            release.wait(TIMEOUT_SECONDS)

    catalog.rest_server.intercept_request = stall_first_request
    assert lake.list_ids("db.t") == [1]
    release.set()
    assert get_metric(lake.nodes[0], "shoal_catalog_hedges_won_total") >= 1


def test_lookup_that_always_takes_over_five_seconds_succeeds(start_lake, catalog):
    lake = start_lake(catalog)
    assert lake.list_ids("db.t") == [1]

    catalog.rest_server.intercept_request = lambda _: time.sleep(5.5)

    assert lake.list_ids("db.t") == [1]


def test_forbidden_namespace_has_no_tables(start_lake, catalog):
    lake = start_lake(catalog)
    lake.create_table("hidden", "u")
    catalog.rest_server.intercept_request = {"hidden": ({}, 403)}.get

    sql = "SELECT table_name FROM information_schema.columns WHERE table_schema IN ('db', 'hidden')"
    with connect_postgres(lake.nodes[0]) as connection:
        warnings = []
        connection.add_notice_handler(lambda it: warnings.append(it.message_primary))
        assert connection.execute(sql).fetchall() == [("t",)]
    assert ['schema "hidden"' in it for it in warnings] == [True]
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        lake.list_ids("hidden.u")


def test_valid_token_is_used_after_a_failed_refresh(start_lake, catalog):
    lake, server = start_lake(catalog), catalog.rest_server
    assert lake.list_ids("db.t") == [1]
    server.token_lifetime_seconds = "10"
    server.valid_tokens.clear()
    assert lake.list_ids("db.t") == [1]
    server.is_token_endpoint_available = False

    def has_refresh_failed() -> bool:
        assert lake.list_ids("db.t") == [1]
        return server.status_counts[503] > 0

    wait_until(has_refresh_failed)


def test_failures_at_submission_are_counted_and_logged_once(start_lake, catalog):
    lake = start_lake(catalog)
    catalog.rest_server.intercept_request = {
        "unavailable": ({}, 503, {"Retry-After": "60"}),
        "hidden": ({}, 403),
    }.get
    for namespace, sqlstate in [("unavailable", "58030"), ("hidden", "42501"), ("db", "42703")]:
        for _ in range(2):
            with pytest.raises(psycopg.errors.lookup(sqlstate)):
                lake.run_query(f"SELECT absent FROM {namespace}.t")
        metric = f'shoal_queries_rejected_total{{class="analyst",sqlstate="{sqlstate}"}}'
        assert get_metric(lake.nodes[0], metric) == 2

    overview = requests.get(f"http://{lake.nodes[0]['http']}/v1/overview").json()
    assert sum(minute["failure_count"] for minute in overview["minutes"]) == 6
    assert (lake.directory / LOG_NAME).read_text().count("a query was rejected") == 3


def test_sts_throttling_is_retried_and_keeps_valid_credentials(
    start_lake, stand_in, tmp_path, monkeypatch
):
    statuses = []

    @Request.application
    def assume_role(_):
        """Only the second request succeeds, with credentials that are due for a refresh."""
        statuses.append(200 if len(statuses) == 1 else 400)
        if statuses[-1] == 400:
            return Response("<Error><Code>Throttling</Code></Error>", 400)
        expiry = datetime.now(UTC) + timedelta(seconds=299)
        return Response(STS_RESPONSE.format(expiry.isoformat()))

    certificate, key = map(str, create_certificate(tmp_path))
    sts = make_server("127.0.0.1", 0, assume_role, ssl_context=(certificate, key))
    (tmp_path / "token").write_text("token")
    with run_sqlite(stand_in, tmp_path) as server, ExitStack() as stack:
        threading.Thread(target=sts.serve_forever).start()
        stack.callback(sts.shutdown)
        for name in ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]:
            del server.environment[name]
            monkeypatch.delenv(name, raising=False)
        server.environment |= {
            "AWS_WEB_IDENTITY_TOKEN_FILE": str(tmp_path / "token"),
            "AWS_ROLE_ARN": "arn:aws:iam::000000000000:role/reader",
            "AWS_ENDPOINT_URL_STS": f"https://127.0.0.1:{sts.port}",
            "AWS_METADATA_ENDPOINT": f"https://127.0.0.1:{sts.port}",
            "SSL_CERT_FILE": certificate,
        }
        lake = start_lake(server)

        def has_refresh_failed() -> bool:
            table = server.writer.load_table("db.t")
            lake.append_ids(table, 1)
            assert lake.list_ids("db.t") == [1] * len(table.snapshots())
            return len(statuses) > 2

        wait_until(has_refresh_failed)


@contextmanager
def run_dashboard_load(lake: Lake):
    """Query `db.t` from several clients, none of which may fail."""
    is_stopped, answer_times = threading.Event(), []

    def run_client() -> None:
        dsn = f"postgresql://dashboard@{lake.nodes[0]['pg']}/shoal"
        with psycopg.connect(dsn, autocommit=True) as connection:
            while not is_stopped.wait(0.05):
                sql = make_distinct("SELECT sum(id) FROM db.t")
                assert connection.execute(sql).fetchall() == [(1,)]
                answer_times.append(time.monotonic())

    def wait_for_answers(start_time: float) -> None:
        def has_answers() -> bool:
            return sum(it > start_time for it in answer_times) > 2 * CLIENT_COUNT

        wait_until(lambda: has_answers() or any(client.done() for client in clients))

    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        clients = [pool.submit(run_client) for _ in range(CLIENT_COUNT)]
        try:
            wait_for_answers(0)
            yield wait_for_answers
        finally:
            is_stopped.set()
        for client in clients:
            client.result()


def test_catalog_faults_fail_no_dashboard_query(start_lake, catalog):
    server, request_numbers, release = catalog.rest_server, itertools.count(), threading.Event()
    server.credential_lifetime_seconds = server.token_lifetime_seconds = 4
    lake = start_lake(catalog)

    def stall_or_throttle(_):
        if next(request_numbers) == 10:
            release.wait(TIMEOUT_SECONDS)
        return ({}, 429) if time.monotonic() < end_time else None

    with run_dashboard_load(lake) as wait_for_answers:
        end_time = time.monotonic() + THROTTLING_SECONDS
        server.intercept_request, server.is_token_endpoint_available = stall_or_throttle, False
        time.sleep(THROTTLING_SECONDS)
        server.is_token_endpoint_available = True
        wait_for_answers(end_time)
    release.set()
    assert server.status_counts[429] > 0 and server.status_counts[503] > 0


def test_key_service_throttling_fails_no_dashboard_query(start_lake, catalog, minio):
    end_time, throttled_buckets, ledger_bucket = 0.0, set(), f"ledger-{secrets.token_hex(4)}"

    def throttle_request(request):
        if time.monotonic() < end_time:
            throttled_buckets.add(request.path.split("?")[0].split("/")[1])
            return "KMS.ThrottlingException"

    minio.create_bucket(ledger_bucket)
    with run_s3_proxy(minio, throttle_request) as proxy:
        catalog.environment = proxy.get_environment()
        catalog.rest_server.vended_endpoint = proxy.endpoint
        lake = start_lake(catalog, "--test-switch=no-caches", ledger_url=f"s3://{ledger_bucket}")
        with run_dashboard_load(lake) as wait_for_answers:
            end_time = time.monotonic() + THROTTLING_SECONDS
            assert lake.list_ids("db.t") == [1]
            wait_for_answers(end_time)
    assert len(throttled_buckets) == 2


def test_vended_prefix_covers_files_outside_the_table(start_lake, catalog, minio):
    lake, server = start_lake(catalog, "--test-switch=no-caches"), catalog.rest_server
    for value, name in enumerate("ab"):
        location = f"{catalog.writer.properties['warehouse']}/imported/{name}"
        server.external_locations[name] = location
        table = lake.create_table("db", name)
        with table.io.new_output(f"{location}/0.parquet").create() as output:
            pq.write_table(pa.table({"id": [value]}), output)
        table.add_files([f"{location}/0.parquet"])

    assert lake.run_query("SELECT * FROM db.a, db.b") == [(0, 1)]
    server.vending_error_status = 403
    assert lake.run_query("SELECT * FROM db.b, db.a") == [(1, 0)]


def test_rejected_credentials_are_renewed_and_keep_their_connection(start_lake, catalog, minio):
    expired_tokens, ports_by_token = set(), {}

    def check_token(request):
        token = request.headers["x-amz-security-token"]
        ports_by_token.setdefault(token, set()).add(request.client_address[1])
        return "ExpiredToken" if token in expired_tokens else None

    with run_s3_proxy(minio, check_token) as proxy:
        catalog.rest_server.vended_endpoint = proxy.endpoint
        lake = start_lake(catalog, "--disable=hedging")
        assert lake.list_ids("db.t") == [1]
        expired_tokens.update(ports_by_token)
        lake.append_ids(catalog.writer.load_table("db.t"), 2)
        # A node renews the credentials of a table at most once a second.
        time.sleep(1)
        assert lake.list_ids("db.t") == [1, 2]
    old_ports, new_ports = ports_by_token.values()
    assert old_ports & new_ports


@pytest.mark.parametrize("has_own_endpoint", [True, False])
def test_node_credentials_are_used_if_the_catalog_cannot_vend(
    start_lake, catalog, minio, has_own_endpoint
):
    with run_s3_proxy(minio, lambda _: "WrongEndpoint") as wrong_store:
        if has_own_endpoint:
            catalog.environment = minio.get_environment()
            catalog.rest_server.vending_error_status = 400
        else:
            catalog.environment = wrong_store.get_environment()
            catalog.rest_server.overrides = {"s3.endpoint": minio.endpoint}
            catalog.rest_server.table_members["t"] = {"config": {}, "storage-credentials": []}
        assert start_lake(catalog).list_ids("db.t") == [1]


def test_headers_and_audience_are_sent(start_lake, catalog):
    catalog.rest_server.required_headers = {"Polaris-Realm": "east"}
    catalog.rest_server.required_form_fields = {"audience": "lake"}
    catalog.options |= {'"header.Polaris-Realm"': "east", "audience": "lake"}
    assert start_lake(catalog).list_ids("db.t") == [1]


@pytest.mark.parametrize(
    ("container_url", "size_error", "expected_methods"),
    [
        ("abfss://c@account.dfs.core.windows.net", 0, ["GET"]),
        ("wasbs://c@account.blob.core.windows.net", -9, ["GET", "HEAD", "GET"]),
        ("abfss://c@account.dfs.core.chinacloudapi.cn", 9, ["GET", "HEAD", "GET"]),
    ],
)
def test_azure_file_needs_a_head_request_only_if_its_size_is_wrong(
    start_lake, stand_in, tmp_path, container_url, size_error, expected_methods
):
    pq.write_table(pa.table({"id": [2]}), tmp_path / "0.parquet")
    content, methods = (tmp_path / "0.parquet").read_bytes(), []

    def read_blob(request, _):
        methods.append(request.command)
        headers = {"ETag": '"1"', "Last-Modified": "Wed, 01 Jan 2025 00:00:00 GMT"}
        if request.command == "HEAD":
            return 200, headers, content
        first, last = map(int, request.headers["Range"].removeprefix("bytes=").split("-"))
        headers["Content-Range"] = f"bytes {first}-{min(last, len(content) - 1)}/{len(content)}"
        return 206, headers, content[first : last + 1]

    with run_sqlite(stand_in, tmp_path) as server, run_http_server(read_blob) as url:
        server.environment |= {
            "AZURE_STORAGE_ENDPOINT": url,
            "AZURE_MSI_ENDPOINT": url,
            "AZURE_STORAGE_TOKEN": "dummy",
            "AZURE_ALLOW_HTTP": "true",
        }
        lake = start_lake(server, "--disable=hedging")
        file = DataFile.from_args(
            content=0,
            file_path=f"{container_url}/0.parquet",
            file_format="PARQUET",
            partition=Record(),
            record_count=1,
            file_size_in_bytes=len(content) + size_error,
        )
        file.spec_id = 0
        with (
            server.writer.load_table("db.t").transaction() as transaction,
            transaction.update_snapshot().fast_append() as append,
        ):
            append.append_data_file(file)
        assert lake.list_ids("db.t") == [1, 2]
    assert methods == expected_methods


def test_glue_error_with_status_400_is_retried(binary_directory, stand_in, tmp_path):
    error_types = ["FederationSourceRetryableException"]

    def call_action(request, _):
        is_failure = request.headers["x-amz-target"] == "AWSGlue.GetTable" and error_types
        error_type = error_types.pop() if is_failure else "EntityNotFoundException"
        return 400, {}, f'{{"__type": "{error_type}"}}'.encode()

    with run_http_server(call_action) as url:
        server = CatalogServer(None, "glue://", stand_in.get_environment(), {"endpoint": url})
        command = create_command(binary_directory, server, tmp_path)
        with (
            run_node(command, tmp_path, server.environment) as node,
            pytest.raises(psycopg.errors.UndefinedTable),
        ):
            Lake(server, tmp_path, [node]).list_ids("db.t")
    assert not error_types


@pytest.mark.skipif(not Path("/proc/net/tcp").exists(), reason="it reads Linux's socket table")
def test_client_connection_has_tcp_keepalive(start_lake, catalog):
    address = start_lake(catalog).nodes[0]["pg"]
    # An established socket of the node, whose pending timer is that of keepalive.
    pattern = rf": \w+:{int(address.split(':')[1]):04X} \S+ 01 \S+ 02:"
    with psycopg.connect(f"postgresql://analyst@{address}/shoal"):
        wait_until(lambda: re.search(pattern, Path("/proc/net/tcp").read_text()))


def test_advertised_name_must_not_resolve_to_loopback(binary_directory, tmp_path_factory):
    config_path = tmp_path_factory.mktemp("config") / "shoal.toml"
    config_path.write_text(f'peer_secret = "{"0123456789abcdef" * 4}"')
    command = [binary_directory / "shoal", "node", "--config", config_path]
    command += [f"--{it}={tmp_path_factory.mktemp(it).as_uri()}" for it in ["catalog", "ledger"]]
    command += [f"--{port}-listen=127.0.0.1:0" for port in ["pg", "flight", "http"]]
    # 127.1 is no address literal, but the resolver expands it without a DNS query.
    command += ["--peer-listen=0.0.0.0:0", "--advertise=127.1"]

    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    assert result.returncode != 0
    assert "no non-loopback address" in result.stderr


CURRENT_SCHEMA_QUERIES = [
    "SELECT current_schema",
    "SELECT current_schema FROM db.t",
    "SELECT table_schema FROM information_schema.tables WHERE table_schema = current_schema",
]


@pytest.mark.parametrize("sql", CURRENT_SCHEMA_QUERIES[::2])
def test_current_schema_waits_for_a_slow_catalog(start_lake, catalog, sql):
    lake = start_lake(catalog)
    catalog.rest_server.intercept_request = lambda it: time.sleep(2.5 * (it == "absent"))

    with psycopg.connect(f"postgresql://analyst@{lake.nodes[0]['pg']}/shoal") as connection:
        connection.execute("SET search_path = absent, db")
        assert connection.execute(sql).fetchall() == [("db",)]


@pytest.mark.parametrize("sql", CURRENT_SCHEMA_QUERIES)
def test_query_of_tables_fails_if_current_schema_is_unknown(start_lake, catalog, sql):
    lake = start_lake(catalog)
    catalog.rest_server.intercept_request = lambda it: ({}, 503) if it == "absent" else None

    with psycopg.connect(f"postgresql://analyst@{lake.nodes[0]['pg']}/shoal") as connection:
        connection.execute("SET search_path = db, absent")
        assert connection.execute(sql).fetchall() == [("db",)]
        connection.execute("SET search_path = absent, db")
        with pytest.raises(psycopg.errors.IoError):
            connection.execute(sql)


def test_current_schema_obeys_statement_timeout(start_lake, catalog):
    lake = start_lake(catalog)
    catalog.rest_server.intercept_request = lambda it: time.sleep(8 * (it == "analyst"))

    with psycopg.connect(f"postgresql://analyst@{lake.nodes[0]['pg']}/shoal") as connection:
        connection.execute("SET statement_timeout = '4s'")
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute("SELECT current_schema()")


def test_current_schema_needs_no_answer_from_the_catalog_for_public(start_lake, catalog):
    lake = start_lake(catalog)
    catalog.rest_server.required_headers = {"Absent": "so every request fails"}

    with psycopg.connect(f"postgresql://analyst@{lake.nodes[0]['pg']}/shoal") as connection:
        connection.execute("SET search_path = public, db")
        assert connection.execute("SELECT current_schema()").fetchall() == [("public",)]


def test_current_schema_finds_a_forbidden_namespace_in_the_listing(start_lake, catalog):
    lake = start_lake(catalog)
    catalog.rest_server.intercept_request = dict.fromkeys(["absent", "db"], ({}, 403)).get

    with psycopg.connect(f"postgresql://analyst@{lake.nodes[0]['pg']}/shoal") as connection:
        connection.execute("SET search_path = absent, db")
        assert connection.execute("SELECT current_schema()").fetchall() == [("db",)]


def test_columns_are_not_omitted_after_the_loss_of_all_access(start_lake, catalog):
    lake = start_lake(catalog)

    def deny_access(_namespace):
        if "/tables/" not in flask.request.path:
            return None
        catalog.rest_server.required_headers = {"Absent": "so every later request fails"}
        return {}, 403

    catalog.rest_server.intercept_request = deny_access
    with pytest.raises(psycopg.Error, match="400"):
        lake.run_query("SELECT column_name FROM information_schema.columns")


def test_columns_are_not_omitted_after_a_catalog_error(start_lake, catalog):
    lake = start_lake(catalog)
    catalog.rest_server.intercept_request = lambda _: (
        ({}, 400) if "/tables/" in flask.request.path else None
    )
    with pytest.raises(psycopg.Error, match="400"):
        lake.run_query("SELECT column_name FROM information_schema.columns")
