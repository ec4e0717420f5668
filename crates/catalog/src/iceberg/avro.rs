//! Reads an Avro file into Arrow columns, and gives checked access to them.

use arrow::array::{
    Array, ArrayRef, ArrowPrimitiveType, AsArray, BinaryArray, BooleanArray, ListArray,
    PrimitiveArray, StringArray, StructArray, UInt64Array, new_null_array,
};
use arrow::compute::{cast, take};
use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use arrow_avro::reader::{ReaderBuilder, read_header_info};
use serde_json::Value;
use shoal_core::Error;

use super::container::decode_container;
use crate::{create_corrupt_error, create_unsupported_error};

/// The reason that a manifest or a manifest list is not indexed.
#[derive(Debug)]
pub(super) enum DecodeError {
    Corrupt(String),
    Unsupported(String),
}

pub(super) type DecodeResult<T> = Result<T, DecodeError>;

impl DecodeError {
    pub(super) fn attach_url(self, url: &str) -> Error {
        match self {
            Self::Corrupt(cause) => create_corrupt_error(url, cause),
            Self::Unsupported(feature) => create_unsupported_error(url, feature),
        }
    }
}

impl From<ArrowError> for DecodeError {
    fn from(error: ArrowError) -> Self {
        Self::Corrupt(error.to_string())
    }
}

/// Avro records as columns. An optional field that the writer's schema omits reads as all NULL.
pub(super) struct Records(StructArray);

impl Records {
    pub(super) fn decode(bytes: &[u8]) -> DecodeResult<Self> {
        Ok(Self(decode_container(bytes)?.into()))
    }

    pub(super) fn get_row_count(&self) -> usize {
        self.0.len()
    }

    /// Returns the records at the indexes `rows`.
    pub(super) fn take_rows(&self, rows: &[usize]) -> DecodeResult<Self> {
        let indexes = UInt64Array::from_iter_values(rows.iter().map(|&row| row as u64));
        Ok(Self(take(&self.0, &indexes, None)?.as_struct().clone()))
    }

    pub(super) fn get_columns(&self) -> &[ArrayRef] {
        self.0.columns()
    }

    /// Fails if one of the fields `names` is absent or is NULL in a record.
    pub(super) fn require_fields(&self, names: &[&str]) -> DecodeResult<()> {
        let is_complete = |name| self.0.column_by_name(name).is_some_and(|it| it.null_count() == 0);
        match names.iter().find(|name| !is_complete(name)) {
            Some(name) => Err(DecodeError::Corrupt(format!("required field `{name}` is missing"))),
            None => Ok(()),
        }
    }

    /// Fails if a record in `live_rows` has an encryption key.
    pub(super) fn refuse_encryption(
        &self,
        mut live_rows: impl Iterator<Item = usize>,
    ) -> DecodeResult<()> {
        let keys = self.get_bytes("key_metadata")?;
        match live_rows.any(|row| keys.is_valid(row) && !keys.value(row).is_empty()) {
            true => Err(DecodeError::Unsupported("encryption".into())),
            false => Ok(()),
        }
    }

    pub(super) fn get_numbers<T: ArrowPrimitiveType>(
        &self,
        name: &str,
    ) -> DecodeResult<PrimitiveArray<T>> {
        Ok(self.get_column(name, &T::DATA_TYPE)?.as_primitive().clone())
    }

    pub(super) fn get_booleans(&self, name: &str) -> DecodeResult<BooleanArray> {
        Ok(self.get_column(name, &DataType::Boolean)?.as_boolean().clone())
    }

    pub(super) fn get_strings(&self, name: &str) -> DecodeResult<StringArray> {
        Ok(self.get_column(name, &DataType::Utf8)?.as_string().clone())
    }

    pub(super) fn get_bytes(&self, name: &str) -> DecodeResult<BinaryArray> {
        Ok(self.get_column(name, &DataType::Binary)?.as_binary().clone())
    }

    pub(super) fn get_records(&self, name: &str) -> DecodeResult<Self> {
        let records = self.0.column_by_name(name).and_then(|column| column.as_struct_opt());
        let create_error = || DecodeError::Corrupt(format!("field `{name}` is not a record"));
        records.cloned().map(Self).ok_or_else(create_error)
    }

    pub(super) fn get_lists(&self, name: &str) -> Option<&ListArray> {
        self.0.column_by_name(name)?.as_list_opt()
    }

    /// Returns the elements of an array-of-records field, and the offsets of each row's elements.
    pub(super) fn get_record_lists(&self, name: &str) -> Option<(Self, &[i32])> {
        let lists = self.get_lists(name)?;
        Some((Self(lists.values().as_struct_opt()?.clone()), lists.value_offsets()))
    }

    pub(super) fn get_column(&self, name: &str, data_type: &DataType) -> DecodeResult<ArrayRef> {
        match self.0.column_by_name(name) {
            Some(column) => Ok(cast(column, data_type)?),
            None => Ok(new_null_array(data_type, self.0.len())),
        }
    }
}

/// Returns the text that the header of the Avro file `bytes` has under `key`.
pub(super) fn read_header_value(bytes: &[u8], key: &str) -> DecodeResult<Option<String>> {
    let reader = ReaderBuilder::new().build(bytes)?;
    Ok(reader.avro_header().get(key).map(|value| String::from_utf8_lossy(value).into_owned()))
}

/// Returns the Iceberg IDs of the fields of the record at `path` in the schema of the Avro file
/// `bytes`. The result is empty unless all of them have one.
pub(super) fn read_field_ids(bytes: &[u8], path: &[&str]) -> DecodeResult<Vec<i64>> {
    let schema = read_header_info(bytes)?.writer_schema()?;
    let schema: Value = serde_json::from_str(&schema.json_string)
        .map_err(|error| DecodeError::Corrupt(error.to_string()))?;
    let record = path.iter().try_fold(&schema, |record, name| {
        Some(&record["fields"].as_array()?.iter().find(|field| field["name"] == *name)?["type"])
    });
    let fields = record.and_then(|record| record["fields"].as_array()).into_iter().flatten();
    Ok(fields.map(|field| field["field-id"].as_i64()).collect::<Option<_>>().unwrap_or_default())
}

/// Returns the value at `row`, or `None` if it is NULL.
pub(super) fn get_value<A: arrow::array::ArrayAccessor>(array: A, row: usize) -> Option<A::Item> {
    array.is_valid(row).then(|| array.value(row))
}

/// Returns the indexes of the elements of the list at `row`.
pub(super) fn get_element_range(offsets: &[i32], row: usize) -> std::ops::Range<usize> {
    offsets[row] as usize..offsets[row + 1] as usize
}
