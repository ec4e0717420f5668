//! Finds the nodes of other versions on this ledger, to which cancel requests are passed.

use std::sync::Arc;
use std::time::Duration;

use shoal_cluster::ForeignNode;
use shoal_ledger::{Ledger, REGISTRATION_INTERVAL};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::ENGINE_VERSION;
use crate::membership::registration::parse_registration;
use crate::version::derive_peer_cluster_id;

/// A cancel request needs no login, so this bounds the listings that clients can cause.
const LISTING_LIFETIME: Duration = Duration::from_secs(1);
const LISTING_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct OtherVersions {
    ledger: Arc<Ledger>,
    ledger_cluster_id: u64,
    /// When the latest listing ended, and the result of the latest that succeeded.
    listing: Mutex<(Option<Instant>, Vec<ForeignNode>)>,
}

impl OtherVersions {
    pub(crate) fn new(ledger: Arc<Ledger>, ledger_cluster_id: u64) -> Self {
        Self { ledger, ledger_cluster_id, listing: Mutex::default() }
    }

    /// The periodic registration would miss a node for up to a minute after its start.
    pub(crate) async fn list_nodes(&self) -> Vec<ForeignNode> {
        let (listed_at, nodes) = &mut *self.listing.lock().await;
        if listed_at.is_none_or(|time| time.elapsed() >= LISTING_LIFETIME) {
            let listing = self.ledger.list_registrations(2 * REGISTRATION_INTERVAL);
            if let Ok(Ok(names)) = timeout(LISTING_TIMEOUT, listing).await {
                *nodes = names.iter().filter_map(|name| self.parse_foreign_node(name)).collect();
            }
            *listed_at = Some(Instant::now());
        }
        nodes.clone()
    }

    fn parse_foreign_node(&self, name: &str) -> Option<ForeignNode> {
        let (member, version) = parse_registration(name).filter(|it| it.1 != *ENGINE_VERSION)?;
        Some(ForeignNode {
            member,
            cluster_id: derive_peer_cluster_id(&version, self.ledger_cluster_id),
            package_version: version.split_once('+')?.0.to_owned(),
        })
    }
}
