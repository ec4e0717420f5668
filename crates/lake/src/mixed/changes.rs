//! The live changes to a mixed lake. Each is an append, and some add late rows, row-level deletes or
//! a compaction. They depend only on the lake's seed and on the number of earlier changes.

use anyhow::Result;
use arrow::array::Int64Array;
use arrow::compute::take_record_batch;
use rand::RngExt;
use rand::seq::{IndexedRandom, index};

use crate::commit_log::{CommitRecord, Operation};
use crate::freight::shipments::{self, ShipmentRange};
use crate::generator::FactTables;
use crate::iceberg::{DataFile, Table, read_data_file};
use crate::lake::Lake;
use crate::spec::{END_MICROS, LakeSpec, MICROS_PER_DAY, MICROS_PER_HOUR, NEWEST_DAY, Random};

const LATE_ROWS_PERIOD: i64 = 3;
const DELETE_PERIOD: i64 = 5;
const COMPACTION_PERIOD: i64 = 20;
/// An append has as many shipments as the generated lake has in this time.
const APPEND_MICROS: i64 = MICROS_PER_HOUR / 60;
const MIN_APPENDED_ROWS: i64 = 20;
/// Late rows and deletes reach partitions up to this age.
const MAX_CHANGED_AGE_DAYS: u32 = 7;
const MAX_DELETED_ROWS: usize = 500;
const MAX_COMPACTED_FILES: usize = 24;

pub(crate) fn get_next_change_number(lake: &Lake) -> Result<i64> {
    let is_append = |commit: &CommitRecord| {
        commit.operation == Operation::Append && commit.table.ends_with(shipments::TABLE_NAME)
    };
    Ok(lake.read_commit_log()?.into_iter().filter(is_append).count() as i64)
}

pub(crate) fn commit_next_change(
    lake: &Lake,
    tables: &mut FactTables,
) -> Result<Vec<CommitRecord>> {
    let change_number = get_next_change_number(lake)?;
    let spec = &lake.spec;
    let random = &mut spec.create_random(&format!("change {change_number}"));

    let mut commits = tables.append_ranges(spec, &plan_append(spec, change_number, random))?;
    if change_number % DELETE_PERIOD == 0 {
        let is_newest = change_number % (2 * DELETE_PERIOD) == 0;
        let day = if is_newest { NEWEST_DAY } else { sample_older_day(spec, random) };
        commits.extend(delete_rows(lake, tables, day, random)?);
    }
    if change_number % COMPACTION_PERIOD == 0 {
        for table in tables.get_tables() {
            commits.extend(compact_table(lake, table)?);
        }
    }
    Ok(commits)
}

/// Merges the smallest files of the newest partition, whatever their time ranges, as bin packing
/// does. A file with a quarter of the partition's rows is left alone.
pub(crate) fn compact_table(_: &Lake, table: &mut Table) -> Result<Option<CommitRecord>> {
    let mut files = table.list_files(NEWEST_DAY)?;
    let row_count: i64 = files.iter().map(|file| file.record_count).sum();
    files.retain(|file| file.record_count < row_count / 4);
    files.sort_by_key(|file| file.record_count);
    files.truncate(MAX_COMPACTED_FILES);
    (files.len() > 1).then(|| table.merge_files(NEWEST_DAY, &files)).transpose()
}

/// Returns the number of shipments that each change appends.
pub(crate) fn count_appended_rows(spec: &LakeSpec) -> i64 {
    let rows_per_day = (spec.shipment_rows / u64::from(spec.days)) as i64;
    MIN_APPENDED_ROWS.max(rows_per_day / (MICROS_PER_DAY / APPEND_MICROS))
}

fn plan_append(spec: &LakeSpec, change_number: i64, random: &mut Random) -> Vec<ShipmentRange> {
    let row_count = count_appended_rows(spec);
    let first_id = spec.shipment_rows as i64 + 1 + (change_number - 1) * row_count;
    let mut current = ShipmentRange {
        ids: first_id..first_id + row_count,
        created_micros: END_MICROS - APPEND_MICROS..END_MICROS,
    };
    if change_number % LATE_ROWS_PERIOD != 0 {
        return vec![current];
    }
    current.ids.start += row_count / 4;
    let day_start = i64::from(sample_older_day(spec, random)) * MICROS_PER_DAY;
    let created_micros = day_start..day_start + MICROS_PER_DAY;
    vec![ShipmentRange { ids: first_id..current.ids.start, created_micros }, current]
}

fn sample_older_day(spec: &LakeSpec, random: &mut Random) -> i32 {
    NEWEST_DAY - random.random_range(1..=(spec.days - 1).clamp(1, MAX_CHANGED_AGE_DAYS)) as i32
}

/// Deletes shipments and events by position, as Spark does, and invoices by key, as Flink does.
fn delete_rows(
    lake: &Lake,
    tables: &mut FactTables,
    day: i32,
    random: &mut Random,
) -> Result<Vec<CommitRecord>> {
    let mut commits = Vec::new();
    for table in [&mut tables.shipments, &mut tables.tracking_events] {
        if let Some(file) = table.list_files(day)?.choose(random) {
            commits.push(table.delete_positions(file, sample_positions(file, random))?);
        }
    }
    if let Some(file) = tables.invoices.list_files(day)?.choose(random) {
        let rows =
            take_record_batch(&read_data_file(lake, file)?, &sample_positions(file, random))?;
        let keys = rows.project(&[rows.schema_ref().index_of("shipment_id")?])?;
        commits.push(tables.invoices.delete_keys(day, &keys)?);
    }
    Ok(commits)
}

/// Samples 1% of the rows of `file`, up to [`MAX_DELETED_ROWS`], in ascending order.
fn sample_positions(file: &DataFile, random: &mut Random) -> Int64Array {
    let row_count = file.record_count as usize;
    let deleted_count = row_count.div_ceil(100).min(MAX_DELETED_ROWS);
    let mut positions = index::sample(random, row_count, deleted_count).into_vec();
    positions.sort_unstable();
    positions.into_iter().map(|position| position as i64).collect()
}
