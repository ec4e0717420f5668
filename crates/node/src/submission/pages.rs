//! Serves a saved result in pages, whose boundaries follow from its manifest alone.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use sha2::{Digest, Sha256};
use shoal_cluster::PeerSecret;
use shoal_core::{Error, ErrorKind, NodeId, QueryId, Result};
use shoal_ledger::SavedResult;
use shoal_server::{PageOutcome, PollingService, TokenKeys};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use crate::forwarding::store_requests::allow_relay;
use crate::submission::results::estimate_transfer_bytes;
use crate::submission::service::NodeService;

/// A page has whole files, up to this size of their Arrow streams. It has at least one.
const MAX_PAGE_BYTES: u64 = 5 << 20;

/// Derives the [`TokenKeys`] once.
pub(crate) struct TokenKey {
    peer_secret: Option<PeerSecret>,
    key: OnceCell<TokenKeys>,
}

impl TokenKey {
    pub(crate) fn new(peer_secret: Option<PeerSecret>) -> Self {
        Self { peer_secret, key: OnceCell::new() }
    }
}

#[async_trait]
impl PollingService for NodeService {
    fn allocate_query_id(&self, is_write: bool) -> (QueryId, Duration) {
        let query_id = self.create_query_id();
        (
            if is_write { shoal_ledger::create_write_id(query_id) } else { query_id },
            self.result_retention,
        )
    }

    fn get_node_id(&self) -> NodeId {
        self.node_id
    }

    fn has_seen_node(&self, node_id: NodeId) -> bool {
        self.ledger.is_member(node_id) || self.ledger.has_seen_member(node_id)
    }

    fn get_cluster_time(&self) -> Duration {
        Duration::from_micros(self.ledger.get_store_time().0)
    }

    async fn get_token_keys(&self) -> Result<TokenKeys> {
        let derive_keys = || async {
            let stored_key =
                allow_relay(self.ledger.get_or_create_token_key(rand::random())).await?;
            let mut hash = Sha256::new().chain_update(stored_key);
            let recovery_key = hash.clone().chain_update("shoal recovery tokens").finalize().into();
            if let Some(secret) = &self.token_key.peer_secret {
                hash.update(secret.derive_key("shoal tokens"));
            }
            Ok(TokenKeys { statement_key: hash.finalize().into(), recovery_key })
        };
        self.token_key.key.get_or_try_init(derive_keys).await.copied()
    }

    async fn save_statement(&self, query_id: QueryId, statement: Bytes) -> Result<()> {
        allow_relay(self.ledger.write_statement(query_id, &statement)).await
    }

    async fn load_statement(&self, query_id: QueryId) -> Result<Bytes> {
        allow_relay(self.ledger.read_statement(query_id)).await
    }

    async fn find_or_abort_write(&self, query_id: QueryId) -> Result<bool> {
        Ok(self.resolve_submission(query_id).await?.is_some())
    }

    async fn wait_for_page(
        &self,
        user: &str,
        query_id: QueryId,
        part_index: usize,
        max_wait: Duration,
    ) -> Result<PageOutcome> {
        self.control.fail_when_isolated(self.open_page(user, query_id, part_index, max_wait)).await
    }
}

impl NodeService {
    async fn open_page(
        &self,
        user: &str,
        query_id: QueryId,
        part_index: usize,
        max_wait: Duration,
    ) -> Result<PageOutcome> {
        self.owners.check_owner(&self.forwarder, user, query_id).await?;
        let Ok(manifest) = timeout(max_wait, self.forwarder.wait_for_outcome(query_id)).await
        else {
            return Ok(PageOutcome::Running);
        };
        let manifest = manifest?;
        let ((page, next_part_index), result_digest) =
            match self.owners.check_outcome(user, &manifest)? {
                Ok(result) => (select_page(result, part_index), compute_result_digest(result)),
                Err(error) => return Ok(PageOutcome::Failed(error)),
            };
        let permit = self.results.try_admit_transfer(user, estimate_transfer_bytes(&page));
        let permit = permit.ok_or_else(|| {
            let message =
                format!("this node holds too many unread results to send another to user {user:?}");
            Error::new(ErrorKind::TooManyConnections, message)
        })?;
        let rows = self.results.read_result(permit, page, &self.forwarder).await?;
        Ok(PageOutcome::Rows { rows, next_part_index, result_digest })
    }
}

fn compute_result_digest(result: &SavedResult) -> u64 {
    let hash = result.files.iter().fold(Sha256::new(), |hash, it| hash.chain_update(&it.checksum));
    u64::from_le_bytes(*hash.finalize().first_chunk().expect("SHA-256 has 32 bytes"))
}

/// Returns the page that starts at the file `part_index`, and the first file of the next page.
fn select_page(result: &SavedResult, part_index: usize) -> (SavedResult, Option<usize>) {
    let (mut files, mut size_bytes) = (Vec::new(), 0);
    for file in result.files.iter().skip(part_index) {
        size_bytes += file.get_stream_bytes();
        if size_bytes > MAX_PAGE_BYTES && !files.is_empty() {
            break;
        }
        files.push(file.clone());
    }
    let next_part_index = Some(part_index + files.len()).filter(|it| *it < result.files.len());
    let row_count = match result.files.is_empty() {
        true => result.row_count,
        false => files.iter().map(|file| file.row_count).sum(),
    };
    (SavedResult { row_count, files, inline: result.inline.clone() }, next_part_index)
}
