//! What each panel, user, team and application cost in the last hour.
//!
//! A node sums its own queries by period and by [`Labels`]. A ranking has each member select and
//! group its sums, and merges the replies with the running queries and the copies of absent nodes.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use shoal_core::{Grants, QueryId, ReadCounts, WorkloadClass, split_user_name};

use crate::causes::{Activity, TimeBreakdown, describe_causes};
use crate::fingerprint::{SqlFingerprint, normalize_sql};
use crate::latency::{Latencies, MINUTE_MICROS, RETENTION_MICROS, round_down};
use crate::monitor::Request;
use crate::record::{RecordState, get_unix_micros, truncate_text};
use crate::{Monitor, QueryRecord, UnprunedScan};

const PERIOD_MICROS: u64 = 5 * MINUTE_MICROS;
pub(crate) const PERIOD_COUNT: usize = (RETENTION_MICROS / PERIOD_MICROS) as usize + 1;
const MAX_TEXT_BYTES: usize = 1000;
/// About the size of an entry with a long text and a hundred latency buckets.
const ENTRY_BYTES: usize = 2500;
/// The bounds of the number of entries in a period.
const MIN_ENTRY_COUNT: usize = 64;
const MAX_ENTRY_COUNT: usize = 4096;
/// The rows by each criterion that all members together send, and the bounds of one member's share.
const TRANSFERRED_ROW_COUNT: usize = 4000;
const MIN_MEMBER_ROW_COUNT: usize = 20;
const MAX_MEMBER_ROW_COUNT: usize = 300;

/// What a ranking groups queries by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CostDimension {
    /// The fingerprint of the SQL.
    #[default]
    Panel,
    /// The user, after impersonation.
    User,
    /// The user's team, or else their first group.
    Team,
    /// The session's `application_name`.
    Application,
}

impl CostDimension {
    /// Every dimension.
    pub const ALL: [Self; 4] = [Self::Panel, Self::User, Self::Team, Self::Application];

    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::Panel => "panel",
            Self::User => "user",
            Self::Team => "team",
            Self::Application => "application",
        }
    }
}

/// The queries that a ranking covers. The default is the panels of all queries of the last hour.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct CostSelection {
    /// What the rows are.
    pub by: CostDimension,
    /// Text that the SQL or a name must contain, in any case.
    pub search: String,
    /// The class, or both.
    pub workload_class: Option<WorkloadClass>,
    /// The length of the time range, which is extended to the start of a period.
    pub minutes: Option<u32>,
}

/// What a member is asked for. Each node's rows are cut to the `limit` highest by each criterion.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CostRequest {
    /// The user whose queries count, or `None` for all.
    owner: Option<String>,
    selection: CostSelection,
    start_micros: u64,
    limit: usize,
}

/// The answer to a [`CostSelection`].
#[derive(Debug, Serialize)]
pub struct CostRanking {
    pub(crate) by: CostDimension,
    /// Unix time.
    pub(crate) start_micros: u64,
    /// The members that did not answer, and of whose costs no other has a copy.
    pub(crate) missing_node_count: usize,
    /// By compute time, highest first.
    pub(crate) rows: Vec<CostRow>,
}

#[derive(Debug, Serialize)]
pub(crate) struct CostRow {
    /// `None` for the sum of the cheap queries that nodes do not keep or send separately.
    pub(crate) name: Option<String>,
    /// A panel's text without its literals.
    pub(crate) sql: Option<String>,
    pub(crate) query_count: u64,
    /// Those of `query_count` that were accepted, and so have the compute time.
    pub(crate) accepted_count: u64,
    pub(crate) running_count: u64,
    pub(crate) error_count: u64,
    pub(crate) compute_micros: u64,
    pub(crate) read_bytes: u64,
    pub(crate) store_bytes: u64,
    pub(crate) p50_micros: Option<u64>,
    pub(crate) p99_micros: Option<u64>,
    pub(crate) slowest_query_id: Option<QueryId>,
    pub(crate) latest_query_id: Option<QueryId>,
    pub(crate) causes: Vec<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Cost {
    /// Set only in a ranking of panels.
    sql: Option<String>,
    query_count: u64,
    accepted_count: u64,
    running_count: u64,
    /// The queries that did not succeed, or whose clients did not wait for that.
    error_count: u64,
    compute_micros: u64,
    spilled_bytes: u64,
    reads: ReadCounts,
    latencies: Latencies,
    breakdown: TimeBreakdown,
    /// Accepted queries, after their latency and their start.
    slowest: Option<(u64, QueryId)>,
    latest: Option<(u64, QueryId)>,
    unpruned_scan: Option<Arc<UnprunedScan>>,
}

/// One member's costs by name.
pub(crate) type GroupedCosts = HashMap<Option<String>, Cost>;

#[derive(Serialize, Deserialize)]
struct Labels {
    fingerprint: SqlFingerprint,
    sql: String,
    user: String,
    group: Option<String>,
    application_name: String,
    class: WorkloadClass,
}

/// A reader clones the pointers, and so holds a lock only briefly.
#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    labels: Arc<Labels>,
    cost: Arc<Cost>,
    version: u64,
}

/// A *version* is the number of queries that a node had added at some change.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Period {
    /// By the hash of their labels.
    entries: HashMap<u64, Entry>,
    /// The sum of the evicted entries, by class.
    remainders: [Cost; WorkloadClass::ALL.len()],
    pub(crate) version: u64,
    eviction_version: u64,
}

/// One node's sums, by the Unix time at which their period starts.
#[derive(Clone, Default)]
pub(crate) struct CostPeriods(pub(crate) BTreeMap<u64, Period>);

/// This node's sums.
pub(crate) struct CostTable {
    periods: Mutex<CostPeriods>,
    /// In one period.
    pub(crate) max_entry_count: usize,
    hasher: RandomState,
}

impl CostTable {
    pub(crate) fn new(memory_limit_bytes: usize) -> Self {
        let entry_count = memory_limit_bytes / PERIOD_COUNT / ENTRY_BYTES;
        let max_entry_count = entry_count.clamp(MIN_ENTRY_COUNT, MAX_ENTRY_COUNT);
        Self { periods: Mutex::default(), max_entry_count, hasher: RandomState::new() }
    }

    /// Adds a query that ended, or is running, at the Unix time `now_micros`.
    pub(crate) fn add_query(
        &self,
        now_micros: u64,
        record: &QueryRecord,
        reads: ReadCounts,
        breakdown: TimeBreakdown,
    ) {
        let QueryRecord { user, group, application_name, workload_class: class, .. } = record;
        let Some(fingerprint) = record.fingerprint else { return };
        let key = self.hasher.hash_one((fingerprint, user, group, application_name, class));
        let mut periods = self.periods.lock();
        let version = periods.get_version() + 1;
        let period = periods.0.entry(round_down(now_micros, PERIOD_MICROS)).or_default();
        period.version = version;
        if period.entries.len() >= self.max_entry_count && !period.entries.contains_key(&key) {
            period.evict_cheapest_half();
        }
        let entry = period.entries.entry(key).or_insert_with(|| {
            let labels = Labels {
                fingerprint,
                sql: truncate_text(&normalize_sql(&record.sql), MAX_TEXT_BYTES),
                user: user.clone(),
                group: group.clone(),
                application_name: application_name.clone(),
                class: *class,
            };
            Entry { labels: Arc::new(labels), cost: Arc::default(), version }
        });
        entry.version = version;
        Arc::make_mut(&mut entry.cost).add_query(record, reads, breakdown);
        if periods.0.len() > PERIOD_COUNT {
            periods.0.pop_first();
        }
    }

    pub(crate) fn copy_periods(&self) -> CostPeriods {
        self.periods.lock().clone()
    }

    /// See [`CostPeriods::copy_next_change`].
    pub(crate) fn copy_next_change(&self, version: u64) -> Option<(u64, Period)> {
        self.periods.lock().copy_next_change(version)
    }
}

impl CostPeriods {
    pub(crate) fn get_version(&self) -> u64 {
        self.0.values().map(|period| period.version).max().unwrap_or(0)
    }

    /// Returns the start of the next period that a copy at `version` lacks, and what it lacks of it.
    pub(crate) fn copy_next_change(&self, version: u64) -> Option<(u64, Period)> {
        let changed = self.0.iter().filter(|(_, period)| period.version > version);
        let (&start_micros, period) = changed.min_by_key(|(_, period)| period.version)?;
        let is_complete = period.eviction_version > version;
        let entries = period.entries.iter().filter(|(_, it)| is_complete || it.version > version);
        let entries = entries.map(|(&key, entry)| (key, entry.clone())).collect();
        Some((start_micros, Period { entries, remainders: period.remainders.clone(), ..*period }))
    }

    /// Applies a result of [`Self::copy_next_change`], which may be repeated or late.
    pub(crate) fn merge_change(&mut self, (start_micros, mut change): (u64, Period)) {
        let period = self.0.entry(start_micros).or_default();
        if change.version > period.version {
            if change.eviction_version <= period.version {
                period.entries.extend(change.entries);
                change.entries = std::mem::take(&mut period.entries);
            }
            *period = change;
        }
    }

    pub(crate) fn remove_expired(&mut self, now_micros: u64) {
        self.0.retain(|start, _| start + PERIOD_MICROS + RETENTION_MICROS > now_micros);
    }

    /// Returns the highest rows by each criterion, and the sum of the others.
    pub(crate) fn group_costs(&self, request: &CostRequest) -> GroupedCosts {
        let CostRequest { owner, selection, start_micros, limit } = request;
        let (search, mut groups) = (selection.search.to_lowercase(), GroupedCosts::new());
        let has_class = |class| selection.workload_class.is_none_or(|it| it == class);
        for (_, period) in self.0.range(start_micros..) {
            for (class, cost) in WorkloadClass::ALL.into_iter().zip(&period.remainders) {
                if owner.is_none() && search.is_empty() && has_class(class) {
                    groups.entry(None).or_default().add_cost(cost);
                }
            }
            for Entry { labels, cost, .. } in period.entries.values() {
                if owner.as_ref().is_none_or(|owner| *owner == labels.user)
                    && has_class(labels.class)
                    && (search.is_empty() || labels.contains_text(&search))
                {
                    let total = groups.entry(Some(labels.get_name(selection.by))).or_default();
                    total.add_cost(cost);
                    if selection.by == CostDimension::Panel {
                        total.sql.get_or_insert_with(|| labels.sql.clone());
                    }
                }
            }
        }
        truncate_groups(groups, *limit)
    }
}

impl Period {
    pub(crate) fn count_entries(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn evict_cheapest_half(&mut self) {
        let weights = self.entries.iter().map(|(&key, entry)| (entry.cost.measure_weight(), key));
        for (_, key) in weights.k_smallest_relaxed(self.entries.len().div_ceil(2)) {
            let entry = self.entries.remove(&key).expect("the key is of an entry");
            self.remainders[entry.labels.class as usize].add_cost(&entry.cost);
        }
        self.eviction_version = self.version;
    }
}

impl Labels {
    fn get_name(&self, dimension: CostDimension) -> String {
        match dimension {
            CostDimension::Panel => self.fingerprint.to_string(),
            CostDimension::User => split_user_name(&self.user).1.to_owned(),
            CostDimension::Team => self.group.clone().unwrap_or_default(),
            CostDimension::Application => self.application_name.clone(),
        }
    }

    /// `search` is in lower case.
    fn contains_text(&self, search: &str) -> bool {
        let names = CostDimension::ALL.map(|dimension| self.get_name(dimension));
        names.iter().chain([&self.sql]).any(|text| text.to_lowercase().contains(search))
    }
}

impl Cost {
    fn add_query(&mut self, record: &QueryRecord, reads: ReadCounts, breakdown: TimeBreakdown) {
        let (state, elapsed_micros) = record.get_client_outcome();
        self.query_count += 1;
        self.accepted_count += u64::from(record.state.is_accepted());
        self.running_count += u64::from(record.state == RecordState::Running);
        self.error_count += u64::from(state.is_finished() && state != RecordState::Succeeded);
        self.compute_micros += record.compute_micros;
        self.spilled_bytes += record.spilled_bytes;
        self.reads = [self.reads, reads].into_iter().sum();
        self.latencies.add_latency(state, elapsed_micros);
        self.breakdown += breakdown;
        if record.state.is_accepted() {
            self.slowest = self.slowest.max(Some((record.elapsed_micros, record.query_id)));
            self.latest = self.latest.max(Some((record.started_at_micros, record.query_id)));
        }
        self.unpruned_scan = record.unpruned_scan.clone().or(self.unpruned_scan.take());
    }

    fn add_cost(&mut self, other: &Self) {
        self.query_count += other.query_count;
        self.accepted_count += other.accepted_count;
        self.running_count += other.running_count;
        self.error_count += other.error_count;
        self.compute_micros += other.compute_micros;
        self.spilled_bytes += other.spilled_bytes;
        self.reads = [self.reads, other.reads].into_iter().sum();
        self.latencies.add_latencies(&other.latencies);
        self.breakdown += other.breakdown;
        self.slowest = self.slowest.max(other.slowest);
        self.latest = self.latest.max(other.latest);
        self.unpruned_scan = self.unpruned_scan.take().or_else(|| other.unpruned_scan.clone());
    }

    /// A query that is slow without computing must not be evicted either.
    fn measure_weight(&self) -> u64 {
        self.compute_micros + self.breakdown.sum_micros()
    }

    fn count_read_bytes(&self) -> u64 {
        self.reads.memory_bytes + self.reads.disk_bytes + self.reads.store_bytes
    }

    fn into_row(self, name: Option<String>) -> CostRow {
        let unpruned_scan = self.unpruned_scan.as_deref().filter(|_| self.sql.is_some());
        CostRow {
            name,
            query_count: self.query_count,
            accepted_count: self.accepted_count,
            running_count: self.running_count,
            error_count: self.error_count,
            compute_micros: self.compute_micros,
            read_bytes: self.count_read_bytes(),
            store_bytes: self.reads.store_bytes,
            p50_micros: self.latencies.find_quantile(50),
            p99_micros: self.latencies.find_quantile(99),
            slowest_query_id: self.slowest.map(|(_, query_id)| query_id),
            latest_query_id: self.latest.map(|(_, query_id)| query_id),
            causes: describe_causes(&self.breakdown, self.reads, self.spilled_bytes, unpruned_scan),
            sql: self.sql,
        }
    }
}

/// Keeps the `limit` highest groups by compute time, by bytes and by p99, and adds up the others.
fn truncate_groups(mut groups: GroupedCosts, limit: usize) -> GroupedCosts {
    let mut remainder = groups.remove(&None).unwrap_or_default();
    let criteria: [fn(&Cost) -> u64; 3] = [
        |cost| cost.compute_micros,
        Cost::count_read_bytes,
        |cost| cost.latencies.find_quantile(99).unwrap_or(0),
    ];
    let names = criteria.map(|get_value| {
        let values = groups.iter().map(|(name, cost)| (get_value(cost), name));
        values.k_largest(limit).map(|(_, name)| name.clone()).collect_vec()
    });
    let mut kept: GroupedCosts =
        names.iter().flatten().filter_map(|name| groups.remove_entry(name)).collect();
    groups.values().for_each(|cost| remainder.add_cost(cost));
    if remainder.query_count > 0 {
        kept.insert(None, remainder);
    }
    kept
}

impl Monitor {
    /// Ranks the queries of `selection` that `grants` let their user see.
    pub async fn rank_costs(&self, grants: &Grants, selection: CostSelection) -> CostRanking {
        let range_micros = selection.minutes.map(|minutes| u64::from(minutes) * MINUTE_MICROS);
        let range_micros = range_micros.unwrap_or(RETENTION_MICROS).min(RETENTION_MICROS);
        let start_micros = round_down(get_unix_micros() - range_micros, PERIOD_MICROS);
        let (by, owner) = (selection.by, grants.get_visible_owner().map(String::from));
        let limit = self.compute_share(TRANSFERRED_ROW_COUNT);
        let limit = limit.clamp(MIN_MEMBER_ROW_COUNT, MAX_MEMBER_ROW_COUNT);
        let request = CostRequest { owner, selection, start_micros, limit };
        let ((node_costs, missing_node_count), running_costs) =
            tokio::join!(self.collect_costs(&request), self.group_running_costs(grants, &request));
        let mut groups = GroupedCosts::new();
        for (name, cost) in node_costs.into_iter().chain([running_costs]).flatten() {
            let total = groups.entry(name).or_default();
            total.add_cost(&cost);
            total.sql = cost.sql;
        }
        let rows = truncate_groups(groups, MAX_MEMBER_ROW_COUNT).into_iter();
        let rows = rows.map(|(name, cost)| cost.into_row(name));
        let rows = rows.sorted_by_key(|row| (Reverse(row.compute_micros), row.name.clone()));
        CostRanking { by, start_micros, missing_node_count, rows: rows.collect() }
    }

    async fn group_running_costs(&self, grants: &Grants, request: &CostRequest) -> GroupedCosts {
        let owner = request.owner.clone();
        let listing = Request::ListQueries { owner, accepted_limit: 0, rejected_limit: 0 };
        let records = self.collect_state(&listing, grants).await.queries;
        let (table, now_micros) = (CostTable::new(usize::MAX), get_unix_micros());
        for record in records.iter().filter(|it| it.state == RecordState::Running) {
            let mut breakdown = TimeBreakdown::default();
            breakdown.add_time(Activity::find_current(record), record.elapsed_micros);
            table.add_query(now_micros, record, ReadCounts::default(), breakdown);
        }
        table.copy_periods().group_costs(request)
    }
}
