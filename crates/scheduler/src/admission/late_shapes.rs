//! Counts the heavy dashboard queries of each shape that missed the objective.
//!
//! The objective is a 99th percentile, so a rare late query is within it. A shape that is late more
//! often is refused, which also covers a lateness that its CPU time does not predict, as under skew.

use std::collections::BTreeMap;

/// A shape may have one late query for this many dashboard queries.
const QUERIES_PER_LATE_QUERY: u64 = 250;

#[derive(Default)]
pub(super) struct LateShapes {
    arrival_count: u64,
    shapes: BTreeMap<u64, LateShape>,
}

#[derive(Clone, Copy)]
struct LateShape {
    /// The `arrival_count` from which the shape's late queries are within their share.
    expiry_count: u64,
    /// The cost of the latest one.
    total_seconds: f64,
}

impl LateShapes {
    pub(super) fn record_arrival(&mut self) {
        self.arrival_count += 1;
        self.shapes.retain(|_, shape| shape.expiry_count > self.arrival_count);
    }

    pub(super) fn record_late_query(&mut self, shape: u64, total_seconds: f64) {
        let start_count = self.shapes.get(&shape).map_or(self.arrival_count, |it| it.expiry_count);
        let expiry_count = start_count + QUERIES_PER_LATE_QUERY;
        self.shapes.insert(shape, LateShape { expiry_count, total_seconds });
    }

    /// Returns the number of late queries beyond the shape's share, or zero for a much lighter query.
    pub(super) fn count_late_queries(&self, shape: u64, own_seconds: f64) -> u64 {
        let late_shape = self.shapes.get(&shape).filter(|it| own_seconds > it.total_seconds / 3.0);
        late_shape
            .map_or(0, |it| (it.expiry_count - self.arrival_count).div_ceil(QUERIES_PER_LATE_QUERY))
    }
}
