//! Tables as a Hive metastore or Glue describes them.
//!
//! A `definition` points to Iceberg's metadata or to a Delta log, or holds a `trino_view`, or is the
//! `parquet_definition` of a `table`. Its `pinned_table` lists the files of the selected `partitions`.

mod definition;
mod parquet_definition;
mod partitions;
mod pinned_table;
mod spark_columns;
mod table;
mod trino_view;
mod types;

pub(crate) use self::definition::{
    Column, FileTable, METADATA_LOCATION_KEY, SerdeInfo, StorageDescriptor, TableDefinition,
    create_iceberg_parameters,
};
pub(crate) use self::partitions::{
    Partition, PartitionCondition, PartitionStore, create_table_change_error,
};
pub(crate) use self::table::HiveTable;
pub(crate) use self::types::parse_hive_type;
