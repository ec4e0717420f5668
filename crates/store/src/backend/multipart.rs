//! Multipart uploads. They live in memory and in staging files, so a restart discards them.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::io::{self, Write};
use std::sync::Arc;

use parking_lot::Mutex;
use s3s::dto::{CompletedPart, ETag};
use s3s::{S3Result, s3_error};
use tempfile::TempPath;
use xxhash_rust::xxh3::xxh3_128;

use super::files::{Files, WriteCondition, compute_etag};

const MAX_PART_NUMBER: i32 = 10_000;
/// Applies to all parts but the last.
const MIN_PART_BYTES: usize = 5 << 20;
/// This many completed uploads are kept, so that a retried completion succeeds again.
const MAX_COMPLETED_UPLOAD_COUNT: usize = 100_000;

#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct UploadName {
    pub(super) bucket: String,
    pub(super) key: String,
    pub(super) id: String,
}

#[derive(Default)]
pub(super) struct Uploads {
    uploads: Mutex<HashMap<UploadName, Arc<Mutex<Upload>>>>,
    completion_order: Mutex<VecDeque<UploadName>>,
}

enum Upload {
    InProgress(HashMap<i32, Part>),
    Completed(ETag),
}

struct Part {
    path: TempPath,
    byte_count: usize,
    etag: ETag,
}

impl Uploads {
    pub(super) fn create(&self, bucket: String, key: String) -> UploadName {
        let name = UploadName { bucket, key, id: format!("{:032x}", rand::random::<u128>()) };
        let upload = Arc::new(Mutex::new(Upload::InProgress(HashMap::new())));
        self.uploads.lock().insert(name.clone(), upload);
        name
    }

    pub(super) fn add_part(
        &self,
        files: &Files,
        name: &UploadName,
        part_number: i32,
        content: &[u8],
    ) -> S3Result<ETag> {
        if !(1..=MAX_PART_NUMBER).contains(&part_number) {
            return Err(s3_error!(
                InvalidArgument,
                "part number {part_number} is outside 1..={MAX_PART_NUMBER}"
            ));
        }
        let upload = self.find_upload(name)?;
        let path = files.stage_file(|file| file.write_all(content))?.into_temp_path();
        // Hashing the content gives all attempts at one part the same ETag.
        let etag = ETag::Strong(format!("{:032x}-1", xxh3_128(content)));
        let Upload::InProgress(parts) = &mut *upload.lock() else {
            return Err(s3_error!(NoSuchUpload, "the upload is already complete"));
        };
        parts.insert(part_number, Part { path, byte_count: content.len(), etag: etag.clone() });
        Ok(etag)
    }

    pub(super) fn complete_upload(
        &self,
        files: &Files,
        name: UploadName,
        requested_parts: &[CompletedPart],
        condition: &WriteCondition,
    ) -> S3Result<ETag> {
        let upload = self.find_upload(&name)?;
        let mut upload = upload.lock();
        let parts = match &*upload {
            Upload::Completed(etag) => return Ok(etag.clone()),
            Upload::InProgress(parts) => select_parts(parts, requested_parts)?,
        };
        let staged = files.stage_file(|file| {
            parts.iter().try_for_each(|part| io::copy(&mut File::open(&part.path)?, file).map(drop))
        })?;
        let etag = compute_etag(&files.commit(&name.bucket, &name.key, staged, condition)?);
        *upload = Upload::Completed(etag.clone());

        let mut completion_order = self.completion_order.lock();
        completion_order.push_back(name);
        if completion_order.len() > MAX_COMPLETED_UPLOAD_COUNT {
            completion_order.pop_front().inspect(|oldest| self.remove(oldest));
        }
        Ok(etag)
    }

    /// Discards an upload and its parts. An unknown upload is ignored, so a retry succeeds.
    pub(super) fn remove(&self, name: &UploadName) {
        self.uploads.lock().remove(name);
    }

    fn find_upload(&self, name: &UploadName) -> S3Result<Arc<Mutex<Upload>>> {
        let upload = self.uploads.lock().get(name).cloned();
        upload.ok_or_else(|| s3_error!(NoSuchUpload, "upload {} does not exist", name.id))
    }
}

fn select_parts<'a>(
    uploaded: &'a HashMap<i32, Part>,
    requested: &[CompletedPart],
) -> S3Result<Vec<&'a Part>> {
    if !requested.is_sorted_by(|left, right| left.part_number < right.part_number) {
        return Err(s3_error!(InvalidPartOrder, "the part numbers are not ascending"));
    }
    let find_part = |request: &CompletedPart| {
        let number = request.part_number.unwrap_or(0);
        let part = uploaded.get(&number).filter(|part| request.e_tag.as_ref() == Some(&part.etag));
        part.ok_or_else(|| s3_error!(InvalidPart, "part {number} is missing or has another ETag"))
    };
    let parts = requested.iter().map(find_part).collect::<S3Result<Vec<_>>>()?;
    let Some((_, leading_parts)) = parts.split_last() else {
        return Err(s3_error!(MalformedXML, "the request names no parts"));
    };
    if leading_parts.iter().any(|part| part.byte_count < MIN_PART_BYTES) {
        return Err(s3_error!(
            EntityTooSmall,
            "only the last part may be under {MIN_PART_BYTES} bytes"
        ));
    }
    Ok(parts)
}
