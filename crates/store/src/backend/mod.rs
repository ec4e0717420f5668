//! The S3 operations, on files.

mod delete_markers;
mod directories;
mod files;
mod listing;
mod multipart;

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use percent_encoding::percent_decode_str;
use s3s::dto::*;
use s3s::validation::NameValidation;
use s3s::{Body, S3, S3Error, S3Request, S3Response, S3Result, s3_error};
use tokio::sync::Semaphore;

pub(crate) use self::delete_markers::{DeleteMarkers, MarkerRange};
use self::directories::DirectoryCache;
pub(crate) use self::files::{BucketNameValidation, is_valid_relative_path};
use self::files::{Files, WriteCondition, compute_etag, convert_io_error, is_match};
use self::listing::{ListQuery, encode_key};
use self::multipart::{UploadName, Uploads};
use crate::operation::{Operation, RequestSummary};

/// The unit in which an object is read and paced.
const CHUNK_BYTES: u64 = 256 * 1024;

type Reply<T> = S3Result<S3Response<T>>;

/// An extension of a listing's response: the number of its keys and common prefixes.
#[derive(Clone, Copy)]
pub(crate) struct ListedKeyCount(pub(crate) i32);

#[derive(Clone)]
pub(crate) struct Backend {
    files: Arc<Files>,
    uploads: Arc<Uploads>,
    directories: Arc<DirectoryCache>,
    listing_permits: Arc<Semaphore>,
    pub(crate) delete_markers: Arc<DeleteMarkers>,
}

impl Backend {
    pub(crate) fn open(
        root: PathBuf,
        has_aliases: bool,
        max_concurrent_listings: usize,
    ) -> io::Result<Self> {
        Ok(Self {
            files: Arc::new(Files::open(root, has_aliases)?),
            uploads: Arc::default(),
            directories: Arc::new(DirectoryCache::new()),
            listing_permits: Arc::new(Semaphore::new(max_concurrent_listings)),
            delete_markers: Arc::default(),
        })
    }

    pub(crate) fn is_read_of_existing_object(&self, request: &RequestSummary<'_>) -> bool {
        let key = percent_decode_str(request.key).decode_utf8_lossy();
        matches!(request.operation, Operation::GetObject | Operation::HeadObject)
            && BucketNameValidation.validate_bucket_name(request.bucket)
            && self.files.open_object(request.bucket, &key).is_ok()
    }

    /// Runs `operation` on the blocking pool.
    ///
    /// GetObject and HeadObject do not use this: they mostly read the page cache, which takes less
    /// time than a change of thread.
    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&Files) -> S3Result<T> + Send + 'static,
    ) -> Reply<T> {
        let files = self.files.clone();
        let output = tokio::task::spawn_blocking(move || operation(&files)).await;
        output.map_err(S3Error::internal_error)?.map(S3Response::new)
    }

    /// Runs a listing, which returns its output and its number of keys.
    ///
    /// Listings are CPU-bound, so those above the limit wait without a thread, and are cancelled if
    /// their client disconnects.
    async fn run_listing<T: Send + 'static>(
        &self,
        listing: impl FnOnce(&Files, &DirectoryCache) -> S3Result<(T, i32)> + Send + 'static,
    ) -> Reply<T> {
        let permit = self.listing_permits.clone().acquire_owned().await;
        let directories = self.directories.clone();
        let outcome = self.run_blocking(move |files| {
            let _permit = permit;
            listing(files, &directories)
        });
        let (output, key_count) = outcome.await?.output;
        let mut response = S3Response::new(output);
        response.extensions.insert(ListedKeyCount(key_count));
        Ok(response)
    }
}

#[async_trait]
impl S3 for Backend {
    async fn list_buckets(&self, _: S3Request<ListBucketsInput>) -> Reply<ListBucketsOutput> {
        self.run_blocking(|files| {
            let entries = fs::read_dir(files.get_root()).map_err(convert_io_error)?;
            let describe_bucket = |entry: fs::DirEntry| {
                let name = entry.file_name().into_string().ok()?;
                let metadata = fs::metadata(entry.path()).ok().filter(fs::Metadata::is_dir)?;
                BucketNameValidation.validate_bucket_name(&name).then(|| Bucket {
                    name: Some(name),
                    creation_date: metadata.modified().ok().map(Into::into),
                    ..Default::default()
                })
            };
            let mut buckets: Vec<_> = entries.flatten().filter_map(describe_bucket).collect();
            buckets.sort_unstable_by(|left, right| left.name.cmp(&right.name));
            Ok(ListBucketsOutput { buckets: Some(buckets), ..Default::default() })
        })
        .await
    }

    async fn create_bucket(
        &self,
        request: S3Request<CreateBucketInput>,
    ) -> Reply<CreateBucketOutput> {
        let directory = self.files.get_root().join(request.input.bucket);
        fs::create_dir_all(directory).map_err(convert_io_error)?;
        Ok(S3Response::new(Default::default()))
    }

    async fn head_bucket(&self, request: S3Request<HeadBucketInput>) -> Reply<HeadBucketOutput> {
        self.files.find_bucket(&request.input.bucket).map(|_| S3Response::new(Default::default()))
    }

    async fn get_bucket_location(
        &self,
        request: S3Request<GetBucketLocationInput>,
    ) -> Reply<GetBucketLocationOutput> {
        self.files.find_bucket(&request.input.bucket).map(|_| S3Response::new(Default::default()))
    }

    async fn delete_bucket(
        &self,
        request: S3Request<DeleteBucketInput>,
    ) -> Reply<DeleteBucketOutput> {
        match fs::remove_dir(self.files.find_bucket(&request.input.bucket)?) {
            Ok(()) => Ok(S3Response::new(Default::default())),
            Err(error) if error.kind() == ErrorKind::DirectoryNotEmpty => {
                Err(s3_error!(BucketNotEmpty))
            }
            Err(error) => Err(convert_io_error(error)),
        }
    }

    async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let input = request.input;
        let (file, metadata) = self.files.open_object(&input.bucket, &input.key)?;
        let etag = compute_etag(&metadata);
        check_read_condition(&etag, input.if_match, input.if_none_match)?;
        let size = metadata.len();
        let requested = input.range.map(|range| range.check(size)).transpose()?;
        // A suffix of an empty object has no valid Content-Range.
        let requested = requested.filter(|range| !range.is_empty());
        let range = requested.clone().unwrap_or(0..size);
        Ok(S3Response::new(GetObjectOutput {
            content_length: Some((range.end - range.start) as i64),
            content_range: requested
                .map(|range| format!("bytes {}-{}/{size}", range.start, range.end - 1)),
            body: Some(stream_file(file, range)),
            accept_ranges: Some("bytes".into()),
            e_tag: Some(etag),
            last_modified: metadata.modified().ok().map(Into::into),
            ..Default::default()
        }))
    }

    async fn head_object(&self, request: S3Request<HeadObjectInput>) -> Reply<HeadObjectOutput> {
        let input = request.input;
        let (_, metadata) = self.files.open_object(&input.bucket, &input.key)?;
        let etag = compute_etag(&metadata);
        check_read_condition(&etag, input.if_match, input.if_none_match)?;
        Ok(S3Response::new(HeadObjectOutput {
            content_length: Some(metadata.len() as i64),
            accept_ranges: Some("bytes".into()),
            e_tag: Some(etag),
            last_modified: metadata.modified().ok().map(Into::into),
            ..Default::default()
        }))
    }

    async fn put_object(&self, request: S3Request<PutObjectInput>) -> Reply<PutObjectOutput> {
        let PutObjectInput { bucket, key, body, if_match, if_none_match, .. } = request.input;
        let content = collect_body(body).await?;
        self.run_blocking(move |files| {
            let staged = files.stage_file(|file| file.write_all(&content))?;
            let condition = WriteCondition { if_match, if_none_match };
            let metadata = files.commit(&bucket, &key, staged, &condition)?;
            Ok(PutObjectOutput { e_tag: Some(compute_etag(&metadata)), ..Default::default() })
        })
        .await
    }

    async fn copy_object(&self, request: S3Request<CopyObjectInput>) -> Reply<CopyObjectOutput> {
        let S3Request { input, headers, .. } = request;
        let CopySource::Bucket { bucket, key, .. } = &input.copy_source else {
            return Err(s3_error!(NotImplemented, "the copy source must be a bucket and a key"));
        };
        let (mut source, _) = self.files.open_object(bucket, key)?;
        // `s3s` does not parse the conditions on the destination.
        let parse_condition = |name: &str| {
            let condition =
                headers.get(name).map(|value| ETagCondition::parse_http_header(value.as_bytes()));
            condition.transpose().map_err(|error| s3_error!(InvalidArgument, "{name}: {error}"))
        };
        let condition = WriteCondition {
            if_match: parse_condition("if-match")?,
            if_none_match: parse_condition("if-none-match")?,
        };
        self.run_blocking(move |files| {
            let staged = files.stage_file(|file| io::copy(&mut source, file).map(drop))?;
            let metadata = files.commit(&input.bucket, &input.key, staged, &condition)?;
            let result = CopyObjectResult {
                e_tag: Some(compute_etag(&metadata)),
                last_modified: metadata.modified().ok().map(Into::into),
                ..Default::default()
            };
            Ok(CopyObjectOutput { copy_object_result: Some(result), ..Default::default() })
        })
        .await
    }

    async fn delete_object(
        &self,
        request: S3Request<DeleteObjectInput>,
    ) -> Reply<DeleteObjectOutput> {
        let DeleteObjectInput { bucket, key, if_match, .. } = request.input;
        self.delete_markers.record_delete(&bucket, &key);
        let condition = WriteCondition { if_match, if_none_match: None };
        self.run_blocking(move |files| {
            files.delete(&bucket, &key, &condition).map(|()| Default::default())
        })
        .await
    }

    async fn delete_objects(
        &self,
        request: S3Request<DeleteObjectsInput>,
    ) -> Reply<DeleteObjectsOutput> {
        let DeleteObjectsInput { bucket, delete, .. } = request.input;
        delete.objects.iter().for_each(|it| self.delete_markers.record_delete(&bucket, &it.key));
        self.run_blocking(move |files| {
            files.find_bucket(&bucket)?;
            let (mut deleted, mut errors) = (Vec::new(), Vec::new());
            for ObjectIdentifier { key, .. } in delete.objects {
                match files.delete(&bucket, &key, &WriteCondition::default()) {
                    Ok(()) => deleted.push(DeletedObject { key: Some(key), ..Default::default() }),
                    Err(error) => errors.push(Error {
                        key: Some(key),
                        code: Some(error.code().as_str().to_owned()),
                        message: error.message().map(str::to_owned),
                        version_id: None,
                    }),
                }
            }
            let deleted = (delete.quiet != Some(true)).then_some(deleted);
            Ok(DeleteObjectsOutput { deleted, errors: Some(errors), ..Default::default() })
        })
        .await
    }

    async fn list_objects(&self, request: S3Request<ListObjectsInput>) -> Reply<ListObjectsOutput> {
        let input = request.input;
        self.delete_markers.delay_listing(&input.bucket, input.prefix.as_deref()).await;
        self.run_listing(move |files, directories| {
            let query = ListQuery {
                directories,
                prefix: input.prefix.as_deref().unwrap_or(""),
                delimiter: input.delimiter.as_deref(),
                start_after: input.marker.as_deref().unwrap_or(""),
                max_keys: input.max_keys,
                is_url_encoded: input.encoding_type.is_some(),
            };
            let page = query.list_page(&files.find_bucket(&input.bucket)?)?;
            let key_count = page.get_key_count();
            let output = ListObjectsOutput {
                name: Some(input.bucket),
                prefix: Some(query.encode(query.prefix)),
                delimiter: query.delimiter.map(|delimiter| query.encode(delimiter)),
                marker: Some(query.encode(query.start_after)),
                encoding_type: input.encoding_type,
                max_keys: Some(page.max_keys),
                is_truncated: Some(page.is_truncated),
                next_marker: page.is_truncated.then(|| query.encode(&page.last_key)),
                contents: Some(page.objects),
                common_prefixes: Some(page.common_prefixes),
                ..Default::default()
            };
            Ok((output, key_count))
        })
        .await
    }

    async fn list_objects_v2(
        &self,
        request: S3Request<ListObjectsV2Input>,
    ) -> Reply<ListObjectsV2Output> {
        let input = request.input;
        self.delete_markers.delay_listing(&input.bucket, input.prefix.as_deref()).await;
        self.run_listing(move |files, directories| {
            let token = input.continuation_token.as_deref();
            let last_key =
                token.map(|token| percent_decode_str(token).decode_utf8_lossy().into_owned());
            let query = ListQuery {
                directories,
                prefix: input.prefix.as_deref().unwrap_or(""),
                delimiter: input.delimiter.as_deref(),
                start_after: last_key.as_deref().max(input.start_after.as_deref()).unwrap_or(""),
                max_keys: input.max_keys,
                is_url_encoded: input.encoding_type.is_some(),
            };
            let page = query.list_page(&files.find_bucket(&input.bucket)?)?;
            let key_count = page.get_key_count();
            let output = ListObjectsV2Output {
                name: Some(input.bucket),
                prefix: Some(query.encode(query.prefix)),
                delimiter: query.delimiter.map(|delimiter| query.encode(delimiter)),
                start_after: input.start_after.as_deref().map(|key| query.encode(key)),
                continuation_token: input.continuation_token,
                encoding_type: input.encoding_type,
                max_keys: Some(page.max_keys),
                key_count: Some(key_count),
                is_truncated: Some(page.is_truncated),
                next_continuation_token: page.is_truncated.then(|| encode_key(&page.last_key)),
                contents: Some(page.objects),
                common_prefixes: Some(page.common_prefixes),
                ..Default::default()
            };
            Ok((output, key_count))
        })
        .await
    }

    async fn create_multipart_upload(
        &self,
        request: S3Request<CreateMultipartUploadInput>,
    ) -> Reply<CreateMultipartUploadOutput> {
        self.files.find_bucket(&request.input.bucket)?;
        let name = self.uploads.create(request.input.bucket, request.input.key);
        Ok(S3Response::new(CreateMultipartUploadOutput {
            bucket: Some(name.bucket),
            key: Some(name.key),
            upload_id: Some(name.id),
            ..Default::default()
        }))
    }

    async fn upload_part(&self, request: S3Request<UploadPartInput>) -> Reply<UploadPartOutput> {
        let UploadPartInput { bucket, key, upload_id: id, part_number, body, .. } = request.input;
        let content = collect_body(body).await?;
        let uploads = self.uploads.clone();
        self.run_blocking(move |files| {
            let etag =
                uploads.add_part(files, &UploadName { bucket, key, id }, part_number, &content)?;
            Ok(UploadPartOutput { e_tag: Some(etag), ..Default::default() })
        })
        .await
    }

    async fn complete_multipart_upload(
        &self,
        request: S3Request<CompleteMultipartUploadInput>,
    ) -> Reply<CompleteMultipartUploadOutput> {
        let input = request.input;
        let name = UploadName { bucket: input.bucket, key: input.key, id: input.upload_id };
        let parts = input.multipart_upload.and_then(|upload| upload.parts).unwrap_or_default();
        let condition =
            WriteCondition { if_match: input.if_match, if_none_match: input.if_none_match };
        let uploads = self.uploads.clone();
        self.run_blocking(move |files| {
            Ok(CompleteMultipartUploadOutput {
                e_tag: Some(uploads.complete_upload(files, name.clone(), &parts, &condition)?),
                bucket: Some(name.bucket),
                key: Some(name.key),
                ..Default::default()
            })
        })
        .await
    }

    async fn abort_multipart_upload(
        &self,
        request: S3Request<AbortMultipartUploadInput>,
    ) -> Reply<AbortMultipartUploadOutput> {
        let AbortMultipartUploadInput { bucket, key, upload_id: id, .. } = request.input;
        self.uploads.remove(&UploadName { bucket, key, id });
        Ok(S3Response::new(Default::default()))
    }
}

fn check_read_condition(
    etag: &ETag,
    if_match: Option<ETagCondition>,
    if_none_match: Option<ETagCondition>,
) -> S3Result<()> {
    if if_match.is_some_and(|condition| !is_match(&condition, etag)) {
        return Err(s3_error!(PreconditionFailed, "If-Match is false"));
    }
    if if_none_match.is_some_and(|condition| is_match(&condition, etag)) {
        return Err(s3_error!(NotModified));
    }
    Ok(())
}

fn stream_file(file: File, range: std::ops::Range<u64>) -> StreamingBlob {
    let end = range.end;
    let chunks = range.step_by(CHUNK_BYTES as usize).map(move |offset| {
        let mut chunk = vec![0; CHUNK_BYTES.min(end - offset) as usize];
        file.read_exact_at(&mut chunk, offset).map(|()| Bytes::from(chunk))
    });
    StreamingBlob::wrap(futures::stream::iter(chunks))
}

/// The service has already buffered the body and limited its size.
async fn collect_body(body: Option<StreamingBlob>) -> S3Result<Bytes> {
    let mut body = body.map_or_else(Body::empty, Body::from);
    body.store_all_limited(usize::MAX).await.map_err(|error| s3_error!(IncompleteBody, "{error}"))
}
