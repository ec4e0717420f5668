//! Kernels on JSON text. A selected value keeps the digits and the key order that it was given.

use std::collections::HashMap;

use datafusion::common::Result;
use serde_json::value::RawValue;
use shoal_core::ErrorKind;

use super::Kernel;
use super::text::create_input_error;
use crate::error::wrap_error;

/// `(text) -> text`: the argument, or an error if it is not JSON.
pub(crate) const VALIDATE: Kernel = Kernel::new("pg.json_validate", |arguments| {
    arguments.map_texts(|[text]| parse_json(text).map(|_| Some(text.to_owned())))
});
/// `(json, key) -> json`.
pub(crate) const GET_MEMBER: Kernel = Kernel::new("pg.json_member", |arguments| {
    arguments
        .map_texts(|[text, key]| Ok(get_member(parse_json(text)?, key).map(RawValue::to_string)))
});
/// `(json, index as text) -> json`. A negative index counts from the end.
pub(crate) const GET_ELEMENT: Kernel = Kernel::new("pg.json_element", |arguments| {
    arguments.map_texts(|[text, index]| {
        Ok(get_element(parse_json(text)?, index).map(RawValue::to_string))
    })
});
/// `(json) -> text`: a string without its quotes, NULL for `null`, and otherwise the argument.
pub(crate) const UNQUOTE: Kernel = Kernel::new("pg.json_unquote", |arguments| {
    arguments.map_texts(|[text]| Ok(serde_json::from_str(text).unwrap_or(Some(text.to_owned()))))
});
/// `(text, JSONPath) -> json` without white space, or NULL if the text is not JSON.
pub(crate) const EXTRACT: Kernel = Kernel::new("pg.json_extract", |arguments| {
    arguments.map_texts(|[text, path]| {
        let mut value = parse_json(text).ok();
        for step in parse_path(path)? {
            value = value.and_then(|it| get_member(it, step).or_else(|| get_element(it, step)));
        }
        Ok(value.map(|value| remove_white_space(value.get())))
    })
});
/// `(json) -> text`: the number of elements or members, and 0 for a scalar.
pub(crate) const COUNT_CHILDREN: Kernel = Kernel::new("pg.json_size", |arguments| {
    arguments.map_texts(|[text]| {
        let value = parse_json(text)?;
        let count = list_elements(value).map(|elements| elements.len());
        let count = count.or_else(|| list_members(value).map(|members| members.len()));
        Ok(Some(count.unwrap_or(0).to_string()))
    })
});

fn parse_json(text: &str) -> Result<&RawValue> {
    serde_json::from_str(text).map_err(|_| create_input_error("json", text))
}

fn list_members(value: &RawValue) -> Option<HashMap<String, &RawValue>> {
    serde_json::from_str(value.get()).ok()
}

fn list_elements(value: &RawValue) -> Option<Vec<&RawValue>> {
    serde_json::from_str(value.get()).ok()
}

fn get_member<'a>(value: &'a RawValue, key: &str) -> Option<&'a RawValue> {
    list_members(value)?.remove(key)
}

fn get_element<'a>(value: &'a RawValue, index: &str) -> Option<&'a RawValue> {
    let (elements, index) = (list_elements(value)?, index.parse::<isize>().ok()?);
    let origin = if index < 0 { elements.len() } else { 0 };
    elements.get(origin.checked_add_signed(index)?).copied()
}

/// Parses `$` followed by any of `.key`, `[index]`, `["key"]` and `['key']`.
fn parse_path(path: &str) -> Result<Vec<&str>> {
    let parse = || {
        let (mut steps, mut rest) = (Vec::new(), path.strip_prefix('$')?);
        while !rest.is_empty() {
            let step;
            (step, rest) = if let Some(quoted) = rest.strip_prefix("[\"") {
                quoted.split_once("\"]").filter(|(key, _)| !key.contains('\\'))?
            } else if let Some(quoted) = rest.strip_prefix("['") {
                quoted.split_once("']")?
            } else if let Some(index) = rest.strip_prefix('[') {
                index.split_once(']').filter(|(index, _)| index.parse::<u32>().is_ok())?
            } else {
                let key = rest.strip_prefix('.')?;
                let is_end = |it: char| !it.is_alphanumeric() && !matches!(it, '_' | ':');
                Some(key.split_at(key.find(is_end).unwrap_or(key.len())))
                    .filter(|(key, _)| !key.is_empty())?
            };
            steps.push(step);
        }
        Some(steps)
    };
    parse().ok_or_else(|| {
        let message =
            format!("JSON path {path:?} must be $ followed by .key, [\"key\"] or [index]");
        wrap_error(ErrorKind::InvalidParameter, message)
    })
}

fn remove_white_space(json: &str) -> String {
    let (mut is_in_string, mut is_escaped) = (false, false);
    let is_kept = |&character: &char| {
        is_in_string ^= character == '"' && !is_escaped;
        is_escaped = character == '\\' && !is_escaped;
        is_in_string || !character.is_ascii_whitespace()
    };
    json.chars().filter(is_kept).collect()
}
