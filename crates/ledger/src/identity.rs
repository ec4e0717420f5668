//! Distinguishes the ledger that accepted a write from a backup, a replica or a restore of it.
//!
//! A copy has the same content, but not the steps that were stored after it was made. So a write's
//! header records what a copy cannot preserve: the location and the stored version of the cluster record.
//!
//! A rollback may keep that record, and the lake then shows the later outcome. A failure that it does not
//! show ends the *write generation* instead, an object whose stored version the header has too.

use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, NodeId, Result};

use crate::codec::encode_record;
use crate::{Ledger, QueryHeader, keys};

/// Identifies one stored instance of an object.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ObjectIdentity {
    /// Its bucket and key. Empty in a file system, where `version` has the inode.
    pub location: String,
    /// Changes whenever the object is written or copied.
    pub version: String,
}

/// Returns whether a node is a current member of the local node's cluster.
pub(crate) type MembershipTest = Box<dyn Fn(NodeId) -> bool + Send + Sync>;

impl Ledger {
    /// Sets the test for current members, each of which has proved that it shares this ledger.
    pub fn set_membership_test(&self, is_member: impl Fn(NodeId) -> bool + Send + Sync + 'static) {
        _ = self.membership_test.set(Box::new(is_member));
    }

    /// Returns the value for [`crate::WriteMarker::ledger_identity`].
    pub async fn read_identity(&self) -> Result<ObjectIdentity> {
        self.store.get_identity(keys::CLUSTER).await?.ok_or_else(|| {
            let message = format!("{} does not exist", self.store.get_url(keys::CLUSTER));
            Error::new(ErrorKind::Unavailable, message)
        })
    }

    /// Returns the value for [`crate::WriteMarker::generation`], and starts a generation if there is none.
    pub async fn open_write_generation(&self) -> Result<Option<String>> {
        if let Some(generation) = self.read_write_generation().await? {
            return Ok(Some(generation));
        }
        let record = encode_record(&(self.node_id.0, self.get_store_time()), &[]);
        self.store.create(keys::WRITE_GENERATION, record).await?;
        self.read_write_generation().await
    }

    /// Returns the current write generation. An object that was restored is another one.
    pub async fn read_write_generation(&self) -> Result<Option<String>> {
        Ok(self.store.get_identity(keys::WRITE_GENERATION).await?.map(|it| it.version))
    }

    /// Keeps the writes that are running now from committing after a stop of all nodes.
    pub async fn end_write_generation(&self) -> Result<()> {
        self.store.delete(&[keys::WRITE_GENERATION.to_owned()]).await
    }

    /// Returns whether this ledger is known to be the one that accepted the write of `header`.
    pub async fn has_accepted_write(&self, header: &QueryHeader) -> Result<bool> {
        let Some(expected) = header.write.as_ref().and_then(|it| it.ledger_identity.as_ref())
        else {
            return Ok(false);
        };
        let actual = self.read_identity().await?;
        if actual.location == expected.location {
            return Ok(actual.version == expected.version);
        }
        // One ledger may have two URLs, such as a bucket's name and an access point's alias.
        Ok(header.accepted_by != self.node_id && self.is_member(header.accepted_by))
    }

    /// Records the current members for [`Self::has_seen_member`].
    pub fn record_members(&self, node_ids: impl Iterator<Item = NodeId>) {
        self.seen_members.lock().extend(node_ids);
    }

    /// Returns whether `node_id` has been a member at any time since this process started.
    pub fn has_seen_member(&self, node_id: NodeId) -> bool {
        self.seen_members.lock().contains(&node_id)
    }

    /// Returns whether `node_id` is this node or a current member of its cluster.
    pub fn is_member(&self, node_id: NodeId) -> bool {
        node_id == self.node_id || self.membership_test.get().is_some_and(|it| it(node_id))
    }
}

/// Returns the outcome of a write for which [`Ledger::has_accepted_write`] is false.
pub fn report_copied_write(header: &QueryHeader) -> Error {
    let message = format!(
        "it is unknown whether the write has committed, so check before you repeat it. This node cannot verify that its ledger is the one that accepted the write, and not a copy or a restore. Its snapshot would have the ID {}",
        header.write.as_ref().map_or(0, |it| it.plan_id)
    );
    Error::new(ErrorKind::UnknownOutcome, message)
}
