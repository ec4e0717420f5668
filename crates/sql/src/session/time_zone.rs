//! Time zones as PostgreSQL names them.

use chrono::FixedOffset;
use chrono_tz::{TZ_VARIANTS, Tz};
use shoal_core::Result;

use super::create_setting_error;

/// A zone from the IANA database, or a constant offset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum TimeZone {
    Named(Tz),
    Fixed(FixedOffset),
}

impl TimeZone {
    pub(crate) const UTC: Self = Self::Fixed(FixedOffset::east_opt(0).unwrap());

    /// Parses a case-insensitive IANA name or a POSIX zone such as `UTC+3`, `+03:00` or
    /// `<-03>+03`. A POSIX offset is positive *west* of Greenwich.
    pub(crate) fn parse(name: &str) -> Result<Self> {
        let find_ignoring_case =
            || TZ_VARIANTS.into_iter().find(|zone| zone.name().eq_ignore_ascii_case(name));
        if let Some(zone) = name.parse().ok().or_else(find_ignoring_case) {
            return Ok(Self::Named(zone));
        }
        let offset = match name.split_once('>') {
            Some((_, offset)) => offset,
            None => name.trim_start_matches(|letter: char| letter.is_ascii_alphabetic()),
        };
        let offset = parse_offset_seconds(offset).and_then(FixedOffset::west_opt);
        offset
            .map(Self::Fixed)
            .ok_or_else(|| create_setting_error(format!("time zone {name:?} is not recognized")))
    }

    /// Returns the canonical value of the `TimeZone` setting, where a bare number means hours
    /// *east* of Greenwich.
    pub(super) fn normalize_setting(value: &str) -> Result<String> {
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
            Self::Named(zone) => zone.name().to_owned(),
            Self::Fixed(_) => value.to_owned(),
        })
    }

    pub(super) fn get_arrow_name(self) -> String {
        match self {
            Self::Named(zone) => zone.name().to_owned(),
            Self::Fixed(offset) => offset.to_string(),
        }
    }
}

/// Parses `[+-]H[H][:MM]`.
pub(crate) fn parse_offset_seconds(text: &str) -> Option<i32> {
    let digits = text.strip_prefix(['+', '-']).unwrap_or(text);
    let (hours, minutes) = digits.split_once(':').unwrap_or((digits, "0"));
    let (hours, minutes) = (hours.parse::<u8>().ok()?, minutes.parse::<u8>().ok()?);
    let seconds = i32::from(hours) * 3600 + i32::from(minutes) * 60;
    (hours < 24 && minutes < 60).then_some(if text.starts_with('-') { -seconds } else { seconds })
}
