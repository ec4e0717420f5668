//! What a driver asks of the result index, and the tasks that remain after its answer.

use std::collections::BTreeMap;

use bytes::Bytes;
use datafusion::common::Result;
use shoal_core::{NodeId, ScanTask, StageIndex};
use shoal_scan::{ScanScope, TaskSplits, declare_ranges};

use crate::analysis::list_scans;
use crate::fragment::{TaskDescriptor, TaskReuse};
use crate::stages::{PlannedStage, PlannedTasks};
use crate::{PlanRef, StagedPlan};

/// The scan of a stage that has a [`Fragment::cache_key`](crate::Fragment::cache_key).
pub struct CacheableScan {
    /// The stage.
    pub stage: StageIndex,
    /// See [`shoal_scan::TableScanExec::derive_index_key`].
    pub index_key: u128,
    /// All the rows that its tasks would read.
    pub scope: ScanScope,
}

/// What the result index holds for a [`CacheableScan`].
pub struct IndexedResults {
    /// The node to which workers publish the results of the other splits.
    pub index_node: NodeId,
    /// For each split of the scan, whether `rows` cover it. It is empty without `rows`.
    pub is_covered: Vec<bool>,
    /// The fragment's output for those splits, in the executor's encoding.
    pub rows: Option<Bytes>,
}

/// The answers of the result index, by stage.
pub type ReusedResults = BTreeMap<StageIndex, IndexedResults>;

impl StagedPlan {
    /// Returns the scans whose results may be in the result index.
    pub fn list_cacheable_scans(&self) -> impl Iterator<Item = CacheableScan> {
        self.stages.iter().zip(0..).filter_map(|(PlannedStage { fragment, tasks, .. }, stage)| {
            let (fragment_key, PlannedTasks::Scan(scans)) = (fragment.cache_key?, tasks) else {
                return None;
            };
            let splits = list_scans(scans.first()?).next()?.get_splits();
            let plan = declare_ranges(fragment.plan.clone()).ok()?;
            let scan = list_scans(&plan).find(|it| it.get_splits().is_empty())?;
            let (index_key, scope) =
                (scan.derive_index_key(fragment_key), scan.describe_scope(splits));
            (!splits.is_empty()).then_some(CacheableScan { stage, index_key, scope })
        })
    }
}

/// Returns tasks for the splits of `scans` that are not `indexed`. The first has the indexed rows.
pub(crate) fn create_scan_tasks(
    scans: &[PlanRef],
    indexed: Option<&IndexedResults>,
) -> Result<Vec<ScanTask>> {
    let is_covered = indexed.map_or(&[][..], |it| &it.is_covered);
    let rows = indexed.and_then(|it| it.rows.clone());
    let index_node = indexed.map(|it| it.index_node);
    let mut reuse = TaskReuse { index_node, is_refresh: rows.is_some(), rows };
    let mut tasks = Vec::new();
    for (scan_index, scan) in scans.iter().flat_map(list_scans).enumerate() {
        let mut task_splits = scan.list_tasks(is_covered);
        if let Some(index_node) = index_node.filter(|_| task_splits.is_empty()) {
            task_splits.push(TaskSplits { locality_key: index_node.0, splits: Vec::new() });
        }
        for TaskSplits { locality_key, splits } in task_splits {
            let descriptor = TaskDescriptor::encode(scan_index, &splits, &reuse)?;
            let scanned_bytes: u64 = splits.iter().map(|it| scan.estimate_cost_bytes(it)).sum();
            let cost_bytes = scanned_bytes + reuse.rows.take().map_or(0, |rows| rows.len() as u64);
            tasks.push(ScanTask { descriptor, locality_key, cost_bytes });
        }
    }
    Ok(tasks)
}
