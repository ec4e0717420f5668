//! Reads the columns of a row group through the cache of decoded columns.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef};
use parquet::arrow::FieldLevels;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::errors::{ParquetError, Result};

use crate::ScanContext;
use crate::cache::ColumnKey;
use crate::chunks::LoadedRowGroup;

/// A column is retained while it is decoded only up to this size, which bounds a scan's memory.
const MAX_CACHED_COLUMN_BYTES: usize = 32 << 20;

/// The batches of one top-level column of a row group.
pub(crate) enum ColumnReader {
    Cached { batches: Arc<[ArrayRef]>, next_index: usize },
    Decoding { reader: Box<ParquetRecordBatchReader>, recording: Option<Recording> },
}

/// The batches that are inserted in the cache once the column is complete.
pub(crate) struct Recording {
    key: ColumnKey,
    batches: Vec<ArrayRef>,
    memory_bytes: usize,
    remaining_row_count: usize,
}

impl ColumnReader {
    /// Returns a reader for each of the projection's top-level columns, in file order.
    pub(crate) fn open_all(
        context: &ScanContext,
        loaded: &LoadedRowGroup,
        batch_size: usize,
    ) -> Result<Vec<Self>> {
        let row_group = &loaded.row_group;
        let open_decoder = |levels: &FieldLevels, recording| {
            let reader = ParquetRecordBatchReader::try_new_with_row_groups(
                levels, loaded, batch_size, None,
            )?;
            Ok(Self::Decoding { reader: Box::new(reader), recording })
        };
        let open_reader = |(flat_index, levels): &(Option<usize>, FieldLevels)| {
            let Some(column_index) = *flat_index else { return open_decoder(levels, None) };
            let row_group_index = row_group.row_group_index;
            let key = ColumnKey { file: row_group.file, row_group_index, column_index, batch_size };
            if let Some(batches) = context.cache.get_column(key) {
                context.counters.column_hits.increment(1);
                return Ok(Self::Cached { batches, next_index: 0 });
            }
            context.counters.column_misses.increment(1);
            let remaining_row_count = row_group.get_metadata().num_rows() as usize;
            open_decoder(
                levels,
                Some(Recording { key, batches: Vec::new(), memory_bytes: 0, remaining_row_count }),
            )
        };
        row_group.projection.levels.iter().map(open_reader).collect()
    }

    /// Appends an array of the next `row_count` rows to `columns`.
    pub(crate) fn read_batch(
        &mut self,
        context: &ScanContext,
        row_count: usize,
        columns: &mut Vec<ArrayRef>,
    ) -> Result<()> {
        match self {
            Self::Cached { batches, next_index } => {
                columns.push(Arc::clone(&batches[*next_index]));
                *next_index += 1;
            }
            Self::Decoding { reader, recording } => {
                let batch =
                    reader.next().transpose()?.filter(|batch| batch.num_rows() == row_count);
                let batch = batch.ok_or_else(|| {
                    ParquetError::General(
                        "the pages of a row group do not match its row count".into(),
                    )
                })?;
                *recording = recording
                    .take()
                    .and_then(|recording| recording.append_batch(context, batch.column(0)));
                columns.extend(batch.into_parts().1);
            }
        }
        Ok(())
    }
}

impl Recording {
    /// Returns `None` once the column is cached, or is known to be too large.
    fn append_batch(mut self, context: &ScanContext, batch: &ArrayRef) -> Option<Self> {
        self.batches.push(Arc::clone(batch));
        self.memory_bytes += batch.get_array_memory_size();
        self.remaining_row_count -= batch.len();
        if self.memory_bytes > MAX_CACHED_COLUMN_BYTES {
            return None;
        }
        if self.remaining_row_count > 0 {
            return Some(self);
        }
        context.cache.insert_column(self.key, self.batches.into(), self.memory_bytes);
        None
    }
}
