"""`[oidc]`: a provider's tokens on every protocol."""

import os
import signal
import time
from collections.abc import Iterator

import psycopg
import pytest
import requests
import trino
from adbc_driver_flightsql import DatabaseOptions, dbapi

from support.identity_provider import AUDIENCE, IdentityProvider, create_key
from support.local_nodes import PASSWORD, LocalNodes, run_query
from support.nodes import TIMEOUT_SECONDS, assert_no_secret_is_stored, get_metric, wait_until
from support.trino_client import connect_trino, fetch_rows

SQL = "SELECT sum(amount) FROM sales.orders"
CLAIMS = {"groups": ["portal", "unknown"], "tenant": 7}


@pytest.fixture(scope="module")
def provider() -> Iterator[IdentityProvider]:
    with IdentityProvider() as provider:
        yield provider


@pytest.fixture(scope="module")
def nodes(binary_directory, tmp_path_factory, provider) -> Iterator[LocalNodes]:
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("oidc")) as nodes:
        nodes.write_table("sales.orders", {"tenant": [7, 7, 8], "amount": [1, 2, 40]})
        nodes.config_path.write_text(f"""
            users.ann = {{ password = "{PASSWORD}", admin = true }}
            groups.operators.admin = true
            groups.staff.tables = ["sales.*"]
            [groups.portal]
            tables = ["sales.orders"]
            row_filters."sales.orders" = "tenant = user_attribute('tenant')::bigint"
            [oidc]
            issuer = "{provider.issuer}"
            audience = "{AUDIENCE}"
            groups = ["portal", "staff"]
            attributes = ["tenant"]""")
        for _ in range(2):
            nodes.start_node()
        yield nodes


def connect_postgres(node: dict, token: str) -> psycopg.Connection:
    return psycopg.connect(f"postgresql://oidc@{node['pg']}/shoal", password=token, autocommit=True)


def call_api(node: dict, token: str, path: str, **body) -> requests.Response:
    options = {"headers": {"Authorization": f"Bearer {token}"}, "timeout": TIMEOUT_SECONDS}
    url = f"http://{node['http']}{path}"
    return requests.request("POST" if body else "GET", url, json=body or None, **options)


def read_total(node: dict, token: str) -> int:
    with connect_postgres(node, token) as connection:
        return connection.execute(SQL).fetchone()[0]


def test_token_works_on_every_protocol(nodes, provider):
    (node, other), token = nodes.nodes, provider.create_token(**CLAIMS)
    assert read_total(node, token) == 3
    query_id = call_api(node, token, "/v1/queries", sql=SQL).json()["query_id"]
    assert int(call_api(other, token, f"/v1/queries/{query_id}/result").json()["rows"][0][0]) == 3
    client = connect_trino(node, "ann", auth=trino.auth.JWTAuthentication(token))
    assert fetch_rows(client, SQL) == [[3]]
    for options in [
        {DatabaseOptions.AUTHORIZATION_HEADER.value: f"Bearer {token}"},
        {"username": "oidc", "password": token},
    ]:
        url = f"grpc://{node['flight']}"
        with dbapi.connect(url, options, autocommit=True) as flight, flight.cursor() as cursor:
            cursor.execute(SQL)
            assert cursor.fetchall() == [(3,)]
    assert_no_secret_is_stored(nodes.directory, [token.rsplit(".")[-1]])


def test_claims_decide_the_rights_and_the_owner(nodes, provider):
    node, token = nodes.nodes[0], provider.create_token(**CLAIMS)
    assert read_total(node, provider.create_token(groups="portal", tenant="8")) == 40
    assert read_total(node, provider.create_token(groups=["staff"])) == 43
    assert read_total(node, provider.create_token(groups=["staff", "portal"], tenant=8)) == 40
    for tenant in [None, ["7"], "7 OR true", "7;staff;"]:
        with pytest.raises((psycopg.errors.InsufficientPrivilege, psycopg.DataError)):
            read_total(node, provider.create_token(groups="portal", tenant=tenant))

    path = f"/v1/queries/{call_api(node, token, '/v1/queries', sql=SQL).json()['query_id']}/result"
    assert call_api(node, provider.create_token(**CLAIMS, jti="renewed"), path).status_code == 200
    for other in [{"tenant": 8}, {"sub": "bob"}, {"groups": "staff"}]:
        assert call_api(node, provider.create_token(**CLAIMS | other), path).status_code == 404
    # The subject has the name of a configured admin.
    assert run_query(node, "SELECT count(*) >= 0 FROM system.query_log", "ann") == [(True,)]
    token = provider.create_token(groups=["staff", "operators"])
    assert call_api(node, token, "/v1/queries", sql="TABLE system.query_log").status_code == 403


def test_invalid_tokens_are_refused_alike(nodes, provider):
    create_token, node = provider.create_token, nodes.nodes[0]
    changes = [{"exp": time.time() - 1}, {"exp": None}, {"exp": 1e300}, {"nbf": time.time() + 600}]
    changes += [{"aud": "other"}, {"aud": None}, {"iss": "https://other.example.com"}, {"sub": ""}]
    changes += [{"groups": ["operators"]}, {"key": create_key()}, {"header": {"crit": ["x"]}}]
    changes += [{"header": {"alg": name}} for name in ["none", "HS256", "ES256", "RS512"]]
    tokens = [create_token(**CLAIMS | change) for change in changes]
    header, _, signature = create_token(**CLAIMS).split(".")
    staff_claims = create_token(groups="staff").split(".")[1]
    unsigned = create_token(**CLAIMS, header={"alg": "none"}).rpartition(".")[0] + "."
    tokens += [f"{header}.{staff_claims}.{signature}", unsigned, "..", "x"]
    responses = [call_api(node, token, "/v1/queries", sql=SQL) for token in [*tokens, ""]]
    assert {(it.status_code, it.text) for it in responses} == {(401, responses[0].text)}
    for token in tokens:
        with pytest.raises(psycopg.OperationalError, match="authentication failed"):
            connect_postgres(node, token)


def test_session_ends_when_its_token_expires(nodes, provider):
    expiry = time.time() + 3
    with connect_postgres(
        nodes.nodes[0], provider.create_token(**CLAIMS, exp=expiry)
    ) as connection:
        wait_until(lambda: time.time() > expiry)
        with pytest.raises(psycopg.OperationalError, match="expired"):
            connection.execute(SQL)


def test_next_uri_needs_a_renewed_token_after_the_expiry(nodes, provider):
    def send_request(method: str, url: str, token: str | None, **options) -> requests.Response:
        headers = {"Authorization": token and f"Bearer {token}"}
        return requests.request(method, url, headers=headers, timeout=TIMEOUT_SECONDS, **options)

    url, expiry = f"http://{nodes.nodes[0]['http']}/v1/statement", time.time() + 3
    page = send_request("POST", url, provider.create_token(**CLAIMS, exp=expiry), data=SQL).json()
    wait_until(lambda: time.time() > expiry)
    for token in [None, provider.create_token(**CLAIMS, sub="bob")]:
        assert send_request("GET", page["nextUri"], token).status_code == 401
    while "nextUri" in page:
        page = send_request("GET", page["nextUri"], provider.create_token(**CLAIMS)).json()
    assert page["data"] == [[3]]


def test_new_key_is_fetched_and_outlasts_an_outage_and_a_reload(nodes, provider):
    node = nodes.nodes[0]
    provider.keys["second"] = create_key("ES256")
    token = provider.create_token("second", **CLAIMS)
    assert read_total(node, token) == 3
    provider.is_down = True
    try:
        unknown = provider.create_token("third", create_key(), **CLAIMS)
        assert call_api(node, unknown, "/v1/queries", sql=SQL).status_code == 401
        os.kill(node["pid"], signal.SIGHUP)
        wait_until(lambda: get_metric(node, "shoal_config_reloads_total") > 0)
        assert read_total(node, token) == 3
    finally:
        provider.is_down = False
    del provider.keys["second"]
    assert call_api(node, unknown, "/v1/queries", sql=SQL).status_code == 401
    assert call_api(node, token, "/v1/queries", sql=SQL).status_code == 401
