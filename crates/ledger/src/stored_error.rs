//! The encoding of a manifest's error.
//!
//! A node of format 1 reports a `kind` that it does not know as an internal error. So `kind` holds
//! the closest SQLSTATE that it knows, and `exact_kind` any other.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use shoal_core::{Error, ErrorKind};

/// The SQLSTATEs of the classes 22 and 42 that format 1 has. No accepted query fails with a later
/// one of another class.
const FORMAT_1_SQLSTATES: [&str; 15] = [
    "22000", "22003", "22012", "22023", "22P02", "22P03", "42000", "42501", "42601", "42703",
    "42704", "42883", "42P01", "42P03", "42P05",
];

#[derive(Serialize, Deserialize)]
struct StoredError {
    kind: ErrorKind,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    exact_kind: Option<ErrorKind>,
    message: String,
}

fn convert_to_format_1(kind: ErrorKind) -> ErrorKind {
    match kind.get_sqlstate() {
        sqlstate if FORMAT_1_SQLSTATES.contains(&sqlstate) => kind,
        "22007" | "22008" => ErrorKind::InvalidText,
        sqlstate if sqlstate.starts_with("22") => ErrorKind::InvalidData,
        sqlstate if sqlstate.starts_with("42") => ErrorKind::InvalidQuery,
        _ => kind,
    }
}

pub(crate) fn serialize<S: Serializer>(error: &Error, serializer: S) -> Result<S::Ok, S::Error> {
    let kind = convert_to_format_1(error.kind);
    let exact_kind = (kind != error.kind).then_some(error.kind);
    StoredError { kind, exact_kind, message: error.message.clone() }.serialize(serializer)
}

pub(crate) fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Error, D::Error> {
    let StoredError { kind, exact_kind, message } = StoredError::deserialize(deserializer)?;
    Ok(Error { kind: exact_kind.unwrap_or(kind), message })
}
