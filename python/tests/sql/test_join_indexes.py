"""Joins through cached indexes while appends, late rows, deletes, upserts and compactions land."""

import subprocess
from contextlib import closing

from shoal_check.client import check_query, connect_shoal
from shoal_check.cluster import run_cluster
from shoal_check.history import read_histories
from shoal_check.parquet_reference import ParquetReference
from shoal_peers.workspace import WAREHOUSE_URL, create_store_environment, run_store

LAKE_OPTIONS = ["--mixed", "--shipments=30000", "--days=9", "--files-per-day=3"]
MATCH = "FROM freight.{} b WHERE b.shipment_id = s.shipment_id"
QUERIES = [
    """SELECT s.status, i.payment_status, count(*), sum(i.amount - s.freight_charge)
    FROM freight.shipments s JOIN freight.invoices i USING (shipment_id) GROUP BY 1, 2""",
    """SELECT s.status, i.payment_status, count(*), sum(e.event_index)
    FROM freight.tracking_events e LEFT JOIN freight.shipments s USING (shipment_id)
    LEFT JOIN freight.invoices i ON i.shipment_id = e.shipment_id AND i.amount > 50
    GROUP BY 1, 2""",
    """SELECT s.status, count(*), sum(d.event_count), max(d.latest)
    FROM freight.shipments s JOIN (SELECT shipment_id, count(*) event_count, max(event_at) latest
      FROM freight.tracking_events GROUP BY 1) d USING (shipment_id) GROUP BY 1""",
    f"""SELECT count(*), sum(s.freight_charge) FROM freight.shipments s
    WHERE EXISTS (SELECT 1 {MATCH.format("tracking_events")} AND b.event_type = 'delayed')""",
    f"""SELECT s.shipment_id FROM freight.shipments s
    WHERE NOT EXISTS (SELECT 1 {MATCH.format("invoices")})""",
    """SELECT s.tracking_number, i.invoice_number, i.paid_date FROM freight.shipments s
    LEFT JOIN freight.invoices i USING (shipment_id) WHERE s.origin_id = 3""",
]


def test_indexed_joins_follow_every_kind_of_commit(binary_directory, tmp_path):
    bench, lake = binary_directory / "shoal-bench", tmp_path / "lake/warehouse"
    subprocess.run([bench, "generate", "--lake", lake, *LAKE_OPTIONS], check=True)
    (tmp_path / "ledger").mkdir()
    with (
        run_store(tmp_path, "instant") as store_url,
        run_cluster(
            WAREHOUSE_URL,
            node_count=2,
            memory_limit="1GiB",
            environment=create_store_environment(store_url),
            node_arguments=["--test-switch=force-join-indexes"],
        ) as cluster,
        connect_shoal(cluster.get_dsn(0, "dashboard"), "freight") as connection,
    ):
        for sql in QUERIES:
            assert "by join index" in str(connection.execute(f"EXPLAIN {sql}").fetchall())
        # The partitions are compacted from the 30th change.
        for change_count in (1, 2, 2, 5, 19, 3, 4):
            command = [bench, "commit", "--lake", lake, "--target", f"--count={change_count}"]
            subprocess.run(command, check=True)
            reference = ParquetReference(lake, read_histories(lake), str(tmp_path / "spill"), 2)
            with closing(reference):
                for sql in QUERIES:
                    expected = reference.run_query(sql, reference.get_current_indexes())
                    assert check_query(connection, sql, expected, is_ordered=False) is None
