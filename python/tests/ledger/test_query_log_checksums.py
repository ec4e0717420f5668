"""A changed byte in a file of the query log is noticed."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from ledger.test_ledger_retention import drain_node
from support.local_nodes import LocalNodes, run_query


def test_pages_have_checksums(binary_directory, tmp_path):
    with LocalNodes(binary_directory, tmp_path) as nodes:
        node = nodes.start_node()
        nodes.write_table("db.t", {"id": [1]})
        run_query(node, "SELECT id FROM db.t")
        drain_node(node)
    path = next(tmp_path.glob("ledger/system/query_log/log_date=*/*.parquet"))
    assert len(pq.read_table(path, page_checksum_verification=True)) > 0
    content, column = bytearray(path.read_bytes()), pq.read_metadata(path).row_group(0).column(0)
    content[column.data_page_offset - 1] ^= 1
    with pytest.raises(OSError, match="CRC"):
        pq.read_table(pa.BufferReader(content), page_checksum_verification=True)
