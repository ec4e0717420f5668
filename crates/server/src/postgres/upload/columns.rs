//! Converts the values of `COPY` to the types of their columns.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, BinaryViewArray, RecordBatch, StringViewArray, new_null_array,
};
use arrow::compute::{CastOptions, cast_with_options, concat};
use arrow::datatypes::{DataType, Field, FieldRef, SchemaRef};
use datafusion::scalar::ScalarValue;
use itertools::Itertools;
use pgwire::api::Type;
use serde::de::IgnoredAny;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::{ColumnRule, CopyFormat, LiteralParser, Session, TextConverter, convert_error};

use super::records::{Records, check_encoding, locate_error};
use crate::encoding::Format;
use crate::postgres::parameters::{decode_value, read_decimal_text};
use crate::types::{get_column_type, get_list_element};

/// A `ScalarValue` of an array takes hundreds of bytes, so only this many exist at a time.
const MAX_SCALAR_COUNT: usize = 1024;
/// The size of a string's view.
const VIEW_BYTES: usize = 16;

pub(super) struct RowConverter {
    schema: SchemaRef,
    is_binary: bool,
    /// `None` for a nested column, whose values are converted one by one.
    converters: Vec<Option<TextConverter>>,
    session: Session,
}

impl RowConverter {
    pub(super) fn new(session: &Session, schema: &SchemaRef, format: CopyFormat) -> Result<Self> {
        let create_converter =
            |it: &DataType| (!it.is_nested()).then(|| TextConverter::new(session, it));
        let converters =
            schema.fields().iter().map(|it| create_converter(it.data_type()).transpose());
        Ok(Self {
            schema: schema.clone(),
            is_binary: format == CopyFormat::Binary,
            converters: converters.collect::<Result<_>>()?,
            session: session.clone(),
        })
    }

    /// Returns the most memory that `records` take until their batch has been encoded.
    pub(super) fn estimate_bytes(&self, records: &Records) -> usize {
        let estimate_column = |(field, values): (&FieldRef, &BinaryViewArray)| {
            let element = get_list_element(field.data_type());
            let element_count: usize = match element {
                // A binary element has a length of 4 bytes.
                Some(_) if self.is_binary => values.total_bytes_len() / size_of::<u32>(),
                Some(_) => values.iter().flatten().flatten().filter(|it| **it == b',').count(),
                None => 0,
            };
            let width =
                element.unwrap_or(field).data_type().primitive_width().unwrap_or(VIEW_BYTES);
            // The converted values exist twice while they are concatenated or encoded.
            3 * values.total_bytes_len() + 2 * (values.len() + element_count) * width
        };
        self.schema.fields().iter().zip(&records.columns).map(estimate_column).sum()
    }

    /// An error is that of the first bad value.
    pub(super) fn convert_records(&self, records: Records) -> Result<RecordBatch> {
        let (mut columns, mut failures) = (Vec::new(), Vec::new());
        for (index, values) in records.columns.iter().enumerate() {
            match self.convert_column(index, values) {
                Ok(column) => columns.push(column),
                Err(error) => failures.push((self.find_bad_row(index, values, error), index)),
            }
        }
        if let Some(((row, error), index)) = failures.into_iter().min_by_key(|it| it.0.0) {
            let name = self.schema.field(index).name();
            return Err(locate_error(error, records.line_numbers[row], Some(name)));
        }
        records.error.map_or(Ok(()), Err)?;
        RecordBatch::try_new(self.schema.clone(), columns).map_err(|it| convert_error(it.into()))
    }

    /// Bisects `values`, whose conversion has failed with `error`.
    fn find_bad_row(
        &self,
        index: usize,
        values: &BinaryViewArray,
        mut error: Error,
    ) -> (usize, Error) {
        let (mut start, mut length) = (0, values.len());
        while length > 1 {
            match self.convert_column(index, &values.slice(start, length / 2)) {
                Ok(_) => (start, length) = (start + length / 2, length - length / 2),
                Err(_) => length /= 2,
            }
        }
        error = self.convert_column(index, &values.slice(start, 1)).err().unwrap_or(error);
        (start, error)
    }

    fn convert_column(&self, index: usize, values: &BinaryViewArray) -> Result<ArrayRef> {
        let field = self.schema.field(index);
        let is_bytes = matches!(field.data_type(), DataType::Binary | DataType::BinaryView);
        if !(self.is_binary || is_bytes || field.data_type().is_string())
            && values.iter().flatten().any(|it| it.trim_ascii().is_empty())
        {
            return Err(report_blank_value(field));
        }
        if !field.is_nullable() && values.null_count() > 0 {
            return Err(Error::new(ErrorKind::NotNullViolation, "the column is NOT NULL"));
        } else if values.null_count() == values.len() {
            return Ok(new_null_array(field.data_type(), values.len()));
        }
        let (column_type, parser) = (get_column_type(field), LiteralParser::new(&self.session)?);
        let column = match (&self.converters[index], self.is_binary) {
            (Some(converter), true) if column_type == Type::NUMERIC => {
                let read_text =
                    |mut it: &[u8]| read_decimal_text(&mut it).filter(|_| it.is_empty());
                let texts =
                    values.iter().map(|it| it.map(read_text).map_or(Some(None), |it| it.map(Some)));
                let texts: Option<StringViewArray> = texts.collect();
                converter.convert_column(Arc::new(
                    texts.ok_or_else(|| report_invalid_binary(&column_type))?,
                ))?
            }
            (Some(converter), true) if field.data_type().is_string() => converter.convert_column(
                Arc::new(convert_to_text(&strip_jsonb_versions(field, values)?)?),
            )?,
            (Some(converter), false) => {
                converter.convert_column(Arc::new(convert_to_text(values)?))?
            }
            (None, _)
                if get_list_element(field.data_type())
                    .is_none_or(|it| it.data_type().is_nested()) =>
            {
                let message = "COPY reads no struct, map or nested array; use Flight SQL's ingest";
                return Err(Error::new(ErrorKind::Unsupported, message));
            }
            (_, true) => {
                collect_values(field, values.iter(), |it| decode_binary(&column_type, it, &parser))?
            }
            (_, false) => {
                let texts = convert_to_text(values)?;
                collect_values(field, texts.iter(), |it| parser.parse_value(it, field.data_type()))?
            }
        };
        let strict = CastOptions { safe: false, ..CastOptions::default() };
        cast_with_options(&column, field.data_type(), &strict)
            .map_err(|it| convert_error(it.into()))
    }
}

fn decode_binary(column_type: &Type, bytes: &[u8], parser: &LiteralParser) -> Result<ScalarValue> {
    // Iceberg stores a `smallint` as an `integer`, which its creator cannot know.
    let is_smallint = *column_type == Type::INT4 && bytes.len() == 2;
    let value_type = if is_smallint { &Type::INT2 } else { column_type };
    decode_value(value_type, Format::Binary, Some(bytes), parser)
        .ok_or_else(|| report_invalid_binary(column_type))
}

/// A table stores `jsonb` as text, but a client may send its binary format: a version byte and the text.
fn strip_jsonb_versions(field: &Field, values: &BinaryViewArray) -> Result<BinaryViewArray> {
    const JSONB_VERSION: &[u8] = &[1];
    if ColumnRule::from_field(field) == Some(ColumnRule::Jsonb) {
        let texts =
            values.iter().map(|it| it.map(|it| it.strip_prefix(JSONB_VERSION).unwrap_or(it)));
        return Ok(texts.collect());
    }
    // A table of another writer does not show whether its creator has declared `jsonb`.
    let is_document = |text: &[u8]| {
        matches!(text, [b'{' | b'[', ..]) && serde_json::from_slice::<IgnoredAny>(text).is_ok()
    };
    if values.iter().flatten().filter_map(|it| it.strip_prefix(JSONB_VERSION)).any(is_document) {
        let message = "the value has the binary format of jsonb, but the column is text: send it as text, or use FORMAT csv";
        return Err(Error::new(ErrorKind::InvalidBinary, message));
    }
    Ok(values.clone())
}

fn convert_to_text(values: &BinaryViewArray) -> Result<StringViewArray> {
    values.iter().flatten().filter(|it| it.contains(&0)).try_for_each(check_encoding)?;
    values.clone().to_string_view().or_else(|error| {
        values.iter().flatten().try_for_each(check_encoding)?;
        Err(convert_error(error.into()))
    })
}

fn report_blank_value(field: &Field) -> Error {
    let message = format!(
        "a blank value is not of type {}: in CSV, the option FORCE_NULL ({:?}) reads \"\" as NULL",
        get_column_type(field),
        field.name()
    );
    let is_temporal = field.data_type().is_temporal();
    Error::new(
        if is_temporal { ErrorKind::InvalidDatetime } else { ErrorKind::InvalidText },
        message,
    )
}

fn collect_values<T>(
    field: &Field,
    values: impl Iterator<Item = Option<T>>,
    decode: impl Fn(T) -> Result<ScalarValue>,
) -> Result<ArrayRef> {
    let null = ScalarValue::try_new_null(field.data_type()).map_err(convert_error)?;
    let convert = |value: Option<T>| match value.map(&decode).transpose()? {
        Some(value) if value.data_type() == *field.data_type() => Ok(value),
        Some(value) => value.cast_to(field.data_type()).map_err(convert_error),
        None => Ok(null.clone()),
    };
    let collect_chunk = |chunk: itertools::Chunk<_>| {
        itertools::process_results(chunk, |it| ScalarValue::iter_to_array(it))?
            .map_err(convert_error)
    };
    let scalars = values.map(convert).chunks(MAX_SCALAR_COUNT);
    let chunks: Vec<_> = scalars.into_iter().map(collect_chunk).try_collect()?;
    concat(&Vec::from_iter(chunks.iter().map(AsRef::as_ref))).map_err(|it| convert_error(it.into()))
}

fn report_invalid_binary(column_type: &Type) -> Error {
    let message =
        format!("the value is not a supported one of type {column_type} in binary format");
    Error::new(ErrorKind::InvalidBinary, message)
}
