//! The search keys of the last files of a group of equality deletes.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::RecordBatch;
use shoal_vector::{NULL_KEY, list_search_keys};

use crate::get_field_id;

/// Looking up this many keys in a row group's index takes about a millisecond.
const MAX_KEY_COUNT: usize = 16 << 10;
/// Each commit copies the list of batches.
const MAX_BATCH_COUNT: usize = 256;

#[derive(Clone, Default)]
pub(super) struct RecentKeys {
    /// `batches` have all rows of the files from this one on.
    first_file_index: usize,
    batches: VecDeque<Arc<KeyBatch>>,
    row_count: usize,
}

struct KeyBatch {
    file_index: usize,
    row_count: usize,
    /// By field ID. A column is omitted if it has a NULL, which no index finds.
    columns: Vec<(i32, Vec<i64>)>,
}

impl RecentKeys {
    /// Adds rows of the last file.
    pub(super) fn add_batch(&mut self, file_index: usize, batch: &RecordBatch) {
        let row_count = batch.num_rows();
        let fields = batch.schema_ref().fields().iter().filter(|_| row_count <= MAX_KEY_COUNT);
        let columns = fields.zip(batch.columns()).filter_map(|(field, column)| {
            let keys = list_search_keys(column).filter(|keys| !keys.contains(&NULL_KEY));
            get_field_id(field).zip(keys)
        });
        let columns = columns.collect();
        self.batches.push_back(Arc::new(KeyBatch { file_index, row_count, columns }));
        self.row_count += row_count;
        while (self.row_count > MAX_KEY_COUNT || self.batches.len() > MAX_BATCH_COUNT)
            && let Some(oldest) = self.batches.pop_front()
        {
            self.row_count -= oldest.row_count;
            self.first_file_index = oldest.file_index + 1;
        }
    }

    /// Returns the keys of the top-level column `field_id` in all rows of the files from
    /// `first_file_index` on, if they are known.
    pub(super) fn list_keys(&self, field_id: i32, first_file_index: usize) -> Option<Vec<i64>> {
        if first_file_index < self.first_file_index {
            return None;
        }
        let mut keys = Vec::new();
        for batch in self.batches.iter().filter(|batch| batch.file_index >= first_file_index) {
            keys.extend(&batch.columns.iter().find(|(id, _)| *id == field_id)?.1);
        }
        Some(keys)
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        let columns = self.batches.iter().flat_map(|batch| &batch.columns);
        columns.map(|(_, keys)| size_of::<KeyBatch>() + size_of_val(&**keys)).sum()
    }
}
