//! Decodes the pages of common flat columns straight to vectors, without an Arrow array between.
//!
//! It is only a shortcut. It declines at the first page that is unusual or invalid, and the
//! `parquet` crate's reader then takes over and reports any error.

mod formats;
mod hybrid;
mod reader;

use arrow::datatypes::DataType;
use parquet::basic::{Encoding, Type as PhysicalType};
use shoal_core::TestSwitch;
use shoal_vector::Vector;

use self::formats::{DoubleFormat, FixedDecimalFormat, Int32Format, Int64Format, StringFormat};
pub(crate) use self::hybrid::decode_runs;
use self::reader::open_reader;
use crate::footer::get_chunk_range;
use crate::projection::ProjectedColumn;
use crate::row_group::LoadedRowGroup;

/// The segments of a chunk share its string dictionary, but each is charged for it and evaluates
/// conditions on it. So it may have one entry for this many rows of a segment.
const MIN_ROWS_PER_STRING: usize = 16;
/// A dictionary of this length is accepted however few rows a segment has.
const SMALL_DICTIONARY_LENGTH: usize = 256;
/// A larger dictionary page probably has too many strings, so it is not decompressed.
const MAX_COMPRESSED_DICTIONARY_BYTES: i64 = 16 << 10;

/// Reads one column chunk.
pub(crate) trait DirectReader: Send {
    /// Returns the next `row_count` rows. After `None`, the reader is unusable.
    fn read_vector(&mut self, row_count: usize) -> Option<Vector>;
}

/// Returns a reader if `column` is flat, has a supported type and needs no conversion.
pub(crate) fn open_direct_reader(
    loaded: &LoadedRowGroup,
    column: &ProjectedColumn,
    segment_row_count: usize,
) -> Option<Box<dyn DirectReader>> {
    use DataType::*;
    let column_index = column.find_unconverted_index()?;
    let data_type = column.field.data_type().clone();
    if TestSwitch::NoDirectDecoding.is_enabled() {
        return None;
    }
    let chunk = loaded.row_group.get_metadata().columns().get(column_index)?;
    // Declining later would decompress a page twice, and a streamed page cannot be read again.
    if !chunk.encodings().all(is_supported) || loaded.row_group.is_streamed(&get_chunk_range(chunk))
    {
        return None;
    }
    let descriptor = chunk.column_descr();
    match (descriptor.physical_type(), &data_type) {
        (PhysicalType::INT32, Int32 | Date32 | Decimal128(..)) => {
            open_reader(loaded, column_index, Int32Format(data_type))
        }
        (PhysicalType::INT64, Int64 | Time64(_) | Timestamp(..) | Decimal128(..)) => {
            open_reader(loaded, column_index, Int64Format(data_type))
        }
        (PhysicalType::FIXED_LEN_BYTE_ARRAY, Decimal128(..)) => {
            let byte_width @ 1..=8 = descriptor.type_length() as usize else { return None };
            open_reader(loaded, column_index, FixedDecimalFormat { data_type, byte_width })
        }
        (PhysicalType::DOUBLE, Float64) => open_reader(loaded, column_index, DoubleFormat),
        (PhysicalType::BYTE_ARRAY, Utf8View) => {
            let max_dictionary_length =
                SMALL_DICTIONARY_LENGTH.max(segment_row_count / MIN_ROWS_PER_STRING);
            let dictionary_bytes = chunk.data_page_offset() - chunk.dictionary_page_offset()?;
            if dictionary_bytes > MAX_COMPRESSED_DICTIONARY_BYTES {
                return None;
            }
            let format = StringFormat { max_dictionary_length, dictionary: None };
            open_reader(loaded, column_index, format)
        }
        _ => None,
    }
}

#[expect(deprecated, reason = "writers list BIT_PACKED for the levels that a column does not have")]
fn is_supported(encoding: Encoding) -> bool {
    use Encoding::*;
    matches!(encoding, PLAIN | PLAIN_DICTIONARY | RLE_DICTIONARY | RLE | BIT_PACKED)
}
