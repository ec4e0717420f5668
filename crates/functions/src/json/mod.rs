//! Kernels on JSON text. A selected value keeps the digits and the key order that it was given.

pub mod binary;
pub mod builders;
pub mod operators;

use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, ListBuilder, StringViewArray, StringViewBuilder};
use datafusion::common::Result;
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
use shoal_core::ErrorKind;

use super::text::create_input_error;
use super::{Arguments, Kernel};
use crate::error::wrap_error;

/// `(text) -> text`: the argument, or an error if it is not JSON.
pub const VALIDATE: Kernel = Kernel::new("pg.json_validate", |arguments| {
    arguments.map_texts(|[text]| parse_json(text).map(|_| Some(text.to_owned())))
});
/// `(json, key) -> json`.
pub const GET_MEMBER: Kernel = Kernel::new("pg.json_member", |arguments| {
    arguments
        .map_texts(|[text, key]| Ok(get_member(parse_json(text)?, key).map(RawValue::to_string)))
});
/// `(json, index as text) -> json`. A negative index counts from the end.
pub const GET_ELEMENT: Kernel = Kernel::new("pg.json_element", |arguments| {
    arguments.map_texts(|[text, index]| {
        Ok(get_element(parse_json(text)?, index).map(RawValue::to_string))
    })
});
/// `(json) -> text`: a string without its quotes, NULL for `null`, and otherwise the argument.
pub const UNQUOTE: Kernel = Kernel::new("pg.json_unquote", |arguments| {
    arguments.map_texts(|[text]| Ok(serde_json::from_str(text).unwrap_or(Some(text.to_owned()))))
});
/// `(text, JSONPath) -> json` without white space, or NULL if the text is not JSON.
pub const EXTRACT: Kernel = Kernel::new("pg.json_extract", |arguments| {
    arguments.map_texts(|[text, path]| {
        let mut value = parse_json(text).ok();
        for step in parse_path(path)? {
            value = value.and_then(|parent| {
                // Of two members with one key, Trino takes the first and PostgreSQL the last.
                let member =
                    list_members(parent).and_then(|it| it.into_iter().find(|it| it.0 == step));
                member.map(|(_, value)| value).or_else(|| get_element(parent, &step))
            });
        }
        Ok(value.map(|value| remove_white_space(value.get())))
    })
});
/// `(json) -> text`: the number of elements or members, and 0 for a scalar.
pub const COUNT_CHILDREN: Kernel = Kernel::new("pg.json_size", |arguments| {
    arguments.map_texts(|[text]| {
        let value = parse_json(text)?;
        let count = list_elements(value).map(|elements| elements.len());
        let count = count.or_else(|| list_members(value).map(|members| members.len()));
        Ok(Some(count.unwrap_or(0).to_string()))
    })
});
/// `(json, text[] of keys and indices) -> json`.
pub const FOLLOW_PATH: Kernel = Kernel::new("pg.json_path", |arguments| {
    let (texts, paths) = (arguments.get_texts(0)?, arguments.get_lists(1)?);
    let results = texts.iter().zip(paths.iter()).map(|row| {
        let (Some(text), Some(path)) = row else { return Ok(None) };
        Ok(follow_path(parse_json(text)?, path.as_string_view().iter()).map(RawValue::get))
    });
    Ok(Arc::new(results.collect::<Result<StringViewArray>>()?))
});
/// `(json) -> text`: `json_typeof`.
pub const GET_TYPE: Kernel = Kernel::new("pg.json_typeof", |arguments| {
    arguments.map_texts(|[text]| Ok(Some(get_type_name(parse_json(text)?).to_owned())))
});
/// `(json array) -> json[]`.
pub const LIST_ELEMENTS: Kernel = Kernel::new("pg.json_elements", |arguments| {
    list_children(arguments, "array", |it| {
        Some(list_elements(it)?.into_iter().map(RawValue::to_string).collect())
    })
});
/// `(json object) -> text[]`.
pub const LIST_KEYS: Kernel = Kernel::new("pg.json_keys", |arguments| {
    list_children(arguments, "object", |it| {
        Some(list_members(it)?.into_iter().map(|(key, _)| key).collect())
    })
});
/// `(json object) -> json[]`.
pub const LIST_VALUES: Kernel = Kernel::new("pg.json_values", |arguments| {
    list_children(arguments, "object", |it| {
        Some(list_members(it)?.iter().map(|(_, value)| value.to_string()).collect())
    })
});

/// `list` returns `None` for a value whose type is not `expected_type`.
fn list_children(
    arguments: &Arguments,
    expected_type: &str,
    list: fn(&RawValue) -> Option<Vec<String>>,
) -> Result<ArrayRef> {
    let mut results = ListBuilder::new(StringViewBuilder::new());
    for text in &arguments.get_texts(0)? {
        let children = text.map(parse_json).transpose()?.map(|value| {
            list(value).ok_or_else(|| {
                let message = format!(
                    "expected a JSON {expected_type}, but got a value of type {}",
                    get_type_name(value)
                );
                wrap_error(ErrorKind::InvalidParameter, message)
            })
        });
        results.append_option(children.transpose()?.map(|it| it.into_iter().map(Some)));
    }
    Ok(Arc::new(results.finish()))
}

fn get_type_name(value: &RawValue) -> &'static str {
    match value.get().as_bytes()[0] {
        b'{' => "object",
        b'[' => "array",
        b'"' => "string",
        b't' | b'f' => "boolean",
        b'n' => "null",
        _ => "number",
    }
}

pub(crate) fn quote_string(text: &str) -> String {
    serde_json::Value::from(text).to_string()
}

pub(crate) fn parse_json(text: &str) -> Result<&RawValue> {
    serde_json::from_str(text).map_err(|_| create_input_error("json", text))
}

/// Returns the members in their order, including those with the same key.
pub(crate) fn list_members(value: &RawValue) -> Option<Vec<(String, &RawValue)>> {
    struct MemberVisitor;

    impl<'a> Visitor<'a> for MemberVisitor {
        type Value = Vec<(String, &'a RawValue)>;

        fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
            formatter.write_str("an object")
        }

        fn visit_map<A: MapAccess<'a>>(self, mut members: A) -> Result<Self::Value, A::Error> {
            std::iter::from_fn(|| members.next_entry().transpose()).collect()
        }
    }

    serde_json::Deserializer::from_str(value.get()).deserialize_map(MemberVisitor).ok()
}

pub(crate) fn list_elements(value: &RawValue) -> Option<Vec<&RawValue>> {
    serde_json::from_str(value.get()).ok()
}

fn get_member<'a>(value: &'a RawValue, key: &str) -> Option<&'a RawValue> {
    list_members(value)?.into_iter().rfind(|(other, _)| other == key).map(|(_, value)| value)
}

fn get_element<'a>(value: &'a RawValue, index: &str) -> Option<&'a RawValue> {
    let (elements, index) = (list_elements(value)?, index.parse::<isize>().ok()?);
    let origin = if index < 0 { elements.len() } else { 0 };
    elements.get(origin.checked_add_signed(index)?).copied()
}

fn follow_path<'a, 'b>(
    root: &'a RawValue,
    mut steps: impl Iterator<Item = Option<&'b str>>,
) -> Option<&'a RawValue> {
    steps.try_fold(root, |parent, step| {
        get_member(parent, step?).or_else(|| get_element(parent, step?))
    })
}

/// Parses `$` followed by any of `.key`, `[index]`, `["key"]` and `['key']`.
pub(crate) fn parse_path(path: &str) -> Result<Vec<Cow<'_, str>>> {
    let parse = || {
        let (mut steps, mut rest) = (Vec::new(), path.strip_prefix('$')?);
        while !rest.is_empty() {
            if let Some(quoted) = rest.strip_prefix("[\"") {
                let key;
                (key, rest) = split_quoted_key(quoted)?;
                steps.push(key.into());
                continue;
            }
            let step;
            (step, rest) = if let Some(quoted) = rest.strip_prefix("['") {
                quoted.split_once("']")?
            } else if let Some(index) = rest.strip_prefix('[') {
                index.split_once(']').filter(|(index, _)| {
                    !index.is_empty() && index.chars().all(|it| it.is_alphanumeric() || it == '_')
                })?
            } else {
                let key = rest.strip_prefix('.')?;
                let is_end = |it: char| !it.is_alphanumeric() && !matches!(it, '_' | ':');
                Some(key.split_at(key.find(is_end).unwrap_or(key.len())))
                    .filter(|(key, _)| !key.is_empty())?
            };
            steps.push(step.into());
        }
        Some(steps)
    };
    parse().ok_or_else(|| {
        let message =
            format!("JSON path {path:?} must be $ followed by .key, [\"key\"] or [index]");
        wrap_error(ErrorKind::InvalidParameter, message)
    })
}

/// Returns the key before `"]`, in which a backslash escapes a quote or itself, and the rest of `text`.
fn split_quoted_key(text: &str) -> Option<(String, &str)> {
    let (mut key, mut characters) = (String::new(), text.chars());
    loop {
        key.push(match characters.next()? {
            '"' => return Some((key, characters.as_str().strip_prefix(']')?)),
            '\\' => characters.next().filter(|it| matches!(it, '"' | '\\'))?,
            other => other,
        });
    }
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
