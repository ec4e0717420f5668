//! Divides the splits of a scan into tasks.

use std::collections::hash_map::Entry;

use rustc_hash::FxHashMap;
use shoal_core::TestSwitch;

use crate::{Split, TableScanExec};

/// With fewer splits, tasks cost little, and groups would leave too few for a costly operator.
const MIN_GROUPED_SPLIT_COUNT: usize = 128;
/// The catalog packs each manifest by itself, so it may overfill a group.
const MAX_TASK_SPLIT_COUNT: usize = 64;

/// The splits that one task reads.
pub struct TaskSplits<'a> {
    /// The same in all queries and on all nodes, also when a filter prunes some of a group's files.
    pub locality_key: u64,
    /// One split, or the files of one group.
    pub splits: Vec<&'a Split>,
}

impl TableScanExec {
    /// Returns tasks that read each split once, in the order of their first splits.
    pub fn list_tasks(&self) -> Vec<TaskSplits<'_>> {
        let is_grouped = self.get_splits().len() >= MIN_GROUPED_SPLIT_COUNT
            && !TestSwitch::TinyTasks.is_enabled();
        let (mut tasks, mut task_indices) =
            (Vec::<TaskSplits>::new(), FxHashMap::<_, usize>::default());
        for split in self.get_splits() {
            let locality_key =
                match split.group_id.filter(|_| is_grouped).map(|id| task_indices.entry(id)) {
                    None => split.get_locality_key(),
                    Some(Entry::Vacant(entry)) => entry.insert_entry(tasks.len()).key().get(),
                    Some(Entry::Occupied(mut entry)) => {
                        let splits = &mut tasks[*entry.get()].splits;
                        if splits.len() < MAX_TASK_SPLIT_COUNT {
                            splits.push(split);
                            continue;
                        }
                        entry.insert(tasks.len());
                        split.get_locality_key()
                    }
                };
            tasks.push(TaskSplits { locality_key, splits: vec![split] });
        }
        tasks
    }
}
