"""Dashboards refresh from the fragment cache while their tables change, and nodes are killed."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import psycopg
import pytest

from support.dashboards import FILE_COUNT, ROWS_PER_FILE, Dashboard, connect_viewer, run_query
from support.nodes import get_metric, wait_until

PANELS = [
    "SELECT count(*), sum(amount), min(id) FROM db.facts WHERE {range}",
    "SELECT count(*), sum(amount), min(id) FROM db.facts WHERE {range} AND kind < 2",
    "SELECT date_trunc('day', at), avg(amount) FROM db.facts WHERE {range} GROUP BY 1",
    "SELECT id, amount FROM db.facts WHERE {range} ORDER BY amount DESC, id LIMIT 40",
    "SELECT label, sum(amount) FROM db.facts JOIN db.kinds USING (kind) WHERE {range} GROUP BY 1",
    "SELECT label, count(*) FROM db.facts JOIN db.regions USING (kind) WHERE {range} GROUP BY 1",
]
#: Results that the index merges, results that exceed its limit, and a second range.
FURTHER_PANELS = [
    "SELECT repeat('x', 150) || id % 500, sum(amount) FROM db.facts WHERE {range} GROUP BY 1",
    "SELECT repeat('x', 900) || id, sum(amount) FROM db.facts WHERE {range} GROUP BY 1",
    "SELECT count(DISTINCT amount), percentile_disc(0.5) WITHIN GROUP (ORDER BY id) FROM db.facts"
    " WHERE {range} AND id < 700",
]
INDEX_HITS = 'shoal_result_index_lookups_total{outcome="hit"}'
INDEXED_RESULTS = "shoal_result_index_received_total"
WORKER_HITS = 'shoal_scan_cache_hits_total{entry="result"}'


@pytest.fixture
def dashboard(binary_directory: Path, tmp_path: Path) -> Iterator[Dashboard]:
    with ExitStack() as stack:
        yield Dashboard(stack, binary_directory / "shoal", tmp_path)


def test_cached_answers_equal_uncached_ones_through_every_change(dashboard):
    lake = dashboard.lake
    for panel in PANELS + FURTHER_PANELS:
        metric_name = WORKER_HITS if panel == FURTHER_PANELS[1] else INDEX_HITS
        wait_until(partial(dashboard.measure_refresh, panel, metric_name))
    changes = [lake.append_late_rows, lake.delete_keys, lake.delete_keys, lake.delete_positions]
    changes += [lake.rewrite_file, lake.change_dimensions, dashboard.replace_node]
    dashboard.random.shuffle(changes)
    changes += [
        lake.delete_keys,
        lake.roll_back,
        lake.swap_column_names,
        lake.create_facts,
        lake.replace_column,
    ]
    for change in changes:
        change()
        lake.publish_table(lake.facts)
        dashboard.refresh_panels(PANELS + FURTHER_PANELS)
        dashboard.refresh_panels(dashboard.random.sample(PANELS, 3), "Asia/Kolkata")

    dashboard.replace_node(grant="db.facts")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        run_query(dashboard.nodes[-1][0], PANELS[-1].format(range="true"))


def test_indexed_results_survive_a_replaced_node_and_a_takeover(dashboard):
    panel, nodes = PANELS[2], dashboard.nodes
    max_row_count = FILE_COUNT * ROWS_PER_FILE // 10
    wait_until(lambda: dashboard.measure_refresh(panel, "shoal_scan_rows_total") < max_row_count)
    wait_until(lambda: dashboard.measure_refresh(panel, INDEX_HITS))
    # No query runs meanwhile, so only replication can bring the results to both nodes.
    wait_until(lambda: all(get_metric(node, INDEXED_RESULTS) for node, _ in nodes))
    dashboard.replace_node()
    wait_until(lambda: all(get_metric(node, INDEXED_RESULTS) for node, _ in nodes))

    driver, process = dashboard.start_node("ledger", "db.*", "--test-switch=stall-driver")
    wait_until(lambda: get_metric(driver, "shoal_cluster_members") == 3)
    wait_until(lambda: all(get_metric(node, "shoal_cluster_members") == 3 for node, _ in nodes))
    wait_until(lambda: dashboard.measure_refresh(panel, INDEX_HITS))
    sql, notices = panel.format(range=dashboard.advance_range()), []
    with connect_viewer(driver) as connection, ThreadPoolExecutor() as pool, process:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        pool.submit(connection.execute, sql)
        wait_until(lambda: notices)
    result_sql = f"SELECT * FROM query_result('{notices[0].removeprefix('query_id=')}')"
    assert run_query(nodes[0][0], result_sql) == run_query(dashboard.reference, sql)


def test_change_that_no_key_names_is_caught(dashboard):
    """Overwriting live files in place has the effect of a key that omits a file's identity."""
    wait_until(lambda: dashboard.measure_refresh(PANELS[0], INDEX_HITS))
    for hour in range(FILE_COUNT):
        dashboard.lake.write_facts(hour, hour)
    with pytest.raises(AssertionError, match="SELECT"):
        dashboard.refresh_panels(PANELS[:1])
