//! Sessions in which a user explores one panel, by changing one thing at a time.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::mixed::{MixedWorkload, RangeLength, Template, TimeRange, create_range, sample_length};
use crate::spec::{Random, create_random};
use crate::workload::WorkloadQuery;

const QUERY_COUNTS: RangeInclusive<usize> = 4..=12;
/// The share of the changes that move the range to old history.
const HISTORY_SHARE: f64 = 0.2;

/// The state of one session.
pub struct DrilldownSession {
    template: Template,
    length: RangeLength,
    range: TimeRange,
    /// The seed of each parameter's value.
    filter_seeds: BTreeMap<String, u64>,
    /// The current replacement of each grouping expression that has been changed.
    groupings: BTreeMap<String, String>,
    remaining_query_count: usize,
    is_started: bool,
    random: Random,
}

impl DrilldownSession {
    /// Opens one panel of `workload`, over a range that ends at the current time. Consecutive
    /// values of `index` cover all panels, and `seed` determines everything else.
    pub fn new(workload: &MixedWorkload, index: usize, seed: u64, elapsed: Duration) -> Self {
        let mut random = create_random(seed, "session");
        let template = workload.choose_template(&workload.panels, "session", index).clone();
        let length = sample_length(&template, &mut random).clone();
        let mut names = template.list_placeholders();
        names.retain(|name| TimeRange::default().format_placeholder(name).is_none());
        Self {
            range: create_range(&length, elapsed, 0),
            length,
            filter_seeds: names.iter().map(|&name| (name.to_owned(), random.random())).collect(),
            groupings: BTreeMap::new(),
            remaining_query_count: random.random_range(QUERY_COUNTS),
            is_started: false,
            template,
            random,
        }
    }

    /// Returns whether the session has sent all of its queries.
    pub fn is_finished(&self) -> bool {
        self.remaining_query_count == 0
    }

    /// Returns the next query, which differs from the previous one in a filter, a grouping or the
    /// range.
    pub fn generate_query(&mut self, workload: &MixedWorkload, elapsed: Duration) -> WorkloadQuery {
        self.remaining_query_count = self.remaining_query_count.saturating_sub(1);
        let previous_query = self.render_query(workload);
        if !std::mem::replace(&mut self.is_started, true) {
            return previous_query;
        }
        if self.random.random_bool(HISTORY_SHARE) {
            self.length = sample_length(&self.template, &mut self.random).clone();
            let age_micros =
                workload.sample_age_micros(&self.template, &self.length, 1.0, &mut self.random);
            self.range = create_range(&self.length, elapsed, age_micros);
        }
        // A change can draw the current value again. Every template has a filter with many values.
        while self.render_query(workload) == previous_query {
            match self.random.random_range(0..3) {
                0 => self.change_filter(),
                1 => self.change_grouping(),
                _ => self.change_range(elapsed),
            }
        }
        self.render_query(workload)
    }

    fn change_filter(&mut self) {
        if let Some(seed) = self.filter_seeds.values_mut().choose(&mut self.random) {
            *seed = self.random.random();
        }
    }

    fn change_grouping(&mut self) {
        let random = &mut self.random;
        if let Some((expression, alternatives)) = self.template.groupings.iter().choose(random) {
            let current = self.groupings.get(expression).unwrap_or(expression);
            let others = alternatives.iter().chain([expression]).filter(|it| *it != current);
            if let Some(&replacement) = Vec::from_iter(others).choose(random) {
                self.groupings.insert(expression.clone(), replacement.clone());
            }
        }
    }

    /// Selects another length, and returns to the current time.
    fn change_range(&mut self, elapsed: Duration) {
        let others = self.template.ranges.iter().filter(|it| it.micros != self.length.micros);
        if let Some(length) = others.choose(&mut self.random) {
            self.length = length.clone();
            self.range = create_range(length, elapsed, 0);
        }
    }

    fn render_query(&self, workload: &MixedWorkload) -> WorkloadQuery {
        let mut template = self.template.clone();
        for (expression, replacement) in &self.groupings {
            template.sql = template.sql.replace(expression, replacement);
        }
        template.fill_placeholders(|name| {
            self.range.format_placeholder(name).unwrap_or_else(|| {
                workload.panels.sample_parameter(name, &workload.keys, self.filter_seeds[name])
            })
        })
    }
}
