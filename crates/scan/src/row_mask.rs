//! Confines a split to some of its rows, whatever its deletes are.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::{Arc, LazyLock};

use arrow::array::{BooleanArray, BooleanBufferBuilder};
use arrow::buffer::BooleanBuffer;
use shoal_vector::Selection;

use crate::Split;
use crate::decoder::{MAX_SEGMENT_ROW_COUNT, list_segment_row_counts};
use crate::deletes::RowFilter;
use crate::row_group::SelectedRowGroup;

/// The bitmaps of all empty and full segments are slices of these.
static UNIFORM_BITMAPS: LazyLock<[BooleanBuffer; 2]> = LazyLock::new(|| {
    [BooleanBuffer::new_unset, BooleanBuffer::new_set].map(|new| new(MAX_SEGMENT_ROW_COUNT))
});

/// Some rows of a split: a bitmap for each segment that has any, by the position of its first row.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RowMask(Vec<(u64, BooleanBuffer)>);

impl RowMask {
    /// Adds the selected rows of the segment at `position`, which must follow the earlier ones.
    pub(crate) fn add_segment(&mut self, position: u64, selection: &Selection) {
        if !selection.is_empty() {
            let bitmap = match selection.is_full() {
                true => UNIFORM_BITMAPS[1].slice(0, selection.get_row_count()),
                false => selection.to_bitmap(),
            };
            self.0.push((position, bitmap));
        }
    }

    /// Returns the rows that are not in `other`, which must be of the same split.
    pub fn subtract_rows(&self, other: &Self) -> Self {
        let subtract_bitmap = |(position, bitmap): &(u64, BooleanBuffer)| {
            let Some(other) = other.find_bitmap(*position) else {
                return Some((*position, bitmap.clone()));
            };
            let difference = (!bitmap.ptr_eq(other)).then(|| bitmap & &!other)?;
            (difference.count_set_bits() > 0).then_some((*position, difference))
        };
        Self(self.0.iter().filter_map(subtract_bitmap).collect())
    }

    /// Returns a mask of some of these rows, which are given as indices by the position of their segment.
    pub(crate) fn select_rows(&self, rows: Vec<(u64, Vec<usize>)>) -> Self {
        let mut bitmaps = BTreeMap::new();
        for (position, indices) in rows.into_iter().filter(|(_, indices)| !indices.is_empty()) {
            let Some(all_rows) = self.find_bitmap(position) else { continue };
            let bitmap = bitmaps.entry(position).or_insert_with(|| {
                let mut bitmap = BooleanBufferBuilder::new(all_rows.len());
                bitmap.append_n(all_rows.len(), false);
                bitmap
            });
            indices.into_iter().for_each(|index| bitmap.set_bit(index, all_rows.value(index)));
        }
        Self(bitmaps.into_iter().map(|(position, mut it)| (position, it.finish())).collect())
    }

    /// Returns the number of rows.
    pub fn count_rows(&self) -> u64 {
        self.0.iter().map(|(_, bitmap)| bitmap.count_set_bits() as u64).sum()
    }

    /// Returns the part of `split` that has these rows and no deletes, unless there are none.
    pub fn confine_split(&self, split: &Split) -> Option<Split> {
        (!self.0.is_empty()).then(|| Split {
            row_mask: Some(Arc::new(self.clone())),
            deletes: Vec::new(),
            ..split.clone()
        })
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        let bitmaps = self.0.iter().map(|(_, bitmap)| bitmap.inner());
        let owned = bitmaps.filter(|it| it.as_ptr() != UNIFORM_BITMAPS[1].inner().as_ptr());
        size_of_val(&*self.0) + owned.map(|it| it.capacity()).sum::<usize>()
    }

    fn find_bitmap(&self, position: u64) -> Option<&BooleanBuffer> {
        self.0.binary_search_by_key(&position, |it| it.0).ok().map(|index| &self.0[index].1)
    }
}

impl Hash for RowMask {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.iter().for_each(|(position, bitmap)| (position, &*bitmap.sliced()).hash(hasher));
    }
}

/// Gives a filter to each of `row_groups` whose split has a mask, and drops those without rows.
pub(crate) fn apply_row_masks(splits: &[Split], row_groups: &mut Vec<SelectedRowGroup>) {
    row_groups.retain_mut(|row_group| {
        let split = &splits[row_group.split_index];
        let Some(mask) = &split.row_mask else { return true };
        let mut position = row_group.footer.row_group_positions[row_group.key.row_group_index];
        let mut has_rows = false;
        let select_rows = |row_count: usize| {
            let bitmap = mask.find_bitmap(position).cloned();
            (position, has_rows) = (position + row_count as u64, has_rows || bitmap.is_some());
            let bitmap = bitmap.unwrap_or_else(|| UNIFORM_BITMAPS[0].slice(0, row_count));
            Some(BooleanArray::from(bitmap)).filter(|it| it.false_count() > 0)
        };
        let segments = list_segment_row_counts(row_group.get_metadata()).map(select_rows).collect();
        row_group.row_filter =
            Some(Arc::new(RowFilter::from_live_rows(split.url.clone(), segments)));
        has_rows
    });
}
