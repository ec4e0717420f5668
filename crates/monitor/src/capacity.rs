//! Decides what limits the cluster, and how many nodes its load needs.

use itertools::Itertools;
use serde::Serialize;
use shoal_core::{ErrorKind, WorkloadClass};

use crate::NodeCondition;
use crate::causes::Activity;
use crate::error_causes::ErrorCause;
use crate::latency::{INTERVAL_MICROS, LatencySeries, PeriodSummary, round_down};
use crate::overview::Overview;
use crate::resources::ResourceUse;

/// The assessment covers the intervals that overlap this time.
const WINDOW_MICROS: u64 = 30_000_000;
/// The share of its threads that a cluster of the required size uses, as with the Helm chart's
/// autoscaler. The rest absorbs bursts.
const TARGET_UTILIZATION: f32 = 0.5;
/// From this share of the threads in use, the CPU is the limit even within the objective.
const SATURATED_UTILIZATION: f32 = 0.8;
/// A larger share of unanswered queries misses the objective, which is a p99.
const MAX_UNSERVED_SHARE: f32 = 0.01;
/// The cache is too small if more than this share of the bytes that scans use is loaded again.
const MAX_RELOADED_SHARE: f32 = 0.1;
/// An activity explains no latency if unfinished steps took over this multiple of its time.
const MAX_UNFINISHED_RATIO: u64 = 2;
/// For how long a zone without an active node is reported, after a crash in it.
const LOST_ZONE_MICROS: u64 = 600_000_000;

/// What limits the cluster now.
#[derive(Debug, Default, Serialize)]
pub(crate) struct Capacity {
    pub(crate) bottleneck: Option<Bottleneck>,
    pub(crate) active_node_count: u64,
    /// Nodes of the present mean size.
    pub(crate) required_node_count: u64,
    pub(crate) lost_zones: Vec<String>,
    /// One sentence.
    pub(crate) summary: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Bottleneck {
    Connections,
    Cache,
    Cpu,
    /// The catalog, or the store that has the tables' metadata.
    Metadata,
    Store,
    Ledger,
    /// Single queries take long on a cluster that has free threads.
    Queries,
    /// A user or a group has as many queries as it may.
    Quota,
    /// Queries fail, for another cause than their duration.
    Errors,
    /// Clients disconnect or cancel although they would be answered within the objective.
    Clients,
}

impl Bottleneck {
    pub(crate) fn get_name(self) -> &'static str {
        match self {
            Self::Connections => "connections",
            Self::Cache => "cache",
            Self::Cpu => "cpu",
            Self::Metadata => "metadata",
            Self::Store => "store",
            Self::Ledger => "ledger",
            Self::Queries => "queries",
            Self::Quota => "quota",
            Self::Errors => "errors",
            Self::Clients => "clients",
        }
    }
}

/// The figures of the window that decide the bottleneck.
struct Symptoms {
    resources: ResourceUse,
    /// What admission refused of the queries of both classes.
    refused_share: f32,
    is_quota_reached: bool,
    has_errors: bool,
    /// Whether over 1% of dashboards have reached their time limit, or have taken or been running for
    /// longer than the objective.
    is_late: bool,
    /// Whether most nodes cannot reach the ledger.
    is_isolated: bool,
    /// How clients are affected, if they are.
    effects: Vec<String>,
    /// What dashboards waited for the longest.
    activity: Option<Activity>,
}

impl Capacity {
    pub(crate) fn new(overview: &Overview, latencies: &LatencySeries) -> Self {
        let symptoms = Symptoms::new(overview, latencies);

        let bottleneck = symptoms.find_bottleneck();
        let statuses = overview.nodes.iter().filter_map(|node| node.status.as_ref());
        let active_node_count =
            statuses.filter(|status| status.condition == NodeCondition::Active).count() as u64;
        let mut required_node_count = symptoms.estimate_node_count();
        if bottleneck == Some(Bottleneck::Cpu) {
            required_node_count = required_node_count.max(active_node_count + 1);
        } else if symptoms.is_late || symptoms.has_errors {
            // The load that would have been answered is unknown.
            required_node_count = required_node_count.max(active_node_count);
        }
        let finding = match bottleneck {
            None if required_node_count > active_node_count => {
                "nothing limits the cluster yet, but it has little room for bursts".to_owned()
            }
            None => "nothing limits the cluster".to_owned(),
            Some(Bottleneck::Cpu) => "CPU limits the cluster".to_owned(),
            Some(Bottleneck::Connections) => {
                "the limit max_connections is reached, so connections are refused".to_owned()
            }
            Some(Bottleneck::Cache) => format!(
                "the cache is too small (scans load {} of their bytes again), so add memory or \
                 --cache-dir before nodes",
                format_share(symptoms.get_reloaded_share())
            ),
            Some(Bottleneck::Metadata) => {
                "queries wait in planning, for the catalog or for table metadata".to_owned()
            }
            Some(Bottleneck::Store) => "queries wait for reads from the object store".to_owned(),
            Some(Bottleneck::Ledger) => "queries wait for the ledger's object store".to_owned(),
            Some(Bottleneck::Queries) => {
                "some queries are slow although threads are free".to_owned()
            }
            Some(Bottleneck::Quota) => {
                "a user or a group is at its limit of queries, which more nodes do not raise"
                    .to_owned()
            }
            Some(Bottleneck::Errors) => "queries get errors".to_owned(),
            Some(Bottleneck::Clients) => "clients stop waiting within the objective".to_owned(),
        };
        let lost_zones = list_lost_zones(overview);
        let loss = match &lost_zones[..] {
            [] => String::new(),
            [zone] => format!("zone {zone:?} is lost, and "),
            zones => format!("zones {:?} are lost, and ", zones.iter().format(", ")),
        };
        let effects = match &symptoms.effects[..] {
            [] if bottleneck == Some(Bottleneck::Cpu) => ", but within the objective".to_owned(),
            [] => String::new(),
            effects => format!(": {}", effects.join(", ")),
        };
        let usage = format_share(symptoms.get_utilization());
        let noun = if required_node_count == 1 { "node" } else { "nodes" };
        let mut summary = format!(
            "{loss}{finding}{effects}; the load uses {usage} of the CPU and needs about \
             {required_node_count} {noun}, with {active_node_count} active."
        );
        summary[..1].make_ascii_uppercase();
        Self { bottleneck, active_node_count, required_node_count, lost_zones, summary }
    }
}

impl Symptoms {
    fn new(overview: &Overview, latencies: &LatencySeries) -> Self {
        let start_micros = round_down(overview.now_micros - WINDOW_MICROS, INTERVAL_MICROS);
        let intervals = overview.resources.iter().filter(|it| it.start_micros >= start_micros);
        let interval_count = intervals.clone().map(|it| it.start_micros).dedup().count();
        let mut resources = ResourceUse::default();
        intervals.for_each(|it| resources.add_scaled(&it.resources, 1.0 / interval_count as f32));

        let periods = latencies.summarize_periods(|start| (start >= start_micros).then_some(0));
        let query_count = periods.iter().map(|period| period.count_queries()).sum::<u32>().max(1);
        let compute_share = |cause: &ErrorCause| {
            let counts = periods.iter().filter_map(|period| period.cause_counts.get(cause));
            counts.sum::<u32>() as f32 / query_count as f32
        };
        let (refused_share, quota_share) =
            (compute_share(&ErrorCause::Overload), compute_share(&ErrorCause::Quota));
        let dashboards = periods.iter().find(|it| it.workload_class == WorkloadClass::Dashboard);
        let ended_count = dashboards.map_or(0, PeriodSummary::count_queries);
        let compute_dashboard_share = |count: u32| count as f32 / ended_count.max(1) as f32;
        let count_dashboards = |cause: &ErrorCause| {
            dashboards.and_then(|it| it.cause_counts.get(cause)).copied().unwrap_or(0)
        };
        let abandoned_share =
            compute_dashboard_share(dashboards.map_or(0, |it| it.abandonment_count));
        let cancelled_share = compute_dashboard_share(count_dashboards(&ErrorCause::CancelRequest));
        let timeout_share = compute_dashboard_share(count_dashboards(&ErrorCause::Timeout));
        let error_effect = describe_errors(dashboards).or_else(|| {
            let share = compute_share(&ErrorCause::Other(ErrorKind::Busy.get_sqlstate().into()));
            describe_share(share, "of queries are refused for a node's limits")
        });
        let objective_micros = overview.dashboard_objective_micros;
        let p99_micros = dashboards.and_then(|period| period.p99_micros).unwrap_or(0);
        let mut breakdown = latencies.sum_breakdowns(start_micros, WorkloadClass::Dashboard);
        let running = overview.queries.running.iter();
        let running = running.filter(|query| query.workload_class == WorkloadClass::Dashboard);
        (running.clone())
            .for_each(|it| breakdown.add_time(Activity::find_current(it), it.elapsed_micros));
        let overdue_count = running.filter(|it| it.elapsed_micros > objective_micros).count();
        let is_overdue = overdue_count as f32 > MAX_UNSERVED_SHARE * ended_count as f32;
        let latency_effect = match p99_micros > objective_micros {
            true => Some(format!("dashboards have a p99 of {:.1} s", p99_micros as f64 / 1e6)),
            false => is_overdue.then(|| "dashboards are running past the objective".to_owned()),
        };
        let is_late = latency_effect.is_some() || timeout_share > MAX_UNSERVED_SHARE;
        let (is_quota_reached, has_errors) =
            (quota_share > MAX_UNSERVED_SHARE, error_effect.is_some());
        let effects = [
            describe_share(refused_share, "of queries are refused"),
            describe_share(quota_share, "of queries exceed max_queries or total_max_queries"),
            error_effect,
            describe_share(timeout_share, "of dashboards exceed statement_timeout or run_time"),
            describe_share(cancelled_share, "of dashboards are cancelled"),
            (abandoned_share > MAX_UNSERVED_SHARE).then(|| {
                let share = format_share(abandoned_share);
                format!("the clients of {share} of dashboards time out or disconnect")
            }),
            latency_effect,
        ];
        let mut effects = Vec::from_iter(effects.into_iter().flatten());
        let unanswered_count = ended_count - dashboards.map_or(0, |it| it.success_count);
        let unanswered_share = compute_dashboard_share(unanswered_count);
        // Each of several causes can be below the threshold.
        let has_mixed_errors = effects.is_empty() && unanswered_share > MAX_UNSERVED_SHARE;
        if has_mixed_errors {
            effects.extend(describe_share(unanswered_share, "of dashboards are not answered"));
        }
        let has_errors = has_errors || has_mixed_errors;
        let statuses = overview.nodes.iter().filter_map(|node| node.status.as_ref());
        let isolated_count = statuses.filter(|it| it.condition == NodeCondition::Isolated).count();
        let is_isolated = 2 * isolated_count > overview.nodes.len();
        // These two only repeat what another query, or an unknown step, waits for.
        let is_specific = |it: &Activity| !matches!(it, Activity::Following | Activity::Unfinished);
        // A query that reaches its time limit spends most of it in a step that has no report.
        let min_micros = breakdown.get_micros(Activity::Unfinished) / MAX_UNFINISHED_RATIO;
        let activity = breakdown.rank_activities().map(|(it, _)| it).find(is_specific);
        let activity = activity.filter(|&it| breakdown.get_micros(it) >= min_micros);
        Self {
            resources,
            refused_share,
            is_quota_reached,
            has_errors,
            is_late,
            is_isolated,
            effects,
            activity,
        }
    }

    fn get_utilization(&self) -> f32 {
        self.resources.used_core_count / self.resources.thread_count.max(1.0)
    }

    fn get_reloaded_share(&self) -> f32 {
        let ResourceUse { memory_read_rate, disk_read_rate, store_read_rate, reload_rate, .. } =
            self.resources;
        // Reloads are measured after decoding, and reads from the store before it.
        reload_rate
            / (memory_read_rate + disk_read_rate + store_read_rate.max(reload_rate)).max(1.0)
    }

    fn find_bottleneck(&self) -> Option<Bottleneck> {
        let (utilization, is_refusing) =
            (self.get_utilization(), self.refused_share > MAX_UNSERVED_SHARE);
        let is_cache_short = self.get_reloaded_share() > MAX_RELOADED_SHARE;
        // Planning and committing need threads too, so their time names a service only if some are free.
        let has_free_threads = utilization < TARGET_UTILIZATION;
        let stalled_activity = self.activity.filter(|_| self.is_late && has_free_threads);
        Some(match stalled_activity {
            _ if self.is_isolated => Bottleneck::Ledger,
            _ if self.resources.refused_connection_rate > 0.0 => Bottleneck::Connections,
            Some(Activity::Catalog | Activity::Planning) => Bottleneck::Metadata,
            Some(Activity::Commit) => Bottleneck::Ledger,
            Some(Activity::Admission) if !is_refusing => Bottleneck::Ledger,
            _ if is_cache_short => Bottleneck::Cache,
            Some(Activity::Input | Activity::Streaming) => Bottleneck::Store,
            _ if utilization >= SATURATED_UTILIZATION => Bottleneck::Cpu,
            _ if self.is_late && !has_free_threads => Bottleneck::Cpu,
            // Bursts are refused at a low mean utilization too.
            _ if is_refusing => Bottleneck::Cpu,
            _ if self.is_quota_reached => Bottleneck::Quota,
            _ if self.is_late => Bottleneck::Queries,
            _ if self.has_errors => Bottleneck::Errors,
            _ if !self.effects.is_empty() => Bottleneck::Clients,
            _ => return None,
        })
    }

    /// The scheduler's demand includes refused queries, but not planning and sending rows.
    fn estimate_node_count(&self) -> u64 {
        let ResourceUse { node_count, thread_count, used_core_count, demand_thread_count, .. } =
            self.resources;
        let core_count = match self.refused_share > MAX_UNSERVED_SHARE {
            true => (used_core_count * (1.0 + self.refused_share)).max(demand_thread_count),
            false => used_core_count,
        };
        let threads_per_node = (thread_count / node_count).max(1.0);
        ((core_count / TARGET_UTILIZATION / threads_per_node).ceil() as u64).max(1)
    }
}

/// Returns the zones in which no node answers, and one has failed.
fn list_lost_zones(overview: &Overview) -> Vec<String> {
    let (live, silent): (Vec<_>, Vec<_>) =
        overview.nodes.iter().partition(|it| it.status.is_some());
    let crashes = overview.departures.iter().filter(|departure| {
        !departure.has_drained
            && departure.last_seen_micros + LOST_ZONE_MICROS > overview.now_micros
    });
    let zones = silent.iter().map(|node| &node.zone).chain(crashes.map(|it| &it.zone));
    let zones = zones.filter(|&zone| live.iter().all(|node| node.zone != *zone));
    zones.flatten().cloned().sorted().dedup().collect()
}

/// Returns the share of `dashboards` that fail and their most frequent SQLSTATE, unless it is negligible.
/// A message is not for every reader.
fn describe_errors(dashboards: Option<&PeriodSummary>) -> Option<String> {
    let counts = dashboards?.cause_counts.iter().filter_map(|(cause, &count)| match cause {
        ErrorCause::Other(sqlstate) => Some((count, sqlstate)),
        _ => None,
    });
    let error_count: u32 = counts.clone().map(|(count, _)| count).sum();
    let (_, sqlstate) = counts.max()?;
    let kind = ErrorKind::from(sqlstate.clone());
    let effect = format!("of dashboards fail, most often with {sqlstate} ({kind:?})");
    describe_share(error_count as f32 / dashboards?.count_queries() as f32, &effect)
}

fn describe_share(share: f32, effect: &str) -> Option<String> {
    (share > MAX_UNSERVED_SHARE).then(|| format!("{} {effect}", format_share(share)))
}

fn format_share(share: f32) -> String {
    format!("{:.0}%", 100.0 * share.min(1.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Four nodes of two threads, whose scans use 100 bytes a second.
    fn create_symptoms(used_core_count: f32, late_activity: Option<Activity>) -> Symptoms {
        let resources = ResourceUse {
            node_count: 4.0,
            thread_count: 8.0,
            used_core_count,
            memory_read_rate: 100.0,
            ..ResourceUse::default()
        };
        Symptoms {
            resources,
            refused_share: 0.0,
            is_quota_reached: false,
            has_errors: false,
            is_late: late_activity.is_some(),
            is_isolated: false,
            effects: Vec::new(),
            activity: late_activity.or(Some(Activity::Commit)),
        }
    }

    #[test]
    fn slow_step_names_a_service_only_while_threads_are_free() {
        for (used_core_count, late_activity, expected) in [
            (1.0, None, None),
            (7.0, None, Some(Bottleneck::Cpu)),
            (1.0, Some(Activity::Planning), Some(Bottleneck::Metadata)),
            (6.0, Some(Activity::Planning), Some(Bottleneck::Cpu)),
            (1.0, Some(Activity::Commit), Some(Bottleneck::Ledger)),
            (1.0, Some(Activity::Input), Some(Bottleneck::Store)),
            (1.0, Some(Activity::Computing), Some(Bottleneck::Queries)),
        ] {
            let bottleneck = create_symptoms(used_core_count, late_activity).find_bottleneck();
            assert_eq!(bottleneck, expected, "{used_core_count} cores, {late_activity:?}");
        }
    }

    #[test]
    fn small_cache_explains_an_overload_but_not_a_stalled_catalog() {
        for (used_core_count, expected) in [(8.0, Bottleneck::Cache), (1.0, Bottleneck::Metadata)] {
            let mut symptoms = create_symptoms(used_core_count, Some(Activity::Catalog));
            symptoms.resources.reload_rate = 50.0;
            assert_eq!(symptoms.find_bottleneck(), Some(expected));
        }
    }

    #[test]
    fn refused_demand_raises_the_required_node_count() {
        let mut symptoms = create_symptoms(7.0, None);
        symptoms.resources.demand_thread_count = 15.0;
        assert_eq!(symptoms.estimate_node_count(), 7);
        symptoms.refused_share = 0.5;
        assert_eq!(symptoms.estimate_node_count(), 15);
    }
}
