//! Optimised plans that are reused by queries which differ only in their constants and snapshots.
//!
//! The key is the bound plan itself, with slots for constants. Binding has turned settings, the clock,
//! views, policies and schemas into parts of that plan, so the key cannot omit any of them.

mod hasher;
mod slots;

use std::hash::Hash;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::datasource::source_as_provider;
use datafusion::logical_expr::LogicalPlan;
use metrics::counter;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use shoal_functions::deadline::check_deadline;

use self::hasher::PlanHasher;
use self::slots::{Arguments, remove_sources, renumber_ctes};
use crate::TableResolver;
use crate::bind::OutputColumn;
use crate::optimize::plans::is_volatile;

/// About the memory of an entry without a template.
const MIN_ENTRY_BYTES: u64 = 1 << 10;
const TYPICAL_ENTRY_BYTES: u64 = 32 << 10;
/// One template takes at most the capacity divided by this.
const MIN_TEMPLATE_COUNT: u64 = 16;

/// A bound plan without subqueries, all of whose tables have digests.
pub(crate) struct ParameterizedPlan {
    original: LogicalPlan,
    /// `original` with slots.
    key: LogicalPlan,
    key_hasher: PlanHasher,
    arguments: Arguments,
    table_digests: Vec<u128>,
}

impl ParameterizedPlan {
    /// Returns `None` if `plan` scans anything for which `resolver` has no digest.
    pub(crate) fn new(plan: &LogicalPlan, resolver: &dyn TableResolver) -> Result<Option<Self>> {
        let original = renumber_ctes(plan.clone())?;
        let (key, arguments) = Arguments::extract(original.clone())?;
        let table_digests = arguments
            .sources
            .iter()
            .map(|(_, source)| resolver.find_table_digest(&*source_as_provider(source).ok()?));
        let Some(table_digests) = table_digests.collect() else { return Ok(None) };
        let key_hasher = PlanHasher::from_plan(&key);
        Ok(Some(Self { original, key, key_hasher, arguments, table_digests }))
    }

    /// Returns a digest of the plan, its values, its tables and its result's `columns`, whose names are not
    /// in the plan. Returns `None` if it calls a volatile function.
    pub(crate) fn compute_result_digest(&self, columns: &[OutputColumn]) -> Option<u128> {
        let mut hasher = PlanHasher::default();
        columns.iter().for_each(|it| (&it.name, &it.value.sql_type).hash(&mut hasher));
        (self.key_hasher.get_digest(), &self.arguments.values, &self.table_digests)
            .hash(&mut hasher);
        (!is_volatile(&self.key)).then(|| hasher.get_digest())
    }
}

#[derive(Clone)]
enum Entry {
    /// Most forms of query never recur, so a template is built on the second use.
    SeenOnce,
    /// The optimiser does better with the values, or the template is too large.
    Rejected,
    Built(Arc<Template>),
}

struct Template {
    key: LogicalPlan,
    optimized: LogicalPlan,
    size_bytes: u64,
}

#[derive(Clone)]
struct EntryWeighter;

impl Weighter<u128, Entry> for EntryWeighter {
    fn weight(&self, _: &u128, entry: &Entry) -> u64 {
        match entry {
            Entry::SeenOnce | Entry::Rejected => MIN_ENTRY_BYTES,
            Entry::Built(template) => MIN_ENTRY_BYTES + template.size_bytes,
        }
    }
}

pub(crate) struct TemplateCache {
    entries: Cache<u128, Entry, EntryWeighter>,
}

impl TemplateCache {
    pub(crate) fn new(capacity_bytes: u64) -> Self {
        // One shard, so that a large template fits.
        let options = quick_cache::OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(capacity_bytes.div_ceil(TYPICAL_ENTRY_BYTES) as usize)
            .weight_capacity(capacity_bytes)
            .build()
            .expect("the capacities are set");
        let entries =
            Cache::with_options(options, EntryWeighter, Default::default(), Default::default());
        Self { entries }
    }

    /// Returns the result of `optimize` for `plan`, or an equivalent plan from a template.
    pub(crate) fn optimize_plan(
        &self,
        plan: &ParameterizedPlan,
        optimize: impl Fn(&LogicalPlan) -> Result<LogicalPlan>,
    ) -> Result<LogicalPlan> {
        let digest = plan.key_hasher.get_digest();
        let entry = self.entries.get(&digest);
        if let Some(Entry::Built(template)) = &entry
            && template.key == plan.key
        {
            count_lookup("hit");
            return plan.arguments.fill_slots(&template.optimized);
        }
        let expected = optimize(&plan.original)?;
        match entry {
            None => {
                count_lookup("miss");
                self.entries.insert(digest, Entry::SeenOnce);
            }
            Some(Entry::SeenOnce) => {
                count_lookup("miss");
                let template = self.build_template(plan, &expected, optimize);
                // A timeout or a cancellation says nothing about the template.
                check_deadline()?;
                self.entries
                    .insert(digest, template.map_or(Entry::Rejected, |it| Entry::Built(it.into())));
            }
            Some(Entry::Rejected | Entry::Built(_)) => count_lookup("rejected"),
        }
        Ok(expected)
    }

    /// Returns `None` unless the template gives exactly the `expected` plan for the values of `plan`.
    fn build_template(
        &self,
        plan: &ParameterizedPlan,
        expected: &LogicalPlan,
        optimize: impl Fn(&LogicalPlan) -> Result<LogicalPlan>,
    ) -> Option<Template> {
        let max_bytes = self.entries.capacity() / MIN_TEMPLATE_COUNT;
        if plan.key_hasher.size_bytes > max_bytes {
            return None;
        }
        let optimized = remove_sources(optimize(&plan.key).ok()?).ok()?;
        let size_bytes = plan.key_hasher.size_bytes + PlanHasher::from_plan(&optimized).size_bytes;
        let actual = plan.arguments.fill_slots(&optimized).ok()?;
        if actual != *expected {
            tracing::debug!(%expected, %actual, "a plan depends on the values of its constants");
            return None;
        }
        let key = remove_sources(plan.key.clone()).ok()?;
        (size_bytes <= max_bytes).then_some(Template { key, optimized, size_bytes })
    }
}

fn count_lookup(outcome: &'static str) {
    counter!("shoal_plan_template_lookups_total", "outcome" => outcome).increment(1);
}
