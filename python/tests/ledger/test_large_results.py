"""Results that their producers write to the ledger, under copies, lost nodes and takeover."""

import json
import os
import signal

import pyarrow as pa
import pytest
import requests
from pyarrow import parquet

from support.local_nodes import LocalNodes, submit_query
from support.nodes import TIMEOUT_SECONDS, wait_until

FILE_COUNT = 12
FILE_ROW_COUNT = 1000
# Each task writes about 5 MB.
QUERY = "SELECT id, repeat('x', 5000) || id AS text FROM data.items"


@pytest.mark.parametrize(
    ("switches", "order"),
    [("duplicate-tasks", ""), ("force-skew", " ORDER BY id")],
)
def test_each_row_is_returned_once_after_the_driver_dies(start_cluster, tmp_path, switches, order):
    table, ledger = tmp_path / "lake/data/items", tmp_path / "ledger"
    table.mkdir(parents=True)
    ledger.mkdir()
    expected_ids = list(range(FILE_COUNT * FILE_ROW_COUNT))
    for index in range(FILE_COUNT):
        rows = pa.table({"id": expected_ids[index::FILE_COUNT]})
        parquet.write_table(rows, table / f"{index}.parquet")

    with start_cluster(
        (tmp_path / "lake").as_uri(),
        node_count=3,
        thread_count=1,
        ledger_url=ledger.as_uri(),
        node_arguments=[f"--test-switch={switches}"],
    ) as cluster:
        status = requests.post(f"{cluster.get_http_url()}/v1/queries", json={"sql": QUERY + order})
        wait_until(lambda: any(ledger.glob("files/*/*.arrows.zst")))
        os.kill(cluster.nodes[0]["pid"], signal.SIGKILL)
        response = requests.get(
            f"{cluster.get_http_url(1)}/v1/queries/{status.json()['query_id']}/result",
            headers={"Accept": "application/vnd.apache.arrow.stream"},
            timeout=TIMEOUT_SECONDS,
        )

    ids = pa.ipc.open_stream(response.content).read_all()["id"].to_pylist()
    assert (ids if order else sorted(ids)) == expected_ids
    [manifest] = ledger.glob("results/*/*.manifest")
    files = json.loads(manifest.read_text())["record"]["outcome"]["succeeded"]["files"]
    assert sum(file["row_count"] for file in files) == len(ids)


def test_result_is_compressed_in_the_ledger_and_as_the_client_accepts(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        node = nodes.start_node()
        query_id = submit_query(node, "SELECT rpad(n::text, 1000) FROM generate_series(1, 5000) n")
        url = f"http://{node['http']}/v1/queries/{query_id}/result"
        expected_body = requests.get(url, headers={"Accept-Encoding": "identity"}).content
        for codec in ["gzip", "zstd"]:
            response = requests.get(url, headers={"Accept-Encoding": codec}, stream=True)
            assert response.headers["Content-Encoding"] == codec
            body = pa.BufferReader(response.raw.read())
            assert pa.CompressedInputStream(body, codec).read() == expected_body
        stored_bytes = sum(path.stat().st_size for path in tmp_path.glob("ledger/files/*/*.zst"))
        assert 0 < stored_bytes < len(expected_body) / 10
