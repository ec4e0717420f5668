//! Time zones as PostgreSQL names them.

mod abbreviations;
mod joda_offsets;
mod zone_rules;

use std::fmt;

use chrono::FixedOffset;
use shoal_core::{Error, ErrorKind, Result};

use self::abbreviations::OffsetHistory;
pub use self::abbreviations::resolve_abbreviation;
use self::zone_rules::NamedZone;

/// Followed by an IANA name, the name by which a kernel gets the result of [`TimeZone::find_joda_zone`].
pub(crate) const JODA_PREFIX: &str = "$joda/";

/// A rule that gives each instant an offset from UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TimeZone {
    /// A zone of the IANA database.
    Named(&'static NamedZone),
    /// A constant offset.
    Fixed(FixedOffset),
    /// An abbreviation, which has the offset with which its zone used it last.
    Abbreviated(&'static OffsetHistory),
}

impl TimeZone {
    /// The offset 0.
    pub const UTC: Self = Self::Fixed(FixedOffset::east_opt(0).unwrap());

    /// Parses a case-insensitive IANA name or a POSIX zone such as `UTC+3`, `+03:00` or
    /// `<-03>+03`. A POSIX offset is positive *west* of Greenwich.
    pub fn parse(name: &str) -> Result<Self> {
        if let Some(zone) = NamedZone::find(name) {
            return Ok(Self::Named(zone));
        } else if let Some(zone) = name.strip_prefix(JODA_PREFIX).and_then(Self::find_joda_zone) {
            return Ok(zone);
        }
        let offset = match name.split_once('>') {
            Some((_, offset)) => offset,
            None => name.trim_start_matches(|letter: char| letter.is_ascii_alphabetic()),
        };
        let offset = parse_offset_seconds(offset).and_then(FixedOffset::west_opt);
        offset.map(Self::Fixed).ok_or_else(|| {
            Error::new(ErrorKind::InvalidParameter, format!("time zone {name:?} is not recognized"))
        })
    }

    /// Returns the zone with the canonical `name` as Joda-Time has it, if that has other offsets before 1970.
    pub(crate) fn find_joda_zone(name: &str) -> Option<Self> {
        NamedZone::find_joda_zone(name).map(Self::Named)
    }

    /// Returns the canonical value of the `TimeZone` setting, where a bare number means hours
    /// *east* of Greenwich.
    pub fn normalize_setting(value: &str) -> Result<String> {
        if let Ok(hours) = value.parse::<f64>()
            && hours.abs() < 24.0
        {
            let minutes = (hours.abs() * 60.0).round() as i32;
            let offset = match minutes % 60 {
                0 => format!("{:02}", minutes / 60),
                remainder => format!("{:02}:{remainder:02}", minutes / 60),
            };
            let (iso_sign, posix_sign) = if hours < 0.0 { ('-', '+') } else { ('+', '-') };
            return Ok(format!("<{iso_sign}{offset}>{posix_sign}{offset}"));
        }
        Ok(match Self::parse(value)? {
            Self::Named(zone) => zone.get_name().to_owned(),
            Self::Fixed(_) | Self::Abbreviated(_) => value.to_owned(),
        })
    }

    /// Returns how many seconds the zone is ahead of UTC, `utc_micros` after the start of 1970.
    pub fn get_offset_seconds(&self, utc_micros: i64) -> i32 {
        let offset = match self {
            Self::Fixed(offset) => *offset,
            Self::Named(zone) => return zone.get_offset_seconds(utc_micros),
            Self::Abbreviated(history) => {
                let second = utc_micros.div_euclid(1_000_000);
                history[history.partition_point(|(start, _)| *start <= second).saturating_sub(1)].1
            }
        };
        offset.local_minus_utc()
    }

    /// Returns the total size in microseconds of the transitions between two instants, if it is known.
    pub(crate) fn sum_offset_changes(&self, start_micros: i64, end_micros: i64) -> Option<i64> {
        match self {
            Self::Fixed(_) => Some(0),
            Self::Named(zone) => {
                Some(zone.sum_offset_changes(start_micros, end_micros)? * 1_000_000)
            }
            Self::Abbreviated(history) => {
                history.iter().all(|it| it.1 == history[0].1).then_some(0)
            }
        }
    }
}

/// Writes an IANA name or an ISO offset such as `+05:30`.
impl fmt::Display for TimeZone {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Named(zone) => zone.get_name().fmt(formatter),
            Self::Fixed(offset) => offset.fmt(formatter),
            Self::Abbreviated(history) => history[history.len() - 1].1.fmt(formatter),
        }
    }
}

/// Parses `[+-]H[H][:MM[:SS]]`.
pub fn parse_offset_seconds(text: &str) -> Option<i32> {
    let digits = text.strip_prefix(['+', '-']).unwrap_or(text);
    let (hours, minutes) = digits.split_once(':').unwrap_or((digits, "0"));
    let (minutes, seconds) = minutes.split_once(':').unwrap_or((minutes, "0"));
    let parse =
        |field: &str, limit| field.parse::<u8>().ok().filter(|it| *it < limit).map(i32::from);
    let seconds = parse(hours, 24)? * 3600 + parse(minutes, 60)? * 60 + parse(seconds, 60)?;
    Some(if text.starts_with('-') { -seconds } else { seconds })
}
