//! The layout of rows in files, and the first snapshot of each table.

use anyhow::Result;
use rand::RngExt;
use rand_distr::StandardNormal;
use rayon::prelude::*;

use crate::commit_log::{CommitRecord, Operation};
use crate::freight::dimensions::{ForeignKeys, generate_dimensions};
use crate::freight::shipments::ShipmentRange;
use crate::freight::{invoices, shipments, tracking_events};
use crate::iceberg::{DataFile, Partitioning, Table};
use crate::lake::Lake;
use crate::spec::{END_MICROS, LakeSpec, MICROS_PER_DAY, NEWEST_DAY, Random, convert_to_day};

/// Files of `shipments` per file of each derived fact table.
const SHIPMENT_FILES_PER_GROUP: usize = 4;

/// The three fact tables, which are written together so that their keys match.
#[derive(Debug)]
pub(crate) struct FactTables {
    pub(crate) shipments: Table,
    pub(crate) tracking_events: Table,
    pub(crate) invoices: Table,
}

/// The files written for one group of shipment ranges.
struct FileGroup {
    shipments: Vec<DataFile>,
    tracking_events: Option<DataFile>,
    invoices: Option<DataFile>,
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
                tracking_events::generate_batch(&[], &keys, random).schema_ref(),
                tracking_events::PARTITIONING,
            )?,
            invoices: Table::create(
                lake,
                invoices::TABLE_NAME,
                invoices::generate_batch(&[], random).schema_ref(),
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

    /// Generates `groups` in parallel and commits one snapshot to each table. The ranges of one
    /// group must lie in one day.
    pub(crate) fn append_groups(
        &mut self,
        spec: &LakeSpec,
        groups: &[&[ShipmentRange]],
    ) -> Result<Vec<CommitRecord>> {
        let groups = groups.par_iter().map(|ranges| self.write_group(spec, ranges));
        let (mut shipments, mut events, mut invoices) = (Vec::new(), Vec::new(), Vec::new());
        for group in groups.collect::<Result<Vec<_>>>()? {
            shipments.extend(group.shipments);
            events.extend(group.tracking_events);
            invoices.extend(group.invoices);
        }
        Ok(vec![
            self.shipments.commit_snapshot(Operation::Append, &shipments, &[])?,
            self.tracking_events.commit_snapshot(Operation::Append, &events, &[])?,
            self.invoices.commit_snapshot(Operation::Append, &invoices, &[])?,
        ])
    }

    fn write_group(&self, spec: &LakeSpec, ranges: &[ShipmentRange]) -> Result<FileGroup> {
        let day = Some(convert_to_day(ranges[0].created_micros.start));
        let keys = ForeignKeys::new(spec);
        let random = &mut spec.create_random(&format!("facts {}", ranges[0].ids.start));
        let (mut rows, mut shipment_files) = (Vec::new(), Vec::new());
        for range in ranges {
            let file_rows = shipments::generate_shipments(range, &keys, random);
            shipment_files
                .extend(self.shipments.write_file(day, &shipments::build_batch(&file_rows))?);
            rows.extend(file_rows);
        }
        let events = tracking_events::generate_batch(&rows, &keys, random);
        Ok(FileGroup {
            shipments: shipment_files,
            tracking_events: self.tracking_events.write_file(day, &events)?,
            invoices: self.invoices.write_file(day, &invoices::generate_batch(&rows, random))?,
        })
    }
}

pub(crate) fn generate_tables(lake: &Lake) -> Result<()> {
    for (name, batch) in generate_dimensions(&lake.spec) {
        let mut table = Table::create(lake, name, batch.schema_ref(), Partitioning::Unpartitioned)?;
        let file = table.write_file(None, &batch)?;
        table.commit_snapshot(Operation::Append, file.as_slice(), &[])?;
    }
    let ranges = plan_shipment_files(&lake.spec);
    let days = ranges.chunks(lake.spec.files_per_day as usize);
    let groups: Vec<_> = days.flat_map(|day| day.chunks(SHIPMENT_FILES_PER_GROUP)).collect();
    FactTables::create(lake)?.append_groups(&lake.spec, &groups)?;
    Ok(())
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
