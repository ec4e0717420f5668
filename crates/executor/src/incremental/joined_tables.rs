//! Follows the changes of the tables that a stage joins with its scan.
//!
//! A probe row whose matches have changed is removed with the old ones, and added with the new.

use std::iter::zip;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::execution::TaskContext;
use shoal_core::TestSwitch;
use shoal_planner::{JoinedTable, PlanRef};
use shoal_scan::{KeySet, ScanContext, Split, TableScanExec};

use super::jobs::JobRunner;
use super::row_sets::{
    RowComparison, RowSets, count_masked_rows, count_rows, read_row_sets, select_splits,
};

/// Looking up the key of a probe row costs as much as adding this many rows to a join table.
const BUILD_ROWS_PER_LOOKUP: u64 = 8;
/// A smaller join table costs less than preparing the lookups.
const MIN_MASKED_ROW_COUNT: u64 = 20_000;

/// The rows of a stage's joined tables in one run.
#[derive(Clone, Default)]
pub(super) struct JoinedRows(pub(super) Vec<RowSets>);

impl JoinedRows {
    pub(super) fn has_large_table(&self) -> bool {
        self.0.iter().any(|rows| count_rows(rows) > JoinedTable::MAX_WHOLE_ROW_COUNT)
    }
}

/// The joined tables of one run of a stage.
pub(super) struct JoinedTables<'a> {
    pub(super) tables: &'a [JoinedTable],
    pub(super) scan_context: &'a Arc<ScanContext>,
    pub(super) context: &'a Arc<TaskContext>,
    pub(super) jobs: &'a JobRunner,
}

impl JoinedTables<'_> {
    /// Returns the rows of this run, and retires those of the `earlier` splits that it lacks.
    pub(super) async fn read_rows(&self, earlier: &mut JoinedRows) -> Result<JoinedRows> {
        earlier.0.resize_with(self.tables.len(), RowSets::default);
        let mut later = JoinedRows::default();
        for (JoinedTable { scan, reader, .. }, earlier) in zip(self.tables, &mut earlier.0) {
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
            later.0.push(row_sets);
        }
        Ok(later)
    }

    /// Returns each key column of the tasks' scan, with the values whose matches have changed.
    pub(super) async fn find_changed_keys(
        &self,
        JoinedRows(earlier): &JoinedRows,
        JoinedRows(later): &JoinedRows,
    ) -> Result<Vec<(usize, KeySet)>> {
        let mut changed = Vec::<(&JoinedTable, KeySet)>::new();
        for (index, table) in self.tables.iter().enumerate().rev() {
            let (context, scan) = (self.scan_context, &table.scan);
            let mut rows = RowComparison::new(&earlier[index], &later[index]);
            // A commit often rewrites a whole file to change a few rows.
            rows.cancel_moved_rows(context, scan).await?;
            // Through these rows, the changes of a later table reach the probe rows.
            for (other, keys) in &changed {
                if other.probe_table == Some(index) {
                    rows.add_affected_keys(context, scan, other.probe_key_index, keys).await?;
                }
            }
            let keys =
                KeySet::read_keys(context, scan, table.key_index, rows.list_changed_splits())
                    .await?;
            if !keys.is_empty() {
                changed.push((table, KeySet::new(keys)));
            }
        }
        changed.retain(|(table, _)| table.probe_table.is_none());
        Ok(changed.into_iter().map(|(table, keys)| (table.probe_key_index, keys)).collect())
    }

    /// Returns `plan` with those of `rows` that the masked `splits` of the tasks' `scan` may match.
    pub(super) async fn assign_rows(
        &self,
        mut plan: PlanRef,
        JoinedRows(rows): &JoinedRows,
        scan: &TableScanExec,
        splits: &[Split],
    ) -> Result<PlanRef> {
        let probe_row_count = count_masked_rows(splits);
        for (table, rows) in zip(self.tables, rows) {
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
