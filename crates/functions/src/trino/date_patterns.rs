//! Formats and parses timestamps by the patterns of Joda-Time and of MySQL.

use std::fmt::Write;

use arrow::array::ArrayRef;
use chrono::{Datelike, NaiveDateTime, Timelike};
use datafusion::common::Result;
use itertools::Itertools;

use super::date_fields::combine_fields;
use super::datetime::{convert_existing_time, format_offset, get_rules, get_zone, round_time};
use super::locales::Locale;
use super::value::Value;
use super::zones::Zone;
use super::{create_argument_error, create_unsupported_error, map_rows};
use crate::calendar::{convert_to_local, get_offset, split_timestamp};
use crate::time_zone::TimeZone;
use crate::{Arguments, Kernel};

/// The most repetitions of a letter. The formatter's limit on a width is above this.
const MAX_FIELD_WIDTH: usize = 10_000;
/// The zones whose abbreviations Java shares with the IANA database.
const NAMED_REGIONS: [&str; 6] =
    ["America/", "Asia/Kolkata", "Asia/Shanghai", "Asia/Tokyo", "Australia/", "Europe/"];
/// Pairs of a specifier of MySQL and its pattern in Joda-Time.
const MYSQL_SPECIFIERS: &str = "a=EEE,b=MMM,c=M,d=dd,e=d,f=SSSSSS,H=HH,h=hh,I=hh,i=mm,j=DDD,k=H,l=h,M=MMMM,m=MM,p=a,\
    r=hh:mm:ss a,S=ss,s=ss,T=HH:mm:ss,v=ww,W=EEEE,x=xxxx,Y=yyyy,y=yy";

pub(super) const KERNELS: &[Kernel] = &[
    // `(pattern, locale, timestamp with or without a zone)`.
    Kernel::new("pg.trino_date_format", |it| {
        apply_pattern(it, parse_mysql_pattern, |items, locale, values| {
            format_timestamp(items, locale, &values[0], get_rules(&values[0])?)
        })
    }),
    Kernel::new("pg.trino_format_datetime", |it| {
        apply_pattern(it, parse_joda_pattern, |items, locale, values| {
            format_timestamp(items, locale, &values[0], get_rules(&values[0])?)
        })
    }),
    // `(pattern, locale, text, default zone, the first year that two digits denote)`.
    Kernel::new("pg.trino_date_parse", |it| {
        apply_pattern(it, parse_mysql_pattern, |items, locale, values| {
            parse_timestamp(items, locale, values, true)
        })
    }),
    Kernel::new("pg.trino_parse_datetime", |it| {
        apply_pattern(it, parse_joda_pattern, |items, locale, values| {
            parse_timestamp(items, locale, values, false)
        })
    }),
];

#[derive(Clone, Copy)]
enum Item {
    Literal(char),
    /// A letter of Joda-Time, and how often it is repeated.
    Field(char, usize),
}

impl Item {
    fn is_numeric(self) -> bool {
        matches!(self, Self::Field(letter, count) if !"EaZz".contains(letter) && (letter != 'M' || count < 3))
    }

    /// Returns the abbreviations and the full names of the values, unless the item has none.
    fn list_names(self, locale: Locale) -> Result<Option<[&'static [&'static str]; 2]>> {
        Ok(Some(match self {
            Self::Field('M', 3..) => locale.get_symbols()?.months.each_ref().map(Vec::as_slice),
            Self::Field('E', _) => locale.get_symbols()?.weekdays.each_ref().map(Vec::as_slice),
            Self::Field('a', _) => [&locale.get_symbols()?.half_days[..]; 2],
            _ => return Ok(None),
        }))
    }
}

/// Compiles argument 0 whenever it changes, and applies it to the others.
fn apply_pattern(
    arguments: &Arguments,
    compile: fn(&str) -> Result<Vec<Item>>,
    apply: fn(&[Item], Locale, &[Value]) -> Result<Value>,
) -> Result<ArrayRef> {
    let (mut pattern, mut items) = (String::new(), Vec::new());
    let locale = Locale::new(arguments.get_literal(1));
    map_rows(arguments, true, &mut |values| {
        if values[0].as_text() != pattern {
            (pattern, items) = (values[0].as_text().to_owned(), compile(values[0].as_text())?);
        }
        apply(&items, locale, &values[2..])
    })
}

/// Formats a timestamp with or without a zone by a `pattern` of Joda-Time.
pub(super) fn format_by_pattern(pattern: &str, locale: Locale, value: &Value) -> Result<String> {
    let rules = get_zone(value)?.text_rules;
    Ok(format_timestamp(&parse_joda_pattern(pattern)?, locale, value, rules)?.as_text().to_owned())
}

fn parse_joda_pattern(pattern: &str) -> Result<Vec<Item>> {
    let (mut items, mut is_in_quotes) = (Vec::new(), false);
    for (count, character) in pattern.chars().dedup_with_count() {
        if character == '\'' {
            is_in_quotes ^= count % 2 == 1;
            items.extend(vec![Item::Literal(character); count / 2]);
        } else if is_in_quotes || !character.is_ascii_alphabetic() {
            items.extend(vec![Item::Literal(character); count]);
        } else if count > MAX_FIELD_WIDTH {
            return Err(create_unsupported_error(format!(
                "a field of over {MAX_FIELD_WIDTH} letters"
            )));
        } else if "yYxMwDdEeaHhKkmsSZz".contains(character) && (character != 'z' || count < 4) {
            items.push(Item::Field(character, count));
        } else {
            return Err(create_unsupported_error(format!(
                "the field {character} of the date pattern {pattern:?}"
            )));
        }
    }
    Ok(items)
}

fn parse_mysql_pattern(pattern: &str) -> Result<Vec<Item>> {
    let (mut items, mut characters) = (Vec::new(), pattern.chars());
    while let Some(character) = characters.next() {
        let Some(name) = (if character == '%' { characters.next() } else { Some(character) })
        else {
            break;
        };
        match MYSQL_SPECIFIERS.split(',').find(|it| character == '%' && it.starts_with(name)) {
            Some(entry) => items.extend(parse_joda_pattern(&entry[2..])?),
            None if character == '%' && "wDUuVX".contains(name) => {
                return Err(create_argument_error(format!("a date format cannot have %{name}")));
            }
            None => items.push(Item::Literal(name)),
        }
    }
    Ok(items)
}

fn format_timestamp(
    items: &[Item],
    locale: Locale,
    value: &Value,
    rules: TimeZone,
) -> Result<Value> {
    let has_zone = matches!(value, Value::Zoned(..));
    let utc = round_time(value.as_integer(), 3);
    let (time, mut output) = (split_timestamp(convert_to_local(utc, &rules)?)?, String::new());
    for item in items {
        match *item {
            Item::Literal(character) => output.push(character),
            Item::Field(letter, count) if let Some(names) = item.list_names(locale)? => {
                output += names[usize::from(count >= 4)][get_number(&time, letter) as usize - 1]
            }
            Item::Field('S', count) => write!(
                output,
                "{:0<count$.count$}",
                format!("{:03}", time.nanosecond() / 1_000_000)
            )?,
            Item::Field('Z' | 'z', _) if !has_zone => {
                return Err(create_argument_error(
                    "a timestamp without a time zone has no field Z or z",
                ));
            }
            Item::Field('Z', count @ ..=2) => {
                output += &format_offset(get_offset(utc, &rules), if count == 2 { ":" } else { "" })
            }
            Item::Field('z', _) if let TimeZone::Named(zone) = rules => {
                match zone.get_abbreviation(utc) {
                    name if NAMED_REGIONS.iter().any(|it| zone.get_name().starts_with(it))
                        && name.starts_with(char::is_alphabetic) =>
                    {
                        output += &name
                    }
                    _ => {
                        return Err(create_unsupported_error(format!(
                            "the short name of the time zone {}",
                            zone.get_name()
                        )));
                    }
                }
            }
            Item::Field('Z' | 'z', _) => output += value.as_text(),
            Item::Field(letter @ ('y' | 'Y' | 'x'), 2) => {
                write!(output, "{:02}", get_number(&time, letter).abs() % 100)?
            }
            Item::Field(letter, count) => {
                let number = get_number(&time, letter);
                write!(output, "{}{:0count$}", if number < 0 { "-" } else { "" }, number.abs())?
            }
        }
    }
    Ok(output.into())
}

fn get_number(time: &NaiveDateTime, letter: char) -> i32 {
    (match letter {
        'y' => return time.year(),
        'Y' => time.year_ce().1,
        'x' => return time.iso_week().year(),
        'M' => time.month(),
        'w' => time.iso_week().week(),
        'D' => time.ordinal(),
        'd' => time.day(),
        'E' | 'e' => time.weekday().number_from_monday(),
        'a' => time.hour() / 12 + 1,
        'H' => time.hour(),
        'h' => time.hour12().1,
        'K' => time.hour() % 12,
        'k' => (time.hour() + 23) % 24 + 1,
        'm' => time.minute(),
        _ => time.second(),
    }) as i32
}

/// MySQL's parser ignores the zone, and its years have four digits at most.
fn parse_timestamp(
    items: &[Item],
    locale: Locale,
    values: &[Value],
    is_mysql: bool,
) -> Result<Value> {
    let (text, first_year) = (values[0].as_text(), values[2].as_integer() as i32);
    items.iter().try_for_each(|it| it.list_names(locale).map(drop))?;
    let parsed = read_fields(items, locale, text, first_year, is_mysql)
        .and_then(|(fields, zone)| Some((combine_fields(fields)?, zone)));
    let (local, zone) = parsed.ok_or_else(|| {
        create_argument_error(format!("{text:?} does not match the date pattern"))
    })?;
    if is_mysql {
        return Ok(local.into());
    }
    let zone = match zone {
        Some(name)
            if name.len() > 1
                && name.chars().all(char::is_alphabetic)
                && !["UTC", "GMT", "UT"].contains(&name) =>
        {
            return Err(create_unsupported_error(format!("parsing the zone name {name}")));
        }
        zone => Zone::parse(zone.unwrap_or(values[1].as_text()))?,
    };
    Ok(Value::Zoned(convert_existing_time(local, &zone)?, zone.name))
}

/// The letter and the number of each field, and the text of the zone.
type ParsedFields<'a> = (Vec<(char, i32)>, Option<&'a str>);

/// Returns the length of the longest of `names` that starts `text` in any case, and its number.
fn find_name(names: [&[&str]; 2], text: &str) -> Option<(usize, i32)> {
    let names = names.into_iter().flat_map(|it| it.iter().zip(1..));
    let matches = names.filter(|(name, _)| {
        let start = text.get(..name.len()).unwrap_or_default();
        start.chars().flat_map(char::to_lowercase).eq(name.chars().flat_map(char::to_lowercase))
    });
    matches.map(|(name, number)| (name.len(), number)).max()
}

fn read_fields<'a>(
    items: &[Item],
    locale: Locale,
    mut text: &'a str,
    first_year: i32,
    is_mysql: bool,
) -> Option<ParsedFields<'a>> {
    let (mut fields, mut zone) = (Vec::new(), None);
    for (index, item) in items.iter().enumerate() {
        let (letter, (length, number)) = match *item {
            Item::Literal(character) => (
                ' ',
                (
                    text.chars()
                        .next()
                        .filter(|it| it.eq_ignore_ascii_case(&character))?
                        .len_utf8(),
                    0,
                ),
            ),
            Item::Field(letter, _) if let Ok(Some(names)) = item.list_names(locale) => {
                (if letter == 'E' { 'e' } else { letter }, find_name(names, text)?)
            }
            Item::Field(letter @ ('Z' | 'z'), count) => {
                let name = &text[..text
                    .find(|it: char| !it.is_alphanumeric() && !"+-:/_".contains(it))
                    .unwrap_or(text.len())];
                zone = Some(Some(name).filter(|it| {
                    (letter == 'Z' && count < 3) == (it.starts_with(['+', '-']) || *it == "Z")
                })?);
                (' ', (name.len(), 0))
            }
            Item::Field(letter, count) => {
                let max_length = match letter {
                    'y' | 'Y' | 'x'
                        if is_mysql || items.get(index + 1).is_some_and(|it| it.is_numeric()) =>
                    {
                        count
                    }
                    'y' | 'Y' | 'x' => 9,
                    'S' => {
                        if is_mysql {
                            9
                        } else {
                            count
                        }
                    }
                    'D' => 3,
                    'e' => 1,
                    _ => 2,
                };
                let sign_length = usize::from(
                    "yx".contains(letter) && count != 2 && text.starts_with(['+', '-']),
                );
                let digits = text.bytes().skip(sign_length).take(max_length);
                let digits = &text[..sign_length + digits.take_while(u8::is_ascii_digit).count()];
                let number: i32 = if letter == 'S' && !digits.is_empty() {
                    format!("{digits:0<3.3}").parse().ok()?
                } else {
                    digits.parse().ok()?
                };
                let number = match (letter, count, digits.len()) {
                    ('y' | 'Y' | 'x', 2, 2) => first_year + (number + 100 - first_year % 100) % 100,
                    ('y', 2, _) if is_mysql => return None,
                    _ => number,
                };
                (if letter == 'Y' { 'y' } else { letter }, (digits.len(), number))
            }
        };
        if letter != ' ' {
            fields.push((letter, number));
        }
        text = &text[length..];
    }
    text.is_empty().then_some((fields, zone))
}
