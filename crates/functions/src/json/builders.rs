//! JSON text from values of other types.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, StringViewArray, UInt64Array};
use arrow::buffer::NullBuffer;
use arrow::compute::cast;
use arrow::datatypes::DataType;
use arrow::datatypes::TimeUnit::Microsecond;
use datafusion::common::{DataFusionError, Result};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::binary::{JSONB, decode_texts};
use super::quote_string;
use crate::datetime::parse_zone;
use crate::decimals;
use crate::error::wrap_error;
use crate::field_names::get_field_name;
use crate::time_zone::TimeZone;
use crate::{Arguments, Kernel, bytes, text, trim_lists};

/// `(literal zone, T) -> json`.
pub const CONVERT: Kernel =
    Kernel::new("pg.to_json", |arguments| Ok(Arc::new(convert_arguments(arguments)?.remove(0))));
/// `(literal zone, T[]) -> json` with the white space of `json_agg`.
pub const AGGREGATE: Kernel = Kernel::new("pg.json_agg", |arguments| {
    let lists = arguments.get_lists(1)?;
    let elements = convert_values(lists.values(), &parse_zone(arguments.get_literal(0))?)?;
    let separator = if lists.value_type().is_nested() { ", \n " } else { ", " };
    write_rows(lists.len(), lists.nulls(), |row| {
        Ok(format!(
            "[{}]",
            get_range(lists.value_offsets(), row).map(|it| get_json(&elements, it)).join(separator)
        ))
    })
});
/// `(literal zone, row(key, value)[]) -> json` with the white space of `json_object_agg`.
pub const AGGREGATE_OBJECT: Kernel = Kernel::new("pg.json_object_agg", |arguments| {
    let (zone, lists) = (parse_zone(arguments.get_literal(0))?, arguments.get_lists(1)?);
    let columns = lists.values().as_struct().columns();
    let (keys, values) = (convert_values(&columns[0], &zone)?, convert_values(&columns[1], &zone)?);
    write_rows(lists.len(), lists.nulls(), |row| {
        let indexes = get_range(lists.value_offsets(), row);
        if indexes.clone().any(|index| keys.is_null(index)) {
            return Err(create_member_error());
        }
        Ok(format!(
            "{{ {} }}",
            indexes.map(|it| format_member(&keys, " : ", &values, it)).join(", ")
        ))
    })
});
/// `(literal zone, T, U, …) -> json`.
pub const BUILD_ARRAY: Kernel = Kernel::new("pg.json_build_array", |arguments| {
    let columns = convert_arguments(arguments)?;
    write_rows(arguments.row_count, None, |row| {
        Ok(format!("[{}]", columns.iter().map(|it| get_json(it, row)).join(", ")))
    })
});
/// `(literal zone, key, value, …) -> json`.
pub const BUILD_OBJECT: Kernel = Kernel::new("pg.json_build_object", |arguments| {
    let columns = convert_arguments(arguments)?;
    if columns.len() % 2 == 1 || columns.iter().step_by(2).any(|keys| keys.null_count() > 0) {
        return Err(create_member_error());
    }
    write_rows(arguments.row_count, None, |row| {
        let mut members =
            columns.iter().tuples().map(|(keys, values)| format_member(keys, " : ", values, row));
        Ok(format!("{{{}}}", members.join(", ")))
    })
});

fn create_member_error() -> DataFusionError {
    let message = "a JSON object needs pairs of a key that is not NULL and a value";
    wrap_error(ErrorKind::InvalidParameter, message)
}

fn convert_arguments(arguments: &Arguments) -> Result<Vec<StringViewArray>> {
    let zone = parse_zone(arguments.get_literal(0))?;
    (1..arguments.values.len() - 1)
        .map(|index| convert_values(&arguments.get_array(index)?, &zone))
        .collect()
}

fn convert_values(values: &ArrayRef, zone: &TimeZone) -> Result<StringViewArray> {
    let (row_count, nulls) = (values.len(), values.nulls());
    let texts = match values.data_type() {
        &JSONB => return decode_texts(values),
        DataType::List(_) => {
            let lists = trim_lists(values.as_list());
            let elements = convert_values(lists.values(), zone)?;
            write_rows(row_count, nulls, |row| {
                Ok(format!(
                    "[{}]",
                    get_range(lists.value_offsets(), row)
                        .map(|it| get_json(&elements, it))
                        .join(",")
                ))
            })?
        }
        DataType::Map(..) => {
            let maps = values.as_map();
            let [start, end] = [0, row_count].map(|row| maps.value_offsets()[row] as usize);
            let [keys, values] = [maps.keys(), maps.values()]
                .map(|column| convert_values(&column.slice(start, end - start), zone));
            let (keys, values) = (keys?, values?);
            write_rows(row_count, nulls, |row| {
                let mut members = get_range(maps.value_offsets(), row)
                    .map(|it| format_member(&keys, ":", &values, it - start));
                Ok(format!("{{{}}}", members.join(",")))
            })?
        }
        DataType::Struct(fields) => {
            let columns: Vec<_> = values
                .as_struct()
                .columns()
                .iter()
                .map(|it| convert_values(it, zone))
                .try_collect()?;
            // The fields of `ROW(…)` are `c0`, `c1`… in DataFusion, and `f1`, `f2`… in PostgreSQL.
            let is_unnamed =
                fields.iter().enumerate().all(|(index, it)| *it.name() == format!("c{index}"));
            let keys = fields
                .iter()
                .zip(1..)
                .map(|(field, number)| {
                    if is_unnamed {
                        format!("\"f{number}\"")
                    } else {
                        quote_string(get_field_name(field.name()))
                    }
                })
                .collect_vec();
            write_rows(row_count, nulls, |row| {
                let mut members = keys
                    .iter()
                    .zip(&columns)
                    .map(|(key, it)| format!("{key}:{}", get_json(it, row)));
                Ok(format!("{{{}}}", members.join(",")))
            })?
        }
        _ => convert_scalars(values, zone)?,
    };
    Ok(texts.as_string_view().clone())
}

fn convert_scalars(values: &ArrayRef, zone: &TimeZone) -> Result<ArrayRef> {
    let data_type = values.data_type();
    let texts = if data_type.is_floating() || data_type.is_temporal() {
        let values = match data_type {
            DataType::Timestamp(_, zone) => {
                cast(values, &DataType::Timestamp(Microsecond, zone.clone()))?
            }
            DataType::Time64(_) => cast(values, &DataType::Time64(Microsecond))?,
            _ => Arc::clone(values),
        };
        text::format_values(&values, zone)?
    } else if *data_type == decimals::NUMERIC {
        decimals::format_values(values)?
    } else if data_type.is_binary() {
        bytes::format_values(values)?
    } else {
        cast(values, &DataType::Utf8View)?
    };
    text::format_each(texts.as_string_view(), |output, text| {
        *output = match data_type {
            // `LargeUtf8` is Trino's JSON.
            DataType::Boolean | DataType::LargeUtf8 => text.to_owned(),
            _ if data_type.is_numeric() && text.ends_with(|it: char| it.is_ascii_digit()) => {
                text.to_owned()
            }
            DataType::Timestamp(..) => {
                let has_whole_hour_offset = matches!(text.as_bytes(), [.., b'+' | b'-', _, _]);
                quote_string(
                    &(text.replacen(' ', "T", 1) + if has_whole_hour_offset { ":00" } else { "" }),
                )
            }
            _ => quote_string(text),
        };
        Ok(())
    })
}

fn write_rows(
    row_count: usize,
    nulls: Option<&NullBuffer>,
    format_row: impl Fn(usize) -> Result<String>,
) -> Result<ArrayRef> {
    let rows = UInt64Array::new((0..row_count as u64).collect(), nulls.cloned());
    text::format_each(&rows, |output, row| format_row(row as usize).map(|text| *output = text))
}

fn format_member(
    keys: &StringViewArray,
    colon: &str,
    values: &StringViewArray,
    index: usize,
) -> String {
    let key = keys.value(index);
    let key = if key.starts_with('"') { key.to_owned() } else { quote_string(key) };
    key + colon + get_json(values, index)
}

fn get_json(values: &StringViewArray, index: usize) -> &str {
    if values.is_null(index) { "null" } else { values.value(index) }
}

fn get_range(offsets: &[i32], row: usize) -> Range<usize> {
    offsets[row] as usize..offsets[row + 1] as usize
}
