//! Decides which queries are identical.

use sha2::{Digest, Sha256};
use shoal_core::{QueryLimits, TestSwitch};
use shoal_server::QueryRequest;

use crate::forwarding::queries::{encode_parameters, encode_value};

/// Returns `None` if `request` must run by itself. `plan_digest` is that of
/// [`shoal_sql::SqlPlanner::plan_or_reuse`], and `limits` are those of the request's user.
///
/// The hash is cryptographic, so that no user can choose a query that has the key of another.
pub(crate) fn derive_sharing_key(
    QueryRequest { session, query, parameters, .. }: &QueryRequest,
    plan_digest: u128,
    QueryLimits { run_time, memory_bytes, spill_bytes, result_bytes, scan_bytes }: QueryLimits,
) -> Option<u128> {
    let sql = query.get_text();
    let is_profiled = sql.get(..7).is_some_and(|word| word.eq_ignore_ascii_case("explain"));
    let switches = [TestSwitch::NoQuerySharing, TestSwitch::NoCaches];
    if is_profiled
        || !session.is_fragment_cache_enabled()
        || switches.into_iter().any(TestSwitch::is_enabled)
    {
        return None;
    }
    let mut settings = session.get_settings();
    for name in ["application_name", "transaction_isolation", "transaction_read_only"] {
        settings.remove(name);
    }
    let parameters =
        if parameters.is_empty() { Vec::new() } else { encode_parameters(parameters).ok()? };
    let limits = (run_time, memory_bytes, spill_bytes, result_bytes, scan_bytes);
    let digest = Sha256::digest(encode_value(&(plan_digest, sql, parameters, settings, limits)));
    digest.first_chunk().copied().map(u128::from_be_bytes)
}
