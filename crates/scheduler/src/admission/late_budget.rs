//! Counts how many dashboard queries may still miss the objective, which is a 99th percentile.

use std::time::{Duration, Instant};

/// The budget grows by one for this many queries, and for each of the next period.
const QUERIES_PER_LATE_QUERY: f64 = 250.0;
const LATE_QUERY_INTERVAL: Duration = Duration::from_secs(60);
const MAX_CREDIT: f64 = 4.0;

/// The heavier kinds leave a part of the budget to the queries that they delay.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum LateQuery {
    Light,
    Heavy,
    /// It could hardly ever be in time beside other queries, so it would otherwise never be answered.
    Oversized,
}

pub(super) struct LateBudget {
    credit: f64,
    updated_at: Instant,
}

impl LateBudget {
    pub(super) fn new(now: Instant) -> Self {
        Self { credit: MAX_CREDIT, updated_at: now }
    }

    pub(super) fn record_arrival(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let gain = QUERIES_PER_LATE_QUERY.recip() + elapsed.div_duration_f64(LATE_QUERY_INTERVAL);
        self.credit = (self.credit + gain).min(MAX_CREDIT);
    }

    pub(super) fn record_late_query(&mut self) {
        self.credit = (self.credit - 1.0).max(0.0);
    }

    /// Returns whether a query may be late beside `overdue_count` unfinished ones that are.
    pub(super) fn has_credit(&self, kind: LateQuery, overdue_count: usize) -> bool {
        let required_credit = match kind {
            LateQuery::Light => 1.0,
            LateQuery::Heavy => MAX_CREDIT - 1.0,
            LateQuery::Oversized => MAX_CREDIT,
        };
        self.credit - overdue_count as f64 >= required_credit
    }
}
