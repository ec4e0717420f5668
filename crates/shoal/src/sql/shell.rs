//! Runs statements, and keeps the settings between them.

use std::fs::File;
use std::io::Write;
use std::pin::pin;

use anyhow::{Context, Result, bail};
use datafusion::arrow::ipc::reader::StreamReader;
use shoal_core::QueryId;
use shoal_pgcatalog::SettingChange;
use shoal_sql::{Session, Statement};
use tokio::signal::unix::{Signal, SignalKind, signal};

use super::client::Client;
use super::input::strip_explain;
use super::output::{Format, escape_control_characters};
use super::progress::{show_progress, show_query_progress};

const ARROW_MEDIA_TYPE: &str = "application/vnd.apache.arrow.stream";

pub(super) struct Shell {
    client: Client,
    format: Format,
    /// HTTP is stateless, so each submission carries these settings. The session has no user:
    /// the node applies the user's defaults.
    session: Session,
    interrupts: Signal,
}

impl Shell {
    pub(super) fn new(client: Client, format: Format) -> Result<Self> {
        let interrupts = signal(SignalKind::interrupt())?;
        Ok(Self { client, format, session: Session::new("", ""), interrupts })
    }

    /// Stops at the first error. Runs nothing if any statement has a syntax error.
    pub(super) async fn run_statements(&mut self, sql: &str) -> Result<()> {
        self.run_parsed_statements(shoal_sql::parse(sql)?).await
    }

    pub(super) async fn run_parsed_statements(&mut self, statements: Vec<Statement>) -> Result<()> {
        for statement in statements {
            match statement {
                Statement::Query(query) => {
                    let query_id = self.submit_query(query.get_text()).await?;
                    if query.is_catalog_query() && query.may_call_function("set_config") {
                        self.apply_setting_changes(query_id).await?;
                    }
                    self.print_result(query_id).await?;
                }
                Statement::Explain { query, analyze, .. } => {
                    let sql = strip_explain(query.get_text()).context("EXPLAIN has no query")?;
                    self.explain_query(sql, analyze).await?;
                }
                Statement::Reattach(reattach) => {
                    self.print_result(reattach.get_query_id(&[])?).await?;
                }
                Statement::Set { name, value, is_local: false } => {
                    self.session.set(&name, &value)?;
                }
                Statement::SetTransaction { modes, is_default: true } => {
                    self.session.set_transaction_modes(&modes, true);
                }
                Statement::Reset { name } => self.session.reset(name.as_deref())?,
                Statement::Show { name: Some(name) } => {
                    let name = self.session.show(&name)?.name;
                    let sql = format!("SELECT current_setting('{name}') AS \"{name}\"");
                    self.run_query(&sql).await?;
                }
                _ => bail!(
                    "shoal sql runs only queries, EXPLAIN, SET, RESET and SHOW <name>: \
                     use a PostgreSQL client for this statement"
                ),
            }
        }
        Ok(())
    }

    /// Fails if Ctrl-C arrives before `future` completes.
    pub(super) async fn run_until_interrupt<T>(
        &mut self,
        future: impl Future<Output = T>,
    ) -> Result<T> {
        run_until_interrupt(&mut self.interrupts, future).await
    }

    async fn run_query(&mut self, sql: &str) -> Result<()> {
        let query_id = self.submit_query(sql).await?;
        self.print_result(query_id).await
    }

    /// Keeps what the query's calls of `set_config` changed beyond its own transaction.
    async fn apply_setting_changes(&mut self, query_id: QueryId) -> Result<()> {
        let body = self.download_result(query_id, ARROW_MEDIA_TYPE).await?;
        let changes = SettingChange::read_changes(&StreamReader::try_new(body, None)?.schema())?;
        let mut lasting_changes = changes.iter().filter(|change| !change.is_local);
        Ok(lasting_changes.try_for_each(|change| change.apply_to(&mut self.session))?)
    }

    /// Prints plain text in every format.
    async fn explain_query(&mut self, sql: &str, is_analyzed: bool) -> Result<()> {
        let text = if is_analyzed {
            let query_id = self.submit_query(sql).await?;
            self.download_result(query_id, self.format.get_media_type()).await?;
            run_until_interrupt(&mut self.interrupts, self.client.fetch_profile(query_id)).await??
        } else {
            let plan = self.client.fetch_plan(sql, self.session.get_settings());
            run_until_interrupt(&mut self.interrupts, plan).await??
        };
        Ok(std::io::stdout().write_all(escape_control_characters(&text).as_bytes())?)
    }

    async fn submit_query(&mut self, sql: &str) -> Result<QueryId> {
        let mut submission = pin!(self.client.submit_query(sql, self.session.get_settings()));
        let wait = wait_unless_interrupted(&mut self.interrupts, &mut submission);
        match show_progress("submitting", wait).await {
            Some(query_id) => query_id,
            // The node may accept the query regardless, and only its reply has the ID.
            None => cancel_query(&self.client, &mut self.interrupts, submission).await,
        }
    }

    async fn download_result(&mut self, query_id: QueryId, media_type: &str) -> Result<File> {
        let download = self.client.fetch_result(query_id, media_type);
        let wait = wait_unless_interrupted(&mut self.interrupts, download);
        match show_query_progress(&self.client, query_id, wait).await {
            Some(body) => body,
            None => cancel_query(&self.client, &mut self.interrupts, async { Ok(query_id) }).await,
        }
    }

    async fn print_result(&mut self, query_id: QueryId) -> Result<()> {
        let format = self.format;
        let body = self.download_result(query_id, format.get_media_type()).await?;
        let print = move || format.write_result(body, &mut std::io::stdout());
        self.run_until_interrupt(tokio::task::spawn_blocking(print)).await??
    }
}

/// Always fails, since the user receives no result. A second Ctrl-C abandons the cancellation.
async fn cancel_query<T>(
    client: &Client,
    interrupts: &mut Signal,
    query_id: impl Future<Output = Result<QueryId>>,
) -> Result<T> {
    let cancel = async {
        let query_id = query_id.await?;
        let state = client.cancel_query(query_id).await?;
        bail!("interrupted; query {query_id} has the state {state}")
    };
    let result = show_progress("cancelling", wait_unless_interrupted(interrupts, cancel)).await;
    result.unwrap_or_else(|| bail!("interrupted again; the query may still be running"))
}

async fn run_until_interrupt<T>(
    interrupts: &mut Signal,
    future: impl Future<Output = T>,
) -> Result<T> {
    wait_unless_interrupted(interrupts, future).await.context("interrupted")
}

async fn wait_unless_interrupted<T>(
    interrupts: &mut Signal,
    future: impl Future<Output = T>,
) -> Option<T> {
    tokio::select! {
        value = future => Some(value),
        _ = interrupts.recv() => None,
    }
}
