"""`[oidc]` with a real provider. `test_single_sign_on.py` has the tokens that none would sign."""

import base64
import time
from collections.abc import Iterator
from contextlib import ExitStack
from types import SimpleNamespace

import pytest
import requests
from playwright.sync_api import expect

from shoal_check.cluster import find_free_port
from support.browser import requires_chromium, run_browser
from support.local_nodes import PASSWORD, LocalNodes
from support.login_servers import fetch_token, run_provider
from support.nodes import TIMEOUT_SECONDS, assert_no_secret_is_stored
from support.oauth_client import query_with_bearer
from support.protocols import query_all_protocols

SQL = "SELECT sum(amount) FROM sales.orders"
ACCOUNTS = {
    "ann": {"groups": ["portal"], "tenant": 7},
    "bob": {"groups": ["staff"]},
    "brief": {"groups": ["staff"], "lifetime": 1},
    "guest": {"groups": ["other"]},
}


@pytest.fixture(scope="module")
def cluster(binary_directory, tmp_path_factory) -> Iterator[SimpleNamespace]:
    port = find_free_port()
    issuer = f"http://127.0.0.1:{port}"
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("oidc")) as nodes:
        nodes.write_table("sales.orders", {"tenant": [7, 7, 8], "amount": [1, 2, 40]})
        nodes.config_path.write_text(f"""
            peer_secret = "0123456789abcdef0123"
            users.root = {{ password = "{PASSWORD}", admin = true }}
            groups.staff.tables = ["sales.*"]
            [groups.portal]
            tables = ["sales.orders"]
            row_filters."sales.orders" = "tenant = user_attribute('tenant')::bigint"
            [oidc]
            issuer = "{issuer}"
            audience = "shoal"
            groups = ["portal", "staff"]
            attributes = ["tenant"]
            client_id = "shoal-ui"
            client_secret = "p31415 +/%" """)
        node, other = nodes.start_node(), nodes.start_node()
        provider = nodes.enter_context(ExitStack())

        def start_provider() -> None:
            callback = f"http://{node['http']}/ui/callback"
            provider.enter_context(
                run_provider(binary_directory.parent, port, ACCOUNTS, [callback])
            )

        start_provider()
        yield SimpleNamespace(
            node=node,
            other=other,
            issuer=issuer,
            directory=nodes.directory,
            start_provider=start_provider,
            stop_provider=provider.close,
        )


def test_token_works_on_every_protocol(cluster):
    for account, expected in [("ann", "3"), ("bob", "43")]:
        token = fetch_token(cluster.issuer, account)
        assert query_all_protocols(cluster.node, SQL, "oidc", token) == {expected}
        assert query_with_bearer(cluster.node["pg"], cluster.issuer, token, SQL) == expected


def test_expired_foreign_unsigned_and_empty_tokens_are_refused_alike(cluster, binary_directory):
    expired = fetch_token(cluster.issuer, "brief")
    with run_provider(
        binary_directory.parent, port := find_free_port(), ACCOUNTS, ["http://localhost"]
    ):
        foreign = fetch_token(f"http://127.0.0.1:{port}", "bob")
    header = base64.urlsafe_b64encode(b'{"alg":"none"}').decode().rstrip("=")
    unsigned = f"{header}.{fetch_token(cluster.issuer, 'bob').split('.')[1]}."
    other_audience = fetch_token(cluster.issuer, "bob", resource="https://other.example.com")
    time.sleep(1)
    outcomes = set()
    for token in [
        expired,
        foreign,
        other_audience,
        unsigned,
        "",
        fetch_token(cluster.issuer, "guest"),
    ]:
        assert query_all_protocols(cluster.node, SQL, "oidc", token) == {None}
        url, headers = (
            f"http://{cluster.node['http']}/v1/overview",
            {"Authorization": f"Bearer {token}"},
        )
        response = requests.get(url, headers=headers, timeout=TIMEOUT_SECONDS)
        error = query_with_bearer(cluster.node["pg"], cluster.issuer, token, SQL)
        outcomes.add((response.status_code, response.text, error))
    [(status, _, error)] = outcomes
    assert status == 401 and "authentication failed" in error


def test_outage_stops_no_valid_token_and_a_new_key_replaces_the_old(cluster):
    token = fetch_token(cluster.issuer, "ann")
    assert query_all_protocols(cluster.node, SQL, "oidc", token) == {"3"}
    cluster.stop_provider()
    assert query_all_protocols(cluster.node, SQL, "oidc", token) == {"3"}
    cluster.start_provider()
    assert query_all_protocols(cluster.node, SQL, "oidc", fetch_token(cluster.issuer, "ann")) == {
        "3"
    }
    assert query_all_protocols(cluster.node, SQL, "oidc", token) == {None}


@requires_chromium
def test_browser_signs_in_to_the_web_ui(cluster):
    url, other_url = (f"http://{it['http']}" for it in [cluster.node, cluster.other])
    with run_browser() as browser:
        page = browser.new_page()
        # The provider's form links to a font.
        page.route(lambda it: not it.startswith("http://127.0.0.1:"), lambda it: it.abort())
        page.goto(url)
        page.fill("[name=login]", "bob")
        page.fill("[name=password]", PASSWORD)
        page.click("text=Sign-in >> visible=true >> nth=-1")
        with page.expect_request(lambda it: "/ui/callback" in it.url) as callback:
            page.click("button:has-text('Continue')")
        callback_url = callback.value.url
        expect(page.locator("main#overview")).to_be_visible()
        assert page.evaluate("document.cookie").count("shoal") == 0

        response = page.request.post(f"{other_url}/v1/queries", data={"sql": "SELECT current_user"})
        result = page.request.get(f"{url}/v1/queries/{response.json()['query_id']}/result")
        assert ":bob;staff;" in result.json()["rows"][0][0]
        foreign = {"data": {"sql": SQL}, "headers": {"Origin": "https://other.example.com"}}
        assert page.request.post(f"{url}/v1/queries", **foreign).status == 403
        [cookie] = [it["value"] for it in page.context.cookies() if it["name"] == "shoal_session"]

    def get_status(path: str, **options) -> int:
        return requests.get(
            path, allow_redirects=False, timeout=TIMEOUT_SECONDS, **options
        ).status_code

    content = base64.urlsafe_b64decode(cookie + "==").replace(b":bob;", b":ann;")
    forged = base64.urlsafe_b64encode(content).decode().rstrip("=")
    assert get_status(f"{url}/v1/overview", cookies={"shoal_session": cookie}) == 200
    assert get_status(f"{url}/v1/overview", cookies={"shoal_session": forged}) == 403
    assert get_status(callback_url) == 403
    assert get_status(f"{url}/?password") == 401
    assert get_status(f"{url}/?password", auth=("root", PASSWORD)) == 200
    assert_no_secret_is_stored(cluster.directory, ["p31415", cookie])
