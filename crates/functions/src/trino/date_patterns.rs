//! Formats and parses timestamps by the patterns of Joda-Time and of MySQL.

use std::collections::HashMap;
use std::fmt::Write;

use arrow::array::ArrayRef;
use chrono::{Datelike, NaiveDate, NaiveDateTime, Timelike, Weekday};
use datafusion::common::Result;
use itertools::Itertools;

use super::datetime::{convert_existing_time, format_offset, get_rules, round_time};
use super::value::Value;
use super::zones::Zone;
use super::{create_argument_error, create_unsupported_error, map_rows};
use crate::calendar::{convert_to_local, get_offset, split_timestamp};
use crate::time_zone::TimeZone;
use crate::{Arguments, Kernel};

const MONTHS: [&str; 12] = [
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
const WEEKDAYS: [&str; 7] =
    ["Monday", "Tuesday", "Wednesday", "Thursday", "Friday", "Saturday", "Sunday"];
/// The zones whose abbreviations Java shares with the IANA database.
const NAMED_REGIONS: [&str; 6] =
    ["America/", "Asia/Kolkata", "Asia/Shanghai", "Asia/Tokyo", "Australia/", "Europe/"];
/// Pairs of a specifier of MySQL and its pattern in Joda-Time.
const MYSQL_SPECIFIERS: &str = "a=EEE,b=MMM,c=M,d=dd,e=d,f=SSSSSS,H=HH,h=hh,I=hh,i=mm,j=DDD,k=H,l=h,M=MMMM,m=MM,p=a,\
    r=hh:mm:ss a,S=ss,s=ss,T=HH:mm:ss,v=ww,W=EEEE,x=xxxx,Y=yyyy,y=yy";

pub(super) const KERNELS: &[Kernel] = &[
    // `(pattern, timestamp with or without a zone)`.
    Kernel::new("pg.trino_date_format", |it| {
        apply_pattern(it, parse_mysql_pattern, |items, values| format_timestamp(items, &values[0]))
    }),
    Kernel::new("pg.trino_format_datetime", |it| {
        apply_pattern(it, parse_joda_pattern, |items, values| format_timestamp(items, &values[0]))
    }),
    // `(pattern, text, default zone, the first year that two digits denote)`.
    Kernel::new("pg.trino_date_parse", |it| {
        apply_pattern(it, parse_mysql_pattern, |items, values| parse_timestamp(items, values, true))
    }),
    Kernel::new("pg.trino_parse_datetime", |it| {
        apply_pattern(it, parse_joda_pattern, |items, values| parse_timestamp(items, values, false))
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
}

/// Compiles argument 0 whenever it changes, and applies it to the others.
fn apply_pattern(
    arguments: &Arguments,
    compile: fn(&str) -> Result<Vec<Item>>,
    apply: fn(&[Item], &[Value]) -> Result<Value>,
) -> Result<ArrayRef> {
    let (mut pattern, mut items) = (String::new(), Vec::new());
    map_rows(arguments, true, &mut |values| {
        if values[0].as_text() != pattern {
            (pattern, items) = (values[0].as_text().to_owned(), compile(values[0].as_text())?);
        }
        apply(&items, &values[1..])
    })
}

/// Formats a timestamp with or without a zone by a `pattern` of Joda-Time.
pub(super) fn format_by_pattern(pattern: &str, value: &Value) -> Result<String> {
    Ok(format_timestamp(&parse_joda_pattern(pattern)?, value)?.as_text().to_owned())
}

fn parse_joda_pattern(pattern: &str) -> Result<Vec<Item>> {
    let (mut items, mut is_in_quotes) = (Vec::new(), false);
    for (count, character) in pattern.chars().dedup_with_count() {
        if character == '\'' {
            is_in_quotes ^= count % 2 == 1;
            items.extend(vec![Item::Literal(character); count / 2]);
        } else if is_in_quotes || !character.is_ascii_alphabetic() {
            items.extend(vec![Item::Literal(character); count]);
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

fn format_timestamp(items: &[Item], value: &Value) -> Result<Value> {
    let (rules, has_zone) = (get_rules(value)?, matches!(value, Value::Zoned(..)));
    let utc = round_time(value.as_integer(), 3);
    let (time, mut output) = (split_timestamp(convert_to_local(utc, &rules)?)?, String::new());
    let select_name = |name: &'static str, count| if count >= 4 { name } else { &name[..3] };
    for item in items {
        match *item {
            Item::Literal(character) => output.push(character),
            Item::Field('M', count @ 3..) => {
                output += select_name(MONTHS[time.month0() as usize], count)
            }
            Item::Field('E', count) => {
                output += select_name(WEEKDAYS[time.weekday() as usize], count)
            }
            Item::Field('a', _) => output += if time.hour() < 12 { "AM" } else { "PM" },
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
            Item::Field(letter, count) => write!(output, "{:0count$}", get_number(&time, letter))?,
        }
    }
    Ok(output.into())
}

fn get_number(time: &NaiveDateTime, letter: char) -> i32 {
    (match letter {
        'y' | 'Y' => return time.year(),
        'x' => return time.iso_week().year(),
        'M' => time.month(),
        'w' => time.iso_week().week(),
        'D' => time.ordinal(),
        'd' => time.day(),
        'e' => time.weekday().number_from_monday(),
        'H' => time.hour(),
        'h' => time.hour12().1,
        'K' => time.hour() % 12,
        'k' => (time.hour() + 23) % 24 + 1,
        'm' => time.minute(),
        _ => time.second(),
    }) as i32
}

/// MySQL's parser ignores the zone, and its years have four digits at most.
fn parse_timestamp(items: &[Item], values: &[Value], is_mysql: bool) -> Result<Value> {
    let (text, first_year) = (values[0].as_text(), values[2].as_integer() as u32);
    let parsed = read_fields(items, text, first_year, is_mysql)
        .and_then(|(fields, zone)| Some((combine_fields(&fields)?, zone)));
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

/// Returns the number of each field by its letter, and the text of the zone.
fn read_fields<'a>(
    items: &[Item],
    mut text: &'a str,
    first_year: u32,
    is_mysql: bool,
) -> Option<(HashMap<char, u32>, Option<&'a str>)> {
    let (mut fields, mut zone) = (HashMap::new(), None);
    for (index, item) in items.iter().enumerate() {
        let find_name = |names: &[&str]| {
            let names = names.iter().zip(1..).flat_map(|(name, number)| {
                [(*name, number), (name.get(..3).unwrap_or(name), number)]
            });
            names
                .into_iter()
                .find(|it| {
                    text.get(..it.0.len()).is_some_and(|start| start.eq_ignore_ascii_case(it.0))
                })
                .map(|it| (it.0.len(), it.1))
        };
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
            Item::Field('M', 3..) => ('M', find_name(&MONTHS)?),
            Item::Field('E', _) => ('e', find_name(&WEEKDAYS)?),
            Item::Field('a', _) => ('a', find_name(&["AM", "PM"])?),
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
                let digits =
                    &text[..text.bytes().take(max_length).take_while(u8::is_ascii_digit).count()];
                let number: u32 = if letter == 'S' && !digits.is_empty() {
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
        fields.insert(letter, number);
        text = &text[length..];
    }
    text.is_empty().then_some((fields, zone))
}

fn combine_fields(fields: &HashMap<char, u32>) -> Option<i64> {
    let get = |letter| fields.get(&letter).copied();
    // Joda-Time's default year for a month or a day is a leap year.
    let year = get('y').unwrap_or(if get('M').or(get('d')).is_some() { 2000 } else { 1970 }) as i32;
    let mut date = match (get('x'), get('D')) {
        (Some(year), _) => NaiveDate::from_isoywd_opt(year as i32, 1, Weekday::Mon)?,
        (_, Some(ordinal)) => NaiveDate::from_yo_opt(year, ordinal)?,
        _ => NaiveDate::from_ymd_opt(year, get('M').unwrap_or(1), get('d').unwrap_or(1))?,
    };
    if get('w').or(get('e')).is_some() {
        let weekday = get('e')
            .map_or(Some(Weekday::Mon), |it| Weekday::try_from(it.checked_sub(1)? as u8).ok())?;
        date = NaiveDate::from_isoywd_opt(
            date.iso_week().year(),
            get('w').unwrap_or(date.iso_week().week()),
            weekday,
        )?;
    }
    let hour = match (get('H'), get('k'), get('h'), get('K')) {
        (Some(hour), ..) => hour,
        (_, Some(hour @ 1..=24), ..) => hour % 24,
        (_, None, Some(hour @ 1..=12), _) | (_, None, None, Some(hour @ ..12)) => {
            hour % 12 + 12 * (get('a').unwrap_or(1) - 1)
        }
        (_, None, None, None) => 12 * (get('a').unwrap_or(1) - 1),
        _ => return None,
    };
    let time = date.and_hms_milli_opt(
        hour,
        get('m').unwrap_or(0),
        get('s').unwrap_or(0),
        get('S').unwrap_or(0),
    )?;
    Some(time.and_utc().timestamp_micros())
}
