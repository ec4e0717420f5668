//! Queries a PostgreSQL database.

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use parking_lot::Mutex;
use rustls_platform_verifier::BuilderVerifierExt;
use shoal_core::{Error, ErrorKind, Result};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::{Instant, sleep_until, timeout};
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::types::{ToSql, Type};
use tokio_postgres::{CancelToken, Client, Config};
use tokio_postgres_rustls::MakeRustlsConnect;
use tokio_rustls::rustls::crypto::aws_lc_rs::default_provider;
use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};
use tokio_util::task::AbortOnDropHandle;

use super::{Database, Row};
use crate::metastore::{create_service_error, describe_error};
use crate::options::{create_option_error, create_url_error};

/// Small, because every node of a cluster connects.
const MAX_CONNECTIONS: usize = 2;

/// In a cluster of hundreds, a node's lookups are seconds apart, and PostgreSQL's default limit is
/// 100 connections.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);

const CANCEL_TIMEOUT: Duration = Duration::from_secs(2);

/// A client, and the task that owns its socket.
type Connection = (Client, AbortOnDropHandle<Result<(), tokio_postgres::Error>>);

pub(super) struct PostgresDatabase {
    config: Config,
    tls: MakeRustlsConnect,
    permits: Arc<Semaphore>,
    /// A query returns its connection only if it succeeds, so that none is reused after a timeout.
    /// Each has the time at which it is closed.
    idle_connections: Arc<Mutex<Vec<(Connection, Instant)>>>,
}

impl PostgresDatabase {
    /// Unlike in libpq, a certificate is always verified, and a remote host needs TLS unless
    /// `sslmode` is `disable`.
    pub(super) fn new(
        address: &str,
        password: Option<String>,
        ca_file: Option<String>,
    ) -> Result<Self> {
        let url = format!("postgres://{address}").replace("sslmode=verify-full", "sslmode=require");
        // The parser's message may quote a part of the password.
        let mut config: Config = url.parse().map_err(|_| {
            create_url_error(
                "expected postgres://user@host:port/database?sslmode=verify-full|disable",
            )
        })?;
        // `Prefer`, the parser's default, falls back to plaintext if the server declines TLS.
        if config.get_ssl_mode() == SslMode::Prefer {
            if !is_local_server(&config) {
                config.ssl_mode(SslMode::Require);
            } else if !url.contains("sslmode=prefer") {
                config.ssl_mode(SslMode::Disable);
            }
        }
        if let Some(password) = password {
            config.password(password);
        }
        let roots = ca_file.map(|path| read_roots(&path)).transpose();
        let roots = roots.map_err(|error| create_option_error("ca_file", error))?;
        let tls = ClientConfig::builder_with_provider(Arc::new(default_provider()))
            .with_safe_default_protocol_versions()
            .and_then(|builder| match roots {
                Some(roots) => Ok(builder.with_root_certificates(roots)),
                None => builder.with_platform_verifier(),
            })
            .map_err(|error| create_service_error(ErrorKind::InvalidParameter, error))?;
        Ok(Self {
            config,
            tls: MakeRustlsConnect::new(tls.with_no_client_auth()),
            permits: Arc::new(Semaphore::new(MAX_CONNECTIONS)),
            idle_connections: Arc::default(),
        })
    }

    fn return_connection(&self, connection: Connection) {
        let (connections, close_at) =
            (self.idle_connections.clone(), Instant::now() + IDLE_TIMEOUT);
        connections.lock().push((connection, close_at));
        tokio::spawn(async move {
            sleep_until(close_at).await;
            connections.lock().retain(|(_, time)| *time > close_at);
        });
    }

    async fn take_connection(&self) -> Result<Connection> {
        if let Some((connection, _)) = self.idle_connections.lock().pop() {
            return Ok(connection);
        }
        let (client, socket) =
            self.config.connect(self.tls.clone()).await.map_err(convert_error)?;
        Ok((client, AbortOnDropHandle::new(tokio::spawn(socket))))
    }
}

#[async_trait]
impl Database for PostgresDatabase {
    async fn query_rows(&self, sql: &'static str, parameters: &[&str]) -> Result<Vec<Row>> {
        let permit = self.permits.clone().acquire_owned().await.ok();
        let connection = self.take_connection().await?;
        let mut running = RunningQuery {
            cancel_token: Some(connection.0.cancel_token()),
            tls: &self.tls,
            permit,
            runtime: Handle::current(),
        };
        let parameters: Vec<_> =
            parameters.iter().map(|value| (value as &(dyn ToSql + Sync), Type::TEXT)).collect();
        // One round trip and no named statement, which also suits connection poolers.
        let rows = connection.0.query_typed(sql, &parameters).await;
        running.cancel_token = None;
        let rows = rows.map_err(convert_error)?;
        self.return_connection(connection);
        Ok(rows.iter().map(convert_row).collect())
    }
}

/// Cancels a query that is abandoned. A backend that waits for a lock does not notice that its socket
/// is closed, and would keep its connection slot.
struct RunningQuery<'a> {
    /// `None` once the query has ended.
    cancel_token: Option<CancelToken>,
    tls: &'a MakeRustlsConnect,
    permit: Option<OwnedSemaphorePermit>,
    runtime: Handle,
}

impl Drop for RunningQuery<'_> {
    fn drop(&mut self) {
        let Some(token) = self.cancel_token.take() else { return };
        let (tls, permit) = (self.tls.clone(), self.permit.take());
        self.runtime.spawn(async move {
            timeout(CANCEL_TIMEOUT, token.cancel_query(tls)).await.ok();
            drop(permit);
        });
    }
}

fn read_roots(path: &str) -> Result<RootCertStore, Box<dyn std::error::Error>> {
    let mut roots = RootCertStore::empty();
    let pem = std::fs::read(path)?;
    for certificate in CertificateDer::pem_slice_iter(shoal_storage::strip_byte_order_mark(&pem)) {
        roots.add(certificate?)?;
    }
    if roots.is_empty() { Err(format!("{path} has no PEM certificate").into()) } else { Ok(roots) }
}

fn convert_row(row: &tokio_postgres::Row) -> Row {
    let names = row.columns().iter().map(|column| column.name());
    names.filter_map(|name| Some((name.to_owned(), row.try_get(name).ok()?))).collect()
}

/// `hostaddr`, if it is set, replaces `host` as the address to connect to.
fn is_local_server(config: &Config) -> bool {
    match config.get_hostaddrs() {
        [] => config.get_hosts().iter().all(is_local_host),
        addresses => addresses.iter().all(IpAddr::is_loopback),
    }
}

fn is_local_host(host: &Host) -> bool {
    let Host::Tcp(name) = host else { return true };
    name == "localhost" || name.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}

fn convert_error(error: tokio_postgres::Error) -> Error {
    let kind = match error.code().and_then(|state| state.code().get(..2)) {
        Some("28") => ErrorKind::PermissionDenied,
        // A standby, or `default_transaction_read_only`.
        _ if error.code() == Some(&tokio_postgres::error::SqlState::READ_ONLY_SQL_TRANSACTION) => {
            ErrorKind::ReadOnly
        }
        // No such database, no such table, or no privilege.
        Some("3D" | "42") => ErrorKind::InvalidParameter,
        _ => ErrorKind::Unavailable,
    };
    create_service_error(kind, describe_error(&error))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remote_server_requires_tls_unless_it_is_disabled() {
        for (address, expected) in [
            ("u@db.test/iceberg", SslMode::Require),
            ("u@db.test/iceberg?sslmode=prefer", SslMode::Require),
            ("u@db.test/iceberg?application_name=sslmode=", SslMode::Require),
            ("u:sslmode=disable@db.test/iceberg", SslMode::Require),
            ("u@/iceberg?hostaddr=192.0.2.1", SslMode::Require),
            ("u@localhost/iceberg?hostaddr=192.0.2.1", SslMode::Require),
            ("u@localhost,db.test/iceberg?sslmode=prefer", SslMode::Require),
            ("u@db.test/iceberg?sslmode=disable", SslMode::Disable),
            ("u@localhost/iceberg", SslMode::Disable),
            ("u@/iceberg?hostaddr=127.0.0.1", SslMode::Disable),
            ("u@localhost/iceberg?sslmode=prefer", SslMode::Prefer),
            ("u@localhost/iceberg?sslmode=verify-full", SslMode::Require),
        ] {
            let database = PostgresDatabase::new(address, None, None).unwrap();
            assert_eq!(database.config.get_ssl_mode(), expected, "{address}");
        }
    }
}
