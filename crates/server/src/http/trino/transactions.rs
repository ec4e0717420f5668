//! Transactions, which only read. No node keeps their state, so the ID that the client repeats has the
//! access mode, and each statement pins its own snapshots.

use axum::http::HeaderMap;
use shoal_core::{Error, ErrorKind, Result};
use shoal_sql::{Session, TransactionModes, Write};

use crate::http::access::get_header;

const READ_ONLY_SUFFIX: &str = "-read-only";

pub(super) fn find_transaction_id(headers: &HeaderMap) -> Option<String> {
    get_header(headers, "x-trino-transaction-id")
        .filter(|id| !id.is_empty() && !id.eq_ignore_ascii_case("none"))
}

/// Runs `START TRANSACTION`.
pub(super) fn create_transaction_id(
    session: &Session,
    headers: &HeaderMap,
    modes: &TransactionModes,
) -> Result<String> {
    if find_transaction_id(headers).is_some() {
        return Err(Error::new(ErrorKind::Unsupported, "nested transactions are not supported"));
    }
    let mut session = session.clone();
    session.set_transaction_modes(modes, false);
    if session.is_repeatable_read() {
        let message = "REPEATABLE READ is not supported through Trino's protocol";
        return Err(Error::new(ErrorKind::Unsupported, message));
    }
    let suffix = if session.is_read_only() { READ_ONLY_SUFFIX } else { "" };
    Ok(format!("{}{suffix}", uuid::Uuid::new_v4()))
}

/// Fails if the statement has a `write` and the client is in a transaction.
pub(super) fn check_transaction(
    session: &Session,
    headers: &HeaderMap,
    write: Option<&Write>,
) -> Result<()> {
    let (Some(id), Some(write)) = (find_transaction_id(headers), write) else { return Ok(()) };
    let (mut session, is_read_only) = (session.clone(), Some(id.ends_with(READ_ONLY_SUFFIX)));
    session.set_transaction_modes(&TransactionModes { is_read_only, isolation_level: None }, false);
    session.enter_stateless_transaction();
    session.check_write_access(write)
}
