//! Writers for lists, structs and maps. A list of scalars is a PostgreSQL array, and the rest is
//! JSON, whose binary format equals its text format.

use std::cell::OnceCell;
use std::ops::Range;

use arrow::array::{Array, ArrayRef, AsArray, MapArray, StructArray};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{ArrowNativeType, DataType, Field, FieldRef};
use bytes::BufMut;
use pgwire::api::Type;
use shoal_core::Result;
use shoal_sql::TimeZone;
use shoal_sql::names::get_field_name;

use super::{
    ColumnEncoder, Format, Output, ValueWriter, cast_array, create_unsupported_error,
    write_json_string, write_separated,
};
use crate::types::{get_column_type, get_list_element, needs_array_quotes};

pub(super) fn create_writer(
    field: &Field,
    array: &ArrayRef,
    format: Format,
    zone: TimeZone,
) -> Result<ValueWriter> {
    if let Some(element) = get_list_element(field.data_type()) {
        let format = if get_column_type(field) == Type::JSON { Format::Json } else { format };
        return create_list_writer(element, array, format, zone);
    }
    match array.data_type() {
        DataType::Struct(_) => create_struct_writer(array.as_struct(), zone),
        DataType::Map(..) => create_map_writer(array.as_map(), zone),
        data_type => Err(create_unsupported_error(data_type)),
    }
}

fn create_list_writer(
    element: &FieldRef,
    array: &ArrayRef,
    format: Format,
    zone: TimeZone,
) -> Result<ValueWriter> {
    let lists = cast_array(array, &DataType::LargeList(element.clone()))?;
    let lists = lists.as_list::<i64>();
    let offsets = lists.offsets().clone();
    let elements = ColumnEncoder::new(element, lists.values(), format, zone)?;
    let element_oid = get_column_type(element).oid();
    Ok(Box::new(move |row, output| {
        let range = get_range(&offsets, row);
        match format {
            Format::Text => write_text_array(&elements, range, output),
            Format::Binary => write_binary_array(&elements, element_oid, range, output),
            Format::Json | Format::Trino { .. } => {
                output.put_u8(b'[');
                write_separated(range, output, |index, output| elements.write_json(index, output));
                output.put_u8(b']');
            }
        }
    }))
}

fn write_text_array(elements: &ColumnEncoder, range: Range<usize>, output: &mut Output) {
    output.put_u8(b'{');
    write_separated(range, output, |index, output| {
        if elements.is_null(index) {
            return output.put_slice(b"NULL");
        }
        output.write_quoted(b'\\', needs_array_quotes, |it| elements.write_value(index, it));
    });
    output.put_u8(b'}');
}

fn write_binary_array(
    elements: &ColumnEncoder,
    element_oid: u32,
    range: Range<usize>,
    output: &mut Output,
) {
    const LOWER_BOUND: i32 = 1;
    let dimension_count = i32::from(!range.is_empty());
    let has_nulls = range.clone().any(|index| elements.is_null(index));
    output.put_i32(dimension_count);
    output.put_i32(has_nulls.into());
    output.put_u32(element_oid);
    if dimension_count > 0 {
        output.put_i32(range.len() as i32);
        output.put_i32(LOWER_BOUND);
    }
    for index in range {
        if !output.make_room() {
            return;
        }
        elements.write_with_length(index, output);
    }
}

fn create_struct_writer(structs: &StructArray, zone: TimeZone) -> Result<ValueWriter> {
    let members = (structs.fields().iter().zip(structs.columns()))
        .map(|(field, column)| {
            let name = get_field_name(field.name());
            let mut prefix = Output::collect_bytes(|output| write_json_string(name, output));
            prefix.put_u8(b':');
            Ok((prefix, ColumnEncoder::new(field, column, Format::Json, zone)?))
        })
        .collect::<Result<Vec<_>>>()?;
    Ok(Box::new(move |row, output| {
        output.put_u8(b'{');
        write_separated(&members, output, |(prefix, values), output| {
            output.put_slice(prefix);
            values.write_json(row, output);
        });
        output.put_u8(b'}');
    }))
}

fn create_map_writer(maps: &MapArray, zone: TimeZone) -> Result<ValueWriter> {
    let fields = maps.entries().fields();
    let keys = ColumnEncoder::new(&fields[0], maps.keys(), Format::Json, zone)?;
    let values = ColumnEncoder::new(&fields[1], maps.values(), Format::Json, zone)?;
    Ok(create_object_writer(maps, keys, values))
}

/// `keys` and `values` write JSON.
pub(super) fn create_object_writer(
    maps: &MapArray,
    keys: ColumnEncoder,
    values: ColumnEncoder,
) -> ValueWriter {
    let offsets = maps.offsets().clone();
    Box::new(move |row, output| {
        output.put_u8(b'{');
        write_separated(get_range(&offsets, row), output, |index, output| {
            // The first piece of a key decides.
            let is_string = OnceCell::new();
            let needs_quotes = |text: &[u8]| !is_string.get_or_init(|| text.starts_with(b"\""));
            output.write_quoted(b'\\', needs_quotes, |output| keys.write_json(index, output));
            output.put_u8(b':');
            values.write_json(index, output);
        });
        output.put_u8(b'}');
    })
}

pub(super) fn get_range<O: ArrowNativeType>(offsets: &OffsetBuffer<O>, row: usize) -> Range<usize> {
    offsets[row].as_usize()..offsets[row + 1].as_usize()
}
