//! The open-loop load driver: each request starts at its scheduled time, whatever happened to the
//! earlier ones, so a slow cluster cannot lower the load that it is measured under.

mod connection;
mod request;
mod schedule;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use shoal_lake::{DASHBOARD_COUNT, LakeSpec, Workload, WorkloadMode};
use tokio::sync::mpsc::UnboundedSender;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use self::request::ClusterClient;
use crate::nodes::NodeDirectory;
use crate::record::{Class, RequestRecord, get_wall_clock_micros};

/// The load to offer.
#[derive(Clone, Debug)]
pub struct Traffic {
    /// Dashboard queries a minute. They arrive in bursts of one refresh.
    pub dashboard_rate: u32,
    /// Analysts' queries a minute.
    pub analyst_rate: u32,
    /// Whether dashboards repeat their predicates.
    pub mode: WorkloadMode,
    /// Determines the arrival times and the SQL.
    pub seed: u64,
    /// The length of the schedule.
    pub duration: Duration,
    /// How long a request may take, retries included.
    pub request_timeout: Duration,
    /// Whether to look up what the checker needs, after each answer.
    pub is_checked: bool,
}

/// One moment on both clocks: timers use the monotonic one, and records the wall clock.
#[derive(Clone, Copy, Debug)]
pub struct StartTime {
    /// The monotonic time.
    pub instant: Instant,
    micros: i64,
}

impl StartTime {
    /// Reads both clocks.
    pub fn now() -> Self {
        Self { micros: get_wall_clock_micros(), instant: Instant::now() }
    }

    /// Returns the wall clock at `elapsed` after the start.
    pub fn get_micros_after(self, elapsed: Duration) -> i64 {
        self.micros + elapsed.as_micros() as i64
    }
}

/// Offers `traffic` from `start` on, sends one record per request to `records`, and returns when
/// every request has ended.
pub async fn drive_traffic(
    traffic: &Traffic,
    spec: &LakeSpec,
    directory: NodeDirectory,
    start: StartTime,
    records: UnboundedSender<RequestRecord>,
) -> Result<()> {
    ensure!(!directory.read().is_empty(), "the list of nodes is empty");
    let client = Arc::new(ClusterClient::new(directory, traffic.request_timeout)?);
    let mut workload = Workload::new(spec, traffic.seed, traffic.mode);
    let mut random = StdRng::seed_from_u64(traffic.seed);
    let refresh_rate = f64::from(traffic.dashboard_rate) / shoal_lake::PANEL_COUNT as f64;
    let arrivals =
        schedule::list_arrivals(refresh_rate, traffic.analyst_rate.into(), random.random());

    let mut requests = JoinSet::new();
    for (index, (time, class)) in
        (0..).zip(arrivals.take_while(|(time, _)| *time < traffic.duration))
    {
        let mut queries = match class {
            Class::Dashboard => {
                workload.generate_refresh(random.random_range(0..DASHBOARD_COUNT), time)
            }
            Class::Analyst => vec![workload.generate_analyst_query()],
        };
        // Nodes take turns, so a fixed order would tie each template to the same few nodes.
        queries.shuffle(&mut random);
        sleep_until(start.instant + time).await;
        for query in queries {
            let record = RequestRecord {
                class,
                template: query.template.to_owned(),
                sql: query.sql,
                is_ordered: query.is_ordered,
                refresh_id: (class == Class::Dashboard).then_some(index),
                scheduled_micros: start.get_micros_after(time),
                ..Default::default()
            };
            requests.spawn(run_request(
                client.clone(),
                record,
                traffic.is_checked,
                records.clone(),
            ));
        }
        while let Some(outcome) = requests.try_join_next() {
            outcome??;
        }
    }
    sleep_until(start.instant + traffic.duration).await;
    requests.join_all().await.into_iter().collect()
}

async fn run_request(
    client: Arc<ClusterClient>,
    mut record: RequestRecord,
    is_checked: bool,
    records: UnboundedSender<RequestRecord>,
) -> Result<()> {
    client.execute_request(&mut record).await;
    if is_checked
        && record.error.is_none()
        && let Err(error) = client.complete_record(&mut record).await
    {
        // The answer stays in the record, where the checker fails it as unverifiable.
        eprintln!("warning: {error:#}");
    }
    Ok(records.send(record)?)
}
