//! The dialects in which a statement or a view may be written.
//!
//! This module removes the differences in quoting, letter case and default clauses. Those in the
//! meaning of an expression depend on types, and are resolved by the binder.

mod spark;
mod translation;

use std::fmt;

use datafusion::common::DataFusionError;
use shoal_core::{Error, ErrorKind};

/// The quote of a name whose case [`Dialect::translate_tree`] keeps. No text can spell it.
pub(crate) const KEPT_CASE: char = '`';

/// Decides the meaning of the constructs in which the engines differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Dialect {
    /// The default.
    Postgres,
    /// That of Trino 434.
    Trino,
    /// Only for views.
    Spark,
}

impl Dialect {
    pub(crate) fn find_by_name(name: &str) -> Option<Self> {
        match name.to_ascii_lowercase().as_str() {
            "shoal" | "postgresql" | "postgres" => Some(Self::Postgres),
            "trino" => Some(Self::Trino),
            "spark" => Some(Self::Spark),
            _ => None,
        }
    }

    /// Creates the error for a `construct` that has no known equivalent.
    pub(crate) fn create_refusal(self, construct: impl fmt::Display) -> Error {
        if self == Self::Trino {
            let message = format!("{construct} is not supported in Trino's dialect");
            return Error::new(ErrorKind::Unsupported, message);
        }
        let message = format!(
            "it is in the dialect of {self:?}, in which {construct} may have another meaning; \
             add a representation in the dialect \"postgresql\""
        );
        Error::new(ErrorKind::Unsupported, message)
    }

    /// As [`Self::create_refusal`], for the binder.
    pub(crate) fn wrap_refusal(self, construct: impl fmt::Display) -> DataFusionError {
        DataFusionError::External(Box::new(self.create_refusal(construct)))
    }
}
