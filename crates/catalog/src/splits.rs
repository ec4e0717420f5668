//! Divides a data file into byte ranges.
//!
//! The ranges depend only on the file, so each one has the same home nodes in every query. They
//! cover the file without overlap, so wrong `split_offsets` cost balance and never rows.

use shoal_scan::Split;

/// The minimum size of each split of a file except the last, which may be half as large.
const MIN_SPLIT_BYTES: u64 = 16 << 20;

/// Bounds the splits of a file whose recorded size is implausibly large.
const MAX_SPLITS_PER_FILE: u64 = 4096;

/// Returns the offsets, other than 0, at which the splits of a file start.
///
/// Each is one of `row_group_offsets` if the writer recorded any. Otherwise they are evenly spaced,
/// and a split in which no row group starts is empty.
pub(crate) fn compute_split_offsets(file_size: u64, row_group_offsets: &[i64]) -> Box<[u64]> {
    if row_group_offsets.is_empty() {
        let split_count = (file_size / MIN_SPLIT_BYTES).min(MAX_SPLITS_PER_FILE);
        return (1..split_count).map(|index| file_size / split_count * index).collect();
    }
    let mut start = 0;
    let starts_split = |&offset: &u64| {
        let is_start =
            offset >= start + MIN_SPLIT_BYTES && offset + MIN_SPLIT_BYTES / 2 <= file_size;
        if is_start {
            start = offset;
        }
        is_start
    };
    let offsets = row_group_offsets.iter().filter_map(|&offset| u64::try_from(offset).ok());
    offsets.filter(starts_split).collect()
}

/// Adds to `splits` the parts of `whole_file` that start at 0 and at each of `offsets`.
pub(crate) fn push_splits(splits: &mut Vec<Split>, mut whole_file: Split, offsets: &[u64]) {
    let rows_per_byte = whole_file.row_count as f64 / whole_file.file_size as f64;
    let estimate_rows = |byte_count: u64| (byte_count as f64 * rows_per_byte).round() as u64;
    for &end in offsets {
        let range = whole_file.range.start..end;
        let row_count = estimate_rows(end - range.start);
        splits.push(Split { range, row_count, ..whole_file.clone() });
        whole_file.range.start = end;
        whole_file.row_count = estimate_rows(whole_file.file_size - end);
    }
    splits.push(whole_file);
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    #[test]
    fn splits_start_at_row_groups() {
        let row_group_offsets = [0, 10, 20, 30, 40, 50, 60].map(|offset| (offset * MIB) as i64 + 4);
        assert_eq!(
            *compute_split_offsets(62 * MIB, &row_group_offsets),
            [20 * MIB + 4, 40 * MIB + 4]
        );
        assert_eq!(*compute_split_offsets(500 * MIB, &[4]), [0; 0]);
    }

    #[test]
    fn file_without_offsets_is_divided_evenly() {
        assert_eq!(*compute_split_offsets(31 * MIB, &[]), [0; 0]);
        assert_eq!(*compute_split_offsets(60 * MIB, &[]), [20 * MIB, 40 * MIB]);
    }

    #[test]
    fn invalid_offsets_are_ignored() {
        let row_group_offsets = [-1, 40 << 20, 20 << 20, 40 << 20, i64::MAX];
        assert_eq!(*compute_split_offsets(100 * MIB, &row_group_offsets), [40 * MIB]);
    }
}
