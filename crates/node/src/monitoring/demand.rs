//! Exports the compute threads that this node's clients need, for an autoscaler.

use std::time::{Duration, Instant};

use shoal_core::WorkloadClass;
use shoal_scheduler::Scheduler;

use crate::control::ControlHandle;

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);

/// Runs for as long as the node does.
pub(crate) async fn export_demand(control: ControlHandle) {
    let update_gauges = |scheduler: &Scheduler| {
        for class in WorkloadClass::ALL {
            let thread_count = scheduler.estimate_demand(Instant::now(), class);
            metrics::gauge!("shoal_demand_threads", "class" => class.get_name()).set(thread_count);
        }
    };
    loop {
        _ = control.inspect_scheduler(update_gauges).await;
        tokio::time::sleep(UPDATE_INTERVAL).await;
    }
}
