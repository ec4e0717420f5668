//! The parameters that determine a lake's content, and the lake's calendar.

use std::ops::RangeInclusive;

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
/// The default of pyiceberg and Arrow, in rows.
const MAX_ROW_GROUP_SIZE: usize = 1 << 20;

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

/// The benchmark that a lake is for, which determines its layout, its live commits and its SQL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Benchmark {
    /// Eight panels over many similar files of `shipments`.
    #[default]
    First,
    /// BI tools' panels over all fact tables, with outliers, large files and row-level deletes.
    Mixed,
}

/// The sizes of the other tables, absolute or relative to `shipments`.
pub(crate) struct Cardinalities {
    pub(crate) shipper_count: i32,
    pub(crate) carrier_count: i32,
    pub(crate) location_count: i32,
    pub(crate) tracked_share: f64,
    pub(crate) last_event_indexes: RangeInclusive<i32>,
    pub(crate) invoiced_share: f64,
}

impl Benchmark {
    pub(crate) fn get_cardinalities(self) -> Cardinalities {
        match self {
            Self::First => Cardinalities {
                shipper_count: 10_000,
                carrier_count: 200,
                location_count: 500,
                tracked_share: 0.125,
                last_event_indexes: 1..=5,
                invoiced_share: 0.25,
            },
            Self::Mixed => Cardinalities {
                shipper_count: 300_000,
                carrier_count: 500,
                location_count: 5_000,
                tracked_share: 1.0,
                last_event_indexes: 3..=8,
                invoiced_share: 0.95,
            },
        }
    }
}

/// Enlarges `shipments` by listing each generated file under many names, which the stand-in serves
/// from one object. Dashboards then read the recent days, and analysts the history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Aliases {
    /// The names of each file in the lake's recent `days`.
    pub count: u32,
    /// Older partitions. Each has one object, under as many names as a recent partition has.
    pub history_days: u32,
    /// The rows of each of those objects.
    pub history_file_rows: u32,
}

/// Everything that determines the data files of a generated lake.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LakeSpec {
    /// The comments on the other fields describe [`Benchmark::First`]. In a mixed lake,
    /// `files_per_day` applies to all fact tables, and only to the two newest days.
    #[serde(default)]
    pub benchmark: Benchmark,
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
    /// The other fields describe the objects behind the aliases.
    pub aliases: Option<Aliases>,
}

impl Default for LakeSpec {
    /// 20 million shipments in 2,000 files, of which a dashboard query reads more than 500.
    fn default() -> Self {
        Self {
            benchmark: Benchmark::First,
            seed: 1,
            shipment_rows: 20_000_000,
            days: 100,
            files_per_day: 20,
            key_distribution: KeyDistribution::Skewed,
            aliases: None,
        }
    }
}

impl LakeSpec {
    /// Returns the number of generated files of `shipments`, without aliases and history.
    pub fn get_shipment_file_count(&self) -> u64 {
        u64::from(self.days) * u64::from(self.files_per_day)
    }

    pub(crate) fn validate_fields(&self) -> Result<()> {
        let Self { days, shipment_rows, .. } = self;
        ensure!((1..=MAX_DAYS).contains(days), "days is {days}, expected 1 to {MAX_DAYS}");
        ensure!(self.files_per_day > 0, "files_per_day is 0, expected at least 1");
        let file_count = self.get_shipment_file_count();
        ensure!(
            *shipment_rows >= file_count,
            "shipment_rows is {shipment_rows}, expected at least days * files_per_day = {file_count}"
        );
        if let Some(Aliases { count, history_days, history_file_rows }) = self.aliases {
            ensure!(count > 0, "the alias count is 0, expected at least 1");
            ensure!(history_file_rows > 0, "history_file_rows is 0, expected at least 1");
            ensure!(
                history_days <= MAX_DAYS,
                "history_days is {history_days}, expected at most {MAX_DAYS}"
            );
        }
        Ok(())
    }

    pub(crate) fn get_history_days(&self) -> u32 {
        self.aliases.map_or(0, |aliases| aliases.history_days)
    }

    /// Returns the size that live commits are proportional to. They write real objects, so in an
    /// aliased lake they are as small as its history.
    pub(crate) fn get_typical_file_rows(&self) -> u64 {
        match self.aliases {
            Some(aliases) => aliases.history_file_rows.into(),
            None => self.shipment_rows / self.get_shipment_file_count(),
        }
    }

    /// Returns the number of names of each generated file of `shipments` in the partition `day`.
    pub(crate) fn get_alias_count(&self, day: i32) -> Option<u32> {
        let is_history = day <= NEWEST_DAY - self.days as i32;
        Some(self.aliases?.count * if is_history { self.files_per_day } else { 1 })
    }

    /// Returns the row group size at which a mean-sized file has one row group and the largest
    /// files have several.
    pub(crate) fn get_row_group_size(&self) -> usize {
        let row_count = (2 * self.shipment_rows / self.get_shipment_file_count()) as usize;
        match self.benchmark {
            Benchmark::First => row_count.clamp(256, MAX_ROW_GROUP_SIZE),
            Benchmark::Mixed => MAX_ROW_GROUP_SIZE,
        }
    }

    /// Returns the random stream named `label`. Streams are independent of each other, so the
    /// order in which threads use them does not affect the lake.
    pub(crate) fn create_random(&self, label: &str) -> Random {
        create_random(self.seed, label)
    }
}

pub(crate) fn create_random(seed: u64, label: &str) -> Random {
    Random::seed_from_u64(xxh3_64_with_seed(label.as_bytes(), seed))
}

pub(crate) fn convert_to_day(micros: i64) -> i32 {
    micros.div_euclid(MICROS_PER_DAY) as i32
}

pub(crate) fn convert_to_timestamp(micros: i64) -> NaiveDateTime {
    DateTime::from_timestamp_micros(micros).expect("MAX_DAYS bounds the calendar").naive_utc()
}
