//! The encoding of a record: one line of JSON, then a binary body.

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, Result};
use xxhash_rust::xxh3::xxh3_64;

const FORMAT_VERSION: u32 = 3;
/// The `format_version` of formats 1 and 2.
pub(crate) const LEGACY_VERSION: u32 = 1;

pub(crate) const WRITES_FEATURE: &str = "writes";
/// The first step of a write has staged files or a conflict check, which its commit must not omit.
pub const EXTENDED_PLAN_FEATURE: &str = "extended_write_plan";
/// The record names a table outside the default catalog, which the grant `*` does not cover.
pub(crate) const CATALOGS_FEATURE: &str = "catalogs";

/// Bodies are written on a query's critical path, so speed matters more than size.
const COMPRESSION_LEVEL: i32 = -1;

#[derive(Serialize, Deserialize)]
struct Envelope<T> {
    format_version: u32,
    /// The features that a reader must implement. It ignores any other field that it does not know.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    requires: Vec<String>,
    body_checksum: String,
    record: T,
}

pub(crate) fn compute_checksum(bytes: &[u8]) -> String {
    format!("{:016x}", xxh3_64(bytes))
}

pub(crate) fn encode_record(record: &impl Serialize, body: &[u8]) -> Bytes {
    encode_with_version(FORMAT_VERSION, record, body)
}

pub(crate) fn encode_with_version(
    format_version: u32,
    record: &impl Serialize,
    body: &[u8],
) -> Bytes {
    encode_envelope(format_version, Vec::new(), record, body)
}

pub(crate) fn encode_requiring(
    features: Vec<String>,
    record: &impl Serialize,
    body: &[u8],
) -> Bytes {
    encode_envelope(FORMAT_VERSION, features, record, body)
}

fn encode_envelope(
    format_version: u32,
    requires: Vec<String>,
    record: &impl Serialize,
    body: &[u8],
) -> Bytes {
    let body_checksum = compute_checksum(body);
    let envelope = Envelope { format_version, requires, body_checksum, record };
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
    let Envelope { format_version, requires, .. } = &envelope;
    if ![LEGACY_VERSION, FORMAT_VERSION].contains(format_version)
        || requires.iter().any(|it| {
            ![WRITES_FEATURE, CATALOGS_FEATURE, EXTENDED_PLAN_FEATURE].contains(&it.as_str())
        })
    {
        let message = format!(
            "ledger record {key} needs a later build: it has format {format_version} and requires {requires:?}"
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
    fn unknown_field_is_ignored_unless_it_is_required() {
        for (fields, expected) in [
            (r#""format_version":3,"hint":1"#, None),
            (r#""format_version":3,"requires":["policies"]"#, Some(ErrorKind::Unsupported)),
            (r#""format_version":4"#, Some(ErrorKind::Unsupported)),
        ] {
            let record = String::from_utf8(encode_record(&7, &[]).into()).unwrap();
            let record = record.replace(r#""format_version":3"#, fields).into();
            assert_eq!(decode_record::<u8>("key", &record).err().map(|it| it.kind), expected);
        }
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
