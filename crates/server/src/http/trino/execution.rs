//! Starts, polls and cancels the statements that return rows.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, BooleanArray, Int64Array, RecordBatch, StringArray};
use arrow::datatypes::{Field, Schema};
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, QueryId, Result};
use shoal_pgcatalog::format_trino_type_name;
use shoal_sql::{Query, Session, Statement, TrinoType};

use super::client_session::ClientSession;
use super::commands::get_only_statement;
use super::pages::EncodedRows;
use super::responses::Reply;
use super::tokens::{Position, Token};
use crate::parsing::parse_script;
use crate::{
    PageOutcome, PollingService, QueryRequest, QueryService, ServerOptions, report_unknown_outcome,
};

/// A client notices its own timeout or cancellation only between two polls.
const MAX_POLL_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Task {
    Run,
    DescribeInput,
    DescribeOutput,
}

/// A statement between its `POST` and its first `GET`.
#[derive(Serialize, Deserialize)]
pub(super) struct PendingStatement {
    pub(super) client: ClientSession,
    pub(super) task: Task,
    pub(super) sql: String,
}

impl PendingStatement {
    pub(super) fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a statement has a known length")
    }
}

/// The effect of starting a statement.
enum Start {
    /// The client reads the outcome of this query.
    Accepted(QueryId),
    /// The statement has no query, and these are its rows.
    Answered(RecordBatch),
}

pub(super) struct Execution<'a> {
    service: &'a dyn QueryService,
    polling: &'a dyn PollingService,
    options: &'a ServerOptions,
}

impl<'a> Execution<'a> {
    pub(super) fn new(service: &'a dyn QueryService, options: &'a ServerOptions) -> Result<Self> {
        Ok(Self { service, polling: service.get_polling_service()?, options })
    }

    /// Moves `token` past the reply. After an error, it is where a repetition should begin.
    pub(super) async fn poll_statement(&self, token: &mut Token) -> Result<Reply> {
        let answer = self.start_once(token).await?;
        let (part_index, row_offset) = match token.position {
            Position::Rows { part_index } => (part_index, Some(0)),
            Position::RemainingRows { part_index, row_offset } => (part_index, Some(row_offset)),
            _ => (0, None),
        };
        let (rows, next_part_index) = match answer {
            Some(rows) => (rows.into(), None),
            None => {
                let (user, id) = (&token.user, token.query_id);
                match self.polling.wait_for_page(user, id, part_index, MAX_POLL_WAIT).await? {
                    PageOutcome::Running => return Ok(Reply::Pending),
                    PageOutcome::Failed(error) => return Ok(Reply::Failed(error)),
                    PageOutcome::Rows { .. } if token.position == Position::Report => {
                        let report = self.service.get_report(user, id).await?;
                        (create_plan_rows(report.to_string()).into(), None)
                    }
                    PageOutcome::Rows { rows, next_part_index, result_digest } => {
                        if *token.result_digest.get_or_insert(result_digest) != result_digest {
                            let message = "the earlier pages are of a result that the ledger has lost, as in a restore: submit the query again";
                            return Err(Error::new(ErrorKind::UnknownQuery, message));
                        }
                        (rows, next_part_index)
                    }
                }
            }
        };
        let memory = self.service.get_request_memory().open_codec(&token.user);
        let (rows, next_offset) =
            EncodedRows::encode(rows, row_offset, token.has_parametric_datetime, memory).await?;
        token.position = match (next_offset, next_part_index) {
            (Some(row_offset), _) => Position::RemainingRows { part_index, row_offset },
            (None, Some(part_index)) => Position::Rows { part_index },
            (None, None) => return Ok(Reply::Rows { rows, is_last: true }),
        };
        Ok(Reply::Rows { rows, is_last: false })
    }

    /// Returns the reply after `error` has ended the polls of `token`. It is definite only for a write that
    /// can no longer commit.
    pub(super) async fn report_failure(&self, token: &mut Token, error: Error) -> Reply {
        if !token.is_write || error.kind == ErrorKind::UnknownOutcome {
            return Reply::Failed(error);
        }
        if let Position::Start { .. } | Position::UnreadableStart = token.position {
            match self.polling.find_or_abort_write(token.query_id).await {
                Ok(false) => return Reply::Failed(error),
                Ok(true) => {
                    token.position = Position::Rows { part_index: 0 };
                    return Reply::Pending;
                }
                Err(_) => {}
            }
        }
        Reply::Failed(report_unknown_outcome(token.query_id, &error))
    }

    /// A `GET` at another node may be about to start the query. So a read is started to be cancelled,
    /// and a write is aborted.
    pub(super) async fn cancel_statement(&self, mut token: Token) -> Result<()> {
        let is_accepted = match token.position {
            Position::Start { .. } | Position::UnreadableStart if token.is_write => {
                self.polling.find_or_abort_write(token.query_id).await?
            }
            Position::UnreadableStart => true,
            _ => match self.start_once(&mut token).await {
                Ok(rows) => rows.is_none(),
                // Another node may have started the query, or may still.
                Err(error) if error.kind.may_be_node_local() || is_poll_failure(&error) => {
                    return Err(error);
                }
                Err(_) => false,
            },
        };
        if is_accepted {
            self.service.cancel(&token.user, token.query_id).await?;
        }
        Ok(())
    }

    /// Returns whether an earlier request for `token` has submitted its query.
    async fn is_accepted(&self, token: &Token) -> Result<bool> {
        match self.service.get_status(&token.user, token.query_id).await {
            Err(error) if error.kind == ErrorKind::UnknownQuery => Ok(false),
            status => status.map(|_| true),
        }
    }

    /// Moves `token` past [`Position::Start`], or returns the rows of a statement without a query.
    async fn start_once(&self, token: &mut Token) -> Result<Option<RecordBatch>> {
        let (inline_statement, deadline_seconds) = match &token.position {
            Position::Start { inline_statement, deadline_seconds, .. } => {
                (inline_statement, deadline_seconds)
            }
            Position::UnreadableStart => {
                let message =
                    "the statement was posted to a node with another peer_secret: submit it again";
                return Err(Error::new(ErrorKind::UnknownQuery, message));
            }
            Position::Rows { .. } | Position::RemainingRows { .. } | Position::Report => {
                return Ok(None);
            }
        };
        let mut position = Position::Rows { part_index: 0 };
        let start = async {
            if self.polling.get_cluster_time().as_secs() > *deadline_seconds {
                let message = "the statement was not fetched within the retention of results";
                let error = Error::new(ErrorKind::UnknownQuery, message);
                // An earlier request may have run the write, whose records have expired since.
                return Err(match token.is_write {
                    true => report_unknown_outcome(token.query_id, &error),
                    false => error,
                });
            }
            if token.issuer.is_some_and(|it| !self.polling.has_seen_node(it)) {
                let message = "all nodes may have stopped since the statement was posted, and a restored ledger would lack its records";
                return Err(report_unknown_outcome(
                    token.query_id,
                    &Error::new(ErrorKind::UnknownQuery, message),
                ));
            }
            let encoded = match inline_statement {
                Some(encoded) => encoded.clone().into(),
                None => self.polling.load_statement(token.query_id).await?,
            };
            let statement = postcard::from_bytes(&encoded).map_err(|error| {
                Error::new(ErrorKind::Corrupt, format!("cannot decode a stored statement: {error}"))
            })?;
            self.start_statement(token, statement, &mut position).await
        };
        match start.await {
            Ok(Start::Answered(rows)) => return Ok(Some(rows)),
            Ok(Start::Accepted(query_id)) => token.query_id = query_id,
            Err(error) => {
                if !self.is_accepted(token).await? {
                    return Err(error);
                }
            }
        }
        token.position = position;
        Ok(None)
    }

    /// Sets `position` to where the client continues if the statement has a query.
    async fn start_statement(
        &self,
        token: &Token,
        PendingStatement { client, task, sql }: PendingStatement,
        position: &mut Position,
    ) -> Result<Start> {
        let session = client.create_session(self.options, &token.user)?;
        let script = parse_script(self.service, &session, &sql).await?;
        let statement = get_only_statement(&script)?;
        let create_request = |query: &Query| QueryRequest {
            query_id: Some(token.query_id),
            ..QueryRequest::new(session.clone(), query.clone(), Vec::new())
        };
        Ok(match (task, statement) {
            (Task::DescribeInput, _) => {
                Start::Answered(self.describe_input(&session, statement).await?)
            }
            (Task::DescribeOutput, _) => {
                Start::Answered(self.describe_output(&session, statement).await?)
            }
            (_, Statement::Explain { query, analyze: false, verbose }) => Start::Answered(
                create_plan_rows(self.service.explain(create_request(query), *verbose).await?),
            ),
            (_, Statement::Query(query) | Statement::Explain { query, .. }) => {
                if matches!(statement, Statement::Explain { .. }) {
                    *position = Position::Report;
                }
                Start::Accepted(self.service.submit(create_request(query)).await?.query_id)
            }
            (_, Statement::Reattach(reattach)) => Start::Accepted(reattach.get_query_id(&[])?),
            (_, Statement::Show { name }) => Start::Answered(list_properties(&session, name)?),
            _ => return Err(Error::internal("a deferred statement returns no rows")),
        })
    }

    async fn describe_input(
        &self,
        session: &Session,
        statement: &Statement,
    ) -> Result<RecordBatch> {
        let types = match statement.get_query() {
            Some(query) => self.service.describe(session, query, &[]).await?.parameter_types,
            None => Vec::new(),
        };
        let names = types.iter().map(|it| TrinoType::from_field(&Field::new("", it.clone(), true)));
        Ok(create_rows([
            ("Position", Arc::new(Int64Array::from_iter_values(0..types.len() as i64))),
            ("Type", create_texts(names.map(|it| format_trino_type_name(&it)))),
        ]))
    }

    /// The origin and the size of a column are not known, and are empty as for an expression.
    async fn describe_output(
        &self,
        session: &Session,
        statement: &Statement,
    ) -> Result<RecordBatch> {
        let schema = match statement {
            Statement::Query(query) => self.service.describe(session, query, &[]).await?.schema,
            Statement::Explain { .. } => create_plan_rows(String::new()).schema(),
            _ => Arc::new(Schema::empty()),
        };
        let (fields, column_count) = (schema.fields(), schema.fields().len());
        let empty_texts = create_texts(vec![""; column_count]);
        Ok(create_rows([
            ("Column Name", create_texts(fields.iter().map(|field| field.name()))),
            ("Catalog", empty_texts.clone()),
            ("Schema", empty_texts.clone()),
            ("Table", empty_texts),
            (
                "Type",
                create_texts(
                    fields.iter().map(|it| format_trino_type_name(&TrinoType::from_field(it))),
                ),
            ),
            ("Type Size", Arc::new(Int64Array::from(vec![0; column_count]))),
            ("Aliased", Arc::new(BooleanArray::from(vec![false; column_count]))),
        ]))
    }
}

/// Returns whether the same request may succeed later, or at another node.
pub(super) fn is_poll_failure(error: &Error) -> bool {
    matches!(error.kind, ErrorKind::Unavailable | ErrorKind::TooManyConnections)
}

/// Returns the rows of `SHOW SESSION`, or of one setting.
fn list_properties(session: &Session, name: &Option<String>) -> Result<RecordBatch> {
    let defaults = Session::new(session.get_user(), session.get_requested_database());
    let (settings, defaults) = match name {
        Some(name) => (vec![session.show(name)?], vec![defaults.show(name)?]),
        None => (session.show_properties(), defaults.show_properties()),
    };
    Ok(create_rows([
        ("Name", create_texts(settings.iter().map(|it| it.name))),
        ("Value", create_texts(settings.iter().map(|it| &it.value))),
        ("Default", create_texts(defaults.iter().map(|it| &it.value))),
        ("Type", create_texts(vec!["varchar"; settings.len()])),
        ("Description", create_texts(vec![""; settings.len()])),
    ]))
}

fn create_plan_rows(plan: String) -> RecordBatch {
    create_rows([("Query Plan", create_texts([plan]))])
}

fn create_texts(texts: impl IntoIterator<Item = impl AsRef<str>>) -> ArrayRef {
    Arc::new(StringArray::from_iter_values(texts))
}

fn create_rows<const N: usize>(columns: [(&str, ArrayRef); N]) -> RecordBatch {
    RecordBatch::try_from_iter(columns).expect("the columns have one length")
}
