//! Records which rows of a split a result includes, so that a later query can tell what has changed.
//!
//! Deletes and time ranges only select rows of immutable files. So a fragment without either is the
//! same in every refresh, and the difference between two refreshes is that between two bitmaps.

use std::future::ready;
use std::ops::RangeInclusive;
use std::pin::pin;
use std::sync::Arc;

use arrow::datatypes::DataType;
use arrow::error::ArrowError;
use datafusion::common::Result as DataFusionResult;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use shoal_core::Result;

use super::edge_rows::EdgeRows;
use super::time_ranges::find_max_step;
use super::units::{find_footer, hash_split};
use crate::filter::intersect_ranges;
use crate::footer::open_file;
use crate::loader::SharedScan;
use crate::ranges::ColumnRange;
use crate::stream::report_read_error;
use crate::{RowMask, ScanContext, ScanSpec, Segment, Split, TableScanExec};

/// The rows of one split that are not deleted, and are in the time ranges of some query.
#[derive(Clone, Serialize, Deserialize)]
pub struct RowSet {
    /// Its deletes are valid only in the scan that it came from.
    pub split: Split,
    /// The rows.
    pub rows: RowMask,
    deletes_hash: u128,
    /// For each time range: its column, the bounds of that column's values, and the range within those.
    ranges: Vec<(usize, RangeInclusive<i128>, RangeInclusive<i128>)>,
    /// With the bounds of the only range.
    #[serde(skip)]
    edge_rows: Option<(RangeInclusive<i128>, Arc<EdgeRows>)>,
}

/// Reads the [`RowSet`]s of one query's scan.
pub struct RowSetReader {
    /// It has only the columns of `ranges`, and no predicate.
    scan: TableScanExec,
    ranges: Vec<ColumnRange>,
    /// The index of each of those columns in the original scan.
    column_indices: Vec<usize>,
    /// Set if the only range is that of a timestamp. See [`EdgeRows`].
    edge_margin: Option<i128>,
}

impl RowSetReader {
    pub(super) fn new(scan: &TableScanExec, ranges: &[&ColumnRange]) -> DataFusionResult<Self> {
        let column_indices = Vec::from_iter(ranges.iter().map(|range| range.column_index));
        let schema = Arc::new(scan.get_spec().schema.project(&column_indices)?);
        let spec = ScanSpec { schema, ..ScanSpec::clone(scan.get_spec()) };
        let renumber_range = |(column_index, range): (usize, &&ColumnRange)| ColumnRange {
            column_index,
            bounds: range.bounds.clone(),
            is_only_use: true,
        };
        let ranges = Vec::from_iter(ranges.iter().enumerate().map(renumber_range));
        let mut shared = SharedScan::new(Arc::new(spec), None);
        shared.ranges = ranges.clone();
        let edge_margin = match &shared.spec.schema.fields()[..] {
            [field] if matches!(field.data_type(), DataType::Timestamp(..)) => {
                find_max_step(field.data_type())
            }
            _ => None,
        };
        // No placeholder may stand in for a time within the margin.
        if let Some(margin) = edge_margin {
            let (start, end) = ranges[0].bounds.clone().into_inner();
            shared.ranges[0].bounds =
                start.saturating_add(margin + 1)..=end.saturating_sub(margin + 1);
        }
        Ok(Self { scan: scan.with_shared_scan(shared), ranges, column_indices, edge_margin })
    }

    /// Returns whether the footer of `split` allows it to have rows in the time ranges. The file's
    /// bounds have often allowed that already, but not those of the split's row groups.
    pub async fn may_have_rows(&self, context: &ScanContext, split: &Split) -> Result<bool> {
        if self.ranges.is_empty() {
            return Ok(true);
        } else if context.cache.get_footer(context.get_file_key(split)).is_none() {
            let table_name = &self.scan.get_spec().table_name;
            context.authorize_scan(self.scan.get_spec(), split).await?;
            let table_identity = self.scan.get_spec().table_identity.as_deref().map(Into::into);
            let split = Split {
                table_name: Some(table_name.as_str().into()),
                table_identity,
                ..split.clone()
            };
            Box::pin(open_file(context, &split, |_| ready(true))).await?;
        }
        Ok(self.describe_ranges(context, split).iter().all(|(.., selected)| !selected.is_empty()))
    }

    /// Returns the rows that this query selects from `split`, if they follow from the `known` ones.
    pub fn derive_row_set(&self, known: &Arc<RowSet>, split: &Split) -> Option<Arc<RowSet>> {
        let known_indices = known.ranges.iter().map(|(column_index, ..)| column_index);
        if known.deletes_hash != hash_split(self.scan.get_shared_scan(), split)
            || !known_indices.eq(&self.column_indices)
        {
            return None;
        }
        let mut ranges = known.ranges.clone();
        for ((_, values, selected), range) in ranges.iter_mut().zip(&self.ranges) {
            *selected = intersect_ranges(values, &range.bounds);
        }
        if ranges == known.ranges {
            return Some(Arc::clone(known));
        }
        let ((earlier, edge_rows), later) = (known.edge_rows.as_ref()?, &self.ranges[0].bounds);
        Some(Arc::new(RowSet {
            split: split.clone(),
            rows: edge_rows.move_range(&known.rows, [earlier, later])?,
            deletes_hash: known.deletes_hash,
            ranges,
            edge_rows: Some((later.clone(), Arc::clone(edge_rows))),
        }))
    }

    /// Returns the rows that this query selects from `split`.
    pub async fn read_row_set(&self, context: &Arc<ScanContext>, split: &Split) -> Result<RowSet> {
        let (scan, ranges) =
            (self.scan.with_splits(vec![split.clone()]), self.describe_ranges(context, split));
        // A split that is wholly in range stays so in most runs.
        let mut edge_rows = (self.edge_margin.filter(|_| ranges[0].1 != ranges[0].2))
            .and_then(|margin| EdgeRows::new(&self.ranges[0].bounds, margin, &ranges[0].1));
        let retain_rows = |segment: &mut Segment| {
            edge_rows.iter_mut().try_for_each(|it| it.add_segment(segment))?;
            self.ranges.iter().try_for_each(|it| it.retain_rows(segment))
        };
        let rows = read_mask(&scan, context, retain_rows).await?;
        let edge_rows = edge_rows.filter(EdgeRows::is_complete);
        Ok(RowSet {
            rows,
            split: split.clone(),
            deletes_hash: hash_split(self.scan.get_shared_scan(), split),
            ranges,
            edge_rows: edge_rows.map(|it| (self.ranges[0].bounds.clone(), it.into())),
        })
    }

    fn describe_ranges(
        &self,
        context: &ScanContext,
        split: &Split,
    ) -> Vec<(usize, RangeInclusive<i128>, RangeInclusive<i128>)> {
        let footer = find_footer(context, self.scan.get_shared_scan(), split);
        let describe_range = |(range, &column_index): (&ColumnRange, &usize)| {
            let values = footer.as_ref().and_then(|(footer, projection)| {
                range.find_value_bounds(split, footer, projection)
            });
            let values = values.unwrap_or(i128::MIN..=i128::MAX);
            let selected = intersect_ranges(&values, &range.bounds);
            (column_index, values, selected)
        };
        self.ranges.iter().zip(&self.column_indices).map(describe_range).collect()
    }
}

/// Returns the rows that `retain_rows` leaves of `scan`, which has one split and no predicate.
async fn read_mask(
    scan: &TableScanExec,
    context: &Arc<ScanContext>,
    mut retain_rows: impl FnMut(&mut Segment) -> Result<(), ArrowError>,
) -> Result<RowMask> {
    let (mut segments, mut mask) = (pin!(scan.read_segments(context.clone())), RowMask::default());
    while let Some(mut segment) = segments.try_next().await? {
        retain_rows(&mut segment).map_err(|error| report_read_error(scan.get_spec(), &error))?;
        mask.add_segment(segment.list_origins()[0].first_position, &segment.selection);
    }
    Ok(mask)
}

impl RowSet {
    /// Returns the memory that the set holds.
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.split.url.len()
            + size_of_val(&*self.split.deletes)
            + size_of_val(&*self.ranges)
            + self.rows.get_memory_bytes()
            + self.edge_rows.as_ref().map_or(0, |(_, rows)| rows.get_memory_bytes())
    }
}
