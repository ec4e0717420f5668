//! A snapshot's list of manifests, indexed by their partition summaries.

use std::sync::Arc;

use arrow::array::{Array, Int64Array};
use arrow::datatypes::{DataType, Int32Type, Int64Type};
use shoal_core::Result;
use xxhash_rust::xxh3::xxh3_64;

use super::avro::{DecodeError, DecodeResult, Records, get_element_range, get_value};
use super::container::has_final_block;
use super::partition::FieldSummary;
use super::schema::ColumnTypes;
use super::summary::ContentCounts;
use super::{Snapshot, TableMetadata};
use crate::create_corrupt_error;
use crate::memory::MemorySize;
use crate::pruning::{BoundsIndex, BoundsIndexBuilder};

const DATA_CONTENT: i32 = 0;

/// A manifest list's entry for one manifest. It identifies immutable content.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ManifestFile {
    /// See [`TableMetadata::table_id`].
    pub table_id: u64,
    pub url: Arc<str>,
    pub size: u64,
    /// Whether it lists delete files instead of data files.
    pub has_deletes: bool,
    pub added_snapshot_id: Option<i64>,
    /// Inherited by the entries that have none.
    pub sequence_number: i64,
    /// `None` if only the manifest's header has it.
    pub spec_id: Option<i32>,
    /// The number of added and existing files. Format 1 may omit it.
    live_file_count: Option<u64>,
    /// The number of rows in those files. Format 1 may omit it.
    live_row_count: Option<u64>,
    /// `live_file_count`, less the existing files if only the added ones have rows. ClickHouse counts
    /// all files of the table as existing.
    pub min_file_count: Option<u64>,
}

/// The manifests of a snapshot that may have live files.
#[derive(Debug)]
pub(crate) struct ManifestList {
    pub manifests: Vec<ManifestFile>,
    /// Has a container for each of `manifests`.
    pub bounds: BoundsIndex,
    /// The types with which `bounds` and the manifests are indexed.
    pub column_types: Arc<ColumnTypes>,
    /// A hash of the IDs of the dates in `column_types`. Their promotion changes an index's keys.
    pub date_columns_hash: u64,
    /// The live files and their rows. Format 1 may omit them.
    pub counts: ContentCounts,
    /// See [`has_final_block`].
    pub has_final_block: bool,
}

impl ManifestList {
    pub(super) fn decode(
        bytes: &[u8],
        metadata: &TableMetadata,
        column_types: Arc<ColumnTypes>,
    ) -> DecodeResult<Self> {
        let records = Records::decode(bytes)?;
        records.require_fields(&["manifest_path", "manifest_length", "partition_spec_id"])?;
        let file_counts = LiveCounts::read(&records, &["files_count", "data_files_count"])?;
        let rows: Vec<usize> = (0..records.get_row_count())
            .filter(|&row| file_counts.get_count(row) != Some(0))
            .collect();
        records.refuse_encryption(rows.iter().copied())?;

        let urls = records.get_strings("manifest_path")?;
        let sizes = records.get_numbers::<Int64Type>("manifest_length")?;
        let contents = records.get_numbers::<Int32Type>("content")?;
        let snapshot_ids = records.get_numbers::<Int64Type>("added_snapshot_id")?;
        let sequence_numbers = records.get_numbers::<Int64Type>("sequence_number")?;
        let spec_ids = records.get_numbers::<Int32Type>("partition_spec_id")?;
        let row_counts = LiveCounts::read(&records, &["rows_count"])?;
        let create_manifest_file = |&row: &usize| ManifestFile {
            table_id: metadata.table_id,
            url: urls.value(row).into(),
            size: sizes.value(row).max(0) as u64,
            has_deletes: get_value(&contents, row).is_some_and(|content| content != DATA_CONTENT),
            added_snapshot_id: get_value(&snapshot_ids, row),
            sequence_number: get_value(&sequence_numbers, row).unwrap_or(0),
            spec_id: Some(spec_ids.value(row)),
            live_file_count: file_counts.get_count(row),
            live_row_count: row_counts.get_count(row),
            min_file_count: match row_counts.get_added_count(row) {
                added @ Some(1..) if added == row_counts.get_count(row) => {
                    file_counts.get_added_count(row)
                }
                _ => file_counts.get_count(row),
            },
        };
        let manifests: Vec<_> = rows.iter().map(create_manifest_file).collect();
        let bounds = index_summaries(&records, &rows, &manifests, metadata, &column_types)?;
        let (counts, has_final_block) = (count_contents(&manifests), has_final_block(bytes));
        let date_columns_hash = hash_date_columns(&column_types);
        Ok(Self { manifests, bounds, column_types, date_columns_hash, counts, has_final_block })
    }

    /// Creates the list of a snapshot that names its manifests in the metadata file.
    pub(super) fn from_inline_manifests(
        snapshot: &Snapshot,
        metadata: &TableMetadata,
    ) -> Result<Self> {
        let urls = snapshot.manifests.as_ref().ok_or_else(|| {
            let cause = format!("snapshot {} has no `manifest-list`", snapshot.snapshot_id);
            create_corrupt_error(&metadata.url, cause)
        })?;
        let create_manifest_file = |url: &String| ManifestFile {
            table_id: metadata.table_id,
            url: url.as_str().into(),
            ..ManifestFile::default()
        };
        let manifests = urls.iter().map(create_manifest_file).collect();
        let column_types = metadata.get_column_types(snapshot);
        Ok(Self {
            manifests,
            bounds: BoundsIndexBuilder::new(urls.len()).build(),
            date_columns_hash: hash_date_columns(&column_types),
            column_types,
            counts: ContentCounts::default(),
            has_final_block: false,
        })
    }
}

impl MemorySize for ManifestList {
    fn get_memory_bytes(&self) -> usize {
        let url_bytes: usize = self.manifests.iter().map(|manifest| manifest.url.len()).sum();
        url_bytes + size_of_val(&*self.manifests) + self.bounds.get_memory_bytes()
    }
}

fn hash_date_columns(column_types: &ColumnTypes) -> u64 {
    let dates = column_types.iter().filter(|(_, data_type)| **data_type == DataType::Date32);
    dates.fold(0, |hash, (id, _)| hash ^ xxh3_64(&id.to_le_bytes()))
}

fn count_contents(manifests: &[ManifestFile]) -> ContentCounts {
    ContentCounts([
        sum_counts(manifests, false, |manifest| manifest.live_file_count),
        sum_counts(manifests, false, |manifest| manifest.live_row_count),
        sum_counts(manifests, true, |manifest| manifest.live_file_count),
        sum_counts(manifests, true, |manifest| manifest.live_row_count),
    ])
}

/// Sums a count over the delete manifests or the data manifests, if all of them have it.
fn sum_counts(
    manifests: &[ManifestFile],
    has_deletes: bool,
    get_count: fn(&ManifestFile) -> Option<u64>,
) -> Option<u64> {
    let mut manifests = manifests.iter().filter(|manifest| manifest.has_deletes == has_deletes);
    manifests.try_fold(0_u64, |total, manifest| total.checked_add(get_count(manifest)?))
}

/// A pair of `added_…` and `existing_…` fields.
struct LiveCounts {
    added: Int64Array,
    existing: Int64Array,
}

impl LiveCounts {
    /// Reads the pair that has one of `suffixes`. Java renamed the file counts in version 1.5.
    fn read(records: &Records, suffixes: &[&str]) -> DecodeResult<Self> {
        let read_field = |prefix: &str| {
            let mut counts = Int64Array::new_null(records.get_row_count());
            for suffix in suffixes {
                if counts.null_count() == counts.len() {
                    counts = records.get_numbers(&format!("{prefix}_{suffix}"))?;
                }
            }
            DecodeResult::Ok(counts)
        };
        Ok(Self { added: read_field("added")?, existing: read_field("existing")? })
    }

    fn get_added_count(&self, row: usize) -> Option<u64> {
        u64::try_from(get_value(&self.added, row)?).ok()
    }

    fn get_count(&self, row: usize) -> Option<u64> {
        let get_count = |counts| u64::try_from(get_value::<&Int64Array>(counts, row)?).ok();
        Some(get_count(&self.added)? + get_count(&self.existing)?)
    }
}

fn index_summaries(
    records: &Records,
    rows: &[usize],
    manifests: &[ManifestFile],
    metadata: &TableMetadata,
    column_types: &ColumnTypes,
) -> DecodeResult<BoundsIndex> {
    let mut index = BoundsIndexBuilder::new(rows.len());
    let Some((summaries, offsets)) = records.get_record_lists("partitions") else {
        return Ok(index.build());
    };
    let null_flags = summaries.get_booleans("contains_null")?;
    let nan_flags = summaries.get_booleans("contains_nan")?;
    let lower_bounds = summaries.get_bytes("lower_bound")?;
    let upper_bounds = summaries.get_bytes("upper_bound")?;
    for (container, (&row, manifest)) in rows.iter().zip(manifests).enumerate() {
        let Some(spec_id) = manifest.spec_id else { continue };
        let fields = metadata.get_partition_fields(spec_id).map_err(DecodeError::Corrupt)?;
        let elements = get_element_range(offsets, row);
        if elements.len() != fields.len() {
            continue;
        }
        for (element, field) in elements.zip(fields) {
            let Some(field) = field.bind_source(column_types) else { continue };
            let summary = FieldSummary {
                contains_null: get_value(&null_flags, element),
                contains_nan: get_value(&nan_flags, element),
                lower_bound: get_value(&lower_bounds, element),
                upper_bound: get_value(&upper_bounds, element),
            };
            field.index_summary(&mut index, container, &summary);
        }
    }
    Ok(index.build())
}
