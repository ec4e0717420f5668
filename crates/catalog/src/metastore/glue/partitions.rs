//! The partitions of Glue's Parquet tables.

use async_trait::async_trait;
use serde::Deserialize;
use serde_json::json;
use shoal_core::Result;

use super::GlueCatalog;
use crate::directory::ListingDepth;
use crate::hive::{
    Partition, PartitionCondition, PartitionStore, StorageDescriptor, create_table_change_error,
};

const MAX_EXPRESSION_LENGTH: usize = 2048;
const MAX_PAGE_SIZE: usize = 1000;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct GluePartition {
    values: Vec<String>,
    storage_descriptor: Option<StorageDescriptor>,
}

#[async_trait]
impl PartitionStore for GlueCatalog {
    /// Athena reads subdirectories.
    fn get_listing_depth(&self) -> ListingDepth {
        ListingDepth::Descendants
    }

    async fn list_partitions(
        &self,
        namespace: &str,
        name: &str,
        conditions: &[PartitionCondition],
    ) -> Result<Vec<Partition>> {
        let mut arguments = json!({
            "DatabaseName": namespace,
            "TableName": name,
            "ExcludeColumnSchema": true,
            "MaxResults": MAX_PAGE_SIZE,
        });
        let expression = format_expression(conditions);
        if (1..=MAX_EXPRESSION_LENGTH).contains(&expression.len()) {
            arguments["Expression"] = expression.into();
        }
        let partitions = match self
            .list_entities::<GluePartition>("GetPartitions", &arguments)
            .await
        {
            // The name of a key may be a keyword of Glue's parser.
            Err(error)
                if error.kind == shoal_core::ErrorKind::InvalidParameter
                    && !conditions.is_empty() =>
            {
                return self.list_partitions(namespace, name, &[]).await;
            }
            partitions => partitions?.ok_or_else(|| create_table_change_error(namespace, name))?,
        };
        let convert_partition = |it: GluePartition| Partition {
            values: it.values,
            name: String::new(),
            storage: Some(it.storage_descriptor.unwrap_or_default()),
        };
        Ok(partitions.into_iter().map(convert_partition).collect())
    }
}

fn format_expression(conditions: &[PartitionCondition]) -> String {
    let conditions = conditions.iter().filter(|it| !it.key_name.contains('-'));
    let terms = conditions.map(|it| format!("{} {} '{}'", it.key_name, it.operator, it.value));
    Vec::from_iter(terms).join(" AND ")
}
