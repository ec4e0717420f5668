//! How nodes with the same ledger find each other.

use std::time::Duration;

use bytes::Bytes;
use shoal_core::{Error, ErrorKind, Result};

use crate::codec::{decode_record, encode_record};
use crate::{Ledger, keys};

/// A running node registers at least this often.
pub const REGISTRATION_INTERVAL: Duration = Duration::from_secs(60);
/// A registration of this age belongs to a node that is gone.
pub(crate) const REGISTRATION_LIFETIME: Duration = Duration::from_secs(180);
/// S3 rounds modification times to whole seconds.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(1);

impl Ledger {
    /// Returns the random ID that all nodes of this ledger share. The first node chooses it.
    ///
    /// It also verifies that the store enforces conditional writes, on which every outcome rests.
    pub async fn get_cluster_id(&self) -> Result<u64> {
        let record = match self.store.get(keys::CLUSTER, 0).await? {
            Some(record) => record,
            None => self.create_cluster_record().await?,
        };
        let (cluster_id, _) = decode_record(keys::CLUSTER, &record)?;
        if !self.store.is_overwrite_refused(keys::CLUSTER, record).await? {
            let message = format!(
                "the store of {} overwrote an object despite If-None-Match, so it cannot hold a ledger",
                self.store.get_url(keys::CLUSTER)
            );
            return Err(Error::new(ErrorKind::Unsupported, message));
        }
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
        let key = format!("{}/{name}", keys::MEMBERS);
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
        // The write happened between the two readings of the uptime. A pause makes these bounds
        // loose, so the clock moves only as far as they require.
        let earliest = own.modified_at - written_by;
        let latest = own.modified_at + TIMESTAMP_RESOLUTION - sent_at;
        let mut origin = self.clock_origin.lock();
        *origin = (*origin).clamp(earliest, latest);

        let oldest = own.modified_at - REGISTRATION_LIFETIME;
        let recent = others.iter().filter(|entry| entry.modified_at >= oldest);
        Ok(recent.map(|entry| keys::get_file_name(&entry.key).to_owned()).collect())
    }

    /// Returns the latency of one small read, or `timeout` if it fails or takes longer.
    pub async fn measure_latency(&self, timeout: Duration) -> Duration {
        // No such object exists. A key for each node spreads the probes over the store.
        self.store.measure_read(&format!("{}/{}", keys::MEMBERS, self.node_id), timeout).await
    }

    /// Removes the registration of a node that shuts down.
    pub async fn deregister_member(&self, name: &str) -> Result<()> {
        self.store.delete(&[format!("{}/{name}", keys::MEMBERS)]).await
    }
}
