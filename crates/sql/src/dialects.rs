//! The dialects in which a statement or a view may be written.

/// Decides the meaning of the constructs in which the engines differ.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Dialect {
    Postgres,
    Trino,
    Spark,
}
