//! Reads and decodes Parquet footers.

use std::future::ready;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::try_join_all;
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, FooterTail, ParquetMetaData, ParquetMetaDataOptions,
    ParquetMetaDataReader, ParquetStatisticsPolicy, RowGroupMetaData,
};
use shoal_core::{Error, ErrorKind, Result};
use tokio::sync::OnceCell;

use crate::cache::FileKey;
use crate::error::{create_corrupt_error, run_decoder};
use crate::file_schema::FileSchema;
use crate::footer_repair::remove_extension_fields;
use crate::julian::HybridCalendar;
use crate::memory::{Reservation, can_read_ahead};
use crate::sharing::{SMALL_FILE_BYTES, SmallFile};
use crate::{ScanContext, Split};

/// The length of the first read from a large file. A longer footer takes a second request.
const FOOTER_READ_BYTES: u64 = 128 << 10;
/// A longer footer is refused.
const MAX_FOOTER_BYTES: usize = 256 << 20;
/// The encoded and the decoded footer together are about this many times the size of the former.
const FOOTER_EXPANSION: u64 = 6;

/// A decoded footer.
pub(crate) struct Footer {
    pub(crate) schema: Arc<FileSchema>,
    /// Its row groups have rows, and valid ranges for all their column chunks.
    pub(crate) metadata: ParquetMetaData,
    /// The offset of the first byte of each row group.
    pub(crate) row_group_offsets: Vec<u64>,
    /// The position in the file of the first row of each row group.
    pub(crate) row_group_positions: Vec<u64>,
    pub(crate) row_count: u64,
    /// The real size of the file, once a response has shown it.
    pub(crate) file_size: OnceCell<u64>,
    /// The end of all that the footer refers to, plus its own length. Most files have this size.
    pub(crate) derived_file_size: u64,
    /// The total size of the column chunks.
    pub(crate) chunk_bytes: u64,
    pub(crate) memory_bytes: usize,
}

impl Footer {
    pub(crate) fn get_writer_name(&self) -> &str {
        self.metadata.file_metadata().created_by().unwrap_or_default()
    }

    /// Returns the indices of the row groups that `split` owns.
    pub(crate) fn list_row_groups(&self, split: &Split) -> impl Iterator<Item = usize> {
        (0..self.row_group_offsets.len())
            .filter(|&index| split.owns_offset(self.row_group_offsets[index]))
    }
}

/// A file whose footer is known.
pub(crate) struct OpenFile {
    pub(crate) key: FileKey,
    pub(crate) footer: Arc<Footer>,
    /// `None` if the file is large or its footer was cached.
    pub(crate) small_file: Option<Arc<SmallFile>>,
    /// Covers `small_file`, if it was read ahead.
    pub(crate) file_reservation: Reservation,
    /// Covers the footer, if it was decoded for this scan.
    _reservation: Reservation,
}

/// Opens the files of a prefix of `splits` concurrently: `required_count`, and as many more as the
/// memory for their footers, and for the whole of small files, allows. Only those whose footer is not
/// cached need a future.
pub(crate) async fn open_files(
    context: &ScanContext,
    splits: &[Split],
    required_count: usize,
) -> Result<Vec<OpenFile>> {
    let total_bytes = &AtomicU64::new(0);
    let (mut cached, mut loads) = (Vec::with_capacity(splits.len()), Vec::new());
    let mut small_file_bytes = 0;
    for (index, split) in splits.iter().enumerate() {
        let has_room = move |size_bytes| {
            let previous_bytes = total_bytes.fetch_add(size_bytes, Relaxed);
            ready(
                index < required_count
                    // The file has been read by now, and its own charge may have used the room.
                    || split.file_size < SMALL_FILE_BYTES && size_bytes <= split.file_size
                    || (previous_bytes < context.get_load_limit() && can_read_ahead(size_bytes)),
            )
        };
        let file = open_cached_file(context, split);
        if file.is_none() {
            let mut file_reservation = Reservation::default();
            if index >= required_count && split.file_size < SMALL_FILE_BYTES {
                if small_file_bytes >= context.get_load_limit()
                    || !can_read_ahead(split.file_size)
                    || file_reservation.grow_to("a small file", split.file_size).is_err()
                {
                    break;
                }
                small_file_bytes += split.file_size;
            }
            let add_reservation =
                |file: Option<OpenFile>| file.map(|file| OpenFile { file_reservation, ..file });
            loads.push(open_file(context, split, has_room).map_ok(add_reservation));
        }
        cached.push(file);
    }
    let mut loaded = try_join_all(loads).await?.into_iter();
    Ok(cached.into_iter().map_while(|file| file.or_else(|| loaded.next()?)).collect())
}

/// Returns the file of `split` if its footer is cached.
fn open_cached_file(context: &ScanContext, split: &Split) -> Option<OpenFile> {
    let key = context.get_file_key(split);
    let footer = context.cache.get_footer(key)?;
    context.counters.footer_hits.increment(1);
    Some(OpenFile {
        key,
        footer,
        small_file: None,
        file_reservation: Reservation::default(),
        _reservation: Reservation::default(),
    })
}

/// Opens the file of `split`, sharing the request with concurrent callers. Returns `None` if
/// `has_room` rejects the estimated size of the decoded footer.
///
/// All reads are relative to the real end of the file, so `file_size` may be wrong.
pub(crate) async fn open_file<F: Future<Output = bool>>(
    context: &ScanContext,
    split: &Split,
    has_room: impl Fn(u64) -> F,
) -> Result<Option<OpenFile>> {
    let (key, url) = (context.get_file_key(split), &*split.url);
    let small_file = context.share_small_file(key, split);
    let mut counter = &context.counters.footer_hits;
    let mut reservation = Reservation::default();
    let reserve_memory = |encoded_bytes: usize| {
        let size_bytes = encoded_bytes as u64 * FOOTER_EXPANSION;
        let has_room = has_room(size_bytes);
        async move {
            match has_room.await {
                true => Reservation::new("a Parquet footer", size_bytes).map_err(Some),
                false => Err(None),
            }
        }
    };
    let load_footer = async {
        counter = &context.counters.footer_misses;
        if let Some(disk_cache) = &context.disk_cache
            && let Some(encoded) = disk_cache.read_footer(context, key).await
        {
            reservation = reserve_memory(encoded.len()).await?;
            return Ok(Arc::new(decode_or_repair_footer(context, url, &encoded)?));
        }
        let is_first_read = small_file.as_ref().is_none_or(|file| !file.is_loaded());
        let suffix = match &small_file {
            Some(file) => file.load_suffix(context, split).await?.clone(),
            None => context.read_suffix(split, FOOTER_READ_BYTES).await?,
        };
        let length = parse_footer_length(url, &suffix)?;
        reservation = reserve_memory(length.min(split.file_size as usize)).await?;
        let encoded = read_encoded_footer(context, split, &suffix, length).await?;
        let footer = decode_or_repair_footer(context, url, &encoded)?;
        let requested_bytes =
            if small_file.is_some() { SMALL_FILE_BYTES } else { FOOTER_READ_BYTES };
        if (suffix.len() as u64) < requested_bytes {
            footer.file_size.set(suffix.len() as u64).ok();
        }
        if is_first_read {
            if let Some(disk_cache) = &context.disk_cache {
                disk_cache.insert_footer(context, key, &encoded);
            }
            // Most chunks are of columns that no query reads, so they take only free memory.
            if let Some(file) = small_file.as_ref().filter(|_| context.cache.has_free_memory()) {
                cache_all_chunks(context, key, &footer, file);
            }
        }
        Ok(Arc::new(footer))
    };
    let footer = match context.cache.get_or_load_footer::<Option<Error>>(key, load_footer).await {
        Ok(footer) => footer,
        Err(error) => return error.map_or(Ok(None), Err),
    };
    counter.increment(1);
    Ok(Some(OpenFile {
        key,
        footer,
        small_file,
        file_reservation: Reservation::default(),
        _reservation: reservation,
    }))
}

/// Returns the value that the writer stored under `key`.
pub(crate) fn get_footer_value<'a>(metadata: &'a FileMetaData, key: &str) -> Option<&'a str> {
    let entry = metadata.key_value_metadata()?.iter().find(|entry| entry.key == key)?;
    Some(entry.value.as_deref().unwrap_or_default())
}

/// Returns the byte range of a column chunk of a [`Footer`].
pub(crate) fn get_chunk_range(column: &ColumnChunkMetaData) -> Range<u64> {
    let (start, length) = column.byte_range();
    start..start + length
}

/// Returns the Thrift-encoded footer of a file that ends with `suffix`.
async fn read_encoded_footer(
    context: &ScanContext,
    split: &Split,
    suffix: &Bytes,
    length: usize,
) -> Result<Bytes> {
    let url = &*split.url;
    let suffix = if length <= suffix.len() {
        suffix.clone()
    } else {
        context.read_suffix(split, length as u64).await?
    };
    let start = suffix.len().checked_sub(length).ok_or_else(|| {
        create_corrupt_error(url, format_args!("the footer length {length} exceeds the file size"))
    })?;
    Ok(suffix.slice(start..suffix.len() - FOOTER_SIZE))
}

/// Returns the distance from the start of the footer to the end of the file.
fn parse_footer_length(url: &str, suffix: &[u8]) -> Result<usize> {
    let tail = suffix.last_chunk::<FOOTER_SIZE>().ok_or_else(|| {
        create_corrupt_error(url, format_args!("the file has only {} bytes", suffix.len()))
    })?;
    // The last byte of an ORC file is the length of its postscript.
    if &tail[FOOTER_SIZE - 4..FOOTER_SIZE - 1] == b"ORC" {
        let message = format!("{url} is an ORC file, which is not supported");
        return Err(Error::new(ErrorKind::Unsupported, message));
    }
    let tail = run_decoder(url, || FooterTail::try_new(tail))?;
    if tail.is_encrypted_footer() {
        let message = format!("Parquet file {url} is encrypted, which is not supported");
        return Err(Error::new(ErrorKind::Unsupported, message));
    }
    let length = tail.metadata_length();
    if length > MAX_FOOTER_BYTES {
        let cause = format!("the footer length {length} exceeds {MAX_FOOTER_BYTES} bytes");
        return Err(create_corrupt_error(url, cause));
    }
    Ok(length + FOOTER_SIZE)
}

fn decode_or_repair_footer(context: &ScanContext, url: &str, encoded: &[u8]) -> Result<Footer> {
    run_decoder(url, || decode_footer(context, encoded)).or_else(|error| {
        let repaired = remove_extension_fields(encoded).ok_or(error)?;
        run_decoder(url, || decode_footer(context, &repaired))
    })
}

fn decode_footer(context: &ScanContext, encoded: &[u8]) -> Result<Footer, ParquetError> {
    let descriptor = ParquetMetaDataReader::decode_schema(encoded)?;
    let mut schema = context.schemas.intern_schema(descriptor, HybridCalendar::default())?;
    let options = ParquetMetaDataOptions::new()
        .with_schema(schema.descriptor.clone())
        .with_size_stats_policy(ParquetStatisticsPolicy::SkipAll);
    let metadata = ParquetMetaDataReader::decode_metadata_with_options(encoded, Some(&options))?;
    let calendar = HybridCalendar::from_metadata(metadata.file_metadata());
    if calendar != schema.calendar {
        schema = context.schemas.intern_schema(schema.descriptor.clone(), calendar)?;
    }

    let mut builder = metadata.into_builder();
    let mut row_groups = builder.take_row_groups();
    row_groups.retain(|row_group| row_group.num_rows() != 0);
    let row_group_offsets = row_groups.iter_mut().map(check_row_group).collect::<Result<_, _>>()?;
    let mut row_count = 0_u64;
    let mut row_group_positions = Vec::with_capacity(row_groups.len());
    for row_group in &row_groups {
        row_group_positions.push(row_count);
        row_count = row_count.saturating_add(row_group.num_rows() as u64);
    }
    let chunks = || row_groups.iter().flat_map(RowGroupMetaData::columns);
    let chunk_bytes = chunks().map(|it| it.compressed_size() as u64).fold(0, u64::saturating_add);
    let content_end = chunks().map(find_chunk_end).max().unwrap_or_default();
    let metadata = builder.set_row_groups(row_groups).build();
    Ok(Footer {
        derived_file_size: content_end.saturating_add((encoded.len() + FOOTER_SIZE) as u64),
        chunk_bytes,
        schema,
        memory_bytes: metadata.memory_size(),
        metadata,
        row_group_offsets,
        row_group_positions,
        row_count,
        file_size: OnceCell::new(),
    })
}

/// Returns the end of `column`, of its page indexes or of its Bloom filter, whichever is last.
fn find_chunk_end(column: &ColumnChunkMetaData) -> u64 {
    let ranges = [
        column.column_index_offset().zip(column.column_index_length()),
        column.offset_index_offset().zip(column.offset_index_length()),
        column.bloom_filter_offset().zip(column.bloom_filter_length()),
    ];
    let ends = ranges
        .into_iter()
        .flatten()
        .map(|(start, length)| start.saturating_add(length.into()) as u64);
    ends.fold(get_chunk_range(column).end, u64::max)
}

/// Repairs and validates the ranges of `row_group`, and returns the offset of its first byte.
///
/// That offset comes from the column chunks because some writers record a wrong `file_offset`.
fn check_row_group(row_group: &mut RowGroupMetaData) -> Result<u64, ParquetError> {
    if row_group.num_rows() < 0 {
        return Err(ParquetError::General("a row group has a negative row count".into()));
    }
    for column in row_group.columns_mut() {
        // Some writers record 0, or another offset that cannot be right, for no dictionary page.
        let valid_offsets = 1..column.data_page_offset();
        if column.dictionary_page_offset().is_some_and(|offset| !valid_offsets.contains(&offset)) {
            *column = column.clone().into_builder().set_dictionary_page_offset(None).build()?;
        }
        let start = column.dictionary_page_offset().unwrap_or(column.data_page_offset());
        if start < 0 || column.compressed_size() <= 0 {
            let message = format!("column {} has an invalid byte range", column.column_path());
            return Err(ParquetError::General(message));
        }
    }
    let starts = row_group.columns().iter().map(|column| get_chunk_range(column).start);
    Ok(starts.min().unwrap_or_default())
}

/// Caches each chunk separately, so that the columns that no query reads are evicted first.
pub(crate) fn cache_all_chunks(
    context: &ScanContext,
    key: FileKey,
    footer: &Footer,
    file: &SmallFile,
) {
    let columns = footer.metadata.row_groups().iter().flat_map(RowGroupMetaData::columns);
    for range in columns.map(get_chunk_range) {
        if let Some(chunk) = file.get_range(&range) {
            context.cache.insert_chunk(key, range, Bytes::copy_from_slice(&chunk));
        }
    }
}
