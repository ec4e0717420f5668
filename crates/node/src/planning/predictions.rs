//! Lets a query be planned on the tables' last known states while the catalog confirms them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use shoal_catalog::{Catalog, CatalogObject};
use shoal_core::{Error, Result};
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

/// After this time the query is planned again, where its timeout and its cancellation apply.
const CHECK_TIMEOUT: Duration = Duration::from_millis(500);

type Lookup = Shared<BoxFuture<'static, Result<CatalogObject>>>;

/// The predictions of one query.
pub(crate) struct Predictions {
    catalog: Arc<Catalog>,
    runtime: Handle,
    /// By namespace and name: the predicted object, and the lookup that began with the prediction.
    objects: Mutex<BTreeMap<(String, String), (CatalogObject, Lookup)>>,
    is_refuted: AtomicBool,
}

impl Predictions {
    pub(crate) fn new(catalog: Arc<Catalog>) -> Self {
        let (objects, is_refuted) = Default::default();
        Self { catalog, runtime: Handle::current(), objects, is_refuted }
    }

    /// Like [`Catalog::pin_object`] once [`Self::check_objects`] has returned false. Before that, no
    /// plan or error that depends on the object may be used unless that returns true.
    pub(crate) async fn pin_object(&self, namespace: &str, name: &str) -> Result<CatalogObject> {
        let key = (namespace.to_owned(), name.to_owned());
        let is_refuted = self.is_refuted();
        let earlier = self.objects.lock().get(&key).cloned();
        if let Some((predicted, lookup)) = earlier {
            return if is_refuted { lookup.await } else { Ok(predicted) };
        }
        let Some(predicted) = self.catalog.predict_object(namespace, name).filter(|_| !is_refuted)
        else {
            return self.catalog.pin_object(namespace, name).await;
        };
        let (catalog, (namespace, name)) = (Arc::clone(&self.catalog), key.clone());
        let task = self.runtime.spawn(async move { catalog.pin_object(&namespace, &name).await });
        let lookup = AbortOnDropHandle::new(task).map(|outcome| {
            outcome.map_err(|error| Error::internal(format!("a table's lookup failed: {error}")))?
        });
        Ok(self.objects.lock().entry(key).or_insert((predicted, lookup.boxed().shared())).0.clone())
    }

    /// Returns whether [`Self::check_objects`] has returned false, which it then always does.
    pub(crate) fn is_refuted(&self) -> bool {
        self.is_refuted.load(Ordering::Relaxed)
    }

    /// Returns whether [`Self::check_objects`] would wait.
    pub(crate) fn is_pending(&self) -> bool {
        self.objects.lock().values().any(|(_, lookup)| lookup.clone().now_or_never().is_none())
    }

    /// Returns whether each predicted object was current at some moment since its prediction.
    pub(crate) async fn check_objects(&self) -> bool {
        let objects = Vec::from_iter(self.objects.lock().values().cloned());
        if objects.is_empty() || self.is_refuted() {
            return !self.is_refuted();
        }
        let checks = objects.into_iter().map(async |(predicted, lookup)| {
            lookup.await.is_ok_and(|current| current.is_same_version(&predicted))
        });
        let verdicts = timeout(CHECK_TIMEOUT, join_all(checks)).await;
        let are_current = verdicts.is_ok_and(|it| !it.contains(&false));
        self.is_refuted.fetch_or(!are_current, Ordering::Relaxed);
        let outcome = if are_current { "confirmed" } else { "refuted" };
        metrics::counter!("shoal_catalog_predictions_total", "outcome" => outcome).increment(1);
        are_current
    }
}
