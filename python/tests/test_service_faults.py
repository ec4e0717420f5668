"""One node whose catalog, token endpoint, STS or name resolution misbehaves."""

import subprocess
import threading
import time
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta

import psycopg
import pytest
import requests
from catalog_servers import run_sqlite, run_vending_rest
from certificates import create_certificate
from nodes import LOG_NAME, TIMEOUT_SECONDS, get_metric, run_node, wait_until
from test_catalogs import Lake, create_command
from werkzeug import Request, Response
from werkzeug.serving import make_server

STS_RESPONSE = """<AssumeRoleWithWebIdentityResponse><AssumeRoleWithWebIdentityResult><Credentials>
<AccessKeyId>key</AccessKeyId><SecretAccessKey>secret</SecretAccessKey>
<SessionToken>token</SessionToken><Expiration>{}</Expiration>
</Credentials></AssumeRoleWithWebIdentityResult></AssumeRoleWithWebIdentityResponse>"""


@pytest.fixture
def start_lake(binary_directory, tmp_path):
    with ExitStack() as stack:

        def start(server) -> Lake:
            command = create_command(binary_directory, server, tmp_path)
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


def test_forbidden_namespace_has_no_tables(start_lake, catalog):
    lake = start_lake(catalog)
    lake.create_table("hidden", "u")
    catalog.rest_server.intercept_request = {"hidden": ({}, 403)}.get

    sql = "SELECT table_name FROM information_schema.columns WHERE table_schema IN ('db', 'hidden')"
    assert lake.run_query(sql) == [("t",)]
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
