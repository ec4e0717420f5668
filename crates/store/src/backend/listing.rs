//! Lists a directory tree in S3's order, reading only the directories that the page needs.

use std::fs::{self, Metadata};
use std::path::{Path, PathBuf};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::dto::{CommonPrefix, Object};
use s3s::{S3Result, s3_error};

use super::files::{
    DIRECTORY_MARKER, compute_etag, convert_io_error, ignore_missing, is_valid_relative_path,
};

const MAX_PAGE_SIZE: i32 = 1000;

const ESCAPED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

/// The parameters that both versions of ListObjects share.
pub(super) struct ListQuery<'a> {
    pub(super) prefix: &'a str,
    pub(super) delimiter: Option<&'a str>,
    /// Only keys and common prefixes greater than this are listed.
    pub(super) start_after: &'a str,
    pub(super) max_keys: Option<i32>,
    pub(super) is_url_encoded: bool,
}

#[derive(Default)]
pub(super) struct Page {
    pub(super) objects: Vec<Object>,
    pub(super) common_prefixes: Vec<CommonPrefix>,
    /// The last key or common prefix so far, never encoded.
    pub(super) last_key: String,
    pub(super) max_keys: i32,
    pub(super) is_truncated: bool,
}

/// A file or directory. A directory's key ends in `/`, which sorts it where its objects belong.
struct Entry {
    key: String,
    path: PathBuf,
    is_directory: bool,
}

impl ListQuery<'_> {
    pub(super) fn list_page(&self, bucket_directory: &Path) -> S3Result<Page> {
        let max_keys = self.max_keys.unwrap_or(MAX_PAGE_SIZE).min(MAX_PAGE_SIZE);
        if max_keys < 0 {
            return Err(s3_error!(InvalidArgument, "max-keys is {max_keys}, which is negative"));
        }
        let mut page = Page { last_key: self.start_after.to_owned(), max_keys, ..Page::default() };
        let directory_key = &self.prefix[..self.prefix.rfind('/').map_or(0, |index| index + 1)];
        if max_keys > 0 && directory_key.strip_suffix('/').is_none_or(is_valid_relative_path) {
            self.visit_directory(&bucket_directory.join(directory_key), directory_key, &mut page)?;
        }
        Ok(page)
    }

    /// Applies the requested `encoding-type` to a key, prefix or delimiter.
    pub(super) fn encode(&self, text: &str) -> String {
        if self.is_url_encoded { encode_key(text) } else { text.to_owned() }
    }

    fn visit_directory(
        &self,
        directory: &Path,
        directory_key: &str,
        page: &mut Page,
    ) -> S3Result<()> {
        let mut entries = read_entries(directory, directory_key)?;
        entries.retain(|entry| {
            let contains_start = entry.is_directory && self.start_after.starts_with(&entry.key);
            entry.key.starts_with(self.prefix) && (contains_start || *entry.key > *self.start_after)
        });
        entries.sort_unstable_by(|left, right| left.key.cmp(&right.key));
        for entry in entries {
            if let Some(prefix) = self.find_common_prefix(&entry.key) {
                if *prefix > *page.last_key && contains_object(&entry)? && page.reserve(prefix) {
                    page.common_prefixes.push(CommonPrefix { prefix: Some(self.encode(prefix)) });
                }
            } else if entry.is_directory {
                self.visit_directory(&entry.path, &entry.key, page)?;
            } else if let Some(metadata) = ignore_missing(fs::metadata(&entry.path))?
                && page.reserve(&entry.key)
            {
                page.objects.push(describe_object(self.encode(&entry.key), &metadata));
            }
            if page.is_truncated {
                break;
            }
        }
        Ok(())
    }

    fn find_common_prefix<'k>(&self, key: &'k str) -> Option<&'k str> {
        let delimiter = self.delimiter.filter(|delimiter| !delimiter.is_empty())?;
        let index = key[self.prefix.len()..].find(delimiter)?;
        Some(&key[..self.prefix.len() + index + delimiter.len()])
    }
}

impl Page {
    pub(super) fn get_key_count(&self) -> i32 {
        (self.objects.len() + self.common_prefixes.len()) as i32
    }

    /// Returns whether `key` fits. If it does not, the page is marked as truncated.
    fn reserve(&mut self, key: &str) -> bool {
        self.is_truncated = self.get_key_count() == self.max_keys;
        if !self.is_truncated {
            key.clone_into(&mut self.last_key);
        }
        !self.is_truncated
    }
}

pub(super) fn encode_key(key: &str) -> String {
    utf8_percent_encode(key, ESCAPED_CHARACTERS).to_string()
}

/// Skips names that are not UTF-8, and entries that a concurrent delete has removed.
fn read_entries(directory: &Path, directory_key: &str) -> S3Result<Vec<Entry>> {
    let mut entries = Vec::new();
    for entry in ignore_missing(fs::read_dir(directory))?.into_iter().flatten() {
        let entry = entry.map_err(convert_io_error)?;
        let Ok(name) = entry.file_name().into_string() else { continue };
        let Some(file_type) = ignore_missing(entry.file_type())? else { continue };
        let path = entry.path();
        let is_directory = file_type.is_dir() || (file_type.is_symlink() && path.is_dir());
        let key = match name.as_str() {
            _ if is_directory => format!("{directory_key}{name}/"),
            DIRECTORY_MARKER => directory_key.to_owned(),
            _ => format!("{directory_key}{name}"),
        };
        entries.push(Entry { key, path, is_directory });
    }
    Ok(entries)
}

/// S3 has no empty directories, so a common prefix needs an object below it.
fn contains_object(entry: &Entry) -> S3Result<bool> {
    fn contains_file(path: &Path) -> S3Result<bool> {
        for child in ignore_missing(fs::read_dir(path))?.into_iter().flatten() {
            let path = child.map_err(convert_io_error)?.path();
            if path.is_file() || contains_file(&path)? {
                return Ok(true);
            }
        }
        Ok(false)
    }
    Ok(!entry.is_directory || contains_file(&entry.path)?)
}

fn describe_object(key: String, metadata: &Metadata) -> Object {
    Object {
        key: Some(key),
        size: Some(metadata.len() as i64),
        e_tag: Some(compute_etag(metadata)),
        last_modified: metadata.modified().ok().map(Into::into),
        ..Object::default()
    }
}
