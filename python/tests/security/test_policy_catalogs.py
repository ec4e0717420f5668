"""Policies on the tables of REST and Glue. `catalogs/test_hive.py` has a Hive metastore's."""

import pyarrow.parquet as pq
from deltalake import write_deltalake

from catalogs.test_hive_locations import PARQUET_FORMAT
from support.catalog_servers import CatalogServer, run_glue, run_vending_rest
from support.policies import MEMBERS, ORDERS, check_policies, format_policy_users
from support.writable_clusters import WritableCluster


def create_iceberg_tables(server: CatalogServer) -> int:
    """Return the snapshot of `db.orders`."""
    server.writer.create_namespace("db")
    for name, rows in {"members": MEMBERS, "orders": ORDERS}.items():
        table = server.writer.create_table(("db", name), rows.schema)
        table.append(rows)
    return table.current_snapshot().snapshot_id


def test_policies_hold_with_vended_credentials(binary_directory, minio, tmp_path):
    with (
        run_vending_rest(minio, tmp_path) as server,
        WritableCluster(binary_directory, tmp_path, server) as cluster,
    ):
        snapshot_id = create_iceberg_tables(server)
        cluster.write_config(format_policy_users("db.orders"))
        check_policies(cluster.start_node(), "db.orders", snapshot_id)


def test_policies_hold_on_each_format_of_glue(binary_directory, stand_in, tmp_path):
    with (
        run_glue(stand_in, tmp_path) as server,
        WritableCluster(binary_directory, tmp_path, server) as cluster,
    ):
        snapshot_id, glue = create_iceberg_tables(server), server.writer.glue
        write_deltalake(tmp_path / "delta", ORDERS, partition_by=["tenant"])
        storage = {"Location": (tmp_path / "delta").as_uri()}
        table = {"StorageDescriptor": storage, "Parameters": {"table_type": "DELTA"}}
        glue.create_table(DatabaseName="db", TableInput={"Name": "delta", **table})

        pq.write_to_dataset(ORDERS, tmp_path / "hive", ["tenant"])
        columns = [{"Name": it, "Type": "string"} for it in ["code", "card"]]
        storage = {"InputFormat": PARQUET_FORMAT, "Columns": columns}
        table = {"Name": "hive", "PartitionKeys": [{"Name": "tenant", "Type": "bigint"}]}
        table["StorageDescriptor"] = storage | {"Location": (tmp_path / "hive").as_uri()}
        glue.create_table(DatabaseName="db", TableInput=table)
        for tenant in "123":
            location = {"Location": f"{tmp_path.as_uri()}/hive/tenant={tenant}"}
            partition = {"Values": [tenant], "StorageDescriptor": storage | location}
            glue.create_partition(DatabaseName="db", TableName="hive", PartitionInput=partition)

        versions = {"db.orders": snapshot_id, "db.delta": 0, "db.hive": None}
        cluster.write_config(format_policy_users(*versions))
        node = cluster.start_node()
        for name, version in versions.items():
            check_policies(node, name, version)
