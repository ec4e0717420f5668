//! The encoding of a record: one line of JSON, then a binary body.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, Result};
use xxhash_rust::xxh3::xxh3_64;

/// The version of the stored format.
const FORMAT_VERSION: u32 = 1;

/// Bodies are written on a query's critical path, so speed matters more than size.
const COMPRESSION_LEVEL: i32 = -1;

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    format_version: u32,
    body_checksum: String,
    record: T,
}

pub(crate) fn compute_checksum(bytes: &[u8]) -> String {
    format!("{:016x}", xxh3_64(bytes))
}

pub(crate) fn encode_record(record: &impl Serialize, body: &[u8]) -> Bytes {
    let envelope =
        Envelope { format_version: FORMAT_VERSION, body_checksum: compute_checksum(body), record };
    let mut bytes = serde_json::to_vec(&envelope).expect("records have only string keys");
    bytes.push(b'\n');
    bytes.extend_from_slice(body);
    bytes.into()
}

/// Returns the record and the body that are stored at `key`.
pub(crate) fn decode_record<T: DeserializeOwned>(key: &str, bytes: &Bytes) -> Result<(T, Bytes)> {
    let line_end = bytes.iter().position(|&byte| byte == b'\n');
    let line_end = line_end.ok_or_else(|| report_corruption(key, "it has no header line"))?;
    let envelope: Envelope<serde_json::Value> = serde_json::from_slice(&bytes[..line_end])
        .map_err(|error| report_corruption(key, error))?;
    if envelope.format_version != FORMAT_VERSION {
        let message = format!(
            "ledger record {key} has format version {}, but this build reads {FORMAT_VERSION}",
            envelope.format_version
        );
        return Err(Error::new(ErrorKind::Unsupported, message));
    }
    let body = bytes.slice(line_end + 1..);
    if compute_checksum(&body) != envelope.body_checksum {
        return Err(report_corruption(key, "its body does not match body_checksum"));
    }
    let record = T::deserialize(envelope.record).map_err(|error| report_corruption(key, error))?;
    Ok((record, body))
}

/// Encodes a body that only the same engine version reads: a graph or a checkpoint.
pub(crate) fn encode_body(value: &impl Serialize) -> Vec<u8> {
    let encoded = postcard::to_stdvec(value).expect("bodies have only sequences of known length");
    zstd::bulk::compress(&encoded, COMPRESSION_LEVEL).expect("compression in memory succeeds")
}

pub(crate) fn decode_body<T: DeserializeOwned>(key: &str, body: &[u8]) -> Result<T> {
    let encoded = zstd::decode_all(body).map_err(|error| report_corruption(key, error))?;
    postcard::from_bytes(&encoded).map_err(|error| report_corruption(key, error))
}

pub(crate) fn report_corruption(key: &str, cause: impl std::fmt::Display) -> Error {
    Error::new(ErrorKind::Corrupt, format!("ledger object {key} is corrupt: {cause}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn record_with_newlines_survives_a_round_trip() {
        let bytes = encode_record(&"two\nlines", b"\nbody\n");
        let (record, body) = decode_record::<String>("key", &bytes).unwrap();
        assert_eq!((record.as_str(), &body[..]), ("two\nlines", &b"\nbody\n"[..]));
    }

    #[test]
    fn every_truncation_is_detected() {
        let bytes = encode_record(&"record", b"body");
        for length in 0..bytes.len() {
            let error = decode_record::<String>("key", &bytes.slice(..length)).unwrap_err();
            assert_eq!(error.kind, ErrorKind::Corrupt);
        }
    }

    #[test]
    fn later_format_version_is_refused() {
        let bytes = b"{\"format_version\":2,\"body_checksum\":\"\",\"record\":{}}\n";
        let error = decode_record::<String>("key", &Bytes::from_static(bytes)).unwrap_err();
        assert_eq!(error.kind, ErrorKind::Unsupported);
    }

    #[test]
    fn fuzz_records() {
        let body = encode_body(&vec!["stage"; 3]);
        for input in shoal_fuzz::generate_inputs(&[encode_record(&["record"], &body)], 5000) {
            let decoded = decode_record::<Vec<String>>("key", &Bytes::copy_from_slice(&input));
            assert!(decoded.ok().is_none_or(|(_, decoded_body)| decoded_body == body));
        }
        for input in shoal_fuzz::generate_inputs(&[body], 5000) {
            let error = decode_body::<Vec<String>>("key", &input).err();
            assert!(error.is_none_or(|error| error.kind == ErrorKind::Corrupt));
        }
    }
}
