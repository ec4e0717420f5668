//! The search for the highest rate that a cluster sustains.

use crate::report::Quantiles;

const MAX_P99_MILLIS: f64 = 3000.0;
/// The search ends when the lowest failed rate is within this factor of the highest sustained one.
const RESOLUTION: f64 = 1.1;
const MAX_FACTOR: f64 = 2.0;
/// One refresh a minute.
const MIN_RATE: u32 = shoal_lake::PANEL_COUNT as u32;

/// Returns whether dashboards had `latencies` that count as capacity. A refusal is infinite.
pub(crate) fn is_sustained(latencies: Vec<f64>) -> bool {
    Quantiles::compute(latencies).p99_millis < MAX_P99_MILLIS
}

/// Multiplies or divides the rate until the capacity is bracketed, then bisects geometrically.
pub(crate) struct CapacitySearch {
    rate: u32,
    /// It is squared after each step, up to [`MAX_FACTOR`].
    factor: f64,
    highest_sustained: Option<u32>,
    lowest_failed: Option<u32>,
}

impl CapacitySearch {
    pub(crate) fn new(first_rate: u32, first_factor: f64) -> Self {
        let factor = first_factor.clamp(RESOLUTION, MAX_FACTOR);
        Self {
            rate: first_rate.max(MIN_RATE),
            factor,
            highest_sustained: None,
            lowest_failed: None,
        }
    }

    /// Takes the outcome at the latest rate. Returns `None` when the search has ended.
    pub(crate) fn choose_next_rate(&mut self, is_sustained: bool) -> Option<u32> {
        match is_sustained {
            true => self.highest_sustained = Some(self.rate),
            false => self.lowest_failed = Some(self.rate),
        }
        let (rate, factor) = (f64::from(self.rate), self.factor);
        self.factor = MAX_FACTOR.min(factor * factor);
        self.rate = match (self.highest_sustained, self.lowest_failed) {
            (_, None) => Some((rate * factor).ceil() as u32).filter(|&next| next > self.rate)?,
            (None, _) => Some((rate / factor) as u32).filter(|&next| next >= MIN_RATE)?,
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
        for (first_rate, factor, capacity, expected_step_count) in [
            (100, 2.0, 5000, 10),
            (20_000, 2.0, 5000, 6),
            (1000, 2.0, 0, 7),
            (4500, 1.2, 5000, 3),
            (20_000, 1.2, 5000, 8),
        ] {
            let (mut search, mut rate) =
                (CapacitySearch::new(first_rate, factor), Some(first_rate));
            let mut step_count = 0;
            while let Some(current) = rate {
                rate = search.choose_next_rate(current <= capacity);
                step_count += 1;
            }
            assert_eq!(step_count, expected_step_count);
            assert!((capacity * 10 / 11..=capacity).contains(&search.get_capacity()));
        }
    }
}
