//! Finds the hot keys in samples, and divides each into cells.
//!
//! The result has one row for each cell, and those of a key are consecutive and in order. Its
//! columns are the keys, the lower bound of the cell's range, its bucket, and the input of a join
//! whose rows are divided.

use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch, UInt32Array};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, UInt64Type};
use datafusion::common::Result;
use datafusion::execution::TaskContext;
use futures::{StreamExt, stream};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::{KeyEncoder, SortColumn};
use crate::PlanRef;
use crate::hash::assign_buckets;
use crate::operators::BatchStream;
use crate::operators::transform::{Columns, read_all_rows};

/// A key that is sampled less often may be rare, whatever its weight.
const MIN_SAMPLE_COUNT: usize = 8;
/// A key is hot if it has more than this share of the work of a mean bucket. Hashing would put
/// several such keys in one bucket.
const HOT_SHARE: f64 = 0.25;
/// A cell has at most this share.
const CELL_SHARE: f64 = 0.5;

/// Returns the schema of the cells for samples of `keys` and order columns with `fields`.
pub(crate) fn create_cell_schema(fields: impl Iterator<Item = DataType>) -> SchemaRef {
    let fields =
        fields.enumerate().map(|(index, kind)| Field::new(format!("key{index}"), kind, true));
    let numbers = ["bucket", "side"].map(|name| Field::new(name, DataType::UInt32, false));
    Arc::new(Schema::new(fields.chain(numbers).collect_vec()))
}

/// Its inputs are samples, whose columns are the keys, the order columns and the weight.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ChooseCells {
    /// One for each input.
    pub(crate) inputs: Vec<SampledInput>,
    pub(crate) key_count: usize,
    pub(crate) order: Vec<SortColumn>,
    pub(crate) bucket_count: u32,
    /// Whether a key with a NULL matches nothing, and so needs no cells.
    pub(crate) ignores_nulls: bool,
    /// Treats every sampled key as hot.
    pub(crate) is_forced: bool,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SampledInput {
    /// The number of all tasks, divided by that of the sampled tasks.
    pub(crate) scale: f64,
    /// Whether its rows may be divided among cells, while those of the other are copied to all.
    pub(crate) can_divide: bool,
    /// Whether only the existence of a key matters, as in the subquery of `EXISTS`.
    pub(crate) is_deduplicated: bool,
}

#[derive(Clone, Copy)]
struct SampleRow {
    index: u32,
    side: usize,
    weight: f64,
}

/// One key of the samples.
struct Candidate<'a> {
    rows: &'a [SampleRow],
    /// The input to divide, unless the key is too rare to judge.
    side: Option<usize>,
    /// The rows that dividing the key would spread, or the pairs of rows if both inputs have many.
    work: f64,
    /// The rows that deduplication would drop.
    duplicate_count: f64,
}

/// A hot key and the cells that it gets.
struct DividedKey<'a> {
    rows: &'a [SampleRow],
    side: usize,
    cell_count: u32,
    work: f64,
}

impl ChooseCells {
    pub(super) fn execute(
        self,
        samples: Vec<PlanRef>,
        schema: SchemaRef,
        context: Arc<TaskContext>,
    ) -> BatchStream {
        let choose = async move {
            let (mut batches, mut rows) = (Vec::new(), Vec::new());
            for (side, sample) in samples.iter().enumerate() {
                let mut batch = read_all_rows(sample, &context).await?;
                let weights = batch.remove_column(batch.num_columns() - 1);
                for &weight in weights.as_primitive::<UInt64Type>().values() {
                    let weight = weight as f64 * self.inputs[side].scale;
                    rows.push(SampleRow { index: rows.len() as u32, side, weight });
                }
                batches.push(batch);
            }
            let fields = schema.project(&(0..batches[0].num_columns()).collect_vec())?;
            self.choose_cells(&concat_batches(&fields.into(), &batches)?, rows)?.into_batch(&schema)
        };
        stream::once(choose).boxed()
    }

    fn choose_cells(&self, sample: &RecordBatch, mut rows: Vec<SampleRow>) -> Result<Columns> {
        let encode =
            |order: &[_]| KeyEncoder::new(sample.schema_ref(), order)?.encode_batch(sample);
        let keys = encode(&SortColumn::list_ascending(0..self.key_count))?;
        let values = encode(&self.order)?;
        if self.ignores_nulls {
            let columns = &sample.columns()[..self.key_count];
            rows.retain(|row| columns.iter().all(|column| column.is_valid(row.index as usize)));
        }
        let get_key = |row: &SampleRow| keys.row(row.index as usize);
        rows.sort_unstable_by_key(get_key);
        let mut groups =
            rows.chunk_by_mut(|left, right| get_key(left) == get_key(right)).collect_vec();
        // A total order, so that the cells do not depend on the order in which samples arrive.
        let get_rank =
            |row: &SampleRow| (values.row(row.index as usize), row.side, row.weight.to_bits());
        groups.iter_mut().for_each(|rows| rows.sort_unstable_by_key(get_rank));
        let candidates = groups.iter().map(|rows| self.assess_key(rows)).collect_vec();
        let key_columns = &sample.columns()[..self.key_count];
        let hashed_buckets = assign_buckets(key_columns, sample.num_rows(), self.bucket_count, 0);
        let (hot_keys, mut loads) = self.divide_hot_keys(&candidates, &hashed_buckets);

        let (mut bounds, mut buckets, mut sides) = (Vec::new(), Vec::new(), Vec::new());
        // A replica's tag has 16 bits for the index of its key.
        for key in hot_keys.iter().take(u16::MAX.into()) {
            let key_buckets = place_cells(key, &mut loads);
            bounds.extend(select_quantiles(key.rows, key_buckets.len() as u32));
            buckets.extend(key_buckets.into_iter().map(|bucket| bucket as u32));
            sides.resize(bounds.len(), key.side as u32);
        }
        let cells = Columns::take_rows(sample.columns(), bounds)?;
        Ok(cells.append(UInt32Array::from(buckets)).append(UInt32Array::from(sides)))
    }

    /// Returns the hot keys, the largest first, and the work of the other keys in
    /// each bucket. `hashed_buckets` has the bucket of each sampled row.
    fn divide_hot_keys<'a>(
        &self,
        candidates: &[Candidate<'a>],
        hashed_buckets: &[u32],
    ) -> (Vec<DividedKey<'a>>, Vec<f64>) {
        let total_work: f64 = candidates.iter().map(|key| key.work).sum();
        let bucket_work = total_work / f64::from(self.bucket_count);
        let min_cell_count = if self.is_forced { 3 } else { 1 };
        let (mut hot_keys, mut loads) = (Vec::new(), vec![0.0; self.bucket_count as usize]);
        for &Candidate { rows, side, work, duplicate_count } in candidates {
            let is_hot = self.is_forced || work.max(duplicate_count) > HOT_SHARE * bucket_work;
            if let Some(side) = side.filter(|_| is_hot) {
                let cell_count = (work / (CELL_SHARE * bucket_work)).ceil() as u32;
                let cell_count = cell_count.max(min_cell_count).min(self.bucket_count);
                hot_keys.push(DividedKey { rows, side, cell_count, work });
            } else {
                loads[hashed_buckets[rows[0].index as usize] as usize] += work;
            }
        }
        hot_keys.sort_by(|left, right| right.work.total_cmp(&left.work));
        (hot_keys, loads)
    }

    fn assess_key<'a>(&self, rows: &'a [SampleRow]) -> Candidate<'a> {
        let (mut weights, mut counts) = ([0.0; 2], [0; 2]);
        for row in rows {
            weights[row.side] += row.weight;
            counts[row.side] += 1;
        }
        let is_frequent = |side: usize| counts[side] >= MIN_SAMPLE_COUNT;
        let sides = 0..self.inputs.len();
        let deduplicated = sides.clone().find(|&side| self.inputs[side].is_deduplicated);
        let heaviest = (sides.filter(|&side| self.inputs[side].can_divide))
            .max_by(|&left, &right| weights[left].total_cmp(&weights[right]));
        let work = match heaviest {
            _ if is_frequent(0) && is_frequent(1) && deduplicated.is_none() => {
                weights[0] * weights[1]
            }
            Some(side) => weights[side],
            None => 0.0,
        };
        let deduplicated = deduplicated.filter(|&side| is_frequent(side));
        // An outer join relies on a divided key to exist in the input that is divided.
        let is_known = |&side: &usize| is_frequent(side) || (self.is_forced && counts[side] > 0);
        Candidate {
            rows,
            side: heaviest.filter(|side| is_known(side) || deduplicated.is_some()),
            work,
            duplicate_count: deduplicated.map_or(0.0, |side| weights[side]),
        }
    }
}

/// Adds each cell of `key` to the bucket with the least of `loads` in its own range of buckets, and
/// returns those buckets. The cells are thus apart, as a percentile requires, and in order, as a
/// sort does. A batch of adjacent buckets, or a later sample of the first few, gets its share.
fn place_cells(key: &DividedKey, loads: &mut [f64]) -> Vec<usize> {
    let cell_count = key.cell_count as usize;
    let choose_bucket = |cell: usize| {
        let [start, end] = [cell, cell + 1].map(|cell| cell * loads.len() / cell_count);
        (start..end).min_by(|&left, &right| loads[left].total_cmp(&loads[right]))
    };
    let mut buckets = (0..cell_count).filter_map(choose_bucket).collect_vec();
    // A range may have only one bucket. If that is full already, the other cells take its share.
    let least_load = buckets.iter().map(|&bucket| loads[bucket]).fold(f64::INFINITY, f64::min);
    buckets.retain(|&bucket| loads[bucket] <= least_load + key.work / cell_count as f64);
    buckets.iter().for_each(|&bucket| loads[bucket] += key.work / buckets.len() as f64);
    buckets
}

/// Returns the first row of each of `count` ranges of equal weight.
fn select_quantiles(rows: &[SampleRow], count: u32) -> impl Iterator<Item = u32> {
    let add_weight = |sum: &mut f64, row: &SampleRow| {
        *sum += row.weight;
        Some(*sum)
    };
    let ends = rows.iter().scan(0.0, add_weight).collect_vec();
    (0..count).map(move |cell| {
        let start = ends[ends.len() - 1] * f64::from(cell) / f64::from(count);
        rows[ends.partition_point(|&end| end <= start).min(rows.len() - 1)].index
    })
}
