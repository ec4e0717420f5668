//! Writes one attempt's rows to Parquet files. Each file is built in memory and then uploaded whole, so a
//! file ends early when its query's memory is short.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, UInt32Array};
use arrow::compute::{filter_record_batch, max, take_record_batch};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef, Time64MicrosecondType};
use datafusion::execution::memory_pool::MemoryReservation;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;
use rustc_hash::{FxHashMap, FxHashSet};
use shoal_checksums::add_page_checksums;
use shoal_commit::FileLayout;
use shoal_core::{Error, ErrorKind, Result, check_preemption};
use shoal_functions::calendar::MICROS_PER_DAY;
use shoal_planner::compact_batch;
use shoal_scan::Constant;
use shoal_sql::convert_error;
use shoal_storage::Storage;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use crate::columns::create_default_column;
use crate::partitions::{Partitioner, get_constant};
use crate::report_encoding_error;
use crate::row_changes::{FILE_PATH_FIELD_ID, RemovedRows, create_delete_batches};
use crate::schemas::{conform_array, parse_fields};
use crate::statistics::collect_metrics;
use crate::written_files::DataFile;

const TARGET_FILE_BYTES: usize = 128 << 20;
const ROW_GROUP_ROW_COUNT: usize = 1 << 19;
const ROW_GROUP_BYTES: usize = 32 << 20;
/// What an open file takes for each column beyond its reported memory, mostly for a compressor.
const COLUMN_OVERHEAD_BYTES: usize = 64 << 10;
/// The rows of further partitions are deferred.
const MAX_DIRECT_PARTITION_COUNT: usize = 16;
/// If a smaller file ends for lack of memory, the later rows of its partition are deferred.
const MIN_DIRECT_FILE_BYTES: usize = 8 << 20;
const MAX_CONCURRENT_UPLOADS: usize = 16;

/// Gives the rows of a query the schema of a table.
pub(crate) struct RowShaper {
    pub schema: SchemaRef,
    pub partitioner: Partitioner,
}

impl RowShaper {
    pub(crate) fn new(layout: &FileLayout) -> Result<Self> {
        let fields = parse_fields(&layout.schema)?;
        let partitioner = Partitioner::new(&layout.spec, &fields)?;
        Ok(Self { schema: Arc::new(Schema::new(fields)), partitioner })
    }

    pub(crate) fn shape_batch(
        &self,
        batch: &RecordBatch,
        sources: &[Option<usize>],
    ) -> Result<RecordBatch> {
        let rows = shape_columns(batch, sources, &self.schema)?;
        let mut columns = self.schema.fields().iter().zip(rows.columns());
        if let Some((field, _)) = columns.find(|it| has_end_of_day(it.1)) {
            let message =
                format!("Iceberg cannot store the time 24:00 in column {:?}", field.name());
            return Err(Error::new(ErrorKind::DatetimeOverflow, message));
        }
        Ok(rows)
    }
}

fn has_end_of_day(array: &dyn Array) -> bool {
    let mut rows = 0..array.len();
    match array.data_type() {
        DataType::Time64(_) => {
            max(array.as_primitive::<Time64MicrosecondType>()) >= Some(MICROS_PER_DAY)
        }
        DataType::Struct(_) => array.as_struct().columns().iter().any(|it| has_end_of_day(it)),
        // The values of a sliced or filtered list include those of other rows.
        DataType::List(_) => {
            let lists = array.as_list::<i32>();
            has_end_of_day(lists.values())
                && rows.any(|row| lists.is_valid(row) && has_end_of_day(&lists.value(row)))
        }
        DataType::Map(..) => {
            let maps = array.as_map();
            has_end_of_day(maps.entries())
                && rows.any(|row| maps.is_valid(row) && has_end_of_day(&maps.value(row)))
        }
        _ => false,
    }
}

/// `sources` has the index in `batch` of each column of `schema`, or `None` for its default.
pub(crate) fn shape_columns(
    batch: &RecordBatch,
    sources: &[Option<usize>],
    schema: &SchemaRef,
) -> Result<RecordBatch> {
    let columns = schema.fields().iter().zip(sources).map(|(field, &source)| {
        let column = match source {
            Some(source) => conform_array(batch.column(source), field)?,
            None => create_default_column(field, batch.num_rows())?,
        };
        if !field.is_nullable() && column.logical_null_count() > 0 {
            let message =
                format!("column {:?} is NOT NULL, but a row has no value for it", field.name());
            return Err(Error::new(ErrorKind::NotNullViolation, message));
        }
        Ok(column)
    });
    RecordBatch::try_new(schema.clone(), columns.collect::<Result<_>>()?)
        .map_err(report_encoding_error)
}

struct OpenFile {
    writer: ArrowWriter<Vec<u8>>,
    partition: Vec<Constant>,
    memory_bytes: usize,
}

impl OpenFile {
    fn estimate_size_bytes(&self) -> usize {
        self.writer.bytes_written() + self.writer.in_progress_size()
    }
}

pub(crate) struct DataFileWriter {
    shaper: RowShaper,
    layout: FileLayout,
    removed_rows: RemovedRows,
    affected_row_count: i64,
    storage: Storage,
    upload_runtime: Handle,
    reservation: MemoryReservation,
    open_files: FxHashMap<Box<[u8]>, OpenFile>,
    /// The size of each file that is being uploaded, oldest first.
    uploads: VecDeque<(usize, JoinHandle<Result<()>>)>,
    /// The memory of `open_files` and `uploads`.
    open_bytes: usize,
    closed_files: Vec<DataFile>,
    /// The partitions whose rows are written as they arrive.
    direct_partitions: FxHashSet<Box<[u8]>>,
    max_direct_count: usize,
    deferred_row_count: i64,
    /// The partition hash of the last deferred rows that were written.
    current_hash: Option<i64>,
}

impl DataFileWriter {
    pub(crate) fn new(
        layout: &FileLayout,
        storage: Storage,
        upload_runtime: Handle,
        reservation: MemoryReservation,
    ) -> Result<Self> {
        Ok(Self {
            shaper: RowShaper::new(layout)?,
            layout: layout.clone(),
            removed_rows: RemovedRows::default(),
            affected_row_count: 0,
            storage,
            upload_runtime,
            reservation,
            open_files: FxHashMap::default(),
            open_bytes: 0,
            closed_files: Vec::new(),
            uploads: VecDeque::new(),
            direct_partitions: FxHashSet::default(),
            max_direct_count: MAX_DIRECT_PARTITION_COUNT,
            deferred_row_count: 0,
            current_hash: None,
        })
    }

    /// Returns the table's columns, followed by a hash of each row's partition and by its position.
    pub(crate) fn get_deferred_schema(&self) -> SchemaRef {
        let keys =
            ["partition_hash", "position"].map(|it| Field::new(it, DataType::Int64, false).into());
        Arc::new(Schema::new([&self.shaper.schema.fields()[..], &keys].concat()))
    }

    /// Returns the rows that it has deferred, with [`Self::get_deferred_schema`].
    pub(crate) async fn write_batch(&mut self, batch: &RecordBatch) -> Result<Vec<RecordBatch>> {
        let mut deferred = Vec::new();
        let clauses = self.layout.clauses.clone();
        let masks = self
            .layout
            .row_changes
            .as_ref()
            .map(|it| self.removed_rows.add_rows(batch, &clauses, it.is_merge))
            .transpose()?;
        for (index, clause) in clauses.iter().enumerate() {
            let rows = masks
                .as_ref()
                .map_or(Ok(batch.clone()), |it| filter_record_batch(batch, &it[index]));
            let rows = rows.map_err(report_encoding_error)?;
            self.affected_row_count += rows.num_rows() as i64;
            if let Some(sources) = &clause.sources {
                let rows = self.shaper.shape_batch(&rows, sources)?;
                deferred.extend(self.write_rows(&rows).await?);
            }
        }
        Ok(deferred)
    }

    /// Writes deferred `rows` that have one hash, and returns closed files. Equal hashes must be consecutive.
    pub(crate) async fn write_deferred_rows(
        &mut self,
        rows: &RecordBatch,
    ) -> Result<Vec<DataFile>> {
        let (columns, keys) = rows.columns().split_at(self.shaper.schema.fields().len());
        let hash = keys[0].as_primitive::<Int64Type>().value(0);
        if self.current_hash.replace(hash) != Some(hash) {
            self.close_files().await?;
        }
        let rows = RecordBatch::try_new(self.shaper.schema.clone(), columns.to_vec());
        self.write_rows(&rows.map_err(report_encoding_error)?).await?;
        // One file remains for the number of affected rows.
        Ok(self.closed_files.drain(..self.closed_files.len().saturating_sub(1)).collect())
    }

    /// Returns the rows that it has deferred.
    async fn write_rows(&mut self, batch: &RecordBatch) -> Result<Option<RecordBatch>> {
        if batch.num_rows() == 0 {
            return Ok(None);
        } else if self.shaper.partitioner.fields.is_empty() {
            return self.append_rows(&[], batch, || Ok(Vec::new())).await.map(|()| None);
        }
        let (values, keys) = self.shaper.partitioner.compute_partitions(batch)?;
        let mut partitions = FxHashMap::<_, Vec<u32>>::default();
        keys.iter()
            .zip(0..)
            .for_each(|(key, row)| partitions.entry(key.data()).or_default().push(row));
        let (mut deferred_rows, mut hashes) = (Vec::new(), Vec::new());
        for (key, rows) in partitions {
            if self.current_hash.is_none() && !self.direct_partitions.contains(key) {
                if self.direct_partitions.len() >= self.max_direct_count {
                    deferred_rows.extend(rows);
                    hashes.resize(deferred_rows.len(), xxh3_64(key) as i64);
                    continue;
                }
                self.direct_partitions.insert(key.into());
            }
            let first_row = rows[0] as usize;
            let rows = match rows.len() == batch.num_rows() {
                true => batch.clone(),
                false => take_record_batch(batch, &UInt32Array::from(rows))
                    .map_err(report_encoding_error)?,
            };
            self.append_rows(key, &rows, || {
                values.iter().map(|it| get_constant(it, first_row)).collect()
            })
            .await?;
        }
        if deferred_rows.is_empty() {
            return Ok(None);
        }
        let rows = take_record_batch(batch, &UInt32Array::from(deferred_rows));
        let rows = compact_batch(&rows.map_err(report_encoding_error)?).map_err(convert_error)?;
        let start = self.deferred_row_count;
        self.deferred_row_count += rows.num_rows() as i64;
        let keys = [hashes.into(), Int64Array::from_iter_values(start..self.deferred_row_count)];
        let columns = [rows.columns(), &keys.map(|it| Arc::new(it) as ArrayRef)].concat();
        RecordBatch::try_new(self.get_deferred_schema(), columns)
            .map(Some)
            .map_err(report_encoding_error)
    }

    pub(crate) async fn close_files(&mut self) -> Result<()> {
        for (_, file) in std::mem::take(&mut self.open_files) {
            self.close_file(file).await?;
        }
        self.reserve_memory().await
    }

    /// Returns the files that [`Self::write_deferred_rows`] has not, once all are stored.
    pub(crate) async fn finish_files(&mut self) -> Result<Vec<DataFile>> {
        self.close_files().await?;
        for (url, positions) in std::mem::take(&mut self.removed_rows.0) {
            let mut batches = create_delete_batches(&url, &positions).peekable();
            let schema = batches.peek().cloned().expect("a file has a removed row")?.schema();
            let mut writer = create_writer(schema)?;
            for batch in batches {
                writer.write(&batch?).map_err(report_encoding_error)?;
            }
            self.close_file(OpenFile { writer, partition: Vec::new(), memory_bytes: 0 }).await?;
            let file = self.closed_files.last_mut().expect("a file has just been closed");
            // The manifest has `deleted_url` in place of these truncated ones.
            for column in file.columns.iter_mut().filter(|it| it.field_id == FILE_PATH_FIELD_ID) {
                column.bounds = None;
            }
            file.deleted_url = Some(url.clone());
            self.reserve_memory().await?;
        }
        while self.wait_for_upload().await? {}
        if let Some(file) = self.closed_files.first_mut() {
            file.affected_row_count = self.affected_row_count;
        }
        Ok(std::mem::take(&mut self.closed_files))
    }

    async fn append_rows(
        &mut self,
        key: &[u8],
        rows: &RecordBatch,
        get_partition: impl FnOnce() -> Result<Vec<Constant>>,
    ) -> Result<()> {
        let mut file = match self.open_files.remove(key) {
            Some(file) => file,
            None => OpenFile {
                writer: create_writer(rows.schema())?,
                partition: get_partition()?,
                memory_bytes: 0,
            },
        };
        file.writer.write(rows).map_err(report_encoding_error)?;
        let memory_bytes = file.writer.inner().capacity()
            + file.writer.memory_size()
            + rows.num_columns() * COLUMN_OVERHEAD_BYTES;
        self.open_bytes = self.open_bytes + memory_bytes
            - std::mem::replace(&mut file.memory_bytes, memory_bytes);
        if file.estimate_size_bytes() >= TARGET_FILE_BYTES {
            self.close_file(file).await?;
        } else {
            self.open_files.insert(key.into(), file);
        }
        self.reserve_memory().await
    }

    /// Waits for uploads, and then closes files, until the rest fits.
    async fn reserve_memory(&mut self) -> Result<()> {
        while self.reservation.try_resize(self.open_bytes).is_err()
            && (self.wait_for_upload().await? || self.close_largest_file().await?)
        {}
        Ok(())
    }

    /// Returns `false` if there is none.
    async fn wait_for_upload(&mut self) -> Result<bool> {
        let Some((size_bytes, upload)) = self.uploads.pop_front() else { return Ok(false) };
        upload.await.map_err(report_encoding_error)??;
        self.open_bytes -= size_bytes;
        Ok(true)
    }

    /// Returns `false` if no file is open.
    async fn close_largest_file(&mut self) -> Result<bool> {
        let key = self
            .open_files
            .iter()
            .max_by_key(|(_, file)| file.memory_bytes)
            .map(|(key, _)| key.clone());
        let Some((key, file)) = key.and_then(|key| self.open_files.remove_entry(&key)) else {
            return Ok(false);
        };
        self.max_direct_count = 0;
        if file.estimate_size_bytes() < MIN_DIRECT_FILE_BYTES && self.direct_partitions.len() > 1 {
            self.direct_partitions.remove(&key);
        }
        self.close_file(file).await.map(|()| true)
    }

    async fn close_file(
        &mut self,
        OpenFile { mut writer, partition, memory_bytes }: OpenFile,
    ) -> Result<()> {
        check_preemption()?;
        let footer = writer.finish().map_err(report_encoding_error)?;
        let mut content = std::mem::take(writer.inner_mut());
        let footer = add_page_checksums(&mut content, footer).map_err(report_encoding_error)?;
        let url = format!("{}/{}.parquet", self.layout.directory_url, Uuid::new_v4().simple());
        self.closed_files.push(DataFile {
            deleted_url: None,
            affected_row_count: 0,
            url: url.clone(),
            size_bytes: content.len() as i64,
            row_count: footer.file_metadata().num_rows(),
            partition,
            split_offsets: footer
                .row_groups()
                .iter()
                .map(|it| it.column(0).byte_range().0 as i64)
                .collect(),
            columns: collect_metrics(&footer),
        });
        drop(writer);
        let (storage, size_bytes) = (self.storage.clone(), content.capacity());
        let upload = self
            .upload_runtime
            .spawn(async move { storage.write_object(&url, content.into()).await });
        self.uploads.push_back((size_bytes, upload));
        self.open_bytes = self.open_bytes + size_bytes - memory_bytes;
        while self.uploads.len() >= MAX_CONCURRENT_UPLOADS
            || self.uploads.front().is_some_and(|it| it.1.is_finished())
        {
            self.wait_for_upload().await?;
        }
        Ok(())
    }
}

fn create_writer(schema: SchemaRef) -> Result<ArrowWriter<Vec<u8>>> {
    let properties = WriterProperties::builder()
        .set_compression(Compression::ZSTD(ZstdLevel::default()))
        .set_max_row_group_row_count(Some(ROW_GROUP_ROW_COUNT))
        .set_max_row_group_bytes(Some(ROW_GROUP_BYTES));
    // Arrow's own schema would make other readers return the engine's string views.
    let options = ArrowWriterOptions::new()
        .with_properties(properties.build())
        .with_skip_arrow_metadata(true);
    ArrowWriter::try_new_with_options(Vec::new(), schema, options).map_err(report_encoding_error)
}
