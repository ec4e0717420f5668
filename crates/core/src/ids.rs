//! Identifiers.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::{Error, ErrorKind};

/// Identifies a query in the whole cluster. Clients see it as 32 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct QueryId(pub u128);

/// Identifies one incarnation of a node. A restarted process has a new ID and holds no output.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

/// Identifies one execution of a batch of tasks, the lease that permits it, and its output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AttemptId {
    /// The driver that granted the lease.
    pub driver: NodeId,
    /// Unique among the leases of `driver`.
    pub sequence: u64,
}

/// A hash of everything that an output depends on, other than which tasks it covers.
///
/// Outputs of one stage may be combined only if their fingerprints are equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Fingerprint(pub u64);

impl fmt::Display for QueryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", self.0)
    }
}

impl fmt::Debug for QueryId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for QueryId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        match u128::from_str_radix(text, 16) {
            Ok(value) if text.len() == 32 && !text.starts_with('+') => Ok(Self(value)),
            _ => Err(Error::new(
                ErrorKind::UnknownQuery,
                format!("query ID {text:?} is not 32 hexadecimal digits"),
            )),
        }
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn query_id_survives_a_round_trip_through_text() {
        let id = QueryId(0xab);
        assert_eq!(id.to_string().parse::<QueryId>().unwrap(), id);
    }

    #[test]
    fn malformed_query_id_is_an_unknown_query() {
        for text in ["", "ab", "../manifests", "+0000000000000000000000000000001"] {
            assert_eq!(text.parse::<QueryId>().unwrap_err().kind, ErrorKind::UnknownQuery);
        }
    }
}
