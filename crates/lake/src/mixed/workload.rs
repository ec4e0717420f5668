//! The queries of the mixed benchmark: which template, over which range, with which parameters.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::Serialize;

use super::parameters::TimeRange;
use super::templates::{RangeLength, Template, TemplateSet};
use crate::freight::dimensions::ForeignKeys;
use crate::spec::{
    Benchmark, END_MICROS, LakeSpec, MICROS_PER_DAY, NEWEST_DAY, Random, create_random,
};
use crate::workload::WorkloadQuery;

/// The time between two refreshes of a dashboard.
pub const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// The panels of consecutive dashboards. The even and the odd indexes both have a mean of 8.
const PANEL_COUNTS: [usize; 20] =
    [8, 8, 4, 12, 12, 4, 6, 10, 10, 6, 5, 11, 11, 5, 7, 9, 9, 7, 8, 8];
/// The share of never-repeating panels whose range ends at least a day ago.
const OLDER_PANEL_SHARE: f64 = 0.75;
const OLDER_ANALYST_SHARE: f64 = 0.95;
const MICROS_PER_SECOND: i64 = 1_000_000;

/// A generator of queries, each of which is a function of the seed and the arguments. `elapsed`
/// is the time since the end of the generated data.
#[derive(Clone, Debug)]
pub struct MixedWorkload {
    pub(crate) panels: TemplateSet,
    analysts: TemplateSet,
    pub(crate) keys: ForeignKeys,
    history_micros: i64,
    seed: u64,
}

/// One template over one of its ranges, for measurements of one query at a time.
#[derive(Clone, Debug, Serialize)]
pub struct TemplateCase {
    /// The number of refresh intervals by which the range has moved.
    pub round: u32,
    /// The range's length.
    pub range: String,
    /// Whether the template is marked as hard.
    pub is_hard: bool,
    /// The query with parameters that no other case has.
    #[serde(flatten)]
    pub query: WorkloadQuery,
    /// The query over the same range, with parameters that are the same in all rounds.
    pub repeating_sql: String,
}

impl MixedWorkload {
    /// Fails unless `spec` describes a mixed lake. `seed` is independent of the lake's seed.
    pub fn new(spec: &LakeSpec, panels: TemplateSet, seed: u64) -> Result<Self> {
        ensure!(spec.benchmark == Benchmark::Mixed, "templates need a lake generated with --mixed");
        let first_day = i64::from(NEWEST_DAY) + 1 - i64::from(spec.days);
        Ok(Self {
            panels,
            analysts: TemplateSet::load_analysts()?,
            keys: ForeignKeys::new(spec),
            history_micros: END_MICROS - first_day * MICROS_PER_DAY,
            seed,
        })
    }

    /// Returns this workload with another seed.
    pub fn with_seed(&self, seed: u64) -> Self {
        Self { seed, ..self.clone() }
    }

    /// Returns one refresh of a dashboard. Its panels share their parameters, and only the end of
    /// their ranges changes between refreshes. That end has the precision of `elapsed`.
    pub fn generate_refresh(
        &self,
        dashboard_index: usize,
        elapsed: Duration,
    ) -> Vec<WorkloadQuery> {
        let random = &mut create_random(self.seed, &format!("dashboard {dashboard_index}"));
        let parameter_seed = random.random();
        let mut templates = Vec::from_iter(&self.panels.templates);
        templates.shuffle(random);
        let panel_count = PANEL_COUNTS[dashboard_index % PANEL_COUNTS.len()];
        let queries = templates.into_iter().cycle().take(panel_count).map(|template| {
            let length_micros = sample_length(template, random).micros;
            let range =
                TimeRange { length_micros, end_micros: END_MICROS + elapsed.as_micros() as i64 };
            self.panels.render_query(template, range, &self.keys, parameter_seed)
        });
        queries.collect()
    }

    /// Returns the never-repeating dashboard query number `index`.
    pub fn generate_panel_query(&self, index: usize, elapsed: Duration) -> WorkloadQuery {
        self.generate_query(&self.panels, "panel", OLDER_PANEL_SHARE, index, elapsed)
    }

    /// Returns the analysts' query number `index`.
    pub fn generate_analyst_query(&self, index: usize, elapsed: Duration) -> WorkloadQuery {
        self.generate_query(&self.analysts, "analyst", OLDER_ANALYST_SHARE, index, elapsed)
    }

    /// Returns each range of each panel. A case reads the same days in every `round`, so earlier
    /// rounds warm the data caches. With `is_live`, every range ends at the current time.
    pub fn list_cases(&self, round: u32, is_live: bool) -> Vec<TemplateCase> {
        let older_share = if is_live { 0.0 } else { OLDER_PANEL_SHARE };
        let create_case = |template: &Template, length: &RangeLength| {
            let random =
                &mut create_random(self.seed, &format!("{} {}", template.name, length.text));
            let repeating_seed: u64 = random.random();
            let age_micros = self.sample_age_micros(template, length, older_share, random);
            let range = create_range(length, REFRESH_INTERVAL * round, age_micros);
            let render = |seed| self.panels.render_query(template, range, &self.keys, seed);
            TemplateCase {
                round,
                range: length.text.clone(),
                is_hard: template.is_hard,
                query: render(create_random(repeating_seed, &round.to_string()).random()),
                repeating_sql: render(repeating_seed).sql,
            }
        };
        let templates = self.panels.templates.iter();
        templates.flat_map(|it| it.ranges.iter().map(|length| create_case(it, length))).collect()
    }

    /// Each pass over the templates has its own order, so that short runs have the same mix.
    pub(crate) fn choose_template<'a>(
        &self,
        set: &'a TemplateSet,
        label: &str,
        index: usize,
    ) -> &'a Template {
        let mut templates = Vec::from_iter(&set.templates);
        let (pass, offset) = (index / templates.len(), index % templates.len());
        templates.shuffle(&mut create_random(self.seed, &format!("{label} pass {pass}")));
        templates[offset]
    }

    fn generate_query(
        &self,
        set: &TemplateSet,
        label: &str,
        older_share: f64,
        index: usize,
        elapsed: Duration,
    ) -> WorkloadQuery {
        let template = self.choose_template(set, label, index);
        let random = &mut create_random(self.seed, &format!("{label} {index}"));
        let length = sample_length(template, random);
        let age_micros = self.sample_age_micros(template, length, older_share, random);
        set.render_query(
            template,
            create_range(length, elapsed, age_micros),
            &self.keys,
            random.random(),
        )
    }

    /// Samples how long ago a range ends: with probability `older_share` a day or more, as far as
    /// the history allows, and otherwise 0.
    pub(crate) fn sample_age_micros(
        &self,
        template: &Template,
        length: &RangeLength,
        older_share: f64,
        random: &mut Random,
    ) -> i64 {
        if !random.random_bool(older_share) {
            return 0;
        }
        let max_age = (self.history_micros - template.count_periods() * length.micros).max(0);
        random.random_range(MICROS_PER_DAY.min(max_age)..=max_age)
    }
}

pub(crate) fn sample_length<'a>(template: &'a Template, random: &mut Random) -> &'a RangeLength {
    template.ranges.choose(random).expect("a validated template has a range")
}

/// Returns the range that ends `age_micros` before the current time, at a whole second.
pub(crate) fn create_range(length: &RangeLength, elapsed: Duration, age_micros: i64) -> TimeRange {
    let offset_seconds = elapsed.as_secs() as i64 - age_micros / MICROS_PER_SECOND;
    TimeRange {
        length_micros: length.micros,
        end_micros: END_MICROS + offset_seconds * MICROS_PER_SECOND,
    }
}
