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
use crate::Users;

/// A page holds its share of the node's memory, and its client may have gone to another node.
const PAGE_LIFETIME: Duration = Duration::from_secs(5);

/// A reply, and the token after it.
type Page = AbortOnDropHandle<Result<(Reply, Token)>>;

type Entry = (Token, Arc<Users>, Page);

/// At most one page for each query, with the token that requests it and the users under whose grants it
/// was read. Cheap to clone.
#[derive(Clone, Default)]
pub(in crate::http) struct ReadAhead(Arc<Mutex<HashMap<QueryId, Entry>>>);

impl ReadAhead {
    /// `poll` must give the reply to `token`.
    pub(super) fn start_page(
        &self,
        token: Token,
        users: Arc<Users>,
        poll: impl Future<Output = Result<(Reply, Token)>> + Send + 'static,
    ) {
        let page = AbortOnDropHandle::new(tokio::spawn(poll));
        self.0.lock().insert(token.query_id, (token.clone(), users, page));
        let pages = self.clone();
        tokio::spawn(async move {
            sleep(PAGE_LIFETIME).await;
            pages.remove_page(&token);
        });
    }

    /// Returns `None` unless the page of `token` was started under the current `users`, and could be read.
    pub(super) async fn take_page(
        &self,
        token: &Token,
        users: &Arc<Users>,
    ) -> Option<(Reply, Token)> {
        let (_, _, page) = self.remove_page(token).filter(|it| Arc::ptr_eq(&it.1, users))?;
        page.await.ok()?.ok()
    }

    fn remove_page(&self, token: &Token) -> Option<Entry> {
        let mut pages = self.0.lock();
        pages.get(&token.query_id).filter(|(expected, ..)| expected == token)?;
        pages.remove(&token.query_id)
    }
}
