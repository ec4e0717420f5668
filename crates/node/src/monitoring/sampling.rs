//! Samples this node's resources for the monitor, and exports its demand for an autoscaler.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use shoal_core::WorkloadClass;
use shoal_monitor::{Monitor, NodeCondition, ResourceSample, SAMPLE_INTERVAL};
use shoal_scan::ScanContext;
use shoal_scheduler::Scheduler;

use crate::control::ControlHandle;
use crate::monitoring::inspector::get_condition;
use crate::process::ProcessUsage;

pub(crate) struct ResourceSampler {
    pub(crate) monitor: Arc<Monitor>,
    pub(crate) control: ControlHandle,
    pub(crate) scan: Arc<ScanContext>,
    pub(crate) thread_count: u32,
    pub(crate) refused_connection_count: Arc<AtomicU64>,
}

impl ResourceSampler {
    /// Runs for as long as the node does.
    pub(crate) async fn run_sampling(self) {
        loop {
            if let Ok((condition, demand_thread_count)) =
                self.control.inspect_scheduler(export_demand).await
            {
                self.monitor.get_history().record_sample(ResourceSample {
                    taken_at: Instant::now(),
                    condition,
                    thread_count: self.thread_count,
                    demand_thread_count,
                    cached_bytes: self.scan.get_cached_bytes(),
                    cache_capacity_bytes: self.scan.get_cache_capacity(),
                    cpu_time: ProcessUsage::measure().cpu_time,
                    reads: self.scan.get_read_totals(),
                    reloaded_bytes: self.scan.get_reloaded_bytes(),
                    refused_connection_count: self.refused_connection_count.load(Ordering::Relaxed),
                });
            }
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }
}

/// Returns the node's condition, and the threads that both classes need.
fn export_demand(scheduler: &Scheduler) -> (NodeCondition, f64) {
    let thread_counts = WorkloadClass::ALL.map(|class| {
        let thread_count = scheduler.estimate_demand(Instant::now(), class);
        metrics::gauge!("shoal_demand_threads", "class" => class.get_name()).set(thread_count);
        thread_count
    });
    (get_condition(scheduler), thread_counts.iter().sum())
}
