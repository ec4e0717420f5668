//! Identifiers.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Error, ErrorKind};

/// Defines an ID that people, and formats for people, see as a fixed number of hexadecimal digits.
macro_rules! define_hexadecimal_id {
    ($(#[$doc:meta])* $name:ident($integer:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub $integer);

        impl $name {
            const DIGIT_COUNT: usize = <$integer>::BITS as usize / 4;

            fn parse_digits(text: &str) -> Option<Self> {
                let is_valid = text.len() == Self::DIGIT_COUNT && !text.starts_with('+');
                <$integer>::from_str_radix(text, 16).ok().filter(|_| is_valid).map(Self)
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(formatter, "{:01$x}", self.0, Self::DIGIT_COUNT)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    self.0.to_le_bytes().serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    Self::parse_digits(&String::deserialize(deserializer)?)
                        .ok_or_else(|| de::Error::custom(concat!("invalid ", stringify!($name))))
                } else {
                    Ok(Self(<$integer>::from_le_bytes(Deserialize::deserialize(deserializer)?)))
                }
            }
        }
    };
}

define_hexadecimal_id! {
    /// Identifies a query in the whole cluster.
    QueryId(u128)
}

define_hexadecimal_id! {
    /// Identifies one incarnation of a node. A restarted process has a new ID and holds no output.
    NodeId(u64)
}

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

impl FromStr for QueryId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        Self::parse_digits(text).ok_or_else(|| {
            let message = format!("query ID {text:?} is not 32 hexadecimal digits");
            Error::new(ErrorKind::UnknownQuery, message)
        })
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
