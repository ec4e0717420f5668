//! The node's cache of the bindings of views, which are immutable records of the ledger.

use std::sync::Arc;

use quick_cache::sync::Cache;
use shoal_core::Result;
use shoal_ledger::Ledger;
use shoal_sql::ViewBinding;

const MAX_CACHED_BINDING_COUNT: usize = 1024;

pub(crate) struct ViewBindings {
    ledger: Arc<Ledger>,
    cache: Cache<u128, Arc<ViewBinding>>,
}

impl ViewBindings {
    pub(crate) fn new(ledger: Arc<Ledger>) -> Self {
        Self { ledger, cache: Cache::new(MAX_CACHED_BINDING_COUNT) }
    }

    /// See [`shoal_sql::TableResolver::get_or_create_binding`].
    pub(crate) async fn get_or_create_binding(
        &self,
        version_hash: u128,
        create: impl Future<Output = Result<ViewBinding>>,
    ) -> Result<Arc<ViewBinding>> {
        let load = async {
            Ok(Arc::new(match self.ledger.read_view_binding(version_hash).await? {
                Some(binding) => binding,
                None => self.ledger.create_view_binding(version_hash, create.await?).await?,
            }))
        };
        self.cache.get_or_insert_async(&version_hash, load).await
    }
}
