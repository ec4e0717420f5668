//! Decides what limits the cluster, and how many nodes its load needs.

use itertools::Itertools;
use serde::Serialize;
use shoal_core::WorkloadClass;

use crate::NodeCondition;
use crate::causes::Activity;
use crate::latency::{INTERVAL_MICROS, LatencySeries, round_down};
use crate::overview::Overview;
use crate::resources::ResourceUse;

/// The assessment covers the intervals that overlap this time.
const WINDOW_MICROS: u64 = 30_000_000;
/// The share of its threads that a cluster of the required size uses. The rest absorbs bursts.
const TARGET_UTILIZATION: f32 = 0.6;
/// From this share of the threads in use, any slow step may be waiting for the CPU.
const SATURATED_UTILIZATION: f32 = 0.8;
/// A larger share of refused and abandoned queries misses the objective, which is a p99.
const MAX_UNSERVED_SHARE: f32 = 0.01;
/// The cache is too small if more than this share of the bytes that scans use is loaded again.
const MAX_RELOADED_SHARE: f32 = 0.1;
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
        }
    }
}

/// The figures of the window that decide the bottleneck.
struct Symptoms {
    resources: ResourceUse,
    /// Of the queries of both classes.
    refused_share: f32,
    /// How clients are affected, if the objective is missed.
    effect: Option<String>,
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
        }
        let usage = format!("{} of the CPU in use", format_share(symptoms.get_utilization()));
        let finding = match bottleneck {
            None => "nothing limits the cluster".to_owned(),
            Some(Bottleneck::Cpu) => "CPU limits the cluster".to_owned(),
            Some(Bottleneck::Connections) => {
                "max_connections limits the cluster, which refuses connections".to_owned()
            }
            Some(Bottleneck::Cache) => format!(
                "the cache is too small: scans load {} of their bytes again, so add memory or \
                 --cache-dir before nodes",
                format_share(symptoms.get_reloaded_share())
            ),
            Some(Bottleneck::Metadata) => {
                "queries wait in planning, for the catalog or for table metadata".to_owned()
            }
            Some(Bottleneck::Store) => "queries wait for reads from the object store".to_owned(),
            Some(Bottleneck::Ledger) => "queries wait for writes to the ledger".to_owned(),
            Some(Bottleneck::Queries) => "single queries are slow, not the cluster".to_owned(),
        };
        let lost_zones = list_lost_zones(overview);
        let loss = match &lost_zones[..] {
            [] => String::new(),
            [zone] => format!("zone {zone} is lost, and "),
            zones => format!("zones {} are lost, and ", zones.join(", ")),
        };
        let effect = symptoms.effect.as_ref().map_or(String::new(), |effect| format!("{effect}; "));
        let noun = if required_node_count == 1 { "node" } else { "nodes" };
        let mut summary = format!(
            "{loss}{finding}; {effect}with {usage}, the load needs about {required_node_count} \
             {noun} and has {active_node_count}."
        );
        if !summary.starts_with("max_connections") {
            summary[..1].make_ascii_uppercase();
        }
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
        let refusal_count = periods.iter().map(|period| period.refusal_count).sum::<u32>();
        let refused_share = refusal_count as f32 / query_count as f32;
        let dashboards = periods.iter().find(|it| it.workload_class == WorkloadClass::Dashboard);
        let abandoned_share = dashboards
            .map_or(0.0, |it| it.abandonment_count as f32 / it.count_queries().max(1) as f32);
        let objective_micros = overview.dashboard_objective_micros;
        let p99_micros = dashboards.and_then(|period| period.p99_micros).unwrap_or(0);
        let mut breakdown = latencies.sum_breakdowns(start_micros, WorkloadClass::Dashboard);
        for query in &overview.queries.running {
            if query.workload_class == WorkloadClass::Dashboard {
                breakdown.add_time(Activity::find_current(query), query.elapsed_micros);
            }
        }
        let effects = [
            (refused_share > MAX_UNSERVED_SHARE)
                .then(|| format!("{} of queries are refused", format_share(refused_share))),
            (abandoned_share > MAX_UNSERVED_SHARE).then(|| {
                format!("the clients of {} of dashboards time out", format_share(abandoned_share))
            }),
            (p99_micros > objective_micros)
                .then(|| format!("the p99 of dashboards is {:.1} s", p99_micros as f64 / 1e6)),
        ];
        let effect = Some(effects.into_iter().flatten().join(", ")).filter(|it| !it.is_empty());
        // These two only repeat what another query, or an unknown step, waits for.
        let is_specific = |it: &Activity| !matches!(it, Activity::Following | Activity::Unfinished);
        let activity = breakdown.rank_activities().map(|(it, _)| it).find(is_specific);
        Self { resources, refused_share, effect, activity }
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
        if self.resources.refused_connection_rate > 0.0 {
            return Some(Bottleneck::Connections);
        }
        if self.get_reloaded_share() > MAX_RELOADED_SHARE {
            return Some(Bottleneck::Cache);
        }
        if self.get_utilization() >= SATURATED_UTILIZATION {
            return Some(Bottleneck::Cpu);
        }
        self.effect.as_ref()?;
        let is_refusing = self.refused_share > MAX_UNSERVED_SHARE;
        Some(match self.activity {
            Some(Activity::Catalog | Activity::Planning) => Bottleneck::Metadata,
            Some(Activity::Input) => Bottleneck::Store,
            Some(Activity::Commit) => Bottleneck::Ledger,
            Some(Activity::Admission) if !is_refusing => Bottleneck::Ledger,
            _ if is_refusing && self.get_utilization() >= TARGET_UTILIZATION / 2.0 => {
                Bottleneck::Cpu
            }
            Some(Activity::Queueing) if self.get_utilization() >= TARGET_UTILIZATION => {
                Bottleneck::Cpu
            }
            _ => Bottleneck::Queries,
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

fn format_share(share: f32) -> String {
    format!("{:.0}%", 100.0 * share.min(1.0))
}
