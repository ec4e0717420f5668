//! Parses a client's SQL within the node's memory, without delaying other connections.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use shoal_core::{Error, ErrorKind, QueryAccount, Result, check_preemption};
use shoal_sql::{Dialect, Query, Session, Statement};

use crate::large_input::{MAX_INLINE_INPUT_BYTES, decode_input};
use crate::{Permit, QueryService};

/// A text's statements, all of which have valid syntax.
#[derive(Default)]
pub(crate) struct Script {
    pub(crate) first: Option<Statement>,
    /// The text of each further statement. Their trees would take a thousand times as much.
    pub(crate) rest: Vec<String>,
    /// Covers the tree of a long statement.
    pub(crate) permit: Option<Permit>,
}

impl Script {
    /// Returns the statement, if there is exactly one.
    pub(crate) fn get_only_statement(&self) -> Option<&Statement> {
        self.first.as_ref().filter(|_| self.rest.is_empty())
    }
}

/// Stops the parser when its caller is dropped.
struct StopGuard(Arc<QueryAccount>);

impl Drop for StopGuard {
    fn drop(&mut self) {
        self.0.stop_query(Error::new(ErrorKind::Cancelled, "the query was cancelled"));
    }
}

/// Parses `sql`, and records an error as a rejection.
pub(crate) async fn parse_script(
    service: &dyn QueryService,
    session: &Session,
    sql: &str,
) -> Result<Script> {
    // The parser refuses text beyond the limit at once.
    let script = match (MAX_INLINE_INPUT_BYTES..=shoal_sql::MAX_SQL_BYTES).contains(&sql.len()) {
        true => admit_long_script(service, session, sql).await,
        false => split_script(sql, session.get_dialect()),
    };
    if let Err(error) = &script {
        service.record_rejection(session, sql, error).await;
    }
    script
}

/// A catalog query needs its tree while it runs, so that must leave the quota for parsing.
async fn admit_long_script(
    service: &dyn QueryService,
    session: &Session,
    sql: &str,
) -> Result<Script> {
    let script = parse_long_script(service, session, sql.to_owned()).await?;
    let query = script.first.as_ref().and_then(Statement::get_query);
    if !query.is_some_and(Query::is_catalog_query) {
        return Ok(script);
    }
    let (memory, user) = (service.get_request_memory(), session.get_user());
    let tree_bytes = script.permit.as_ref().map_or(0, Permit::get_amount);
    if let Some(permit) = memory.try_admit_catalog_query(user, tree_bytes) {
        return Ok(Script { permit: Some(permit), ..script });
    }
    drop(script);
    let permit = memory.admit_catalog_query(user, tree_bytes).await?;
    Ok(Script {
        permit: Some(permit),
        ..parse_long_script(service, session, sql.to_owned()).await?
    })
}

async fn parse_long_script(
    service: &dyn QueryService,
    session: &Session,
    sql: String,
) -> Result<Script> {
    let mut permit =
        service.get_request_memory().admit_parsing(session.get_user(), sql.len()).await?;
    let dialect = session.get_dialect();
    let lease = service.open_account(session);
    let _guard = StopGuard(Arc::clone(lease.get_account()));
    decode_input(sql.len(), move || {
        let script = lease.get_account().run_in_scope(|| split_script(&sql, dialect))?;
        let query = script.first.as_ref().and_then(Statement::get_query);
        permit.shrink_to(query.map_or(0, Query::estimate_size_bytes));
        Ok(Script { permit: Some(permit), ..script })
    })
    .await
}

fn split_script(sql: &str, dialect: Dialect) -> Result<Script> {
    let mut script = Script::default();
    let add_statement = |statement, text: &str| {
        match script.first {
            None => script.first = Some(statement),
            Some(_) => script.rest.push(text.to_owned()),
        }
        check_preemption()
    };
    catch_unwind(AssertUnwindSafe(|| shoal_sql::visit_statements(sql, dialect, add_statement)))
        .map_err(|panic| Error::from_panic("parsing", &*panic))??;
    Ok(script)
}
