//! What a metastore provides of the partitions of a Parquet table.

use async_trait::async_trait;
use datafusion::logical_expr::Operator;
use percent_encoding::percent_decode_str;
use shoal_core::{Error, ErrorKind, Result};

use super::StorageDescriptor;
use crate::directory::ListingDepth;
use crate::metastore::Metastore;

#[derive(Clone)]
pub(crate) struct Partition {
    /// As the metastore has them, one for each partition key.
    pub values: Vec<String>,
    /// The metastore's name for it, if `storage` is `None`.
    pub name: String,
    pub storage: Option<StorageDescriptor>,
}

impl Partition {
    /// Parses `<key>=<value>/…`, whose values are escaped.
    pub(crate) fn from_name(name: String) -> Self {
        let values = name.split_terminator('/').map(|it| it.split_once('=').unwrap_or_default().1);
        let values = values.map(|it| percent_decode_str(it).decode_utf8_lossy().into_owned());
        Self { values: values.collect(), name, storage: None }
    }
}

/// A comparison of a partition key of type `string` with a constant. Other types have several
/// spellings of one value, which metastores compare as text.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct PartitionCondition {
    pub key_index: usize,
    pub key_name: String,
    pub operator: Operator,
    /// It has only ASCII letters, digits, `_` and `-`, which no metastore needs escaped.
    pub value: String,
}

/// Each request fails with [`create_table_change_error`] if the table does not exist.
#[async_trait]
pub(crate) trait PartitionStore: Metastore {
    /// Returns how other engines read the subdirectories of this metastore's partitions.
    fn get_listing_depth(&self) -> ListingDepth;

    /// Returns at least the partitions that meet all `conditions`.
    async fn list_partitions(
        &self,
        namespace: &str,
        name: &str,
        conditions: &[PartitionCondition],
    ) -> Result<Vec<Partition>>;

    /// Returns those of the partitions `names` that still exist, with their storage.
    async fn load_partitions(
        &self,
        _namespace: &str,
        _name: &str,
        _names: Vec<String>,
    ) -> Result<Vec<Partition>> {
        Ok(Vec::new())
    }
}

/// Creates the error for a table whose partitions and files may be those of different states.
pub(crate) fn create_table_change_error(namespace: &str, name: &str) -> Error {
    let message = format!(
        "{namespace}.{name} or one of its partitions was dropped, renamed or replaced while the query \
         listed its files; run the query again"
    );
    Error::new(ErrorKind::WriteConflict, message)
}
