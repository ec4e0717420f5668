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
use arrow::datatypes::{DataType, Field, Fields, Schema};
use bytes::Bytes;
use datafusion::common::Result;
use itertools::Itertools;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_planner::{compact_batch, measure_batch};
use shoal_vector::{
    Code, CodedVector, Values, Vector, create_integer_array, has_integer_form, with_codes,
};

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
    let mut packed_columns = Vec::new();
    let pack_batch = |rows: RecordBatch| {
        if measure_batch(&rows) < MIN_PACKED_BYTES {
            return compact_batch(&rows);
        }
        let mut columns = rows.columns().to_vec();
        for (index, column) in columns.iter_mut().enumerate() {
            if let Some((packed, base)) = pack_column(column) {
                let data_type = match std::mem::replace(column, packed).data_type() {
                    DataType::List(element) => element.data_type().to_string(),
                    other => other.to_string(),
                };
                packed_columns.push(PackedColumn { index, data_type, base });
            }
        }
        compact_batch(&replace_columns(&rows, columns)?)
    };
    let rows = rows.map(pack_batch).transpose()?;
    encode_message(&rows, &(packed_columns, trailer))
}

pub(crate) fn decode_page<T: DeserializeOwned>(message: Bytes) -> Result<(Vec<RecordBatch>, T)> {
    let (batches, (packed_columns, trailer)): (_, (Vec<PackedColumn>, T)) =
        decode_message(message)?;
    if packed_columns.is_empty() {
        return Ok((batches, trailer));
    }
    let unpack_batch = |rows: &RecordBatch| {
        let mut columns = rows.columns().to_vec();
        for PackedColumn { index, data_type, base } in &packed_columns {
            let column = (columns.get_mut(*index))
                .ok_or_else(|| create_format_error(format!("column {index} is missing")))?;
            *column = unpack_column(column, &data_type.parse()?, *base)?;
        }
        replace_columns(rows, columns)
    };
    Ok((batches.iter().map(unpack_batch).try_collect()?, trailer))
}

/// Returns the packed form of `column` and its [`PackedColumn::base`], if it has one.
fn pack_column(column: &ArrayRef) -> Option<(ArrayRef, Option<i64>)> {
    let vector = match column.data_type() {
        DataType::Boolean | DataType::Float64 => return None,
        DataType::List(element) if has_integer_form(element.data_type()) => {
            let lists = column.as_list::<i32>();
            let [start, end] = [0, lists.len()].map(|row| lists.offsets()[row] as usize);
            let (codes, base) = pack_column(&lists.values().slice(start, end - start))?;
            return Some((replace_elements(lists, codes).ok()?, base));
        }
        // The tags and cells of routed rows, which are mostly zero.
        DataType::UInt32 => Vector::from_array(&cast(column, &DataType::Int64).ok()?),
        _ => Vector::from_array(column),
    };
    let CodedVector { codes, values, .. } = vector.as_coded()?;
    with_codes!(codes, |codes| pack_codes(codes, values, column.nulls().cloned()))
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

fn unpack_column(packed: &ArrayRef, data_type: &DataType, base: Option<i64>) -> Result<ArrayRef> {
    if let Some(lists) = packed.as_list_opt() {
        return replace_elements(lists, unpack_column(lists.values(), data_type, base)?);
    }
    let coded_type = if *data_type == DataType::UInt32 { &DataType::Int64 } else { data_type };
    let values = match (packed.data_type(), base) {
        (DataType::Dictionary(_, value_type), None) => cast(packed, value_type)?,
        (DataType::UInt8, Some(base)) => add_base::<u8>(packed, coded_type, base)?,
        (DataType::UInt16, Some(base)) => add_base::<u16>(packed, coded_type, base)?,
        (DataType::UInt32, Some(base)) => add_base::<u32>(packed, coded_type, base)?,
        (DataType::UInt64, Some(base)) => add_base::<u64>(packed, coded_type, base)?,
        (other, _) => return Err(create_format_error(format!("a packed column has type {other}"))),
    };
    Ok(cast(&values, data_type)?)
}

fn add_base<C: Code>(codes: &ArrayRef, data_type: &DataType, base: i64) -> Result<ArrayRef> {
    let codes = codes.as_primitive::<C::Arrow>();
    let get_integer = move |code: C| base.wrapping_add_unsigned(code.widen());
    Ok(create_integer_array(data_type, codes.values(), codes.nulls().cloned(), get_integer)?)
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

/// Returns `rows` with other `columns`, which may have other types.
fn replace_columns(rows: &RecordBatch, columns: Vec<ArrayRef>) -> Result<RecordBatch> {
    let fields: Fields = std::iter::zip(rows.schema_ref().fields(), &columns)
        .map(|(field, column)| Field::clone(field).with_data_type(column.data_type().clone()))
        .collect();
    let schema = Schema::new_with_metadata(fields, rows.schema_ref().metadata().clone());
    let options = RecordBatchOptions::new().with_row_count(Some(rows.num_rows()));
    Ok(RecordBatch::try_new_with_options(schema.into(), columns, &options)?)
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
