//! `format` and `format_number`, which follow Java's `Formatter`.

use std::sync::LazyLock;

use datafusion::common::Result;
use itertools::Itertools;
use num_bigint::BigUint;
use regex_automata::meta::Regex;

use super::date_patterns::format_by_pattern;
use super::datetime::get_zone;
use super::encodings::find_group;
use super::formatting::{format_decimal, format_java_float, widen_real};
use super::locales::Locale;
use super::value::Value;
use super::{create_argument_error, create_unsupported_error};
use crate::Kernel;
use crate::calendar::MICROS_PER_SECOND;
use crate::result_size::check_allocation;

static SPECIFIER: LazyLock<Regex> = LazyLock::new(|| {
    let pattern = r"^(?<all>(?:(?<position>[0-9]+)\$)?(?<flags>[-+ 0,(#<]*)(?<width>[0-9]*)(?:\.(?<precision>[0-9]+))?(?<conversion>[tT]?.))";
    Regex::new(pattern).expect("the pattern is valid")
});

/// Pairs of the letter after `%t` and its pattern in Joda-Time.
const TIME_CONVERSIONS: &str = "A=EEEE,a=EEE,B=MMMM,b=MMM,d=dd,e=d,F=yyyy-MM-dd,H=HH,I=hh,j=DDD,M=mm,m=MM,R=HH:mm,S=ss,T=HH:mm:ss,Y=yyyy,y=yy";

const MAX_PRECISION: usize = 10_000;

/// `format` gets the locale first, and a `real`, a date or a timestamp as a row of its type's name and its value.
pub(super) const KERNELS: &[Kernel] = &[
    define_kernel!("format", nullable |[locale, pattern, values @ ..]| (!pattern.is_null()).then(|| format_values(pattern.as_text(), Locale::new(locale.as_text()), values)).transpose()?),
    define_kernel!("format_number", |[count]| {
        let (mut value, mut unit) = (count.as_float().trunc(), "");
        for next_unit in ["K", "M", "B", "T", "Q"] {
            if value.abs() >= 1000.0 {
                (value, unit) = (value / 1000.0, next_unit);
            }
        }
        let digits = round_digits(
            &format!("{:.60}", value.abs()),
            usize::from(value < 10.0) + usize::from(value < 100.0),
        );
        let digits = if digits.contains('.') {
            digits.trim_end_matches('0').trim_end_matches('.')
        } else {
            &digits
        };
        format!("{}{digits}{unit}", if value < 0.0 { "-" } else { "" })
    }),
];

fn format_values(pattern: &str, locale: Locale, values: &[Value]) -> Result<String> {
    let (mut output, mut rest, mut next_values) = (String::new(), pattern, values.iter());
    let mut last_value = None;
    let create_error =
        || create_argument_error(format!("the format {pattern:?} does not match its arguments"));
    while let Some((literal, specifier)) = rest.split_once('%') {
        let get_part = find_group(&SPECIFIER, specifier).ok_or_else(create_error)?;
        rest = &specifier[get_part("all").len()..];
        let (flags, conversion, precision) =
            (get_part("flags"), get_part("conversion"), get_part("precision").parse().ok());
        let width = get_part("width").parse().unwrap_or(0_usize);
        check_allocation("format", output.len().saturating_add(width))?;
        if precision.is_some_and(|it| it > MAX_PRECISION) {
            return Err(create_unsupported_error(format!("a precision over {MAX_PRECISION}")));
        } else if !has_valid_options(conversion, flags, width, precision) {
            return Err(create_error());
        }
        let value = match get_part("position").parse::<usize>() {
            _ if matches!(conversion, "%" | "n") => Some(&Value::Null),
            _ if flags.contains('<') => last_value,
            Ok(position) => values.get(position.wrapping_sub(1)),
            Err(_) => next_values.next(),
        };
        if !matches!(conversion, "%" | "n") {
            last_value = value;
        }
        let (type_name, value) = match value.ok_or_else(create_error)? {
            Value::List(pair) => (pair[0].as_text(), &pair[1]),
            value => ("", value),
        };
        let time_pattern = conversion.strip_prefix(['t', 'T']).and_then(|letter| {
            TIME_CONVERSIONS.split(',').find_map(|it| it.strip_prefix(letter)?.strip_prefix('='))
        });
        let text = match (conversion.to_lowercase().as_str(), value) {
            ("%", _) => "%".to_owned(),
            ("n", _) => "\n".to_owned(),
            ("b", value) => value.as_boolean().unwrap_or(!value.is_null()).to_string(),
            ("s", value) | (_, value @ Value::Null) => format_plainly(value, type_name, locale)?
                .chars()
                .take(precision.unwrap_or(usize::MAX))
                .collect(),
            _ if matches!(type_name, "date" | "timestamp")
                && let Some(pattern) = time_pattern =>
            {
                format_by_pattern(pattern, locale, &truncate_to_seconds(value))?
            }
            _ if matches!(type_name, "date" | "timestamp") => {
                return Err(create_unsupported_error(format!("%{conversion} of a {type_name}")));
            }
            ("x" | "o", Value::Integer(_)) if flags.contains(['+', ' ', '(']) => {
                return Err(create_error());
            }
            ("x", Value::Integer(value)) => add_prefix("0x", format!("{value:x}"), flags, width),
            ("o", Value::Integer(value)) => add_prefix("0", format!("{value:o}"), flags, width),
            ("d", Value::Integer(value)) => add_sign(value.to_string(), flags, width, locale)?,
            ("f", Value::Float(value)) if value.is_nan() => format_java_float(*value),
            ("f", Value::Float(value)) if value.is_infinite() => {
                add_sign(format_java_float(*value), &flags.replace([',', '0'], ""), 0, locale)?
            }
            ("f", Value::Float(_) | Value::Decimal(..)) => {
                let number = match *value {
                    Value::Decimal(digits, scale) => format_decimal(digits, scale),
                    _ => value.as_float().to_string(),
                };
                let point = if flags.contains('#') && precision == Some(0) { "." } else { "" };
                add_sign(
                    round_digits(&number, precision.unwrap_or(6)) + point,
                    flags,
                    width,
                    locale,
                )?
            }
            ("d" | "f" | "o" | "x", _) => return Err(create_error()),
            _ => return Err(create_unsupported_error(format!("%{conversion} in format"))),
        };
        let text = if conversion.starts_with(char::is_uppercase) {
            locale.convert_to_uppercase(&text)?
        } else {
            text
        };
        let padding = " ".repeat(width.saturating_sub(text.chars().count()));
        output.extend(if flags.contains('-') {
            [literal, &text, &padding]
        } else {
            [literal, &padding, &text]
        });
    }
    Ok(output + rest)
}

/// Returns whether Java accepts these options for `conversion`, whatever its argument is.
fn has_valid_options(
    conversion: &str,
    flags: &str,
    width: usize,
    precision: Option<usize>,
) -> bool {
    let (valid_flags, takes_precision) = match conversion {
        "n" => return flags.is_empty() && width == 0 && precision.is_none(),
        "d" => ("-+ 0,(<", false),
        "o" | "x" | "X" => ("-+ 0(#<", false),
        "b" | "B" | "h" | "H" | "s" | "S" => ("-<", true),
        "a" | "A" | "e" | "E" | "f" | "g" | "G" => ("-+ 0,(#<", true),
        _ => ("-<", false),
    };
    flags.chars().all(|it| valid_flags.contains(it))
        && flags.chars().all_unique()
        && (takes_precision || precision.is_none())
        && (width > 0 || !flags.contains(['-', '0']))
        && ![['-', '0'], ['+', ' ']].iter().any(|pair| pair.iter().all(|it| flags.contains(*it)))
}

fn truncate_to_seconds(value: &Value) -> Value {
    let micros = value.as_integer() - value.as_integer().rem_euclid(MICROS_PER_SECOND);
    if let Value::Zoned(_, zone) = value {
        Value::Zoned(micros, zone.clone())
    } else {
        micros.into()
    }
}

/// Returns the shortest form of ISO 8601 that has whole groups of three fractional digits.
fn format_java_timestamp(value: &Value, locale: Locale) -> Result<String> {
    let fraction = format!(".{:06}", value.as_integer().rem_euclid(MICROS_PER_SECOND));
    let format_part = |pattern| format_by_pattern(pattern, locale, &truncate_to_seconds(value));
    let time = format_part("yyyy-MM-dd'T'HH:mm:ss")?;
    let time = match fraction.trim_end_matches("000") {
        "." => time.strip_suffix(":00").unwrap_or(&time).to_owned(),
        fraction => time + fraction,
    };
    Ok(match value {
        Value::Zoned(_, zone) if zone.starts_with(['+', '-']) => time + zone,
        Value::Zoned(_, zone) => {
            let offset = get_zone(value)?.text_rules.get_offset_seconds(value.as_integer());
            match offset.abs() % 60 {
                _ if offset == 0 => format!("{time}Z[{zone}]"),
                0 => format!("{time}{}[{zone}]", format_part("ZZ")?),
                seconds => format!("{time}{}:{seconds:02}[{zone}]", format_part("ZZ")?),
            }
        }
        _ => time,
    })
}

fn format_plainly(value: &Value, type_name: &str, locale: Locale) -> Result<String> {
    Ok(match *value {
        Value::Null => "null".to_owned(),
        Value::Float(value) if type_name == "real" => format_java_float(widen_real(value)),
        _ if type_name == "date" => format_by_pattern("yyyy-MM-dd", locale, value)?,
        _ if type_name == "timestamp" => format_java_timestamp(value, locale)?,
        Value::Boolean(value) => value.to_string(),
        Value::Integer(value) => value.to_string(),
        Value::Float(value) => format_java_float(value),
        Value::Decimal(digits, scale) => format_decimal(digits, scale),
        _ => value.as_text().to_owned(),
    })
}

/// Rounds the decimal `number` half up to exactly `scale` fractional digits.
fn round_digits(number: &str, scale: usize) -> String {
    let magnitude = number.trim_start_matches('-');
    let (whole, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
    let digits: BigUint =
        format!("{whole}{fraction:0<0$.0$}", scale + 1).parse().unwrap_or_default();
    let digits = format!("{:0>1$}", ((digits + 5_u8) / 10_u8).to_string(), scale + 1);
    let (whole, fraction) = digits.split_at(digits.len() - scale);
    format!(
        "{}{whole}{}{fraction}",
        &number[..number.len() - magnitude.len()],
        if scale > 0 { "." } else { "" }
    )
}

/// Applies the `flags` for the `prefix` of a radix and for leading zeros to `digits`.
fn add_prefix(prefix: &str, digits: String, flags: &str, width: usize) -> String {
    let prefix = if flags.contains('#') { prefix } else { "" };
    let width = if flags.contains('0') { width } else { 0 };
    format!("{prefix}{}{digits}", "0".repeat(width.saturating_sub(prefix.len() + digits.len())))
}

/// Applies the `flags` for separators, signs and leading zeros to `number`.
fn add_sign(number: String, flags: &str, width: usize, locale: Locale) -> Result<String> {
    let symbols = locale.get_symbols()?;
    let magnitude = number.trim_start_matches('-');
    let (whole, fraction) = magnitude.split_at(magnitude.find('.').unwrap_or(magnitude.len()));
    let mut groups = whole.as_bytes().rchunks(3).rev().map(String::from_utf8_lossy);
    let separator = String::from_iter(flags.contains(',').then_some(symbols.group_separator));
    let digits =
        groups.join(&separator) + &fraction.replace('.', &symbols.decimal_separator.to_string());
    let (prefix, suffix) = match number.starts_with('-') {
        true if flags.contains('(') => ("(", ")"),
        true => ("-", ""),
        false => (["+", " "].into_iter().find(|it| flags.contains(it)).unwrap_or_default(), ""),
    };
    let zero_count = if flags.contains('0') {
        width.saturating_sub(prefix.len() + digits.chars().count() + suffix.len())
    } else {
        0
    };
    Ok(format!("{prefix}{}{digits}{suffix}", "0".repeat(zero_count)))
}
