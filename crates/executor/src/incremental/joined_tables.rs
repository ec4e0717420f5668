//! Follows the changes of the tables that a stage joins with its scan.
//!
//! A probe row whose matches have changed is removed with the old ones, and added with the new.

use std::iter::zip;
use std::ops::RangeInclusive;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::TaskContext;
use shoal_core::TestSwitch;
use shoal_planner::{JoinedTable, PlanRef};
use shoal_scan::{KeySet, ScanContext, Split, TableScanExec};

use super::jobs::JobRunner;
use super::joined_inputs::{FollowedInput, InputRows};
use super::row_sets::{
    ChangedValues, RowComparison, RowSets, count_masked_rows, count_rows, read_row_sets,
    select_splits,
};

/// Looking up the key of a probe row costs as much as adding this many rows to a join table.
pub(super) const BUILD_ROWS_PER_LOOKUP: u64 = 8;
/// A smaller join table costs less than preparing the lookups.
const MIN_MASKED_ROW_COUNT: u64 = 20_000;

/// The index of a joined table, or `None` for the tasks' scan.
pub(super) type ScanIndex = Option<usize>;

/// The rows of a stage's joined tables and inputs in one run.
#[derive(Clone, Default)]
pub(super) struct JoinedRows {
    pub(super) tables: Vec<RowSets>,
    pub(super) inputs: Vec<InputRows>,
}

impl JoinedRows {
    pub(super) fn has_large_table(&self) -> bool {
        let input_counts =
            self.inputs.iter().map(|it| it.iter().map(|part| part.count_rows() as u64).sum());
        let mut row_counts = self.tables.iter().map(count_rows).chain(input_counts);
        row_counts.any(|row_count| row_count > JoinedTable::MAX_WHOLE_ROW_COUNT)
    }
}

/// The joined tables and inputs of one run of a stage.
pub(super) struct JoinedTables<'a> {
    pub(super) tables: &'a [JoinedTable],
    pub(super) inputs: &'a [FollowedInput<'a>],
    pub(super) scan_context: &'a Arc<ScanContext>,
    pub(super) context: &'a Arc<TaskContext>,
    pub(super) jobs: &'a JobRunner,
}

impl JoinedTables<'_> {
    /// Returns the rows of this run, and retires those of the `earlier` splits that it lacks.
    pub(super) async fn read_rows(&self, earlier: &mut JoinedRows) -> Result<JoinedRows> {
        earlier.tables.resize_with(self.tables.len(), RowSets::default);
        let inputs = self.inputs.iter().map(|input| input.rows.clone()).collect();
        let mut later = JoinedRows { tables: Vec::new(), inputs };
        for (JoinedTable { scan, reader, .. }, earlier) in zip(self.tables, &mut earlier.tables) {
            let splits = scan.get_splits().iter().collect();
            let splits = select_splits(self.scan_context, reader, scan, splits).await?;
            self.jobs.count_new_rows(scan, &splits, |key| earlier.contains_key(key)).await;
            let row_sets = read_row_sets(self.scan_context, reader, splits, earlier).await?;
            if !earlier.is_empty() {
                self.jobs.load_new_rows(scan, &row_sets, earlier).await?;
            }
            for (_, rows) in earlier.iter_mut().filter(|(key, _)| !row_sets.contains_key(key)) {
                Arc::make_mut(rows).split.is_retired = true;
            }
            later.tables.push(row_sets);
        }
        Ok(later)
    }

    /// Returns the columns of the tasks' scan, each with the values whose rows have changed: through their
    /// matches, or because they are among the `times` that a bound has passed.
    pub(super) async fn find_changed_values(
        &self,
        [earlier, later]: [&JoinedRows; 2],
        times: Vec<((ScanIndex, usize), RangeInclusive<i64>)>,
    ) -> Result<Vec<(usize, ChangedValues)>> {
        let mut changed = Vec::from_iter(
            times.into_iter().map(|(column, it)| (column, ChangedValues::Times(it))),
        );
        let add_keys = |changed: &mut Vec<_>, column, keys: Vec<i64>| {
            changed.extend(
                (!keys.is_empty()).then(|| (column, ChangedValues::Keys(KeySet::new(keys)))),
            );
        };
        for (index, table) in self.tables.iter().enumerate().rev() {
            let (context, scan) = (self.scan_context, &table.scan);
            let mut rows = RowComparison::new(&earlier.tables[index], &later.tables[index]);
            // A commit often rewrites a whole file to change a few rows.
            rows.cancel_moved_rows(context, scan).await?;
            // Through these rows, the changes of a later table reach the probe rows.
            for ((table_index, column_index), values) in &changed {
                if *table_index == Some(index) {
                    rows.add_affected_rows(context, scan, *column_index, values).await?;
                }
            }
            let keys =
                KeySet::read_keys(context, scan, table.key_index, rows.list_changed_splits())
                    .await?;
            add_keys(&mut changed, (table.probe_table, table.probe_key_index), keys);
        }
        for (followed, earlier) in zip(self.inputs, &earlier.inputs) {
            let keys = followed.find_changed_keys(earlier)?;
            for &column_index in &followed.input.probe_key_indices {
                add_keys(&mut changed, (None, column_index), keys.clone());
            }
        }
        changed.retain(|((table_index, _), _)| table_index.is_none());
        Ok(changed.into_iter().map(|((_, column_index), values)| (column_index, values)).collect())
    }

    /// Returns whether all joins read only the column at `key_index` of the tasks' scan.
    pub(super) fn has_only_key(&self, key_index: usize) -> bool {
        self.tables.iter().all(|it| it.probe_table.is_some() || it.probe_key_index == key_index)
            && self.inputs.iter().all(|it| it.input.probe_key_indices == [key_index])
    }

    /// Returns `plan` with those of `rows` that the masked `splits` of the tasks' `scan` may match.
    pub(super) async fn assign_rows(
        &self,
        mut plan: PlanRef,
        rows: &JoinedRows,
        scan: &TableScanExec,
        splits: &[Split],
    ) -> Result<PlanRef> {
        let probe_row_count = count_masked_rows(splits);
        for (input, rows) in zip(self.inputs, &rows.inputs) {
            plan = input.assign_rows(plan, rows, (self.scan_context, scan), splits).await?;
        }
        for (table, rows) in zip(self.tables, &rows.tables) {
            let max_row_count = (BUILD_ROWS_PER_LOOKUP * probe_row_count)
                .clamp(MIN_MASKED_ROW_COUNT, JoinedTable::MAX_WHOLE_ROW_COUNT);
            let is_large = count_rows(rows) > max_row_count
                || table.scan.is_indexed() && TestSwitch::ForceIncremental.is_enabled();
            let splits = if is_large && table.probe_table.is_none() {
                let (key_index, splits) = (table.probe_key_index, splits.to_vec());
                let keys = KeySet::read_keys(self.scan_context, scan, key_index, splits).await?;
                let sets = Vec::from_iter(rows.values().map(|rows| &**rows));
                let keys = KeySet::new(keys);
                let found =
                    keys.find_rows(self.scan_context, &table.scan, table.key_index, &sets).await?;
                zip(found, sets).filter_map(|(rows, set)| rows.confine_split(&set.split)).collect()
            } else {
                rows.values().filter_map(|it| it.rows.confine_split(&it.split)).collect()
            };
            plan = table.assign_splits(plan, splits)?;
        }
        Ok(plan)
    }
}
