//! What the names in a view meant when Shoal created it. The view's own definition stores this.

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::TableReference;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, Result, split_namespace};
use xxhash_rust::xxh3::xxh3_64;

use super::binding::{SourceBinding, SourceColumn, list_source_columns};
use crate::dialects::Dialect;
use crate::parse::TableMention;
use crate::tables::TableSources;
use crate::{Query, Session, TEMPORARY_NAMESPACE, TableResolver};

/// The key of an encoded [`CreationBinding`]: in the metadata of the schema that describes the query of
/// `CREATE VIEW`, in that of a temporary view's, and in the summary of an Iceberg view's version.
pub const CREATION_BINDING_KEY: &str = "shoal.binding";

/// The binding of one text. It is stored as JSON, so a new field needs a default.
#[derive(Debug, Serialize, Deserialize)]
pub struct CreationBinding {
    sql_hash: u64,
    /// The query's own name for each column.
    pub(crate) query_column_names: Vec<String>,
    /// The zone of the `timestamptz` literals that have no offset.
    pub(crate) time_zone: String,
    /// The session's name for the default catalog, if that has no name of its own.
    database: Option<String>,
    /// Whether the names without a catalog were in the default catalog.
    uses_default_catalog: bool,
    relations: Vec<BoundRelation>,
}

/// One distinct table or view of the text.
#[derive(Debug, Serialize, Deserialize)]
struct BoundRelation {
    /// The catalog, the namespace and the name, as written.
    mention: (Option<String>, Option<String>, String),
    /// Without its catalog, which another cluster may name differently.
    namespace: String,
    /// Identifies the table to which the IDs of `columns` belong.
    table_id: Option<u64>,
    columns: Vec<SourceColumn>,
}

impl CreationBinding {
    /// Returns the encoded binding of `sql`, the text of `query`, which has `sources` and the result `schema`.
    pub(crate) fn encode(
        session: &Session,
        (query, sql): (&Query, &str),
        (sources, resolver): (&TableSources, &dyn TableResolver),
        schema: &Schema,
    ) -> Result<String> {
        let bind_relation = |mention: &TableMention| {
            let (table_id, columns) = describe_source(sources, &mention.reference, resolver)?;
            let namespace = split_namespace(sources.namespaces.get(&mention.reference)?).1.into();
            Some(BoundRelation { mention: copy_name(mention), namespace, table_id, columns })
        };
        let database = session.get_catalog_name(None);
        let binding = Self {
            sql_hash: xxh3_64(sql.as_bytes()),
            query_column_names: schema.fields().iter().map(|it| it.name().clone()).collect(),
            time_zone: session.get_value("TimeZone").to_owned(),
            database: session.find_fixed_catalog(database).is_none().then(|| database.to_owned()),
            uses_default_catalog: session.get_catalog().is_none(),
            relations: query.parsed.tables.iter().filter_map(bind_relation).collect(),
        };
        serde_json::to_string(&binding).map_err(|it| Error::internal(it.to_string()))
    }

    /// Returns `None` if `encoded` is not the binding of `sql`, as after another engine has copied it.
    pub fn decode(encoded: &str, sql: &str) -> Result<Option<Arc<Self>>> {
        let binding: Self = serde_json::from_str(encoded).map_err(|error| {
            Error::new(
                ErrorKind::Corrupt,
                format!("invalid {CREATION_BINDING_KEY} of a view: {error}"),
            )
        })?;
        Ok((binding.sql_hash == xxh3_64(sql.as_bytes())).then(|| binding.into()))
    }

    /// Returns the namespace of the first name that the text does not qualify.
    pub fn find_default_namespace(&self) -> Option<&str> {
        self.relations.iter().find(|it| it.mention.1.is_none()).map(|it| &*it.namespace)
    }

    /// Returns the creator's name for the default catalog, and the catalog that it now denotes.
    /// `view_catalog` is that of the view's names that have none.
    pub(crate) fn find_catalog_alias(
        &self,
        view_catalog: Option<&str>,
    ) -> Option<(String, Option<String>)> {
        let catalog = view_catalog.filter(|_| self.uses_default_catalog);
        Some((self.database.clone()?, catalog.map(str::to_owned)))
    }

    /// Returns the namespace in which the unqualified `mention` was found, unless it was temporary.
    pub(crate) fn find_namespace(&self, mention: &TableMention) -> Option<&String> {
        let namespace = &self.list_relations(mention).next()?.namespace;
        Some(namespace).filter(|it| mention.namespace.is_none() && *it != TEMPORARY_NAMESPACE)
    }

    /// Sets [`TableSources::mappings`] for the view's `query`.
    pub(crate) fn map_sources(
        &self,
        (query, dialect): (&Query, Dialect),
        sources: &mut TableSources,
        resolver: &dyn TableResolver,
    ) {
        let mentions = &query.parsed.tables;
        for (index, mention) in mentions.iter().enumerate() {
            // Several versions of one table have one name.
            let earlier = mentions[..index].iter().filter(|it| copy_name(it) == copy_name(mention));
            if let Some(relation) = self.list_relations(mention).nth(earlier.count())
                && let Some((table_id, current)) =
                    describe_source(sources, &mention.reference, resolver)
            {
                let source = SourceBinding {
                    namespace: relation.namespace.clone(),
                    name: mention.name.clone(),
                    table_id: relation.table_id,
                    candidates: vec![relation.columns.clone()],
                };
                let mapping = source.map_columns(&current, table_id, dialect);
                sources.mappings.extend(mapping.map(|it| (mention.reference.clone(), it)));
            }
        }
    }

    fn list_relations(&self, mention: &TableMention) -> impl Iterator<Item = &BoundRelation> {
        let name = copy_name(mention);
        self.relations.iter().filter(move |it| it.mention == name)
    }
}

fn copy_name(mention: &TableMention) -> (Option<String>, Option<String>, String) {
    (mention.database.clone(), mention.namespace.clone(), mention.name.clone())
}

/// Returns the [`BoundRelation::table_id`] and the columns that `reference` has now.
fn describe_source(
    sources: &TableSources,
    reference: &TableReference,
    resolver: &dyn TableResolver,
) -> Option<(Option<u64>, Vec<SourceColumn>)> {
    if let Some(view) = sources.views.get(reference) {
        return Some((None, list_source_columns(&view.definition.schema)));
    }
    let (table, name) = (sources.tables.get(reference)?, sources.table_names.get(reference)?);
    let mut columns = list_source_columns(&table.schema());
    let (table_id, column_ids) = resolver.identify_columns(name, &**table).unzip();
    for (column, id) in columns.iter_mut().zip(column_ids.into_iter().flatten()) {
        column.field_id = Some(id as i64);
    }
    Some((table_id, columns))
}
