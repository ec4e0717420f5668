//! `jsonb`. A value is a key that sorts as PostgreSQL's type does, its [`Flavor`], and the JSON text.

use std::collections::BTreeMap;
use std::convert::identity;
use std::fmt;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BinaryArray, BooleanArray, LargeBinaryArray, StringViewArray,
};
use arrow::compute::cast;
use arrow::datatypes::DataType;
use datafusion::common::{DataFusionError, Result};
use itertools::Itertools;
use serde_json::value::RawValue;
use shoal_core::check_preemption;

use super::{list_elements, list_members, parse_json, quote_string};
use crate::Kernel;
use crate::text::create_input_error;

/// The Arrow type of `jsonb`.
pub const JSONB: DataType = DataType::LargeBinary;
const MAX_DEPTH: usize = 128;
/// A longer text is parsed with preemption points. Its tree needs up to 50 times as much memory.
const MAX_UNCHECKED_BYTES: usize = 64 << 10;
/// A longer array is searched with preemption points.
const MAX_UNCHECKED_LENGTH: usize = 256;
/// A number is written without an exponent, so this limits its length.
const MAX_EXPONENT: i32 = 400;

/// The SQL type of an encoded value. No UTF-8 text has either byte.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flavor {
    /// `json`.
    Json = 0xFE,
    /// `jsonb`.
    Jsonb = 0xFF,
}

/// `(json) -> jsonb` that keeps the text as it is.
pub const ENCODE: Kernel = Kernel::new("pg.jsonb_encode", |arguments| {
    Ok(Arc::new(arguments.map_rows::<LargeBinaryArray, _>(|row| {
        Ok(Node::parse(row.get_text(0))?.encode_with_text(row.get_text(0), Flavor::Json))
    })?))
});
/// `(json) -> jsonb` with sorted, distinct keys and uniform white space.
pub const NORMALIZE: Kernel =
    Kernel::new("pg.jsonb_normalize", |arguments| {
        Ok(Arc::new(arguments.map_rows::<LargeBinaryArray, _>(|row| {
            Ok(Node::parse(row.get_text(0))?.encode_value())
        })?))
    });
/// `(jsonb) -> json`.
pub const DECODE: Kernel =
    Kernel::new("pg.jsonb_decode", |it| Ok(Arc::new(decode_texts(&it.get_array(0)?)?)));
/// `(jsonb) -> bytea`: the key, which is the same for `1` and `1.0`.
pub const GET_KEY: Kernel = Kernel::new("pg.jsonb_key", |arguments| {
    let values = cast(&arguments.get_array(0)?, &JSONB)?;
    Ok(Arc::new(
        values
            .as_binary::<i64>()
            .iter()
            .map(|it| Some(split_value(it?)?.0))
            .collect::<BinaryArray>(),
    ))
});
/// `(json, json) -> boolean`: `@>`.
pub const CONTAINS: Kernel = Kernel::new("pg.jsonb_contains", |arguments| {
    Ok(Arc::new(arguments.map_rows::<BooleanArray, _>(|row| {
        Ok(match (Node::parse(row.get_text(0))?, Node::parse(row.get_text(1))?) {
            (Node::Array(elements), part @ Node::Scalar { .. }) => {
                Node::search_elements(&elements, &part)?
            }
            (whole, part) => whole.contains_node(&part)?,
        })
    })?))
});
/// `(json, json) -> jsonb`: `||`.
pub const CONCATENATE: Kernel = Kernel::new("pg.jsonb_concatenate", |arguments| {
    Ok(Arc::new(arguments.map_rows::<LargeBinaryArray, _>(|row| {
        let list_items =
            |node| if let Node::Array(elements) = node { elements } else { vec![node] };
        let result = match (Node::parse(row.get_text(0))?, Node::parse(row.get_text(1))?) {
            (Node::Object(left), Node::Object(right)) => {
                Node::Object(left.into_iter().chain(right).collect())
            }
            (left, right) => Node::Array([left, right].into_iter().flat_map(list_items).collect()),
        };
        Ok(result.encode_value())
    })?))
});

pub(super) fn decode_texts(values: &ArrayRef) -> Result<StringViewArray> {
    Ok(cast(values, &JSONB)?
        .as_binary::<i64>()
        .iter()
        .map(|it| Some(split_value(it?)?.2))
        .collect())
}

/// Returns the key, the flavor and the text of `value`.
pub(super) fn split_value(value: &[u8]) -> Option<(&[u8], Flavor, &str)> {
    let index = value.iter().rposition(|byte| *byte >= Flavor::Json as u8)?;
    let flavor = if value[index] == Flavor::Json as u8 { Flavor::Json } else { Flavor::Jsonb };
    Some((&value[..index], flavor, str::from_utf8(&value[index + 1..]).ok()?))
}

/// The first byte of a key.
#[derive(Clone, Copy)]
pub(super) enum Rank {
    EmptyRoot,
    Null,
    String,
    Negative,
    Zero,
    Positive,
    False,
    True,
    Array,
    Object,
}

pub(super) enum Node {
    Scalar {
        rank: Rank,
        key: Vec<u8>,
        text: String,
    },
    Array(Vec<Node>),
    /// Shorter keys come first, so each is paired with its length.
    Object(BTreeMap<(usize, String), Node>),
}

impl Node {
    pub(super) fn parse(text: &str) -> Result<Self> {
        Self::from_raw(parse_json(text)?, MAX_DEPTH)
            .ok_or_else(|| check_stop().err().unwrap_or_else(|| create_input_error("jsonb", text)))
    }

    /// Returns `None` if `value` is invalid or the query was stopped.
    fn from_raw(value: &RawValue, max_depth: usize) -> Option<Self> {
        let convert_child = |child| {
            if value.get().len() > MAX_UNCHECKED_BYTES {
                check_stop().ok()?;
            }
            Self::from_raw(child, max_depth.checked_sub(1)?)
        };
        let create_constant =
            |rank| Self::Scalar { rank, key: Vec::new(), text: value.to_string() };
        Some(match value.get().as_bytes()[0] {
            b'[' => Self::Array(
                list_elements(value)?.into_iter().map(convert_child).collect::<Option<_>>()?,
            ),
            b'{' => {
                let members = list_members(value)?.into_iter();
                let members =
                    members.map(|(key, child)| Some(((key.len(), key), convert_child(child)?)));
                Self::Object(members.collect::<Option<_>>()?)
            }
            b'"' => {
                let string = serde_json::from_str::<String>(value.get())
                    .ok()
                    .filter(|it| !it.contains('\0'))?;
                Self::Scalar {
                    rank: Rank::String,
                    text: quote_string(&string),
                    key: (string + "\0").into(),
                }
            }
            b'n' => create_constant(Rank::Null),
            b'f' => create_constant(Rank::False),
            b't' => create_constant(Rank::True),
            _ => Self::from_number(value.get())?,
        })
    }

    fn from_number(source: &str) -> Option<Self> {
        let (mantissa, exponent) = source.split_once(['e', 'E']).unwrap_or((source, "0"));
        let exponent =
            exponent.parse().ok().filter(|it| (-MAX_EXPONENT..=MAX_EXPONENT).contains(it))?;
        let magnitude = mantissa.trim_start_matches('-');
        let (whole, fraction) = magnitude.split_once('.').unwrap_or((magnitude, ""));
        let scale: i32 = fraction.len() as i32 - exponent;
        let digits = [whole, fraction, &"0".repeat((-scale).max(0) as usize)].concat();
        let (digits, scale) = (digits.trim_start_matches('0'), scale.max(0) as usize);
        let mut text = "0".repeat((scale + 1).saturating_sub(digits.len())) + digits;
        if scale > 0 {
            text.insert(text.len() - scale, '.');
        }
        let order = (digits.len() as u32).wrapping_sub(scale as u32) ^ 1 << 31;
        let key = [&order.to_be_bytes(), digits.trim_end_matches('0').as_bytes(), &[0]].concat();
        Some(if digits.is_empty() {
            Self::Scalar { rank: Rank::Zero, key: Vec::new(), text }
        } else if source.starts_with('-') {
            Self::Scalar {
                rank: Rank::Negative,
                key: key.iter().map(|byte| !byte).collect(),
                text: format!("-{text}"),
            }
        } else {
            Self::Scalar { rank: Rank::Positive, key, text }
        })
    }

    pub(super) fn encode_value(&self) -> Vec<u8> {
        self.encode_with_text(&self.to_string(), Flavor::Jsonb)
    }

    pub(super) fn encode_with_text(&self, text: &str, flavor: Flavor) -> Vec<u8> {
        let mut bytes = Vec::new();
        match self {
            Self::Array(elements) if elements.is_empty() => bytes.push(Rank::EmptyRoot as u8),
            _ => self.write_key(&mut bytes),
        }
        bytes.push(flavor as u8);
        bytes.extend(text.as_bytes());
        bytes
    }

    fn write_key(&self, output: &mut Vec<u8>) {
        match self {
            Self::Scalar { rank, key, .. } => {
                output.push(*rank as u8);
                output.extend(key);
            }
            Self::Array(elements) => {
                output.push(Rank::Array as u8);
                output.extend((elements.len() as u32).to_be_bytes());
                elements.iter().for_each(|element| element.write_key(output));
            }
            Self::Object(members) => {
                output.push(Rank::Object as u8);
                output.extend((members.len() as u32).to_be_bytes());
                for ((_, key), value) in members {
                    output.extend(key.bytes().chain([0]));
                    value.write_key(output);
                }
            }
        }
    }

    pub(super) fn is_string(&self, expected: &str) -> bool {
        matches!(self, Self::Scalar { rank: Rank::String, key, .. }
            if key.strip_suffix(&[0]) == Some(expected.as_bytes()))
    }

    fn contains_node(&self, part: &Self) -> Result<bool> {
        match (self, part) {
            (
                Self::Scalar { rank, key, .. },
                Self::Scalar { rank: other_rank, key: other_key, .. },
            ) => Ok(*rank as u8 == *other_rank as u8 && key == other_key),
            (Self::Array(elements), Self::Array(parts)) => {
                let results = parts.iter().map(|part| Self::search_elements(elements, part));
                results.process_results(|mut results| results.all(identity))
            }
            (Self::Object(members), Self::Object(parts)) => {
                let results = parts.iter().map(|(key, part)| {
                    members.get(key).map_or(Ok(false), |it| it.contains_node(part))
                });
                results.process_results(|mut results| results.all(identity))
            }
            _ => Ok(false),
        }
    }

    /// Returns whether any of `elements` contains `part`.
    fn search_elements(elements: &[Self], part: &Self) -> Result<bool> {
        if elements.len() > MAX_UNCHECKED_LENGTH {
            check_stop()?;
        }
        let results = elements.iter().map(|element| element.contains_node(part));
        results.process_results(|mut results| results.any(identity))
    }
}

/// A preemption point. Once it has failed, it always does.
fn check_stop() -> Result<()> {
    check_preemption().map_err(|error| DataFusionError::External(error.into()))
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Scalar { text, .. } => formatter.write_str(text),
            Self::Array(elements) => write!(formatter, "[{}]", elements.iter().format(", ")),
            Self::Object(members) => {
                let members = members.iter().format_with(", ", |((_, key), value), write| {
                    write(&format_args!("{}: {value}", quote_string(key)))
                });
                write!(formatter, "{{{members}}}")
            }
        }
    }
}
