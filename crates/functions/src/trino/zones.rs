//! Time zones as Trino names them. An offset is east of Greenwich.

use chrono::FixedOffset;
use datafusion::common::Result;
use shoal_core::ErrorKind;

use crate::error::wrap_error;
use crate::time_zone::{JODA_PREFIX, TimeZone};

const MAX_OFFSET_MINUTES: i32 = 14 * 60;
const UTC_NAMES: [&str; 10] =
    ["utc", "z", "ut", "uct", "gmt", "gmt0", "greenwich", "universal", "zulu", "etc/utc"];

/// A time zone.
#[derive(Clone, Debug)]
pub struct Zone {
    /// The canonical name: `UTC`, an offset such as `+05:30`, or a name of the IANA database.
    pub name: String,
    /// Those of Joda-Time, by which Trino computes.
    pub(super) rules: TimeZone,
    /// Those of `java.time`, by which Trino parses and prints, and casts to `time`.
    pub(super) text_rules: TimeZone,
}

impl Zone {
    /// Parses a name in any case, or an offset, which may follow `UTC` or `GMT`.
    pub fn parse(name: &str) -> Result<Self> {
        if UTC_NAMES.iter().any(|it| it.eq_ignore_ascii_case(name)) {
            return Self::from_offset(0);
        }
        let prefix_length = name
            .find(['+', '-'])
            .filter(|it| ["", "utc", "gmt", "ut"].contains(&name[..*it].to_lowercase().as_str()));
        match (prefix_length, TimeZone::parse(name)) {
            (Some(length), _) if let Some(minutes) = parse_offset_minutes(&name[length..]) => {
                Self::from_offset(minutes.into())
            }
            (None, Ok(rules @ TimeZone::Named(zone))) if zone.get_name().starts_with("Etc/") => {
                Self::from_offset((rules.get_offset_seconds(0) / 60).into())
            }
            (None, Ok(text_rules @ TimeZone::Named(zone))) => {
                let rules = TimeZone::find_joda_zone(zone.get_name()).unwrap_or(text_rules);
                Ok(Self { name: zone.get_name().to_owned(), rules, text_rules })
            }
            _ => Err(wrap_error(
                ErrorKind::InvalidParameter,
                format!("time zone {name:?} is not recognized"),
            )),
        }
    }

    pub(super) fn from_offset(minutes: i64) -> Result<Self> {
        let seconds = i32::try_from(minutes)
            .ok()
            .filter(|it| it.unsigned_abs() <= MAX_OFFSET_MINUTES as u32)
            .map(|it| it * 60);
        let offset = seconds.and_then(FixedOffset::east_opt).ok_or_else(|| {
            wrap_error(
                ErrorKind::InvalidParameter,
                format!("an offset of {minutes} minutes exceeds 14 hours"),
            )
        })?;
        let name = if minutes == 0 { "UTC".to_owned() } else { offset.to_string() };
        Ok(Self { name, rules: TimeZone::Fixed(offset), text_rules: TimeZone::Fixed(offset) })
    }

    /// Returns the name that PostgreSQL's kernels have for the zone, whose offsets are west of Greenwich.
    pub fn get_posix_name(&self) -> String {
        match self.name.split_at(1) {
            ("+", offset) => format!("-{offset}"),
            ("-", offset) => format!("+{offset}"),
            _ if self.rules != self.text_rules => format!("{JODA_PREFIX}{}", self.name),
            _ => self.name.clone(),
        }
    }
}

/// Parses a sign and `H`, `HH`, `HHMM`, `H:MM` or `HH:MM`.
fn parse_offset_minutes(text: &str) -> Option<i32> {
    let digits = &text[1..];
    let (hours, minutes) = digits
        .split_once(':')
        .or(digits.split_at_checked(2).filter(|_| digits.len() == 4))
        .unwrap_or((digits, "0"));
    let minutes = i32::from(hours.parse::<u8>().ok()?) * 60
        + i32::from(minutes.parse::<u8>().ok().filter(|it| *it < 60)?);
    Some(if text.starts_with('-') { -minutes } else { minutes })
}
