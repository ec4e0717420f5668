//! JSON functions and casts. A `json` value is its text, without white space.

use std::collections::BTreeMap;

use datafusion::common::Result;
use itertools::Itertools;
use serde_json::value::RawValue;

use super::arrays::create_map;
use super::casts::{cast_value, create_cast_error};
use super::formatting::{format_java_float, format_scalar, widen_real};
use super::json_text::{
    self, decode_string, decode_units, quote_string, quote_units, read_root, split_value,
};
use super::types::TrinoType;
use super::value::Value;
use super::zones::Zone;
use super::{create_argument_error, create_unsupported_error};
use crate::Kernel;
use crate::json::{list_elements, parse_json, parse_path};

const MAX_DEPTH: usize = 128;

/// The form in which a function prints JSON.
#[derive(Clone, Copy, PartialEq)]
enum Style {
    /// With all members of an object, in their order.
    Copied,
    /// The same, without escapes for the characters beyond U+FFFF.
    Unescaped,
    /// The last of several equal keys gives its value to the first.
    Merged,
    /// The same, in the order of the keys.
    Sorted,
}

pub(super) const KERNELS: &[Kernel] = &[
    define_kernel!("json_parse", |[text]| normalize_json(
        parse_json(text.as_text())?,
        Style::Sorted,
        0
    )?),
    define_kernel!("json_extract", |[text, path]| follow_path(text, path)?
        .map(|it| normalize_json(it, Style::Copied, 0))
        .transpose()?),
    define_kernel!("json_extract_scalar", |[text, path]| follow_path(text, path)?
        .and_then(get_scalar_text)),
    define_kernel!("json_size", |[text, path]| follow_path(text, path)?
        .map(|it| list_children(it).len())),
    define_kernel!("is_json_scalar", |[text]| !parse_json(text.as_text())?
        .get()
        .starts_with(['[', '{'])),
    define_kernel!("json_array_length", |[text]| parse_array(text).map(|it| it.len())),
    define_kernel!("json_array_contains", |[text, value]| {
        let has_match = read_elements(text).any(|element| match (value, element.get()) {
            (Value::Integer(value), text) => text.parse() == Ok(*value),
            (Value::Float(value), text) => {
                text.contains(['.', 'e', 'E']) && text.parse() == Ok(*value)
            }
            (Value::Boolean(value), text) => text.parse() == Ok(*value),
            (value, text) => text.starts_with('"') && decode_string(text) == value.as_text(),
        });
        (has_match || parse_array(text).is_some()).then_some(has_match)
    }),
    // A string loses its quotes, although the result is `json`.
    define_kernel!("json_array_get", |[text, index]| {
        let element = match index.as_integer() {
            index @ 0.. => read_elements(text).nth(index as usize),
            index => parse_array(text).and_then(|it| it.into_iter().rev().nth(!index as usize)),
        };
        match element {
            Some(element) if element.get().starts_with(['[', '{']) => {
                Some(normalize_json(element, Style::Unescaped, 0)?)
            }
            element => element.and_then(get_scalar_text),
        }
    }),
    // `(key, json, …)`. The members have the order of Java's `HashMap`.
    define_kernel!(
        "json_object",
        nullable | values | {
            let members = values.chunks(2).map(|it| {
                (it[0].as_text(), if it[1].is_null() { "null" } else { it[1].as_text() })
            });
            if values.iter().step_by(2).any(Value::is_null)
                || !members.clone().map(|it| it.0).all_unique()
            {
                return Err(create_unsupported_error("json_object with a NULL or a repeated key"));
            }
            let bucket_count = (members.len() * 4).div_ceil(3).next_power_of_two().max(16) as u32;
            let find_bucket = |member: &(&str, &str)| {
                let hash = member
                    .0
                    .encode_utf16()
                    .fold(0_u32, |hash, unit| hash.wrapping_mul(31).wrapping_add(unit.into()));
                (hash ^ hash >> 16) % bucket_count
            };
            format_object(
                members.sorted_by_key(find_bucket).map(|it| Ok((it.0.to_owned(), it.1.to_owned()))),
            )?
        }
    ),
    define_kernel!(
        "json_array",
        nullable
            | values
            | format_array(
                values.iter().filter(|it| !it.is_null()).map(|it| Ok(it.as_text().to_owned()))
            )?
    ),
    // `(text, SQL/JSON path) -> array(json)`: the items, or NULL after an error.
    define_kernel!(
        "json_items",
        |[text, path]| match select_items(text.as_text(), path.as_text())? {
            Some(items) => items
                .into_iter()
                .map(|it| normalize_json(it, Style::Merged, 0))
                .collect::<Result<_>>()?,
            None => Value::Null,
        }
    ),
];

fn parse_array(text: &Value) -> Option<Vec<&RawValue>> {
    list_elements(read_root(text.as_text())?)
}

/// Yields the elements of an array, up to any invalid text.
fn read_elements(text: &Value) -> impl Iterator<Item = &RawValue> {
    let children = json_text::list_children(text.as_text());
    children.map_while(|it| Some(split_value(it.text).filter(|_| it.key.is_none())?.0))
}

/// Returns the elements of an array, or the values of an object.
fn list_children(json: &RawValue) -> Vec<&RawValue> {
    json_text::list_children(json.get()).map_while(|it| Some(split_value(it.text)?.0)).collect()
}

/// Yields the quoted keys and the values of an object.
fn list_members(json: &RawValue) -> impl Iterator<Item = (&str, &RawValue)> {
    json_text::list_children(json.get()).map_while(|it| Some((it.key?, split_value(it.text)?.0)))
}

/// Of several members with `key`, SQL/JSON takes the last.
fn find_member<'a>(json: &'a RawValue, key: &str) -> Option<&'a RawValue> {
    list_members(json).filter(|it| decode_string(it.0) == key).last().map(|it| it.1)
}

/// Reads `text` only up to the end of the value at `path`, and takes the first of several equal keys.
fn follow_path<'a>(text: &'a Value, path: &Value) -> Result<Option<&'a RawValue>> {
    let follow_step = |parent: &'a str, step: &str| {
        let position = step.parse::<usize>().ok();
        let child = json_text::list_children(parent).enumerate().find(|(index, child)| {
            child.key.map_or(position == Some(*index), |key| decode_string(key) == step)
        });
        Some(child?.1.text)
    };
    let steps = parse_path(path.as_text())?;
    if steps.is_empty() {
        return Ok(read_root(text.as_text()));
    }
    let start = steps.iter().try_fold(text.as_text(), |parent, step| follow_step(parent, step));
    Ok(start.and_then(split_value).map(|it| it.0))
}

/// Returns `None` for `null`, an array or an object.
fn get_scalar_text(json: &RawValue) -> Option<String> {
    match json.get() {
        text if text.starts_with('"') => Some(decode_string(text).into_owned()),
        text => (!text.starts_with(['[', '{', 'n'])).then(|| text.to_owned()),
    }
}

fn format_object(members: impl Iterator<Item = Result<(String, String)>>) -> Result<String> {
    join_members(members.map_ok(|(key, json)| (quote_string(&key), json)))
}

/// The keys of `members` have their quotes.
fn join_members(members: impl Iterator<Item = Result<(String, String)>>) -> Result<String> {
    members
        .map_ok(|(key, json)| format!("{key}:{json}"))
        .process_results(|mut it| format!("{{{}}}", it.join(",")))
}

fn format_array(elements: impl Iterator<Item = Result<String>>) -> Result<String> {
    elements.process_results(|mut it| format!("[{}]", it.join(",")))
}

fn format_float(value: f64) -> String {
    if value.is_finite() {
        format_java_float(value)
    } else {
        quote_string(&format_java_float(value))
    }
}

/// Prints `json` as Jackson does.
fn normalize_json(json: &RawValue, style: Style, depth: usize) -> Result<String> {
    let (text, normalize_child) = (json.get(), |child| normalize_json(child, style, depth + 1));
    let quote = |units: Vec<u16>| quote_units(units, style != Style::Unescaped);
    match text.as_bytes()[0] {
        _ if depth > MAX_DEPTH => Err(create_unsupported_error(format!(
            "JSON that is nested over {MAX_DEPTH} levels deep"
        ))),
        b'[' => format_array(list_children(json).into_iter().map(normalize_child)),
        b'{' => {
            let mut members = list_members(json).map(|it| (decode_units(it.0), it.1)).collect_vec();
            if matches!(style, Style::Merged | Style::Sorted) {
                let mut last_values = BTreeMap::from_iter(members.iter().cloned());
                members = match style {
                    Style::Sorted => last_values.into_iter().collect(),
                    _ => members.iter().filter_map(|it| last_values.remove_entry(&it.0)).collect(),
                };
            }
            join_members(
                members.into_iter().map(|(key, child)| Ok((quote(key), normalize_child(child)?))),
            )
        }
        b'"' => Ok(quote(decode_units(text))),
        _ if let (true, Ok(number)) = (text.contains(['.', 'e', 'E']), text.parse::<f64>()) => {
            Ok(format_float(number))
        }
        _ => Ok(if text == "-0" { "0" } else { text }.to_owned()),
    }
}

/// Evaluates a path of members and subscripts in the mode `lax` or `strict`. Returns `None` after an error.
fn select_items<'a>(text: &'a str, path: &str) -> Result<Option<Vec<&'a RawValue>>> {
    let create_error = || {
        create_unsupported_error(format!(
            "the JSON path {path:?}, which has more than members and subscripts,"
        ))
    };
    let (mode, steps) = path.split_once('$').ok_or_else(create_error)?;
    let is_lax = ["strict", "lax"].iter().position(|it| it.eq_ignore_ascii_case(mode.trim()));
    let is_lax = is_lax.ok_or_else(|| {
        create_argument_error(format!("the JSON path {path:?} must start with lax or strict"))
    })? == 1;
    let (mut rest, mut items) = (steps.trim(), read_root(text).map(|it| vec![it]));
    while !rest.is_empty() {
        let (is_subscript, step);
        (is_subscript, (step, rest)) =
            match (rest.strip_prefix('['), rest.strip_prefix(".\""), rest.strip_prefix('.')) {
                (Some(rest), ..) => (true, rest.split_once(']').ok_or_else(create_error)?),
                (_, Some(rest), _) => (false, rest.split_once('"').ok_or_else(create_error)?),
                (.., Some(rest))
                    if rest.starts_with(|it: char| it.is_alphabetic() || it == '_') =>
                {
                    (
                        false,
                        rest.split_at(
                            rest.find(|it: char| !it.is_alphanumeric() && it != '_')
                                .unwrap_or(rest.len()),
                        ),
                    )
                }
                _ => return Err(create_error()),
            };
        let index = step.trim().parse::<usize>().ok();
        if is_subscript && index.is_none() && !matches!(step.trim(), "*" | "last") {
            return Err(create_error());
        }
        let follow_step = |item: &'a RawValue| {
            let elements = list_elements(item)
                .filter(|_| is_lax || is_subscript)
                .or((is_lax || !is_subscript).then(|| vec![item]))?;
            let found = match index {
                _ if !is_subscript => {
                    elements.into_iter().map(|it| find_member(it, step)).collect()
                }
                Some(index) => vec![elements.get(index).copied()],
                None if step.trim() == "last" => vec![elements.last().copied()],
                None => elements.into_iter().map(Some).collect(),
            };
            if is_lax {
                Some(found.into_iter().flatten().collect_vec())
            } else {
                found.into_iter().collect()
            }
        };
        items = items
            .and_then(|it| it.into_iter().map(follow_step).collect::<Option<Vec<_>>>())
            .map(|it| it.concat());
    }
    Ok(items)
}

pub(super) fn convert_to_json(value: &Value, source: &TrinoType) -> Result<String> {
    match (source, value) {
        (_, Value::Null) => Ok("null".to_owned()),
        (TrinoType::Real, &Value::Float(value)) => Ok(format_float(widen_real(value))),
        (_, &Value::Float(value)) => Ok(format_float(value)),
        (TrinoType::Array(element_type), _) => {
            format_array(value.as_list().iter().map(|it| convert_to_json(it, element_type)))
        }
        (TrinoType::Row(fields), _) => {
            format_object(fields.iter().zip(value.as_list()).map(|((name, field_type), it)| {
                Ok((name.clone().unwrap_or_default(), convert_to_json(it, field_type)?))
            }))
        }
        (TrinoType::Map(key_type, value_type), _) => {
            let format_key = |key: &Value| {
                if let Value::Float(key) = *key {
                    Ok(format_java_float(key))
                } else {
                    format_scalar(key, key_type)
                }
            };
            let members = value
                .as_map()
                .iter()
                .map(|(key, value)| Ok((format_key(key)?, convert_to_json(value, value_type)?)));
            format_object(members.collect::<Result<Vec<_>>>()?.into_iter().sorted().map(Ok))
        }
        _ if source.is_number() || matches!(source, TrinoType::Boolean | TrinoType::Json) => {
            format_scalar(value, source)
        }
        _ => Ok(quote_string(&format_scalar(value, source)?)),
    }
}

pub(super) fn convert_from_json(text: &str, target: &TrinoType, zone: &Zone) -> Result<Value> {
    let (json, create_error) = (parse_json(text)?, || create_cast_error(text, target));
    let convert_part = |part: &RawValue, target| convert_from_json(part.get(), target, zone);
    let convert_scalar = |value: Value, source| cast_value(&value, &source, target, zone);
    match (target, json.get().as_bytes()[0]) {
        (TrinoType::Json, _) => normalize_json(json, Style::Sorted, 0).map(Value::Text),
        (_, b'n') => Ok(Value::Null),
        (TrinoType::Array(element_type), b'[') => {
            list_children(json).into_iter().map(|it| convert_part(it, element_type)).collect()
        }
        (TrinoType::Map(key_type, value_type), b'{') => {
            let convert_member = |(key, value): (&str, _)| {
                Ok((
                    cast_value(
                        &decode_string(key).as_ref().into(),
                        &TrinoType::VARCHAR,
                        key_type,
                        zone,
                    )?,
                    convert_part(value, value_type)?,
                ))
            };
            create_map(list_members(json).map(convert_member).collect::<Result<_>>()?)
        }
        (TrinoType::Row(fields), b'[') if list_children(json).len() == fields.len() => {
            list_children(json)
                .into_iter()
                .zip(fields)
                .map(|(it, field)| convert_part(it, &field.1))
                .collect()
        }
        (TrinoType::Row(fields), b'{') if fields.iter().all(|it| it.0.is_some()) => {
            let members = list_members(json).map(|it| (decode_string(it.0), it.1)).collect_vec();
            fields
                .iter()
                .map(|(name, field_type)| {
                    let member = members
                        .iter()
                        .filter(|it| Some(it.0.to_lowercase()) == *name)
                        .at_most_one()
                        .map_err(|_| create_error())?;
                    member.map_or(Ok(Value::Null), |it| convert_part(it.1, field_type))
                })
                .collect()
        }
        (_, b'[' | b'{') => Err(create_error()),
        _ if target.is_nested() => Err(create_error()),
        (_, b'"') => convert_scalar(get_scalar_text(json).into(), TrinoType::VARCHAR),
        (_, first @ (b't' | b'f')) => convert_scalar((first == b't').into(), TrinoType::Boolean),
        (TrinoType::Decimal(..), _) => convert_scalar(json.get().into(), TrinoType::VARCHAR),
        _ if json.get().contains(['.', 'e', 'E']) => {
            convert_scalar(json.get().parse::<f64>().ok().into(), TrinoType::Double)
        }
        (TrinoType::Boolean, _) => Ok((json.get() != "0").into()),
        _ => convert_scalar(json.get().into(), TrinoType::VARCHAR),
    }
}
