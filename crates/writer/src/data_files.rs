//! Writes one attempt's rows to Parquet files. Each file is built in memory and then uploaded whole, so a
//! file ends early when its query's memory is short.

use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch, UInt32Array};
use arrow::compute::{filter_record_batch, max, take_record_batch};
use arrow::datatypes::{DataType, Schema, SchemaRef, Time64MicrosecondType};
use datafusion::execution::memory_pool::MemoryReservation;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;
use rustc_hash::FxHashMap;
use shoal_checksums::add_page_checksums;
use shoal_commit::FileLayout;
use shoal_core::{Error, ErrorKind, Result};
use shoal_functions::calendar::MICROS_PER_DAY;
use shoal_scan::Constant;
use shoal_storage::Storage;
use tokio::runtime::Handle;
use uuid::Uuid;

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

pub(crate) struct DataFileWriter {
    shaper: RowShaper,
    layout: FileLayout,
    removed_rows: RemovedRows,
    affected_row_count: i64,
    storage: Storage,
    upload_runtime: Handle,
    reservation: MemoryReservation,
    open_files: FxHashMap<Box<[u8]>, OpenFile>,
    open_bytes: usize,
    closed_files: Vec<DataFile>,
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
        })
    }

    pub(crate) async fn write_batch(&mut self, batch: &RecordBatch) -> Result<()> {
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
                self.write_rows(self.shaper.shape_batch(&rows, sources)?).await?;
            }
        }
        Ok(())
    }

    async fn write_rows(&mut self, batch: RecordBatch) -> Result<()> {
        if batch.num_rows() == 0 {
            return Ok(());
        } else if self.shaper.partitioner.fields.is_empty() {
            return self.append_rows(&[], &batch, || Ok(Vec::new())).await;
        }
        let (values, keys) = self.shaper.partitioner.compute_partitions(&batch)?;
        let mut partitions = FxHashMap::<_, Vec<u32>>::default();
        keys.iter()
            .zip(0..)
            .for_each(|(key, row)| partitions.entry(key.data()).or_default().push(row));
        for (key, rows) in partitions {
            let first_row = rows[0] as usize;
            let rows = match rows.len() == batch.num_rows() {
                true => batch.clone(),
                false => take_record_batch(&batch, &UInt32Array::from(rows))
                    .map_err(report_encoding_error)?,
            };
            self.append_rows(key, &rows, || {
                values.iter().map(|it| get_constant(it, first_row)).collect()
            })
            .await?;
        }
        Ok(())
    }

    pub(crate) async fn finish_files(mut self) -> Result<Vec<DataFile>> {
        while self.close_largest_file().await? {}
        for (url, positions) in std::mem::take(&mut self.removed_rows.0) {
            let mut batches = create_delete_batches(&url, &positions).peekable();
            let schema = batches.peek().cloned().expect("a file has a removed row")?.schema();
            let mut writer = create_writer(schema)?;
            for batch in batches {
                writer.write(&batch?).map_err(report_encoding_error)?;
            }
            self.close_file(OpenFile { writer, partition: Vec::new(), memory_bytes: 0 }).await?;
            let file = self.closed_files.last_mut().expect("a file has just been closed");
            // Equal bounds, which are not truncated, tell readers that it belongs to one data file.
            for column in file.columns.iter_mut().filter(|it| it.field_id == FILE_PATH_FIELD_ID) {
                column.bounds = Some((url.clone().into(), url.clone().into()));
            }
            file.deleted_url = Some(url.clone());
        }
        if let Some(file) = self.closed_files.first_mut() {
            file.affected_row_count = self.affected_row_count;
        }
        Ok(self.closed_files)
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
        if file.writer.bytes_written() + file.writer.in_progress_size() >= TARGET_FILE_BYTES {
            self.close_file(file).await?;
        } else {
            self.open_files.insert(key.into(), file);
        }
        while self.reservation.try_resize(self.open_bytes).is_err()
            && self.close_largest_file().await?
        {}
        Ok(())
    }

    /// Returns `false` if no file is open.
    async fn close_largest_file(&mut self) -> Result<bool> {
        let key = self
            .open_files
            .iter()
            .max_by_key(|(_, file)| file.memory_bytes)
            .map(|(key, _)| key.clone());
        match key.and_then(|key| self.open_files.remove(&key)) {
            Some(file) => self.close_file(file).await.map(|()| true),
            None => Ok(false),
        }
    }

    async fn close_file(
        &mut self,
        OpenFile { mut writer, partition, memory_bytes }: OpenFile,
    ) -> Result<()> {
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
        let storage = self.storage.clone();
        let upload = self
            .upload_runtime
            .spawn(async move { storage.write_object(&url, content.into()).await });
        upload.await.map_err(report_encoding_error)??;
        self.open_bytes -= memory_bytes;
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
