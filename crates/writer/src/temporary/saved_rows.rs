//! The rows of a temporary table, an upload or a result.

use std::collections::BTreeSet;
use std::io::Cursor;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, RecordBatchOptions};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, SchemaRef};
use arrow::error::ArrowError;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use shoal_core::{QueryId, RequiredGrants, Result};
use shoal_ledger::{HeldFiles, Ledger, QueryHeader, ResultChunk, ResultFile, SavedResult};
use shoal_sql::{OnCommit, TemporaryContents, TemporaryObject, TemporaryObjects, TemporaryTable};

use crate::report_encoding_error;
use crate::schemas::conform_array;

/// Up to this many bytes of a table's rows are in its session, and in the graph of each reader.
pub(super) const MAX_INLINE_BYTES: usize = 128 << 10;
/// [`limit_inline_rows`] leaves this many bytes in any session.
const MIN_INLINE_LIMIT_BYTES: usize = 4 << 10;

/// Self-contained Arrow IPC streams with the same types.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct SavedRows {
    pub(super) files: Vec<ResultFile>,
    /// One more stream, unless it is empty.
    pub(super) inline: Bytes,
    pub(super) row_count: u64,
    /// Unused. It keeps the position of `sources` in the stored states of Flight SQL sessions.
    pub(super) reserved: Option<u64>,
    #[serde(skip)]
    pub(super) held_files: HeldFiles,
    /// The queries that computed the rows.
    pub sources: Vec<RowSource>,
}

/// What a reader of a query's rows must be allowed to read, as in [`QueryHeader`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the header")]
pub struct RowSource {
    pub tables: BTreeSet<(String, String)>,
    pub listing_grants: RequiredGrants,
}

impl SavedRows {
    /// Returns the rows of the query with `header`.
    pub fn from_result(header: &QueryHeader, result: &SavedResult) -> Self {
        let (tables, listing_grants) = (header.tables.clone(), header.listing_grants.clone());
        Self {
            files: result.files.clone(),
            inline: result.inline.clone(),
            row_count: result.row_count,
            sources: vec![RowSource { tables, listing_grants }],
            ..Self::default()
        }
    }

    /// Returns the rows of `object`. A view has none.
    pub fn from_object(object: &TemporaryObject) -> Result<Self> {
        match object.get_table().filter(|it| !it.encoded_rows.is_empty()) {
            Some(table) => Ok(Self {
                held_files: Arc::clone(&table.held_files),
                ..postcard::from_bytes(&table.encoded_rows).map_err(report_encoding_error)?
            }),
            None => Ok(Self::default()),
        }
    }

    /// Returns a table with these rows.
    pub fn create_object(&self, schema: SchemaRef, on_commit: OnCommit) -> Result<TemporaryObject> {
        let encoded_rows = postcard::to_stdvec(self).map_err(report_encoding_error)?;
        let file_bytes: u64 = self.files.iter().map(ResultFile::get_stream_bytes).sum();
        let size_bytes = file_bytes + self.inline.len() as u64;
        let held_files = Arc::clone(&self.held_files);
        let table =
            TemporaryTable { encoded_rows, size_bytes, reserved: None, held_files, on_commit };
        Ok(TemporaryObject { schema, contents: TemporaryContents::Table(table) })
    }

    /// Returns the number of rows.
    pub fn get_row_count(&self) -> u64 {
        self.row_count
    }

    /// Returns the IDs under which the files are stored.
    pub fn list_owner_ids(&self) -> BTreeSet<QueryId> {
        self.files.iter().filter_map(ResultFile::get_owner_id).collect()
    }

    /// Returns the columns of a result.
    pub async fn read_schema(&self, ledger: &Ledger) -> Result<SchemaRef> {
        let stream = match self.files.iter().min_by_key(|it| it.byte_count) {
            Some(file) => file.decompress_content(ledger.read_result_file(file).await?)?,
            None => self.inline.clone(),
        };
        let reader = StreamReader::try_new(Cursor::new(stream), None);
        Ok(reader.map_err(report_encoding_error)?.schema())
    }

    /// Adds `other` after all rows. If the inline rows become too large, they move to a file under the unused `file_id`.
    pub(super) async fn append_rows(
        &mut self,
        other: Self,
        schema: &SchemaRef,
        ledger: &Ledger,
        file_id: QueryId,
    ) -> Result<()> {
        if other.row_count == 0 {
            return Ok(());
        }
        // The inline rows are the last, and a row keeps its index.
        if !other.files.is_empty() && !self.inline.is_empty() {
            self.write_inline_rows(ledger, file_id).await?;
        }
        let mut batches = decode_stream(&self.inline, None, schema)?;
        batches.extend(decode_stream(&other.inline, None, schema)?);
        let rows = concat_batches(schema, &batches).map_err(report_encoding_error)?;
        self.inline = if batches.is_empty() { Bytes::new() } else { encode_stream(&rows)? };
        self.files.extend(other.files);
        self.row_count += other.row_count;
        for source in other.sources {
            if !self.sources.contains(&source) {
                self.sources.push(source);
            }
        }
        if self.inline.len() > MAX_INLINE_BYTES {
            self.write_inline_rows(ledger, file_id).await?;
        }
        self.held_files = ledger.hold_files(self.list_owner_ids());
        Ok(())
    }

    /// Moves the inline rows to a file under `file_id`.
    async fn write_inline_rows(&mut self, ledger: &Ledger, file_id: QueryId) -> Result<()> {
        let row_count = self.row_count - self.files.iter().map(|it| it.row_count).sum::<u64>();
        let chunk = ResultChunk::new(std::mem::take(&mut self.inline), row_count);
        let file = ledger.write_result_file(file_id, chunk).await?;
        ledger.pin_result_file(file_id, &file)?;
        self.files.push(file);
        Ok(())
    }
}

/// Moves the largest inline rows of `objects` to files under the unused `file_id`, until they take no
/// more than the lists of files. Under single inserts, both then grow with the square root of the rows.
pub async fn limit_inline_rows(
    objects: &mut TemporaryObjects,
    ledger: &Ledger,
    file_id: QueryId,
) -> Result<()> {
    let (mut tables, mut list_bytes) = (Vec::new(), 0);
    for (name, object) in objects.list_objects() {
        if let Some(table) = object.get_table() {
            let rows = SavedRows::from_object(object)?;
            list_bytes += table.encoded_rows.len() - rows.inline.len();
            tables.push((rows, name.clone(), object.schema.clone(), table.on_commit));
        }
    }
    tables.sort_by_key(|(rows, ..)| rows.inline.len());
    let mut inline_bytes = 0;
    for (mut rows, name, schema, on_commit) in tables {
        inline_bytes += rows.inline.len();
        if inline_bytes > list_bytes.clamp(MIN_INLINE_LIMIT_BYTES, MAX_INLINE_BYTES) {
            rows.write_inline_rows(ledger, file_id).await?;
            objects.insert_object(&name, rows.create_object(schema, on_commit)?);
        }
    }
    Ok(())
}

/// Returns the columns at `projection` of the rows in `stream`, which get the types of `schema`.
pub(super) fn decode_stream(
    stream: &Bytes,
    projection: Option<&[usize]>,
    schema: &SchemaRef,
) -> Result<Vec<RecordBatch>> {
    if stream.is_empty() {
        return Ok(Vec::new());
    }
    let reader = StreamReader::try_new(Cursor::new(stream), projection.map(Vec::from));
    let conform_batch = |batch: Result<RecordBatch, ArrowError>| {
        let batch = batch.map_err(report_encoding_error)?;
        let columns = batch.columns().iter().zip(schema.fields());
        let columns = columns.map(|(it, field)| conform_array(it, field)).collect::<Result<_>>()?;
        let options = RecordBatchOptions::new().with_row_count(Some(batch.num_rows()));
        RecordBatch::try_new_with_options(schema.clone(), columns, &options)
            .map_err(report_encoding_error)
    };
    reader.map_err(report_encoding_error)?.map(conform_batch).collect()
}

pub(super) fn encode_stream(rows: &RecordBatch) -> Result<Bytes> {
    // A view array would be written with all of its buffers.
    let compact = |column: &ArrayRef| match column.data_type() {
        DataType::Utf8View => Arc::new(column.as_string_view().gc()) as ArrayRef,
        DataType::BinaryView => Arc::new(column.as_binary_view().gc()),
        _ => column.clone(),
    };
    let encode = || {
        let mut writer = StreamWriter::try_new(Vec::new(), &rows.schema())?;
        let columns = rows.columns().iter().map(compact).collect();
        writer.write(&RecordBatch::try_new(rows.schema(), columns)?)?;
        writer.into_inner()
    };
    encode().map(Bytes::from).map_err(report_encoding_error)
}
