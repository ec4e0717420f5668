//! The dimension tables and the distributions of their keys.

use arrow::array::{Date32Array, Float64Array, Int32Array, RecordBatch, StringArray};
use rand::RngExt;
use rand_distr::Zipf;

use super::columns::BatchBuilder;
use crate::spec::{Benchmark, KeyDistribution, LakeSpec, NEWEST_DAY, Random};

const HOT_SHIPPER_SHARE: f64 = 0.3;
/// A prime that divides no key count. Multiplying by it permutes popularity ranks, so that
/// popular keys are spread over the key range and column bounds do not isolate them.
const RANK_MULTIPLIER: i32 = 7_919;

pub(crate) const REGIONS: [&str; 6] =
    ["Central", "Northeast", "Northwest", "Offshore", "Southeast", "Southwest"];
const INDUSTRIES: [&str; 10] = [
    "Agriculture",
    "Apparel",
    "Automotive",
    "Chemicals",
    "Construction",
    "Electronics",
    "Food",
    "Furniture",
    "Pharma",
    "Retail",
];
const NAME_STEMS: [&str; 20] = [
    "Alder", "Ash", "Birch", "Black", "Bridge", "Clear", "Elm", "Fair", "Glen", "Green", "High",
    "Iron", "Kings", "Lake", "Mill", "Oak", "Red", "Stone", "West", "Zür",
];
const NAME_SUFFIXES: [&str; 25] = [
    "bank", "borough", "brook", "bury", "by", "cliff", "crest", "dale", "field", "ford", "gate",
    "ham", "haven", "hill", "hurst", "land", "ley", "mont", "mouth", "port", "ridge", "stead",
    "ton", "ville", "wood",
];

/// Samples keys in `1..=count` with Zipf-distributed popularity.
#[derive(Clone, Copy, Debug)]
pub(crate) struct KeySampler {
    count: i32,
    ranks: Zipf<f64>,
}

impl KeySampler {
    pub(crate) fn new(count: i32, exponent: f64) -> Self {
        Self {
            count,
            ranks: Zipf::new(count.into(), exponent).expect("count and exponent are valid"),
        }
    }

    pub(crate) fn sample_key(&self, random: &mut Random) -> i32 {
        self.convert_rank(random.sample(self.ranks) as i32)
    }

    fn convert_rank(&self, rank: i32) -> i32 {
        (i64::from(rank) * i64::from(RANK_MULTIPLIER) % i64::from(self.count)) as i32 + 1
    }
}

/// The distributions of the foreign keys, shared by the fact tables and the query parameters.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ForeignKeys {
    distribution: KeyDistribution,
    shippers: KeySampler,
    pub(crate) carriers: KeySampler,
    pub(crate) locations: KeySampler,
}

impl ForeignKeys {
    pub(crate) fn new(spec: &LakeSpec) -> Self {
        let counts = spec.benchmark.get_cardinalities();
        Self {
            distribution: spec.key_distribution,
            shippers: KeySampler::new(counts.shipper_count, 1.0),
            carriers: KeySampler::new(counts.carrier_count, 0.9),
            locations: KeySampler::new(counts.location_count, 0.7),
        }
    }

    /// Returns the key of the `rank`-th largest shipper, counted from 1.
    pub(crate) fn get_shipper_by_rank(&self, rank: i32) -> i32 {
        self.shippers.convert_rank(rank)
    }

    pub(crate) fn sample_shipper(&self, random: &mut Random) -> i32 {
        let hot_key = self.shippers.convert_rank(1);
        match self.distribution {
            KeyDistribution::Uniform => random.random_range(1..=self.shippers.count),
            KeyDistribution::Skewed if random.random_bool(HOT_SHIPPER_SHARE) => hot_key,
            KeyDistribution::Skewed => loop {
                let key = self.shippers.sample_key(random);
                if key != hot_key {
                    break key;
                }
            },
        }
    }
}

/// Returns each dimension table's name and rows.
pub(crate) fn generate_dimensions(spec: &LakeSpec) -> [(&'static str, RecordBatch); 3] {
    let random = &mut spec.create_random("dimensions");
    let counts = spec.benchmark.get_cardinalities();
    [
        ("shippers", generate_shippers(counts.shipper_count, spec.benchmark, random)),
        ("carriers", generate_carriers(counts.carrier_count, random)),
        ("locations", generate_locations(counts.location_count, random)),
    ]
}

/// A row's key, and random bits from which its attributes are selected.
struct DimensionRow {
    id: i32,
    bits: [u32; 4],
}

impl DimensionRow {
    fn select_value(&self, attribute_index: usize, values: &[&'static str]) -> &'static str {
        values[self.bits[attribute_index] as usize % values.len()]
    }

    /// Returns one of 500 proper names. Consecutive IDs have distinct names.
    fn format_name(&self) -> String {
        let index = self.id as usize;
        let stem = NAME_STEMS[index % NAME_STEMS.len()];
        format!("{stem}{}", NAME_SUFFIXES[index / NAME_STEMS.len() % NAME_SUFFIXES.len()])
    }
}

fn generate_rows(count: i32, random: &mut Random) -> Vec<DimensionRow> {
    (1..=count).map(|id| DimensionRow { id, bits: random.random() }).collect()
}

fn generate_shippers(count: i32, benchmark: Benchmark, random: &mut Random) -> RecordBatch {
    BatchBuilder::new(&generate_rows(count, random))
        .add_required::<Int32Array, _>("shipper_id", |row| row.id)
        .add_required::<StringArray, _>("shipper_name", |row| {
            let legal_form = row.select_value(1, &["Inc.", "LLC", "& Sons", "GmbH", "Co., Ltd."]);
            let (name, industry) = (row.format_name(), row.select_value(0, &INDUSTRIES));
            match benchmark {
                Benchmark::First => format!("{name} {industry} {legal_form}"),
                Benchmark::Mixed => format!("{name} {industry} {} {legal_form}", row.id),
            }
        })
        .add_optional::<StringArray, _>("industry", |row| {
            (row.bits[3] % 25 != 0).then(|| row.select_value(0, &INDUSTRIES))
        })
        .add_required::<StringArray, _>("tier", |row| {
            row.select_value(2, &["standard", "standard", "standard", "preferred", "strategic"])
        })
        .add_required::<Date32Array, _>("customer_since", |row| {
            NEWEST_DAY - (row.bits[3] % 7_300) as i32
        })
        .build_batch()
}

fn generate_carriers(count: i32, random: &mut Random) -> RecordBatch {
    BatchBuilder::new(&generate_rows(count, random))
        .add_required::<Int32Array, _>("carrier_id", |row| row.id)
        .add_required::<StringArray, _>("carrier_name", |row| {
            let trade = row.select_value(0, &["Freight", "Haulage", "Lines", "Logistics"]);
            format!("{} {trade}", row.format_name())
        })
        .add_required::<StringArray, _>("home_region", |row| row.select_value(1, &REGIONS))
        .add_optional::<Int32Array, _>("fleet_size", |row| {
            (row.bits[2] % 10 != 0).then_some(5 + (row.bits[3] % 4_000) as i32)
        })
        .build_batch()
}

fn generate_locations(count: i32, random: &mut Random) -> RecordBatch {
    let scale = |bits: u32| f64::from(bits) / f64::from(u32::MAX);
    BatchBuilder::new(&generate_rows(count, random))
        .add_required::<Int32Array, _>("location_id", |row| row.id)
        .add_required::<StringArray, _>("city", DimensionRow::format_name)
        .add_required::<StringArray, _>("region", |row| row.select_value(0, &REGIONS))
        .add_required::<Float64Array, _>("latitude", |row| 25.0 + 24.0 * scale(row.bits[1]))
        .add_required::<Float64Array, _>("longitude", |row| -124.0 + 57.0 * scale(row.bits[2]))
        .build_batch()
}
