//! The arrivals of the mixed benchmark.

use std::time::Duration;

use itertools::Itertools;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use shoal_lake::{MixedWorkload, PANEL_COUNT, REFRESH_INTERVAL, WorkloadMode};

use super::schedule::list_poisson_times;
use super::{Arrival, RateStep, Traffic};
use crate::record::Class;

const DASHBOARD_QUERIES_PER_ANALYST_QUERY: f64 = 20.0;
const ANALYST_COUNT: usize = 25;

/// Lists the users that analysts log in as.
pub(crate) fn list_analyst_users() -> impl Iterator<Item = String> + Clone {
    (0..ANALYST_COUNT).map(|index| format!("analyst_{index}"))
}

/// One for all steps of a run, so that they share their dashboards and nothing else repeats.
pub(crate) struct MixedSchedule {
    workload: MixedWorkload,
    mode: WorkloadMode,
    /// Queries a minute. Without it, the rate is proportional to that of the dashboards.
    analyst_rate: Option<u32>,
    panel_query_count: usize,
    analyst_query_count: usize,
}

enum Event {
    Refresh { dashboard_index: usize },
    PanelQuery,
    AnalystQuery { user: String },
}

impl MixedSchedule {
    pub(crate) fn new(
        workload: MixedWorkload,
        mode: WorkloadMode,
        analyst_rate: Option<u32>,
    ) -> Self {
        Self { workload, mode, analyst_rate, panel_query_count: 0, analyst_query_count: 0 }
    }

    /// Returns the arrivals for the steps, the seed and the time offset of `traffic`, in order.
    pub(crate) fn list_arrivals(&mut self, traffic: &Traffic) -> impl Iterator<Item = Arrival> {
        self.list_events(traffic).map(move |(time, event)| {
            let elapsed = traffic.time_offset + time;
            let (class, user, queries) = match event {
                Event::Refresh { dashboard_index } => (
                    Class::Dashboard,
                    None,
                    self.workload
                        .generate_refresh(dashboard_index, Duration::from_secs(elapsed.as_secs())),
                ),
                Event::PanelQuery => {
                    let query = self.workload.generate_panel_query(self.panel_query_count, elapsed);
                    self.panel_query_count += 1;
                    (Class::Dashboard, None, vec![query])
                }
                Event::AnalystQuery { user } => {
                    let query =
                        self.workload.generate_analyst_query(self.analyst_query_count, elapsed);
                    self.analyst_query_count += 1;
                    (Class::Analyst, Some(user), vec![query])
                }
            };
            Arrival { time, class, workload: None, user, queries }
        })
    }

    fn list_events(&self, traffic: &Traffic) -> std::vec::IntoIter<(Duration, Event)> {
        let [dashboard_seed, analyst_seed] = StdRng::seed_from_u64(traffic.seed).random();
        let rates =
            traffic.steps.iter().map(|step| (step.duration, f64::from(step.dashboard_rate)));
        let analyst_rates = rates.clone().map(|(duration, rate)| {
            (
                duration,
                self.analyst_rate.map_or(rate / DASHBOARD_QUERIES_PER_ANALYST_QUERY, f64::from),
            )
        });
        let analysts = list_poisson_times(analyst_rates.collect(), analyst_seed)
            .zip(list_analyst_users().cycle().map(|user| Event::AnalystQuery { user }));
        let dashboards = match self.mode {
            WorkloadMode::Repeating => list_refreshes(&traffic.steps, dashboard_seed),
            WorkloadMode::NeverRepeating => list_poisson_times(rates.collect(), dashboard_seed)
                .map(|time| (time, Event::PanelQuery))
                .collect(),
        };
        analysts.chain(dashboards).sorted_by_key(|(time, _)| *time)
    }
}

/// A step's rate determines its number of dashboards. Those with an even index refresh on the same
/// tick, microseconds apart because a refresh is identified by its time.
fn list_refreshes(steps: &[RateStep], seed: u64) -> Vec<(Duration, Event)> {
    let rate_per_dashboard = PANEL_COUNT as f64 * 60.0 / REFRESH_INTERVAL.as_secs_f64();
    let (mut refreshes, mut start) = (Vec::new(), Duration::ZERO);
    for step in steps {
        let (mut random, end) = (StdRng::seed_from_u64(seed), start + step.duration);
        let dashboard_count = (f64::from(step.dashboard_rate) / rate_per_dashboard).ceil() as usize;
        for dashboard_index in 0..dashboard_count {
            let phase = match dashboard_index % 2 {
                0 => Duration::from_micros(dashboard_index as u64),
                _ => REFRESH_INTERVAL.mul_f64(random.random()),
            };
            let times = (0..).map(|tick| phase + REFRESH_INTERVAL * tick);
            let times = times.skip_while(|&time| time < start).take_while(|&time| time < end);
            refreshes.extend(times.map(|time| (time, Event::Refresh { dashboard_index })));
        }
        start = end;
    }
    refreshes
}

#[cfg(test)]
mod tests {
    use shoal_lake::{Benchmark, LakeSpec, TemplateSet};

    use super::*;

    /// Returns two consecutive schedules of two minutes at the reference rate, by class.
    fn list_arrivals(mode: WorkloadMode) -> (Vec<Arrival>, Vec<Arrival>) {
        let spec = LakeSpec { benchmark: Benchmark::Mixed, days: 32, ..LakeSpec::default() };
        let workload =
            MixedWorkload::new(&spec, TemplateSet::load_panels(None).unwrap(), 1).unwrap();
        let traffic = Traffic {
            steps: vec![RateStep { duration: Duration::from_mins(2), dashboard_rate: 1920 }],
            burst_interval: None,
            analyst_rate: 0,
            time_offset: Duration::ZERO,
            seed: 1,
            client: Default::default(),
            is_checked: false,
        };
        let mut schedule = MixedSchedule::new(workload, mode, None);
        let arrivals = (0..2).flat_map(|_| schedule.list_arrivals(&traffic).collect_vec());
        arrivals.partition(|arrival| arrival.class == Class::Dashboard)
    }

    #[test]
    fn forty_dashboards_refresh_every_ten_seconds_and_half_share_a_tick() {
        let (refreshes, _) = list_arrivals(WorkloadMode::Repeating);
        assert_eq!(refreshes.len(), 40 * 24);
        assert_eq!(
            refreshes.iter().filter(|it| it.time.as_millis() % 10_000 == 0).count(),
            20 * 24
        );
        let panel_counts = refreshes.iter().map(|refresh| refresh.queries.len());
        assert_eq!(panel_counts.clone().minmax().into_option(), Some((4, 12)));
        assert_eq!(panel_counts.sum::<usize>(), 4 * 1920);
    }

    #[test]
    fn no_query_repeats_and_many_analysts_send_one_in_twenty() {
        let (panels, analysts) = list_arrivals(WorkloadMode::NeverRepeating);
        assert!(panels.len().abs_diff(4 * 1920) < 300, "{}", panels.len());
        assert!(analysts.len().abs_diff(4 * 96) < 60, "{}", analysts.len());
        assert_eq!(analysts.iter().unique_by(|arrival| &arrival.user).count(), ANALYST_COUNT);
        assert!(panels.iter().chain(&analysts).map(|arrival| &arrival.queries[0].sql).all_unique());
        let live_count =
            panels.iter().filter(|it| it.queries[0].sql.contains("2026-06-30")).count();
        assert!(live_count.abs_diff(panels.len() / 4) < 150, "{live_count}");
    }
}
