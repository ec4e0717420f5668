//! Resolves the relations whose rows are in the ledger: temporary tables and `query_result`.

use std::sync::Arc;

use shoal_core::{Error, ErrorKind, Result, TableVersion};
use shoal_ledger::{Ledger, Outcome};
use shoal_sql::{
    CREATION_BINDING_KEY, CreationBinding, Relation, SAVED_RESULT_NAMESPACE, Session, TableName,
    TemporaryObject, View, ViewText,
};
use shoal_writer::{RowSource, SavedRows, SavedTable, define_columns};

use crate::forwarding::queries::Forwarder;
use crate::forwarding::store_requests::allow_relay;
use crate::submission::owners::QueryOwners;

pub(crate) struct SavedRelations {
    pub(crate) ledger: Arc<Ledger>,
    pub(crate) forwarder: Arc<Forwarder>,
    pub(crate) owners: Arc<QueryOwners>,
}

impl SavedRelations {
    /// Also returns the queries that computed the rows, all of whose grants the user still has.
    pub(super) async fn resolve_relation(
        &self,
        session: &Session,
        name: &TableName,
    ) -> Result<(Relation, Vec<RowSource>)> {
        let (schema, rows) = match (name.namespace == SAVED_RESULT_NAMESPACE, &name.version) {
            (true, TableVersion::Named(query_id)) => {
                let rows = self.wait_for_rows(session, query_id.parse()?).await?;
                let schema = allow_relay(rows.read_schema(&self.ledger)).await?;
                (define_columns(&schema, None)?, rows)
            }
            (true, _) => {
                let message = "the argument of query_result must be a constant query ID";
                return Err(Error::new(ErrorKind::InvalidParameter, message));
            }
            (false, TableVersion::Current) => {
                let object = session.get_temporary_objects()?.get_object(&name.name)?;
                if let Some(view) = convert_view(object)? {
                    return Ok((Relation::View(view.into()), Vec::new()));
                }
                (object.schema.clone(), load_rows(session, object)?)
            }
            (false, _) => {
                let message = format!("the temporary table {:?} has no snapshots", name.name);
                return Err(Error::new(ErrorKind::Unsupported, message));
            }
        };
        let sources = rows.sources.clone();
        let table = SavedTable { name: name.name.clone(), schema, rows, has_row_indexes: false };
        Ok((Relation::Table(Arc::new(table)), sources))
    }

    /// Applies the checks of a reattachment, and returns the saved error of a query that failed.
    pub(crate) async fn wait_for_rows(
        &self,
        session: &Session,
        query_id: shoal_core::QueryId,
    ) -> Result<SavedRows> {
        self.owners.check_access(&self.forwarder, session.get_grants(), query_id).await?;
        let manifest = self.forwarder.wait_for_outcome(query_id).await?;
        session.get_grants().check_required(&manifest.header.get_required_grants())?;
        let mut rows = match &manifest.outcome {
            Outcome::Succeeded(result) => SavedRows::from_result(&manifest.header, result),
            Outcome::Failed(error) | Outcome::Cancelled(error) => return Err(error.clone()),
        };
        if manifest.header.user != session.get_user() {
            // Only an administrator reads the result of another user.
            rows.sources[0].listing_grants = session.get_grants().to_required();
        }
        Ok(rows)
    }
}

fn load_rows(session: &Session, table: &TemporaryObject) -> Result<SavedRows> {
    let rows = SavedRows::from_object(table)?;
    for RowSource { tables, listing_grants } in &rows.sources {
        session.get_grants().check_required(&listing_grants.clone().with_tables(tables))?;
    }
    Ok(rows)
}

fn convert_view(object: &TemporaryObject) -> Result<Option<View>> {
    let Some(view) = object.get_view() else { return Ok(None) };
    let binding = object.schema.metadata().get(CREATION_BINDING_KEY);
    Ok(Some(View {
        version_hash: 0,
        schema: object.schema.clone(),
        has_query_types: true,
        creation_binding: binding.map_or(Ok(None), |it| CreationBinding::decode(it, &view.sql))?,
        created_at_ms: Some(view.created_at_ms),
        schema_log: [(view.created_at_ms, object.schema.clone())].into(),
        texts: vec![ViewText { dialect: view.dialect.clone(), sql: view.sql.clone() }],
        query_column_names: Some(view.query_column_names.clone()),
        default_catalog: None,
        default_namespace: None,
    }))
}
