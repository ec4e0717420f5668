//! A snapshot's list of manifests, indexed by their partition summaries.

use std::sync::Arc;

use arrow::array::{Array, Int64Array};
use arrow::datatypes::{Int32Type, Int64Type};

use super::TableMetadata;
use super::avro::{DecodeError, DecodeResult, Records, get_element_range, get_value};
use super::partition::FieldSummary;
use crate::pruning::{BoundsIndex, BoundsIndexBuilder};

const DATA_CONTENT: i32 = 0;

/// A manifest list's entry for one manifest. It identifies immutable content.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ManifestFile {
    pub url: Arc<str>,
    pub size: u64,
    pub added_snapshot_id: Option<i64>,
    pub spec_id: i32,
    /// The number of added and existing files. Format 1 may omit it.
    pub live_file_count: Option<u64>,
}

/// The manifests of a snapshot that may have live data files.
#[derive(Debug)]
pub(crate) struct ManifestList {
    pub manifests: Vec<ManifestFile>,
    /// Has a container for each of `manifests`.
    pub bounds: BoundsIndex,
    /// The number of rows in the snapshot. Format 1 may omit it.
    pub row_count: Option<u64>,
}

impl ManifestList {
    pub(super) fn decode(bytes: &[u8], metadata: &TableMetadata) -> DecodeResult<Self> {
        let records = Records::decode(bytes)?;
        records.require_fields(&["manifest_path", "manifest_length", "partition_spec_id"])?;
        let file_counts = LiveCounts::read(&records, &["files_count", "data_files_count"])?;
        let rows: Vec<usize> = (0..records.get_row_count())
            .filter(|&row| file_counts.get_count(row) != Some(0))
            .collect();
        records.refuse_encryption(rows.iter().copied())?;
        let contents = records.get_numbers::<Int32Type>("content")?;
        if rows.iter().any(|&row| get_value(&contents, row).is_some_and(|it| it != DATA_CONTENT)) {
            return Err(DecodeError::Unsupported("delete files (merge-on-read)".into()));
        }

        let urls = records.get_strings("manifest_path")?;
        let sizes = records.get_numbers::<Int64Type>("manifest_length")?;
        let snapshot_ids = records.get_numbers::<Int64Type>("added_snapshot_id")?;
        let spec_ids = records.get_numbers::<Int32Type>("partition_spec_id")?;
        let create_manifest_file = |&row: &usize| ManifestFile {
            url: urls.value(row).into(),
            size: sizes.value(row).max(0) as u64,
            added_snapshot_id: get_value(&snapshot_ids, row),
            spec_id: spec_ids.value(row),
            live_file_count: file_counts.get_count(row),
        };
        let manifests: Vec<_> = rows.iter().map(create_manifest_file).collect();
        let bounds = index_summaries(&records, &rows, &manifests, metadata)?;
        let row_counts = LiveCounts::read(&records, &["rows_count"])?;
        let add_rows = |total: u64, &row| total.checked_add(row_counts.get_count(row)?);
        Ok(Self { manifests, bounds, row_count: rows.iter().try_fold(0, add_rows) })
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        let url_bytes: usize = self.manifests.iter().map(|manifest| manifest.url.len()).sum();
        url_bytes + size_of_val(&*self.manifests) + self.bounds.get_memory_bytes()
    }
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
        let fields =
            metadata.get_partition_fields(manifest.spec_id).map_err(DecodeError::Corrupt)?;
        let elements = get_element_range(offsets, row);
        if elements.len() != fields.len() {
            continue;
        }
        for (element, field) in elements.zip(fields) {
            let Some(field) = field.bind(&metadata.column_types) else { continue };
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
