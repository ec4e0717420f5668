//! Kernels on `bytea` and `uuid`, and their text forms.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryArray, Int32Array};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Int64Type};
use datafusion::common::Result;
use shoal_core::ErrorKind;
use uuid::Uuid;

use super::text::{create_input_error, format_each};
use super::{Arguments, Kernel};
use crate::error::wrap_error;

/// The Arrow type of `uuid`.
pub const UUID: DataType = DataType::FixedSizeBinary(16);

/// `(text) -> bytea or uuid`.
pub const PARSE: Kernel = Kernel::new("pg.parse_bytes", parse_values);
/// `(bytea or uuid) -> text`.
pub const FORMAT: Kernel = Kernel::new("pg.format_bytes", |it| format_values(&it.get_array(0)?));
/// `(bytea) -> bytea`.
pub const REVERSE: Kernel = Kernel::new("pg.reverse_bytes", |arguments| {
    Ok(Arc::new(arguments.map_rows::<BinaryArray, Vec<u8>>(|row| {
        Ok(row.get_bytes(0).iter().rev().copied().collect())
    })?))
});
/// `(bytea, start bigint, length bigint) -> bytea`. The first byte has the position 1.
pub const SUBSTRING: Kernel = Kernel::new("pg.slice_bytes", |arguments| {
    Ok(Arc::new(arguments.map_rows::<BinaryArray, Vec<u8>>(|row| {
        let (bytes, [start, length]) =
            (row.get_bytes(0), [1, 2].map(|it| row.get_value::<Int64Type>(it)));
        if length < 0 {
            let message = format!("the length of substring must not be negative, but is {length}");
            return Err(wrap_error(ErrorKind::InvalidSubstring, message));
        }
        let get_index = |position: i64| (position.max(1) as usize - 1).min(bytes.len());
        Ok(bytes[get_index(start)..get_index(start.saturating_add(length))].to_vec())
    })?))
});
/// `(bytea) -> integer`.
pub const LENGTH: Kernel = Kernel::new("pg.count_bytes", |arguments| {
    arguments.finish(arguments.map_rows::<Int32Array, _>(|row| Ok(row.get_bytes(0).len() as i32))?)
});

/// Adds the extension name `arrow.uuid` to `field` if its type is [`UUID`].
/// A named field without it is binary, as Iceberg's `fixed(16)` is.
pub fn declare_uuid(mut field: Field) -> Field {
    if *field.data_type() == UUID {
        field.metadata_mut().insert("ARROW:extension:name", "arrow.uuid");
    }
    field
}

pub(super) fn format_values(values: &ArrayRef) -> Result<ArrayRef> {
    let is_uuid = *values.data_type() == UUID;
    format_each(cast(values, &DataType::Binary)?.as_binary::<i32>(), |output, bytes| {
        match Uuid::from_slice(bytes).ok().filter(|_| is_uuid) {
            Some(uuid) => output.push_str(&uuid.to_string()),
            None => output.extend(["\\x", &hex::encode(bytes)]),
        }
        Ok(())
    })
}

fn parse_values(arguments: &Arguments) -> Result<ArrayRef> {
    let (texts, target) = (arguments.get_texts(0)?, arguments.return_type);
    let values = texts.iter().map(|text| text.map(|text| parse_bytes(text, target)).transpose());
    let values: ArrayRef = Arc::new(values.collect::<Result<BinaryArray>>()?);
    Ok(cast(&values, target)?)
}

/// Parses a `uuid` or a `bytea`, according to `target`.
pub fn parse_bytes(text: &str, target: &DataType) -> Result<Vec<u8>> {
    if *target == UUID {
        let uuid = Uuid::try_parse(text).map_err(|_| create_input_error("uuid", text))?;
        return Ok(uuid.into());
    }
    let bytes = match text.strip_prefix("\\x") {
        Some(digits) => hex::decode(digits.split_whitespace().collect::<String>()).ok(),
        None => parse_escapes(text),
    };
    bytes.ok_or_else(|| create_input_error("bytea", text))
}

/// A backslash precedes another one, or three octal digits.
fn parse_escapes(mut text: &str) -> Option<Vec<u8>> {
    let mut bytes = Vec::with_capacity(text.len());
    while let Some((plain, rest)) = text.split_once('\\') {
        let length = if rest.starts_with('\\') { 1 } else { 3 };
        let byte = if length == 1 { b'\\' } else { u8::from_str_radix(rest.get(..3)?, 8).ok()? };
        bytes.extend(plain.bytes().chain([byte]));
        text = &rest[length..];
    }
    bytes.extend(text.bytes());
    Some(bytes)
}
