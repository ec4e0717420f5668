//! Hive's Parquet tables. A scan asks the metastore for partitions, and lists only those that may match.

use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use datafusion::logical_expr::{BinaryExpr, Expr, Operator};
use futures::{StreamExt, TryStreamExt, stream};
use percent_encoding::percent_decode_str;
use shoal_core::{Error, ErrorKind, Result};
use shoal_scan::Constant;

use super::definition::FILE_FILTER_OPTION;
use super::parquet_definition::{ParquetDefinition, TableIdentity};
use super::pinned_table::PinnedHiveTable;
use super::{
    FileTable, Partition, PartitionCondition, PartitionStore, StorageDescriptor,
    create_table_change_error,
};
use crate::declared_schema::DeclaredSchema;
use crate::directory::{LocationFiles, LocationLoader, NULL_MARKER};
use crate::format::{TableFormat, TableSource};
use crate::metastore::Lookup;
use crate::pruning::{BoundsIndex, BoundsIndexBuilder};

const MAX_CONCURRENT_LISTINGS: usize = 32;

pub(crate) struct HiveTable {
    pub(super) namespace: String,
    pub(super) name: String,
    pub(super) identity: TableIdentity,
    pub(super) declared: DeclaredSchema,
    pub(super) locations: Arc<LocationLoader>,
    has_registered_partitions: bool,
    is_spark_source: bool,
    file_suffix: String,
    digest: u128,
    store: Arc<dyn PartitionStore>,
}

impl HiveTable {
    pub(crate) fn new(
        (namespace, name): (&str, &str),
        definition: ParquetDefinition,
        store: Arc<dyn PartitionStore>,
        locations: Arc<LocationLoader>,
    ) -> Result<Self> {
        let ParquetDefinition {
            identity,
            columns,
            has_registered_partitions,
            is_spark_source,
            file_suffix,
            digest,
        } = definition;
        let key_columns = &columns[columns.len() - identity.key_names.len()..];
        let key_names = Vec::from_iter(key_columns.iter().map(|it| it.name.as_str()));
        Ok(Self {
            declared: DeclaredSchema::new(&format!("{namespace}.{name}"), &columns, &key_names)?,
            namespace: namespace.to_owned(),
            name: name.to_owned(),
            identity,
            locations,
            has_registered_partitions,
            is_spark_source,
            file_suffix,
            digest,
            store,
        })
    }

    pub(super) fn format_name(&self) -> String {
        format!("{}.{}", self.namespace, self.name)
    }

    /// Fails unless the metastore still has this table under its name.
    pub(super) async fn check_identity(&self) -> Result<()> {
        match self.store.look_up_object(&self.namespace, &self.name, Default::default()).await? {
            Lookup::Files(FileTable::Hive(current)) if current.identity == self.identity => Ok(()),
            _ => Err(create_table_change_error(&self.namespace, &self.name)),
        }
    }

    /// Returns whether the path of `url` is in the table's directory.
    pub(super) fn contains_url(&self, url: &str) -> bool {
        let paths = [url, &self.identity.url].map(|it| self.locations.storage.resolve(it));
        matches!(paths, [Ok((_, path)), Ok((_, directory))] if path.prefix_matches(&directory))
    }

    pub(super) fn derive_condition(&self, filter: &Expr) -> Option<PartitionCondition> {
        use Operator::{Eq, Gt, GtEq, Lt, LtEq};
        let Expr::BinaryExpr(BinaryExpr { left, op: op @ (Eq | Gt | GtEq | Lt | LtEq), right }) =
            filter
        else {
            return None;
        };
        let (key_name, value) = (&left.try_as_col()?.name, right.as_literal()?.try_as_str()??);
        let key_index = self.declared.partition_columns.iter().position(|it| {
            it.physical_name == *key_name && it.data_type == DataType::Utf8View && !it.is_padded
        })?;
        let is_plain = |text: &str| {
            !text.is_empty()
                && text.bytes().all(|it| it.is_ascii_alphanumeric() || b"_-".contains(&it))
        };
        let (key_name, value) = (key_name.to_lowercase(), value.to_owned());
        (is_plain(&key_name) && is_plain(&value)).then_some(PartitionCondition {
            key_index,
            key_name,
            operator: *op,
            value,
        })
    }

    /// Returns at least the partitions that meet all `conditions`. A table without keys has one.
    pub(super) async fn list_partitions(
        &self,
        conditions: &[PartitionCondition],
    ) -> Result<Vec<Partition>> {
        if self.identity.key_names.is_empty() || !self.has_registered_partitions {
            return self.discover_partitions().await;
        }
        let partitions =
            self.store.list_partitions(&self.namespace, &self.name, conditions).await?;
        metrics::counter!("shoal_catalog_partitions_listed_total")
            .increment(partitions.len() as u64);
        Ok(partitions)
    }

    /// Returns a partition for each path `<key>=<value>/…` below the table's directory.
    async fn discover_partitions(&self) -> Result<Vec<Partition>> {
        let (url, mut names) = (&self.identity.url, vec![String::new()]);
        for key_name in &self.identity.key_names {
            let list_subdirectories = |parent: String| async move {
                let children =
                    self.locations.list_subdirectories(&format!("{url}/{parent}")).await?;
                let has_key = |name: &&String| {
                    let key =
                        name.split_once('=').map(|it| percent_decode_str(it.0).decode_utf8_lossy());
                    key.is_some_and(|it| it.to_lowercase() == *key_name)
                };
                Result::<Vec<_>>::Ok(
                    children.iter().filter(has_key).map(|it| format!("{parent}{it}/")).collect(),
                )
            };
            let listings = stream::iter(names).map(list_subdirectories);
            names = listings.buffered(MAX_CONCURRENT_LISTINGS).try_concat().await?;
        }
        let create_partition = |name: String| {
            let storage = StorageDescriptor::for_parquet(format!("{url}/{name}"));
            Partition { storage: Some(storage), ..Partition::from_name(name) }
        };
        Ok(names.into_iter().map(create_partition).collect())
    }

    /// Returns `partitions` with their storage, or fails if one no longer exists.
    pub(super) async fn load_partitions(
        &self,
        partitions: Vec<Partition>,
    ) -> Result<Vec<Partition>> {
        let expected_count = partitions.len();
        let names = partitions.into_iter().map(|it| it.name).collect();
        let partitions = self.store.load_partitions(&self.namespace, &self.name, names).await?;
        match partitions.len() < expected_count {
            true => Err(create_table_change_error(&self.namespace, &self.name)),
            false => Ok(partitions),
        }
    }

    /// Returns the URL and the files of `partition`, which has its storage.
    pub(super) async fn list_files(
        &self,
        partition: &Partition,
    ) -> Result<(Arc<str>, LocationFiles)> {
        let subject = format!("the partition {:?} of {}", partition.values, self.format_name());
        let storage = partition.storage.clone().unwrap_or_default();
        if !self.is_spark_source {
            storage.check_format(&subject)?;
        }
        let url = storage.get_url(&subject)?;
        let files = self.locations.list_files(url, self.store.get_listing_depth()).await?;
        if !files.iter().all(|it| it.url.ends_with(&self.file_suffix)) {
            let feature = format!("Spark's option {FILE_FILTER_OPTION} with a file that it omits");
            return Err(crate::create_unsupported_error(&self.format_name(), feature));
        }
        Ok((url.into(), files))
    }

    /// Returns one value for each key, or `None` where `partition` has none of the key's type.
    pub(super) fn parse_values(&self, partition: &Partition) -> Vec<Option<Constant>> {
        let columns = &self.declared.partition_columns;
        if partition.values.len() != columns.len() {
            return vec![None; columns.len()];
        }
        let texts =
            partition.values.iter().map(|it| Some(it.as_str()).filter(|it| *it != NULL_MARKER));
        columns.iter().zip(texts).map(|(column, text)| column.parse_value(text)).collect()
    }

    pub(super) fn create_value_error(&self, partition: &Partition) -> Error {
        let columns = self.declared.partition_columns.iter();
        let keys =
            Vec::from_iter(columns.map(|it| format!("{} {}", it.physical_name, it.data_type)));
        let message = format!(
            "{} has the partition {:?}, whose values do not match its keys ({})",
            self.format_name(),
            partition.values,
            keys.join(", ")
        );
        Error::new(ErrorKind::Corrupt, message)
    }

    /// Returns an index with one container for each of `partitions`. A value of `None` has no bounds.
    pub(super) fn index_partitions<'a>(
        &self,
        partitions: impl ExactSizeIterator<Item = &'a [Option<Constant>]>,
    ) -> BoundsIndex {
        let mut index = BoundsIndexBuilder::new(partitions.len());
        for (container, values) in partitions.enumerate() {
            self.declared.index_partition(&mut index, container, values.iter().map(Option::as_ref));
        }
        index.build()
    }
}

impl TableSource for HiveTable {
    fn describe_format(&self) -> &'static str {
        "a Hive table"
    }

    fn get_current_schema(&self) -> SchemaRef {
        self.declared.schema.clone()
    }

    fn get_state_digest(&self) -> u128 {
        self.digest
    }

    fn pin_current(self: Arc<Self>) -> Arc<dyn TableFormat> {
        Arc::new(PinnedHiveTable::new(self))
    }
}
