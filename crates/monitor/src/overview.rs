//! The data of the web UI's first page.

use std::cmp::Reverse;
use std::sync::Arc;

use itertools::Itertools;
use serde::Serialize;
use shoal_core::{Grants, NodeId};

use crate::capacity::Capacity;
use crate::departures::Departure;
use crate::latency::{INTERVAL_MICROS, MINUTE_MICROS, PeriodSummary, RETENTION_MICROS, round_down};
use crate::monitor::{ClusterState, Request, remove_duplicates};
use crate::record::{get_unix_micros, truncate_text};
use crate::resources::{ImpairedPeriod, ZoneInterval, sum_by_zone};
use crate::{Monitor, NodeRecord, QueryRecord};

/// The length of each of the [`QueryLists`].
pub(crate) const LIST_LENGTH: usize = 50;
/// Queries are spread unevenly, so a member may send this multiple of an even share of a list.
const SHARE_FACTOR: usize = 3;
const TEXT_BYTES: usize = 300;

/// Everything on the first page of the web UI. The summaries cover all users, whoever the owner is.
#[derive(Debug, Serialize)]
pub struct Overview {
    pub(crate) node_id: NodeId,
    pub(crate) now_micros: u64,
    pub(crate) dashboard_objective_micros: u64,
    pub(crate) nodes: Vec<NodeRecord>,
    /// Latest first.
    pub(crate) departures: Vec<Departure>,
    pub(crate) interval_micros: u64,
    pub(crate) intervals: Vec<PeriodSummary>,
    pub(crate) minutes: Vec<PeriodSummary>,
    /// The intervals that overlap the last 60 s.
    pub(crate) last_minute: Vec<PeriodSummary>,
    pub(crate) last_hour: Vec<PeriodSummary>,
    pub(crate) resources: Vec<ZoneInterval>,
    /// Latest first.
    pub(crate) impaired_periods: Vec<ImpairedPeriod>,
    pub(crate) capacity: Capacity,
    #[serde(flatten)]
    pub(crate) queries: QueryLists,
}

#[derive(Debug, Serialize)]
pub(crate) struct QueryLists {
    /// Oldest first.
    pub(crate) running: Vec<Arc<QueryRecord>>,
    /// The queries with an outcome in the ledger, newest first.
    pub(crate) recent: Vec<Arc<QueryRecord>>,
    /// The queries and statements with an error or without a client, newest first.
    pub(crate) errors: Vec<Arc<QueryRecord>>,
    /// Dashboard queries, slowest first.
    pub(crate) slowest: Vec<Arc<QueryRecord>>,
}

impl QueryLists {
    pub(crate) fn new(records: impl IntoIterator<Item = Arc<QueryRecord>>, length: usize) -> Self {
        let records = remove_duplicates(records);
        let select_largest = |is_listed: fn(&QueryRecord) -> bool,
                              get_key: fn(&QueryRecord) -> u64| {
            let listed = records.iter().filter(|record| is_listed(record));
            listed.k_largest_by_key(length, |record| get_key(record)).cloned().collect()
        };
        let get_end = |record: &QueryRecord| record.started_at_micros + record.elapsed_micros;
        Self {
            running: select_largest(|it| !it.state.is_finished(), |it| it.elapsed_micros),
            recent: select_largest(|it| it.state.is_finished() && it.state.is_accepted(), get_end),
            errors: select_largest(
                |it| it.error.is_some() || it.abandoned_after_micros.is_some(),
                get_end,
            ),
            slowest: select_largest(QueryRecord::has_dashboard_latency, |it| it.elapsed_micros),
        }
    }

    /// Returns each listed query once.
    pub(crate) fn into_records(self) -> Vec<Arc<QueryRecord>> {
        remove_duplicates(
            [self.running, self.recent, self.errors, self.slowest].into_iter().flatten(),
        )
    }
}

/// Returns `record` with as much of its SQL and its error as a list shows.
pub(crate) fn abbreviate_record(mut record: Arc<QueryRecord>) -> Arc<QueryRecord> {
    let QueryRecord { sql, error, .. } = Arc::make_mut(&mut record);
    for text in error.iter_mut().map(|error| &mut error.message).chain([sql]) {
        *text = truncate_text(text, TEXT_BYTES);
    }
    record
}

impl Monitor {
    /// Returns the nodes, the latencies and outcomes of the last hour, and a few queries.
    pub async fn get_overview(&self, grants: &Grants) -> Overview {
        let limit = self.compute_share(SHARE_FACTOR * LIST_LENGTH).clamp(SHARE_FACTOR, LIST_LENGTH);
        let request =
            Request::GetOverview { owner: grants.get_visible_owner().map(Into::into), limit };
        let ClusterState { nodes, mut departures, mut latencies, resources, queries } =
            self.collect_state(&request, grants).await;
        departures.sort_unstable_by_key(|departure| Reverse(departure.last_seen_micros));
        let now_micros = get_unix_micros();
        latencies.remove_expired(now_micros);
        let summarize_last = |micros| {
            let first_start = round_down(now_micros.saturating_sub(micros), INTERVAL_MICROS);
            latencies.summarize_periods(|start| (start >= first_start).then_some(first_start))
        };
        let periods =
            resources.iter().flat_map(|(id, _, series)| series.list_impaired_periods(*id));
        let mut overview = Overview {
            node_id: self.history.get_node_id(),
            now_micros,
            dashboard_objective_micros: self.dashboard_objective.as_micros() as u64,
            nodes,
            departures,
            interval_micros: INTERVAL_MICROS,
            intervals: latencies.summarize_periods(Some),
            minutes: latencies.summarize_periods(|start| Some(round_down(start, MINUTE_MICROS))),
            last_minute: summarize_last(MINUTE_MICROS),
            last_hour: summarize_last(RETENTION_MICROS),
            resources: sum_by_zone(
                resources.iter().map(|(_, zone, it)| (zone.as_ref(), it)),
                now_micros,
            ),
            impaired_periods: periods.k_largest_by_key(LIST_LENGTH, |it| it.end_micros).collect(),
            capacity: Capacity::default(),
            queries: QueryLists::new(queries.into_iter().map(abbreviate_record), LIST_LENGTH),
        };
        overview.capacity = Capacity::new(&overview, &latencies);
        overview
    }
}
