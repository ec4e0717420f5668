//! The SQL that dashboards and analysts send.
//!
//! Every query has exactly one correct answer, in PostgreSQL semantics as in DuckDB and Trino:
//!
//! - `ORDER BY` is total wherever order or `LIMIT` depends on it, never has a floating-point
//!   aggregate as a key, and states `NULLS LAST` for nullable descending keys.
//! - Times are literals, and nothing is divided or rounded.
//! - The argument of `avg` is `double precision`.
//!
//! Trino has no exact percentile function, so it cannot run the template `exact_percentile`.

mod analyst;
mod dashboard;

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use self::dashboard::DashboardParameters;
use crate::freight::dimensions::ForeignKeys;
use crate::spec::{END_MICROS, LakeSpec, MICROS_PER_DAY, Random, convert_to_timestamp};

/// The number of dashboards.
pub const DASHBOARD_COUNT: usize = 40;
/// The number of panels, and so of queries, in one refresh of a dashboard.
pub const PANEL_COUNT: usize = 8;

/// Whether a dashboard's refreshes share their predicates.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum WorkloadMode {
    /// Only the time range changes between refreshes of a dashboard.
    Repeating,
    /// Every query also has fresh predicates on other columns, so no partial result is reusable.
    NeverRepeating,
}

/// One request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct WorkloadQuery {
    /// The name of the query's shape.
    pub template: String,
    /// The statement, with tables named `freight.<table>`.
    pub sql: String,
    /// Whether the order of the rows is part of the answer.
    pub is_ordered: bool,
}

/// A deterministic generator of queries over the lake of a [`LakeSpec`].
#[derive(Clone, Debug)]
pub struct Workload {
    mode: WorkloadMode,
    spec: LakeSpec,
    keys: ForeignKeys,
    dashboards: Vec<DashboardParameters>,
    /// Separate streams, so that the analyst rate does not change the dashboards' queries.
    dashboard_random: Random,
    analyst_random: Random,
    analyst_query_count: usize,
}

impl Workload {
    /// Creates the dashboards. `seed` is independent of the lake's seed.
    pub fn new(spec: &LakeSpec, seed: u64, mode: WorkloadMode) -> Self {
        let keys = ForeignKeys::new(spec);
        let mut random = Random::seed_from_u64(seed);
        Self {
            mode,
            spec: spec.clone(),
            keys,
            dashboards: (0..DASHBOARD_COUNT)
                .map(|_| DashboardParameters::sample_parameters(&keys, &mut random))
                .collect(),
            analyst_random: Random::from_rng(&mut random),
            dashboard_random: random,
            analyst_query_count: 0,
        }
    }

    /// Returns the [`PANEL_COUNT`] queries of dashboard `dashboard_index` (modulo
    /// [`DASHBOARD_COUNT`]). Their time range spans a quarter of the lake's days plus one, and
    /// ends `elapsed`, in whole seconds, after the lake's last hour.
    pub fn generate_refresh(
        &mut self,
        dashboard_index: usize,
        elapsed: Duration,
    ) -> Vec<WorkloadQuery> {
        let end_micros = END_MICROS + elapsed.as_secs() as i64 * 1_000_000;
        let start_micros = end_micros - i64::from(self.spec.days / 4 + 1) * MICROS_PER_DAY;
        let time_filter = format_time_filter(start_micros, end_micros);
        let queries = dashboard::PANELS.iter().map(|generate_panel| {
            let parameters = match self.mode {
                WorkloadMode::Repeating => &self.dashboards[dashboard_index % DASHBOARD_COUNT],
                WorkloadMode::NeverRepeating => {
                    &DashboardParameters::sample_parameters(&self.keys, &mut self.dashboard_random)
                }
            };
            generate_panel(&format!("{time_filter} AND {}", parameters.charge_filter), parameters)
        });
        queries.collect()
    }

    /// Returns the next analyst query. Templates take turns, and parameters are always fresh.
    pub fn generate_analyst_query(&mut self) -> WorkloadQuery {
        let generate_query =
            analyst::TEMPLATES[self.analyst_query_count % analyst::TEMPLATES.len()];
        self.analyst_query_count += 1;
        generate_query(&analyst::Filters::sample_filters(&self.spec, &mut self.analyst_random))
    }
}

impl WorkloadQuery {
    fn new_ordered(template: &str, sql: String) -> Self {
        Self { template: template.to_owned(), sql, is_ordered: true }
    }

    fn new_unordered(template: &str, sql: String) -> Self {
        Self { template: template.to_owned(), sql, is_ordered: false }
    }
}

fn format_time_filter(start_micros: i64, end_micros: i64) -> String {
    let [start, end] = [start_micros, end_micros].map(convert_to_timestamp);
    format!("s.created_at >= TIMESTAMP '{start}' AND s.created_at < TIMESTAMP '{end}'")
}

/// Samples one of about 10^9 predicates on `shipments s`. Each keeps most rows but, as its lower
/// limit is among the common values, is not implied by the column bounds of a typical file.
fn sample_charge_filter(random: &mut Random) -> String {
    let format_cents = |cents: u32| format!("{}.{:02}", cents / 100, cents % 100);
    let lower = format_cents(random.random_range(2_000..4_000));
    let upper = format_cents(random.random_range(200_000..700_000));
    format!("s.freight_charge BETWEEN {lower} AND {upper}")
}
