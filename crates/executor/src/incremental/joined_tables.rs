//! Follows the changes of the tables that a stage joins with its scan.
//!
//! A probe row whose matches have changed is removed with the old ones, and added with the new.

use std::iter::zip;
use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::cast;
use arrow::datatypes::{DataType, Int64Type};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use shoal_core::TestSwitch;
use shoal_planner::{JoinedTable, PlanRef, hash_rows_exactly};
use shoal_scan::{KeySet, ScanContext, Split, TableScanExec};

use super::reduction::collect_rows;
use super::row_sets::{RowChanges, RowSets, count_rows, read_row_sets, select_splits};

/// A larger table is joined only with the rows that have the keys of the probe rows.
const MAX_WHOLE_TABLE_ROW_COUNT: u64 = 500_000;

/// The rows of a stage's joined tables in one run.
#[derive(Clone, Default)]
pub(super) struct JoinedRows(pub(super) Vec<RowSets>);

/// The joined tables of one run of a stage.
pub(super) struct JoinedTables<'a> {
    pub(super) tables: &'a [JoinedTable],
    pub(super) scan_context: &'a Arc<ScanContext>,
    pub(super) context: &'a Arc<TaskContext>,
}

impl JoinedTables<'_> {
    /// Returns the rows of this run, and retires those of the `earlier` splits that it lacks.
    pub(super) async fn read_rows(&self, earlier: &mut JoinedRows) -> Result<JoinedRows> {
        earlier.0.resize_with(self.tables.len(), RowSets::default);
        let mut later = JoinedRows::default();
        for (JoinedTable { scan, reader, .. }, earlier) in zip(self.tables, &mut earlier.0) {
            let splits = scan.get_splits().iter().collect();
            let splits = select_splits(self.scan_context, reader, scan, splits).await?;
            let row_sets = read_row_sets(self.scan_context, reader, splits, earlier).await?;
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
            let changes = RowChanges::between(&earlier[index], &later[index], &Default::default());
            let mut keys = self.compare_rows(table, changes).await?;
            // Through these rows, the changes of a later table reach the probe rows.
            for (other, other_keys) in changed.iter().filter(|it| it.0.probe_table == Some(index)) {
                let (scan, column_index) = (&table.scan, other.probe_key_index);
                let splits = self.find_rows(&later[index], scan, column_index, other_keys).await?;
                let key_index = table.key_indices[0];
                keys.extend(KeySet::read_keys(self.scan_context, scan, key_index, splits).await?);
            }
            if !keys.is_empty() {
                changed.push((table, KeySet::new(keys)));
            }
        }
        changed.retain(|(table, _)| table.probe_table.is_none());
        Ok(changed.into_iter().map(|(table, keys)| (table.probe_key_index, keys)).collect())
    }

    /// Returns the keys whose added rows differ from their removed ones in a column that is joined.
    /// A commit often rewrites a whole file to change a few rows.
    async fn compare_rows(&self, table: &JoinedTable, changes: RowChanges) -> Result<Vec<i64>> {
        let mut terms = Vec::new();
        for (splits, sign) in [(changes.added, 1), (changes.removed, u64::MAX)] {
            if splits.is_empty() {
                continue;
            }
            let plan = table.assign_splits(Arc::clone(&table.plan), splits)?;
            for rows in collect_rows(plan, self.context).await? {
                let keys = cast(rows.column(table.key_indices[1]), &DataType::Int64)?;
                let create_unique_hashes = || rand::random_iter().take(rows.num_rows()).collect();
                let hashes = hash_rows_exactly(&rows).unwrap_or_else(create_unique_hashes);
                let pairs = zip(keys.as_primitive::<Int64Type>(), hashes);
                terms.extend(pairs.filter_map(|(key, hash)| Some((key?, hash.wrapping_mul(sign)))));
            }
        }
        // The keys of a file are often sorted, which makes the stable sort linear.
        terms.sort_by_key(|&(key, _)| key);
        let groups = terms.chunk_by(|left, right| left.0 == right.0);
        let is_changed =
            |terms: &&[(i64, u64)]| terms.iter().fold(0, |sum, it| it.1.wrapping_add(sum)) != 0;
        Ok(groups.filter(is_changed).map(|terms| terms[0].0).collect())
    }

    /// Returns `plan` with those of `rows` that the masked `splits` of the tasks' `scan` may match.
    pub(super) async fn assign_rows(
        &self,
        mut plan: PlanRef,
        JoinedRows(rows): &JoinedRows,
        scan: &TableScanExec,
        splits: &[Split],
    ) -> Result<PlanRef> {
        for (table, rows) in zip(self.tables, rows) {
            let is_large = count_rows(rows) > MAX_WHOLE_TABLE_ROW_COUNT
                || table.scan.is_indexed() && TestSwitch::ForceIncremental.is_enabled();
            let splits = if is_large && table.probe_table.is_none() {
                let (key_index, splits) = (table.probe_key_index, splits.to_vec());
                let keys = KeySet::read_keys(self.scan_context, scan, key_index, splits).await?;
                self.find_rows(rows, &table.scan, table.key_indices[0], &KeySet::new(keys)).await?
            } else {
                rows.values().filter_map(|it| it.rows.confine_split(&it.split)).collect()
            };
            plan = table.assign_splits(plan, splits)?;
        }
        Ok(plan)
    }

    /// Returns masked splits with those of `row_sets` that have one of `keys` in a column of `scan`.
    async fn find_rows(
        &self,
        row_sets: &RowSets,
        scan: &TableScanExec,
        column_index: usize,
        keys: &KeySet,
    ) -> Result<Vec<Split>> {
        let mut splits = Vec::new();
        for rows in row_sets.values() {
            let found = keys.find_rows(self.scan_context, scan, column_index, rows).await?;
            splits.extend(found.confine_split(&rows.split));
        }
        Ok(splits)
    }
}
