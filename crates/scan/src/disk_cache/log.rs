//! Checksummed entries in a sequence of files, of which the oldest is deleted to make room.
//!
//! `N.data` holds the values and `N.index` a [`Record`] for each. Nothing is synchronised: after a
//! crash a record may describe bytes that were never written, which its checksum reveals.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use bytes::{Buf, BufMut};
use parking_lot::RwLock;
use rustc_hash::FxHashMap;

/// The capacity is divided into this many files, of which at most one is not full.
const FILE_COUNT: u64 = 64;
const MAX_FILE_BYTES: u64 = 256 << 20;
/// Each entry counts as at least this size, which bounds the index to under 1% of the capacity.
const MIN_ENTRY_BYTES: u64 = 8 << 10;
const RECORD_BYTES: usize = 32;
const MIN_CAPACITY_BYTES: u64 = 1 << 20;
/// The offset, length and address of a direct read are multiples of this.
const BLOCK_BYTES: usize = 4 << 10;
/// Reads bypass the page cache. Filling it, copying from it and evicting from it cost more CPU than
/// all the rest of a scan, and the memory cache already holds what is read often.
#[cfg(target_os = "linux")]
const DIRECT_READ_FLAGS: i32 = nix::libc::O_DIRECT;
#[cfg(not(target_os = "linux"))]
const DIRECT_READ_FLAGS: i32 = 0;
/// Entries this close are read in one request.
const MAX_GAP_BYTES: u32 = 32 << 10;
/// Coalescing stops at this length.
const MAX_SPAN_BYTES: u32 = 1 << 20;
/// The files of an earlier format would take the cache's space for good.
const OBSOLETE_FILE_PREFIX: &str = "foyer-storage-";
/// Holds the ID of the cluster that wrote the entries.
const CLUSTER_FILE_NAME: &str = "cluster";

/// Where the value of a key is.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Record {
    file_number: u32,
    offset: u32,
    length: u32,
    checksum: u64,
}

impl Record {
    fn get_charged_bytes(self) -> u64 {
        MIN_ENTRY_BYTES.max(u64::from(self.length) + RECORD_BYTES as u64)
    }
}

/// Entries of one file that one request reads, each with its index among the requested keys.
pub(super) struct Span {
    file_number: u32,
    range: Range<u32>,
    entries: Vec<(usize, u128, Record)>,
}

impl Span {
    pub(super) fn get_length(&self) -> u64 {
        self.range.len() as u64
    }
}

/// What a reader keeps between its requests.
pub(super) struct ReadState<'a> {
    pub(super) buffer: &'a mut Vec<u8>,
    /// The last file, and its number.
    pub(super) file: Option<(u32, File)>,
}

fn compute_checksum(key: u128, value: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, value) ^ key as u64 ^ (key >> 64) as u64
}

fn open_file(path: &Path, flags: i32) -> io::Result<File> {
    File::options().read(true).custom_flags(flags).open(path)
}

/// The part of a log that readers share.
pub(super) struct LogIndex {
    directory: PathBuf,
    /// Without [`DIRECT_READ_FLAGS`] if the file system refuses them.
    read_flags: i32,
    records: RwLock<FxHashMap<u128, Record>>,
}

impl LogIndex {
    pub(super) fn new(directory: &Path) -> Self {
        Self { directory: directory.into(), read_flags: 0, records: RwLock::default() }
    }

    pub(super) fn get_length(&self, key: u128) -> Option<u64> {
        self.records.read().get(&key).map(|record| record.length.into())
    }

    /// Returns the requests that read those of `keys` that the log has.
    pub(super) fn plan_reads(&self, keys: impl Iterator<Item = u128>) -> Vec<Span> {
        let records = self.records.read();
        let find_entry = |(index, key)| Some((index, key, *records.get(&key)?));
        let mut entries = Vec::from_iter(keys.enumerate().filter_map(find_entry));
        drop(records);
        entries.sort_unstable_by_key(|(.., record)| (record.file_number, record.offset));
        let mut spans = Vec::<Span>::new();
        for entry @ (.., Record { file_number, offset, length, .. }) in entries {
            match spans.last_mut() {
                Some(span)
                    if span.file_number == file_number
                        && offset.saturating_sub(span.range.end) <= MAX_GAP_BYTES
                        && offset + length - span.range.start <= MAX_SPAN_BYTES =>
                {
                    span.range.end = span.range.end.max(offset + length);
                    span.entries.push(entry);
                }
                _ => spans.push(Span {
                    file_number,
                    range: offset..offset + length,
                    entries: vec![entry],
                }),
            }
        }
        spans
    }

    /// Calls `consume` with the index, the value and the file number of each entry of `span`. An entry
    /// that cannot be read is removed instead.
    pub(super) fn read_span(
        &self,
        span: &Span,
        state: &mut ReadState,
        mut consume: impl FnMut(usize, &[u8], u32),
    ) {
        let bytes = self.read_bytes(span, state).unwrap_or_default();
        for &(index, key, record) in &span.entries {
            let start = (record.offset - span.range.start) as usize;
            match bytes.get(start..start + record.length as usize) {
                Some(value) if compute_checksum(key, value) == record.checksum => {
                    consume(index, value, record.file_number);
                }
                _ => self.remove_record(key, record),
            }
        }
    }

    fn read_bytes<'a>(&self, span: &Span, state: &'a mut ReadState) -> Option<&'a [u8]> {
        let ReadState { buffer, file } = state;
        let start = span.range.start as usize % BLOCK_BYTES;
        let block_bytes = (start + span.range.len()).next_multiple_of(BLOCK_BYTES);
        if buffer.len() < block_bytes + BLOCK_BYTES {
            **buffer = vec![0; block_bytes + BLOCK_BYTES];
        }
        let padding = buffer.as_ptr().align_offset(BLOCK_BYTES);
        let blocks = &mut buffer[padding..padding + block_bytes];
        if file.as_ref().is_none_or(|it| it.0 != span.file_number) {
            let path = self.format_path(span.file_number, "data");
            *file = Some((span.file_number, open_file(&path, self.read_flags).ok()?));
        }
        // The read is short if the last block extends past the end of the file.
        let offset = u64::from(span.range.start) - start as u64;
        let read_bytes = file.as_ref()?.1.read_at(blocks, offset).ok()?;
        blocks[..read_bytes].get(start..)
    }

    fn remove_record(&self, key: u128, record: Record) {
        let mut records = self.records.write();
        if records.get(&key) == Some(&record) {
            records.remove(&key);
        }
    }

    /// Returns the records of one file that lie within it.
    fn read_records(&self, file_number: u32) -> Vec<(u128, Record)> {
        let data_bytes =
            fs::metadata(self.format_path(file_number, "data")).map_or(0, |it| it.len());
        let contents = fs::read(self.format_path(file_number, "index")).unwrap_or_default();
        let decode_record = |mut bytes: &[u8]| {
            let (key, offset, length) =
                (bytes.get_u128_le(), bytes.get_u32_le(), bytes.get_u32_le());
            let record = Record { file_number, offset, length, checksum: bytes.get_u64_le() };
            (u64::from(offset) + u64::from(length) <= data_bytes).then_some((key, record))
        };
        contents.chunks_exact(RECORD_BYTES).filter_map(decode_record).collect()
    }

    fn format_path(&self, file_number: u32, extension: &str) -> PathBuf {
        self.directory.join(format!("{file_number}.{extension}"))
    }
}

/// The only writer of a directory.
pub(super) struct LogWriter {
    locked_directory: File,
    limit_bytes: u64,
    /// At most `limit_bytes`. It follows the free space, which others also use.
    capacity_bytes: u64,
    used_bytes: u64,
    /// The number and the charged size of each file, oldest first.
    files: VecDeque<(u32, u64)>,
    next_file_number: u32,
    /// The last of `files`, unless it is full or a write to it has failed.
    output: Option<Output>,
}

struct Output {
    data: File,
    index: File,
    offset: u32,
}

impl LogWriter {
    /// Fills `index` from its directory. The log leaves half of the disk's free space to others.
    /// It deletes the entries of another `cluster_id`.
    pub(super) fn open(
        index: &mut LogIndex,
        limit_bytes: u64,
        cluster_id: u64,
    ) -> io::Result<Self> {
        fs::create_dir_all(&index.directory)?;
        let locked_directory = File::open(&index.directory)?;
        locked_directory.try_lock()?;
        let (cluster_path, cluster_text) =
            (index.directory.join(CLUSTER_FILE_NAME), format!("{cluster_id:016x}"));
        let is_foreign = !fs::read_to_string(&cluster_path).is_ok_and(|it| it == cluster_text);
        let mut files = Vec::new();
        for entry in fs::read_dir(&index.directory)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            let parse_number = |suffix| name.strip_suffix(suffix)?.parse::<u32>().ok();
            let is_log_file = parse_number(".data").or(parse_number(".index")).is_some();
            if is_foreign && is_log_file || name.starts_with(OBSOLETE_FILE_PREFIX) {
                fs::remove_file(entry.path())?;
            } else if let Some(number) = parse_number(".data") {
                files.push((number, entry.metadata()?.len()));
            }
        }
        if is_foreign {
            locked_directory.sync_all()?;
            fs::write(cluster_path, cluster_text)?;
        }
        files.sort_unstable();
        let used_bytes: u64 = files.iter().map(|file| file.1).sum();
        let capacity_bytes =
            limit_bytes.min((measure_free_bytes(&locked_directory)? + used_bytes) / 2);
        if capacity_bytes < MIN_CAPACITY_BYTES {
            let message = format!(
                "only {capacity_bytes} bytes may be used; the minimum is {MIN_CAPACITY_BYTES}"
            );
            return Err(io::Error::other(message));
        }
        for (number, size_bytes) in &mut files {
            let records = index.read_records(*number);
            *size_bytes =
                records.iter().map(|it| it.1.get_charged_bytes()).sum::<u64>().max(*size_bytes);
            index.records.write().extend(records);
        }
        let mut writer = Self {
            locked_directory,
            limit_bytes,
            capacity_bytes,
            used_bytes: files.iter().map(|file| file.1).sum(),
            next_file_number: files.last().map_or(0, |file| file.0.wrapping_add(1)),
            files: files.into(),
            output: None,
        };
        writer.make_room(index, 0)?;
        // Opening the files of an earlier process writes nothing, so it would not notice a full quota.
        let probe_path = index.directory.join("probe");
        let probe_outcome = fs::write(&probe_path, [0]);
        index.read_flags =
            open_file(&probe_path, DIRECT_READ_FLAGS).map_or(0, |_| DIRECT_READ_FLAGS);
        probe_outcome.and(fs::remove_file(&probe_path))?;
        Ok(writer)
    }

    /// Returns the number of the first file that is not among the next quarter to be evicted.
    pub(super) fn find_eviction_horizon(&self) -> u32 {
        let is_nearly_full = self.used_bytes > self.capacity_bytes / 8 * 7;
        self.files.get(self.files.len() / 4).filter(|_| is_nearly_full).map_or(0, |file| file.0)
    }

    pub(super) fn append_entry(
        &mut self,
        index: &LogIndex,
        key: u128,
        value: &[u8],
    ) -> io::Result<()> {
        let value_bytes = value.len() as u64;
        if self.output.is_none() {
            let available_bytes = measure_free_bytes(&self.locked_directory)? + self.used_bytes;
            self.capacity_bytes = self.limit_bytes.min(available_bytes / 2).max(MIN_CAPACITY_BYTES);
        }
        if value_bytes > (self.capacity_bytes / 4).min(MAX_FILE_BYTES) {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        self.make_room(index, value_bytes + MIN_ENTRY_BYTES)?;
        let mut output = match self.output.take() {
            Some(output) => output,
            None => self.create_files(index)?,
        };
        let max_file_bytes = self.get_max_file_bytes();
        let (file_number, file_bytes) = self.files.back_mut().expect("the output is the last file");
        let (offset, length, checksum) =
            (output.offset, value_bytes as u32, compute_checksum(key, value));
        let record = Record { file_number: *file_number, offset, length, checksum };
        *file_bytes += record.get_charged_bytes();
        self.used_bytes += record.get_charged_bytes();

        let mut encoded = Vec::with_capacity(RECORD_BYTES);
        encoded.put_u128_le(key);
        encoded.put_u32_le(offset);
        encoded.put_u32_le(length);
        encoded.put_u64_le(checksum);
        output.data.write_all(value)?;
        output.index.write_all(&encoded)?;
        output.offset += length;
        index.records.write().insert(key, record);
        self.output = (*file_bytes < max_file_bytes).then_some(output);
        Ok(())
    }

    fn get_max_file_bytes(&self) -> u64 {
        MAX_FILE_BYTES.min(self.capacity_bytes / FILE_COUNT)
    }

    fn create_files(&mut self, index: &LogIndex) -> io::Result<Output> {
        // Spills need the last free space more.
        if measure_free_bytes(&self.locked_directory)? < 4 * self.get_max_file_bytes() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let number = self.next_file_number;
        let create_file = |extension| File::create(index.format_path(number, extension));
        let output = Output { data: create_file("data")?, index: create_file("index")?, offset: 0 };
        self.next_file_number = number.wrapping_add(1);
        self.files.push_back((number, 0));
        Ok(output)
    }

    fn make_room(&mut self, index: &LogIndex, size_bytes: u64) -> io::Result<()> {
        while self.used_bytes + size_bytes > self.capacity_bytes
            && let Some((number, file_bytes)) = self.files.pop_front()
        {
            self.used_bytes -= file_bytes;
            index
                .read_records(number)
                .into_iter()
                .for_each(|(key, record)| index.remove_record(key, record));
            for extension in ["index", "data"] {
                match fs::remove_file(index.format_path(number, extension)) {
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    outcome => outcome?,
                }
            }
        }
        Ok(())
    }
}

fn measure_free_bytes(directory: &File) -> io::Result<u64> {
    let statistics = nix::sys::statvfs::fstatvfs(directory)?;
    Ok(statistics.blocks_available() as u64 * statistics.fragment_size() as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn capacity_is_measured_again_for_each_file() {
        let directory = tempfile::tempdir().unwrap();
        let mut index = LogIndex::new(directory.path());
        let mut writer = LogWriter::open(&mut index, u64::MAX, 0).unwrap();
        // As if the disk had been larger at start-up.
        writer.capacity_bytes = u64::MAX / 2;
        writer.append_entry(&index, 0, &[0]).unwrap();
        let statistics = nix::sys::statvfs::statvfs(directory.path()).unwrap();
        let disk_bytes = statistics.blocks() as u64 * statistics.fragment_size() as u64;
        assert!(writer.capacity_bytes <= disk_bytes / 2);
    }

    #[test]
    fn evicts_the_oldest_entries_also_when_reopened_with_a_lower_limit() {
        let (directory, mut buffer) = (tempfile::tempdir().unwrap(), Vec::new());
        for (limit_bytes, keys) in [(4 << 20, 0..100), (1 << 20, 0..0)] {
            let mut index = LogIndex::new(directory.path());
            let mut writer = LogWriter::open(&mut index, limit_bytes, 0).unwrap();
            assert!(LogWriter::open(&mut index, limit_bytes, 0).is_err());
            keys.for_each(|key| writer.append_entry(&index, key, &[key as u8; 100_000]).unwrap());
            let files = fs::read_dir(&directory).unwrap();
            let used_bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
            assert!((limit_bytes / 4 * 3..=limit_bytes).contains(&used_bytes), "{used_bytes}");
            let (mut state, mut values) =
                (ReadState { buffer: &mut buffer, file: None }, Vec::new());
            for span in index.plan_reads([0, 96, 95].into_iter()) {
                index.read_span(&span, &mut state, |index, value, _| {
                    values.push((index, value.to_vec()))
                });
            }
            assert!(values == [(2, vec![95; 100_000]), (1, vec![96; 100_000])]);
        }
    }
}
