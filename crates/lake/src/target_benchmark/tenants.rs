//! The portal's customers, and shipments of each that a lookup can find.

use std::collections::HashMap;

use anyhow::{Context, Result, ensure};
use arrow::array::AsArray;
use arrow::datatypes::{Int32Type, Int64Type};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use rand::RngExt;
use rand_distr::Zipf;
use rayon::prelude::*;

use crate::freight::dimensions::ForeignKeys;
use crate::freight::invoices;
use crate::lake::Lake;
use crate::spec::Random;

const TENANT_COUNT: usize = 20_000;

pub(super) struct Tenant {
    pub(super) shipper_id: i32,
    /// The invoiced shipments of the generated lake.
    pub(super) shipment_ids: Vec<i64>,
}

/// The largest shippers, in descending order of size.
pub(super) struct Tenants(Vec<Tenant>);

impl Tenants {
    /// Reads two columns of the first snapshot of `invoices`, on all cores.
    pub(super) fn read(lake: &Lake) -> Result<Self> {
        let keys = ForeignKeys::new(&lake.spec);
        let shipper_ids = (1..=TENANT_COUNT as i32).map(|rank| keys.get_shipper_by_rank(rank));
        let tenant_indexes: HashMap<i32, usize> = shipper_ids.clone().zip(0..).collect();
        let commits = lake.read_commit_log()?;
        let commit = commits.iter().find(|commit| commit.table.ends_with(invoices::TABLE_NAME));
        let paths = commit.context("the commit log has no invoices")?.added_files.par_iter();
        let files = paths.map(|path| read_shipment_ids(lake, path, &tenant_indexes));
        let files = files.collect::<Result<Vec<_>>>()?;

        let tenants = shipper_ids.enumerate().map(|(index, shipper_id)| Tenant {
            shipper_id,
            shipment_ids: files.iter().flat_map(|file| &file[index]).copied().collect(),
        });
        let tenants = Vec::from_iter(tenants);
        let has_shipments = tenants.iter().any(|tenant| !tenant.shipment_ids.is_empty());
        ensure!(has_shipments, "none of the {TENANT_COUNT} largest shippers has an invoice");
        Ok(Self(tenants))
    }

    /// Samples by rank, with a Zipf exponent of 1. Tenants without a shipment, which only a small
    /// lake has, are left out.
    pub(super) fn sample_tenant(&self, random: &mut Random) -> &Tenant {
        let ranks = Zipf::new(TENANT_COUNT as f64, 1.0).expect("TENANT_COUNT is positive");
        loop {
            let tenant = &self.0[random.sample(ranks) as usize - 1];
            if !tenant.shipment_ids.is_empty() {
                return tenant;
            }
        }
    }
}

/// Returns the shipment IDs in one file, by tenant index.
fn read_shipment_ids(
    lake: &Lake,
    relative_path: &str,
    tenant_indexes: &HashMap<i32, usize>,
) -> Result<Vec<Vec<i64>>> {
    let file = lake.open_file(&lake.format_url(relative_path))?;
    let builder = ParquetRecordBatchReaderBuilder::try_new(file)?;
    let mask = ProjectionMask::columns(builder.parquet_schema(), ["shipment_id", "shipper_id"]);
    let mut ids_by_tenant = vec![Vec::new(); TENANT_COUNT];
    for batch in builder.with_projection(mask).build()? {
        let batch = batch?;
        let shipper_ids = batch["shipper_id"].as_primitive::<Int32Type>().values();
        let shipment_ids = batch["shipment_id"].as_primitive::<Int64Type>().values();
        for (shipper_id, &shipment_id) in shipper_ids.iter().zip(shipment_ids) {
            if let Some(&index) = tenant_indexes.get(shipper_id) {
                ids_by_tenant[index].push(shipment_id);
            }
        }
    }
    Ok(ids_by_tenant)
}
