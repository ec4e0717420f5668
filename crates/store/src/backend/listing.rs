//! Lists a directory tree in S3's order, reading only the directories that the page needs.

use std::fs::{self, Metadata};
use std::path::Path;

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use s3s::dto::{CommonPrefix, Object};
use s3s::{S3Result, s3_error};

use super::directories::{DirectoryCache, Entry};
use super::files::{compute_etag, convert_io_error, ignore_missing, is_valid_relative_path};

const MAX_PAGE_SIZE: i32 = 1000;

const ESCAPED_CHARACTERS: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');

/// The parameters that both versions of ListObjects share.
pub(super) struct ListQuery<'a> {
    pub(super) directories: &'a DirectoryCache,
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
        let entries = self.directories.list_entries(directory)?;
        let format_key = |entry: &Entry| format!("{directory_key}{}", entry.key_suffix);
        let first_index = entries.partition_point(|entry| {
            let key = format_key(entry);
            let contains_start = entry.is_directory() && self.start_after.starts_with(&key);
            *key < *self.prefix || (*key <= *self.start_after && !contains_start)
        });
        for entry in &entries[first_index..] {
            let (key, path) = (format_key(entry), directory.join(entry.get_file_name()));
            if !key.starts_with(self.prefix) {
                break;
            }
            if let Some(prefix) = self.find_common_prefix(&key) {
                // S3 has no empty directories, so a common prefix needs an object below it.
                if *prefix > *page.last_key
                    && (!entry.is_directory() || contains_file(&path)?)
                    && page.reserve(prefix)
                {
                    page.common_prefixes.push(CommonPrefix { prefix: Some(self.encode(prefix)) });
                }
            } else if entry.is_directory() {
                self.visit_directory(&path, &key, page)?;
            } else if let Some(metadata) = ignore_missing(fs::metadata(&path))?
                && page.reserve(&key)
            {
                page.objects.push(describe_object(self.encode(&key), &metadata));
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

fn contains_file(directory: &Path) -> S3Result<bool> {
    for child in ignore_missing(fs::read_dir(directory))?.into_iter().flatten() {
        let path = child.map_err(convert_io_error)?.path();
        if path.is_file() || contains_file(&path)? {
            return Ok(true);
        }
    }
    Ok(false)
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
