"""`shoal_writes` counts a refusal as infinite latency, and its checksum detects changed rows."""

import math

import pyarrow as pa
import pyarrow.parquet as pq

from shoal_writes.latency import Latency, compute_latency
from shoal_writes.tables import COLUMNS, compute_checksum


def create_request(second, millis, refresh_id, error=None, workload_class="dashboard"):
    return {
        "class": workload_class,
        "refresh_id": refresh_id,
        "scheduled_micros": second * 1_000_000,
        "finished_micros": second * 1_000_000 + millis * 1000,
        "error": error,
    }


def test_window_has_only_its_dashboard_queries_and_a_refusal_is_infinite():
    requests = [create_request(10, millis, millis // 2) for millis in range(1, 100)]
    requests.append(create_request(19, 1, 0, error={"code": "53000"}))
    requests += [create_request(9, 5000, 100), create_request(20, 5000, 101)]
    requests.append(create_request(15, 5000, None, workload_class="analyst"))

    assert compute_latency(requests, 10, 10) == Latency(100, 1, 50, 99, math.inf, math.inf)


def test_checksum_ignores_order_and_detects_a_replaced_row(tmp_path):
    def compute_checksum_of(values):
        pq.write_table(pa.table(dict.fromkeys(COLUMNS.split(", "), values)), tmp_path / "rows")
        return compute_checksum([tmp_path / "rows"])

    assert compute_checksum_of([1, 2, 3]) == compute_checksum_of([3, 1, 2])
    assert compute_checksum_of([1, 2, 3]) != compute_checksum_of([1, 2, 2])
