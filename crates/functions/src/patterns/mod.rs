//! The template patterns of `to_char`, `to_timestamp`, `to_date` and `to_number`.

mod foreign;
mod format;
mod number_input;
mod numbers;
mod parse;

use datafusion::common::{DataFusionError, Result};
use shoal_core::ErrorKind;

use super::Kernel;
use crate::error::wrap_error;

/// `(timestamp[tz], pattern, literal zone) -> text`.
pub const FORMAT: Kernel = Kernel::new("pg.to_char", format::format_timestamps);
/// `(numeric or float, pattern) -> text`.
pub const FORMAT_NUMBER: Kernel = Kernel::new("pg.number_to_char", numbers::format_numbers);
/// `(text, pattern, literal zone) -> timestamp[tz]`.
pub const PARSE: Kernel = Kernel::new("pg.to_timestamp", |arguments| {
    parse::parse_timestamps(arguments, parse::Rules::PostgreSql)
});
/// As [`PARSE`] by Trino's rules. A fourth, literal argument is the first year that `YY` can mean.
pub const PARSE_STRICTLY: Kernel = Kernel::new("pg.parse_datetime", |arguments| {
    let first_year = arguments.get_literal(3).parse().unwrap_or_default();
    parse::parse_timestamps(arguments, parse::Rules::Trino { first_year })
});
/// `(interval, pattern) -> text`.
pub const FORMAT_INTERVAL: Kernel = Kernel::new("pg.interval_to_char", format::format_intervals);
/// `(text, literal pattern) -> numeric`.
pub const PARSE_NUMBER: Kernel = Kernel::new("pg.to_number", number_input::parse_numbers);
/// `(MySQL's pattern) -> pattern`.
pub const TRANSLATE_MYSQL: Kernel = Kernel::new("pg.translate_mysql_pattern", |arguments| {
    arguments.map_texts(|[pattern]| foreign::translate_mysql_pattern(pattern).map(Some))
});
/// `(Joda-Time's pattern) -> pattern`.
pub const TRANSLATE_JODA: Kernel = Kernel::new("pg.translate_joda_pattern", |arguments| {
    arguments.map_texts(|[pattern]| foreign::translate_joda_pattern(pattern).map(Some))
});

/// All of PostgreSQL's keywords, each before its own prefixes. One that isn't implemented must
/// still be recognised, or it would be copied as text.
const KEYWORDS: &str = "Y,YYY SSSSS MONTH SSSS HH24 HH12 YYYY IYYY IDDD A.M. P.M. A.D. B.C. MON DAY \
    DDD YYY IYY FF1 FF2 FF3 FF4 FF5 FF6 TZH TZM HH MI SS MS US AM PM AD BC YY IY MM DY DD ID WW IW \
    CC RM TZ OF TM FX Y I D W J Q";
const MONTH_NAMES: [&str; 12] = [
    "January",
    "February",
    "March",
    "April",
    "May",
    "June",
    "July",
    "August",
    "September",
    "October",
    "November",
    "December",
];
const DAY_NAMES: [&str; 7] =
    ["Sunday", "Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday"];
/// Full names are padded to the longest one.
const NAME_WIDTH: usize = 9;

enum Item {
    Literal(char),
    Keyword(Keyword),
}

struct Keyword {
    name: &'static str,
    case: Case,
    /// False after the prefix `FM`.
    is_padded: bool,
    /// The case of the suffix `TH`.
    ordinal: Option<Case>,
}

#[derive(Clone, Copy, PartialEq)]
enum Case {
    Upper,
    Capitalized,
    Lower,
}

fn compile_pattern(mut pattern: &str) -> Result<Vec<Item>> {
    let (mut items, mut is_in_quotes) = (Vec::new(), false);
    while !pattern.is_empty() {
        if !is_in_quotes && let Some(keyword) = take_keyword(&mut pattern) {
            items.push(Item::Keyword(keyword));
            continue;
        }
        // A fill mode that precedes no keyword has no effect.
        if !is_in_quotes && take_word(&mut pattern, "FM").is_some() && pattern.is_empty() {
            break;
        }
        let mut characters = pattern.chars();
        match characters.next() {
            Some('"') => is_in_quotes = !is_in_quotes,
            Some('\\') if is_in_quotes || pattern.starts_with("\\\"") => {
                items.extend(characters.next().map(Item::Literal));
            }
            character => items.extend(character.map(Item::Literal)),
        }
        pattern = characters.as_str();
    }
    Ok(items)
}

fn take_keyword(pattern: &mut &str) -> Option<Keyword> {
    let mut rest = *pattern;
    let is_padded = take_word(&mut rest, "FM").is_none();
    let (name, case) =
        KEYWORDS.split(' ').find_map(|name| Some((name, take_word(&mut rest, name)?)))?;
    let ordinal = take_word(&mut rest, "TH");
    *pattern = rest;
    Some(Keyword { name, case, is_padded, ordinal })
}

/// Removes `word`, which is in upper case, from the start of `text` and returns its case there.
fn take_word(text: &mut &str, word: &str) -> Option<Case> {
    let (prefix, rest) = text.split_at_checked(word.len())?;
    let case = match prefix {
        _ if !prefix.eq_ignore_ascii_case(word) => return None,
        _ if prefix == word => Case::Upper,
        "Month" | "Mon" | "Day" | "Dy" => Case::Capitalized,
        _ if prefix == word.to_ascii_lowercase() => Case::Lower,
        _ => return None,
    };
    *text = rest;
    Some(case)
}

fn create_keyword_error(keyword: &Keyword, function: &str) -> DataFusionError {
    wrap_error(
        ErrorKind::Unsupported,
        format!("pattern {} is not supported in {function}", keyword.name),
    )
}

fn get_fraction_width(name: &str) -> Option<usize> {
    match name {
        "MS" => Some(3),
        "US" => Some(6),
        _ => name.strip_prefix("FF")?.parse().ok(),
    }
}
