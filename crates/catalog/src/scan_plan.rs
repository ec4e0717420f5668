//! Collects the splits and statistics of a scan, whatever the table's format.

use std::sync::Arc;

use shoal_core::Result;
use shoal_scan::{ScanSpec, Split, TableScanExec};

use crate::pruning::{BoundsIndex, Predicate, ScanFilters};
use crate::splits::push_splits;
use crate::statistics::StatisticsBuilder;

pub(crate) struct ScanPlan {
    pub spec: ScanSpec,
    pub filters: ScanFilters,
    /// The number of rows that a limit still needs.
    missing_row_count: Option<u64>,
    pub splits: Vec<Split>,
    /// The number of data files in the table, if it is known.
    pub table_file_count: Option<u64>,
    statistics: StatisticsBuilder,
}

impl ScanPlan {
    pub(crate) fn new(spec: ScanSpec, filters: ScanFilters, limit: Option<usize>) -> Self {
        // A file's row count says nothing about the rows that pass a filter.
        let missing_row_count =
            limit.filter(|_| filters.conjuncts.is_empty()).map(|limit| limit as u64);
        let statistics = StatisticsBuilder::new(spec.schema.clone());
        Self {
            spec,
            filters,
            missing_row_count,
            splits: Vec::new(),
            table_file_count: None,
            statistics,
        }
    }

    pub(crate) fn has_limit(&self) -> bool {
        self.missing_row_count.is_some()
    }

    /// Returns the number of rows that a limit still needs.
    pub(crate) fn get_missing_row_count(&self) -> Option<u64> {
        self.missing_row_count
    }

    /// Returns whether the files so far are certain to satisfy the limit.
    pub(crate) fn is_complete(&self) -> bool {
        self.missing_row_count == Some(0)
    }

    /// Adds the files of `index` that may match `predicate`, until the plan is complete.
    /// `get_file` returns a whole file as a split, and the offsets at which to divide it.
    pub(crate) fn add_files<'file>(
        &mut self,
        predicate: &Predicate,
        index: &BoundsIndex,
        mut get_file: impl FnMut(usize) -> Result<(Split, &'file [u64])>,
    ) -> Result<()> {
        let mut containers = Vec::new();
        for container in predicate.select_containers(index).set_indices() {
            if self.is_complete() {
                break;
            }
            let (whole_file, offsets) = get_file(container)?;
            if !self
                .filters
                .partition_filters
                .iter_mut()
                .all(|it| it.may_match(&whole_file.constants))
            {
                continue;
            }
            // A file that has deletes may have no rows left.
            if let Some(count) =
                self.missing_row_count.as_mut().filter(|_| whole_file.deletes.is_empty())
            {
                *count = count.saturating_sub(whole_file.file_row_count.unwrap_or(0));
            }
            self.statistics.add_rows(whole_file.row_count);
            push_splits(&mut self.splits, whole_file, offsets);
            containers.push(container);
        }
        self.statistics.add_bounds(index, &containers);
        Ok(())
    }

    pub(crate) fn build(self) -> TableScanExec {
        TableScanExec::new(
            Arc::new(self.spec),
            self.filters.row_predicate,
            self.splits,
            self.statistics.build(),
        )
        .with_table_file_count(self.table_file_count)
    }
}
