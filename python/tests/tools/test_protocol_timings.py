"""Every client of `python -m shoal_protocols` counts the rows of every case."""

from shoal_protocols.cases import create_warehouse, list_cases
from shoal_protocols.clients import CLIENTS

ROW_COUNT = 50_000


def test_clients_count_the_expected_rows(start_cluster, tmp_path):
    create_warehouse(tmp_path, ROW_COUNT)
    with start_cluster(tmp_path.as_uri()) as cluster:
        for case in list_cases(ROW_COUNT):
            counts = {name: read(cluster.nodes[0], case.sql) for name, read in CLIENTS.items()}
            assert counts == dict.fromkeys(CLIENTS, case.expected_row_count), case.name
