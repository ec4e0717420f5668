//! When requests arrive. The schedule depends only on its seed, never on replies.

use std::collections::VecDeque;
use std::time::Duration;

use itertools::{Either, Itertools};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

use super::RateStep;
use crate::record::Class;

/// Returns the ordered merge of refreshes and analysts' queries. Both are Poisson processes, unless
/// `burst_interval` synchronises the refreshes.
pub(super) fn list_arrivals(
    steps: &[RateStep],
    burst_interval: Option<Duration>,
    analyst_queries_per_minute: f64,
    seed: u64,
) -> impl Iterator<Item = (Duration, Class)> + use<> {
    let mut seeds = StdRng::seed_from_u64(seed);
    let refresh_rates = steps.iter().map(|step| {
        (step.duration, f64::from(step.dashboard_rate) / shoal_lake::PANEL_COUNT as f64)
    });
    let analyst_rates = steps.iter().map(|step| (step.duration, analyst_queries_per_minute));
    let refresh_seed = seeds.random();
    let refreshes = match burst_interval {
        Some(interval) => Either::Left(list_burst_times(refresh_rates, interval).into_iter()),
        None => Either::Right(list_poisson_times(refresh_rates.collect(), refresh_seed)),
    };
    let analysts = list_poisson_times(analyst_rates.collect(), seeds.random());
    refreshes
        .map(|time| (time, Class::Dashboard))
        .merge_by(analysts.map(|time| (time, Class::Analyst)), |left, right| left.0 <= right.0)
}

/// Takes consecutive periods, each with its length and its events per minute.
pub(super) fn list_poisson_times(
    mut periods: VecDeque<(Duration, f64)>,
    seed: u64,
) -> impl Iterator<Item = Duration> {
    let mut random = StdRng::seed_from_u64(seed);
    let (mut period_start, mut seconds) = (Duration::ZERO, 0.0);
    std::iter::from_fn(move || {
        while let Some(&(duration, events_per_minute)) = periods.front() {
            seconds += random.sample::<f64, _>(Exp1) * 60.0 / events_per_minute;
            if seconds < duration.as_secs_f64() {
                return Some(period_start + Duration::from_secs_f64(seconds));
            }
            // The process has no memory, so it may restart at the boundary.
            (period_start, seconds) = (period_start + duration, 0.0);
            periods.pop_front();
        }
        None
    })
}

/// Like [`list_poisson_times`], with a burst at the start of each period and after every `interval`
/// within it. The events of a burst are 1 µs apart, because a refresh is identified by its time.
fn list_burst_times(
    periods: impl Iterator<Item = (Duration, f64)>,
    interval: Duration,
) -> Vec<Duration> {
    let (mut times, mut start, mut expected_count) = (Vec::new(), Duration::ZERO, 0.0);
    for (duration, events_per_minute) in periods {
        let period_end = start + duration;
        while start < period_end {
            let length = interval.min(period_end - start);
            expected_count += events_per_minute * length.as_secs_f64() / 60.0;
            let event_count = expected_count.round() as u64 - times.len() as u64;
            times.extend((0..event_count).map(|index| start + Duration::from_micros(index)));
            start += length;
        }
    }
    times
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_first_hour(refresh_rate: f64, analyst_rate: f64) -> Vec<(Duration, Class)> {
        let create_step =
            |dashboard_rate| RateStep { duration: Duration::from_mins(20), dashboard_rate };
        let steps = [8.0, 0.0, 16.0].map(|factor| create_step((factor * refresh_rate) as u32));
        list_arrivals(&steps, None, analyst_rate, 7).collect()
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
    fn synchronised_refreshes_keep_the_rate_of_each_step() {
        let steps = [(10, 240), (3, 1600)].map(|(seconds, dashboard_rate)| RateStep {
            duration: Duration::from_secs(seconds),
            dashboard_rate,
        });
        let arrivals = list_arrivals(&steps, Some(Duration::from_secs(5)), 0.0, 7).collect_vec();
        assert!(arrivals.iter().all_unique());
        let bursts = arrivals.iter().map(|(time, _)| time.as_millis()).dedup_with_count();
        assert_eq!(bursts.collect_vec(), [(3, 0), (2, 5000), (10, 10_000)]);
    }

    #[test]
    fn refreshes_do_not_depend_on_the_analyst_rate() {
        let mut arrivals = list_first_hour(240.0, 80.0);
        arrivals.retain(|(_, class)| *class == Class::Dashboard);
        assert_eq!(arrivals, list_first_hour(240.0, 0.0));
    }
}
