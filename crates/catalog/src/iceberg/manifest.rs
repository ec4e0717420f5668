//! A manifest's live files. Data files are indexed by partition values and column statistics.

use std::hash::{Hash, Hasher};
use std::num::NonZeroU64;
use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::datatypes::{DataType, Int32Type, Int64Type, TimeUnit};
use datafusion::common::ScalarValue;
use shoal_scan::{Constant, Split};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed, xxh3_128};

use super::avro::{
    DecodeError, DecodeResult, Records, get_element_range, get_value, read_field_ids,
    read_header_value,
};
use super::column_metrics::{index_metrics, read_trusted_row_counts, sum_column_sizes};
use super::delete_entry::{DeleteEntry, read_delete_entries};
use super::partition::{PartitionField, Transform};
use super::schema::ColumnTypes;
use super::{ManifestFile, TableMetadata};
use crate::file_groups::{assign_groups, weigh_file};
use crate::memory::MemorySize;
use crate::pruning::{BoundsIndex, BoundsIndexBuilder};
use crate::splits::compute_split_offsets;

const DELETED_STATUS: i32 = 2;

/// Has either `files` or `deletes`.
#[derive(Debug)]
pub(crate) struct Manifest {
    pub(super) files: Vec<DataFile>,
    /// Has a container for each of `files`.
    pub(super) bounds: BoundsIndex,
    pub(super) deletes: Vec<DeleteEntry>,
}

/// A hash of a partition spec's ID and of a value for each of its fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct PartitionKey([u8; 16]);

/// The commit and the partition of a file. They decide which delete files apply to a data file.
#[derive(Clone, Copy, Debug)]
pub(super) struct Scope {
    pub sequence_number: i64,
    /// See [`Split::generation`].
    pub generation: u64,
    /// `None` if the file's spec is unpartitioned.
    pub partition: Option<PartitionKey>,
}

#[derive(Debug)]
pub(super) struct DataFile {
    pub url: Arc<str>,
    size: u64,
    pub row_count: u64,
    pub trusted_row_count: Option<u64>,
    column_sizes: Option<(u32, u64)>,
    pub scope: Scope,
    group_id: Option<NonZeroU64>,
    /// The offsets, other than 0, at which the file's splits start.
    pub split_offsets: Box<[u64]>,
    /// The values of identity partition fields, which the file itself may omit.
    constants: Vec<(i32, Constant)>,
}

impl DataFile {
    /// Returns the whole file as a split, with the constants whose field ID satisfies `is_needed`.
    pub(super) fn create_split(&self, is_needed: impl Fn(i32) -> bool) -> Split {
        let constants = self.constants.iter().filter(|it| is_needed(it.0)).cloned().collect();
        Split {
            constants,
            generation: self.scope.generation,
            group_id: self.group_id,
            file_row_count: self.trusted_row_count,
            // The writer that records wrong row counts also records wrong sizes of both kinds.
            column_sizes: self.trusted_row_count.and(self.column_sizes),
            ..Split::new(self.url.clone(), self.size, self.row_count)
        }
    }

    fn get_memory_bytes(&self) -> usize {
        let get_heap_bytes = |(_, value): &(i32, Constant)| match value {
            Constant::String(text) => text.len(),
            Constant::Binary(bytes) => bytes.len(),
            _ => 0,
        };
        let constant_bytes = self.constants.capacity() * size_of::<(i32, Constant)>()
            + self.constants.iter().map(get_heap_bytes).sum::<usize>();
        size_of::<Self>() + self.url.len() + size_of_val(&*self.split_offsets) + constant_bytes
    }
}

/// The content of a manifest file.
pub(super) struct LiveEntries {
    entries: Records,
    /// The `data_file` of each entry.
    pub records: Records,
    /// The indexes of the entries that are not deleted.
    pub rows: Vec<usize>,
}

impl LiveEntries {
    pub(super) fn decode(bytes: &[u8], manifest: &ManifestFile) -> DecodeResult<Self> {
        let entries = Records::decode(bytes)?;
        entries.require_fields(&["status", "data_file"])?;
        let statuses = entries.get_numbers::<Int32Type>("status")?;
        let rows: Vec<usize> =
            (0..statuses.len()).filter(|&row| statuses.value(row) != DELETED_STATUS).collect();
        if is_truncated(manifest, bytes.len() as u64, rows.len() as u64) {
            return Err(DecodeError::Corrupt("the file is truncated".into()));
        }
        let records = entries.get_records("data_file")?;
        records.require_fields(&[
            "file_path",
            "file_format",
            "record_count",
            "file_size_in_bytes",
        ])?;
        Ok(Self { entries, records, rows })
    }
}

impl Manifest {
    pub(super) fn list_urls(&self) -> impl Iterator<Item = &str> {
        let delete_urls = self.deletes.iter().map(|entry| &*entry.file.url);
        self.files.iter().map(|file| &*file.url).chain(delete_urls)
    }

    pub(super) fn decode(
        bytes: &[u8],
        manifest: &ManifestFile,
        metadata: &TableMetadata,
        column_types: &ColumnTypes,
    ) -> DecodeResult<Self> {
        let LiveEntries { entries, records, rows } = LiveEntries::decode(bytes, manifest)?;
        records.refuse_encryption(rows.iter().copied())?;

        let spec_id = find_spec_id(bytes, manifest)?;
        let fields = metadata.get_partition_fields(spec_id).map_err(DecodeError::Corrupt)?;
        let (partitions, partition_error) =
            match read_partitions(&records, &rows, &locate_partition_fields(bytes, fields)?) {
                // DuckDB may record another spec's values. A delete that names its file needs none.
                Err(error) if manifest.has_deletes => (vec![Vec::new(); rows.len()], Some(error)),
                partitions => (partitions?, None),
            };
        let snapshot_ids = entries.get_numbers::<Int64Type>("snapshot_id")?;
        let sequence_numbers = entries.get_numbers::<Int64Type>("sequence_number")?;
        let is_partitioned = fields.iter().any(|field| field.transform != Transform::Void);
        let create_scope = |(&row, values): (&usize, &Vec<Constant>)| {
            let sequence_number =
                get_value(&sequence_numbers, row).unwrap_or(manifest.sequence_number);
            let snapshot_id = get_value(&snapshot_ids, row).or(manifest.added_snapshot_id);
            let commit = [snapshot_id.unwrap_or_default(), sequence_number].map(i64::to_le_bytes);
            Scope {
                sequence_number,
                generation: xxh3_64_with_seed(commit.as_flattened(), manifest.table_id),
                partition: is_partitioned.then(|| hash_partition(spec_id, values)),
            }
        };
        let scopes: Vec<_> = rows.iter().zip(&partitions).map(create_scope).collect();
        if manifest.has_deletes {
            let deletes = read_delete_entries(&records, &rows, &scopes)?;
            if let Some(error) = partition_error
                && deletes.iter().any(|entry| entry.data_file_url.is_none())
            {
                return Err(error);
            }
            return Ok(Self {
                files: Vec::new(),
                bounds: BoundsIndexBuilder::new(0).build(),
                deletes,
            });
        }

        let mut files = read_files(&records, &rows, &scopes)?;
        group_files(&mut files, manifest.table_id);
        let mut index = BoundsIndexBuilder::new(rows.len());
        index_partitions(&mut index, &mut files, &partitions, fields, column_types);
        index_metrics(&mut index, &records, &rows, column_types)?;
        Ok(Self { files, bounds: index.build(), deletes: Vec::new() })
    }
}

impl MemorySize for Manifest {
    fn get_memory_bytes(&self) -> usize {
        self.bounds.get_memory_bytes()
            + self.files.iter().map(DataFile::get_memory_bytes).sum::<usize>()
            + self.deletes.iter().map(DeleteEntry::get_memory_bytes).sum::<usize>()
    }
}

/// A file that ends at a block boundary is valid Avro. Some writers record a wrong size or a wrong
/// count, so where there are both, both must disagree.
fn is_truncated(manifest: &ManifestFile, size: u64, live_file_count: u64) -> bool {
    match manifest.min_file_count {
        Some(expected_count) => live_file_count < expected_count && size != manifest.size,
        None => size < manifest.size,
    }
}

pub(super) fn find_spec_id(bytes: &[u8], manifest: &ManifestFile) -> DecodeResult<i32> {
    if let Some(spec_id) = manifest.spec_id {
        return Ok(spec_id);
    }
    // Manifests from before partition evolution have no ID.
    let Some(text) = read_header_value(bytes, "partition-spec-id")? else { return Ok(0) };
    text.parse().map_err(|_| DecodeError::Corrupt(format!("the partition spec ID is {text:?}")))
}

fn read_files(records: &Records, rows: &[usize], scopes: &[Scope]) -> DecodeResult<Vec<DataFile>> {
    let urls = records.get_strings("file_path")?;
    let formats = records.get_strings("file_format")?;
    let contents = records.get_numbers::<Int32Type>("content")?;
    let sizes = records.get_numbers::<Int64Type>("file_size_in_bytes")?;
    let row_counts = records.get_numbers::<Int64Type>("record_count")?;
    let offset_lists = records.get_lists("split_offsets");
    let get_row_group_offsets = |row| {
        let offsets = offset_lists?.values().as_primitive_opt::<Int64Type>()?.values();
        Some(&offsets[get_element_range(offset_lists?.value_offsets(), row)])
    };
    let read_file = |(&row, &scope, trusted_row_count, column_sizes): (&usize, &Scope, _, _)| {
        if get_value(&contents, row).is_some_and(|content| content != 0) {
            return Err(DecodeError::Corrupt("a data manifest lists a delete file".into()));
        }
        let format = formats.value(row);
        if !format.eq_ignore_ascii_case("parquet") {
            return Err(DecodeError::Unsupported(format!("{} data files", format.to_uppercase())));
        }
        // An empty range would own no row group.
        let size = sizes.value(row).max(1) as u64;
        Ok(DataFile {
            url: urls.value(row).into(),
            size,
            row_count: row_counts.value(row).max(0) as u64,
            trusted_row_count,
            column_sizes,
            scope,
            split_offsets: compute_split_offsets(size, get_row_group_offsets(row).unwrap_or(&[])),
            constants: Vec::new(),
            group_id: None,
        })
    };
    let (trusted_row_counts, column_sizes) =
        (read_trusted_row_counts(records, rows)?, sum_column_sizes(records, rows)?);
    itertools::izip!(rows, scopes, trusted_row_counts, column_sizes).map(read_file).collect()
}

fn group_files(files: &mut [DataFile], table_id: u64) {
    let get_commit =
        |file: &DataFile| (file.scope.partition, file.scope.sequence_number, file.scope.generation);
    let mut files = Vec::from_iter(files);
    files.sort_unstable_by(|left, right| {
        (get_commit(left), &left.url).cmp(&(get_commit(right), &right.url))
    });
    for files in files.chunk_by_mut(|left, right| get_commit(left) == get_commit(right)) {
        let Scope { partition, sequence_number, generation } = files[0].scope;
        // In format 1 all sequence numbers are 0.
        let commit_number = if sequence_number > 0 { sequence_number as u64 } else { generation };
        let weights =
            Vec::from_iter(files.iter().map(|file| weigh_file(file.size, file.row_count)));
        let group_ids =
            assign_groups((table_id, partition), commit_number, &files[0].url, &weights);
        files.iter_mut().zip(group_ids).for_each(|(file, group_id)| file.group_id = group_id);
    }
}

/// Returns the index of each of `fields` in the partition record of the manifest `bytes`.
///
/// The record's names may have been sanitised. Without matching IDs, it has the spec's order.
pub(super) fn locate_partition_fields(
    bytes: &[u8],
    fields: &[PartitionField],
) -> DecodeResult<Vec<usize>> {
    let ids = match fields.len() {
        0 | 1 => Vec::new(),
        _ => read_field_ids(bytes, &["data_file", "partition"])?,
    };
    let find_field = |field: &PartitionField| ids.iter().position(|&id| Some(id) == field.field_id);
    let indexes: Option<_> = fields.iter().map(find_field).collect();
    Ok(indexes.unwrap_or_else(|| (0..fields.len()).collect()))
}

/// Returns, for each of `rows`, the values at `indexes` of its partition record.
fn read_partitions(
    records: &Records,
    rows: &[usize],
    indexes: &[usize],
) -> DecodeResult<Vec<Vec<Constant>>> {
    if indexes.is_empty() {
        return Ok(vec![Vec::new(); rows.len()]);
    }
    let partitions = records.get_records("partition")?;
    let columns = partitions.get_columns();
    if columns.len() != indexes.len() {
        return Err(DecodeError::Corrupt("the partition values do not match their spec".into()));
    }
    rows.iter()
        .map(|&row| indexes.iter().map(|&index| read_constant(&columns[index], row)).collect())
        .collect()
}

fn read_constant(values: &dyn Array, row: usize) -> DecodeResult<Constant> {
    let scalar = ScalarValue::try_from_array(values, row).ok();
    scalar.and_then(|scalar| scalar.try_into().ok()).ok_or_else(|| {
        DecodeError::Unsupported(format!("partition values of type {}", values.data_type()))
    })
}

/// A promotion changes no [`Constant`], so it changes no key.
fn hash_partition(spec_id: i32, values: &[Constant]) -> PartitionKey {
    let mut hasher = Xxh3Default::new();
    hasher.write_i32(spec_id);
    for value in values {
        std::mem::discriminant(value).hash(&mut hasher);
        hasher.write_i128(match value {
            Constant::Null | Constant::Nested(_) => 0,
            Constant::Boolean(value) => (*value).into(),
            Constant::Integer(value) | Constant::Nanoseconds(value) => (*value).into(),
            Constant::Float(value) if value.is_nan() => -1,
            Constant::Float(value) => value.to_bits().into(),
            Constant::Decimal(value) => *value,
            Constant::String(text) => xxh3_128(text.as_bytes()) as i128,
            Constant::Binary(bytes) => xxh3_128(bytes) as i128,
        });
    }
    PartitionKey(hasher.digest128().to_le_bytes())
}

fn index_partitions(
    index: &mut BoundsIndexBuilder,
    files: &mut [DataFile],
    partitions: &[Vec<Constant>],
    fields: &[PartitionField],
    column_types: &ColumnTypes,
) {
    for (field_index, field) in fields.iter().enumerate() {
        let bound_field = field.bind_source(column_types);
        let source_type = column_types.get(&field.source_id);
        let is_in_nanoseconds = field.transform == Transform::Identity
            && matches!(source_type, Some(DataType::Timestamp(TimeUnit::Nanosecond, _)));
        for (container, (file, values)) in files.iter_mut().zip(partitions).enumerate() {
            let value = match &values[field_index] {
                // The Avro schema may lack the logical type.
                &Constant::Integer(value) if is_in_nanoseconds => &Constant::Nanoseconds(value),
                value => value,
            };
            if let Some(bound_field) = &bound_field {
                bound_field.index_value(index, container, value);
            }
            if field.transform == Transform::Identity {
                file.constants.reserve_exact(1);
                file.constants.push((field.source_id, value.clone()));
            }
        }
    }
}
