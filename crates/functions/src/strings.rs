//! `||`, `format`, `levenshtein`, the quoting functions, the escapes of `LIKE`, and the lines of `encode`.

use std::collections::HashSet;
use std::fmt::Write;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, Int32Array, StringViewArray, StringViewBuilder};
use arrow::compute::cast;
use arrow::compute::kernels::concat_elements::concat_elements_dyn;
use datafusion::common::{DataFusionError, Result};
use itertools::Itertools;
use num_bigint::BigUint;
use shoal_core::ErrorKind;

use super::numeric::parse_decimal;
use super::text::format_each;
use super::{Arguments, Kernel, get_row};
use crate::bounded_functions::count_argument_bytes;
use crate::deadline::check_cancellation;
use crate::error::wrap_error;
use crate::result_size::{check_allocation, check_result_bytes};

/// `(T, T) -> T` for text or bytes.
pub const CONCATENATE: Kernel = Kernel::new("pg.concatenate", |arguments| {
    let operands = &arguments.values[..2];
    check_allocation("operator ||", count_argument_bytes(operands, arguments.row_count)?)?;
    let get_operand = |index| {
        Ok::<_, DataFusionError>(cast(&arguments.get_array(index)?, arguments.return_type)?)
    };
    Ok(concat_elements_dyn(&get_operand(0)?, &get_operand(1)?)?)
});
/// `(text, text) -> integer`.
pub const EDIT_DISTANCE: Kernel = Kernel::new("pg.levenshtein", |arguments| {
    let columns = arguments.get_text_columns()?;
    let distances = (0..arguments.row_count).map(|row| {
        get_row(&columns, row).map(|[left, right]| measure_edit_distance(left, right)).transpose()
    });
    Ok(Arc::new(distances.collect::<Result<Int32Array>>()?))
});
/// `(pattern, text…) -> text`.
pub const FORMAT: Kernel = Kernel::new("pg.format", format_rows);
/// `(text) -> text`.
pub const QUOTE_IDENTIFIER: Kernel =
    Kernel::new("pg.quote_ident", |it| format_each(&it.get_texts(0)?, write_identifier));
/// `(text) -> text`.
pub const QUOTE_LITERAL: Kernel =
    Kernel::new("pg.quote_literal", |it| format_each(&it.get_texts(0)?, write_literal));
/// `(text) -> text`: the value as a field in the text of a row.
pub const QUOTE_FIELD: Kernel = Kernel::new("pg.quote_field", |arguments| {
    format_each(&arguments.get_texts(0)?, |output, text| {
        let is_special = |it| matches!(it, '"' | '\\' | '(' | ')' | ',' | ' ' | '\t'..='\r');
        let quote = if text.is_empty() || text.contains(is_special) { "\"" } else { "" };
        output.extend([quote, &text.replace('\\', r"\\").replace('"', r#""""#), quote]);
        Ok(())
    })
});
/// `(pattern of LIKE, escape) -> text`: the same pattern with the backslash as its escape.
pub const TRANSLATE_LIKE: Kernel = Kernel::new("pg.translate_like", |arguments| {
    arguments.map_texts(|[pattern, escape]| translate_like_pattern(pattern, escape).map(Some))
});
/// `(text) -> text`: base64 with a newline after each full line.
pub const WRAP_LINES: Kernel = Kernel::new("pg.wrap_lines", |arguments| {
    format_each(&arguments.get_texts(0)?, |output, mut text| {
        while let Some((line, rest)) = text.split_at_checked(BASE64_LINE_LENGTH) {
            let is_padded = line.ends_with('=');
            output.extend([line, if is_padded { "" } else { "\n" }]);
            text = rest;
        }
        output.push_str(text);
        Ok(())
    })
});

const BASE64_LINE_LENGTH: usize = 76;
/// The most pairs of characters that are compared between two preemption points.
const MAX_UNCHECKED_PAIR_COUNT: usize = 1 << 20;

/// The keywords that PostgreSQL doesn't accept as a name in every position.
const KEYWORDS: &str = "\
    all analyse analyze and any array as asc asymmetric authorization between bigint binary bit \
    boolean both case cast char character check coalesce collate collation column concurrently \
    constraint create cross current_catalog current_date current_role current_schema \
    current_time current_timestamp current_user dec decimal default deferrable desc distinct do \
    else end except exists extract false fetch float for foreign freeze from full grant greatest \
    group grouping having ilike in initially inner inout int integer intersect interval into is \
    isnull join json json_array json_arrayagg json_exists json_object json_objectagg json_query \
    json_scalar json_serialize json_table json_value lateral leading least left like limit \
    localtime localtimestamp merge_action national natural nchar none normalize not notnull null \
    nullif numeric offset on only or order out outer overlaps overlay placing position precision \
    primary real references returning right row select session_user setof similar smallint some \
    substring symmetric system_user table tablesample then time timestamp to trailing treat trim \
    true union unique user using values varchar variadic verbose when where window with \
    xmlattributes xmlconcat xmlelement xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot \
    xmlserialize xmltable";

#[derive(Clone, Copy)]
enum Conversion {
    Text,
    Identifier,
    Literal,
    /// Java's `%f`, which PostgreSQL lacks.
    Number {
        scale: u8,
        has_separators: bool,
    },
}

enum Item {
    Literal(String),
    Specifier { conversion: Conversion, argument_index: usize, width: u16, is_left_aligned: bool },
}

fn write_identifier(output: &mut String, name: &str) -> Result<()> {
    static KEYWORD_SET: LazyLock<HashSet<&str>> = LazyLock::new(|| KEYWORDS.split(' ').collect());
    let is_plain = name.starts_with(|it: char| !it.is_ascii_digit())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_'))
        && !KEYWORD_SET.contains(name);
    if is_plain {
        output.push_str(name);
        return Ok(());
    }
    Ok(write!(output, "\"{}\"", name.replace('"', "\"\""))?)
}

fn write_literal(output: &mut String, text: &str) -> Result<()> {
    let prefix = if text.contains('\\') { "E" } else { "" };
    Ok(write!(output, "{prefix}'{}'", text.replace('\\', "\\\\").replace('\'', "''"))?)
}

fn translate_like_pattern(pattern: &str, escape: &str) -> Result<String> {
    let create_error = |message| wrap_error(ErrorKind::InvalidEscape, message);
    let escape = escape.chars().at_most_one();
    let escape = escape.map_err(|_| create_error("the ESCAPE of LIKE must be one character"))?;
    let (mut output, mut characters) = (String::new(), pattern.chars());
    while let Some(character) = characters.next() {
        if Some(character) == escape {
            let escaped = characters.next();
            let escaped =
                escaped.ok_or_else(|| create_error("a LIKE pattern ends with its escape"))?;
            output.extend(['\\', escaped]);
        } else {
            output.extend((character == '\\').then_some('\\').into_iter().chain([character]));
        }
    }
    Ok(output)
}

fn format_rows(arguments: &Arguments) -> Result<ArrayRef> {
    let columns = (1..arguments.values.len() - 1).map(|index| arguments.get_texts(index));
    let columns: Vec<_> = columns.collect::<Result<_>>()?;
    let (mut results, mut text) = (StringViewBuilder::new(), String::new());
    let mut total_bytes = 0;
    let compile = |pattern: &str| compile_pattern(pattern, columns.len());
    arguments.for_each_compiled(0, compile, |row, items| {
        text.clear();
        for item in items.into_iter().flatten() {
            write_item(&mut text, item, &columns, row)?;
            check_result_bytes("format", total_bytes + text.len())?;
        }
        total_bytes += text.len();
        results.append_option(items.map(|_| &text));
        Ok(())
    })?;
    Ok(Arc::new(results.finish()))
}

fn write_item(
    output: &mut String,
    item: &Item,
    columns: &[StringViewArray],
    row: usize,
) -> Result<()> {
    match *item {
        Item::Literal(ref text) => output.push_str(text),
        Item::Specifier { conversion, argument_index, width, is_left_aligned } => {
            let (column, start) = (&columns[argument_index], output.len());
            match (conversion, column.is_valid(row).then(|| column.value(row))) {
                (Conversion::Identifier, Some(name)) => write_identifier(output, name)?,
                (Conversion::Identifier, None) => {
                    return Err(create_format_error("NULL cannot be an identifier"));
                }
                (Conversion::Literal, Some(text)) => write_literal(output, text)?,
                (Conversion::Literal, None) => output.push_str("NULL"),
                (Conversion::Text, text) => output.push_str(text.unwrap_or_default()),
                (Conversion::Number { scale, .. }, None) => {
                    output.extend("null".chars().take(scale.into()));
                }
                (Conversion::Number { scale, has_separators }, Some(text)) => {
                    output.push_str(&format_number(text, scale, has_separators)?);
                }
            }
            let padding = usize::from(width).saturating_sub(output[start..].chars().count());
            output.insert_str(
                if is_left_aligned { output.len() } else { start },
                &" ".repeat(padding),
            );
        }
    }
    Ok(())
}

/// Rounds the number `text` to `scale` fractional digits, with halves away from zero.
fn format_number(text: &str, scale: u8, has_separators: bool) -> Result<String> {
    if matches!(text, "NaN" | "Infinity" | "-Infinity") {
        return Ok(text.to_owned());
    }
    let (digits, _, input_scale) = parse_decimal(text).ok_or_else(|| {
        create_format_error(&format!("{text:?} is not a number of up to 38 digits"))
    })?;
    let [unit, divisor] = [scale, input_scale as u8].map(|it| BigUint::from(10_u8).pow(it.into()));
    let rounded = (digits.unsigned_abs() * &unit + &divisor / 2_u8) / divisor;
    let mut result = (&rounded / &unit).to_string();
    if has_separators {
        (1..result.len()).rev().skip(2).step_by(3).for_each(|index| result.insert(index, ','));
    }
    if scale > 0 {
        write!(result, ".{:01$}", rounded % unit, usize::from(scale))?;
    }
    Ok(if text.starts_with('-') { format!("-{result}") } else { result })
}

/// A specifier is `%[position$][-][width]conversion`. `f` also takes `,` and a precision.
fn compile_pattern(mut pattern: &str, argument_count: usize) -> Result<Vec<Item>> {
    let (mut items, mut position) = (Vec::new(), 0);
    while let Some((literal, rest)) = pattern.split_once('%') {
        items.push(Item::Literal(literal.to_owned()));
        if let Some(rest) = rest.strip_prefix('%') {
            items.push(Item::Literal("%".to_owned()));
            pattern = rest;
            continue;
        }
        let create_error = || {
            create_format_error(
                "a specifier must be %[position$][-][width] and s, I, L or [.precision]f",
            )
        };
        let end = rest.find(['s', 'I', 'L', 'f']).ok_or_else(create_error)?;
        let options;
        (position, options) = match rest[..end].split_once('$') {
            Some((digits, options)) => (digits.parse().map_err(|_| create_error())?, options),
            None => (position + 1, &rest[..end]),
        };
        if !(1..=argument_count).contains(&position) {
            return Err(create_format_error(&format!("there is no argument {position}")));
        }
        let mut digits = options.trim_start_matches('-');
        let conversion = match rest.as_bytes()[end] {
            b's' => Conversion::Text,
            b'I' => Conversion::Identifier,
            b'L' => Conversion::Literal,
            _ => {
                let (width, scale) = digits.split_once('.').unwrap_or((digits, "6"));
                digits = width.trim_start_matches(',');
                // Java reads these as flags.
                let has_flag = digits.starts_with(['0', '+']);
                let scale = scale.parse().ok().filter(|_| !has_flag).ok_or_else(create_error)?;
                Conversion::Number { scale, has_separators: width.starts_with(',') }
            }
        };
        items.push(Item::Specifier {
            conversion,
            argument_index: position - 1,
            width: if digits.is_empty() {
                0
            } else {
                digits.parse().map_err(|_| create_error())?
            },
            is_left_aligned: options.starts_with('-'),
        });
        pattern = &rest[end + 1..];
    }
    items.push(Item::Literal(pattern.to_owned()));
    Ok(items)
}

fn create_format_error(reason: &str) -> DataFusionError {
    wrap_error(ErrorKind::InvalidParameter, format!("invalid call of format: {reason}"))
}

/// One pair of long values takes hours, so unlike DataFusion's function this one is preemptible.
fn measure_edit_distance(left: &str, right: &str) -> Result<i32> {
    let right = right.chars().collect_vec();
    // From the characters of `left` so far to each prefix of `right`.
    let (mut distances, mut pair_count) = ((0..=right.len() as i32).collect_vec(), 0);
    for character in left.chars() {
        pair_count += right.len();
        if pair_count > MAX_UNCHECKED_PAIR_COUNT {
            pair_count = 0;
            check_cancellation()?;
        }
        let (mut diagonal, mut previous) = (distances[0], distances[0] + 1);
        distances[0] = previous;
        for (distance, &other) in std::iter::zip(&mut distances[1..], &right) {
            previous =
                (diagonal + i32::from(character != other)).min(*distance + 1).min(previous + 1);
            diagonal = std::mem::replace(distance, previous);
        }
    }
    Ok(distances[right.len()])
}
