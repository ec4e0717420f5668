//! Upserts, dimension commits and compactions of whole partitions, on top of the mixed lake's
//! changes. Periods count changes, of which a run makes one every 3 s.

use std::collections::HashSet;

use anyhow::Result;
use arrow::array::{AsArray, BooleanArray, RecordBatch, UInt32Array};
use arrow::compute::{concat_batches, filter_record_batch, take, take_record_batch};
use arrow::datatypes::Int64Type;
use rand::RngExt;
use rand::seq::{IndexedRandom, index};

use crate::commit_log::{CommitRecord, Operation};
use crate::freight::{invoices, shipments};
use crate::generator::FactTables;
use crate::iceberg::{Table, get_field_id, read_data_file, read_rows};
use crate::lake::Lake;
use crate::mixed;
use crate::spec::{NEWEST_DAY, Random};

const KEY_COLUMN: &str = "shipment_id";
/// The newest partitions, which get the upserts and are compacted.
const HOT_DAY_COUNT: i64 = 2;
const APPENDED_ROWS_PER_UPSERT: usize = 4;
/// The rows of an upsert come from one range of this many rows in each of a few files.
const UPSERT_RANGE_ROWS: usize = 8192;
const UPSERT_FILE_COUNT: usize = 4;
const DIMENSION_PERIOD: i64 = 20;
const COMPACTION_PERIOD: i64 = 60;
const UPDATED_DIMENSION_SHARE: f64 = 0.01;
/// Each dimension table, and the column that its commits change.
const DIMENSION_COLUMNS: [(&str, &str); 3] =
    [("shippers", "tier"), ("carriers", "home_region"), ("locations", "region")];

pub(crate) fn open_dimensions(lake: &Lake) -> Result<Vec<Table>> {
    DIMENSION_COLUMNS.iter().map(|(name, _)| Table::open(lake, name)).collect()
}

/// `dimensions` is the result of [`open_dimensions`].
pub(crate) fn commit_next_change(
    lake: &Lake,
    facts: &mut FactTables,
    dimensions: &mut [Table],
) -> Result<Vec<CommitRecord>> {
    let change_number = mixed::get_next_change_number(lake)?;
    let random = &mut lake.spec.create_random(&format!("target change {change_number}"));
    let mut commits = mixed::commit_next_change(lake, facts)?;

    let day = NEWEST_DAY - (change_number % HOT_DAY_COUNT) as i32;
    if let Some(rows) = sample_rows(lake, &facts.shipments, day, random)? {
        let updated_rows = shipments::update_statuses(&rows)?;
        commits.push(facts.shipments.upsert_rows(day, &project_key(&rows)?, &updated_rows)?);
    }
    if let Some(rows) = sample_rows(lake, &facts.invoices, day, random)? {
        let updated_rows = invoices::record_payments(&rows)?;
        commits.push(facts.invoices.upsert_rows(day, &project_key(&rows)?, &updated_rows)?);
    }

    if change_number % DIMENSION_PERIOD == DIMENSION_PERIOD / 2 {
        for (table, (_, column)) in dimensions.iter_mut().zip(DIMENSION_COLUMNS) {
            commits.push(update_dimension(lake, table, column, random)?);
        }
    }

    // Consecutive changes compact one partition each, so that appends continue in between.
    let job_index = (change_number + COMPACTION_PERIOD / 2) % COMPACTION_PERIOD;
    if let Some(table) = facts.get_tables().get_mut((job_index / HOT_DAY_COUNT) as usize) {
        commits.extend(compact_partition(lake, table, day)?);
    }
    Ok(commits)
}

fn project_key(rows: &RecordBatch) -> Result<RecordBatch> {
    Ok(rows.project(&[rows.schema_ref().index_of(KEY_COLUMN)?])?)
}

/// Samples rows of the partition `day` with distinct keys. Some may have been deleted, which makes
/// their upsert an insert.
fn sample_rows(
    lake: &Lake,
    table: &Table,
    day: i32,
    random: &mut Random,
) -> Result<Option<RecordBatch>> {
    let files = table.list_files(day)?;
    let rows_per_file = (mixed::count_appended_rows(&lake.spec) as usize)
        .div_ceil(APPENDED_ROWS_PER_UPSERT * UPSERT_FILE_COUNT);
    let mut batches = Vec::new();
    for _ in 0..UPSERT_FILE_COUNT {
        let Ok(file) = files.choose_weighted(random, |file| file.record_count) else {
            return Ok(None);
        };
        let row_count = UPSERT_RANGE_ROWS.min(file.record_count as usize);
        let offset = random.random_range(0..=file.record_count as usize - row_count);
        let indexes = index::sample(random, row_count, rows_per_file.min(row_count));
        let indexes = UInt32Array::from_iter_values(indexes.iter().map(|index| index as u32));
        let rows = read_rows(lake, file, offset..offset + row_count)?;
        batches.push(take_record_batch(&rows, &indexes)?);
    }
    let rows = concat_batches(batches[0].schema_ref(), &batches)?;
    let mut seen_keys = HashSet::new();
    let keys = rows[KEY_COLUMN].as_primitive::<Int64Type>();
    let is_first = BooleanArray::from_unary(keys, |key| seen_keys.insert(key));
    Ok(Some(filter_record_batch(&rows, &is_first)?))
}

/// Rewrites the table's only file, and gives some rows another row's value of `column`.
fn update_dimension(
    lake: &Lake,
    table: &mut Table,
    column: &str,
    random: &mut Random,
) -> Result<CommitRecord> {
    let files = table.list_files(None)?;
    let batch = read_data_file(lake, &files[0])?;
    let row_count = batch.num_rows() as u32;
    let sources = (0..row_count).map(|index| match random.random_bool(UPDATED_DIMENSION_SHARE) {
        true => random.random_range(0..row_count),
        false => index,
    });
    let mut columns = batch.columns().to_vec();
    columns[batch.schema_ref().index_of(column)?] =
        take(&batch[column], &UInt32Array::from_iter_values(sources), None)?;
    let added = table.write_file(None, &RecordBatch::try_new(batch.schema(), columns)?)?;
    table.commit_snapshot(Operation::Overwrite, added.as_slice(), &files)
}

/// Replaces all files of the partition `day` with one, in which they follow each other by time.
fn compact_partition(lake: &Lake, table: &mut Table, day: i32) -> Result<Option<CommitRecord>> {
    let mut files = table.list_files(day)?;
    let Some(smallest_file) = files.iter().min_by_key(|file| file.file_size_in_bytes) else {
        return Ok(None);
    };
    // Invoices have no timestamp, but in every table a file's largest key grows with time.
    let schema = read_rows(lake, smallest_file, 0..0)?.schema();
    let key_field_id = get_field_id(schema.field_with_name(KEY_COLUMN)?)?;
    files.sort_by_key(|file| file.get_long_upper_bound(key_field_id));
    table.merge_files(day, &files).map(Some)
}
