//! Lets a query be planned on the tables' last known states while the catalog confirms them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use parking_lot::Mutex;
use shoal_catalog::{Catalog, CatalogObject};
use shoal_core::{Error, Result};
use tokio::runtime::Handle;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

/// After this time the query is planned again, where its timeout and its cancellation apply.
const CHECK_TIMEOUT: Duration = Duration::from_millis(500);

type Lookup = Shared<BoxFuture<'static, Result<CatalogObject>>>;

/// The predictions of one attempt to plan a query.
pub(crate) struct Predictions {
    catalog: Arc<Catalog>,
    runtime: Handle,
    /// By namespace and name: the predicted object, and the lookup that began with the prediction.
    objects: Mutex<BTreeMap<(String, String), (CatalogObject, Lookup)>>,
    /// `None` in the second attempt, which predicts nothing. It is cancelled once a prediction is wrong.
    refutation: Option<CancellationToken>,
}

impl Predictions {
    pub(crate) fn new(catalog: Arc<Catalog>) -> Self {
        let (objects, refutation) = (Mutex::default(), Some(CancellationToken::new()));
        Self { catalog, runtime: Handle::current(), objects, refutation }
    }

    /// Returns the instance for the second attempt, which uses the answers of this one's lookups.
    pub(crate) fn create_exact_copy(&self) -> Self {
        let objects = Mutex::new(self.objects.lock().clone());
        Self { objects, refutation: None, ..Self::new(Arc::clone(&self.catalog)) }
    }

    /// Like [`Catalog::pin_object`], but no plan or error that depends on the object may be used unless
    /// [`Self::check_objects`] then returns true.
    pub(crate) async fn pin_object(&self, namespace: &str, name: &str) -> Result<CatalogObject> {
        let key = (namespace.to_owned(), name.to_owned());
        let earlier = self.objects.lock().get(&key).cloned();
        if let Some((predicted, lookup)) = earlier {
            return if self.refutation.is_some() { Ok(predicted) } else { lookup.await };
        }
        let predict_object = |it| Some((it, self.catalog.predict_object(namespace, name)?));
        let Some((refutation, predicted)) = self.refutation.clone().and_then(predict_object) else {
            return self.catalog.pin_object(namespace, name).await;
        };
        let (catalog, (namespace, name)) = (Arc::clone(&self.catalog), key.clone());
        let expected = predicted.clone();
        let task = self.runtime.spawn(async move {
            let outcome = catalog.pin_object(&namespace, &name).await;
            if !is_confirmed(&expected, &outcome) {
                refutation.cancel();
            }
            outcome
        });
        let lookup = AbortOnDropHandle::new(task).map(|outcome| {
            outcome.map_err(|error| Error::internal(format!("a table's lookup failed: {error}")))?
        });
        Ok(self.objects.lock().entry(key).or_insert((predicted, lookup.boxed().shared())).0.clone())
    }

    /// Returns whether [`Self::check_objects`] would wait.
    pub(crate) fn is_pending(&self) -> bool {
        self.objects.lock().values().any(|(_, lookup)| lookup.clone().now_or_never().is_none())
    }

    /// Returns whether each object that [`Self::pin_object`] has returned was current at some moment since
    /// that call began. Once it has returned false, [`Self::run_with_check`] returns `None`.
    pub(crate) async fn check_objects(&self) -> bool {
        let Some(refutation) = &self.refutation else { return true };
        let objects = Vec::from_iter(self.objects.lock().values().cloned());
        let checks = (objects.into_iter())
            .map(async |(predicted, lookup)| is_confirmed(&predicted, &lookup.await));
        let verdicts = timeout(CHECK_TIMEOUT, join_all(checks)).await;
        if !verdicts.is_ok_and(|it| !it.contains(&false)) {
            refutation.cancel();
        }
        !refutation.is_cancelled()
    }

    /// Returns the output of `attempt` if all its predictions were right. It drops `attempt` as soon as
    /// one is wrong.
    pub(crate) async fn run_with_check<T>(&self, attempt: impl Future<Output = T>) -> Option<T> {
        let checked_attempt = async {
            let output = attempt.await;
            self.check_objects().await.then_some(output)
        };
        let refutation = self.refutation.clone().unwrap_or_default();
        let output = refutation.run_until_cancelled(checked_attempt).await.flatten();
        if !self.objects.lock().is_empty() {
            let outcome = if output.is_some() { "confirmed" } else { "refuted" };
            metrics::counter!("shoal_catalog_predictions_total", "outcome" => outcome).increment(1);
        }
        output
    }
}

fn is_confirmed(predicted: &CatalogObject, outcome: &Result<CatalogObject>) -> bool {
    outcome.as_ref().is_ok_and(|current| current.is_same_version(predicted))
}
