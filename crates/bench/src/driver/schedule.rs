//! When requests arrive. The schedule depends only on its seed, never on replies.

use std::time::Duration;

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

use crate::record::Class;

/// Returns the endless, ordered merge of two Poisson processes: refreshes and analysts' queries.
pub(super) fn list_arrivals(
    refreshes_per_minute: f64,
    analyst_queries_per_minute: f64,
    seed: u64,
) -> impl Iterator<Item = (Duration, Class)> {
    let mut seeds = StdRng::seed_from_u64(seed);
    let refreshes = list_poisson_times(refreshes_per_minute, seeds.random());
    let analysts = list_poisson_times(analyst_queries_per_minute, seeds.random());
    refreshes
        .map(|time| (time, Class::Dashboard))
        .merge_by(analysts.map(|time| (time, Class::Analyst)), |left, right| left.0 <= right.0)
}

/// A rate of zero makes the first interval infinite, which ends the sequence.
fn list_poisson_times(events_per_minute: f64, seed: u64) -> impl Iterator<Item = Duration> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut seconds = 0.0;
    std::iter::from_fn(move || {
        seconds += random.sample::<f64, _>(Exp1) * 60.0 / events_per_minute;
        Duration::try_from_secs_f64(seconds).ok()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_first_hour(refresh_rate: f64, analyst_rate: f64) -> Vec<(Duration, Class)> {
        let arrivals = list_arrivals(refresh_rate, analyst_rate, 7);
        arrivals.take_while(|(time, _)| time.as_secs() < 3600).collect()
    }

    #[test]
    fn arrivals_are_ordered_and_have_the_requested_rates() {
        let arrivals = list_first_hour(240.0, 80.0);
        assert!(arrivals.is_sorted_by_key(|(time, _)| time));
        let counts = arrivals.iter().counts_by(|(_, class)| *class);
        assert!(counts[&Class::Dashboard].abs_diff(14_400) < 500, "{counts:?}");
        assert!(counts[&Class::Analyst].abs_diff(4_800) < 300, "{counts:?}");
    }

    #[test]
    fn refreshes_do_not_depend_on_the_analyst_rate() {
        let mut arrivals = list_first_hour(240.0, 80.0);
        arrivals.retain(|(_, class)| *class == Class::Dashboard);
        assert_eq!(arrivals, list_first_hour(240.0, 0.0));
    }
}
