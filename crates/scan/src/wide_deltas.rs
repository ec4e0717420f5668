//! Reads `INT32` pages whose `DELTA_BINARY_PACKED` deltas have 33 bits.
//!
//! The format wraps a difference around, and the `parquet` crate insists on that. DuckDB subtracts in 64
//! bits instead. The low 32 bits of the sums are the values either way.

use bytes::Buf;
use parquet::basic::Encoding;
use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::Result;
use parquet::schema::types::ColumnDescriptor;

/// The width of a 33-bit delta above the least one of its block.
const MAX_BIT_WIDTH: usize = 33;

/// Wraps the decompressed pages of an `INT32` column, and converts those with wide deltas to `PLAIN`.
pub(crate) struct WideDeltaPages {
    pages: Box<dyn PageReader>,
    /// The number of sections of levels in a page of version 1, of which each starts with its length.
    level_section_count: usize,
}

impl WideDeltaPages {
    pub(crate) fn new(pages: Box<dyn PageReader>, column: &ColumnDescriptor) -> Self {
        let max_levels = [column.max_rep_level(), column.max_def_level()];
        Self { pages, level_section_count: max_levels.iter().filter(|it| **it > 0).count() }
    }

    /// Returns `None`, and keeps `page`, unless it has wide deltas and is valid otherwise.
    fn convert_page(&self, page: &mut Page) -> Option<()> {
        let max_count = page.num_values() as usize;
        let (buffer, encoding, level_bytes) = match page {
            Page::DataPage { buf, encoding: it @ Encoding::DELTA_BINARY_PACKED, .. } => {
                let mut rest = &buf[..];
                for _ in 0..self.level_section_count {
                    let size_bytes = rest.try_get_u32_le().ok()?;
                    rest.split_off(..size_bytes as usize)?;
                }
                let level_bytes = buf.len() - rest.len();
                (buf, it, level_bytes)
            }
            Page::DataPageV2 {
                buf,
                encoding: it @ Encoding::DELTA_BINARY_PACKED,
                def_levels_byte_len,
                rep_levels_byte_len,
                ..
            } => (buf, it, *def_levels_byte_len as usize + *rep_levels_byte_len as usize),
            _ => return None,
        };
        let (levels, values) = buffer.split_at_checked(level_bytes)?;
        let mut is_wide = false;
        visit_miniblocks(values, max_count, |it| {
            is_wide |= it.bit_width == MAX_BIT_WIDTH || i32::try_from(it.min_delta).is_err();
        })?;
        if !is_wide {
            return None;
        }
        let (mut plain, mut value) = (levels.to_vec(), 0_i32);
        visit_miniblocks(values, max_count, |it| {
            for index in 0..it.value_count {
                let delta = (it.min_delta as i32).wrapping_add(it.read_offset(index) as i32);
                value = value.wrapping_add(delta);
                plain.extend(value.to_le_bytes());
            }
        })?;
        (*buffer, *encoding) = (plain.into(), Encoding::PLAIN);
        Some(())
    }
}

struct Miniblock<'a> {
    min_delta: i64,
    bit_width: usize,
    value_count: usize,
    packed: &'a [u8],
}

impl Miniblock<'_> {
    /// Returns by how much the delta at `index` exceeds `min_delta`.
    fn read_offset(&self, index: usize) -> u64 {
        let start = index * self.bit_width;
        let bytes = self.packed[start / 8..].iter().take(size_of::<u64>());
        let word = bytes.rev().fold(0, |word, byte| word << 8 | u64::from(*byte));
        word >> (start % 8) & ((1 << self.bit_width) - 1)
    }
}

/// The first value counts as a miniblock of one delta from 0. Returns `None` if `input` is invalid, or has
/// over `max_count` values.
fn visit_miniblocks(
    mut input: &[u8],
    max_count: usize,
    mut visit: impl FnMut(Miniblock),
) -> Option<()> {
    let mut read_count = || Some(u32::try_from(read_varint(&mut input)?).ok()? as usize);
    let (block_length, miniblock_count, total_count) =
        (read_count()?, read_count()?, read_count()?);
    let miniblock_length = block_length.checked_div(miniblock_count).filter(|it| *it > 0)?;
    let mut remaining_count = total_count.checked_sub(1).filter(|it| *it < max_count)?;
    let first_value = read_zigzag(&mut input).filter(|it| (-1 << 31..1 << 32).contains(it))?;
    visit(Miniblock { min_delta: first_value, bit_width: 0, value_count: 1, packed: &[] });
    while remaining_count > 0 {
        let min_delta = read_zigzag(&mut input).filter(|it| it.unsigned_abs() < 1 << 32)?;
        let bit_widths = input.split_off(..miniblock_count)?;
        // The miniblocks after the last value have any width, and no bytes.
        for &bit_width in bit_widths.iter().take(remaining_count.div_ceil(miniblock_length)) {
            let bit_width = Some(usize::from(bit_width)).filter(|it| *it <= MAX_BIT_WIDTH)?;
            let value_count = remaining_count.min(miniblock_length);
            let packed = input.split_off(..(value_count * bit_width).div_ceil(8))?;
            visit(Miniblock { min_delta, bit_width, value_count, packed });
            remaining_count -= value_count;
        }
    }
    Some(())
}

fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let length = input.iter().take(9).position(|byte| byte & 0x80 == 0)? + 1;
    let bytes = input.split_off(..length)?.iter().rev();
    Some(bytes.fold(0, |value, byte| value << 7 | u64::from(byte & 0x7f)))
}

fn read_zigzag(input: &mut &[u8]) -> Option<i64> {
    read_varint(input).map(|value| (value >> 1) as i64 ^ -((value & 1) as i64))
}

impl PageReader for WideDeltaPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        let Some(mut page) = self.pages.get_next_page()? else { return Ok(None) };
        self.convert_page(&mut page);
        Ok(Some(page))
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.pages.skip_next_page()
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        self.pages.at_record_boundary()
    }
}

impl Iterator for WideDeltaPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
