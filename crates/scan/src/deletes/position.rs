//! Position delete files and deletion vectors.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::{DataType, Field, Int64Type, Schema};
use arrow::error::ArrowError;
use roaring::RoaringTreemap;
use rustc_hash::FxHashMap;
use shoal_core::{Error, ErrorKind, Result};

use super::reader::read_delete_files;
use super::{DeleteFile, get_url_suffix, is_same_data_file};
use crate::{ScanContext, ScanSpec};

const VECTOR_MAGIC: [u8; 4] = [0xd1, 0xd3, 0x39, 0x64];
/// An upper estimate of the memory of one position in a bitmap that is not very sparse.
const POSITION_BYTES: usize = 4;
/// The memory of an empty bitmap and of its hash table entry.
const BITMAP_OVERHEAD_BYTES: usize = 256;

/// The contents of position delete files.
#[derive(Clone, Default)]
pub(crate) struct PositionDeletes {
    file_count: usize,
    /// By the [`get_url_suffix`] of the data file.
    bitmaps: FxHashMap<String, Vec<Arc<FilePositions>>>,
    /// See [`ScanSpec::table_directories`].
    table_directories: Vec<String>,
    pub(super) memory_bytes: usize,
}

/// The positions that one delete file has for one data file.
#[derive(Clone)]
struct FilePositions {
    file_index: usize,
    data_file_url: Box<str>,
    bitmap: RoaringTreemap,
}

impl PositionDeletes {
    /// `prefix` has the first of `files`, which are not decoded again.
    pub(super) async fn load(
        context: &Arc<ScanContext>,
        data_spec: &ScanSpec,
        files: &[DeleteFile],
        prefix: Option<&Self>,
    ) -> Result<Self> {
        let fields = [("file_path", DataType::Utf8View), ("pos", DataType::Int64)];
        let fields = fields.map(|(name, data_type)| Field::new(name, data_type, false));
        let spec = ScanSpec::new(&data_spec.table_name, Arc::new(Schema::new(fields.to_vec())));
        let mut deletes = prefix.cloned().unwrap_or_default();
        deletes.table_directories.clone_from(&data_spec.table_directories);
        let start_index = std::mem::replace(&mut deletes.file_count, files.len());
        read_delete_files(context, spec, &files[start_index..], |index, batch| {
            deletes.add_batch(start_index + index, batch)
        })
        .await?;
        Ok(deletes)
    }

    /// Returns the positions that the files from `first_file_index` on delete from the file `url`.
    pub(super) fn get_bitmaps(
        &self,
        url: &str,
        first_file_index: usize,
    ) -> Result<Vec<&RoaringTreemap>> {
        let mut bitmaps = Vec::new();
        for entry in self.bitmaps.get(&get_url_suffix(url)).into_iter().flatten() {
            if entry.file_index >= first_file_index
                && is_same_data_file(&entry.data_file_url, url, &self.table_directories)?
            {
                bitmaps.push(&entry.bitmap);
            }
        }
        Ok(bitmaps)
    }

    fn add_batch(&mut self, file_index: usize, batch: &RecordBatch) -> Result<usize, ArrowError> {
        let urls = batch.column(0).as_string_view();
        let positions = batch.column(1).as_primitive::<Int64Type>().values();
        if let Some(position) = positions.iter().find(|position| position.is_negative()) {
            return Err(ArrowError::ParseError(format!("the position {position} is negative")));
        }
        // Writers sort by URL, so there are few runs.
        for run in arrow::compute::partition(&batch.columns()[..1])?.ranges() {
            let url = urls.value(run.start);
            let entries = self.bitmaps.entry(get_url_suffix(url)).or_default();
            if entries
                .last()
                .is_none_or(|it| (it.file_index, &*it.data_file_url) != (file_index, url))
            {
                let bitmap = RoaringTreemap::new();
                entries.push(Arc::new(FilePositions {
                    file_index,
                    data_file_url: url.into(),
                    bitmap,
                }));
                self.memory_bytes += 2 * url.len() + BITMAP_OVERHEAD_BYTES;
            }
            let bitmap =
                &mut Arc::make_mut(entries.last_mut().expect("the file has a bitmap")).bitmap;
            bitmap.extend(positions[run].iter().map(|&position| position as u64));
        }
        self.memory_bytes += positions.len() * POSITION_BYTES;
        Ok(self.memory_bytes)
    }
}

/// Reads the `deletion-vector-v1` blob at `range` of the Puffin file at `url`.
pub(super) async fn load_vector(
    context: &ScanContext,
    table_name: &str,
    url: &str,
    range: Range<u64>,
) -> Result<RoaringTreemap> {
    context.counters.delete_loads.increment(1);
    let blob =
        context.storage.for_table(Some(table_name.into())).read_range(url, range.clone()).await?;
    context.counters.record_response(&blob);
    decode_vector(&blob).map_err(|cause| {
        let message = format!("invalid deletion vector at bytes {range:?} of {url}: {cause}");
        Error::new(ErrorKind::Corrupt, message)
    })
}

/// A blob is a length, the magic number, a portable 64-bit Roaring bitmap and a checksum. The
/// length and the checksum are big-endian, and cover the two parts between them.
fn decode_vector(blob: &[u8]) -> Result<RoaringTreemap, String> {
    let (length, rest) = blob.split_first_chunk().ok_or("it is truncated")?;
    let (body, checksum) = rest.split_last_chunk().ok_or("it is truncated")?;
    if u32::from_be_bytes(*length) as usize != body.len() {
        return Err("its length differs from the manifest's".into());
    }
    if u32::from_be_bytes(*checksum) != crc32fast::hash(body) {
        return Err("its checksum is wrong".into());
    }
    let bitmap = body.strip_prefix(&VECTOR_MAGIC).ok_or("its magic number is wrong")?;
    RoaringTreemap::deserialize_from(bitmap).map_err(|error| error.to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The length and the checksum are right, so that the damage reaches the bitmap's decoder.
    #[test]
    fn fuzz_vectors() {
        let mut valid = VECTOR_MAGIC.to_vec();
        RoaringTreemap::from_iter([1, 70_000, 1 << 40]).serialize_into(&mut valid).unwrap();
        for body in shoal_fuzz::generate_inputs(&[&valid], 5000) {
            let (length, checksum) = (body.len() as u32, crc32fast::hash(&body));
            let blob = [&length.to_be_bytes(), &body[..], &checksum.to_be_bytes()].concat();
            assert!(decode_vector(&blob).is_ok() || *body != valid);
        }
    }
}
