//! The separators and the names of dates that Java 17 has for a locale.

use std::collections::HashMap;
use std::sync::LazyLock;

use datafusion::common::Result;
use itertools::Itertools;

use super::create_unsupported_error;

/// Each line has language tags, the two separators, and the lists of [`Symbols`], which are those of
/// Unicode's CLDR. All these locales have ASCII digits in groups of three.
const TABLE: &str = include_str!("locales.tsv");

pub(super) struct Symbols {
    pub(super) decimal_separator: char,
    pub(super) group_separator: char,
    pub(super) half_days: Vec<&'static str>,
    /// The abbreviations, and the full names.
    pub(super) months: [Vec<&'static str>; 2],
    /// The same, from Monday.
    pub(super) weekdays: [Vec<&'static str>; 2],
}

/// A language tag. One that [`TABLE`] lacks is an error only where a result depends on it.
#[derive(Clone, Copy)]
pub(super) struct Locale<'a> {
    tag: &'a str,
    symbols: Option<&'static Symbols>,
}

impl<'a> Locale<'a> {
    pub(super) fn new(tag: &'a str) -> Self {
        static ROWS: LazyLock<Vec<(&str, Symbols)>> = LazyLock::new(|| {
            TABLE.lines().map(|it| parse_line(it).expect("the table is valid")).collect()
        });
        static SYMBOLS: LazyLock<HashMap<&str, &Symbols>> = LazyLock::new(|| {
            ROWS.iter().flat_map(|(tags, it)| tags.split(' ').map(move |tag| (tag, it))).collect()
        });
        Self { tag, symbols: SYMBOLS.get(tag).copied() }
    }

    pub(super) fn get_symbols(self) -> Result<&'static Symbols> {
        self.symbols.ok_or_else(|| {
            create_unsupported_error(format!("formatting or parsing in the locale {:?}", self.tag))
        })
    }

    pub(super) fn convert_to_uppercase(self, text: &str) -> Result<String> {
        self.get_symbols()?;
        Ok(match self.tag.starts_with("tr") {
            true => text.replace('i', "İ").to_uppercase(),
            false => text.to_uppercase(),
        })
    }
}

fn parse_line(line: &'static str) -> Option<(&'static str, Symbols)> {
    let mut fields = line.split('\t');
    let tags = fields.next()?;
    let (decimal_separator, group_separator) = fields.next()?.chars().collect_tuple()?;
    let [half_days, short_months, months, short_weekdays, weekdays] =
        fields.map(|it| it.split('|').collect_vec()).collect_array()?;
    let (months, weekdays) = ([short_months, months], [short_weekdays, weekdays]);
    Some((tags, Symbols { decimal_separator, group_separator, half_days, months, weekdays }))
}
