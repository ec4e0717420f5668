"""`[ldap]` with a real OpenLDAP server."""

import os
import signal
from collections.abc import Iterator
from contextlib import ExitStack

import psycopg
import pytest
import requests
from playwright.sync_api import expect

from support.browser import requires_chromium, run_browser
from support.certificates import create_certificate
from support.local_nodes import PASSWORD, LocalNodes
from support.login_servers import SERVICE_DN, SERVICE_PASSWORD, SUFFIX, format_entries, run_openldap
from support.nodes import TIMEOUT_SECONDS, assert_no_secret_is_stored, get_metric, wait_until
from support.protocols import query_all_protocols

SQL = "SELECT sum(amount) FROM sales.orders"
ENTRIES = format_entries(
    users={"ann": "7", "bob": "8", "root": "8", "guest": "7", "a(*)b": "7"},
    groups={"Portal": ["ann", "root", "a(*)b"], "staff": ["ann", "bob"], "operators": ["guest"]},
)


@pytest.fixture
def server(binary_directory, tmp_path_factory) -> Iterator[dict]:
    with run_openldap(binary_directory.parent, tmp_path_factory.mktemp("ldap"), ENTRIES) as server:
        yield server


@pytest.fixture
def nodes(binary_directory, tmp_path) -> Iterator[LocalNodes]:
    with LocalNodes(binary_directory, tmp_path) as nodes:
        nodes.write_table("sales.orders", {"tenant": [7, 7, 8], "amount": [1, 2, 40]})
        yield nodes


def start_node(nodes: LocalNodes, url: str, certificate, extra_keys: str = "") -> dict:
    nodes.config_path.write_text(f"""
        users.root = {{ password = "{PASSWORD}", admin = true }}
        users.superset = {{ password = "{PASSWORD}", tables = [], impersonate = ["portal"] }}
        groups.operators.admin = true
        groups.staff.tables = ["sales.*"]
        [groups.portal]
        tables = ["sales.orders"]
        row_filters."sales.orders" = "tenant = user_attribute('departmentnumber')::bigint"
        [ldap]
        url = "{url}"
        ca_certificate = "{certificate}"
        bind_dn = "{SERVICE_DN}"
        bind_password = "{SERVICE_PASSWORD}"
        user_base_dn = "ou=people,{SUFFIX}"
        group_base_dn = "ou=groups,{SUFFIX}"
        groups = ["portal", "staff"]
        attributes = ["departmentnumber"]
        {extra_keys}""")
    return nodes.start_node()


def log_in(node: dict, user: str, password: str) -> requests.Response:
    return requests.get(
        f"http://{node['http']}/v1/overview", auth=(user, password), timeout=TIMEOUT_SECONDS
    )


@pytest.mark.parametrize("scheme", ["ldaps", "ldap"])
def test_password_groups_and_attributes_work_on_every_protocol(nodes, server, scheme):
    node = start_node(nodes, server[scheme], server["certificate"])
    for user, expected in [("ann", "3"), ("bob", "43"), ("a(*)b", "3"), ("root", "40")]:
        assert query_all_protocols(node, SQL, user, f"{user}-secret") == {expected}
    assert query_all_protocols(node, SQL, "root", PASSWORD) == {"43"}
    assert query_all_protocols(node, "SELECT current_user", "BOB", "bob-secret") == {
        "ldap:bob;staff;departmentnumber=8"
    }
    assert_no_secret_is_stored(nodes.directory, ["ann-secret", SERVICE_PASSWORD])


def test_wrong_empty_and_unknown_credentials_are_refused_alike(nodes, server):
    node = start_node(nodes, server["ldaps"], server["certificate"])
    assert log_in(node, "bob", "bob-secret").ok
    credentials = [("bob", "ann-secret"), ("bob", ""), ("nobody", "x"), ("guest", "guest-secret")]
    credentials += [("bo*", "bob-secret"), ("bob)(uid=*", "bob-secret"), ("superset", "")]
    outcomes = set()
    for user, password in credentials:
        assert query_all_protocols(node, SQL, user, password) == {None}
        response = log_in(node, user, password)
        outcomes.add((response.status_code, response.text.replace(user, "")))
    assert [status for status, _ in outcomes] == [401]


@pytest.mark.parametrize("scheme", ["ldaps", "ldap"])
def test_server_with_another_certificate_is_not_trusted(nodes, server, scheme):
    node = start_node(nodes, server[scheme], create_certificate(nodes.directory)[0])
    assert log_in(node, "bob", "bob-secret").status_code == 503


def test_outage_lets_nobody_new_in(nodes, server):
    node = start_node(nodes, server["ldaps"], server["certificate"])
    assert log_in(node, "bob", "bob-secret").ok
    server["process"].kill()
    server["process"].wait()
    credentials = [("bob", "bob-secret"), ("root", PASSWORD), ("bob", "x"), ("ann", "ann-secret")]
    assert [log_in(node, *it).status_code for it in credentials] == [200, 200, 503, 503]


def forget_logins(node: dict) -> None:
    """A reload has the effect of waiting for 60 s."""
    count = get_metric(node, "shoal_config_reloads_total")
    os.kill(node["pid"], signal.SIGHUP)
    wait_until(lambda: get_metric(node, "shoal_config_reloads_total") > count)


def open_session(node: dict, user: str, password: str, **options) -> psycopg.Connection:
    url = f"postgresql://{node['pg']}/shoal"
    return psycopg.connect(url, user=user, password=password, autocommit=True, **options)


ANN_DN, STAFF_DN = f"uid=ann,ou=people,{SUFFIX}", f"cn=staff,ou=groups,{SUFFIX}"
CHANGES = {
    "entry": f"dn: {ANN_DN}\nchangetype: delete",
    "group": f"dn: {STAFF_DN}\nchangetype: modify\ndelete: member\nmember: {ANN_DN}",
    "attribute": f"dn: {ANN_DN}\nchangetype: modify\ndelete: departmentNumber",
    "password": f"dn: {ANN_DN}\nchangetype: modify\nreplace: userPassword\nuserPassword: other",
}


@pytest.mark.parametrize("change", CHANGES)
def test_change_of_an_entry_ends_its_sessions(nodes, server, change):
    node = start_node(nodes, server["ldaps"], server["certificate"])
    options = {"auth": ("ann", "ann-secret"), "timeout": TIMEOUT_SECONDS}
    page = requests.post(f"http://{node['http']}/v1/statement", SQL, **options).json()
    forget_logins(node)
    assert requests.get(page["nextUri"], timeout=TIMEOUT_SECONDS).ok
    with (
        open_session(node, "ANN", "ann-secret") as session,
        open_session(node, "superset", PASSWORD, options="-c role=ann") as impersonation,
        open_session(node, "bob", "bob-secret") as other_session,
    ):
        server["modify"](CHANGES[change])
        forget_logins(node)

        assert other_session.execute(SQL).fetchall() == [(43,)]
        # An impersonation does not depend on the entry's password.
        for connection in [session] if change == "password" else [session, impersonation]:
            with pytest.raises(psycopg.errors.InvalidPassword):
                connection.execute(SQL)
    assert requests.get(page["nextUri"], timeout=TIMEOUT_SECONDS).status_code == 401
    response = requests.get(page["nextUri"], auth=("ann", "other"), timeout=TIMEOUT_SECONDS)
    assert response.status_code == (200 if change == "password" else 401)


def test_outage_fails_the_statements_of_a_session_and_keeps_it_open(nodes, server):
    node = start_node(nodes, server["ldaps"], server["certificate"])
    with open_session(node, "bob", "bob-secret") as session:
        server["process"].kill()
        server["process"].wait()
        forget_logins(node)
        for _ in range(2):
            with pytest.raises(psycopg.errors.IoError, match="LDAP"):
                session.execute(SQL)


def test_outage_does_not_keep_a_transaction_open(nodes, server):
    node = start_node(nodes, server["ldaps"], server["certificate"])
    cases = [(sql, is_extended) for sql in ("COMMIT", "ROLLBACK") for is_extended in (False, True)]
    with ExitStack() as stack:
        sessions = [stack.enter_context(open_session(node, "bob", "bob-secret")) for _ in cases]
        for session in sessions:
            session.execute(f"BEGIN; {SQL}")
        server["process"].kill()
        server["process"].wait()
        forget_logins(node)
        for session, (sql, is_extended) in zip(sessions, cases, strict=True):
            assert session.execute(sql, binary=is_extended).statusmessage == sql
            with pytest.raises(psycopg.errors.IoError, match="LDAP"):
                session.execute(f"COMMIT; {SQL}")


@requires_chromium
def test_browser_signs_in_to_the_web_ui(nodes, server):
    node = start_node(nodes, server["ldaps"], server["certificate"])
    with run_browser() as browser:
        pages = {
            password: browser.new_page(http_credentials={"username": "bob", "password": password})
            for password in ["bob-secret", "ann-secret"]
        }
        assert [it.goto(f"http://{node['http']}").status for it in pages.values()] == [200, 401]
        expect(pages["bob-secret"].locator("main#overview")).to_be_visible()
        assert pages["bob-secret"].evaluate("fetch('/v1/overview').then(it => it.status)") == 200
        expect(pages["ann-secret"].locator("body")).to_contain_text("valid user name and password")


def test_member_of_a_granted_group_is_impersonated(nodes, server):
    node = start_node(nodes, server["ldaps"], server["certificate"])
    for role, expected in [("ann", "3"), ("bob", None), ("root", None), ("an*", None)]:
        assert query_all_protocols(node, SQL, "superset", PASSWORD, role) == {expected}
    # The lookup without a password must not count as a login.
    assert log_in(node, "ann", "").status_code == 401
    assert query_all_protocols(node, SQL, "bob", "bob-secret", "ann") == {None}


def test_search_that_continues_at_another_server_refuses_the_login(
    nodes, binary_directory, tmp_path_factory
):
    partners = f"ou=partners,ou=groups,{SUFFIX}"
    referral = f"dn: {partners}\nobjectClass: referral\nobjectClass: extensibleObject\n"
    entries = f"{ENTRIES}\n{referral}ref: ldap://partners.invalid/{partners}\n"
    with run_openldap(binary_directory.parent, tmp_path_factory.mktemp("ldap"), entries) as server:
        node = start_node(nodes, server["ldaps"], server["certificate"])
        assert log_in(node, "bob", "bob-secret").status_code == 503


def test_user_with_several_names_has_an_unshared_one_and_the_groups_of_all(
    nodes, binary_directory, tmp_path_factory
):
    entries = ENTRIES
    for name, aliases in {"ann": ["accounts"], "bob": ["accounts", "b.smith"]}.items():
        values = "".join(f"uid: {it}\n" for it in [name, *aliases])
        entries = entries.replace(f"sn: {name}\n", f"sn: {name}\n{values}")
    entries = entries.replace(
        f"cn=Portal,ou=groups,{SUFFIX}\n", f"cn=Portal,ou=groups,{SUFFIX}\nou: bob\n"
    )
    with run_openldap(binary_directory.parent, tmp_path_factory.mktemp("ldap"), entries) as server:
        group_filter = 'group_filter = "(|(member={dn})(ou={user}))"'
        node = start_node(nodes, server["ldaps"], server["certificate"], group_filter)
        sql = "SELECT split_part(current_user, ';', 1)"
        assert query_all_protocols(node, sql, "ann", "ann-secret") == {"ldap:ann"}
        assert query_all_protocols(node, sql, "bob", "bob-secret") == {"ldap:b.smith"}
        assert query_all_protocols(node, SQL, "bob", "bob-secret") == {"40"}
