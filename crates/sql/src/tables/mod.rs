//! From the names in a query to pinned tables.

pub(crate) mod views;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;
use std::sync::Arc;

use arrow::datatypes::SchemaRef;
use async_trait::async_trait;
use datafusion::catalog::TableProvider;
use datafusion::common::TableReference;
use datafusion::execution::SessionState;
use datafusion::logical_expr::LogicalPlan;
use futures::future::{BoxFuture, join_all};
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result, TableVersion, format_table_name, qualify_namespace};

use self::views::binding::{SourceMapping, ViewBinding};
use self::views::{PinnedView, View};
use crate::parse::{Query, TableMention};

/// A fully qualified table and its version. It displays as `[<catalog>.]<namespace>.<name>`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TableName {
    /// The namespace, as written or from `search_path`. It is qualified: see [`qualify_namespace`].
    pub namespace: String,
    /// The table's name within `namespace`.
    pub name: String,
    /// The snapshot to read.
    pub version: TableVersion,
}

impl fmt::Display for TableName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format_table_name(&self.namespace, &self.name))
    }
}

/// What a [`TableName`] refers to.
#[derive(Clone)]
pub enum Relation {
    /// Rows that can be scanned.
    Table(Arc<dyn TableProvider>),
    /// A query, whose tables are resolved in turn.
    View(Arc<View>),
}

/// The planner's only access to data.
#[async_trait]
pub trait TableResolver: Send + Sync {
    /// Pins a table or a view. It is called once for each distinct `name` in the text of a query,
    /// and again for each of its views. All calls for one query must see one state of a table.
    ///
    /// A table that does not exist must be [`ErrorKind::UndefinedTable`], so that the next
    /// namespace in `search_path` is tried.
    async fn resolve_table(&self, name: &TableName) -> Result<Relation>;

    /// Identifies the resolved table `name` among all that had that name. Returns `None` if the
    /// selected version has no history of schemas.
    fn find_evolving_table_id(&self, _name: &TableName) -> Option<u64> {
        None
    }

    /// Returns an ID of the resolved `table`, and one of each column that a rename keeps, if its format has them.
    fn identify_columns(
        &self,
        _name: &TableName,
        _table: &dyn TableProvider,
    ) -> Option<(u64, Vec<u64>)> {
        None
    }

    /// Returns the schemas that the evolving table `name` may have had at the Unix time `millis`, or at any
    /// time if that is `None`, oldest first. There is none if the table was created later.
    async fn list_schemas_at(
        &self,
        _name: &TableName,
        _millis: Option<i64>,
    ) -> Result<Vec<SchemaRef>> {
        Ok(Vec::new())
    }

    /// Returns the binding that is stored for [`View::version_hash`], after storing that of `create`
    /// if there is none.
    async fn get_or_create_binding(
        &self,
        _version_hash: u128,
        create: BoxFuture<'_, Result<ViewBinding>>,
    ) -> Result<Arc<ViewBinding>> {
        create.await.map(Arc::new)
    }

    /// Like [`Self::resolve_table`], for a table that a policy reads. Its user needs no grant for it.
    async fn resolve_policy_table(&self, name: &TableName) -> Result<Relation> {
        self.resolve_table(name).await
    }

    /// Returns whether the resolved `table` lacks the masked `column`, and has none that may have its values.
    fn is_mask_obsolete(&self, _table: &TableName, _column: &str) -> bool {
        false
    }

    /// Returns whether the user may not read `name`, in which case `search_path` skips it.
    fn is_hidden(&self, _name: &TableName) -> bool {
        false
    }

    /// Returns a digest of all that the rows of `table` depend on. A query that scans a table without one
    /// uses no template and shares no result.
    fn find_table_digest(&self, _table: &dyn TableProvider) -> Option<u128> {
        None
    }

    /// Fails if the optimised `plan` uses a part of a table that cannot be read.
    fn check_plan(&self, _plan: &LogicalPlan) -> Result<()> {
        Ok(())
    }

    /// Returns the optimised `plan` with tables that skip the files whose rows its joins would drop.
    async fn prune_tables(&self, plan: LogicalPlan, _state: &SessionState) -> Result<LogicalPlan> {
        Ok(plan)
    }
}

/// The query that a user reads in place of `table`. No policy applies to its own tables.
pub(crate) struct PinnedPolicy {
    pub(crate) table: TableName,
    pub(crate) query: Query,
    /// The masks in the select list of `query`, by column.
    pub(crate) column_masks: BTreeMap<String, String>,
    pub(crate) sources: TableSources,
}

/// What the names in one query, or in one view, refer to.
#[derive(Default)]
pub(crate) struct TableSources {
    pub(crate) tables: HashMap<TableReference, Arc<dyn TableProvider>>,
    pub(crate) views: HashMap<TableReference, PinnedView>,
    /// In a view, the columns of each table or view whose schema may have changed since its creation.
    pub(crate) mappings: HashMap<TableReference, Arc<SourceMapping>>,
    /// The policy of each entry of `tables` that has one.
    pub(crate) policies: HashMap<TableReference, PinnedPolicy>,
    /// The resolved name of each entry of `tables`.
    pub(crate) table_names: HashMap<TableReference, TableName>,
    /// The entries of `tables` that a policy reads in their current state, although the transaction keeps its own.
    pub(crate) unpinned_tables: HashSet<TableReference>,
    /// The qualified namespace of each table or view.
    pub(crate) namespaces: HashMap<TableReference, String>,
    /// A view's name for a catalog, and that catalog.
    pub(crate) catalog_alias: Option<(String, Option<String>)>,
}

impl TableSources {
    /// Returns an upper bound on the stack that planning `query` uses, with these views expanded.
    pub(crate) fn estimate_stack_bytes(&self, query: &Query) -> usize {
        let views = self.views.values();
        let view_bytes = views.map(|view| view.sources.estimate_stack_bytes(&view.body.query));
        let policy_bytes =
            self.policies.values().map(|it| it.sources.estimate_stack_bytes(&it.query));
        query.parsed.stack_bytes + view_bytes.chain(policy_bytes).max().unwrap_or(0)
    }
}

/// Resolves `mentions` concurrently, in one round per entry of `search_path` that is needed.
/// Each has its catalog and its version. A `view_namespace` replaces `search_path`.
pub(crate) async fn resolve_tables(
    mut mentions: Vec<(&TableMention, Option<&str>, TableVersion)>,
    view_namespace: Option<&String>,
    search_path: &[String],
    resolver: &dyn TableResolver,
    is_policy: bool,
) -> Result<Vec<(TableReference, TableName, Relation)>> {
    let mut outcomes = HashMap::new();
    let mut relations = Vec::new();
    let mut path_index = 0;
    while !mentions.is_empty() {
        let mut names = Vec::new();
        for (mention, catalog, version) in &mentions {
            let namespace =
                mention.namespace.as_ref().or(view_namespace).or(search_path.get(path_index));
            let namespace = namespace.ok_or_else(|| create_not_found_error(mention))?;
            names.push(TableName {
                namespace: qualify_namespace(*catalog, namespace),
                name: mention.name.clone(),
                version: version.clone(),
            });
        }
        let new_names = names.iter().unique().filter(|name| !outcomes.contains_key(*name));
        let new_names = new_names.cloned().collect_vec();
        let new_outcomes = join_all(new_names.iter().map(|name| {
            if is_policy {
                resolver.resolve_policy_table(name)
            } else {
                resolver.resolve_table(name)
            }
        }))
        .await;
        outcomes.extend(new_names.into_iter().zip(new_outcomes));

        let mut unresolved = Vec::new();
        for ((mention, catalog, version), name) in mentions.into_iter().zip(&names) {
            match &outcomes[name] {
                Ok(relation) => {
                    relations.push((mention.reference.clone(), name.clone(), relation.clone()))
                }
                Err(error)
                    if mention.namespace.as_ref().or(view_namespace).is_none()
                        && (error.kind == ErrorKind::UndefinedTable
                            || resolver.is_hidden(name)) =>
                {
                    unresolved.push((mention, catalog, version));
                }
                Err(error) => return Err(error.clone()),
            }
        }
        mentions = unresolved;
        path_index += 1;
    }
    Ok(relations)
}

fn create_not_found_error(mention: &TableMention) -> Error {
    let message =
        format!("table {:?} does not exist in any namespace of search_path", mention.name);
    Error::new(ErrorKind::UndefinedTable, message)
}
