//! The wire format of rows: an Arrow IPC stream, a postcard trailer and the trailer's offset.
//!
//! The rows come first so that their buffers are aligned and can be decoded in place.

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::{IpcWriteOptions, StreamWriter};
use bytes::Bytes;
use datafusion::common::{DataFusionError, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// The alignment of the widest Arrow value. The default of 64 would double a small message.
const ALIGNMENT_BYTES: usize = 16;

/// Encodes `batches`, which have one schema, and `trailer`.
pub(crate) fn encode_message<'a>(
    batches: impl IntoIterator<Item = &'a RecordBatch>,
    trailer: &impl Serialize,
) -> Result<Bytes> {
    let mut message = Vec::new();
    let mut batches = batches.into_iter().peekable();
    if let Some(first) = batches.peek() {
        let options = IpcWriteOptions::try_new(ALIGNMENT_BYTES, false, MetadataVersion::V5)?;
        let mut writer =
            StreamWriter::try_new_with_options(&mut message, first.schema_ref(), options)?;
        batches.try_for_each(|batch| writer.write(batch))?;
        writer.finish()?;
    }
    let trailer_offset = message.len() as u64;
    let mut message = postcard::to_extend(trailer, message).map_err(create_format_error)?;
    message.extend(trailer_offset.to_le_bytes());
    Ok(message.into())
}

pub(crate) fn decode_message<T: DeserializeOwned>(message: Bytes) -> Result<(Vec<RecordBatch>, T)> {
    let (rows, trailer) = (message.split_last_chunk())
        .and_then(|(body, offset)| body.split_at_checked(u64::from_le_bytes(*offset) as usize))
        .ok_or_else(|| create_format_error("the trailer is missing"))?;
    let trailer = postcard::from_bytes(trailer).map_err(create_format_error)?;
    let mut rows = Buffer::from(message.slice_ref(rows));
    let mut decoder = StreamDecoder::new();
    let mut batches = Vec::new();
    while !rows.is_empty() {
        batches.extend(decoder.decode(&mut rows)?);
    }
    decoder.finish()?;
    Ok((batches, trailer))
}

pub(crate) fn create_format_error(cause: impl std::fmt::Display) -> DataFusionError {
    DataFusionError::Internal(format!("invalid shuffle message: {cause}"))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use arrow::array::{ArrayRef, StringArray};

    use super::*;

    #[test]
    fn fuzz_messages() {
        let names: ArrayRef = Arc::new(StringArray::from(vec![Some("a"), None]));
        let batch = RecordBatch::try_from_iter([("name", names)]).unwrap();
        let valid = encode_message([&batch], &vec![7_u32]).unwrap();
        for input in shoal_fuzz::generate_inputs(&[valid], 5000) {
            if let Ok((batches, _)) = decode_message::<Vec<u32>>(Bytes::copy_from_slice(&input)) {
                let mut columns = batches.iter().flat_map(RecordBatch::columns);
                assert!(columns.all(|column| column.to_data().validate_full().is_ok()));
            }
        }
    }
}
