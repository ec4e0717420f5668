//! JSON functions and casts. A `json` value is its text, without white space.

use datafusion::common::Result;
use itertools::Itertools;
use serde_json::value::RawValue;

use super::arrays::create_map;
use super::casts::{cast_value, create_cast_error};
use super::formatting::{format_java_float, format_scalar};
use super::types::TrinoType;
use super::value::Value;
use super::zones::Zone;
use super::{create_argument_error, create_unsupported_error};
use crate::Kernel;
use crate::json::{list_elements, list_members, parse_json, parse_path, quote_string};

const MAX_DEPTH: usize = 128;

pub(super) const KERNELS: &[Kernel] = &[
    define_kernel!("json_parse", |[text]| normalize_json(parse_json(text.as_text())?, true, 0)?),
    define_kernel!("json_extract", |[text, path]| follow_path(text, path)?
        .map(|it| normalize_json(it, false, 0))
        .transpose()?),
    define_kernel!("json_extract_scalar", |[text, path]| follow_path(text, path)?
        .and_then(get_scalar_text)),
    define_kernel!("json_size", |[text, path]| follow_path(text, path)?
        .map(|it| list_children(it).len())),
    define_kernel!("is_json_scalar", |[text]| !parse_json(text.as_text())?
        .get()
        .starts_with(['[', '{'])),
    define_kernel!("json_array_length", |[text]| parse_array(text).map(|it| it.len())),
    define_kernel!("json_array_contains", |[text, value]| parse_array(text).map(|elements| {
        elements.iter().any(|element| match (value, element.get()) {
            (Value::Integer(value), text) => text.parse() == Ok(*value),
            (Value::Float(value), text) => {
                text.contains(['.', 'e', 'E']) && text.parse() == Ok(*value)
            }
            (Value::Boolean(value), text) => text.parse() == Ok(*value),
            (value, text) => {
                serde_json::from_str::<String>(text).is_ok_and(|it| it == value.as_text())
            }
        })
    })),
    // A string loses its quotes, although the result is `json`.
    define_kernel!("json_array_get", |[text, index]| {
        let elements = parse_array(text).unwrap_or_default();
        let index =
            index.as_integer() + if index.as_integer() < 0 { elements.len() as i64 } else { 0 };
        match elements.get(index as usize) {
            Some(element) if element.get().starts_with(['[', '{']) => {
                Some(normalize_json(element, false, 0)?)
            }
            element => element.copied().and_then(get_scalar_text),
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
            Some(items) =>
                items.into_iter().map(|it| normalize_json(it, false, 0)).collect::<Result<_>>()?,
            None => Value::Null,
        }
    ),
];

fn parse_array(text: &Value) -> Option<Vec<&RawValue>> {
    list_elements(parse_json(text.as_text()).ok()?)
}

/// Returns the elements of an array, or the values of an object.
fn list_children(json: &RawValue) -> Vec<&RawValue> {
    list_elements(json)
        .or_else(|| Some(list_members(json)?.into_iter().map(|it| it.1).collect()))
        .unwrap_or_default()
}

fn find_member<'a>(json: &'a RawValue, key: &str) -> Option<&'a RawValue> {
    list_members(json)?.into_iter().find(|it| it.0 == key).map(|it| it.1)
}

fn follow_path<'a>(text: &'a Value, path: &Value) -> Result<Option<&'a RawValue>> {
    let follow_step = |parent: &'a RawValue, step: &str| match parent.get().starts_with('{') {
        true => find_member(parent, step),
        false => list_elements(parent)?.get(step.parse::<usize>().ok()?).copied(),
    };
    let steps = parse_path(path.as_text())?;
    Ok(parse_json(text.as_text())
        .ok()
        .and_then(|root| steps.into_iter().try_fold(root, follow_step)))
}

/// Returns `None` for `null`, an array or an object.
fn get_scalar_text(json: &RawValue) -> Option<String> {
    let text = json.get();
    serde_json::from_str(text)
        .unwrap_or_else(|_| (!text.starts_with(['[', '{'])).then(|| text.to_owned()))
}

fn format_object(members: impl Iterator<Item = Result<(String, String)>>) -> Result<String> {
    members
        .map_ok(|(key, json)| format!("{}:{json}", quote_string(&key)))
        .process_results(|mut it| format!("{{{}}}", it.join(",")))
}

fn format_array(elements: impl Iterator<Item = Result<String>>) -> Result<String> {
    elements.process_results(|mut it| format!("[{}]", it.join(",")))
}

fn format_float<T: std::fmt::LowerExp + std::fmt::Debug + Into<f64> + Copy>(value: T) -> String {
    if value.into().is_finite() {
        format_java_float(value)
    } else {
        quote_string(&format_java_float(value))
    }
}

/// Prints `json` as Jackson does. If `sorts_keys`, the last of several equal keys decides.
fn normalize_json(json: &RawValue, sorts_keys: bool, depth: usize) -> Result<String> {
    let (text, normalize_child) =
        (json.get(), |child| normalize_json(child, sorts_keys, depth + 1));
    match text.as_bytes()[0] {
        _ if depth > MAX_DEPTH => Err(create_unsupported_error(format!(
            "JSON that is nested over {MAX_DEPTH} levels deep"
        ))),
        b'[' => format_array(list_children(json).into_iter().map(normalize_child)),
        b'{' => {
            let mut members = list_members(json).unwrap_or_default();
            if sorts_keys {
                members.reverse();
                members.sort_by(|left, right| left.0.encode_utf16().cmp(right.0.encode_utf16()));
                members.dedup_by(|left, right| left.0 == right.0);
            }
            format_object(
                members.into_iter().map(|(key, child)| Ok((key, normalize_child(child)?))),
            )
        }
        b'"' => Ok(quote_string(&get_scalar_text(json).unwrap_or_default())),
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
    let (mut rest, mut items) = (steps.trim(), parse_json(text).ok().map(|it| vec![it]));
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
        (TrinoType::Real, &Value::Float(value)) => Ok(format_float(value as f32)),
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
        (TrinoType::Json, _) => normalize_json(json, true, 0).map(Value::Text),
        (_, b'n') => Ok(Value::Null),
        (TrinoType::Array(element_type), b'[') => {
            list_children(json).into_iter().map(|it| convert_part(it, element_type)).collect()
        }
        (TrinoType::Map(key_type, value_type), b'{') => {
            let convert_member = |(key, value): (String, _)| {
                Ok((
                    cast_value(&key.into(), &TrinoType::VARCHAR, key_type, zone)?,
                    convert_part(value, value_type)?,
                ))
            };
            create_map(
                list_members(json)
                    .into_iter()
                    .flatten()
                    .map(convert_member)
                    .collect::<Result<_>>()?,
            )
        }
        (TrinoType::Row(fields), b'[') if list_children(json).len() == fields.len() => {
            list_children(json)
                .into_iter()
                .zip(fields)
                .map(|(it, field)| convert_part(it, &field.1))
                .collect()
        }
        (TrinoType::Row(fields), b'{') if fields.iter().all(|it| it.0.is_some()) => {
            let members = list_members(json).unwrap_or_default();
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
