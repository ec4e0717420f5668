//! Applies a changed configuration file or certificate to a running node.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use arc_swap::ArcSwap;
use shoal_catalog::Catalog;
use shoal_core::{Error, ErrorKind, LimitPolicy};
use shoal_node::{Node, NodeOptions, check_encryption, check_peer_secret};
use shoal_server::ServerOptions;
use tokio::signal::unix::Signal;
use tokio::time::{sleep, timeout};

use super::catalogs::CatalogFlags;
use super::config::{Config, read_config};
use super::source_files::SourceFiles;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct ConfigReloader {
    path: PathBuf,
    catalogs: CatalogFlags,
    peer_listen: SocketAddr,
    client_ports: [(&'static str, SocketAddr); 3],
    /// As of the last load, whether or not it succeeded.
    files: SourceFiles,
    hangups: Signal,
    server: ServerOptions,
    limits: Arc<ArcSwap<LimitPolicy>>,
}

impl ConfigReloader {
    /// `files` are those that `options` was read from.
    pub(super) fn new(
        path: PathBuf,
        files: SourceFiles,
        hangups: Signal,
        catalogs: CatalogFlags,
        options: &NodeOptions,
    ) -> Self {
        set_failure_gauge(false);
        let (server, limits) = (options.server.clone(), options.limits.clone());
        let peer_listen = options.peer_listen;
        let client_ports = options.list_client_ports();
        Self { path, catalogs, peer_listen, client_ports, files, hangups, server, limits }
    }

    /// Applies a change that was made while `node` started, which may have waited long for the store.
    pub(super) async fn reload_if_changed(&mut self, node: &Node) {
        if self.files.read_versions() != self.files {
            self.reload_config(node).await;
        }
    }

    /// Applies every change to `node`, and never completes.
    pub(super) async fn run_reloads(mut self, node: &Node) {
        loop {
            self.check_files();
            self.wait_for_change().await;
            // A reload blocks this thread. A pause of the process stops the other task too.
            let users = self.server.users.load_full();
            let extensions = tokio::spawn(async move {
                loop {
                    users.extend_file_check();
                    sleep(POLL_INTERVAL).await;
                }
            });
            self.reload_config(node).await;
            extensions.abort();
        }
    }

    /// Completes at SIGHUP, or when the files have changed and then stayed the same for
    /// [`POLL_INTERVAL`], so that one which is still being written is not loaded.
    async fn wait_for_change(&mut self) {
        let mut previous = None;
        while timeout(POLL_INTERVAL, self.hangups.recv()).await.is_err() {
            let current = self.check_files();
            if current != self.files && previous.as_ref() == Some(&current) {
                break;
            }
            previous = Some(current);
        }
    }

    /// Returns the files' current versions, and tells the server whether its users match them.
    fn check_files(&self) -> SourceFiles {
        let (current, users) = (self.files.read_versions(), self.server.users.load());
        if current == self.files {
            users.record_file_check();
        } else {
            users.extend_file_check();
        }
        current
    }

    /// After an error, nothing has changed.
    async fn reload_config(&mut self, node: &Node) {
        self.files = SourceFiles::default();
        let config = read_config(&self.path, &self.client_ports.map(|it| it.1), &mut self.files);
        let result = async { self.apply_config(config?, node).await }.await;
        match &result {
            Ok(()) => {
                tracing::info!(
                    "reloaded --config, apart from peer_secret, max_connections and catalog"
                );
                metrics::counter!("shoal_config_reloads_total").increment(1);
            }
            Err(error) => tracing::error!("the previous configuration stays in effect: {error:#}"),
        }
        set_failure_gauge(result.is_err());
    }

    async fn apply_config(&mut self, config: Config, node: &Node) -> Result<()> {
        // These options take effect at the next start, which they must not prevent.
        self.catalogs
            .create_definitions(&config.catalogs)?
            .iter()
            .try_for_each(Catalog::check_definition)?;
        check_peer_secret(self.peer_listen, config.peer_secret.is_some())?;
        ensure!(
            config.users.is_empty() == self.server.users.load().is_empty(),
            "adding the first user or removing the last one requires a restart"
        );
        ensure!(
            config.tls.is_some() == self.server.tls.is_some(),
            "adding or removing [tls] requires a restart"
        );
        for (flag, address) in self.client_ports {
            check_encryption(
                flag,
                address,
                config.tls.is_some() || config.is_tls_terminated_by_proxy,
            )?;
        }
        if let Err(error) = node.set_grant_mode(config.grant_mode).await {
            // Any other error is the ledger's, so the same files are tried again.
            if !matches!(error, Error { kind: ErrorKind::InvalidParameter, .. }) {
                self.files.forget_versions();
            }
            return Err(error.into());
        }
        if let Some((current, tls)) = self.server.tls.as_ref().zip(config.tls) {
            current.store(Arc::new(tls));
        }
        // A new user's limits are in effect before the user can log in.
        self.limits.store(Arc::new(config.limits));
        let users = config.users.with_accounts_of(&self.server.users.load());
        self.server.users.store(Arc::new(users));
        Ok(())
    }
}

fn set_failure_gauge(has_failed: bool) {
    metrics::gauge!("shoal_config_reload_failed").set(u8::from(has_failed));
}
