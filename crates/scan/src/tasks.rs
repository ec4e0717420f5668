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
    /// Returns tasks that read each split once, in the order of their first splits. They omit a split
    /// if `is_covered`, which may be empty, is true at its index.
    pub fn list_tasks(&self, is_covered: &[bool]) -> Vec<TaskSplits<'_>> {
        // The few new files of a refresh are grouped too, so that few nodes take part.
        let is_grouped = (self.get_splits().len() >= MIN_GROUPED_SPLIT_COUNT
            || !is_covered.is_empty())
            && !TestSwitch::TinyTasks.is_enabled();
        let (mut tasks, mut task_indices) =
            (Vec::<TaskSplits>::new(), FxHashMap::<_, usize>::default());
        for (index, split) in self.get_splits().iter().enumerate() {
            if is_covered.get(index) == Some(&true) {
                continue;
            }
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
