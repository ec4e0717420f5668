"""A login has the rights of exactly the user that it names."""

from collections.abc import Iterator

import psycopg
import pytest
import requests

from support.certificates import create_certificate
from support.identity_provider import AUDIENCE, IdentityProvider
from support.local_nodes import PASSWORD, LocalNodes
from support.nodes import TIMEOUT_SECONDS
from support.protocols import query_all_protocols

SQL = "SELECT sum(tenant) FROM sales.orders"
CONFIG = f"""
groups.service = {{ tables = ["*"], impersonate = ["portal"] }}
groups.portal = {{ tables = ["*"], row_filters."sales.orders" = "tenant = 1" }}
users.root = {{ password = "{PASSWORD}", admin = true }}
users.ann = {{ groups = ["portal"] }}
users.superset = {{ password = "{PASSWORD}", groups = ["service"] }}
users.restricted = {{ password = "{PASSWORD}", groups = ["service"], impersonate = [] }}
"""


@pytest.fixture(scope="module")
def provider() -> Iterator[IdentityProvider]:
    with IdentityProvider() as provider:
        yield provider


@pytest.fixture(scope="module")
def node(binary_directory, tmp_path_factory, provider) -> Iterator[dict]:
    with LocalNodes(binary_directory, tmp_path_factory.mktemp("logins")) as nodes:
        nodes.write_table("sales.orders", {"tenant": [1, 2]})
        keys = f'issuer = "{provider.issuer}", audience = "{AUDIENCE}", groups = ["service"]'
        nodes.config_path.write_text(f"{CONFIG}oidc = {{ {keys} }}")
        yield nodes.start_node()


def read_total(node: dict, token: str, role: str) -> int:
    url, options = f"postgresql://oidc@{node['pg']}/shoal", f"-c role={role}"
    with psycopg.connect(url, password=token, options=options) as connection:
        return connection.execute(SQL).fetchone()[0]


def test_own_impersonate_key_replaces_that_of_a_group(node):
    assert query_all_protocols(node, SQL, "superset", PASSWORD, "ann") == {"1"}
    assert query_all_protocols(node, SQL, "restricted", PASSWORD, "ann") == {None}


def test_role_that_equals_the_subject_selects_the_configured_user(node, provider):
    assert read_total(node, provider.create_token(sub="Ann", groups=["service"]), "ann") == 1
    assert read_total(node, provider.create_token(sub="Bob", groups=["service"]), "bob") == 3


def test_issuer_must_be_a_string(node, provider):
    token = provider.create_token(iss=[provider.issuer, "other"], groups=["service"])
    with pytest.raises(psycopg.OperationalError, match="authentication failed"):
        read_total(node, token, "ann")


def test_metrics_verify_no_password_that_was_sent_in_plaintext(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        certificate, key = create_certificate(tmp_path)
        tls = f'tls = {{ certificate = "{certificate}", private_key = "{key}" }}'
        nodes.config_path.write_text(CONFIG + tls)
        address = nodes.start_node()["http"]
        options = {"auth": ("root", PASSWORD), "verify": certificate, "timeout": TIMEOUT_SECONDS}
        plaintext, encrypted = (
            requests.get(f"{scheme}://{address}/metrics", **options).text
            for scheme in ["http", "https"]
        )
        assert "shoal_scan_" in encrypted and "shoal_scan_" not in plaintext
