//! Shrinks the rows of a page for the network, by the encodings of the table cache.
//!
//! An integer, a decimal or a time becomes an offset from the column's least value, in as few bytes
//! as hold it, and repeated strings become a dictionary. journal/shuffle.md has the gain.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, DictionaryArray, ListArray, PrimitiveArray, RecordBatch,
    RecordBatchOptions,
};
use arrow::buffer::{NullBuffer, OffsetBuffer, ScalarBuffer};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Fields, Schema, SchemaRef};
use bytes::Bytes;
use datafusion::common::Result;
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_planner::compact_batch;
use shoal_vector::loops::fold_values;
use shoal_vector::{
    Code, CodedVector, Codes, Values, Vector, VectorBatch, has_integer_form, with_codes,
};

use crate::shuffle::columns::measure_decoded_rows;
use crate::shuffle::message::{create_format_error, decode_message, encode_message};

/// Rows of fewer bytes are hardly larger than their schema.
const MIN_PACKED_BYTES: usize = 8 << 10;

/// What restores one column.
#[derive(Serialize, Deserialize)]
struct PackedColumn {
    index: usize,
    /// For a list, that of its elements.
    data_type: String,
    /// See [`Values::Integers`]. A dictionary has none.
    base: Option<i64>,
}

/// Like [`encode_message`], with the columns of `rows` packed.
pub(crate) fn encode_page(rows: Option<RecordBatch>, trailer: &impl Serialize) -> Result<Bytes> {
    encode_vectors(rows.map(VectorBatch::from), trailer)
}

/// Like [`encode_page`]. The columns that have codes are sent as they are.
pub(crate) fn encode_vectors(rows: Option<VectorBatch>, trailer: &impl Serialize) -> Result<Bytes> {
    let mut packed_columns = Vec::new();
    let pack_batch = |rows: VectorBatch| {
        if measure_decoded_rows(&rows) < MIN_PACKED_BYTES {
            return compact_batch(&rows.to_batch()?);
        }
        let mut columns = Vec::new();
        for (index, column) in rows.get_columns().iter().enumerate() {
            let Some((packed, base)) = pack_column(column) else {
                columns.push(column.to_array()?);
                continue;
            };
            let data_type = match column.get_data_type() {
                DataType::List(element) => element.data_type().to_string(),
                other => other.to_string(),
            };
            packed_columns.push(PackedColumn { index, data_type, base });
            columns.push(packed);
        }
        let schema = replace_types(rows.get_schema(), columns.iter().map(Array::data_type));
        let options = RecordBatchOptions::new().with_row_count(Some(rows.get_row_count()));
        compact_batch(&RecordBatch::try_new_with_options(schema, columns, &options)?)
    };
    let rows = rows.map(pack_batch).transpose()?;
    encode_message(&rows, &(packed_columns, trailer))
}

pub(crate) fn decode_page<T: DeserializeOwned>(message: Bytes) -> Result<(Vec<RecordBatch>, T)> {
    let (batches, trailer) = decode_vectors(message)?;
    Ok((batches.iter().map(VectorBatch::to_batch).try_collect()?, trailer))
}

/// Like [`decode_page`]. The codes stay in `message`.
pub(crate) fn decode_vectors<T: DeserializeOwned>(message: Bytes) -> Result<(Vec<VectorBatch>, T)> {
    let (batches, (packed_columns, trailer)): (_, (Vec<PackedColumn>, T)) =
        decode_message(message)?;
    let unpack_batch = |rows: &RecordBatch| {
        let mut columns = rows.columns().iter().cloned().map(Vector::Plain).collect_vec();
        for PackedColumn { index, data_type, base } in &packed_columns {
            let packed = (rows.columns().get(*index))
                .ok_or_else(|| create_format_error(format!("column {index} is missing")))?;
            columns[*index] = unpack_column(packed, &data_type.parse()?, *base)?;
        }
        let schema = replace_types(rows.schema_ref(), columns.iter().map(Vector::get_data_type));
        Result::<_>::Ok(VectorBatch::try_new(schema, columns, rows.num_rows())?)
    };
    Ok((batches.iter().map(unpack_batch).try_collect()?, trailer))
}

/// Returns the packed form of `column` and its [`PackedColumn::base`], if it has one.
fn pack_column(column: &Vector) -> Option<(ArrayRef, Option<i64>)> {
    let vector = match column.get_data_type() {
        DataType::Boolean | DataType::Float64 => return None,
        DataType::List(element) if has_integer_form(element.data_type()) => {
            let lists = column.to_array().ok()?;
            let lists = lists.as_list::<i32>();
            let [start, end] = [0, lists.len()].map(|row| lists.offsets()[row] as usize);
            let elements = Vector::Plain(lists.values().slice(start, end - start));
            let (codes, base) = pack_column(&elements)?;
            return Some((replace_elements(lists, codes).ok()?, base));
        }
        // The tags and cells of routed rows, which are mostly zero.
        DataType::UInt32 => {
            Vector::from_array(&cast(&column.to_array().ok()?, &DataType::Int64).ok()?)
        }
        _ => column.encode_values(),
    };
    let vector = vector.as_coded()?;
    with_codes!(&vector.codes, |codes| pack_codes(codes, &vector.values, vector.list_nulls()))
}

fn pack_codes<C: Code<Arrow: arrow::datatypes::ArrowDictionaryKeyType>>(
    codes: &ScalarBuffer<C>,
    values: &Values,
    nulls: Option<NullBuffer>,
) -> Option<(ArrayRef, Option<i64>)> {
    let codes = PrimitiveArray::<C::Arrow>::new(codes.clone(), nulls);
    match values {
        &Values::Integers { base } => Some((Arc::new(codes), Some(base))),
        Values::Strings(strings) => {
            Some((Arc::new(DictionaryArray::new(codes, Arc::clone(strings) as _)), None))
        }
        _ => None,
    }
}

fn unpack_column(packed: &ArrayRef, data_type: &DataType, base: Option<i64>) -> Result<Vector> {
    if let Some(lists) = packed.as_list_opt() {
        let elements = unpack_column(lists.values(), data_type, base)?.to_array()?;
        return replace_elements(lists, elements).map(Vector::Plain);
    } else if *data_type == DataType::UInt32 {
        let integers = unpack_column(packed, &DataType::Int64, base)?.to_array()?;
        return Ok(Vector::Plain(cast(&integers, data_type)?));
    }
    let create_error =
        || create_format_error(format!("a packed column has type {}", packed.data_type()));
    let (codes, values) = match (packed.as_any_dictionary_opt(), base) {
        (Some(dictionary), None) => {
            let strings = dictionary.values().as_string_view_opt().ok_or_else(create_error)?;
            (dictionary.keys(), Values::Strings(Arc::new(strings.clone())))
        }
        (None, Some(base)) => (packed.as_ref(), Values::Integers { base }),
        _ => return Err(create_error()),
    };
    let codes = match codes.data_type() {
        DataType::UInt8 => Codes::U8(get_codes(codes)),
        DataType::UInt16 => Codes::U16(get_codes(codes)),
        DataType::UInt32 => Codes::U32(get_codes(codes)),
        DataType::UInt64 => Codes::U64(get_codes(codes)),
        _ => return Err(create_error()),
    };
    let max_code = with_codes!(&codes, |codes| fold_values(codes, 0, Ord::max).widen());
    let (data_type, has_nulls) = (data_type.clone(), packed.null_count() > 0);
    Ok(Vector::Coded(CodedVector { data_type, codes, has_nulls, max_code, values }))
}

fn get_codes<C: Code>(codes: &dyn Array) -> ScalarBuffer<C> {
    codes.as_primitive::<C::Arrow>().values().clone()
}

/// Returns lists of the same lengths as `lists`, which are filled from the start of `elements`.
fn replace_elements(lists: &ListArray, elements: ArrayRef) -> Result<ArrayRef> {
    let (field, offsets, _, nulls) = lists.clone().into_parts();
    let field = Arc::new(Field::clone(&field).with_data_type(elements.data_type().clone()));
    Ok(Arc::new(ListArray::try_new(
        field,
        OffsetBuffer::from_lengths(offsets.lengths()),
        elements,
        nulls,
    )?))
}

/// Returns `schema` with other `types`.
fn replace_types<'a>(schema: &Schema, types: impl Iterator<Item = &'a DataType>) -> SchemaRef {
    let fields: Fields = std::iter::zip(schema.fields(), types)
        .map(|(field, data_type)| Field::clone(field).with_data_type(data_type.clone()))
        .collect();
    Schema::new_with_metadata(fields, schema.metadata().clone()).into()
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::datatypes::TimeUnit::Microsecond;

    use super::*;

    /// Returns 1,000 rows with a column of each of `types`. A value that a type lacks is NULL.
    fn create_rows(types: &[DataType], get_value: fn(i64) -> Option<i64>) -> RecordBatch {
        let values: Int64Array = (0..1003).map(get_value).collect();
        let columns = types.iter().map(|it| (it.to_string(), cast(&values, it).unwrap()));
        RecordBatch::try_from_iter(columns).unwrap().slice(3, 1000)
    }

    #[test]
    fn pages_keep_their_values_and_types() {
        use DataType::*;
        let types = [
            [Boolean, Int16, Int32, Int64, UInt32, UInt64, Float64, Date32, Utf8, Utf8View]
                .to_vec(),
            vec![DataType::new_list(Int64, true), DataType::new_list(Decimal128(12, 2), true)],
            vec![Decimal128(12, 2), Decimal128(38, 10), Time64(Microsecond)],
            [None, Some("+00:00".into())].map(|zone| Timestamp(Microsecond, zone)).to_vec(),
        ];
        let generators: [fn(i64) -> Option<i64>; 6] = [
            |_| None,
            |row| (row % 3 > 0).then_some(row % 7 - 3),
            |row| Some(row * 60),
            |row| Some(row % 2 * i64::from(u32::MAX)),
            |row| Some([i64::MIN + 1, i64::MAX][row as usize % 2]),
            |row| Some(i64::MIN + row),
        ];
        for get_value in generators {
            let rows = create_rows(&types.concat(), get_value);
            let message = encode_page(Some(rows.clone()), &7_u8).unwrap();
            assert_eq!(decode_page(message).unwrap(), (vec![rows], 7_u8));
        }
    }

    #[test]
    fn small_decimals_and_repeated_strings_take_one_byte() {
        let rows =
            create_rows(&[DataType::Decimal128(12, 0), DataType::Utf8View], |it| Some(it % 9));
        assert!(encode_page(Some(rows), &()).unwrap().len() < 4_000);
    }
}
