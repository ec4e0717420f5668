//! Joins a stream of record batches with a table, a bounded number of pairs at a time.

use std::iter::zip;
use std::mem::replace;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BooleanArray, BooleanBufferBuilder, RecordBatch, RecordBatchOptions,
    UInt32Array, new_null_array,
};
use arrow::compute::{prep_null_mask_filter, take};
use datafusion::common::{JoinSide, Result};
use datafusion::physical_plan::joins::utils::ColumnIndex;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use shoal_vector::{Codes, Selection, Vector};

use super::intervals::Candidates;
use super::probe::{BatchJoin, BatchTable, Layout, SingleRows};
use super::{Matches, narrow_codes};
use crate::check_preemption;

/// Whether each probe row has had a match in the blocks of a build side so far.
#[derive(Clone)]
pub struct ProbeMarks(Arc<Mutex<BooleanBufferBuilder>>);

impl Default for ProbeMarks {
    fn default() -> Self {
        Self(Arc::new(BooleanBufferBuilder::new(0).into()))
    }
}

/// Says that a table has only some rows of the build side. Each such block must be probed to the end
/// before the next, by the same rows in the same order.
pub struct BuildBlock {
    /// All blocks share them.
    pub marks: ProbeMarks,
    /// Whether no further block follows.
    pub is_last: bool,
}

impl BatchJoin {
    /// Returns the join of `table` and `input`, at most `batch_size` pairs at a time.
    pub fn probe_table(
        self: Arc<Self>,
        table: Arc<BatchTable>,
        block: Option<BuildBlock>,
        input: BoxStream<'static, Result<RecordBatch>>,
        batch_size: usize,
    ) -> BoxStream<'static, Result<RecordBatch>> {
        let needs_match = self.single_probe_rows.is_none_or(|it| it == SingleRows::Matched);
        let block = block.filter(|_| self.single_probe_rows.is_some());
        if table.rows.row_count == 0 && needs_match && block.is_none() {
            return stream::empty().boxed();
        }
        let marked_row_count = self.single_build_rows.map_or(0, |_| table.rows.row_count + 1);
        let prober = Prober {
            join: self,
            table,
            block,
            batch_size,
            batch: None,
            earlier_row_count: 0,
            matches: Matches::default(),
            build_links: Vec::new(),
            candidates: Candidates::default(),
            is_probe_row_matched: Vec::new(),
            is_build_row_matched: vec![false; marked_row_count],
        };
        let batches = stream::try_unfold((prober, input.fuse()), |(mut prober, mut input)| async {
            let output = loop {
                check_preemption()?;
                if let Some(output) = prober.continue_batch()? {
                    break Some(output);
                }
                match input.try_next().await? {
                    Some(batch) => prober.start_batch(batch)?,
                    None => break prober.take_single_build_rows()?,
                }
            };
            Ok(output.map(|output| (output, (prober, input))))
        });
        batches.try_filter(|batch| std::future::ready(batch.num_rows() > 0)).fuse().boxed()
    }
}

struct Prober {
    join: Arc<BatchJoin>,
    table: Arc<BatchTable>,
    /// Set only if the join returns single probe rows.
    block: Option<BuildBlock>,
    batch_size: usize,
    /// The probe batch that is in progress.
    batch: Option<RecordBatch>,
    /// The probe rows before `batch`.
    earlier_row_count: usize,
    matches: Matches,
    /// See [`Matches::take_unfinished_pairs`].
    build_links: Vec<u32>,
    /// They replace `matches` if the table has an index of intervals.
    candidates: Candidates,
    /// Each is empty unless the join returns single rows of that side.
    is_probe_row_matched: Vec<bool>,
    is_build_row_matched: Vec<bool>,
}

impl Prober {
    fn start_batch(&mut self, batch: RecordBatch) -> Result<()> {
        let (join, row_count) = (&self.join, batch.num_rows());
        let keys = join.probe_keys.iter().map(|key| key.evaluate(&batch)?.into_array(row_count));
        let keys: Vec<_> = keys.map_ok(|array| Vector::from_array(&array)).try_collect()?;
        let last_rows = self.table.rows.index.find_rows(&keys, row_count)?;
        if let Some(index) = &self.table.intervals {
            let last_rows = narrow_codes(&last_rows);
            self.candidates.start_batch(index, &join.inequalities, &batch, &last_rows)?;
        } else {
            let mut selection = Selection::new(row_count);
            // One probe row marks all build rows of its key, so the others would repeat its pairs.
            if join.single_build_rows.is_some() && !join.returns_pairs && join.filter.is_none() {
                let mark_row =
                    |row: u32| replace(&mut self.is_build_row_matched[row as usize], true);
                let was_marked = narrow_codes(&last_rows).into_iter().map(mark_row).collect_vec();
                selection.retain_values(&was_marked, |was_marked| !was_marked);
            }
            self.matches = Matches::new(&last_rows, selection);
        }
        self.is_probe_row_matched = match &self.block {
            Some(block) => {
                let (mut marks, end) = (block.marks.0.lock(), self.earlier_row_count + row_count);
                let missing_count = end.saturating_sub(marks.len());
                marks.append_n(missing_count, false);
                (self.earlier_row_count..end).map(|row| marks.get_bit(row)).collect()
            }
            None => vec![false; join.single_probe_rows.map_or(0, |_| row_count)],
        };
        self.batch = Some(batch);
        Ok(())
    }

    /// Returns further output of the probe batch, if it has any.
    fn continue_batch(&mut self) -> Result<Option<RecordBatch>> {
        let Some(pairs) = self.take_pairs() else { return self.finish_batch() };
        let [probe_rows, build_rows] = self.filter_pairs(pairs)?;
        mark_rows(&mut self.is_probe_row_matched, &probe_rows);
        mark_rows(&mut self.is_build_row_matched, &build_rows);
        match self.join.returns_pairs {
            true => self.gather_rows(&self.join.output, probe_rows, build_rows, &[]).map(Some),
            false => Ok(Some(RecordBatch::new_empty(Arc::clone(&self.join.output.schema)))),
        }
    }

    /// Unless the join returns pairs, a row needs none after its first match.
    fn take_pairs(&mut self) -> Option<[Vec<u32>; 2]> {
        let [probe, build]: [&[bool]; 2] = match self.join.returns_pairs {
            true => [&[], &[]],
            false => [&self.is_probe_row_matched, &self.is_build_row_matched],
        };
        let (index, max_count) = (&self.table.rows.index, self.batch_size);
        if let Some(intervals) = &self.table.intervals {
            self.candidates.take_pairs(intervals, max_count, probe, build)
        } else if !build.is_empty() && self.join.filter.is_some() && index.has_duplicates() {
            self.matches.take_unfinished_pairs(index, max_count, build, &mut self.build_links)
        } else {
            self.matches.take_pairs(index, max_count, probe)
        }
    }

    /// Returns the single rows of the probe batch.
    fn finish_batch(&mut self) -> Result<Option<RecordBatch>> {
        let Some(row_count) = self.batch.as_ref().map(RecordBatch::num_rows) else {
            return Ok(None);
        };
        let is_matched = &self.is_probe_row_matched;
        if let Some(block) = &self.block {
            let mut marks = block.marks.0.lock();
            zip(self.earlier_row_count.., is_matched).for_each(|(row, &it)| marks.set_bit(row, it));
        }
        let is_final = self.block.as_ref().is_none_or(|block| block.is_last);
        let output = self.join.single_probe_rows.filter(|_| is_final).map(|kind| {
            let probe_rows = list_rows(is_matched, 0, kind);
            let build_rows = vec![0; probe_rows.len()];
            self.gather_rows(&self.join.output, probe_rows, build_rows, is_matched)
        });
        (self.batch, self.earlier_row_count) = (None, self.earlier_row_count + row_count);
        output.transpose()
    }

    fn take_single_build_rows(&mut self) -> Result<Option<RecordBatch>> {
        let end = self.is_build_row_matched.len();
        let Some(kind) = self.join.single_build_rows.filter(|_| end > 1) else {
            return Ok(None);
        };
        let start = end.saturating_sub(self.batch_size).max(1);
        let is_matched = self.is_build_row_matched.split_off(start);
        let build_rows = list_rows(&is_matched, start as u32, kind);
        self.gather_rows(&self.join.output, Vec::new(), build_rows, &is_matched).map(Some)
    }

    fn filter_pairs(&self, pairs: [Vec<u32>; 2]) -> Result<[Vec<u32>; 2]> {
        let Some((condition, layout)) = &self.join.filter else { return Ok(pairs) };
        let batch = self.gather_rows(layout, pairs[0].clone(), pairs[1].clone(), &[])?;
        let results = condition.evaluate(&batch)?.into_array(batch.num_rows())?;
        let results = match results.nulls() {
            Some(_) => &prep_null_mask_filter(results.as_boolean()),
            None => results.as_boolean(),
        };
        Ok(pairs.map(|rows| results.values().set_indices().map(|index| rows[index]).collect()))
    }

    /// Without a probe batch, the columns of that side are NULL. `marks` is the added column of a mark join.
    fn gather_rows(
        &self,
        layout: &Layout,
        probe_rows: Vec<u32>,
        build_rows: Vec<u32>,
        marks: &[bool],
    ) -> Result<RecordBatch> {
        let row_count = build_rows.len();
        let is_prefix = probe_rows.iter().copied().eq(0..row_count as u32);
        let (probe_rows, build_rows) = (UInt32Array::from(probe_rows), Codes::from(build_rows));
        let columns = zip(&layout.columns, layout.schema.fields()).map(
            |(&ColumnIndex { side, index }, field)| match (side, &self.batch) {
                (JoinSide::Left, _) => {
                    self.table.rows.attributes[index].take_rows(&build_rows)?.to_array()
                }
                (JoinSide::None, _) => Ok(Arc::new(BooleanArray::from(marks.to_vec())) as _),
                (_, Some(batch)) if is_prefix && batch.num_rows() == row_count => {
                    Ok(ArrayRef::clone(batch.column(index)))
                }
                (_, Some(batch)) => take(batch.column(index), &probe_rows, None),
                (_, None) => Ok(new_null_array(field.data_type(), row_count)),
            },
        );
        let options = RecordBatchOptions::new().with_row_count(Some(row_count));
        Ok(RecordBatch::try_new_with_options(
            Arc::clone(&layout.schema),
            columns.try_collect()?,
            &options,
        )?)
    }
}

fn mark_rows(is_matched: &mut [bool], rows: &[u32]) {
    if !is_matched.is_empty() {
        rows.iter().for_each(|&row| is_matched[row as usize] = true);
    }
}

/// Returns the rows, numbered from `first_row`, whose element of `is_matched` is of this `kind`.
fn list_rows(is_matched: &[bool], first_row: u32, kind: SingleRows) -> Vec<u32> {
    if kind == SingleRows::Marked {
        return (first_row..).take(is_matched.len()).collect();
    }
    let expected = kind == SingleRows::Matched;
    let (mut rows, mut row_count) = (vec![0; is_matched.len()], 0);
    for (&is_matched, row) in zip(is_matched, first_row..) {
        rows[row_count] = row;
        row_count += usize::from(is_matched == expected);
    }
    rows.truncate(row_count);
    rows
}
