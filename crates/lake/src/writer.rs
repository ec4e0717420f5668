//! Commits to a generated lake while queries read it.

use anyhow::{Result, ensure};
use arrow::compute::concat_batches;
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::commit_log::{CommitRecord, Operation};
use crate::freight::shipments::{self, SHIPMENT_ID_FIELD_ID, ShipmentRange};
use crate::generator::FactTables;
use crate::iceberg::{DataFile, Table, read_data_file};
use crate::lake::Lake;
use crate::spec::{Benchmark, END_MICROS, MICROS_PER_HOUR, NEWEST_DAY, Random};
use crate::{mixed, target_benchmark};

/// Every commit of `shipments` whose sequence number is a multiple of this is an overwrite.
const OVERWRITE_PERIOD: i64 = 5;
/// An overwrite changes one of this many newest partitions.
const OVERWRITTEN_DAYS: u32 = 3;

/// The live writer. A lake must have at most one at a time, and it must be reopened after an
/// error. The sequence of changes depends only on the seed and on the calls made so far.
#[derive(Debug)]
pub struct LakeWriter {
    lake: Lake,
    tables: FactTables,
    /// Only the target benchmark changes these.
    dimensions: Option<Vec<Table>>,
    next_shipment_id: i64,
}

impl LakeWriter {
    /// Continues from the current snapshots of `lake`.
    pub fn open(lake: &Lake) -> Result<Self> {
        let tables = FactTables::open(lake)?;
        let files = tables.shipments.list_files(NEWEST_DAY)?;
        let max_ids =
            files.iter().filter_map(|file| file.get_long_upper_bound(SHIPMENT_ID_FIELD_ID));
        let next_shipment_id = max_ids.fold(lake.spec.shipment_rows as i64, i64::max) + 1;
        Ok(Self { lake: lake.clone(), tables, dimensions: None, next_shipment_id })
    }

    /// Like [`Self::open`], for the target benchmark's changes.
    pub fn open_for_target(lake: &Lake) -> Result<Self> {
        let is_mixed = lake.spec.benchmark == Benchmark::Mixed;
        ensure!(is_mixed, "the target benchmark needs a lake generated with --mixed");
        Ok(Self { dimensions: Some(target_benchmark::open_dimensions(lake)?), ..Self::open(lake)? })
    }

    /// Adds empty snapshots until each table that this writer changes has `snapshot_count`.
    pub fn extend_histories(&mut self, snapshot_count: usize) -> Result<()> {
        let mut tables =
            self.tables.get_tables().into_iter().chain(self.dimensions.iter_mut().flatten());
        tables.try_for_each(|table| table.extend_history(snapshot_count))
    }

    /// Makes the next change of the standard mix: four appends, each of about a tenth of a
    /// mean-sized file, to one overwrite. A mixed lake has its own cycle, which includes compactions.
    pub fn commit_next_change(&mut self) -> Result<Vec<CommitRecord>> {
        if let Some(dimensions) = &mut self.dimensions {
            return target_benchmark::commit_next_change(&self.lake, &mut self.tables, dimensions);
        }
        if self.lake.spec.benchmark == Benchmark::Mixed {
            return mixed::commit_next_change(&self.lake, &mut self.tables);
        }
        if self.tables.shipments.get_next_sequence_number() % OVERWRITE_PERIOD == 0 {
            return Ok(self.overwrite_shipments()?.into_iter().collect());
        }
        let max_row_count = self.lake.spec.get_typical_file_rows() / 5;
        let row_count = self.create_random().random_range(0..=max_row_count);
        self.append_shipments(row_count + 20)
    }

    /// Appends `row_count` shipments, then their tracking events and invoices: three commits.
    /// The rows lie in the lake's last hour, which every dashboard's time range includes.
    pub fn append_shipments(&mut self, row_count: u64) -> Result<Vec<CommitRecord>> {
        ensure!(row_count > 0, "row_count is 0, expected at least 1");
        let ids = self.next_shipment_id..self.next_shipment_id + i64::try_from(row_count)?;
        self.next_shipment_id = ids.end;
        let range = ShipmentRange { ids, created_micros: END_MICROS - MICROS_PER_HOUR..END_MICROS };
        self.tables.append_ranges(&self.lake.spec, &[range])
    }

    /// Updates and deletes rows in one recent file of `shipments` by copy-on-write. Returns
    /// `None` if the chosen partition has no files other than aliases.
    pub fn overwrite_shipments(&mut self) -> Result<Option<CommitRecord>> {
        let random = &mut self.create_random();
        let age_days = random.random_range(0..OVERWRITTEN_DAYS.min(self.lake.spec.days));
        // Only appends write files that are not aliases.
        let day = NEWEST_DAY - if self.lake.spec.aliases.is_some() { 0 } else { age_days as i32 };
        let table = &mut self.tables.shipments;
        let mut files = table.list_files(day)?;
        files.retain(|file| !file.is_alias());
        let Some(file) = files.choose(random).cloned() else {
            return Ok(None);
        };
        let batch = shipments::update_statuses(&read_data_file(&self.lake, &file)?)?;
        let added = table.write_file(Some(day), &batch)?;
        table.commit_snapshot(Operation::Overwrite, added.as_slice(), &[file]).map(Some)
    }

    /// In each fact table, merges the newest partition's files that are below twice the typical size.
    pub fn compact_files(&mut self) -> Result<Vec<CommitRecord>> {
        let compact = match self.lake.spec.benchmark {
            Benchmark::First => compact_table,
            Benchmark::Mixed => mixed::compact_table,
        };
        let tables = self.tables.get_tables().into_iter();
        tables.filter_map(|table| compact(&self.lake, table).transpose()).collect()
    }

    /// Expires all but the newest `retained_count` snapshots (at least one) of each fact table,
    /// and returns the number of data files that were moved to the archive.
    pub fn expire_snapshots(&mut self, retained_count: usize) -> Result<usize> {
        self.tables
            .get_tables()
            .into_iter()
            .map(|table| table.expire_snapshots(retained_count))
            .sum()
    }

    fn create_random(&self) -> Random {
        let sequence_number = self.tables.shipments.get_next_sequence_number();
        self.lake.spec.create_random(&format!("commit {sequence_number}"))
    }
}

fn compact_table(lake: &Lake, table: &mut Table) -> Result<Option<CommitRecord>> {
    let mut files: Vec<DataFile> = table.list_files(NEWEST_DAY)?;
    let max_row_count = match lake.spec.aliases {
        Some(_) => 2 * lake.spec.get_typical_file_rows() as i64,
        None => lake.spec.get_row_group_size() as i64,
    };
    files.retain(|file| file.record_count < max_row_count && !file.is_alias());
    if files.len() < 2 {
        return Ok(None);
    }
    let batches: Vec<_> =
        files.iter().map(|file| read_data_file(lake, file)).collect::<Result<_>>()?;
    let batch = concat_batches(batches[0].schema_ref(), &batches)?;
    let added = table.write_file(Some(NEWEST_DAY), &batch)?;
    table.commit_snapshot(Operation::Replace, added.as_slice(), &files).map(Some)
}
