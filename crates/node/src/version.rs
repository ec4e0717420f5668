//! Keeps nodes from running the plans of another build.
//!
//! Nodes of two versions may share a ledger, as during an upgrade. They then form two groups that
//! exchange only cancel requests, and each reads the other's results from the ledger.

use std::sync::LazyLock;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Graphs, checkpoints and peer messages are valid only between nodes of one version.
///
/// It is the package version and a hash of the engine's sources, so nobody has to remember to
/// increase it. A hash of the libraries' versions covers a build that ignored `Cargo.lock`.
pub static ENGINE_VERSION: LazyLock<String> = LazyLock::new(|| {
    let libraries = format!("{} {}", datafusion::DATAFUSION_VERSION, arrow::ARROW_VERSION);
    let library_hash = xxh3_64(libraries.as_bytes()) as u16;
    format!("{}+{}.{library_hash:04x}", env!("CARGO_PKG_VERSION"), env!("SHOAL_SOURCE_HASH"))
});

/// Returns the ID that the peer transport requires of the peers of a node of `engine_version`.
pub(crate) fn derive_peer_cluster_id(engine_version: &str, ledger_cluster_id: u64) -> u64 {
    xxh3_64_with_seed(engine_version.as_bytes(), ledger_cluster_id)
}

/// Returns what ends the registrations of this version in the ledger.
pub(crate) fn format_version_suffix() -> String {
    format!("_{}", ENGINE_VERSION.replace('+', "-"))
}
