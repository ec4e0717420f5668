//! Adds page checksums to a finished Parquet file. The Parquet library verifies them, but cannot write them.

use std::io::{self, Write};
use std::sync::Arc;

use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::page_index::PageIndexBuilder;
use parquet::file::metadata::{ParquetMetaData, ParquetMetaDataWriter};
use parquet::file::writer::TrackedWrite;

const MAGIC_LENGTH: usize = 4;
/// In Thrift's compact protocol, the header of an `i32` field whose ID is 1 above the previous one.
const NEXT_I32_FIELD: u8 = 0x15;
/// The high half of a field's header is the difference from the previous field's ID.
const FIELD_ID_STEP: u8 = 0x10;

/// The field `crc` of one page header.
struct Insertion {
    /// The offset in the original file, after the header's three required fields.
    offset: usize,
    field: Vec<u8>,
    /// The total length of this and all earlier insertions.
    total_length: usize,
}

/// Changes `content`, the file with `metadata`, in place, and returns its new metadata. The file must
/// have an offset index and no Bloom filter.
pub fn add_page_checksums(
    content: &mut Vec<u8>,
    metadata: ParquetMetaData,
) -> Result<ParquetMetaData> {
    let (insertions, data_end) = list_insertions(content, &metadata)?;
    let shift_offset = |offset: i64| {
        let earlier = &insertions[..insertions.partition_point(|it| (it.offset as i64) < offset)];
        offset + earlier.last().map_or(0, |it| it.total_length as i64)
    };
    let metadata = relocate_pages(metadata, shift_offset)?;

    content.resize(shift_offset(data_end as i64) as usize, 0);
    let mut end = data_end;
    for Insertion { offset, field, total_length } in insertions.iter().rev() {
        let next_field = offset + total_length;
        content.copy_within(*offset..end, next_field);
        content[next_field - field.len()..next_field].copy_from_slice(field);
        content[next_field] -= FIELD_ID_STEP;
        end = *offset;
    }

    // The page indexes' offsets count the bytes that this writer has got.
    let mut footer = SuffixWriter { skipped_length: content.len(), suffix: Vec::new() };
    let mut writer = TrackedWrite::new(&mut footer);
    writer.write_all(content)?;
    ParquetMetaDataWriter::new_with_tracked(writer, &metadata).finish()?;
    content.extend(footer.suffix);
    Ok(metadata)
}

/// Returns the insertions in the order of their offsets, and the end of the last page.
fn list_insertions(content: &[u8], metadata: &ParquetMetaData) -> Result<(Vec<Insertion>, usize)> {
    let (mut insertions, mut start, mut total_length) = (Vec::new(), MAGIC_LENGTH, 0);
    for (group_index, group) in metadata.row_groups().iter().enumerate() {
        let page_index = metadata.page_index_for_row_group(group_index);
        for (column_index, column) in group.columns().iter().enumerate() {
            let pages = page_index.page_locations(column_index).ok_or_else(report_layout)?;
            let dictionary_end = column.dictionary_page_offset().map(|_| column.data_page_offset());
            let ends = pages.iter().map(|it| it.offset + i64::from(it.compressed_page_size));
            for end in dictionary_end.into_iter().chain(ends).map(|it| it as usize) {
                let page = content.get(start..end);
                let (offset, field) =
                    page.and_then(create_checksum_field).ok_or_else(report_layout)?;
                total_length += field.len();
                insertions.push(Insertion { offset: start + offset, field, total_length });
                start = end;
            }
        }
    }
    Ok((insertions, start))
}

/// Returns the offset of the field `crc` in `page`, and its encoding.
fn create_checksum_field(page: &[u8]) -> Option<(usize, Vec<u8>)> {
    let mut rest = page;
    let mut take_field = || {
        rest = rest.strip_prefix(&[NEXT_I32_FIELD])?;
        let varint = rest.split_off(..=rest.iter().position(|it| *it < 0x80)?)?;
        Some(varint.iter().rfold(0, |sum, it| sum << 7 | usize::from(it & 0x7f)) >> 1)
    };
    let (_page_type, _uncompressed_size) = (take_field()?, take_field()?);
    let data = page.get(page.len().checked_sub(take_field()?)?..)?;
    rest.first().filter(|it| **it >= 2 * FIELD_ID_STEP)?;

    let checksum = crc32fast::hash(data) as i32;
    let (mut zigzag, mut field) = ((checksum << 1 ^ checksum >> 31) as u32, vec![NEXT_I32_FIELD]);
    while zigzag >= 0x80 {
        field.push(zigzag as u8 | 0x80);
        zigzag >>= 7;
    }
    field.push(zigzag as u8);
    Some((page.len() - rest.len(), field))
}

/// `shift_offset` maps each offset of a page boundary to its new value.
fn relocate_pages(
    metadata: ParquetMetaData,
    shift_offset: impl Fn(i64) -> i64,
) -> Result<ParquetMetaData> {
    let measure_growth =
        |start, length| shift_offset(start + length) - shift_offset(start) - length;
    let column_count = metadata.file_metadata().schema_descr().num_columns();
    let mut indexes = PageIndexBuilder::new(metadata.num_row_groups(), column_count);
    let mut groups = Vec::new();
    for (group_index, group) in metadata.row_groups().iter().enumerate() {
        let page_index = metadata.page_index_for_row_group(group_index);
        let mut columns = Vec::new();
        for (index, column) in group.columns().iter().enumerate() {
            let mut offsets = page_index.offset_index(index).ok_or_else(report_layout)?.clone();
            for page in &mut offsets.page_locations {
                page.compressed_page_size +=
                    measure_growth(page.offset, page.compressed_page_size.into()) as i32;
                page.offset = shift_offset(page.offset);
            }
            indexes.try_put_offset_index(offsets, group_index, index)?;
            if let Some(bounds) = page_index.column_index(index) {
                indexes.try_put_column_index(bounds.clone(), group_index, index)?;
            }
            let growth = measure_growth(column.byte_range().0 as i64, column.compressed_size());
            let builder = (column.clone().into_builder())
                .set_dictionary_page_offset(column.dictionary_page_offset().map(&shift_offset))
                .set_data_page_offset(shift_offset(column.data_page_offset()))
                .set_total_compressed_size(column.compressed_size() + growth)
                .set_total_uncompressed_size(column.uncompressed_size() + growth);
            columns.push(builder.build()?);
        }
        let builder = (group.clone().into_builder())
            .set_file_offset(columns.first().map_or(0, |it| it.byte_range().0 as i64))
            .set_total_byte_size(columns.iter().map(|it| it.uncompressed_size()).sum());
        groups.push(builder.set_column_metadata(columns).build()?);
    }
    let builder = metadata.into_builder().set_row_groups(groups);
    Ok(builder.set_page_index(Some(Arc::new(indexes.build()))).build())
}

fn report_layout() -> ParquetError {
    ParquetError::General("a page's offset or header is not as expected".to_owned())
}

/// Keeps the bytes that follow the first `skipped_length`.
struct SuffixWriter {
    skipped_length: usize,
    suffix: Vec<u8>,
}

impl Write for SuffixWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let skipped_length = self.skipped_length.min(bytes.len());
        self.skipped_length -= skipped_length;
        self.suffix.extend(&bytes[skipped_length..]);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
