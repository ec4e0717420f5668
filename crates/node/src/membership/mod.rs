//! Finds the other nodes of this ledger.

pub(crate) mod labels;
pub(crate) mod other_versions;
pub(crate) mod registration;
pub(crate) mod seeds;
