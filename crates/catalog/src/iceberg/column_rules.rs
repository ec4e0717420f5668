//! Selects the column rules of a snapshot.
//!
//! Each replacement that changes the rules begins a *period* of sequence numbers. A snapshot has the rules of the
//! period in which its rows began: after a rollback or on an older branch, that is an ancestor's period.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::Deserialize;
use serde_json::{Map, Value};
use shoal_sql::{COLUMN_RULES_PROPERTY, EARLIER_RULES_PREFIX};

use super::Snapshot;
use crate::find_item;

/// The last sequence number of the current period.
const CURRENT_PERIOD: i64 = i64::MAX;

/// All values that [`COLUMN_RULES_PROPERTY`] has had.
#[derive(Debug)]
pub(crate) struct RuleHistory {
    /// Each value, by the last sequence number of its period.
    periods: BTreeMap<i64, String>,
    /// By snapshot ID, the newest ancestor in the period of the snapshot's rules, unless that is its own period.
    ancestors: FxHashMap<i64, RuleSource>,
}

/// A snapshot that has the rules of its own period.
#[derive(Clone, Copy, Debug)]
struct RuleSource {
    period: i64,
    schema_id: Option<i32>,
}

impl RuleHistory {
    pub(super) fn new<'a>(
        properties: impl IntoIterator<Item = (&'a String, &'a Value)>,
        snapshots: impl IntoIterator<Item = &'a Snapshot>,
    ) -> Self {
        let periods = properties.into_iter().filter_map(|(key, rules)| {
            let last_sequence_number = match key.as_str() {
                COLUMN_RULES_PROPERTY => CURRENT_PERIOD,
                _ => key.strip_prefix(EARLIER_RULES_PREFIX)?.parse().ok()?,
            };
            Some((last_sequence_number, rules.as_str()?.to_owned()))
        });
        let mut history = Self { periods: periods.collect(), ancestors: FxHashMap::default() };
        if history.periods.len() > 1 {
            history.find_ancestors(snapshots.into_iter().collect());
        }
        history
    }

    fn find_ancestors(&mut self, mut snapshots: Vec<&Snapshot>) {
        snapshots.sort_unstable_by_key(|it| it.sequence_number);
        let mut sources = FxHashMap::<i64, RuleSource>::default();
        for snapshot in snapshots {
            let own = self.describe_snapshot(snapshot);
            let inherited = (snapshot.parent_snapshot_id)
                .and_then(|id| sources.get(&(id as i64)).copied())
                .filter(|it| it.period != own.period && !self.begins_period(snapshot));
            self.ancestors.extend(inherited.map(|it| (snapshot.snapshot_id, it)));
            sources.insert(snapshot.snapshot_id, inherited.unwrap_or(own));
        }
    }

    fn describe_snapshot(&self, snapshot: &Snapshot) -> RuleSource {
        let mut periods = self.periods.range(snapshot.sequence_number.unwrap_or(0)..);
        let period = periods.next().map_or(CURRENT_PERIOD, |(number, _)| *number);
        RuleSource { period, schema_id: snapshot.schema_id }
    }

    fn begins_period(&self, snapshot: &Snapshot) -> bool {
        snapshot.sequence_number.is_some_and(|it| self.periods.contains_key(&it.saturating_sub(1)))
    }

    /// Returns whether the rules of `snapshot` depend on its ancestors.
    pub(super) fn needs_ancestors(&self, snapshot: &Snapshot) -> bool {
        let period = self.describe_snapshot(snapshot).period;
        self.periods.range(..period).next().is_some() && !self.begins_period(snapshot)
    }

    /// Returns the rules of `snapshot`, which is read with the current schema if `is_branch`.
    /// `has_column` tells whether the schema with the first ID has the field with the second.
    pub(super) fn select_rules(
        &self,
        snapshot: Option<&Snapshot>,
        is_branch: bool,
        has_column: impl Fn(i32, i32) -> bool,
    ) -> Option<String> {
        let Some(snapshot) = snapshot else { return self.periods.get(&CURRENT_PERIOD).cloned() };
        let own = self.describe_snapshot(snapshot);
        let source = self.ancestors.get(&snapshot.snapshot_id).unwrap_or(&own);
        let schema_period = if is_branch { CURRENT_PERIOD } else { own.period };
        if source.period == schema_period {
            return self.periods.get(&schema_period).cloned();
        }
        // A column that the source lacks has the rule of the definition that added it.
        let is_in_source = |field_id: &str| {
            let ids = source.schema_id.zip(field_id.parse().ok());
            ids.is_none_or(|(schema_id, field_id)| has_column(schema_id, field_id))
        };
        let parse_rules = |period| -> Map<String, Value> {
            let rules = self.periods.get(&period).and_then(|it| serde_json::from_str(it).ok());
            rules.unwrap_or_default()
        };
        let mut rules = parse_rules(schema_period);
        rules.retain(|field_id, _| !is_in_source(field_id));
        rules.extend(parse_rules(source.period));
        Some(Value::from(rules).to_string())
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        self.periods.values().map(String::len).sum::<usize>()
            + self.ancestors.capacity() * size_of::<(i64, RuleSource)>()
    }
}

/// Returns the column rules of the current snapshot of the Iceberg table `metadata`, whose list of
/// snapshots has the JSON text `snapshots`.
pub(crate) fn select_current_rules(metadata: &Value, snapshots: &str) -> Option<String> {
    let properties = metadata["properties"].as_object()?;
    let snapshots = match properties.keys().any(|it| it.starts_with(EARLIER_RULES_PREFIX)) {
        true => serde_json::from_str::<Vec<Snapshot>>(snapshots).unwrap_or_default(),
        false => Vec::new(),
    };
    let current_id = i128::deserialize(&metadata["current-snapshot-id"]).ok().map(|it| it as i64);
    let current = snapshots.iter().find(|it| Some(it.snapshot_id) == current_id);
    let has_column = |schema_id: i32, field_id: i32| {
        let schema = find_item(&metadata["schemas"], "schema-id", &schema_id.into());
        schema.is_some_and(|it| find_item(&it["fields"], "id", &field_id.into()).is_some())
    };
    RuleHistory::new(properties, &snapshots).select_rules(current, true, has_column)
}
