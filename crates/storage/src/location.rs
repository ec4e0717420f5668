//! Splits a URL into a bucket and a key.
//!
//! Iceberg locations only look like URLs: `%`, `?` and `#` are ordinary characters of the key, so
//! a URL parser would misread them.

use object_store::path::{Path, PathPart};
use shoal_core::{Error, ErrorKind, Result};

/// The service that a URL's scheme selects.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Provider {
    Local,
    S3,
    Google,
    Azure,
}

/// A parsed URL.
#[derive(Debug)]
pub(crate) struct Location<'a> {
    pub(crate) provider: Provider,
    /// The bucket or container. Empty for [`Provider::Local`].
    pub(crate) authority: &'a str,
    pub(crate) path: Path,
}

impl<'a> Location<'a> {
    pub(crate) fn parse(url: &'a str) -> Result<Self> {
        let reject = |reason: &dyn std::fmt::Display| {
            // The query string of another kind of URL may hold a password.
            let url = url.split_inclusive(['?', ';']).next().unwrap_or_default();
            Error::new(ErrorKind::InvalidParameter, format!("invalid storage URL {url}: {reason}"))
        };
        let (provider, authority, key) = match url.strip_prefix("file:").unwrap_or(url) {
            local_path if local_path.starts_with('/') => {
                if local_path.starts_with("//") && !local_path.starts_with("///") {
                    return Err(reject(&"a local path must be absolute, as in file:///directory"));
                }
                let path = parse_local_path(local_path).map_err(|error| reject(&error))?;
                return Ok(Self { provider: Provider::Local, authority: "", path });
            }
            _ => {
                let (scheme, rest) = url.split_once("://").unwrap_or(("", url));
                let (authority, key) = rest.split_once('/').unwrap_or((rest, ""));
                (get_provider(scheme), authority, key)
            }
        };
        if authority.contains(':') {
            // The URL is left out because its authority may hold a password.
            let message = "a storage URL must not contain credentials or a port";
            return Err(Error::new(ErrorKind::InvalidParameter, message));
        }
        let provider = provider.ok_or_else(|| {
            // An unknown kind of URL may have a password anywhere after its scheme.
            let scheme = url.split_inclusive(':').next().unwrap_or_default();
            let message = format!(
                "invalid storage URL that starts with {scheme:?}: expected s3://, gs://, az:// or \
                 file:///"
            );
            Error::new(ErrorKind::InvalidParameter, message)
        })?;
        if authority.is_empty() {
            return Err(reject(&"the bucket name is empty"));
        }
        let path = parse_key(key).map_err(|error| reject(&error))?;
        Ok(Self { provider, authority, path })
    }

    /// Returns the prefix of the keys that are in both this directory and `other`, as a listing of
    /// this one spells it.
    pub(crate) fn find_overlap(&self, other: &Location<'_>) -> Option<Path> {
        // Azure's authority is `<container>` or `<container>@<account>.<service>`.
        let [own_names, other_names] = [self.authority, other.authority].map(|authority| {
            let (bucket, host) = authority.split_once('@').unzip();
            [bucket.unwrap_or(authority)]
                .into_iter()
                .chain(host.and_then(|it| it.split('.').next()))
        });
        if self.provider != other.provider || own_names.zip(other_names).any(|(a, b)| a != b) {
            return None;
        }
        let (own_path, other_path) = (self.resolve_links(), other.resolve_links());
        if own_path.prefix_matches(&other_path) {
            return Some(self.path.clone());
        }
        Some(self.path.parts().chain(other_path.prefix_match(&own_path)?).collect())
    }

    fn resolve_links(&self) -> Path {
        let resolve = || Path::from_filesystem_path(format!("/{}", self.path)).ok();
        (self.provider == Provider::Local).then(resolve).flatten().unwrap_or(self.path.clone())
    }
}

pub(crate) fn get_provider(scheme: &str) -> Option<Provider> {
    match scheme {
        "s3" | "s3a" | "s3n" => Some(Provider::S3),
        "gs" => Some(Provider::Google),
        "az" | "abfs" | "abfss" | "wasb" | "wasbs" => Some(Provider::Azure),
        _ => None,
    }
}

/// Keeps inner empty segments, which [`Path::parse`] rejects. Writers put one in every key of a table
/// if the location of its namespace ends with a slash.
fn parse_key(key: &str) -> Result<Path, object_store::path::InvalidPart> {
    let mut segments = key.trim_end_matches('/').split('/');
    segments.try_fold(Path::default(), |path, segment| Ok(path.join(PathPart::parse(segment)?)))
}

/// Returns whether `url` has a supported scheme and a valid form.
pub fn is_valid_url(url: &str) -> bool {
    Location::parse(url).is_ok()
}

/// Drops the empty and `.` segments that a file system ignores and [`Path`] rejects.
fn parse_local_path(path: &str) -> Result<Path, object_store::path::Error> {
    let segments: Vec<_> =
        path.split('/').filter(|segment| !matches!(*segment, "" | ".")).collect();
    Path::parse(segments.join("/"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_keeps_keys_as_written() {
        for (url, provider, authority, key) in [
            (
                "s3://b/t/day=a%2Fb+c:d e?#.parquet",
                Provider::S3,
                "b",
                "t/day=a%2Fb+c:d e?#.parquet",
            ),
            ("s3a://b", Provider::S3, "b", ""),
            ("gs://b/prefix/", Provider::Google, "b", "prefix"),
            ("az://b/k", Provider::Azure, "b", "k"),
            ("file:///a/b%20c", Provider::Local, "", "a/b%20c"),
            ("file:/a//b", Provider::Local, "", "a/b"),
            ("/a/./b", Provider::Local, "", "a/b"),
        ] {
            let location = Location::parse(url).unwrap();
            let actual = (location.provider, location.authority, location.path.as_ref());
            assert_eq!(actual, (provider, authority, key), "{url}");
        }
    }

    #[test]
    fn parse_rejects_invalid_urls_without_revealing_credentials() {
        let with_secrets = ["s3://u:secret@b", "jdbc:postgresql://h/d?password=secret", "u:secret"];
        for url in
            [&["", "a/b", "file://a/b", "s3:///k", "hdfs://b/k", "/a/../b"], &with_secrets[..]]
                .concat()
        {
            let error = Location::parse(url).unwrap_err();
            assert_eq!(error.kind, ErrorKind::InvalidParameter, "{url}");
            assert!(!error.message.contains("secret"));
        }
    }

    #[test]
    fn fuzz_urls() {
        for input in shoal_fuzz::generate_inputs(&["s3://b/t/a%2Fb", "file:///a/./b"], 20_000) {
            if let Ok(location) = Location::parse(&input.to_text()) {
                assert!(location.path.parts().all(|part| part.as_ref() != ".."));
            }
        }
    }
}
