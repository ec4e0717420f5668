//! How nodes with the same ledger find each other.

use std::time::Duration;

use bytes::Bytes;
use shoal_core::{Error, ErrorKind, Result};

use crate::codec::{decode_record, encode_record};
use crate::{Ledger, ListEntry, StoreTime, keys};

/// A running node registers at least this often.
pub const REGISTRATION_INTERVAL: Duration = Duration::from_secs(60);
/// A registration of this age belongs to a node that is gone.
pub(crate) const REGISTRATION_LIFETIME: Duration = Duration::from_secs(180);
/// S3 rejects the signatures of a node whose wall clock is off by more.
pub const MAX_CLOCK_SKEW: Duration = Duration::from_secs(15 * 60);
/// Ends each registration. Nodes of format 2 take one without it for that of format 1.
const FORMAT_SUFFIX: &str = "_format2";

impl Ledger {
    /// Returns the random ID that all nodes of this ledger share. The first node chooses it.
    ///
    /// The next conditional write first verifies that the store enforces them, on which every
    /// outcome rests.
    pub async fn get_cluster_id(&self) -> Result<u64> {
        let record = match self.store.get(keys::CLUSTER, 0).await? {
            Some(record) => record,
            None => self.create_cluster_record().await?,
        };
        let (cluster_id, _) = decode_record(keys::CLUSTER, &record)?;
        self.store.require_verification(record);
        Ok(cluster_id)
    }

    /// Starts a cluster in an empty prefix. Returns the record of the node that did so first.
    async fn create_cluster_record(&self) -> Result<Bytes> {
        let Some(key) = self.store.find_any_key().await? else {
            let record = encode_record(&self.node_id.0, &[]);
            return Ok(self.store.create(keys::CLUSTER, record.clone()).await?.unwrap_or(record));
        };
        // The object may belong to a cluster that another node has just started.
        self.store.get(keys::CLUSTER, 0).await?.ok_or_else(|| {
            let message = format!(
                "--ledger must be an empty prefix or an existing ledger, but it holds {}",
                self.store.get_url(&key)
            );
            Error::new(ErrorKind::InvalidParameter, message)
        })
    }

    /// Registers this node under `name`, sets the clock, and returns the other nodes' names.
    ///
    /// A name holds all that is needed to contact its node, so one listing finds every member.
    pub async fn register_member(&self, name: &str) -> Result<Vec<String>> {
        let key = format_registration(name);
        self.store.verify_conditional_writes(keys::CLUSTER).await?;
        let sent_at = self.store.get_uptime();
        self.store.put(&key, Bytes::new()).await?;
        let written_by = self.store.get_uptime();
        let entries = self.store.list_contended(keys::MEMBERS).await?;
        let (own, others): (Vec<_>, Vec<_>) =
            entries.into_iter().partition(|entry| entry.key == key);
        let own = own.first().ok_or_else(|| {
            let message = format!("{} is not listed after its write", self.store.get_url(&key));
            Error::new(ErrorKind::Unavailable, message)
        })?;
        self.synchronize_clock(own.modified_at, sent_at, written_by);

        Ok(select_recent_names(&others, own.modified_at - REGISTRATION_LIFETIME))
    }

    /// Returns the names of the nodes that have registered within `max_age`.
    pub async fn list_registrations(&self, max_age: Duration) -> Result<Vec<String>> {
        let oldest = self.get_store_time() - max_age;
        Ok(select_recent_names(&self.store.list(keys::MEMBERS).await?, oldest))
    }

    /// Sets the clock of a node that cannot write to a time that has certainly passed. Returns
    /// `false` if the ledger does not exist.
    pub async fn estimate_clock(&self) -> Result<bool> {
        let Some(created_at) = self.store.get_modification_time(keys::CLUSTER).await? else {
            return Ok(false);
        };
        let registrations = self.store.list(keys::MEMBERS).await?;
        let earliest = StoreTime::default() + self.store.get_wall_time() - MAX_CLOCK_SKEW;
        let times = registrations.iter().map(|entry| entry.modified_at);
        self.advance_clock(times.fold(earliest.max(created_at), Ord::max));
        Ok(true)
    }

    /// Writes an object that no earlier copy of the ledger has, if `nonce` is new and random. A
    /// node for which [`Self::has_challenge`] is then true shares this ledger.
    pub async fn write_challenge(&self, nonce: u128) -> Result<()> {
        self.store.put(&keys::format_challenge(nonce), Bytes::new()).await
    }

    /// Returns whether [`Self::write_challenge`] has written `nonce` to this node's ledger.
    pub async fn has_challenge(&self, nonce: u128) -> Result<bool> {
        Ok(self.store.get(&keys::format_challenge(nonce), 0).await?.is_some())
    }

    /// Undoes [`Self::write_challenge`].
    pub async fn delete_challenge(&self, nonce: u128) -> Result<()> {
        self.store.delete(&[keys::format_challenge(nonce)]).await
    }

    /// Returns the latency of one small read, or `timeout` if it fails or takes longer.
    pub async fn measure_latency(&self, timeout: Duration) -> Duration {
        // No such object exists. A key for each node spreads the probes over the store.
        self.store.measure_read(&format!("{}/{}", keys::MEMBERS, self.node_id), timeout).await
    }

    /// Removes the registration of a node that shuts down.
    pub async fn deregister_member(&self, name: &str) -> Result<()> {
        self.store.delete(&[format_registration(name)]).await
    }
}

fn select_recent_names(registrations: &[ListEntry], oldest: StoreTime) -> Vec<String> {
    let recent = registrations.iter().filter(|entry| entry.modified_at >= oldest);
    let names = recent.map(|entry| keys::get_file_name(&entry.key));
    names.map(|name| name.trim_end_matches(FORMAT_SUFFIX).to_owned()).collect()
}

fn format_registration(name: &str) -> String {
    format!("{}/{name}{FORMAT_SUFFIX}", keys::MEMBERS)
}
