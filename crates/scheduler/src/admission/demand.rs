//! Estimates the compute threads that the queries offered to this node need, refused ones included.

use std::time::{Duration, Instant};

/// Of the rates of arrivals.
const ARRIVAL_TIME_CONSTANT: Duration = Duration::from_secs(10);

/// A sum whose terms decay exponentially.
#[derive(Clone, Copy)]
pub(super) struct DecayingSum {
    time_constant: Duration,
    state: Option<(f64, Instant)>,
}

impl Default for DecayingSum {
    fn default() -> Self {
        Self::new(ARRIVAL_TIME_CONSTANT)
    }
}

impl DecayingSum {
    pub(super) fn new(time_constant: Duration) -> Self {
        Self { time_constant, state: None }
    }

    pub(super) fn add_term(&mut self, now: Instant, term: f64) {
        self.state = Some((self.get_value(now) + term, now));
    }

    pub(super) fn get_value(&self, now: Instant) -> f64 {
        self.state.map_or(0.0, |(sum, time)| {
            sum * (-(now - time).div_duration_f64(self.time_constant)).exp()
        })
    }

    /// Returns the sum of the recent terms for each second.
    pub(super) fn get_rate(&self, now: Instant) -> f64 {
        self.get_value(now) / self.time_constant.as_secs_f64()
    }
}

#[derive(Default)]
pub(crate) struct Demand {
    cpu_seconds: DecayingSum,
    query_count: DecayingSum,
}

impl Demand {
    /// A query that was refused before planning has no `cpu_seconds`, and counts as an average one.
    pub(crate) fn record_query(&mut self, now: Instant, cpu_seconds: Option<f64>) {
        let mean_seconds =
            self.cpu_seconds.get_value(now) / self.query_count.get_value(now).max(1.0);
        self.cpu_seconds.add_term(now, cpu_seconds.unwrap_or(mean_seconds));
        self.query_count.add_term(now, 1.0);
    }

    pub(crate) fn estimate_threads(&self, now: Instant) -> f64 {
        self.cpu_seconds.get_rate(now)
    }
}
