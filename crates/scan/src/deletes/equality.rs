//! Equality delete files.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, Int64Array, RecordBatch};
use arrow::compute::{cast, is_null, nullif};
use arrow::datatypes::{DataType, Field, Fields, Schema};
use arrow::error::ArrowError;
use arrow::row::{RowConverter, Rows, SortField};
use shoal_core::Result;

use super::DeleteFile;
use super::key_table::{KeyTable, encode_bytes, encode_integer};
use super::reader::read_delete_files;
use super::recent_keys::RecentKeys;
use crate::stream::yield_once;
use crate::{MappedField, ScanContext, ScanSpec, contains_field_id, get_field_id};

/// Indexing this many keys takes long enough to yield afterwards.
const MIN_YIELD_KEY_COUNT: usize = 256;

/// The keys of equality delete files, each with the index of the last file that has it.
pub(crate) struct EqualityDeletes {
    key_ids: Vec<i32>,
    /// In order of their files. Each has over twice the keys of the next, so there are few, and a
    /// key is copied a logarithmic number of times as commits extend the group.
    runs: Vec<Arc<KeyRun>>,
    recent_keys: RecentKeys,
}

/// The keys of consecutive files.
struct KeyRun {
    /// The index that follows that of the last file.
    end_file_index: usize,
    integers: KeyTable<2>,
    /// The entry of the integer NULL.
    null_file_index: Option<usize>,
    rows: KeyTable<4>,
}

enum Keys {
    Integers(Int64Array),
    /// In Arrow's row format, in which NULL equals only NULL.
    Rows(Rows),
}

impl EqualityDeletes {
    /// `prefix` has the first of `files`, which are not decoded again.
    pub(super) async fn load(
        context: &Arc<ScanContext>,
        table: &ScanSpec,
        key_ids: &[i32],
        files: &[DeleteFile],
        prefix: Option<&Self>,
    ) -> Result<Self> {
        let fields = select_key_fields(table.key_columns.fields(), key_ids);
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
        let mut runs = prefix.map_or_else(Vec::new, |prefix| prefix.runs.clone());
        let start_index = runs.last().map_or(0, |run| run.end_file_index);
        let mut run = KeyRun {
            end_file_index: files.len(),
            integers: KeyTable::new(),
            null_file_index: None,
            rows: KeyTable::new(),
        };
        let mut recent_keys = prefix.map(|it| it.recent_keys.clone()).unwrap_or_default();
        let mut reservation =
            read_delete_files(context, spec, &files[start_index..], |index, batch| {
                recent_keys.add_batch(start_index + index, batch);
                run.add_batch(key_ids, start_index + index, batch)
            })
            .await?;
        while let Some(earlier) =
            runs.pop_if(|earlier| earlier.count_keys() <= 2 * run.count_keys())
        {
            let memory_bytes = run.get_memory_bytes() + earlier.get_memory_bytes();
            reservation.grow_to("merging equality deletes", memory_bytes as u64)?;
            run.insert_earlier_run(&earlier);
        }
        for key_count in run.integers.index_keys().chain(run.rows.index_keys()) {
            if key_count >= MIN_YIELD_KEY_COUNT {
                yield_once().await;
            }
        }
        runs.push(Arc::new(run));
        Ok(Self { key_ids: key_ids.to_vec(), runs, recent_keys })
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        let run_bytes: usize = self.runs.iter().map(|run| run.get_memory_bytes()).sum();
        run_bytes + self.recent_keys.get_memory_bytes()
    }

    pub(super) fn get_recent_keys(&self) -> &RecentKeys {
        &self.recent_keys
    }

    /// Clears the bit of each row of `columns` that a file from `first_file_index` on deletes.
    pub(super) fn clear_deleted_rows(
        &self,
        first_file_index: usize,
        fields: &Fields,
        columns: &[ArrayRef],
        is_live: &mut BooleanBufferBuilder,
    ) -> Result<(), ArrowError> {
        let keys = encode_keys(&self.key_ids, fields, columns)?;
        for run in self.runs.iter().filter(|run| run.end_file_index > first_file_index) {
            run.clear_deleted_rows(first_file_index, &keys, is_live);
        }
        Ok(())
    }
}

impl KeyRun {
    fn clear_deleted_rows(
        &self,
        first_file_index: usize,
        keys: &Keys,
        is_live: &mut BooleanBufferBuilder,
    ) {
        let clear_row = |(row, last_file_index): (usize, Option<usize>)| {
            if last_file_index >= Some(first_file_index) {
                is_live.set_bit(row, false);
            }
        };
        match keys {
            Keys::Integers(keys) => {
                let find_integer = |key| self.integers.find_key(encode_integer(key));
                let indices = keys.iter().map(|key| key.map_or(self.null_file_index, find_integer));
                indices.enumerate().for_each(clear_row);
            }
            Keys::Rows(keys) => {
                let indices = keys.iter().map(|key| self.rows.find_key(encode_bytes(key.data())));
                indices.enumerate().for_each(clear_row);
            }
        }
    }

    fn add_batch(
        &mut self,
        key_ids: &[i32],
        file_index: usize,
        batch: &RecordBatch,
    ) -> Result<usize, ArrowError> {
        match encode_keys(key_ids, batch.schema_ref().fields(), batch.columns())? {
            Keys::Integers(keys) => keys.iter().for_each(|key| match key {
                Some(key) => self.integers.insert_key(encode_integer(key), file_index),
                None => self.null_file_index = Some(file_index),
            }),
            Keys::Rows(keys) => {
                keys.iter()
                    .for_each(|key| self.rows.insert_key(encode_bytes(key.data()), file_index));
            }
        }
        Ok(self.get_memory_bytes())
    }

    fn insert_earlier_run(&mut self, earlier: &Self) {
        self.integers.insert_all(&earlier.integers);
        self.rows.insert_all(&earlier.rows);
        self.null_file_index = self.null_file_index.or(earlier.null_file_index);
    }

    fn count_keys(&self) -> usize {
        self.integers.count_entries() + self.rows.count_entries()
    }

    fn get_memory_bytes(&self) -> usize {
        self.integers.get_memory_bytes() + self.rows.get_memory_bytes()
    }
}

/// Data files and delete files are both converted to the table's types first, so equal keys
/// have equal encodings whatever promotions happened between the two.
fn encode_keys(key_ids: &[i32], fields: &Fields, columns: &[ArrayRef]) -> Result<Keys, ArrowError> {
    let keys = key_ids.iter().map(|&id| extract_key(fields, columns, id));
    let keys = keys.collect::<Result<Vec<_>, _>>()?;
    if let [key] = &keys[..]
        && key.data_type().is_signed_integer()
    {
        return Ok(Keys::Integers(cast(key, &DataType::Int64)?.as_primitive().clone()));
    }
    let types = keys.iter().map(|key| SortField::new(key.data_type().clone()));
    RowConverter::new(types.collect())?.convert_columns(&keys).map(Keys::Rows)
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
