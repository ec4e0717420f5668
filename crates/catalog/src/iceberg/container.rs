//! The blocks of an Avro object container file.
//!
//! `arrow_avro`'s own `Reader` loops forever on a block that has bytes after its last record, and
//! takes a truncated block for the end of the file. So it decodes only the records here.

use std::borrow::Cow;
use std::io::Read;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow_avro::compression::CompressionCodec;
use arrow_avro::errors::AvroError;
use arrow_avro::reader::{DecoderMode, ReaderBuilder, read_header_info};
use arrow_avro::schema::{AvroSchema, Fingerprint, FingerprintAlgorithm, SchemaStore};
use flate2::bufread::DeflateDecoder;

use super::avro::{DecodeError, DecodeResult, read_header_value};

/// Large enough for a manifest of the usual 8 MB to be one batch, which avoids a copy.
const BATCH_ROW_COUNT: usize = 1 << 16;

const MAX_BLOCK_BYTES: usize = 512 << 20;

/// The sizes at which Avro libraries end a block by default: in Python and Rust, in C and C++, in
/// Java and C#, and in JavaScript.
const SYNC_INTERVALS: [usize; 4] = [16_000, 16 << 10, 64_000, 64 << 10];

/// A block exceeds its interval by less than a record, which may be larger than the block's mean.
const MIN_OVERSHOOT_BYTES: usize = 4096;

/// A record count, and the data of those records.
type Block<'a> = (usize, Cow<'a, [u8]>);

impl From<AvroError> for DecodeError {
    fn from(error: AvroError) -> Self {
        Self::Corrupt(error.to_string())
    }
}

pub(super) fn decode_container(bytes: &[u8]) -> DecodeResult<RecordBatch> {
    let header = read_header_info(bytes)?;
    let mut schemas = SchemaStore::new_with_type(FingerprintAlgorithm::Id);
    schemas.set(Fingerprint::Id(0), unescape_schema(header.writer_schema()?)?)?;
    let mut decoder = ReaderBuilder::new()
        .with_batch_size(BATCH_ROW_COUNT)
        .with_decoder_mode(DecoderMode::UnframedDatum)
        .with_writer_schema_store(schemas)
        .build_decoder()?;

    let mut batches = Vec::new();
    for block in list_blocks(bytes)? {
        let (record_count, block) = block?;
        // A record of an Iceberg file has at least one byte.
        let (mut records, mut decoded_count) = (&block[..], 0);
        while !records.is_empty() && decoded_count < record_count.min(block.len()) {
            records = &records[decoder.decode(records)?..];
            decoded_count += 1;
            if decoder.batch_is_full() {
                batches.extend(decoder.flush()?);
            }
        }
        if !records.is_empty() || decoded_count < record_count {
            return Err(report_corruption("a block has a wrong record count"));
        }
    }
    batches.extend(decoder.flush()?);
    Ok(concat_batches(&decoder.schema(), &batches)?)
}

/// Returns the record count and the decompressed data of each block of the Avro file `bytes`.
pub fn decompress_avro_blocks<'a>(
    url: &'a str,
    bytes: &'a [u8],
) -> shoal_core::Result<impl Iterator<Item = shoal_core::Result<Block<'a>>>> {
    let blocks = list_blocks(bytes).map_err(|error| error.attach_url(url))?;
    Ok(blocks.map(move |block| block.map_err(|error| error.attach_url(url))))
}

fn list_blocks(bytes: &[u8]) -> DecodeResult<impl Iterator<Item = DecodeResult<Block<'_>>>> {
    let header = read_header_info(bytes)?;
    let (codec, mut rest) = (header.compression()?, &bytes[header.header_len() as usize..]);
    Ok(std::iter::from_fn(move || {
        (!rest.is_empty()).then(|| {
            let (record_count, block) = take_block(&mut rest, &header.sync()).ok_or_else(|| {
                report_corruption("the file is truncated, or a block has a wrong size")
            })?;
            Ok((record_count, decompress_block(block, codec)?))
        })
    }))
}

/// `arrow_avro` borrows names from the JSON text, which fails for an escape such as `\u00e4`.
fn unescape_schema(schema: AvroSchema) -> DecodeResult<AvroSchema> {
    if !schema.json_string.contains('\\') {
        return Ok(schema);
    }
    let document: serde_json::Value = serde_json::from_str(&schema.json_string)
        .map_err(|error| DecodeError::Corrupt(format!("invalid Avro schema: {error}")))?;
    Ok(AvroSchema::new(document.to_string()))
}

/// Returns whether the writer of the file `bytes` evidently ended its last block because it had no
/// more records, so that no block can be missing after it.
///
/// Avro libraries end other blocks after each record, after 100 records or just past one of
/// [`SYNC_INTERVALS`]. Iceberg's Java library does only the last.
pub(super) fn has_final_block(bytes: &[u8]) -> bool {
    let check_last_block = || {
        let header = read_header_info(bytes).ok()?;
        let mut rest = &bytes[header.header_len() as usize..];
        let blocks = std::iter::from_fn(|| take_block(&mut rest, &header.sync()));
        let (record_count, block) = blocks.last()?;
        let size = decompress_block(block, header.compression().ok()?).ok()?.len();
        let overshoot = MIN_OVERSHOOT_BYTES.max(4 * size.checked_div(record_count)?);
        let is_full = SYNC_INTERVALS.iter().any(|&it| (it..it + overshoot).contains(&size));
        let is_from_java = read_header_value(bytes, "iceberg.schema").ok()?.is_some();
        Some(!is_full && (is_from_java || record_count > 1 && !record_count.is_multiple_of(100)))
    };
    check_last_block() == Some(true)
}

/// Returns the record count and the data of the next block.
fn take_block<'a>(input: &mut &'a [u8], sync_marker: &[u8]) -> Option<(usize, &'a [u8])> {
    let (record_count, size) = (take_count(input)?, take_count(input)?);
    let block = input.split_off(..size)?;
    *input = input.strip_prefix(sync_marker)?;
    Some((record_count, block))
}

/// Reads a zigzag varint that is not negative.
fn take_count(input: &mut &[u8]) -> Option<usize> {
    let mut zigzag = 0_u64;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = input.split_off_first()?;
        zigzag |= u64::from(byte & 0x7f) << shift;
        if byte & 0x80 == 0 {
            return usize::try_from(zigzag >> 1).ok().filter(|_| zigzag & 1 == 0);
        }
    }
    None
}

fn decompress_block(block: &[u8], codec: Option<CompressionCodec>) -> DecodeResult<Cow<'_, [u8]>> {
    let decompressed = match codec {
        None => return Ok(block.into()),
        Some(CompressionCodec::Deflate) => read_stream(DeflateDecoder::new(block)),
        Some(CompressionCodec::ZStandard) => {
            zstd::Decoder::with_buffer(block).ok().and_then(read_stream)
        }
        Some(CompressionCodec::Snappy) => decompress_snappy(block),
        Some(other) => return Err(DecodeError::Unsupported(format!("Avro codec {other:?}"))),
    };
    decompressed.map(Cow::Owned).ok_or_else(|| report_corruption("a block cannot be decompressed"))
}

fn read_stream(stream: impl Read) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    let length = stream.take(MAX_BLOCK_BYTES as u64).read_to_end(&mut bytes).ok()?;
    (length < MAX_BLOCK_BYTES).then_some(bytes)
}

/// The block ends with a checksum of the decompressed bytes.
fn decompress_snappy(block: &[u8]) -> Option<Vec<u8>> {
    let (compressed, checksum) = block.split_last_chunk()?;
    snap::raw::decompress_len(compressed).ok().filter(|&length| length < MAX_BLOCK_BYTES)?;
    let bytes = snap::raw::Decoder::new().decompress_vec(compressed).ok()?;
    (crc32fast::hash(&bytes) == u32::from_be_bytes(*checksum)).then_some(bytes)
}

fn report_corruption(cause: &str) -> DecodeError {
    DecodeError::Corrupt(cause.to_owned())
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, StringArray};
    use arrow_avro::writer::WriterBuilder;
    use arrow_avro::writer::format::AvroOcfFormat;

    use super::*;

    /// Returns a file of two blocks, each of two records.
    fn write_container(codec: Option<CompressionCodec>) -> Vec<u8> {
        let paths: ArrayRef = Arc::new(StringArray::from(vec!["a", "b"]));
        let batch = RecordBatch::try_from_iter([("path", paths)]).unwrap();
        let builder = WriterBuilder::new((*batch.schema()).clone()).with_compression(codec);
        let mut writer = builder.build::<_, AvroOcfFormat>(Vec::new()).unwrap();
        writer.write_batches(&[&batch, &batch]).unwrap();
        writer.finish().unwrap();
        writer.into_inner()
    }

    #[test]
    fn wrong_record_count_is_an_error_with_every_codec() {
        use CompressionCodec::*;
        for codec in [None, Some(Deflate), Some(Snappy), Some(ZStandard)] {
            let mut bytes = write_container(codec);
            assert_eq!(decode_container(&bytes).unwrap().num_rows(), 4);
            let count_offset = read_header_info(&bytes[..]).unwrap().header_len() as usize;
            for record_count in [0, 1, 3] {
                bytes[count_offset] = record_count << 1;
                assert!(decode_container(&bytes).is_err(), "{codec:?}, {record_count} records");
            }
        }
    }
}
