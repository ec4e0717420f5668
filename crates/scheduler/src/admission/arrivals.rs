//! Counts the recent queries, to distinguish one dashboard from many.

use std::time::Instant;

use super::demand::DecayingSum;

/// A *burst* is a series of queries that starts after an idle period.
#[derive(Default)]
pub(super) struct RecentArrivals {
    total: DecayingSum,
    /// `total` without the current burst.
    earlier_total: DecayingSum,
    burst_count: usize,
    last_arrived_at: Option<Instant>,
}

impl RecentArrivals {
    pub(super) fn record_arrival(&mut self, now: Instant) {
        self.total.add_term(now, 1.0);
        self.burst_count += 1;
        self.last_arrived_at = Some(now);
    }

    /// Ends the burst if no query has arrived for `min_idle_seconds`. One of at most `max_panel_count`
    /// queries may be an earlier refresh of the same dashboard, and then no longer counts.
    pub(super) fn end_burst(
        &mut self,
        now: Instant,
        min_idle_seconds: f64,
        max_panel_count: usize,
    ) {
        if self.last_arrived_at.is_some_and(|it| (now - it).as_secs_f64() > min_idle_seconds) {
            if std::mem::take(&mut self.burst_count) <= max_panel_count {
                self.total = self.earlier_total;
            }
            self.earlier_total = self.total;
        }
    }

    pub(super) fn count_queries(&self, now: Instant) -> f64 {
        self.total.get_value(now)
    }
}
