//! The forward steps of the nodes' wall clocks.
//!
//! If the store's clock steps together with them, as in a `file://` ledger, only the monotonic clock of a
//! running node shows that no time has passed. That node stores the step for the nodes that start later.
//! While no node runs, the step shows in the machine's boot time: its wall time minus its uptime.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use shoal_core::Result;

use crate::codec::{decode_record, encode_record};
use crate::{Ledger, StoreTime, keys};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A smaller step is within the delay between an expiry and its deletion.
const MIN_STEP: Duration = Duration::from_secs(20);
const STEP_LIFETIME: Duration = Duration::from_hours(365 * 24);

/// The times before and after a step.
pub(crate) type WallStep = (StoreTime, StoreTime);

impl Ledger {
    /// Reads the steps that other nodes have stored. Call it before any lookup or collection.
    pub async fn load_wall_steps(&self) -> Result<()> {
        let (entries, own_step) =
            join(self.store.list(keys::CLOCK_STEPS), self.find_boot_step()).await;
        let entries = entries?;
        let steps = entries.iter().filter_map(|it| keys::parse_clock_step(&it.key));
        let steps = steps.chain(own_step.clone().unwrap_or_default());
        // A step that ends in the future has been undone, or was that of one node.
        let now = self.get_wall_time() + MIN_STEP;
        let mut steps = Vec::from_iter(steps.filter(|it| it.1 <= now));
        steps.sort_unstable();
        *self.wall_steps.lock() = steps;
        own_step.map(drop)
    }

    /// Returns the ID of this machine's boot, and the wall time at which that was.
    fn read_boot_time(&self) -> Option<(String, StoreTime)> {
        self.store.get_machine_uptime().map(|(id, uptime)| (id, self.get_wall_time() - uptime))
    }

    /// Returns the step since a node on this machine stored its boot time, as if it had just happened.
    async fn find_boot_step(&self) -> Result<Option<WallStep>> {
        let Some((boot_id, boot_time)) = self.read_boot_time() else { return Ok(None) };
        let stored = self.store.get(keys::BOOT_TIME, 0).await?;
        let stored = stored.and_then(|it| decode_record::<(String, _)>(keys::BOOT_TIME, &it).ok());
        let stored = stored.map(|it| it.0).filter(|it| it.0 == boot_id);
        let length = stored.map_or(Duration::ZERO, |it| boot_time.measure_since(it.1));
        let now = self.get_wall_time();
        Ok((length >= MIN_STEP).then_some((now - length, now)))
    }

    /// Stores the result of [`Self::find_boot_step`], and then the boot time that includes it.
    pub(crate) async fn record_boot_step(&self) -> Result<()> {
        if let Some(step) = self.find_boot_step().await? {
            self.store.put(&keys::format_clock_step(step), Bytes::new()).await?;
        }
        self.write_boot_time().await
    }

    async fn write_boot_time(&self) -> Result<()> {
        let Some(boot_time) = self.read_boot_time() else { return Ok(()) };
        self.store.put(keys::BOOT_TIME, encode_record(&boot_time, &[])).await
    }

    /// Stores each forward step of this node's wall clock. It runs until it is dropped.
    pub async fn record_wall_steps(self: Arc<Self>) {
        let mut origin = self.read_wall_origin();
        // If it fails, the next node to start finds the step again.
        _ = self.record_boot_step().await;
        loop {
            self.store.sleep(CHECK_INTERVAL).await;
            // A step that cannot be stored is found again.
            origin = self.record_wall_step(origin).await.unwrap_or(origin);
        }
    }

    /// Returns the wall time at which the uptime was zero.
    pub(crate) fn read_wall_origin(&self) -> StoreTime {
        self.get_wall_time() - self.store.get_uptime()
    }

    /// Stores the step since [`Self::read_wall_origin`] returned `previous`, and returns its new value.
    pub(crate) async fn record_wall_step(&self, previous: StoreTime) -> Result<StoreTime> {
        let (origin, now) = (self.read_wall_origin(), self.get_wall_time());
        let length = origin.measure_since(previous);
        if length >= MIN_STEP {
            self.store.put(&keys::format_clock_step((now - length, now)), Bytes::new()).await?;
            _ = self.write_boot_time().await;
            let mut entries = self.store.list(keys::CLOCK_STEPS).await.unwrap_or_default();
            let is_obsolete = |(_, end): WallStep| end + STEP_LIFETIME < now - length;
            entries.retain(|it| keys::parse_clock_step(&it.key).is_some_and(is_obsolete));
            _ = self.delete_keys(entries.into_iter().map(|it| it.key).collect()).await;
        }
        Ok(origin)
    }

    /// Returns the time since `start` by the wall clock, without the loaded steps. Those of several
    /// nodes overlap.
    pub(crate) fn measure_wall_elapsed(&self, start: StoreTime) -> Duration {
        let (mut elapsed, mut position) = (Duration::ZERO, start);
        for &(before, after) in self.wall_steps.lock().iter() {
            elapsed += before.measure_since(position);
            position = position.max(after);
        }
        elapsed + self.get_wall_time().measure_since(position)
    }
}
