//! The parameters that determine a lake's content, and the lake's calendar.

use anyhow::{Result, ensure};
use chrono::{DateTime, NaiveDateTime};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) const MICROS_PER_HOUR: i64 = 3_600_000_000;
pub(crate) const MICROS_PER_DAY: i64 = 24 * MICROS_PER_HOUR;
/// 2026-06-30, in days since the Unix epoch. A constant, so that content depends on no clock.
pub(crate) const NEWEST_DAY: i32 = 20_634;
/// The exclusive upper bound of `shipments.created_at`: noon of [`NEWEST_DAY`].
pub(crate) const END_MICROS: i64 = NEWEST_DAY as i64 * MICROS_PER_DAY + 12 * MICROS_PER_HOUR;
const MAX_DAYS: u32 = 20_000;

/// A generator whose output is the same on every platform.
pub(crate) type Random = Xoshiro256PlusPlus;

/// The distribution of `shipper_id` in the fact tables.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyDistribution {
    /// One shipper has 30% of the rows and the others follow a Zipf distribution.
    #[default]
    Skewed,
    /// All shippers are equally likely: the control for skew measurements.
    Uniform,
}

/// Everything that determines the data files of a generated lake.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LakeSpec {
    /// The seed of all random choices.
    pub seed: u64,
    /// Rows of `shipments`. `tracking_events` has about half as many, `invoices` about a quarter.
    pub shipment_rows: u64,
    /// Daily partitions. A dashboard query reads a quarter of them, plus one.
    pub days: u32,
    /// Files of `shipments` per partition. The other fact tables have a quarter as many.
    pub files_per_day: u32,
    /// The distribution of `shipper_id`.
    pub key_distribution: KeyDistribution,
}

impl Default for LakeSpec {
    /// 20 million shipments in 2,000 files, of which a dashboard query reads more than 500.
    fn default() -> Self {
        Self {
            seed: 1,
            shipment_rows: 20_000_000,
            days: 100,
            files_per_day: 20,
            key_distribution: KeyDistribution::Skewed,
        }
    }
}

impl LakeSpec {
    /// Returns the number of files in the first snapshot of `shipments`.
    pub fn get_shipment_file_count(&self) -> u64 {
        u64::from(self.days) * u64::from(self.files_per_day)
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let Self { days, shipment_rows, .. } = self;
        ensure!((1..=MAX_DAYS).contains(days), "days is {days}, expected 1 to {MAX_DAYS}");
        ensure!(self.files_per_day > 0, "files_per_day is 0, expected at least 1");
        let file_count = self.get_shipment_file_count();
        ensure!(
            *shipment_rows >= file_count,
            "shipment_rows is {shipment_rows}, expected at least days * files_per_day = {file_count}"
        );
        Ok(())
    }

    /// Returns the row group size at which a mean-sized file has one row group and the largest
    /// files have several.
    pub(crate) fn get_row_group_size(&self) -> usize {
        (2 * self.shipment_rows / self.get_shipment_file_count()).clamp(256, 1 << 20) as usize
    }

    /// Returns the random stream named `label`. Streams are independent of each other, so the
    /// order in which threads use them does not affect the lake.
    pub(crate) fn create_random(&self, label: &str) -> Random {
        Random::seed_from_u64(xxh3_64_with_seed(label.as_bytes(), self.seed))
    }
}

pub(crate) fn convert_to_day(micros: i64) -> i32 {
    micros.div_euclid(MICROS_PER_DAY) as i32
}

pub(crate) fn convert_to_timestamp(micros: i64) -> NaiveDateTime {
    DateTime::from_timestamp_micros(micros).expect("MAX_DAYS bounds the calendar").naive_utc()
}
