//! The layout of rows in files, and the first snapshot of each table.

use anyhow::Result;
use rand::RngExt;
use rand_distr::StandardNormal;
use rayon::prelude::*;

use crate::commit_log::{CommitRecord, Operation};
use crate::freight::dimensions::{ForeignKeys, generate_dimensions};
use crate::freight::shipments::ShipmentRange;
use crate::freight::{invoices, irregularities, shipments, tracking_events};
use crate::iceberg::{DataFile, Partitioning, Table};
use crate::lake::Lake;
use crate::mixed;
use crate::spec::{
    Benchmark, END_MICROS, LakeSpec, MICROS_PER_DAY, NEWEST_DAY, Random, convert_to_day,
};

/// Files of `shipments` per file of each derived fact table.
const SHIPMENT_FILES_PER_GROUP: usize = 4;
/// Bounds the memory for the manifest entries of one commit.
const MAX_ALIASES_PER_COMMIT: usize = 100_000;

/// The three fact tables, which are written together so that their keys match.
#[derive(Debug)]
pub(crate) struct FactTables {
    pub(crate) shipments: Table,
    pub(crate) tracking_events: Table,
    pub(crate) invoices: Table,
}

/// Files that have been written and not yet committed.
#[derive(Default)]
struct FactFiles {
    shipments: Vec<DataFile>,
    tracking_events: Vec<DataFile>,
    invoices: Vec<DataFile>,
}

impl FactTables {
    fn create(lake: &Lake) -> Result<Self> {
        let (keys, random) = (ForeignKeys::new(&lake.spec), &mut lake.spec.create_random("schema"));
        Ok(Self {
            shipments: Table::create(
                lake,
                shipments::TABLE_NAME,
                shipments::build_batch(&[]).schema_ref(),
                shipments::PARTITIONING,
            )?,
            tracking_events: Table::create(
                lake,
                tracking_events::TABLE_NAME,
                tracking_events::generate_batch(&[], lake.spec.benchmark, &keys, random)
                    .schema_ref(),
                tracking_events::PARTITIONING,
            )?,
            invoices: Table::create(
                lake,
                invoices::TABLE_NAME,
                invoices::generate_batch(&[], lake.spec.benchmark, random).schema_ref(),
                invoices::PARTITIONING,
            )?,
        })
    }

    pub(crate) fn open(lake: &Lake) -> Result<Self> {
        Ok(Self {
            shipments: Table::open(lake, shipments::TABLE_NAME)?,
            tracking_events: Table::open(lake, tracking_events::TABLE_NAME)?,
            invoices: Table::open(lake, invoices::TABLE_NAME)?,
        })
    }

    pub(crate) fn get_tables(&mut self) -> [&mut Table; 3] {
        [&mut self.shipments, &mut self.tracking_events, &mut self.invoices]
    }

    /// Commits one snapshot to each table, with one file for each of `ranges`.
    pub(crate) fn append_ranges(
        &mut self,
        spec: &LakeSpec,
        ranges: &[ShipmentRange],
    ) -> Result<Vec<CommitRecord>> {
        let files = self.write_groups(spec, ranges.chunks(1).collect())?;
        self.commit_files(&files)
    }

    fn commit_files(&mut self, files: &FactFiles) -> Result<Vec<CommitRecord>> {
        Ok(vec![
            self.shipments.commit_snapshot(Operation::Append, &files.shipments, &[])?,
            self.tracking_events.commit_snapshot(Operation::Append, &files.tracking_events, &[])?,
            self.invoices.commit_snapshot(Operation::Append, &files.invoices, &[])?,
        ])
    }

    /// Writes the files that the lake starts with, in parallel.
    fn write_initial_files(&self, spec: &LakeSpec) -> Result<FactFiles> {
        if spec.benchmark == Benchmark::Mixed {
            return self.write_groups(spec, mixed::plan_files(spec).chunks(1).collect());
        }
        let (history, ranges) = (plan_history_files(spec), plan_shipment_files(spec));
        let days = ranges.chunks(spec.files_per_day as usize);
        let recent_groups = days.flat_map(|day| day.chunks(SHIPMENT_FILES_PER_GROUP));
        self.write_groups(spec, history.chunks(1).chain(recent_groups).collect())
    }

    fn write_groups(&self, spec: &LakeSpec, groups: Vec<&[ShipmentRange]>) -> Result<FactFiles> {
        let groups = groups.par_iter().with_max_len(1).map(|it| self.write_group(spec, it));
        let mut files = FactFiles::default();
        for group in groups.collect::<Result<Vec<_>>>()? {
            files.shipments.extend(group.shipments);
            files.tracking_events.extend(group.tracking_events);
            files.invoices.extend(group.invoices);
        }
        Ok(files)
    }

    /// The ranges must lie in one day.
    fn write_group(&self, spec: &LakeSpec, ranges: &[ShipmentRange]) -> Result<FactFiles> {
        let day = Some(convert_to_day(ranges[0].created_micros.start));
        let keys = ForeignKeys::new(spec);
        let random = &mut spec.create_random(&format!("facts {}", ranges[0].ids.start));
        let (mut rows, mut shipment_files) = (Vec::new(), Vec::new());
        for range in ranges {
            let mut file_rows = shipments::generate_shipments(range, &keys, random);
            if spec.benchmark == Benchmark::Mixed {
                irregularities::reorder_ids(&mut file_rows, spec);
                irregularities::add_outliers(&mut file_rows, random);
            }
            shipment_files
                .extend(self.shipments.write_file(day, &shipments::build_batch(&file_rows))?);
            rows.extend(file_rows);
        }
        let events = tracking_events::generate_batch(&rows, spec.benchmark, &keys, random);
        Ok(FactFiles {
            shipments: shipment_files,
            tracking_events: Vec::from_iter(self.tracking_events.write_file(day, &events)?),
            invoices: Vec::from_iter(
                self.invoices
                    .write_file(day, &invoices::generate_batch(&rows, spec.benchmark, random))?,
            ),
        })
    }
}

pub(crate) fn generate_tables(lake: &Lake) -> Result<()> {
    for (name, batch) in generate_dimensions(&lake.spec) {
        let mut table = Table::create(lake, name, batch.schema_ref(), Partitioning::Unpartitioned)?;
        let file = table.write_file(None, &batch)?;
        table.commit_snapshot(Operation::Append, file.as_slice(), &[])?;
    }
    let mut tables = FactTables::create(lake)?;
    let mut files = tables.write_initial_files(&lake.spec)?;
    if lake.spec.aliases.is_some() {
        for object in std::mem::take(&mut files.shipments) {
            if files.shipments.len() >= MAX_ALIASES_PER_COMMIT {
                tables.shipments.commit_snapshot(Operation::Append, &files.shipments, &[])?;
                files.shipments.clear();
            }
            let count = object.partition.day.and_then(|day| lake.spec.get_alias_count(day));
            files.shipments.extend((0..count.unwrap_or(1)).map(|it| object.create_alias(it)));
        }
    }
    tables.commit_files(&files).map(drop)
}

pub(crate) fn generate_fact_files(lake: &Lake) -> Result<()> {
    FactTables::create(lake)?.write_initial_files(&lake.spec).map(drop)
}

/// Returns one range for each day of the history. Their IDs are negative, and so lower than those
/// of later shipments.
fn plan_history_files(spec: &LakeSpec) -> Vec<ShipmentRange> {
    let row_count = spec.get_typical_file_rows() as i64;
    let first_recent_day = i64::from(NEWEST_DAY) + 1 - i64::from(spec.days);
    let create_range = |offset: i64| {
        let start = (first_recent_day + offset) * MICROS_PER_DAY;
        let ids = offset * row_count..(offset + 1) * row_count;
        ShipmentRange { ids, created_micros: start..start + MICROS_PER_DAY }
    };
    (-i64::from(spec.get_history_days())..0).map(create_range).collect()
}

/// Divides each day into equal time slices, one per file, and the rows unevenly among the files.
/// Every file has at least one row, and the total is exactly `shipment_rows`.
fn plan_shipment_files(spec: &LakeSpec) -> Vec<ShipmentRange> {
    let random = &mut spec.create_random("file sizes");
    let file_count = spec.get_shipment_file_count();
    let weights: Vec<_> = (0..file_count).map(|_| sample_file_weight(random)).collect();
    let total_weight: u128 = weights.iter().sum();
    let distributed_rows = u128::from(spec.shipment_rows - file_count);
    let files_per_day = i64::from(spec.files_per_day);
    let first_day = i64::from(NEWEST_DAY) + 1 - i64::from(spec.days);

    let (mut cumulative_weight, mut next_id) = (0, 1);
    let ranges = weights.iter().zip(0..).map(|(weight, index)| {
        cumulative_weight += weight;
        let last_id = index + 1 + (distributed_rows * cumulative_weight / total_weight) as i64;
        let ids = next_id..last_id + 1;
        next_id = ids.end;
        let day_start = (first_day + index / files_per_day) * MICROS_PER_DAY;
        let slice_micros = MICROS_PER_DAY.min(END_MICROS - day_start) / files_per_day;
        let start = day_start + index % files_per_day * slice_micros;
        ShipmentRange { ids, created_micros: start..start + slice_micros }
    });
    ranges.collect()
}

/// Returns a relative file size: a tenth of the files are tiny and a twentieth are large.
fn sample_file_weight(random: &mut Random) -> u128 {
    let median = match random.random_range(0..20) {
        0..2 => 10.0,
        2 => 6_000.0,
        _ => 1_000.0,
    };
    1 + (median * (0.5 * random.sample::<f64, _>(StandardNormal)).exp()) as u128
}
