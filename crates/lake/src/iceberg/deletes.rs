//! Row-level deletes: committing delete files, and applying them when data files are merged.

use std::collections::HashSet;
use std::slice;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::{ArrayRef, AsArray, BooleanArray, Int64Array, RecordBatch, StringArray};
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;

use super::data_file::{CONTENT_EQUALITY_DELETES, CONTENT_POSITION_DELETES};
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
        self.commit_delete_file(deletes, None, slice::from_ref(file))
    }

    /// Deletes the rows of the partition `day` that match `keys`, a projection of the table to one
    /// `long` column. A deleted key must never be inserted again.
    pub(crate) fn delete_keys(&mut self, day: i32, keys: &RecordBatch) -> Result<CommitRecord> {
        let field = keys.schema_ref().field(0);
        let field_id =
            field.metadata().get(PARQUET_FIELD_ID_META_KEY).context("keys has no field ID")?;
        let mut deletes = self.write_file(Some(day), keys)?.context("keys is empty")?;
        deletes.content = CONTENT_EQUALITY_DELETES;
        deletes.equality_ids = Some(vec![field_id.parse()?]);
        self.commit_delete_file(deletes, Some(field.name().clone()), &self.list_files(day)?)
    }

    /// Replaces `files` of the partition `day` with one file of their live rows, and removes their
    /// position delete files.
    pub(crate) fn merge_files(&mut self, day: i32, files: &[DataFile]) -> Result<CommitRecord> {
        let position_deletes = self.read_delete_files(day, CONTENT_POSITION_DELETES)?;
        let (mut removed, mut batches) = (files.to_vec(), Vec::new());
        for file in files {
            let mut is_live = vec![true; file.record_count as usize];
            for (delete_file, rows) in &position_deletes {
                if rows.column(0).as_string::<i32>().value(0) == file.file_path {
                    for &position in get_longs(rows.column(1)) {
                        is_live[position as usize] = false;
                    }
                    removed.push(delete_file.clone());
                }
            }
            batches.push(filter_record_batch(&read_data_file(&self.lake, file)?, &is_live.into())?);
        }
        let mut batch = concat_batches(batches[0].schema_ref(), &batches)?;
        for (_, keys) in self.read_delete_files(day, CONTENT_EQUALITY_DELETES)? {
            let deleted: HashSet<_> = get_longs(keys.column(0)).iter().collect();
            let values = get_longs(&batch[keys.schema_ref().field(0).name().as_str()]);
            let is_live: BooleanArray =
                values.iter().map(|key| Some(!deleted.contains(key))).collect();
            batch = filter_record_batch(&batch, &is_live)?;
        }
        let added = self.write_file(Some(day), &batch)?;
        self.commit_snapshot(Operation::Replace, added.as_slice(), &removed)
    }

    fn read_delete_files(&self, day: i32, content: i32) -> Result<Vec<(DataFile, RecordBatch)>> {
        let files = self.list_files_with_content(day, content)?.into_iter();
        files.map(|file| read_data_file(&self.lake, &file).map(|rows| (file, rows))).collect()
    }

    fn commit_delete_file(
        &mut self,
        file: DataFile,
        equality_column: Option<String>,
        data_files: &[DataFile],
    ) -> Result<CommitRecord> {
        let record = DeleteRecord {
            path: self.lake.get_relative_path(&file.file_path)?.to_owned(),
            equality_column,
            data_files: self.list_relative_paths(data_files)?,
        };
        self.commit_files(Operation::Delete, &[file], &[], Some(record))
    }
}

fn get_longs(column: &ArrayRef) -> &[i64] {
    column.as_primitive::<Int64Type>().values()
}
