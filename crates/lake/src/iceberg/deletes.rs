//! Row-level deletes: committing delete files, and applying them when data files are merged.

use std::collections::{HashMap, HashSet};
use std::slice;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, AsArray, Int64Array, RecordBatch, StringArray};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use rayon::prelude::*;

use super::data_file::{CONTENT_EQUALITY_DELETES, CONTENT_POSITION_DELETES};
use super::manifest::ManifestEntry;
use super::{DataFile, Table, read_data_file};
use crate::commit_log::{CommitRecord, DeleteRecord, Operation};

/// The field IDs that Iceberg reserves for the columns of a position delete file.
const FILE_PATH_FIELD_ID: i32 = 2_147_483_546;
const POSITION_FIELD_ID: i32 = 2_147_483_545;

impl Table {
    /// Deletes the rows of `file` at `positions`, which must be ascending and not empty.
    pub(crate) fn delete_positions(
        &mut self,
        file: &DataFile,
        positions: Int64Array,
    ) -> Result<CommitRecord> {
        let create_field = |name, data_type, id: i32| {
            let mut field = Field::new(name, data_type, false);
            field.metadata_mut().insert(PARQUET_FIELD_ID_META_KEY.to_owned(), id.to_string());
            field
        };
        let schema = Schema::new(vec![
            create_field("file_path", DataType::Utf8, FILE_PATH_FIELD_ID),
            create_field("pos", DataType::Int64, POSITION_FIELD_ID),
        ]);
        let paths = StringArray::from(vec![file.file_path.as_str(); positions.len()]);
        let batch =
            RecordBatch::try_new(schema.into(), vec![Arc::new(paths), Arc::new(positions)])?;
        let mut deletes =
            self.write_file(file.partition.day, &batch)?.context("positions is empty")?;
        deletes.content = CONTENT_POSITION_DELETES;
        let record = self.describe_delete_file(&deletes, None, slice::from_ref(file))?;
        self.commit_files(Operation::Delete, &[deletes], &[], Some(record))
    }

    /// Deletes the rows of the partition `day` that match `keys`, a projection of the table to one
    /// `long` column.
    pub(crate) fn delete_keys(&mut self, day: i32, keys: &RecordBatch) -> Result<CommitRecord> {
        self.upsert_rows(day, keys, &keys.slice(0, 0))
    }

    /// Like [`Self::delete_keys`], and inserts `rows` in the same snapshot.
    pub(crate) fn upsert_rows(
        &mut self,
        day: i32,
        keys: &RecordBatch,
        rows: &RecordBatch,
    ) -> Result<CommitRecord> {
        let field = keys.schema_ref().field(0);
        let mut deletes = self.write_file(Some(day), keys)?.context("keys is empty")?;
        deletes.content = CONTENT_EQUALITY_DELETES;
        deletes.equality_ids = Some(vec![get_field_id(field)?]);
        let column = Some(field.name().clone());
        let record = self.describe_delete_file(&deletes, column, &self.list_files(day)?)?;
        let (operation, added) = match self.write_file(Some(day), rows)? {
            Some(data_file) => (Operation::Overwrite, vec![deletes, data_file]),
            None => (Operation::Delete, vec![deletes]),
        };
        self.commit_files(operation, &added, &[], Some(record))
    }

    /// Replaces `files` of the partition `day` with one file of their live rows, and removes their
    /// position delete files. A merge of the whole partition removes its equality delete files too.
    pub(crate) fn merge_files(&mut self, day: i32, files: &[DataFile]) -> Result<CommitRecord> {
        let (data_entries, delete_entries): (Vec<_>, Vec<_>) =
            self.list_entries(Some(day))?.into_iter().partition(|it| it.data_file.is_data());
        let deletes = delete_entries
            .iter()
            .map(|entry| Ok((entry, read_data_file(&self.lake, &entry.data_file)?)))
            .collect::<Result<Vec<_>>>()?;
        let batches = files.par_iter().map(|file| {
            let entry = data_entries.iter().find(|it| it.data_file.file_path == file.file_path);
            self.read_live_rows(entry.context("a merged file is not in its partition")?, &deletes)
        });
        let batches = batches.collect::<Result<Vec<_>>>()?;
        let added =
            self.write_file(Some(day), &concat_batches(batches[0].schema_ref(), &batches)?)?;

        let obsolete_deletes = deletes.iter().filter(|(entry, rows)| {
            files.len() == data_entries.len()
                || files.iter().any(|file| has_positions_of(&entry.data_file, rows, file))
        });
        let mut removed = files.to_vec();
        removed.extend(obsolete_deletes.map(|(entry, _)| entry.data_file.clone()));
        self.commit_snapshot(Operation::Replace, added.as_slice(), &removed)
    }

    /// `deletes` has each delete file of the partition of `entry`, with its rows.
    fn read_live_rows(
        &self,
        entry: &ManifestEntry,
        deletes: &[(&ManifestEntry, RecordBatch)],
    ) -> Result<RecordBatch> {
        let batch = read_data_file(&self.lake, &entry.data_file)?;
        let mut is_live = vec![true; batch.num_rows()];
        let mut deleted_keys = HashMap::<&str, HashSet<i64>>::new();
        for (delete_entry, rows) in deletes {
            if has_positions_of(&delete_entry.data_file, rows, &entry.data_file) {
                get_longs(rows.column(1)).iter().for_each(|&it| is_live[it as usize] = false);
            } else if delete_entry.data_file.content == CONTENT_EQUALITY_DELETES
                && delete_entry.sequence_number > entry.sequence_number
            {
                let keys = deleted_keys.entry(rows.schema_ref().field(0).name()).or_default();
                keys.extend(get_longs(rows.column(0)));
            }
        }
        for (column, keys) in deleted_keys {
            for (is_live, key) in is_live.iter_mut().zip(get_longs(&batch[column])) {
                *is_live &= !keys.contains(key);
            }
        }
        Ok(filter_record_batch(&batch, &is_live.into())?)
    }

    fn describe_delete_file(
        &self,
        file: &DataFile,
        equality_column: Option<String>,
        data_files: &[DataFile],
    ) -> Result<DeleteRecord> {
        Ok(DeleteRecord {
            path: self.lake.get_relative_path(&file.file_path)?.to_owned(),
            equality_column,
            data_files: self.list_relative_paths(data_files)?,
        })
    }
}

pub(crate) fn get_field_id(field: &Field) -> Result<i32> {
    let id = field.metadata().get(PARQUET_FIELD_ID_META_KEY);
    Ok(id.with_context(|| format!("column {} has no field ID", field.name()))?.parse()?)
}

/// Returns whether `delete_file`, whose content is `rows`, deletes positions of `data_file`.
fn has_positions_of(delete_file: &DataFile, rows: &RecordBatch, data_file: &DataFile) -> bool {
    delete_file.content == CONTENT_POSITION_DELETES
        && rows.column(0).as_string::<i32>().value(0) == data_file.file_path
}

fn get_longs(column: &ArrayRef) -> &[i64] {
    column.as_primitive::<Int64Type>().values()
}
