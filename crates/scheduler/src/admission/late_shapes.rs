//! Counts the heavy dashboard queries of each shape that missed the objective.
//!
//! The objective is a 99th percentile, so a rare late query is within it. A shape that is late more
//! often is refused, which also covers a lateness that its CPU time does not predict, as under skew.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// A shape may have one late query for this many dashboard queries.
const QUERIES_PER_LATE_QUERY: u64 = 250;
/// A shape with this many late queries is refused. More are not counted, so one incident cannot
/// prolong that.
pub(super) const MAX_LATE_COUNT: u64 = 2;
/// A shape's late queries are forgotten this long after the last one, however few queries arrive.
const MAX_LIFETIME: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct LateShapes {
    arrival_count: u64,
    shapes: BTreeMap<u64, LateShape>,
}

#[derive(Clone, Copy)]
struct LateShape {
    /// The `arrival_count` from which the shape's late queries are within their share.
    expiry_count: u64,
    expires_at: Instant,
    /// The cost of the latest one.
    total_seconds: f64,
}

impl LateShapes {
    pub(super) fn record_arrival(&mut self, now: Instant) {
        self.arrival_count += 1;
        self.shapes.retain(|_, it| it.expiry_count > self.arrival_count && it.expires_at > now);
    }

    pub(super) fn record_late_query(&mut self, now: Instant, shape: u64, total_seconds: f64) {
        let start_count = self.shapes.get(&shape).map_or(self.arrival_count, |it| it.expiry_count);
        let expiry_count = (start_count + QUERIES_PER_LATE_QUERY)
            .min(self.arrival_count + MAX_LATE_COUNT * QUERIES_PER_LATE_QUERY);
        let expires_at = now + MAX_LIFETIME;
        self.shapes.insert(shape, LateShape { expiry_count, expires_at, total_seconds });
    }

    /// Returns the number of late queries beyond the shape's share, or zero for a much lighter query.
    pub(super) fn count_late_queries(&self, shape: u64, own_seconds: f64) -> u64 {
        let late_shape = self.shapes.get(&shape).filter(|it| own_seconds > it.total_seconds / 3.0);
        late_shape
            .map_or(0, |it| (it.expiry_count - self.arrival_count).div_ceil(QUERIES_PER_LATE_QUERY))
    }
}
