"""Open bugs of tables and catalogs. Each test is expected to fail."""

from contextlib import suppress
from datetime import UTC, datetime
from time import sleep

import pytest
from psycopg.errors import DataCorrupted, InvalidParameterValue

from tables.test_table_consistency import cut_after_avro_header, get_path
from tables.test_unusual_tables import create_three_snapshots, expire_parents
from tables.test_unusual_tables import warehouse as warehouse


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="WRONG-19: no retained file has the rollback"
)
def test_time_of_a_rollback_without_a_trace_selects_no_other(warehouse):
    table = create_three_snapshots(warehouse, "rolled_back")
    first, second, _ = (snapshot.snapshot_id for snapshot in table.metadata.snapshots)
    table.manage_snapshots().set_current_snapshot(first).commit()
    sleep(0.005)
    table.manage_snapshots().set_current_snapshot(second).commit()
    rollback_millis = table.metadata.snapshot_log[-2].timestamp_ms

    def expire_first_snapshot(document: dict) -> None:
        """Leave a gap in the log, as pyiceberg does, but keep the parent ID, as Java does."""
        del document["snapshots"][0], document["metadata-log"]
        entries = document["snapshot-log"]
        document["snapshot-log"] = [it for it in entries if it["snapshot-id"] != first]

    warehouse.publish_table(table, expire_first_snapshot)

    instant = datetime.fromtimestamp((rollback_millis + 0.5) / 1000, UTC)
    sql = f"SELECT count(*) FROM db.rolled_back FOR TIMESTAMP AS OF TIMESTAMPTZ '{instant}'"
    with suppress(InvalidParameterValue):
        assert warehouse.run_query(sql) == [(1,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="WRONG-24: no count reveals the cut")
def test_cut_manifest_list_of_a_snapshot_without_counts_is_refused(warehouse):
    table = create_three_snapshots(warehouse, "uncounted")

    def remove_counts(document: dict) -> None:
        expire_parents(document)
        document["metadata-log"], document["snapshots"][0]["summary"] = [], {"operation": "append"}

    warehouse.publish_table(table, remove_counts)
    cut_after_avro_header(get_path(table.current_snapshot().manifest_list))

    with suppress(DataCorrupted):
        assert warehouse.run_query("SELECT count(*) FROM db.uncounted") == [(3,)]
