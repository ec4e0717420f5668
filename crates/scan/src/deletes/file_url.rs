//! Compares the URL by which a position delete names a data file with the one in its manifest.
//!
//! The specification requires them to be equal. But Hadoop's paths change the scheme and the
//! slashes, and a tool that moves a table may rewrite only the manifests.

use shoal_core::{Error, ErrorKind, Result};

/// Returns the end of `url` that another spelling or a move leaves unchanged: the file's name, its
/// `name=value` directories and the directory above them.
pub fn get_url_suffix(url: &str) -> String {
    let segments = Vec::from_iter(list_segments(url));
    let directories = segments.split_last().map_or(&[][..], |(_, directories)| directories);
    segments[directories.iter().rposition(|name| !name.contains('=')).unwrap_or(0)..].join("/")
}

/// Returns whether deletes that name `deleted_url` apply to the data file at `data_url`, which has
/// the same [`get_url_suffix`]. Fails if they name that file in a former location: a move takes it
/// to another bucket, or across the boundary of one of the table's `directories`.
pub fn is_same_data_file(
    deleted_url: &str,
    data_url: &str,
    directories: &[String],
) -> Result<bool> {
    if deleted_url == data_url || list_segments(deleted_url).eq(list_segments(data_url)) {
        return Ok(true);
    }
    let is_moved = list_segments(deleted_url).next() != list_segments(data_url).next()
        || directories.iter().any(|it| is_below(deleted_url, it) != is_below(data_url, it));
    if !is_moved || !data_url.rsplit('/').next().is_some_and(contains_uuid) {
        return Ok(false);
    }
    let message = format!(
        "position deletes name the data file {data_url} as {deleted_url}; if the table was moved, \
         rewrite the paths in its delete files"
    );
    Err(Error::new(ErrorKind::Corrupt, message))
}

fn is_below(url: &str, directory: &str) -> bool {
    let mut segments = list_segments(url);
    list_segments(directory).all(|segment| segments.next() == Some(segment))
}

/// Returns the segments of `url` after its scheme.
fn list_segments(url: &str) -> impl Iterator<Item = &str> {
    let mut segments = url.split('/').peekable();
    segments.next_if(|first| first.ends_with(':'));
    segments.filter(|segment| !matches!(*segment, "" | "."))
}

/// Returns whether `file_name` has a UUID in its canonical form.
pub fn contains_uuid(file_name: &str) -> bool {
    find_uuid(file_name).is_some()
}

/// Returns the first UUID in its canonical form in `file_name`.
pub fn find_uuid(file_name: &str) -> Option<&str> {
    const UUID_LENGTH: usize = 36;
    let digit_runs = file_name.split(|character: char| !character.is_ascii_hexdigit());
    let digit_runs = Vec::from_iter(digit_runs);
    let runs =
        digit_runs.windows(5).find(|runs| runs.iter().map(|it| it.len()).eq([8, 4, 4, 4, 12]))?;
    file_name[file_name.find(runs[0])?..].get(..UUID_LENGTH)
}
