//! Reads and encodes the next page of a result while the client decodes the previous one.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use shoal_core::{QueryId, Result};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::responses::Reply;
use super::tokens::Token;

/// A page holds its share of the node's memory, and its client may have gone to another node.
const PAGE_LIFETIME: Duration = Duration::from_secs(5);

/// A reply, and the token after it.
type Page = AbortOnDropHandle<Result<(Reply, Token)>>;

/// At most one page for each query, with the token that requests it. Cheap to clone.
#[derive(Clone, Default)]
pub(in crate::http) struct ReadAhead(Arc<Mutex<HashMap<QueryId, (Token, Page)>>>);

impl ReadAhead {
    /// `poll` must give the reply to `token`.
    pub(super) fn start_page(
        &self,
        token: Token,
        poll: impl Future<Output = Result<(Reply, Token)>> + Send + 'static,
    ) {
        let page = AbortOnDropHandle::new(tokio::spawn(poll));
        self.0.lock().insert(token.query_id, (token.clone(), page));
        let pages = self.clone();
        tokio::spawn(async move {
            sleep(PAGE_LIFETIME).await;
            pages.remove_page(&token);
        });
    }

    /// Returns `None` unless the page of `token` was started, and could be read.
    pub(super) async fn take_page(&self, token: &Token) -> Option<(Reply, Token)> {
        self.remove_page(token)?.await.ok()?.ok()
    }

    fn remove_page(&self, token: &Token) -> Option<Page> {
        let mut pages = self.0.lock();
        pages.get(&token.query_id).filter(|(expected, _)| expected == token)?;
        pages.remove(&token.query_id).map(|(_, page)| page)
    }
}
