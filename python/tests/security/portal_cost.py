"""The CPU time of the portal's pages with tokens and row filters, against filters in their SQL.

It is a benchmark, so pytest runs it only by name, and SHOAL_PORTAL_LAKE names a mixed lake.
SHOAL_PORTAL_POLICY_FLAGS has further flags for the node with the filters.
"""

import json
import os
import re
import shutil
import subprocess
from collections import Counter

import requests

from shoal_peers.engine import measure_process_cpu_seconds
from shoal_peers.workspace import WAREHOUSE_URL, create_store_environment, run_store
from support.identity_provider import AUDIENCE, IdentityProvider
from support.local_nodes import LocalNodes

ROUND_PAGE_COUNT = int(os.environ.get("SHOAL_PORTAL_PAGE_COUNT", "400"))
# The first only fills the caches.
ROUND_COUNT = 4
TENANT_CONDITION = re.compile(r'(?:"?\w+"?\.)?"?shipper_id"? = (\d+)')
STATIC_TOKEN = "0123456789abcdef"


def format_config(issuer: str) -> str:
    condition = "shipper_id = user_attribute('shipper_id')::integer"
    tables = ["shipments", "invoices", "tracking_events", "shippers"]
    filters = "\n".join(f'row_filters."freight.{it}" = "{condition}"' for it in tables)
    return f"""
        users.application = {{ tokens = ["{STATIC_TOKEN}"], tables = ["freight.*"] }}
        oidc = {{ issuer = "{issuer}", audience = "{AUDIENCE}", groups = ["portal"], \
            attributes = ["shipper_id"] }}
        [groups.portal]
        tables = ["freight.*"]
        {filters}"""


def run_query(session: requests.Session, node: dict, token: str, sql: str) -> tuple[float, list]:
    url, headers = f"http://{node['http']}/v1/queries", {"Authorization": f"Bearer {token}"}
    start_seconds = measure_process_cpu_seconds([node["pid"]])
    status = session.post(url, json={"sql": sql, "workload_class": "dashboard"}, headers=headers)
    assert status.ok, status.text
    rows = session.get(f"{url}/{status.json()['query_id']}/result", headers=headers).json()["rows"]
    return measure_process_cpu_seconds([node["pid"]]) - start_seconds, sorted(rows, key=str)


def read_counter(session: requests.Session, node: dict, name: str) -> int:
    headers = {"Authorization": f"Bearer {STATIC_TOKEN}"}
    text = session.get(f"http://{node['http']}/metrics", headers=headers).text
    return int(re.search(rf"^{name} (\d+)", text, re.MULTILINE)[1])


def test_policies_cost_little_more_than_conditions(binary_directory, tmp_path):
    lake = os.environ["SHOAL_PORTAL_LAKE"]
    command = [binary_directory / "shoal-bench", "pages", f"--lake={lake}"]
    output = subprocess.check_output([*command, f"--count={ROUND_COUNT * ROUND_PAGE_COUNT}"])
    pages = list(map(json.loads, output.splitlines()))
    shutil.copytree(lake, tmp_path / "store/lake/warehouse", copy_function=os.link)
    with (
        run_store(tmp_path / "store", "instant") as store_url,
        IdentityProvider() as provider,
        LocalNodes(binary_directory, tmp_path / "policy", memory_limit="6GiB") as with_policy,
        LocalNodes(binary_directory, tmp_path / "plain", memory_limit="6GiB") as without_policy,
        requests.Session() as session,
    ):
        policy_flags = os.environ.get("SHOAL_PORTAL_POLICY_FLAGS", "").split()
        for nodes, flags in [(with_policy, policy_flags), (without_policy, [])]:
            nodes.catalog_url = WAREHOUSE_URL
            nodes.config_path.write_text(format_config(provider.issuer))
            nodes.start_node(
                *flags, environment={**os.environ, **create_store_environment(store_url)}
            )
        [policy_node], [plain_node] = with_policy.nodes, without_policy.nodes
        pids, ratios, panel_seconds = [policy_node["pid"], plain_node["pid"]], [], Counter()
        for index in range(ROUND_COUNT):
            start_seconds, query_count = [measure_process_cpu_seconds([it]) for it in pids], 0
            for page in pages[index::ROUND_COUNT]:
                shipper_id = TENANT_CONDITION.search(page[0]["sql"])[1]
                token = provider.create_token(
                    sub=shipper_id, groups="portal", shipper_id=shipper_id
                )
                for panel in page:
                    sql = TENANT_CONDITION.sub("true", panel["sql"])
                    policy_seconds, rows = run_query(session, policy_node, token, sql)
                    plain_seconds, expected = run_query(
                        session, plain_node, STATIC_TOKEN, panel["sql"]
                    )
                    assert rows == expected, panel
                    panel_seconds[panel["template"], "policy"] += policy_seconds * (index > 0)
                    panel_seconds[panel["template"], "plain"] += plain_seconds * (index > 0)
                    query_count += 1
            policy_ms, plain_ms = (
                1000 * (measure_process_cpu_seconds([pid]) - start) / query_count
                for pid, start in zip(pids, start_seconds, strict=True)
            )
            ratios.append(policy_ms / plain_ms)
            print(f"{query_count} queries: {policy_ms:.2f} and {plain_ms:.2f} ms, {ratios[-1]:.3f}")
        for name in ["shoal_scan_rows_total", "shoal_scan_fetched_bytes_total"]:
            print(
                name, *(f"{read_counter(session, it, name):,}" for it in [policy_node, plain_node])
            )
    for name in sorted({name for name, _ in panel_seconds}):
        print(
            f"{name}: {panel_seconds[name, 'policy']:.2f} and {panel_seconds[name, 'plain']:.2f} s"
        )
    assert max(ratios[1:]) <= 1.15
