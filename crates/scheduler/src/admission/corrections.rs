//! Learns the factor by which queued work takes longer than its CPU time. It covers whatever else
//! is scarce, such as the network, the store or one busy node.
//!
//! Heavy queries may be late while light ones are not, so each size class has its own factor.

use std::time::Instant;

/// The bounds of a factor. The lower one allows for uneven load among the nodes.
pub(super) const MIN_CORRECTION: f64 = 1.15;
pub(super) const MAX_CORRECTION: f64 = 8.0;
/// The bounds between size classes, as shares of the latency limit.
const SIZE_CLASS_BOUNDS: [f64; 3] = [0.004, 0.012, 0.036];
/// The time constant of a factor's decay, as a multiple of the latency limit.
const LIFETIME: f64 = 12.0;
/// A queued query that takes this share of the limit confirms the factor.
const NEAR_LIMIT_SHARE: f64 = 0.7;
/// After this multiple of the limit without one, it decays quickly: its cause, such as a cold cache,
/// has passed.
const UNCONFIRMED_LIFETIME: f64 = 2.0;

pub(super) struct Corrections {
    limit_seconds: f64,
    /// By size class, lightest first: the factor, and when it was last confirmed.
    factors: [Option<(f64, Instant)>; SIZE_CLASS_BOUNDS.len() + 1],
}

impl Corrections {
    pub(super) fn new(limit_seconds: f64) -> Self {
        Self { limit_seconds, factors: Default::default() }
    }

    /// Records a finished query, as evidence for its size class and the heavier ones.
    /// `predicted_seconds` is the backlog at its arrival, with its `own_seconds`.
    pub(super) fn record_query(
        &mut self,
        now: Instant,
        own_seconds: f64,
        predicted_seconds: f64,
        latency_seconds: f64,
    ) {
        let lateness = latency_seconds / self.limit_seconds;
        for index in self.find_size_class(own_seconds)..self.factors.len() {
            let factor = self.compute_decayed_factor(now, index);
            let has_queued = factor * (predicted_seconds - own_seconds) > self.limit_seconds / 4.0;
            if lateness > NEAR_LIMIT_SHARE && has_queued {
                // A heavy panel may be a little late while half of the threads are idle, so only
                // many late queries, or very late ones, lead to refusals.
                let sample = (latency_seconds / predicted_seconds).min(MAX_CORRECTION);
                self.factors[index] = Some((factor.max(sample.min(factor * lateness)), now));
            }
        }
    }

    /// Returns the factor for a new query. A light one delays heavy ones too, so it bears a part
    /// of theirs.
    pub(super) fn get_factor(&self, now: Instant, own_seconds: f64) -> f64 {
        let heaviest = self.compute_decayed_factor(now, SIZE_CLASS_BOUNDS.len());
        self.compute_decayed_factor(now, self.find_size_class(own_seconds)).max(heaviest.sqrt())
    }

    /// Returns whether a backlog has just made a query nearly late.
    pub(super) fn is_near_limit(&self, now: Instant) -> bool {
        self.factors.iter().flatten().any(|&(_, time)| self.measure_age(now, time) < 1.0)
    }

    fn find_size_class(&self, own_seconds: f64) -> usize {
        SIZE_CLASS_BOUNDS.partition_point(|share| share * self.limit_seconds < own_seconds)
    }

    fn compute_decayed_factor(&self, now: Instant, index: usize) -> f64 {
        let Some((factor, confirmed_at)) = self.factors[index] else { return MIN_CORRECTION };
        let age = self.measure_age(now, confirmed_at);
        let decay = (age / LIFETIME).max(age / UNCONFIRMED_LIFETIME - 1.0);
        MIN_CORRECTION + (factor - MIN_CORRECTION) * (-decay).exp()
    }

    /// Returns the time since `time`, as a multiple of the latency limit.
    fn measure_age(&self, now: Instant, time: Instant) -> f64 {
        (now - time).as_secs_f64() / self.limit_seconds
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::get_start_time;

    #[test]
    fn late_queries_count_fully_against_heavier_ones_and_partly_against_lighter_ones() {
        let (mut corrections, now) = (Corrections::new(2.0), get_start_time());
        (0..10).for_each(|_| corrections.record_query(now, 0.05, 1.0, 4.0));
        assert_eq!([0.001, 0.05, 1.0].map(|own| corrections.get_factor(now, own)), [2.0, 4.0, 4.0]);
    }
}
