//! The I/O of `delta_kernel` for one load of one table. It blocks, and reads each file once.

use std::sync::Arc;

use arrow::json::ReaderBuilder;
use bytes::Bytes;
use datafusion::parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ParquetRecordBatchReaderBuilder,
};
use delta_kernel::engine::arrow_conversion::TryFromArrow;
use delta_kernel::engine::arrow_expression::ArrowEvaluationHandler;
use delta_kernel::engine::arrow_utils::{
    build_json_reorder_indices, fixup_json_read, fixup_parquet_read, json_arrow_schema,
    parquet_read_plan, parse_json,
};
use delta_kernel::engine::reader_options;
use delta_kernel::error::{KernelError, KernelResult, KernelResultIterator};
use delta_kernel::schema::{SchemaRef, StructType};
use delta_kernel::{
    Engine, EngineData, EvaluationHandler, FileDataReadResultIterator, FileMeta, FileSize,
    FileSlice, FilteredEngineData, JsonHandler, ParquetFooter, ParquetHandler, PredicateRef,
    StorageHandler,
};
use futures::future::try_join_all;
use object_store::ObjectMeta;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use shoal_core::{Error, ErrorKind, Result};
use shoal_storage::Storage;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use url::Url;

use super::log::{LOG_DIRECTORY, list_log};
use super::paths::{normalize_paths, resolve_path};
use crate::create_unsupported_error;

/// The kernel's URL of every table. Shoal's URLs have no escapes, so its parser would misread some.
pub(super) const KERNEL_ROOT: &str = "shoal://table/";

const MAX_CONCURRENT_READS: usize = 32;
/// Bounds the files that are read at once, apart from the first.
const MAX_CONCURRENT_READ_BYTES: u64 = 16 << 20;

/// See [`Admission`].
const MAX_SMALL_LOAD_BYTES: u64 = 512 << 10;

#[derive(Clone)]
pub(super) struct LogEngine(Arc<State>);

struct State {
    storage: Storage,
    table_url: String,
    /// The log's files whose names sort after the string.
    listing: Mutex<Option<(String, Arc<Vec<ObjectMeta>>)>>,
    /// With the sum of their sizes.
    files: Mutex<(FxHashMap<Url, Bytes>, u64)>,
    /// The kernel reports it only as text.
    storage_error: Mutex<Option<Error>>,
    admission: Mutex<Admission>,
}

/// A load that reads much of a log needs a permit, because its memory is known only afterwards.
pub(super) enum Admission {
    /// It has read this many bytes, and takes a permit of the semaphore if it needs one.
    Small(u64, Arc<Semaphore>),
    Large {
        _permit: OwnedSemaphorePermit,
    },
    /// There was no free permit, so the load fails.
    Refused,
}

impl LogEngine {
    /// `listing` is a result of [`list_log`] with its argument, if the caller has one.
    pub(super) fn new(
        storage: Storage,
        table_url: &str,
        listing: Option<(String, Arc<Vec<ObjectMeta>>)>,
        admission: Admission,
    ) -> Self {
        let listing = Mutex::new(listing);
        let (files, storage_error) = Default::default();
        Self(Arc::new(State {
            storage,
            table_url: table_url.to_owned(),
            listing,
            files,
            storage_error,
            admission: Mutex::new(admission),
        }))
    }

    pub(super) fn is_refused(&self) -> bool {
        matches!(*self.0.admission.lock(), Admission::Refused)
    }

    /// Fails if the load needs a permit to read `files`, and none is free.
    fn admit_files(&self, files: &[FileMeta]) -> Result<()> {
        let mut admission = self.0.admission.lock();
        if let Admission::Small(read_bytes, permits) = &mut *admission {
            let known = &self.0.files.lock().0;
            *read_bytes += files
                .iter()
                .filter(|it| !known.contains_key(&it.location))
                .map(|it| it.size)
                .sum::<u64>();
            if *read_bytes > MAX_SMALL_LOAD_BYTES {
                let permit = Arc::clone(permits).try_acquire_owned();
                *admission =
                    permit.map_or(Admission::Refused, |_permit| Admission::Large { _permit });
            }
        }
        match *admission {
            Admission::Refused => {
                Err(Error::new(ErrorKind::Busy, "other Delta logs are being replayed"))
            }
            _ => Ok(()),
        }
    }

    /// Returns the contents of `files`, which it reads at once.
    fn read_group(&self, files: &[FileMeta]) -> KernelResult<Vec<Bytes>> {
        self.wait_for(async {
            self.admit_files(files)?;
            try_join_all(files.iter().map(|it| self.read_file(&it.location))).await
        })
    }

    pub(super) fn get_table_url(&self) -> &str {
        &self.0.table_url
    }

    pub(super) fn convert_error(&self, error: impl Into<delta_kernel::Error>) -> Error {
        let (error, url) = (error.into(), &self.0.table_url);
        if let Some(error) = self.0.storage_error.lock().take() {
            return error;
        }
        let text = error.to_string();
        // A backtrace may follow.
        let line = text.lines().next().unwrap_or_default();
        let cause = line.replace(KERNEL_ROOT, &format!("{url}/"));
        // The storage layer's own text follows this, with the table's URL.
        let folded = line.split("File not found").next().unwrap_or_default().to_lowercase();
        match ["unsupported", "not supported", "catalog-managed"]
            .iter()
            .any(|it| folded.contains(it))
        {
            true => create_unsupported_error(url, cause),
            false => Error::new(ErrorKind::Corrupt, format!("invalid Delta log in {url}: {cause}")),
        }
    }

    fn wait_for<T>(&self, request: impl Future<Output = Result<T>>) -> KernelResult<T> {
        self.0.storage.get_runtime().block_on(request).map_err(|error| match error.kind {
            ErrorKind::MissingFile => KernelError::FileNotFound(error.message),
            _ => KernelError::Generic(self.0.storage_error.lock().insert(error).message.clone()),
        })
    }

    /// Returns the log's files whose names sort after `start`.
    pub(super) fn list_files(&self, start: &str) -> KernelResult<Vec<ObjectMeta>> {
        let known = self.0.listing.lock().clone().filter(|it| *it.0 <= *start);
        let files = match known {
            Some((_, files)) => files,
            None => {
                let files =
                    Arc::new(self.wait_for(list_log(&self.0.storage, &self.0.table_url, start))?);
                *self.0.listing.lock() = Some((start.to_owned(), files.clone()));
                files
            }
        };
        Ok(files.iter().filter(|it| it.location.filename() > Some(start)).cloned().collect())
    }

    async fn read_file(&self, location: &Url) -> Result<Bytes> {
        if let Some(bytes) = self.0.files.lock().0.get(location) {
            return Ok(bytes.clone());
        }
        let bytes =
            self.0.storage.read(&resolve_path(&self.0.table_url, location.as_str())).await?;
        metrics::counter!("shoal_catalog_delta_log_reads_total").increment(1);
        metrics::counter!("shoal_catalog_delta_log_bytes_total").increment(bytes.len() as u64);
        let (files, total_bytes) = &mut *self.0.files.lock();
        if *total_bytes + bytes.len() as u64 <= self.0.storage.get_max_metadata_bytes() {
            *total_bytes += bytes.len() as u64;
            files.insert(location.clone(), bytes.clone());
        }
        Ok(bytes)
    }

    /// Returns the batches that `decode` makes of each of `files`, in order.
    fn decode_files(
        &self,
        files: &[FileMeta],
        decode: impl Fn(Bytes, String) -> KernelResult<FileDataReadResultIterator> + Send + 'static,
    ) -> FileDataReadResultIterator {
        let (mut file_count, mut size_bytes) = (0, 0);
        let groups = files.chunk_by(|previous, next| {
            (file_count, size_bytes) = (file_count + 1, size_bytes + previous.size);
            let has_room = file_count < MAX_CONCURRENT_READS
                && size_bytes + next.size <= MAX_CONCURRENT_READ_BYTES;
            if !has_room {
                (file_count, size_bytes) = (0, 0);
            }
            has_room
        });
        let engine = self.clone();
        let read_group = move |group: Vec<FileMeta>| match engine.read_group(&group) {
            Ok(contents) => contents.into_iter().zip(group).map(Ok).collect(),
            Err(error) => vec![Err(error)],
        };
        let contents = Vec::from_iter(groups.map(<[_]>::to_vec)).into_iter().flat_map(read_group);
        Box::new(contents.flat_map(move |file| {
            let batches = file.and_then(|(bytes, file)| decode(bytes, file.location.to_string()));
            batches.unwrap_or_else(|error| Box::new(std::iter::once(Err(error))))
        }))
    }
}

fn refuse_call<T>() -> KernelResult<T> {
    Err(KernelError::Generic("this engine only reads the log".to_owned()))
}

impl Engine for LogEngine {
    fn evaluation_handler(&self) -> Arc<dyn EvaluationHandler> {
        Arc::new(ArrowEvaluationHandler)
    }

    fn storage_handler(&self) -> Arc<dyn StorageHandler> {
        Arc::new(self.clone())
    }

    fn json_handler(&self) -> Arc<dyn JsonHandler> {
        Arc::new(self.clone())
    }

    fn parquet_handler(&self) -> Arc<dyn ParquetHandler> {
        Arc::new(self.clone())
    }
}

impl StorageHandler for LogEngine {
    fn list_from(
        &self,
        path: &Url,
        end: Option<&Url>,
    ) -> KernelResult<Box<dyn KernelResultIterator<FileMeta>>> {
        let directory = format!("{KERNEL_ROOT}{LOG_DIRECTORY}/");
        let Some(start) = path.as_str().strip_prefix(&directory) else { return refuse_call() };
        let describe_file = |object: ObjectMeta| {
            let location =
                Url::parse(&format!("{directory}{}", object.location.filename()?)).ok()?;
            let file = FileMeta {
                location,
                last_modified: object.last_modified.timestamp_millis(),
                size: object.size,
            };
            end.is_none_or(|end| file.location < *end).then_some(Ok(file))
        };
        Ok(Box::new(
            Vec::from_iter(self.list_files(start)?.into_iter().filter_map(describe_file))
                .into_iter(),
        ))
    }

    fn read_files(
        &self,
        files: Vec<FileSlice>,
    ) -> KernelResult<Box<dyn KernelResultIterator<Bytes>>> {
        let read_slice = |(location, range): FileSlice| match range {
            None => self.wait_for(self.read_file(&location)),
            Some(_) => refuse_call(),
        };
        Ok(Box::new(Vec::from_iter(files.into_iter().map(read_slice)).into_iter()))
    }

    fn head(&self, path: &Url) -> KernelResult<FileMeta> {
        let object =
            self.wait_for(self.0.storage.head(&resolve_path(&self.0.table_url, path.as_str())))?;
        Ok(FileMeta {
            location: path.clone(),
            last_modified: object.last_modified.timestamp_millis(),
            size: object.size,
        })
    }

    fn copy_atomic(&self, _: &Url, _: &Url) -> KernelResult<()> {
        refuse_call()
    }

    fn put(&self, _: &Url, _: Bytes, _: bool) -> KernelResult<()> {
        refuse_call()
    }

    fn delete(&self, _: &Url) -> KernelResult<()> {
        refuse_call()
    }
}

impl JsonHandler for LogEngine {
    fn parse_json(
        &self,
        texts: Box<dyn EngineData>,
        schema: SchemaRef,
    ) -> KernelResult<Box<dyn EngineData>> {
        parse_json(texts, schema)
    }

    fn read_json_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        _: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        let json_schema = Arc::new(json_arrow_schema(&schema)?);
        let order = Arc::new(build_json_reorder_indices(&schema)?);
        let table_url: Arc<str> = self.get_table_url().into();
        Ok(self.decode_files(files, move |bytes, location| {
            let table_url = table_url.clone();
            let reader = ReaderBuilder::new(json_schema.clone()).with_coerce_primitive(true);
            let (batches, order) = (reader.build(std::io::Cursor::new(bytes))?, order.clone());
            Ok(Box::new(batches.map(move |batch| {
                let batch = normalize_paths(&table_url, batch?)?;
                Ok(Box::new(fixup_json_read(batch, &order, &location)?) as _)
            })))
        }))
    }

    fn write_json_file(
        &self,
        _: &Url,
        _: Box<dyn KernelResultIterator<FilteredEngineData> + '_>,
        _: bool,
    ) -> KernelResult<FileSize> {
        refuse_call()
    }
}

impl ParquetHandler for LogEngine {
    fn read_parquet_files(
        &self,
        files: &[FileMeta],
        schema: SchemaRef,
        _: Option<PredicateRef>,
    ) -> KernelResult<FileDataReadResultIterator> {
        let table_url: Arc<str> = self.get_table_url().into();
        Ok(self.decode_files(files, move |bytes, location| {
            let table_url = table_url.clone();
            let metadata = ArrowReaderMetadata::load(&bytes, reader_options())?;
            let ((order, mask), schema) = (parquet_read_plan(&schema, &metadata)?, schema.clone());
            let reader = ParquetRecordBatchReaderBuilder::new_with_metadata(bytes, metadata);
            let batches =
                mask.into_iter().fold(reader, |it, mask| it.with_projection(mask)).build()?;
            Ok(Box::new(batches.map(move |batch| {
                Ok(Box::new(fixup_parquet_read(
                    normalize_paths(&table_url, batch?)?,
                    &order,
                    None,
                    Some(&location),
                    Some(&schema),
                )?) as _)
            })))
        }))
    }

    fn read_parquet_footer(&self, file: &FileMeta) -> KernelResult<ParquetFooter> {
        let metadata = ArrowReaderMetadata::load(
            &self.read_group(std::slice::from_ref(file))?.remove(0),
            reader_options(),
        )?;
        Ok(ParquetFooter {
            schema: Arc::new(StructType::try_from_arrow(metadata.schema().as_ref())?),
        })
    }

    fn write_parquet_file(
        &self,
        _: Url,
        _: Box<dyn KernelResultIterator<Box<dyn EngineData>>>,
    ) -> KernelResult<FileSize> {
        refuse_call()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn paths_are_decoded_once() {
        for (path, expected) in [
            ("a=1%253A2/b%20c.parquet", "s3://lake/t%41/a=1%3A2/b c.parquet"),
            ("a=http:/b.parquet", "s3://lake/t%41/a=http:/b.parquet"),
            ("s3a://other/b%20c.parquet", "s3a://other/b c.parquet"),
            ("file:/b.parquet", "file:/b.parquet"),
            ("/u/b.parquet", "s3://lake/u/b.parquet"),
            ("shoal://table/ab/vector.bin", "s3://lake/t%41/ab/vector.bin"),
        ] {
            assert_eq!(resolve_path("s3://lake/t%41", path), expected);
        }
    }
}
