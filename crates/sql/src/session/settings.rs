//! The table of settings, and the syntax of their values.

use std::time::Duration;

use datafusion::sql::sqlparser::dialect::PostgreSqlDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, Tokenizer};
use shoal_core::{Error, ErrorKind, Result};

use super::{SERVER_VERSION, TimeZone, create_setting_error};

/// A session keeps several copies of its settings, and each query stores them in the ledger.
const MAX_VALUE_BYTES: usize = 64 << 10;
/// PostgreSQL's limit on a timeout.
const MAX_TIMEOUT_MILLIS: f64 = i32::MAX as f64;
const TIMEOUT_UNITS: [(&str, u128); 5] =
    [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1_000), ("ms", 1)];
const ISOLATION_LEVELS: &[&str] = &["read committed", "read uncommitted", "repeatable read"];
const MESSAGE_LEVELS: &[&str] =
    &["debug5", "debug4", "debug3", "debug2", "debug1", "log", "notice", "warning", "error"];

pub(super) struct Definition {
    pub(super) name: &'static str,
    pub(super) default: &'static str,
    pub(super) is_reported: bool,
    domain: Domain,
}

/// The values that a setting accepts.
enum Domain {
    /// Only the default.
    Constant,
    Text,
    Boolean,
    /// Positive values, all of which select the shortest digits that parse back to the same float.
    FloatDigits,
    Timeout,
    Choice(&'static [&'static str]),
    /// Other spellings of the default.
    Synonyms(&'static [&'static str]),
    DateStyle,
    TimeZone,
    NameList,
}

const fn define(name: &'static str, default: &'static str, domain: Domain) -> Definition {
    Definition { name, default, is_reported: false, domain }
}

const fn define_reported(name: &'static str, default: &'static str, domain: Domain) -> Definition {
    Definition { name, default, is_reported: true, domain }
}

pub(super) const DEFINITIONS: &[Definition] = &[
    define_reported("application_name", "", Domain::Text),
    define("bytea_output", "hex", Domain::Constant),
    define_reported(
        "client_encoding",
        "UTF8",
        Domain::Synonyms(&["utf8", "utf-8", "'utf-8'", "unicode", "sql_ascii"]),
    ),
    define("client_min_messages", "notice", Domain::Choice(MESSAGE_LEVELS)),
    define_reported("DateStyle", "ISO, MDY", Domain::DateStyle),
    define("default_table_access_method", "heap", Domain::Constant),
    define("default_transaction_isolation", "read committed", Domain::Choice(ISOLATION_LEVELS)),
    define_reported("default_transaction_read_only", "off", Domain::Boolean),
    define("extra_float_digits", "1", Domain::FloatDigits),
    define("idle_in_transaction_session_timeout", "0", Domain::Timeout),
    define_reported("in_hot_standby", "off", Domain::Constant),
    define_reported("integer_datetimes", "on", Domain::Constant),
    define_reported("IntervalStyle", "postgres", Domain::Constant),
    define_reported("is_superuser", "off", Domain::Constant),
    define("jit", "off", Domain::Boolean),
    define("lc_collate", "C", Domain::Constant),
    define("lock_timeout", "0", Domain::Timeout),
    define("max_identifier_length", "63", Domain::Constant),
    define("max_index_keys", "32", Domain::Constant),
    define("search_path", "\"$user\", public", Domain::NameList),
    define_reported("server_encoding", "UTF8", Domain::Constant),
    define_reported("server_version", SERVER_VERSION, Domain::Constant),
    define("server_version_num", "160000", Domain::Constant),
    define_reported("session_authorization", "", Domain::Constant),
    define("shoal.catalog", "", Domain::Text),
    define("shoal.dialect", "postgresql", Domain::Choice(&["postgresql", "trino"])),
    define("shoal.fragment_cache", "on", Domain::Boolean),
    define("shoal.locale", "en-US", Domain::Text),
    define("shoal.takeover_timeout", "1min", Domain::Timeout),
    define("shoal.workload_class", "analyst", Domain::Choice(&["dashboard", "analyst"])),
    define_reported("standard_conforming_strings", "on", Domain::Synonyms(&["on", "true"])),
    define("statement_timeout", "0", Domain::Timeout),
    define_reported("TimeZone", "UTC", Domain::TimeZone),
    define("transaction_isolation", "read committed", Domain::Choice(ISOLATION_LEVELS)),
    define("transaction_read_only", "off", Domain::Boolean),
];

pub(super) fn find_definition(name: &str) -> Result<&'static Definition> {
    let definition = DEFINITIONS.iter().find(|entry| entry.name.eq_ignore_ascii_case(name));
    definition.ok_or_else(|| {
        create_setting_error(format!("unrecognized configuration parameter {name:?}"))
    })
}

impl Definition {
    /// Returns `None` unless the setting is a timeout.
    pub(super) fn parse_duration(&self, value: &str) -> Option<Duration> {
        parse_timeout(value).filter(|_| matches!(self.domain, Domain::Timeout))
    }

    /// Validates `value` and returns the form that `SHOW` prints.
    pub(super) fn normalize_value(&self, value: &str) -> Result<String> {
        if value.len() > MAX_VALUE_BYTES {
            let message =
                format!("the value of parameter {:?} exceeds {MAX_VALUE_BYTES} bytes", self.name);
            return Err(Error::new(ErrorKind::LimitExceeded, message));
        }
        let lowercase = value.trim().to_lowercase();
        let keyword = lowercase.as_str();
        let default = || self.default.to_owned();
        let (normalized, expected) = match self.domain {
            Domain::Text => return Ok(value.to_owned()),
            Domain::TimeZone => return TimeZone::normalize_setting(value.trim()),
            Domain::Constant => {
                (self.default.eq_ignore_ascii_case(keyword).then(default), "it cannot be changed")
            }
            Domain::Synonyms(names) => {
                (names.contains(&keyword).then(default), "it cannot be changed")
            }
            Domain::Boolean => (normalize_boolean(keyword), "expected on or off"),
            Domain::FloatDigits => match keyword.parse::<i32>() {
                Ok(-15..=0) => {
                    let message =
                        "rounding floats with extra_float_digits below 1 is not supported";
                    return Err(Error::new(ErrorKind::Unsupported, message));
                }
                count => (
                    count.ok().filter(|it| (1..=3).contains(it)).map(|it| it.to_string()),
                    "expected 1, 2 or 3",
                ),
            },
            Domain::Timeout => (
                parse_timeout(keyword).map(format_timeout),
                "expected off, milliseconds, or a number with ms, s, min, h or d",
            ),
            Domain::Choice(names) => (
                names.contains(&keyword).then(|| keyword.to_owned()),
                &*format!("expected one of {}", names.join(", ")),
            ),
            Domain::DateStyle => (normalize_date_style(keyword), "only ISO is supported"),
            Domain::NameList => (
                parse_name_list(value).map(|_| value.to_owned()),
                "expected names separated by commas",
            ),
        };
        normalized.ok_or_else(|| {
            let name = self.name;
            create_setting_error(format!(
                "invalid value {value:?} for parameter {name:?}: {expected}"
            ))
        })
    }
}

fn normalize_boolean(keyword: &str) -> Option<String> {
    match keyword {
        "on" | "true" | "yes" | "1" => Some("on".to_owned()),
        "off" | "false" | "no" | "0" => Some("off".to_owned()),
        _ => None,
    }
}

/// The field order only affects ambiguous date input, which is refused under every order.
fn normalize_date_style(keyword: &str) -> Option<String> {
    let mut order = "mdy";
    for part in keyword.split(',').map(str::trim) {
        match part {
            "iso" => {}
            "mdy" | "dmy" | "ymd" => order = part,
            _ => return None,
        }
    }
    Some(format!("ISO, {}", order.to_uppercase()))
}

/// Parses a timeout in PostgreSQL's units. Zero means no timeout.
pub(super) fn parse_timeout(text: &str) -> Option<Duration> {
    if text == "off" {
        return Some(Duration::ZERO);
    }
    let (number, unit) = text.split_at(text.find(char::is_alphabetic).unwrap_or(text.len()));
    let unit = if unit.is_empty() { "ms" } else { unit };
    let (_, unit_millis) = TIMEOUT_UNITS.iter().find(|(name, _)| *name == unit)?;
    let millis = number.trim().parse::<f64>().ok()? * *unit_millis as f64;
    (0.0..=MAX_TIMEOUT_MILLIS)
        .contains(&millis)
        .then(|| Duration::from_millis(millis.ceil() as u64))
}

fn format_timeout(timeout: Duration) -> String {
    let millis = timeout.as_millis();
    match TIMEOUT_UNITS.iter().find(|(_, unit)| millis > 0 && millis.is_multiple_of(*unit)) {
        Some((name, unit)) => format!("{}{name}", millis / unit),
        None => "0".to_owned(),
    }
}

/// Parses identifiers that are separated by commas, folding unquoted ones to lower case.
pub(super) fn parse_name_list(text: &str) -> Option<Vec<String>> {
    let tokens = Tokenizer::new(&PostgreSqlDialect {}, text).tokenize().ok()?;
    let tokens = tokens.into_iter().filter(|token| !matches!(token, Token::Whitespace(_)));
    let mut names = Vec::new();
    for (index, token) in tokens.enumerate() {
        match (index % 2, token) {
            (0, Token::Word(word)) if word.quote_style.is_some() => names.push(word.value),
            (0, Token::Word(word)) => names.push(word.value.to_ascii_lowercase()),
            (0, Token::Placeholder(name)) => names.push(name),
            (1, Token::Comma) => {}
            _ => return None,
        }
    }
    Some(names)
}
