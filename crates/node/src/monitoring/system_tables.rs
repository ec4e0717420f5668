//! The tables of the `system` namespace.

use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use arrow::record_batch::RecordBatch;
use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use futures::future::join_all;
use shoal_catalog::Catalog;
use shoal_core::{Error, ErrorKind, Result, TableVersion};
use shoal_monitor::{
    CostDimension, CostSelection, Monitor, create_capacity_batch, create_cost_batch,
    create_empty_log_batch, create_node_batch, create_query_batch, create_resource_batch,
};
use shoal_sql::Session;
use shoal_storage::Storage;

use super::padded_table::add_missing_columns;
use crate::{NodeOptions, VirtualTable, VirtualTables};

const NAMESPACE: &str = "system";
const QUERY_LOG_NAME: &str = "query_log";

/// The ledger is a warehouse too, whose only table is the query log.
pub(crate) fn format_query_log_url(ledger_url: &str) -> String {
    format!("{}/{NAMESPACE}/{QUERY_LOG_NAME}", ledger_url.trim_end_matches('/'))
}

pub(crate) async fn create_system_tables(
    monitor: &Arc<Monitor>,
    storage: Storage,
    options: &NodeOptions,
) -> Result<VirtualTables> {
    let ledger =
        Catalog::open(&options.ledger_url, storage, options.get_file_index_bytes()).await?;
    let mut tables = VirtualTables::default();
    tables.add_table(NAMESPACE, "nodes", Arc::new(SystemTable::Nodes(monitor.clone())));
    tables.add_table(NAMESPACE, "queries", Arc::new(SystemTable::Queries(monitor.clone())));
    tables.add_table(NAMESPACE, "costs", Arc::new(SystemTable::Costs(monitor.clone())));
    tables.add_table(NAMESPACE, "resources", Arc::new(SystemTable::Resources(monitor.clone())));
    tables.add_table(NAMESPACE, "capacity", Arc::new(SystemTable::Capacity(monitor.clone())));
    tables.add_table(NAMESPACE, QUERY_LOG_NAME, Arc::new(SystemTable::QueryLog(Box::new(ledger))));
    Ok(tables)
}

enum SystemTable {
    Nodes(Arc<Monitor>),
    Queries(Arc<Monitor>),
    Costs(Arc<Monitor>),
    Resources(Arc<Monitor>),
    Capacity(Arc<Monitor>),
    QueryLog(Box<Catalog>),
}

impl fmt::Debug for SystemTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SystemTable")
    }
}

#[async_trait]
impl VirtualTable for SystemTable {
    fn get_schema(&self) -> SchemaRef {
        match self {
            Self::Nodes(_) => create_node_batch(&[]).schema(),
            Self::Queries(_) => create_query_batch(&[]).schema(),
            Self::Costs(_) => create_cost_batch(&[]).schema(),
            Self::Resources(_) => create_resource_batch(None).schema(),
            Self::Capacity(_) => create_capacity_batch(None).schema(),
            Self::QueryLog(_) => create_empty_log_batch().schema(),
        }
    }

    async fn read_rows(&self, session: &Session) -> Result<RecordBatch> {
        Ok(match self {
            Self::Nodes(monitor) => {
                session.get_grants().check_statistics("the load of the nodes")?;
                create_node_batch(&monitor.list_nodes().await)
            }
            Self::Queries(monitor) => {
                session.get_grants().check_statistics("the list of queries")?;
                create_query_batch(&monitor.list_queries(session.get_grants()).await)
            }
            Self::Costs(monitor) => {
                session.get_grants().check_statistics("the costs of queries")?;
                let rankings = CostDimension::ALL.map(|by| {
                    monitor.rank_costs(
                        session.get_grants(),
                        CostSelection { by, ..Default::default() },
                    )
                });
                create_cost_batch(&join_all(rankings).await)
            }
            Self::Resources(monitor) => {
                session.get_grants().check_statistics("the use of resources")?;
                create_resource_batch(Some(&monitor.get_overview(session.get_grants()).await))
            }
            Self::Capacity(monitor) => {
                session.get_grants().check_statistics("the use of resources")?;
                create_capacity_batch(Some(&monitor.get_overview(session.get_grants()).await))
            }
            Self::QueryLog(_) => create_empty_log_batch(),
        })
    }

    async fn load_files(&self, session: &Session) -> Result<Option<Arc<dyn TableProvider>>> {
        let Self::QueryLog(ledger) = self else { return Ok(None) };
        // A filter on the user would not do: the error of a predicate that is evaluated before it,
        // such as `query::int = 0`, would quote another user's row.
        if session.get_grants().get_visible_owner().is_some() {
            let message = format!("only an admin may read \"{NAMESPACE}.{QUERY_LOG_NAME}\"");
            return Err(Error::new(ErrorKind::PermissionDenied, message));
        }
        match ledger.load_table(NAMESPACE, QUERY_LOG_NAME, TableVersion::Current).await {
            Ok(table) => Ok(Some(add_missing_columns(table, &self.get_schema()))),
            Err(error) if error.kind == ErrorKind::UndefinedTable => Ok(None),
            Err(error) => Err(error),
        }
    }
}
