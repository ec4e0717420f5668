//! Pooled connections over the PostgreSQL protocol.

use std::collections::HashMap;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;

use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_postgres::config::SslMode;
use tokio_postgres::tls::MakeTlsConnect;
use tokio_postgres::{AsyncMessage, Client, Config, Error, SimpleQueryMessage};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_util::task::AbortOnDropHandle;

use super::ClientOptions;
use crate::record::{Column, get_wall_clock_micros};
use crate::tls::create_tls_config;

/// Receives the ID from a `query_id=<id>` notice. It is shared, so that the ID survives the loss
/// of the connection and the cancellation of the request.
pub(super) type QueryIdSlot = Arc<Mutex<Option<String>>>;

pub(super) struct Answer {
    pub(super) column_names: Vec<String>,
    pub(super) rows: Vec<Vec<Option<String>>>,
    pub(super) first_row_micros: i64,
}

pub(super) struct Connection {
    client: Client,
    /// The slot of the query in progress.
    current_slot: Arc<Mutex<QueryIdSlot>>,
    _reader: AbortOnDropHandle<()>,
}

impl Connection {
    async fn open(address: &str, user: &str, pool: &ConnectionPool) -> Result<Self, Error> {
        let config = pool.create_config(address, user)?;
        Ok(Self::start(config.connect(pool.tls.clone()).await?))
    }

    fn start<S, T>((client, mut connection): (Client, tokio_postgres::Connection<S, T>)) -> Self
    where
        S: AsyncRead + AsyncWrite + Send + Unpin + 'static,
        T: AsyncRead + AsyncWrite + Send + Unpin + 'static,
    {
        let current_slot = Arc::<Mutex<QueryIdSlot>>::default();
        let slot = current_slot.clone();
        // This task also forwards the rows, so a notice is stored before any row that follows it.
        let reader = tokio::spawn(async move {
            while let Some(Ok(message)) = poll_fn(|context| connection.poll_message(context)).await
            {
                if let AsyncMessage::Notice(notice) = message
                    && let Some(query_id) = notice.message().strip_prefix("query_id=")
                {
                    slot.lock().lock().get_or_insert_with(|| query_id.to_owned());
                }
            }
        });
        Self { client, current_slot, _reader: AbortOnDropHandle::new(reader) }
    }

    pub(super) fn is_closed(&self) -> bool {
        self.client.is_closed()
    }

    /// Runs `sql` as a simple query and collects every row.
    pub(super) async fn run_query(&self, sql: &str, slot: &QueryIdSlot) -> Result<Answer, Error> {
        *self.current_slot.lock() = slot.clone();
        let mut messages = pin!(self.client.simple_query_raw(sql).await?);
        let (mut column_names, mut rows, mut first_row_micros) = (Vec::new(), Vec::new(), None);
        while let Some(message) = messages.try_next().await? {
            match message {
                SimpleQueryMessage::RowDescription(columns) => {
                    column_names = columns.iter().map(|column| column.name().to_owned()).collect();
                }
                SimpleQueryMessage::Row(row) => {
                    first_row_micros.get_or_insert_with(get_wall_clock_micros);
                    let values =
                        (0..row.len()).map(|index| Ok(row.try_get(index)?.map(Into::into)));
                    rows.push(values.collect::<Result<_, Error>>()?);
                }
                _ => {}
            }
        }
        let first_row_micros = first_row_micros.unwrap_or_else(get_wall_clock_micros);
        Ok(Answer { column_names, rows, first_row_micros })
    }

    /// Returns the result columns of `sql` without running it.
    pub(super) async fn describe_query(&self, sql: &str) -> Result<Vec<Column>, Error> {
        let statement = self.client.prepare(sql).await?;
        let columns = statement.columns().iter().map(|column| Column {
            name: column.name().to_owned(),
            type_name: column.type_().name().to_owned(),
        });
        Ok(columns.collect())
    }
}

/// Idle connections by address and user. It has no size limit: an open-loop request never waits
/// for another.
pub(super) struct ConnectionPool {
    options: ClientOptions,
    tls: MakeRustlsConnect,
    idle: Mutex<HashMap<(String, String), Vec<Connection>>>,
}

impl ConnectionPool {
    pub(super) fn new(options: ClientOptions) -> anyhow::Result<Self> {
        let tls = MakeRustlsConnect::new(create_tls_config(options.ca_certificate.as_deref())?);
        Ok(Self { options, tls, idle: Mutex::default() })
    }

    fn create_config(&self, address: &str, user: &str) -> Result<Config, Error> {
        let mut config: Config = format!("postgresql://{user}@{address}/shoal").parse()?;
        if let Some(password) = &self.options.password {
            config.password(password);
        }
        let has_tls = self.options.ca_certificate.is_some();
        config.ssl_mode(if has_tls { SslMode::Require } else { SslMode::Disable });
        Ok(config)
    }

    /// Starts a session on `stream`, which does not become part of this pool.
    pub(super) async fn log_in(&self, stream: TcpStream, user: &str) -> anyhow::Result<Connection> {
        stream.set_nodelay(true)?;
        let address = stream.peer_addr()?;
        let host = address.ip().to_string();
        let tls = MakeTlsConnect::<TcpStream>::make_tls_connect(&mut self.tls.clone(), &host)?;
        let config = self.create_config(&address.to_string(), user)?;
        Ok(Connection::start(config.connect_raw(stream, tls).await?))
    }

    pub(super) async fn acquire(&self, address: &str, user: &str) -> Result<Connection, Error> {
        let idle = self.idle.lock().get_mut(&(address.to_owned(), user.to_owned())).and_then(
            |connections| {
                connections.retain(|connection| !connection.is_closed());
                connections.pop()
            },
        );
        match idle {
            Some(connection) => Ok(connection),
            None => Connection::open(address, user, self).await,
        }
    }

    pub(super) fn release(&self, address: &str, user: &str, connection: Connection) {
        if self.options.reuses_connections {
            self.idle
                .lock()
                .entry((address.to_owned(), user.to_owned()))
                .or_default()
                .push(connection);
        }
    }
}
