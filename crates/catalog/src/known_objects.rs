//! Predicts the answer of a lookup, so that a query can start before it has that answer.
//!
//! An Iceberg table in use is polled, so that most commits are known and loaded before a query arrives.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quick_cache::sync::Cache;
use shoal_core::{Result, TestSwitch};
use shoal_sql::View;
use tokio::runtime::Handle;
use tokio::task::JoinSet;

use crate::backend::{Backend, TableState};
use crate::format::TableSource;
use crate::iceberg::{ListKey, ManifestCache, TableMetadata, find_current_list_key};
use crate::{MAX_TRACKED_TABLES, run_detached};

/// A wrong prediction delays no query, but wastes its work during the lookup.
const MAX_MISS_SHARE: f64 = 0.3;
/// The weight of one lookup in that share.
const SAMPLE_WEIGHT: f64 = 1.0 / 32.0;
/// The files of a state that was confirmed earlier may have expired.
const MAX_AGE: Duration = Duration::from_secs(60);

/// Polling slows to [`MAX_POLL_INTERVAL`], and reports no new files, when no query has used the table for this long.
const IDLE_THRESHOLD: Duration = Duration::from_secs(60);
/// Polling stops when no query has used the table for this long. In a large cluster, minutes pass
/// between two queries of one table at one node.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// The poll interval is the age of the latest version divided by this, within the limits below, so
/// that tables that seldom change cost few requests.
const POLL_INTERVAL_DIVISOR: u32 = 12;
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The minimum within [`BUSY_PERIOD`] of a query. A query that finds a version before the poller does
/// takes three or four more round trips.
const MIN_BUSY_POLL_INTERVAL: Duration = Duration::from_millis(200);
const BUSY_PERIOD: Duration = Duration::from_secs(10);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(8);

pub(crate) struct KnownObjects {
    /// By qualified namespace and name.
    objects: Cache<(String, String), Arc<KnownObject>>,
    /// It runs the polls and the prefetches.
    runtime: Handle,
}

/// Where one name is looked up.
pub(crate) struct ObjectSource {
    pub backend: Arc<dyn Backend>,
    pub manifests: Arc<ManifestCache>,
    /// Within the backend's catalog.
    pub namespace: String,
    pub name: String,
}

/// The latest state of one name, and how often that has been outdated when a lookup began.
pub(crate) struct KnownObject {
    source: ObjectSource,
    runtime: Handle,
    observations: Mutex<Observations>,
}

#[derive(Default)]
struct Observations {
    latest: Option<ObservedState>,
    miss_share: f64,
    last_used_at: Option<Instant>,
    /// Whether a lookup is in flight that continues without its query.
    has_detached_lookup: bool,
    is_polling: bool,
    tasks: JoinSet<()>,
}

struct ObservedState {
    state: WeakState,
    list_key: Option<ListKey>,
    discovered_at: Instant,
    confirmed_at: Instant,
    /// Whether it has replaced another state.
    is_change: bool,
}

/// A [`TableState`] that only the backend's cache keeps in memory.
#[derive(Clone)]
enum WeakState {
    Iceberg(Weak<TableMetadata>),
    Other(Weak<dyn TableSource>),
    View(Weak<View>),
}

impl KnownObjects {
    pub(crate) fn new(runtime: Handle) -> Self {
        Self { objects: Cache::new(MAX_TRACKED_TABLES), runtime }
    }

    pub(crate) fn find_object(&self, namespace: &str, name: &str) -> Option<Arc<KnownObject>> {
        self.objects.get(&(namespace.to_owned(), name.to_owned()))
    }

    pub(crate) fn open_object(
        &self,
        namespace: &str,
        name: &str,
        create_source: impl FnOnce() -> ObjectSource,
    ) -> Arc<KnownObject> {
        let create_object = || {
            let (source, runtime) = (create_source(), self.runtime.clone());
            let object = KnownObject { source, runtime, observations: Mutex::default() };
            Ok::<_, Infallible>(Arc::new(object))
        };
        let key = (namespace.to_owned(), name.to_owned());
        let Ok(object) = self.objects.get_or_insert_with(&key, create_object);
        object
    }
}

impl KnownObject {
    /// Returns the latest state if a lookup that begins now will probably return it.
    pub(crate) fn predict_state(&self) -> Option<TableState> {
        let observations = self.observations.lock();
        let is_predictable =
            observations.miss_share <= MAX_MISS_SHARE && !TestSwitch::NoCaches.is_enabled();
        observations.find_recent_state().filter(|_| is_predictable)?.upgrade()
    }

    /// Calls [`Backend::pin_table`], and learns from its outcome.
    ///
    /// One lookup of a name at a time continues if its call is dropped. Otherwise a table, or a large
    /// commit, that takes longer to load than its queries' timeout would never load.
    pub(crate) async fn pin_state(self: &Arc<Self>) -> Result<Option<TableState>> {
        if std::mem::replace(&mut self.observations.lock().has_detached_lookup, true) {
            return self.look_up_state().await;
        }
        let object = Arc::clone(self);
        let lookup = async move {
            let outcome = object.look_up_state().await;
            object.observations.lock().has_detached_lookup = false;
            outcome
        };
        run_detached(&self.runtime, lookup).await
    }

    async fn look_up_state(self: &Arc<Self>) -> Result<Option<TableState>> {
        let previous = self.observations.lock().find_recent_state().cloned();
        let ObjectSource { backend, namespace, name, .. } = &self.source;
        let outcome = backend.pin_table(namespace, name).await;
        let current = outcome.as_ref().ok().and_then(Option::as_ref);
        let mut observations = self.observations.lock();
        if let Some(previous) = &previous {
            let is_miss = current.is_none_or(|it| !previous.is_same_state(&WeakState::new(it)));
            observations.miss_share +=
                SAMPLE_WEIGHT * (f64::from(u8::from(is_miss)) - observations.miss_share);
        }
        observations.last_used_at = Some(Instant::now());
        match current {
            Some(state) => self.record_state(&mut observations, previous, state),
            None => observations.latest = None,
        }
        if !observations.is_polling && self.compute_poll_delay(&observations).is_some() {
            observations.is_polling = true;
            self.spawn_task(&mut observations, poll_table(Arc::downgrade(self)));
        }
        outcome
    }

    /// Records what a lookup or a poll has found. `previous` was the latest state when that began.
    fn record_state(
        &self,
        observations: &mut Observations,
        previous: Option<WeakState>,
        current: &TableState,
    ) {
        let (state, now) = (WeakState::new(current), Instant::now());
        match &mut observations.latest {
            Some(latest) if latest.state.is_same_state(&state) => return latest.confirmed_at = now,
            // A concurrent lookup has found a later state.
            Some(_) if previous.is_some_and(|it| it.is_same_state(&state)) => return,
            _ => {}
        }
        let metadata = if let TableState::Iceberg(it) = current { Some(it.clone()) } else { None };
        let replaced = observations.latest.replace(ObservedState {
            state,
            list_key: metadata.as_deref().and_then(find_current_list_key),
            discovered_at: now,
            confirmed_at: now,
            is_change: observations.latest.is_some(),
        });
        let (Some(metadata), Some(replaced)) = (metadata, replaced) else { return };
        let needs_files = observations.last_used_at.is_some_and(|it| it.elapsed() < IDLE_THRESHOLD);
        let manifests = self.source.manifests.clone();
        self.spawn_task(observations, async move {
            // A query that needs the same file repeats the load and reports the error.
            let prefetch = manifests.prefetch_commits(&metadata, replaced.list_key, needs_files);
            if let Err(error) = prefetch.await {
                tracing::debug!(%error, "manifest prefetch failed");
            }
        });
    }

    fn spawn_task(
        &self,
        observations: &mut Observations,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        while observations.tasks.try_join_next().is_some() {}
        observations.tasks.spawn_on(task, &self.runtime);
    }

    /// Returns the time until the next poll, or `None` if the table needs none. Each lookup postpones it.
    fn compute_poll_delay(&self, observations: &Observations) -> Option<Duration> {
        let latest = observations.latest.as_ref()?;
        let (idle_time, age) =
            (observations.last_used_at?.elapsed(), latest.discovered_at.elapsed());
        let min_interval = match idle_time {
            _ if idle_time > IDLE_THRESHOLD => MAX_POLL_INTERVAL,
            _ if idle_time < BUSY_PERIOD => MIN_BUSY_POLL_INTERVAL,
            _ => MIN_POLL_INTERVAL,
        };
        let interval = (age / POLL_INTERVAL_DIVISOR).clamp(min_interval, MAX_POLL_INTERVAL);
        let is_polled = matches!(latest.state, WeakState::Iceberg(_))
            && idle_time < IDLE_TIMEOUT
            && (self.source.backend.has_cheap_polls() || latest.is_change && age < IDLE_TIMEOUT);
        is_polled.then(|| interval.saturating_sub(latest.confirmed_at.elapsed()))
    }

    /// Polls if that is due. Returns the time until the next call, or `None` if polling has stopped
    /// until the next query.
    async fn poll_if_due(&self) -> Option<Duration> {
        let previous = {
            let mut observations = self.observations.lock();
            let delay = self.compute_poll_delay(&observations);
            observations.is_polling = delay.is_some();
            if delay != Some(Duration::ZERO) {
                return delay;
            }
            observations.latest.as_ref().map(|it| it.state.clone())
        };
        metrics::counter!("shoal_catalog_polls_total").increment(1);
        let ObjectSource { backend, namespace, name, .. } = &self.source;
        let outcome = backend.poll_table(namespace, name).await;
        let state = outcome.inspect_err(|error| tracing::debug!(%error, "table refresh failed"));
        let mut observations = self.observations.lock();
        observations.is_polling = matches!(state, Ok(Some(_)));
        self.record_state(&mut observations, previous, &state.ok()??);
        Some(MIN_BUSY_POLL_INTERVAL)
    }
}

impl Observations {
    fn find_recent_state(&self) -> Option<&WeakState> {
        self.latest.as_ref().filter(|it| it.confirmed_at.elapsed() < MAX_AGE).map(|it| &it.state)
    }
}

/// Holds `object` weakly between polls, because the object owns this task.
async fn poll_table(object: Weak<KnownObject>) {
    let mut next_delay = Some(MIN_POLL_INTERVAL);
    while let Some(delay) = next_delay {
        tokio::time::sleep(delay).await;
        let Some(object) = object.upgrade() else { return };
        next_delay = object.poll_if_due().await;
    }
}

impl WeakState {
    fn new(state: &TableState) -> Self {
        match state {
            TableState::Iceberg(it) => Self::Iceberg(Arc::downgrade(it)),
            TableState::Other(it) => Self::Other(Arc::downgrade(it)),
            TableState::View(it) => Self::View(Arc::downgrade(it)),
        }
    }

    fn upgrade(&self) -> Option<TableState> {
        match self {
            Self::Iceberg(it) => it.upgrade().map(TableState::Iceberg),
            Self::Other(it) => it.upgrade().map(TableState::Other),
            Self::View(it) => it.upgrade().map(TableState::View),
        }
    }

    fn is_same_state(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Iceberg(left), Self::Iceberg(right)) => left.ptr_eq(right),
            (Self::Other(left), Self::Other(right)) => left.ptr_eq(right),
            (Self::View(left), Self::View(right)) => left.ptr_eq(right),
            _ => false,
        }
    }
}
