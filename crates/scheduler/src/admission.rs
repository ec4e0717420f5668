//! Decides whether this node accepts another query, from the work that already waits for it.
//!
//! Tasks are homed by hash, so a worker's backlog is a sample of the cluster's. It grows as soon as
//! any driver offers a query's tasks, which keeps all nodes from admitting into the same capacity.

use std::collections::VecDeque;
use std::time::Duration;

use shoal_core::{Error, ErrorKind, Result, WorkloadClass};

/// Leaves a third of a dashboard's 3 s for later stages and for the ledger.
const MAX_DASHBOARD_BACKLOG: Duration = Duration::from_secs(2);
const MAX_ANALYST_BACKLOG: Duration = Duration::from_secs(30);
/// So few queries are never an overload, however heavy the recent ones were.
const MIN_QUERY_LIMIT: usize = 16;
/// Bounds the memory of waiting queries, however light the recent ones were.
const MAX_QUERY_LIMIT: usize = 2048;
const SAMPLE_COUNT: usize = 63;

/// The compute time that this node spent on each recent query of one class.
#[derive(Default)]
pub(crate) struct QueryCosts {
    samples: VecDeque<Duration>,
    median: Duration,
}

impl QueryCosts {
    pub(crate) fn record_query(&mut self, compute_time: Duration) {
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        self.samples.push_back(compute_time);
        let mut samples = Vec::from(self.samples.clone());
        self.median = *samples.select_nth_unstable((self.samples.len() - 1) / 2).1;
    }

    /// Returns the busy error unless `thread_count` threads finish `waiting_count` queries in time.
    pub(crate) fn check_backlog(
        &self,
        class: WorkloadClass,
        waiting_count: usize,
        thread_count: u32,
    ) -> Result<()> {
        let backlog = self.median * waiting_count as u32 / thread_count;
        let max_backlog = match class {
            WorkloadClass::Dashboard => MAX_DASHBOARD_BACKLOG,
            WorkloadClass::Analyst => MAX_ANALYST_BACKLOG,
        };
        if waiting_count < MIN_QUERY_LIMIT
            || (waiting_count < MAX_QUERY_LIMIT && backlog < max_backlog)
        {
            return Ok(());
        }
        metrics::counter!("shoal_queries_refused_total", "class" => class.get_name()).increment(1);
        let message = format!(
            "the cluster is busy: {waiting_count} {class} queries are waiting, with about {:.1} s of work",
            backlog.as_secs_f64()
        );
        Err(Error::new(ErrorKind::Busy, message))
    }
}

#[cfg(test)]
mod tests {
    use WorkloadClass::{Analyst, Dashboard};

    use super::*;

    fn create_costs(sample_millis: &[u64]) -> QueryCosts {
        let mut costs = QueryCosts::default();
        sample_millis.iter().for_each(|&millis| costs.record_query(Duration::from_millis(millis)));
        costs
    }

    #[test]
    fn backlog_is_limited_by_class_and_threads() {
        let costs = create_costs(&[50]);
        assert!(costs.check_backlog(Dashboard, 39, 1).is_ok());
        assert_eq!(costs.check_backlog(Dashboard, 40, 1).unwrap_err().kind, ErrorKind::Busy);
        assert!(costs.check_backlog(Dashboard, 40, 2).is_ok());
        assert!(costs.check_backlog(Analyst, 40, 1).is_ok());
    }

    #[test]
    fn one_heavy_query_refuses_nothing() {
        assert!(create_costs(&[10, 600_000, 10]).check_backlog(Dashboard, 100, 1).is_ok());
    }

    #[test]
    fn new_node_admits_a_burst_up_to_the_limit() {
        assert!(create_costs(&[]).check_backlog(Dashboard, MAX_QUERY_LIMIT - 1, 1).is_ok());
        assert!(create_costs(&[]).check_backlog(Dashboard, MAX_QUERY_LIMIT, 1).is_err());
    }
}
