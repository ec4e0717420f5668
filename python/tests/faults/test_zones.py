"""Zones, pools, and readiness under faults that affect one zone or all nodes."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pytest

from shoal_faults.processes import Cluster, NodeOptions, Store, set_store_outage
from shoal_faults.record import Recorder
from shoal_faults.zones import partition_zone
from support.local_nodes import LocalNodes, call_api, is_ready, run_query, submit_query
from support.nodes import get_metric, wait_until

SQL = "SELECT sum(n) FROM test.numbers WHERE random() < 2"
EXPECTED_ROWS = [(12 * sum(range(1000)),)]


def write_numbers(nodes: LocalNodes) -> None:
    nodes.write_table("test.numbers", {"n": range(1000)}, file_count=12)


@pytest.fixture
def store(binary_directory, tmp_path):
    with closing(Store(binary_directory, tmp_path, 1)) as store:
        write_numbers(LocalNodes(binary_directory, tmp_path / "store" / "lake"))
        yield store


@pytest.fixture
def zones(binary_directory, tmp_path, store, monkeypatch):
    """Six nodes in three zones, and their addresses."""
    monkeypatch.setenv("SHOAL_TEST_SWITCH", "tiny-tasks")
    directories = tmp_path / "caches", tmp_path / "logs"
    options = NodeOptions(binary_directory / "shoal", store.address, *directories, zone_count=3)
    with (
        closing(Recorder(tmp_path / "record")) as recorder,
        closing(Cluster(options, recorder)) as cluster,
    ):
        cluster.start_nodes(6)
        nodes = [it.addresses | {"pg": it.addresses["postgres"]} for it in cluster.nodes]
        wait_until(lambda: all(get_metric(it, "shoal_cluster_members") == 6 for it in nodes))
        assert query_nodes(nodes) == [EXPECTED_ROWS] * 6
        yield cluster, nodes


def query_nodes(nodes):
    """Return the rows or the error of `SQL` at each of `nodes`."""

    def query_node(node):
        try:
            return run_query(node, SQL, "dashboard")
        except psycopg.Error as error:
            return error

    with ThreadPoolExecutor(len(nodes)) as pool:
        return list(pool.map(query_node, nodes))


@pytest.mark.parametrize("mode", ["inbound", "outbound"])
def test_both_sides_of_a_one_way_partition_answer(zones, mode):
    cluster, nodes = zones
    with partition_zone(cluster.nodes, "zone-0", mode):
        assert query_nodes(nodes) == [EXPECTED_ROWS] * 6


def test_isolated_zone_releases_its_clients_and_is_unready_until_it_returns(zones):
    cluster, nodes = zones
    isolated, others = nodes[::3], nodes[1::3] + nodes[2::3]
    with partition_zone(cluster.nodes, "zone-0", "silent"):
        outcomes = query_nodes(isolated + others)
        for error in outcomes[:2]:
            assert error.sqlstate == "58030"
            assert "lost its peers and the store" in str(error)
        assert outcomes[2:] == [EXPECTED_ROWS] * 4

        def has_gossip_removed_others():
            assert not any(map(is_ready, isolated))
            return all(get_metric(it, "shoal_cluster_members") == 2 for it in isolated)

        wait_until(has_gossip_removed_others)
        assert [it.sqlstate for it in query_nodes(isolated)] == ["58030"] * 2
    wait_until(lambda: all(map(is_ready, nodes)))
    assert query_nodes(nodes) == [EXPECTED_ROWS] * 6


def test_store_outage_makes_no_node_unready(binary_directory, tmp_path, store):
    environment = {"AWS_ENDPOINT_URL": f"http://{store.address}", "AWS_ALLOW_HTTP": "true"}
    environment |= {"AWS_ACCESS_KEY_ID": "any", "AWS_SECRET_ACCESS_KEY": "any"}
    environment |= {"AWS_REGION": "us-east-1"}
    with LocalNodes(binary_directory, tmp_path / "store" / "lake", "s3://lake") as cluster:
        # On a busy machine, a node may otherwise be unready because its CPU is slow.
        nodes = [
            cluster.start_node("--disable=avoidance", environment=environment) for _ in range(3)
        ]
        cluster.wait_for_members()
        set_store_outage(store.address, "unavailable")
        with ThreadPoolExecutor(len(nodes)) as pool:
            queries = [pool.submit(run_query, node, "SELECT random()") for node in nodes * 2]

            def have_queries_ended():
                assert all(map(is_ready, nodes))
                return all(query.done() for query in queries)

            wait_until(have_queries_ended)
        assert {query.exception().sqlstate for query in queries} == {"58030"}
        set_store_outage(store.address, None)


def test_class_runs_on_its_pool_or_on_the_others_while_that_is_empty(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as cluster:
        write_numbers(cluster)

        def count_tasks():
            return [get_metric(it, "shoal_tasks_executed_total") for it in cluster.nodes]

        def find_participants(node, user):
            """Return the IDs of the driver and the workers of one query."""
            before = count_tasks()
            path = f"/v1/queries/{submit_query(node, SQL, user, workload_class=user)}"
            [[total]] = call_api(node, f"{path}/result", user).json()["rows"]
            assert [(int(total),)] == EXPECTED_ROWS
            counts = zip(cluster.nodes, before, count_tasks(), strict=True)
            workers = {it["id"] for it, old, new in counts if new > old}
            return workers | {call_api(node, path, user).json()["driver"]}

        arguments = ["--test-switch=tiny-tasks", "--disable=avoidance"]
        dashboard = cluster.start_node("--workload-classes=dashboard", *arguments)
        assert find_participants(dashboard, "analyst") == {dashboard["id"]}

        analyst = cluster.start_node("--workload-classes=analyst", *arguments)
        cluster.wait_for_members()
        for node in cluster.nodes:
            assert find_participants(node, "dashboard") == {dashboard["id"]}
            assert find_participants(node, "analyst") == {analyst["id"]}
        demand = 'shoal_demand_threads{class="analyst"}'
        wait_until(lambda: get_metric(analyst, demand) > 0)
