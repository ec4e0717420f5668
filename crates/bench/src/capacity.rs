//! The search for the highest rate that a cluster sustains.

use crate::report::Quantiles;

const MAX_P99_MILLIS: f64 = 3000.0;
/// The search ends when the lowest failed rate is within this factor of the highest sustained one.
const RESOLUTION: f64 = 1.1;
/// One refresh a minute.
const MIN_RATE: u32 = shoal_lake::PANEL_COUNT as u32;

/// Returns whether dashboards had `latencies` that count as capacity. A refusal is infinite.
pub(crate) fn is_sustained(latencies: Vec<f64>) -> bool {
    Quantiles::compute(latencies).p99_millis < MAX_P99_MILLIS
}

/// Doubles or halves the rate until the capacity is bracketed, then bisects geometrically.
pub(crate) struct CapacitySearch {
    rate: u32,
    highest_sustained: Option<u32>,
    lowest_failed: Option<u32>,
}

impl CapacitySearch {
    pub(crate) fn new(first_rate: u32) -> Self {
        Self { rate: first_rate.max(MIN_RATE), highest_sustained: None, lowest_failed: None }
    }

    /// Takes the outcome at the latest rate. Returns `None` when the search has ended.
    pub(crate) fn choose_next_rate(&mut self, is_sustained: bool) -> Option<u32> {
        match is_sustained {
            true => self.highest_sustained = Some(self.rate),
            false => self.lowest_failed = Some(self.rate),
        }
        self.rate = match (self.highest_sustained, self.lowest_failed) {
            (_, None) => self.rate.checked_mul(2)?,
            (None, _) => Some(self.rate / 2).filter(|&rate| rate >= MIN_RATE)?,
            (Some(lower), Some(upper)) => {
                let (lower, upper) = (f64::from(lower), f64::from(upper));
                (upper > lower * RESOLUTION + 1.0).then(|| (lower * upper).sqrt().round() as u32)?
            }
        };
        Some(self.rate)
    }

    /// Returns the highest sustained rate, or 0 if there was none.
    pub(crate) fn get_capacity(&self) -> u32 {
        self.highest_sustained.unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_the_capacity_from_below_and_from_above() {
        for (first_rate, capacity) in [(100, 5000), (20_000, 5000), (1000, 0)] {
            let (mut search, mut rate) = (CapacitySearch::new(first_rate), Some(first_rate));
            while let Some(current) = rate {
                rate = search.choose_next_rate(current <= capacity);
            }
            assert!((capacity * 10 / 11..=capacity).contains(&search.get_capacity()));
        }
    }
}
