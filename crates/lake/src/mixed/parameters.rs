//! The values of a template's placeholders: those of its time range, and its random parameters.

use anyhow::{Result, ensure};
use rand::RngExt;
use rand_distr::Zipf;
use serde::Deserialize;

use crate::freight::dimensions::ForeignKeys;
use crate::spec::{MICROS_PER_HOUR, Random, convert_to_timestamp};

/// The distribution of a placeholder's values.
#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum Parameter {
    /// One of these texts, with Zipf-distributed popularity in this order.
    Choice(Vec<String>),
    /// A foreign key, as skewed as in the data.
    Key(Dimension),
    /// `count` uniform integers from `min` to `max`, separated by commas.
    Integers { min: u32, max: u32, count: u8 },
    /// A uniform number from `min` to `max`, with two fractional digits.
    Decimal { min: u32, max: u32 },
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Dimension {
    Shipper,
    Carrier,
    Location,
}

impl Parameter {
    /// Returns the number of equally likely values, which is 1 for a skewed distribution because
    /// its common values repeat. Fails if there is no value.
    pub(crate) fn count_uniform_values(&self) -> Result<f64> {
        let count_steps = |min: u32, max: u32| {
            ensure!(min <= max, "min is {min}, expected at most max = {max}");
            Ok(f64::from(max - min))
        };
        Ok(match *self {
            Self::Choice(ref values) => {
                ensure!(!values.is_empty(), "choice is empty");
                1.0
            }
            Self::Key(_) => 1.0,
            Self::Integers { min, max, count } => (count_steps(min, max)? + 1.0).powi(count.into()),
            Self::Decimal { min, max } => count_steps(min, max)? * 100.0 + 1.0,
        })
    }

    pub(crate) fn sample_value(&self, keys: &ForeignKeys, random: &mut Random) -> String {
        match *self {
            Self::Choice(ref values) => {
                let ranks = Zipf::new(values.len() as f64, 1.0).expect("values is not empty");
                values[random.sample(ranks) as usize - 1].clone()
            }
            Self::Key(Dimension::Shipper) => keys.sample_shipper(random).to_string(),
            Self::Key(Dimension::Carrier) => keys.carriers.sample_key(random).to_string(),
            Self::Key(Dimension::Location) => keys.locations.sample_key(random).to_string(),
            Self::Integers { min, max, count } => {
                let values = (0..count).map(|_| random.random_range(min..=max).to_string());
                values.collect::<Vec<_>>().join(", ")
            }
            Self::Decimal { min, max } => {
                let hundredths = random.random_range(u64::from(min) * 100..=u64::from(max) * 100);
                format!("{}.{:02}", hundredths / 100, hundredths % 100)
            }
        }
    }
}

/// The time range of one query.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct TimeRange {
    pub(crate) length_micros: i64,
    pub(crate) end_micros: i64,
}

impl TimeRange {
    /// Returns the value of the placeholder `name`, if it is one of the time range.
    pub(crate) fn format_placeholder(self, name: &str) -> Option<String> {
        let [end, start, previous_start] = [0, 1, 2]
            .map(|count| convert_to_timestamp(self.end_micros - count * self.length_micros));
        let (grain, interval_seconds) = match self.length_micros / MICROS_PER_HOUR {
            ..=6 => ("minute", 60),
            7..=24 => ("hour", 300),
            25..=168 => ("hour", 1_800),
            _ => ("day", 7_200),
        };
        Some(match name {
            "start" => start.to_string(),
            "end" => end.to_string(),
            "previous_start" => previous_start.to_string(),
            "start_date" => start.date().to_string(),
            "end_date" => end.date().to_string(),
            "previous_start_date" => previous_start.date().to_string(),
            "grain" => grain.to_owned(),
            "interval_seconds" => interval_seconds.to_string(),
            _ => return None,
        })
    }
}
