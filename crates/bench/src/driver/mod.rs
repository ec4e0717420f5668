//! The open-loop load driver: each request starts at its scheduled time, whatever happened to the
//! earlier ones, so a slow cluster cannot lower the load that it is measured under.

mod balancer;
mod connection;
mod mixed;
mod request;
mod schedule;
mod target;
#[cfg(test)]
mod tests;
mod trino;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use shoal_lake::{DASHBOARD_COUNT, Workload, WorkloadQuery};
use tokio::sync::mpsc::UnboundedSender;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

pub(crate) use self::mixed::{MixedSchedule, list_analyst_users};
pub use self::request::ClientOptions;
use self::request::ClusterClient;
pub(crate) use self::target::TargetSchedule;
pub use self::trino::TrinoClient;
use crate::nodes::NodeDirectory;
use crate::record::{Class, RequestRecord, TargetWorkload, get_wall_clock_micros};

/// A period in which dashboards arrive at one mean rate.
#[derive(Clone, Copy, Debug)]
pub struct RateStep {
    /// The period's length.
    pub duration: Duration,
    /// Dashboard queries a minute. They arrive in bursts of one refresh.
    pub dashboard_rate: u32,
}

/// The load to offer.
#[derive(Clone, Debug)]
pub struct Traffic {
    /// The consecutive periods of the schedule.
    pub steps: Vec<RateStep>,
    /// If set, refreshes arrive together at this interval, and not as a Poisson process.
    pub burst_interval: Option<Duration>,
    /// Analysts' queries a minute.
    pub analyst_rate: u32,
    /// How long the workload has run before. The dashboards' time ranges slide on from there.
    pub time_offset: Duration,
    /// Determines the arrival times.
    pub seed: u64,
    /// How clients log in and retry.
    pub client: ClientOptions,
    /// Whether to look up what the checker needs, after each answer.
    pub is_checked: bool,
}

impl Traffic {
    /// Returns the length of the schedule.
    pub fn get_duration(&self) -> Duration {
        self.steps.iter().map(|step| step.duration).sum()
    }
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

    /// Returns the moment at which this machine's wall clock shows `micros`.
    pub fn from_wall_clock(micros: i64) -> Self {
        let now = Self::now();
        let offset = Duration::from_micros(micros.abs_diff(now.micros));
        let instant = if micros < now.micros { now.instant - offset } else { now.instant + offset };
        Self { instant, micros }
    }

    /// Returns the wall clock at `elapsed` after the start.
    pub fn get_micros_after(self, elapsed: Duration) -> i64 {
        self.micros + elapsed.as_micros() as i64
    }
}

/// The engine under load.
#[derive(Clone)]
pub enum Target {
    /// These nodes.
    Shoal(NodeDirectory),
    /// A Trino cluster.
    Trino(Arc<TrinoClient>),
}

impl From<NodeDirectory> for Target {
    fn from(directory: NodeDirectory) -> Self {
        Self::Shoal(directory)
    }
}

#[derive(Clone)]
enum Client {
    Shoal { client: Arc<ClusterClient>, is_checked: bool },
    Trino { client: Arc<TrinoClient>, request_timeout: Duration },
}

impl Client {
    fn new(target: Target, traffic: &Traffic) -> Result<Self> {
        Ok(match target {
            Target::Shoal(directory) => {
                ensure!(!directory.read().is_empty(), "the list of nodes is empty");
                let client = Arc::new(ClusterClient::new(directory, traffic.client.clone())?);
                Self::Shoal { client, is_checked: traffic.is_checked }
            }
            Target::Trino(client) => {
                Self::Trino { client, request_timeout: traffic.client.request_timeout }
            }
        })
    }
}

/// Queries that are submitted together.
pub(crate) struct Arrival {
    time: Duration,
    class: Class,
    workload: Option<TargetWorkload>,
    /// Replaces the user that is named after `class`.
    user: Option<String>,
    queries: Vec<WorkloadQuery>,
}

/// Offers the first benchmark's `traffic` from `start` on, sends one record per request to
/// `records`, and returns when every request has ended.
pub async fn drive_traffic(
    traffic: &Traffic,
    workload: &mut Workload,
    target: impl Into<Target>,
    start: StartTime,
    records: UnboundedSender<RequestRecord>,
) -> Result<()> {
    let mut random = StdRng::seed_from_u64(traffic.seed);
    let arrivals = schedule::list_arrivals(
        &traffic.steps,
        traffic.burst_interval,
        traffic.analyst_rate.into(),
        random.random(),
    );
    let arrivals = arrivals.map(|(time, class)| {
        let mut queries = match class {
            Class::Dashboard => {
                let index = random.random_range(0..DASHBOARD_COUNT);
                workload.generate_refresh(index, traffic.time_offset + time)
            }
            Class::Analyst => vec![workload.generate_analyst_query()],
        };
        // Nodes take turns, so a fixed order would tie each template to the same few nodes.
        queries.shuffle(&mut random);
        Arrival { time, class, workload: None, user: None, queries }
    });
    drive_arrivals(traffic, arrivals, None, target.into(), start, records).await
}

/// Like [`drive_traffic`], for any `arrivals` in ascending order of time.
///
/// A `client_count` closes the loop: an arrival is postponed while that many requests are in
/// flight, and dropped if that takes until the end of the schedule.
pub(crate) async fn drive_arrivals(
    traffic: &Traffic,
    arrivals: impl Iterator<Item = Arrival>,
    client_count: Option<NonZeroUsize>,
    target: Target,
    start: StartTime,
    records: UnboundedSender<RequestRecord>,
) -> Result<()> {
    let client = Client::new(target, traffic)?;
    let mut requests = JoinSet::new();
    for Arrival { mut time, class, workload, user, queries } in arrivals {
        if let Some(client_count) = client_count {
            while requests.len() >= client_count.get()
                && let Some(outcome) = requests.join_next().await
            {
                outcome??;
            }
            time = time.max(start.instant.elapsed());
            if time >= traffic.get_duration() {
                break;
            }
        }
        sleep_until(start.instant + time).await;
        let scheduled_micros = start.get_micros_after(time);
        for query in queries {
            let record = RequestRecord {
                class,
                workload,
                user: user.clone(),
                template: query.template,
                sql: query.sql,
                is_ordered: query.is_ordered,
                refresh_id: (class == Class::Dashboard).then_some(scheduled_micros as u64),
                scheduled_micros,
                ..Default::default()
            };
            requests.spawn(run_request(client.clone(), record, records.clone()));
        }
        while let Some(outcome) = requests.try_join_next() {
            outcome??;
        }
    }
    sleep_until(start.instant + traffic.get_duration()).await;
    requests.join_all().await.into_iter().collect()
}

async fn run_request(
    client: Client,
    mut record: RequestRecord,
    records: UnboundedSender<RequestRecord>,
) -> Result<()> {
    match client {
        Client::Trino { client, request_timeout } => {
            client.execute_request(&mut record, request_timeout).await;
        }
        Client::Shoal { client, is_checked } => {
            client.execute_request(&mut record).await;
            client.discard_unsampled_answer(&mut record);
            if is_checked
                && record.error.is_none()
                && !record.is_answer_discarded
                && let Err(error) = client.complete_record(&mut record).await
            {
                // The answer stays in the record, where the checker fails it as unverifiable.
                eprintln!("warning: {error:#}");
            }
        }
    }
    Ok(records.send(record)?)
}
