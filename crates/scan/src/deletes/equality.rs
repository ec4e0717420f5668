//! Equality delete files.

use std::hash::Hash;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, RecordBatch};
use arrow::compute::{is_null, nullif};
use arrow::datatypes::{DataType, Field, Fields, Schema};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, Rows, SortField};
use rustc_hash::FxHashMap;
use shoal_core::Result;

use super::DeleteGroup;
use super::reader::read_delete_files;
use crate::{MappedField, ScanContext, ScanSpec, contains_field_id, get_field_id};

/// The memory that a key takes in addition to its bytes.
const KEY_OVERHEAD_BYTES: usize = 64;

/// The keys of a group of equality delete files.
pub(crate) struct EqualityDeletes {
    key_ids: Vec<i32>,
    /// In Arrow's row format, in which NULL equals only NULL.
    keys: KeyTable<u8>,
    pub(super) memory_bytes: usize,
}

/// Maps each key to the index of the last file that has it.
#[derive(Default)]
struct KeyTable<T>(FxHashMap<Box<[T]>, usize>);

impl<T: Clone + Eq + Hash> KeyTable<T> {
    /// Returns whether `key` is new.
    fn insert_key(&mut self, key: &[T], file_index: usize) -> bool {
        self.0.insert(key.into(), file_index).is_none()
    }

    fn contains_key(&self, key: &[T], first_file_index: usize) -> bool {
        self.0.get(key).is_some_and(|&last_file_index| last_file_index >= first_file_index)
    }
}

impl EqualityDeletes {
    pub(super) async fn load(
        context: &ScanContext,
        table: &ScanSpec,
        group: &DeleteGroup,
    ) -> Result<Self> {
        let fields = select_key_fields(table.key_columns.fields(), &group.key_ids);
        // Numbering the fields of a file without IDs would be wrong if it has only the keys.
        let name_mapping = match table.name_mapping.is_empty() {
            true => map_names(&fields),
            false => table.name_mapping.clone(),
        };
        let spec = ScanSpec {
            name_mapping,
            name_mapping_conflict: table.name_mapping_conflict.clone(),
            ..ScanSpec::new(&table.table_name, Arc::new(Schema::new(fields)))
        };
        let key_ids = group.key_ids.clone();
        let mut deletes = Self { key_ids, keys: KeyTable::default(), memory_bytes: 0 };
        read_delete_files(context, spec, &group.files, |index, batch| {
            deletes.add_batch(index, batch)
        })
        .await?;
        Ok(deletes)
    }

    /// Clears the bit of each row of `columns` that a file from `first_file_index` on deletes.
    pub(super) fn clear_deleted_rows(
        &self,
        first_file_index: usize,
        fields: &Fields,
        columns: &[ArrayRef],
        is_live: &mut BooleanBufferBuilder,
    ) -> Result<(), ArrowError> {
        for (row, key) in self.encode_keys(fields, columns)?.iter().enumerate() {
            if self.keys.contains_key(key.data(), first_file_index) {
                is_live.set_bit(row, false);
            }
        }
        Ok(())
    }

    fn add_batch(&mut self, file_index: usize, batch: &RecordBatch) -> Result<usize, ArrowError> {
        for key in &self.encode_keys(batch.schema_ref().fields(), batch.columns())? {
            if self.keys.insert_key(key.data(), file_index) {
                self.memory_bytes += key.data().len() + KEY_OVERHEAD_BYTES;
            }
        }
        Ok(self.memory_bytes)
    }

    /// Data files and delete files are both converted to the table's types first, so equal keys
    /// have equal encodings whatever promotions happened between the two.
    fn encode_keys(&self, fields: &Fields, columns: &[ArrayRef]) -> Result<Rows, ArrowError> {
        let keys = self.key_ids.iter().map(|&id| extract_key(fields, columns, id));
        let keys = keys.collect::<Result<Vec<_>, _>>()?;
        let types = keys.iter().map(|key| SortField::new(key.data_type().clone()));
        RowConverter::new(types.collect())?.convert_columns(&keys)
    }
}

/// Returns the values of the field `id`, which are NULL wherever an enclosing struct is.
fn extract_key(fields: &Fields, columns: &[ArrayRef], id: i32) -> Result<ArrayRef, ArrowError> {
    let index = fields.iter().position(|field| contains_field_id(field, id));
    let index =
        index.ok_or_else(|| ArrowError::SchemaError(format!("no key column has ID {id}")))?;
    if get_field_id(&fields[index]) == Some(id) {
        return Ok(columns[index].clone());
    }
    let parent = columns[index].as_struct();
    nullif(&extract_key(parent.fields(), parent.columns(), id)?, &is_null(parent)?)
}

/// Returns `fields` without those that are not among `key_ids` and enclose none of them.
fn select_key_fields(fields: &Fields, key_ids: &[i32]) -> Fields {
    let has_key = |field: &Field| key_ids.iter().any(|&id| contains_field_id(field, id));
    let select_children = |field: &Field| match field.data_type() {
        DataType::Struct(children) if children.iter().any(|child| has_key(child)) => {
            field.clone().with_data_type(DataType::Struct(select_key_fields(children, key_ids)))
        }
        _ => field.clone(),
    };
    fields.iter().filter(|field| has_key(field)).map(|field| select_children(field)).collect()
}

fn map_names(fields: &Fields) -> Vec<MappedField> {
    let map_field = |field: &Field| MappedField {
        field_id: get_field_id(field),
        names: vec![field.name().clone()],
        fields: match field.data_type() {
            DataType::Struct(children) => map_names(children),
            _ => Vec::new(),
        },
    };
    fields.iter().map(|field| map_field(field)).collect()
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::hash::Hasher;

    use super::*;

    thread_local! {
        static COMPARISON_COUNT: Cell<usize> = const { Cell::new(0) };
    }

    #[derive(Clone, Default, Eq)]
    struct CountedValue(usize);

    impl PartialEq for CountedValue {
        fn eq(&self, other: &Self) -> bool {
            COMPARISON_COUNT.set(COMPARISON_COUNT.get() + 1);
            self.0 == other.0
        }
    }

    impl Hash for CountedValue {
        fn hash<H: Hasher>(&self, hasher: &mut H) {
            self.0.hash(hasher);
        }
    }

    #[test]
    fn comparisons_grow_with_rows_plus_keys_and_not_their_product() {
        let (row_count, key_count) = (4000, 2000);
        let mut table = KeyTable::default();
        for key in 0..key_count {
            assert!(table.insert_key(&[CountedValue(key)], key / 10));
        }
        let deleted_rows =
            (0..row_count).filter(|&row| table.contains_key(&[CountedValue(row)], 0));
        assert_eq!(deleted_rows.count(), key_count);
        let comparison_count = COMPARISON_COUNT.get();
        assert!(comparison_count <= row_count + key_count, "{comparison_count} comparisons");
    }
}
