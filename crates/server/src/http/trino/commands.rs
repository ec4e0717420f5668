//! The statements that only change the client's session. The reply's headers tell it how.

use axum::http::{HeaderMap, HeaderValue};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::{Session, Statement, substitute_parameters};

use super::client_session::find_prepared_statement;
use super::execution::Task;
use super::transactions::{create_transaction_id, find_transaction_id};
use crate::QueryService;
use crate::parsing::{Script, parse_script};

/// Clients do not decode the name of a property.
const ENCODED_BYTES: &AsciiSet = &NON_ALPHANUMERIC.remove(b'_').remove(b'.').remove(b'-');

/// The outcome of a command.
pub(super) struct Update {
    /// The protocol's `updateType`.
    pub(super) name: &'static str,
    pub(super) headers: HeaderMap,
}

pub(super) enum Decision {
    Complete(Update),
    /// The statement returns rows, and has not run. `script` is `sql` if `task` runs it.
    Defer {
        task: Task,
        sql: String,
        script: Box<Script>,
    },
}

pub(super) async fn interpret_statement(
    service: &dyn QueryService,
    session: &Session,
    headers: &HeaderMap,
    mut sql: String,
) -> Result<Decision> {
    let mut script = parse_script(service, session, &sql).await?;
    if let Some(Statement::Execute { name, arguments }) = script.get_only_statement() {
        sql = substitute_parameters(&find_prepared_statement(headers, name)?, arguments)?;
        drop(script);
        script = parse_script(service, session, &sql).await?;
    }
    let task = match get_only_statement(&script)? {
        Statement::DescribePrepared { name, is_input } => {
            let task = if *is_input { Task::DescribeInput } else { Task::DescribeOutput };
            let sql = find_prepared_statement(headers, name)?;
            return Ok(Decision::Defer { task, sql, script: Box::default() });
        }
        Statement::Query(_)
        | Statement::Explain { .. }
        | Statement::Reattach(_)
        | Statement::Show { .. } => Task::Run,
        command => {
            let update = run_command(session, headers, command);
            if let Err(error) = &update {
                service.record_rejection(session, &sql, error).await;
            }
            return update.map(Decision::Complete);
        }
    };
    Ok(Decision::Defer { task, sql, script: Box::new(script) })
}

pub(super) fn get_only_statement(script: &Script) -> Result<&Statement> {
    let message = "the request's body must be exactly one statement";
    script.get_only_statement().ok_or_else(|| Error::new(ErrorKind::Syntax, message))
}

fn run_command(session: &Session, headers: &HeaderMap, command: &Statement) -> Result<Update> {
    let encode = |text: &str| utf8_percent_encode(text, ENCODED_BYTES).to_string();
    let format_entry = |name: &str, value: &str| format!("{}={}", encode(name), encode(value));
    let (name, changes) = match command {
        Statement::Use { database, namespace } => {
            let database = database.as_deref().unwrap_or(session.get_database());
            if session.get_grants().get_catalogs().has_names() && database != "system" {
                session.resolve_catalog(database)?;
            }
            let catalog = ("x-trino-set-catalog", database.to_owned());
            ("USE", vec![catalog, ("x-trino-set-schema", namespace.clone())])
        }
        Statement::Set { name, value, is_local: false } => {
            session.clone().set(name, value)?;
            ("SET SESSION", vec![("x-trino-set-session", format_entry(name, value))])
        }
        Statement::Reset { name: Some(name) } => {
            session.clone().reset(Some(name))?;
            ("RESET SESSION", vec![("x-trino-clear-session", encode(name))])
        }
        Statement::Prepare { name, sql, .. } => {
            ("PREPARE", vec![("x-trino-added-prepare", format_entry(name, sql))])
        }
        Statement::Deallocate { name: Some(name) } => {
            find_prepared_statement(headers, name)?;
            ("DEALLOCATE", vec![("x-trino-deallocated-prepare", encode(name))])
        }
        Statement::SetTransaction { modes, is_default: true } => {
            let mut changed = session.clone();
            changed.set_transaction_modes(modes, true);
            let names = ["default_transaction_isolation", "default_transaction_read_only"];
            let is_named = [modes.isolation_level.is_some(), modes.is_read_only.is_some()];
            let mut changes = Vec::new();
            for (name, _) in names.into_iter().zip(is_named).filter(|it| it.1) {
                changes
                    .push(("x-trino-set-session", format_entry(name, &changed.show(name)?.value)));
            }
            ("SET SESSION", changes)
        }
        Statement::Begin(modes) => {
            let id = create_transaction_id(session, headers, modes)?;
            ("START TRANSACTION", vec![("x-trino-started-transaction-id", id)])
        }
        Statement::Commit | Statement::Rollback => {
            if find_transaction_id(headers).is_none() {
                let message = "no transaction is in progress";
                return Err(Error::new(ErrorKind::NoActiveTransaction, message));
            }
            let name = if matches!(command, Statement::Commit) { "COMMIT" } else { "ROLLBACK" };
            (name, vec![("x-trino-clear-transaction-id", "true".to_owned())])
        }
        _ => {
            let message = "this statement is not supported through Trino's protocol";
            return Err(Error::new(ErrorKind::Unsupported, message));
        }
    };
    let mut headers = HeaderMap::new();
    for (header, value) in changes {
        let value = HeaderValue::try_from(value).map_err(|_| {
            let message = format!("{header} cannot hold a name with a control character");
            Error::new(ErrorKind::InvalidParameter, message)
        })?;
        headers.append(header, value);
    }
    Ok(Update { name, headers })
}
