"""A write does not hold the decoded entries of another engine's manifest."""

import re
from pathlib import Path

import pyarrow as pa
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record

from support.catalog_servers import run_sqlite
from support.writable_clusters import run_writable_cluster

FILE_COUNT = 3000
FIELD_IDS = range(1, 51)


def create_data_file(url):
    counts, bounds = dict.fromkeys(FIELD_IDS, 1), dict.fromkeys(FIELD_IDS, bytes(8))
    return DataFile.from_args(
        content=DataFileContent.DATA,
        file_path=url,
        file_format=FileFormat.PARQUET,
        partition=Record(),
        record_count=1,
        file_size_in_bytes=1,
        column_sizes=counts,
        value_counts=counts,
        null_value_counts=counts,
        lower_bounds=bounds,
        upper_bounds=bounds,
    )


def read_peak_mib(node):
    status = Path(f"/proc/{node['pid']}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) >> 10


def test_truncate_decodes_one_entry_at_a_time(binary_directory, stand_in, tmp_path):
    with (
        run_sqlite(stand_in, tmp_path) as server,
        run_writable_cluster(binary_directory, tmp_path, server) as cluster,
    ):
        schema = pa.schema([(f"c{it}", pa.int64()) for it in FIELD_IDS])
        table, connection = server.writer.create_table("db.t", schema), cluster.connect()
        connection.execute("INSERT INTO db.t (c1) VALUES (1); TRUNCATE db.t")
        with (
            table.refresh().transaction() as transaction,
            transaction.update_snapshot().fast_append() as append,
        ):
            for index in range(FILE_COUNT):
                append.append_data_file(create_data_file(f"{table.location()}/{index}.parquet"))
        initial_mib = read_peak_mib(cluster.nodes[0])
        connection.execute("TRUNCATE db.t")
        assert table.refresh().current_snapshot().summary["deleted-data-files"] == str(FILE_COUNT)
        # All decoded entries together take about 200 MiB.
        assert read_peak_mib(cluster.nodes[0]) - initial_mib < 80
