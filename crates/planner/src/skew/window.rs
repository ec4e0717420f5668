//! Divides a hot window partition into ranges that different tasks evaluate.
//!
//! Each cell is a window partition of its own, and receives what it needs of the other cells as
//! *boundary rows*. These are copies of the nearest rows, which `lag`, `lead` and short frames read.
//! One of them also carries the partial aggregates of all rows that are further away. Every
//! producer sends its own nearest rows, which together include the nearest of all, so no stage is
//! added. After the window, the carried values are merged in and the boundary rows are dropped.

use arrow::array::{Array, ArrayRef, AsArray, BinaryArray, RecordBatch, UInt32Array};
use arrow::compute::{concat, concat_batches, filter, is_null, take, take_record_batch};
use arrow::datatypes::{Schema, UInt32Type};
use datafusion::common::Result;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::carry::Carry;
use super::router::{Peers, Router, Routes};
use super::{KeyEncoder, SortColumn};
use crate::operators::compact_batch;
use crate::operators::transform::{Columns, Transform};

/// The hot rows that are buffered before all but the nearest are merged into partial aggregates.
const MAX_BUFFERED_ROW_COUNT: usize = 32 << 10;
const MAX_BUFFERED_BYTES: usize = 8 << 20;

/// Appends the cell + 1 (zero for a key that is not hot), the carried values (NULL unless it is a
/// boundary row), and the bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RouteWindow {
    /// The order of the rows in a cell. Rows that tie in it are equal to all of the functions.
    pub(crate) sort: Vec<SortColumn>,
    pub(crate) preceding_count: usize,
    pub(crate) following_count: usize,
    /// They cover the preceding cells, and without an order the following cells too.
    pub(crate) carries: Vec<Carry>,
}

pub(super) struct WindowRouter {
    router: Router,
    directions: Vec<Direction>,
}

/// What the cells pass on to the following cells, or to the preceding ones.
struct Direction {
    is_forward: bool,
    row_count: usize,
    carries: Vec<Carry>,
    sort_encoder: KeyEncoder,
    carry_encoder: KeyEncoder,
    /// Rows that are in no partial aggregate, and the cell of each.
    batches: Vec<RecordBatch>,
    cells: Vec<usize>,
    retained_count: usize,
    /// The memory that `batches` hold, and that they held after the last merge.
    buffered_bytes: usize,
    retained_bytes: usize,
    /// For each cell, one value for each carry, or none.
    partials: Vec<Vec<ArrayRef>>,
}

impl RouteWindow {
    pub(super) fn start(self, router: Router, schema: &Schema) -> Result<WindowRouter> {
        let backward_carries = if router.layout.order.is_empty() { &self.carries[..] } else { &[] };
        let mut directions = Vec::new();
        for (is_forward, row_count, carries) in [
            (true, self.preceding_count, &self.carries[..]),
            (false, self.following_count, backward_carries),
        ] {
            if row_count > 0 || !carries.is_empty() {
                directions.push(Direction {
                    is_forward,
                    row_count: row_count.max(1),
                    carries: carries.to_vec(),
                    sort_encoder: KeyEncoder::new(schema, &self.sort)?,
                    carry_encoder: create_carry_encoder(schema, carries)?,
                    batches: Vec::new(),
                    cells: Vec::new(),
                    retained_count: 0,
                    buffered_bytes: 0,
                    retained_bytes: 0,
                    partials: vec![Vec::new(); router.cell_buckets.len()],
                });
            }
        }
        Ok(WindowRouter { router, directions })
    }
}

impl Transform for WindowRouter {
    fn push_batch(&mut self, batch: RecordBatch) -> Result<Option<Columns>> {
        let Routes { buckets, hot_rows } = self.router.route_batch(&batch, Peers::ShareCell)?;
        let mut cells = vec![0; batch.num_rows()];
        if !hot_rows.is_empty() {
            hot_rows.iter().for_each(|hot| cells[hot.row as usize] = hot.cell as u32 + 1);
            let rows =
                Columns::take_rows(batch.columns(), hot_rows.iter().map(|hot| hot.row).collect())?
                    .into_batch(batch.schema_ref())?;
            for direction in &mut self.directions {
                direction.batches.push(rows.clone());
                direction.cells.extend(hot_rows.iter().map(|hot| hot.cell));
                direction.buffered_bytes += rows.get_array_memory_size();
                if direction.cells.len() > 2 * direction.retained_count + MAX_BUFFERED_ROW_COUNT
                    || direction.buffered_bytes > 2 * direction.retained_bytes + MAX_BUFFERED_BYTES
                {
                    direction.retain_nearest_rows()?;
                }
            }
        }
        let rows = Columns::new(self.router.layout.get_kept_columns(&batch), batch.num_rows());
        let carried = BinaryArray::new_null(batch.num_rows());
        Ok(Some(
            rows.append(UInt32Array::from(cells))
                .append(carried)
                .append(UInt32Array::from(buckets)),
        ))
    }

    fn finish(&mut self) -> Result<Option<Columns>> {
        let mut boundary = BoundaryRows::default();
        let mut batches = Vec::new();
        for direction in self.directions.iter_mut().filter(|direction| !direction.cells.is_empty())
        {
            direction.retain_nearest_rows()?;
            let first_row = batches.iter().map(RecordBatch::num_rows).sum();
            for key in &self.router.hot_keys {
                direction.list_boundary_rows(
                    key.cells.clone().collect(),
                    first_row,
                    &mut boundary,
                )?;
            }
            batches.append(&mut direction.batches);
        }
        let Some(first) = batches.first() else { return Ok(None) };
        let retained = concat_batches(first.schema_ref(), &batches)?;
        let rows =
            Columns::take_rows(&self.router.layout.get_kept_columns(&retained), boundary.rows)?;
        let cells = boundary.cells.iter();
        Ok(Some(
            rows.append(cells.clone().map(|&cell| cell as u32 + 1).collect::<UInt32Array>())
                .append(BinaryArray::from_iter_values(boundary.carried))
                .append(cells.map(|&cell| self.router.cell_buckets[cell]).collect::<UInt32Array>()),
        ))
    }
}

#[derive(Default)]
struct BoundaryRows {
    rows: Vec<u32>,
    /// The cell that receives each row.
    cells: Vec<usize>,
    /// Empty if the row carries nothing.
    carried: Vec<Vec<u8>>,
}

impl Direction {
    /// Leaves one batch with the last `row_count` rows of each cell in this direction, ordered by
    /// cell and then in this direction.
    fn retain_nearest_rows(&mut self) -> Result<()> {
        let batch = concat_batches(self.batches[0].schema_ref(), &self.batches)?;
        let values = self.sort_encoder.encode_batch(&batch)?;
        let is_forward = self.is_forward;
        let compare = |&left: &u32, &right: &u32| {
            let ordering = values.row(left as usize).cmp(&values.row(right as usize));
            if is_forward { ordering } else { ordering.reverse() }
        };
        let mut rows_by_cell = vec![Vec::new(); self.partials.len()];
        self.cells.drain(..).zip(0..).for_each(|(cell, row)| rows_by_cell[cell].push(row));
        let mut retained = Vec::new();
        for (cell, mut rows) in rows_by_cell.into_iter().enumerate() {
            let distant_count = rows.len().saturating_sub(self.row_count);
            if distant_count > 0 {
                rows.select_nth_unstable_by(distant_count, compare);
                let distant =
                    read_contributions(&self.carries, &batch, rows.drain(..distant_count))?;
                merge_partials(&self.carries, &mut self.partials[cell], &distant)?;
            }
            rows.sort_unstable_by(compare);
            retained.extend(rows);
            self.cells.resize(retained.len(), cell);
        }
        self.retained_count = retained.len();
        // String views would otherwise carry the buffers of all earlier batches along.
        let retained = compact_batch(&take_record_batch(&batch, &UInt32Array::from(retained))?)?;
        self.retained_bytes = retained.get_array_memory_size();
        (self.batches, self.buffered_bytes) = (vec![retained], self.retained_bytes);
        Ok(())
    }

    /// Adds what each of one key's `cells` receives. The retained rows start at `first_row`.
    fn list_boundary_rows(
        &self,
        mut cells: Vec<usize>,
        first_row: usize,
        boundary: &mut BoundaryRows,
    ) -> Result<()> {
        if !self.is_forward {
            cells.reverse();
        }
        let (mut nearest, mut partial) = (Vec::new(), Vec::new());
        for (source, target) in cells.into_iter().tuple_windows() {
            let [start, end] =
                [source, source + 1].map(|bound| self.cells.partition_point(|&cell| cell < bound));
            nearest.extend(start as u32..end as u32);
            if nearest.is_empty() {
                continue;
            }
            let distant = nearest.drain(..nearest.len().saturating_sub(self.row_count));
            let distant = read_contributions(&self.carries, &self.batches[0], distant)?;
            merge_partials(&self.carries, &mut partial, &distant)?;
            merge_partials(&self.carries, &mut partial, &self.partials[source])?;
            boundary
                .carried
                .push(self.carry_encoder.encode_columns(&partial, 1)?.row(0).data().to_vec());
            boundary.rows.extend(nearest.iter().map(|row| first_row as u32 + row));
            boundary.cells.resize(boundary.rows.len(), target);
            boundary.carried.resize(boundary.rows.len(), Vec::new());
        }
        Ok(())
    }
}

fn create_carry_encoder(schema: &Schema, carries: &[Carry]) -> Result<KeyEncoder> {
    KeyEncoder::new(schema, &SortColumn::list_ascending(carries.iter().map(|carry| carry.column)))
}

fn read_contributions(
    carries: &[Carry],
    batch: &RecordBatch,
    rows: impl Iterator<Item = u32>,
) -> Result<Vec<ArrayRef>> {
    let rows: UInt32Array = rows.collect();
    carries.iter().map(|carry| Ok(take(batch.column(carry.column), &rows, None)?)).collect()
}

/// Merges `values` into `partial`. Each has one array for each carry, or none.
fn merge_partials(
    carries: &[Carry],
    partial: &mut Vec<ArrayRef>,
    values: &[ArrayRef],
) -> Result<()> {
    if !values.is_empty() {
        let merge_carry = |(index, carry): (usize, &Carry)| {
            let parts = partial.get(index).into_iter().chain([&values[index]]);
            carry.merge.reduce_values(&parts.map(AsRef::as_ref).collect_vec())
        };
        *partial = carries.iter().enumerate().map(merge_carry).try_collect()?;
    }
    Ok(())
}

/// Its input is sorted by cell, with the boundary rows that carry values before the cell's own. It
/// drops the two columns that [`RouteWindow`] appended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FinishWindow {
    pub(crate) cell_column: usize,
    pub(crate) carries: Vec<Carry>,
}

pub(super) struct WindowFinisher {
    finish: FinishWindow,
    carry_encoder: KeyEncoder,
    cell: u32,
    /// What the boundary rows of `cell` have carried so far.
    partial: Vec<ArrayRef>,
}

impl FinishWindow {
    pub(super) fn start(self, schema: &Schema) -> Result<WindowFinisher> {
        let carry_encoder = create_carry_encoder(schema, &self.carries)?;
        Ok(WindowFinisher { finish: self, carry_encoder, cell: 0, partial: Vec::new() })
    }
}

impl WindowFinisher {
    /// Returns the columns of the carries, corrected by the carried values.
    fn apply_carries(
        &mut self,
        batch: &RecordBatch,
        cells: &[u32],
        carried: &BinaryArray,
    ) -> Result<Vec<ArrayRef>> {
        let (carries, converter) = (&self.finish.carries, &self.carry_encoder.converter);
        let mut parts = vec![Vec::new(); carries.len()];
        let mut start = 0;
        for run in cells.chunk_by(|left, right| left == right) {
            if std::mem::replace(&mut self.cell, run[0]) != run[0] {
                self.partial.clear();
            }
            let (encoded, parser) = (carried.slice(start, run.len()), converter.parser());
            let encoded = encoded.iter().flatten().filter(|bytes| !bytes.is_empty());
            let values = converter.convert_rows(encoded.map(|bytes| parser.parse(bytes)))?;
            merge_partials(carries, &mut self.partial, &values)?;
            for ((carry, value), parts) in carries.iter().zip(&self.partial).zip(&mut parts) {
                parts.push(
                    carry
                        .merge
                        .apply_value(&batch.column(carry.column).slice(start, run.len()), value)?,
                );
            }
            start += run.len();
        }
        parts
            .iter()
            .map(|parts| Ok(concat(&parts.iter().map(AsRef::as_ref).collect_vec())?))
            .collect()
    }
}

impl Transform for WindowFinisher {
    fn push_batch(&mut self, batch: RecordBatch) -> Result<Option<Columns>> {
        let cell_column = self.finish.cell_column;
        let cells = batch.column(cell_column).as_primitive::<UInt32Type>().values();
        let carried = batch.column(cell_column + 1).as_binary::<i32>();
        let mut columns = batch.columns().to_vec();
        if cells[cells.len() - 1] > 0 && !self.finish.carries.is_empty() {
            let corrected = self.apply_carries(&batch, cells, carried)?;
            for (carry, values) in self.finish.carries.iter().zip(corrected) {
                columns[carry.column] = values;
            }
        }
        columns.drain(cell_column..cell_column + 2);
        if carried.null_count() < carried.len() {
            let is_own = is_null(carried)?;
            columns = columns.iter().map(|column| filter(column, &is_own)).try_collect()?;
        }
        Ok(Some(Columns::new(columns, carried.null_count())))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::StringViewArray;

    use super::*;

    #[test]
    fn retained_rows_do_not_keep_the_strings_of_the_others() {
        let texts = StringViewArray::from_iter_values((0..10_000).map(|it| format!("{it:100}")));
        let batch = RecordBatch::try_from_iter([("text", Arc::new(texts) as ArrayRef)]).unwrap();
        let (schema, sort) = (batch.schema(), SortColumn::list_ascending(0..1));
        let mut direction = Direction {
            is_forward: true,
            row_count: 1,
            carries: Vec::new(),
            sort_encoder: KeyEncoder::new(&schema, &sort).unwrap(),
            carry_encoder: create_carry_encoder(&schema, &[]).unwrap(),
            batches: vec![batch.clone()],
            cells: vec![0; batch.num_rows()],
            retained_count: 0,
            buffered_bytes: 0,
            retained_bytes: 0,
            partials: vec![Vec::new()],
        };

        direction.retain_nearest_rows().unwrap();

        assert_eq!(direction.batches, [batch.slice(9_999, 1)]);
        assert!(direction.batches[0].get_array_memory_size() < 1_000);
    }
}
