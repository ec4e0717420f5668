//! The separators and the names of dates that Java 17 has for a locale.

use std::collections::HashMap;
use std::ops::RangeInclusive;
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

/// A language tag. One whose language [`TABLE`] lacks is an error only where a result depends on it.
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
        let find_symbols = |tag: &str| SYMBOLS.get(tag).copied();
        let symbols = find_symbols(tag)
            .or_else(|| list_fallback_tags(tag).iter().find_map(|it| find_symbols(it)));
        Self { tag, symbols }
    }

    pub(super) fn get_symbols(self) -> Result<&'static Symbols> {
        self.symbols.ok_or_else(|| {
            create_unsupported_error(format!("formatting or parsing in the locale {:?}", self.tag))
        })
    }

    pub(super) fn convert_to_uppercase(self, text: &str) -> Result<String> {
        self.get_symbols()?;
        let language = self.tag.split('-').next().unwrap_or_default();
        Ok(match language.eq_ignore_ascii_case("tr") {
            true => text.replace('i', "İ").to_uppercase(),
            false => text.to_uppercase(),
        })
    }
}

/// Returns the tags that Java looks up for `tag`, in order and in canonical case. The list is empty if
/// a variant or an extension overrides the digits, the region or the grouping.
fn list_fallback_tags(tag: &str) -> Vec<String> {
    let tag = tag.to_ascii_lowercase();
    let is_alphabetic = |subtag: &str, lengths: RangeInclusive<usize>| {
        lengths.contains(&subtag.len()) && subtag.bytes().all(|it| it.is_ascii_alphabetic())
    };
    let mut subtags = tag.split('-').peekable();
    // An ill-formed language, as in `C` or `en_US`, gives the root locale.
    let language = subtags.next_if(|it| is_alphabetic(it, 2..=8)).unwrap_or("und");
    let script = subtags.next_if(|it| is_alphabetic(it, 4..=4));
    let script = script.map(|it| format!("-{}{}", it[..1].to_ascii_uppercase(), &it[1..]));
    let region = subtags
        .next_if(|it| is_alphabetic(it, 2..=2) || it.len() == 3 && it.parse::<u16>().is_ok());
    let region = region.map(|it| format!("-{}", it.to_ascii_uppercase()));
    if subtags.any(|it| matches!(it, "nu" | "rg" | "posix" | "ny")) {
        return Vec::new();
    }
    let (script, region) = (script.unwrap_or_default(), region.unwrap_or_default());
    let suffixes = [format!("{script}{region}"), script, region].into_iter();
    let tags = suffixes.filter(|it| !it.is_empty()).map(|it| format!("{language}{it}"));
    tags.chain([language.to_owned()]).collect()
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
