//! A uniform sample of an attempt's rows. Its last column is the number of rows that each stands for.

use arrow::array::{RecordBatch, UInt64Array};
use arrow::compute::concat_batches;
use datafusion::common::Result;

use crate::hash::select_bucket;
use crate::operators::transform::{Columns, Transform};
use crate::{compact_batch, measure_batch};

/// The most rows that one attempt samples.
pub(crate) const MAX_SAMPLE_ROW_COUNT: usize = 4096;
/// All other tasks of the stage wait for a sample of keys, so it reads only the start of its input.
const MAX_PREFIX_ROW_COUNT: u64 = 256 << 10;
/// A sample of wide rows has fewer of them, down to [`MIN_SAMPLE_ROW_COUNT`].
const MAX_SAMPLE_BYTES: usize = 2 << 20;
const MIN_SAMPLE_ROW_COUNT: usize = 32;

/// Keeps one in `2^level` rows, and raises the level whenever it has too many or too large ones.
pub(super) struct Sampler {
    max_row_count: usize,
    max_input_row_count: u64,
    input_row_count: u64,
    level: u32,
    batches: Vec<RecordBatch>,
    size_bytes: usize,
    /// For each row of `batches`, the highest level that keeps it.
    row_levels: Vec<u32>,
}

impl Sampler {
    pub(super) fn for_prefix() -> Self {
        Self {
            max_input_row_count: MAX_PREFIX_ROW_COUNT,
            ..Self::for_all_rows(MAX_SAMPLE_ROW_COUNT)
        }
    }

    pub(super) fn for_all_rows(max_row_count: usize) -> Self {
        let (input_row_count, level, batches, size_bytes, row_levels) = Default::default();
        Self {
            max_row_count,
            max_input_row_count: u64::MAX,
            input_row_count,
            level,
            batches,
            size_bytes,
            row_levels,
        }
    }

    fn add_rows(&mut self, batch: &RecordBatch, levels: impl Iterator<Item = u32>) -> Result<()> {
        let (levels, rows): (Vec<_>, Vec<_>) =
            levels.zip(0..).filter(|&(level, _)| level >= self.level).unzip();
        let rows = Columns::take_rows(batch.columns(), rows)?.into_batch(batch.schema_ref())?;
        self.size_bytes += measure_batch(&rows);
        self.batches.push(compact_batch(&rows)?);
        self.row_levels.extend(levels);
        Ok(())
    }

    fn is_too_large(&self) -> bool {
        let row_count = self.row_levels.len();
        row_count > self.max_row_count
            || row_count > MIN_SAMPLE_ROW_COUNT && self.size_bytes > MAX_SAMPLE_BYTES
    }

    fn take_rows(&mut self) -> Result<Option<RecordBatch>> {
        let batches = std::mem::take(&mut self.batches);
        self.size_bytes = 0;
        Ok(batches.first().map(|first| concat_batches(first.schema_ref(), &batches)).transpose()?)
    }
}

impl Transform for Sampler {
    fn push_batch(&mut self, batch: RecordBatch) -> Result<Option<Columns>> {
        let positions = self.input_row_count..self.input_row_count + batch.num_rows() as u64;
        self.input_row_count = positions.end;
        // A hash of the position, because a fixed stride could match a period of the data.
        let get_level = |position| {
            select_bucket(select_bucket(position, u32::MAX).into(), u32::MAX).leading_zeros()
        };
        self.add_rows(&batch, positions.map(get_level))?;
        while self.is_too_large()
            && let Some(rows) = self.take_rows()?
        {
            self.level += 1;
            let levels = std::mem::take(&mut self.row_levels);
            self.add_rows(&rows, levels.into_iter())?;
        }
        Ok(None)
    }

    fn finish(&mut self) -> Result<Option<Columns>> {
        Ok(self.take_rows()?.map(|rows| {
            let weights = UInt64Array::from_value(1 << self.level, rows.num_rows());
            Columns::new(rows.columns().to_vec(), rows.num_rows()).append(weights)
        }))
    }

    fn is_satisfied(&self) -> bool {
        self.input_row_count >= self.max_input_row_count
    }
}
