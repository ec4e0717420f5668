//! A Hive metastore. The numbers are field IDs of its IDL, `hive_metastore.thrift`.

mod client;
mod commits;
mod locks;
mod value;

use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::logical_expr::Operator;
use shoal_core::Result;
use shoal_storage::Storage;
use thrift::protocol::TType;

use self::client::ThriftClient;
use self::value::Value;
use super::{Lookup, Metastore, PreviousLookup, RetryPolicy};
use crate::commit::MetadataFiles;
use crate::commit::{Committer, PointerCommitter};
use crate::directory::ListingDepth;
use crate::hive::{
    Column, Partition, PartitionCondition, PartitionStore, SerdeInfo, StorageDescriptor,
    TableDefinition, create_table_change_error,
};
use crate::{CatalogOptions, ObjectKind};

/// The fields of `Table`.
const TABLE_NAME: i16 = 1;
const TABLE_DATABASE: i16 = 2;
const TABLE_CREATE_TIME: i16 = 4;
const TABLE_STORAGE: i16 = 7;
const TABLE_PARTITION_KEYS: i16 = 8;
const TABLE_PARAMETERS: i16 = 9;
const TABLE_VIEW_TEXT: i16 = 10;
const TABLE_TYPE: i16 = 12;

/// Without this capability Hive 3 fails for some transactional tables, which are to be refused by name.
const INSERT_ONLY_TABLES: i32 = 2;
const PARTITION_BATCH_SIZE: usize = 300;

#[derive(Clone)]
pub(crate) struct ThriftCatalog {
    client: Arc<ThriftClient>,
    /// It sends no hedge, which would occupy another of the few connections.
    policy: Arc<RetryPolicy>,
}

impl ThriftCatalog {
    /// `address` follows `thrift://`.
    pub(crate) fn open(address: &str, options: &CatalogOptions, storage: &Storage) -> Result<Self> {
        let [] = options.get_options("a Hive metastore", [])?;
        let client = ThriftClient::new(address, storage.get_max_metadata_bytes() as usize)?;
        Ok(Self { client: client.into(), policy: RetryPolicy::without_hedging().into() })
    }

    /// Returns `None` for the exception `absence_id`, which is the method's `NoSuchObjectException`.
    async fn read_object(
        &self,
        method: &'static str,
        arguments: Value,
        absence_id: Option<i16>,
    ) -> Result<Option<Value>> {
        let send = || async {
            match self.client.call_method(method, arguments.clone(), false).await? {
                Err(exception) if Some(exception.id) == absence_id => Ok(None),
                reply => reply.map(Some).map_err(|exception| exception.into_error()),
            }
        };
        self.policy.send_with_retries(send).await
    }

    /// A metastore also accepts other spellings of a name, such as `@hive#db` or one with spaces, under
    /// which a table's policy would not apply.
    async fn find_table(&self, namespace: &str, name: &str) -> Result<Option<Value>> {
        if !is_plain_name(namespace) || !is_plain_name(name) {
            return Ok(None);
        }
        let capabilities = Value::create_list(TType::I32, [Value::I32(INSERT_ONLY_TABLES)]);
        let capabilities = Value::create_struct([(1, capabilities)]);
        let request =
            Value::create_struct([(1, namespace.into()), (2, name.into()), (3, capabilities)]);
        // Hive 4.0.1 removed `get_table`.
        let result =
            self.read_object("get_table_req", Value::create_struct([(1, request)]), Some(2));
        let table = result.await?.map(|it| it.get_field(1).clone());
        Ok(table.filter(|it| {
            *it.get_field(TABLE_DATABASE) == namespace.into()
                && *it.get_field(TABLE_NAME) == name.into()
        }))
    }
}

/// Returns whether a metastore would store `name` as it is.
fn is_plain_name(name: &str) -> bool {
    name == name.trim().to_lowercase() && !name.starts_with('@')
}

#[async_trait]
impl Metastore for ThriftCatalog {
    async fn check_access(&self) -> Result<()> {
        self.list_namespaces().await.map(drop)
    }

    fn create_committer(self: Arc<Self>, files: MetadataFiles) -> Arc<dyn Committer> {
        Arc::new(PointerCommitter { store: self, files })
    }

    fn get_partition_store(self: Arc<Self>) -> Option<Arc<dyn PartitionStore>> {
        Some(self)
    }

    async fn look_up_object(
        &self,
        namespace: &str,
        name: &str,
        _: PreviousLookup<'_>,
    ) -> Result<Lookup> {
        let Some(table) = self.find_table(namespace, name).await? else {
            return Ok(Lookup::Absent);
        };
        decode_table(&table).resolve_format(&format!("{namespace}.{name}"))
    }

    async fn find_declared_schema(&self, namespace: &str, name: &str) -> Result<Option<SchemaRef>> {
        let table = self.find_table(namespace, name).await?;
        Ok(table
            .and_then(|it| decode_table(&it).find_declared_schema(&format!("{namespace}.{name}"))))
    }

    async fn list_namespaces(&self) -> Result<Vec<String>> {
        let names = self.read_object("get_all_databases", Value::create_struct([]), None).await?;
        Ok(names.iter().flat_map(Value::to_texts).collect())
    }

    async fn list_objects(&self, namespace: &str) -> Result<Vec<(String, ObjectKind)>> {
        if !is_plain_name(namespace) {
            return Ok(Vec::new());
        }
        let all_types = Value::create_list(TType::String, []);
        let arguments =
            Value::create_struct([(1, namespace.into()), (2, "*".into()), (3, all_types)]);
        let tables = self.read_object("get_table_meta", arguments, None).await?;
        // The namespace is a pattern.
        let tables = tables
            .iter()
            .flat_map(Value::get_elements)
            .filter(|it| *it.get_field(1) == namespace.into());
        let describe_table = |table: &Value| {
            let is_view = *table.get_field(3) == "VIRTUAL_VIEW".into();
            Some((
                table.get_field(2).to_text()?,
                if is_view { ObjectKind::View } else { ObjectKind::Table },
            ))
        };
        Ok(tables.filter_map(describe_table).collect())
    }
}

#[async_trait]
impl PartitionStore for ThriftCatalog {
    fn get_listing_depth(&self) -> ListingDepth {
        ListingDepth::Children
    }

    /// Only equalities are sent: the order of a metastore's strings is its database's collation.
    async fn list_partitions(
        &self,
        namespace: &str,
        name: &str,
        conditions: &[PartitionCondition],
    ) -> Result<Vec<Partition>> {
        // An empty value matches any.
        let mut values = vec![""];
        for condition in conditions.iter().filter(|it| it.operator == Operator::Eq) {
            values.resize(values.len().max(condition.key_index + 1), "");
            values[condition.key_index] = &condition.value;
        }
        let values = Value::create_list(TType::String, values.into_iter().map(Value::from));
        let arguments = [(1, namespace.into()), (2, name.into()), (3, values), (4, Value::I16(-1))];
        // In Hive 2, `get_partition_names` returns no names for a table that does not exist.
        let names =
            self.read_object("get_partition_names_ps", Value::create_struct(arguments), Some(2));
        let names = names.await?.ok_or_else(|| create_table_change_error(namespace, name))?;
        Ok(names.to_texts().into_iter().map(Partition::from_name).collect())
    }

    async fn load_partitions(
        &self,
        namespace: &str,
        name: &str,
        names: Vec<String>,
    ) -> Result<Vec<Partition>> {
        let mut partitions = Vec::new();
        for names in names.chunks(PARTITION_BATCH_SIZE) {
            let names =
                Value::create_list(TType::String, names.iter().map(|it| it.as_str().into()));
            let arguments =
                Value::create_struct([(1, namespace.into()), (2, name.into()), (3, names)]);
            let batch = self.read_object("get_partitions_by_names", arguments, Some(2)).await?;
            let batch = batch.ok_or_else(|| create_table_change_error(namespace, name))?;
            partitions.extend(batch.get_elements().iter().map(|it| Partition {
                values: it.get_field(1).to_texts(),
                name: String::new(),
                storage: Some(StorageDescriptor {
                    columns: None,
                    ..decode_storage(it.get_field(6))
                }),
            }));
        }
        Ok(partitions)
    }
}

fn decode_table(table: &Value) -> TableDefinition {
    TableDefinition {
        view_original_text: table.get_field(TABLE_VIEW_TEXT).to_text(),
        create_time: match table.get_field(TABLE_CREATE_TIME) {
            Value::I32(seconds) => Some((*seconds).into()),
            _ => None,
        },
        table_type: table.get_field(TABLE_TYPE).to_text(),
        parameters: Some(table.get_field(TABLE_PARAMETERS).to_text_map()),
        storage_descriptor: Some(decode_storage(table.get_field(TABLE_STORAGE))),
        partition_keys: Some(decode_columns(table.get_field(TABLE_PARTITION_KEYS))),
    }
}

fn decode_storage(storage: &Value) -> StorageDescriptor {
    StorageDescriptor {
        columns: Some(decode_columns(storage.get_field(1))),
        location: storage.get_field(2).to_text(),
        input_format: storage.get_field(3).to_text(),
        serde_info: Some(SerdeInfo {
            parameters: Some(storage.get_field(7).get_field(3).to_text_map()),
        }),
    }
}

fn decode_columns(columns: &Value) -> Vec<Column> {
    let decode_column = |column: &Value| {
        let [name, r#type, comment] = [1, 2, 3].map(|id| column.get_field(id).to_text());
        Column { name: name.unwrap_or_default(), r#type, comment }
    };
    columns.get_elements().iter().map(decode_column).collect()
}
