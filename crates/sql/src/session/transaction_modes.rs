//! The isolation level and the access mode of a transaction, and the writes that its state allows.

use shoal_core::{Error, ErrorKind, Result};

use crate::{STAGED_TABLE, Session, Write, WriteAction};

/// The settings that last for one transaction. Each falls back to the one with the prefix `default_`.
pub(super) const MODE_SETTINGS: [&str; 2] = ["transaction_isolation", "transaction_read_only"];
pub(super) const DEFAULT_MODE_SETTINGS: [&str; 2] =
    ["default_transaction_isolation", "default_transaction_read_only"];

/// The modes of `BEGIN` or `SET TRANSACTION`. One that is `None` keeps its value.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TransactionModes {
    /// A value of `transaction_isolation`.
    pub isolation_level: Option<String>,
    /// `READ ONLY` or `READ WRITE`.
    pub is_read_only: Option<bool>,
}

impl Session {
    /// Returns whether `transaction_isolation` is `repeatable read`.
    pub fn is_repeatable_read(&self) -> bool {
        self.get_value("transaction_isolation") == "repeatable read"
    }

    /// Returns whether `transaction_read_only` is on.
    pub fn is_read_only(&self) -> bool {
        self.get_value("transaction_read_only") == "on"
    }

    /// Returns both modes of the current transaction.
    pub fn get_transaction_modes(&self) -> TransactionModes {
        TransactionModes {
            isolation_level: Some(self.get_value("transaction_isolation").to_owned()),
            is_read_only: Some(self.is_read_only()),
        }
    }

    /// Sets the modes of the current transaction, or those of later ones if `is_default`.
    pub fn set_transaction_modes(&mut self, modes: &TransactionModes, is_default: bool) {
        let access_mode = modes.is_read_only.map(|it| if it { "on" } else { "off" }.to_owned());
        let names = if is_default { DEFAULT_MODE_SETTINGS } else { MODE_SETTINGS };
        for (name, value) in names.into_iter().zip([modes.isolation_level.clone(), access_mode]) {
            self.overrides.extend(value.map(|it| (name, it)));
        }
    }

    /// Returns to the default modes, as the end of a transaction does.
    pub fn reset_transaction_modes(&mut self) {
        self.overrides.retain(|name, _| !MODE_SETTINGS.contains(name));
    }

    /// Marks the session as being in a transaction of a protocol that cannot defer a write until `COMMIT`.
    pub fn enter_stateless_transaction(&mut self) {
        self.is_in_stateless_transaction = true;
    }

    /// Fails unless the state of the transaction allows `write`. Every protocol's writes pass it.
    ///
    /// As in PostgreSQL, a read-only transaction may change the rows of a temporary table and analyze
    /// it, but not create, truncate, rename or drop it.
    pub fn check_write_access(&self, write: &Write) -> Result<()> {
        let is_exempt = match write.action {
            // It passed this check when it was staged.
            _ if self.is_committing_staged_write() => true,
            WriteAction::Tune { command: "ANALYZE" } => self.find_temporary_target(write).is_some(),
            WriteAction::Insert | WriteAction::ChangeRows { .. } => {
                self.find_temporary_target(write).is_some_and(|it| it != STAGED_TABLE)
            }
            _ => false,
        };
        let (kind, cause) = if self.is_read_only() && !is_exempt {
            (ErrorKind::ReadOnly, "in a read-only transaction")
        } else if self.is_in_stateless_transaction {
            let cause = "in a transaction of Trino's protocol, which could not roll it back: use autocommit";
            (ErrorKind::ActiveTransaction, cause)
        } else {
            return Ok(());
        };
        Err(Error::new(kind, format!("cannot execute {} {cause}", write.get_command())))
    }
}
