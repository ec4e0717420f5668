//! Applies reloaded users to an open session.

use std::sync::Arc;
use std::time::SystemTime;

use arc_swap::ArcSwap;
use shoal_core::{Error, ErrorKind, Result};

use super::transaction::Transaction;
use crate::Users;

pub(super) struct UserWatcher {
    current: Arc<ArcSwap<Users>>,
    /// The version that the session reflects, or an older one.
    applied: Arc<Users>,
    /// The account that logged in, from the session's first message.
    account_id: Option<u64>,
    /// When the session's token expires.
    pub(super) expires_at: Option<SystemTime>,
}

impl UserWatcher {
    /// Call it before the session is created, so that no reload is missed.
    pub(super) fn new(current: Arc<ArcSwap<Users>>) -> Self {
        Self { applied: current.load_full(), current, account_id: None, expires_at: None }
    }

    /// Fails once `user` has been removed, even if a new user has that name, or its token has expired.
    pub(super) fn check_user(&mut self, user: &str) -> Result<()> {
        if self.expires_at.is_some_and(|time| time <= SystemTime::now()) {
            return Err(Error::new(ErrorKind::InvalidPassword, "the session's token has expired"));
        }
        let current = self.current.load();
        let id = current.get_account_id(user);
        // A user who was added during the login is not in `applied`.
        self.account_id = self.account_id.or_else(|| self.applied.get_account_id(user)).or(id);
        if current.is_empty() || id.is_some() && id == self.account_id {
            return Ok(());
        }
        Err(Error::new(ErrorKind::InvalidPassword, format!("user {user:?} has been removed")))
    }

    pub(super) fn apply_changes(&mut self, transaction: &mut Transaction) {
        let current = self.current.load_full();
        let id = current.get_account_id(transaction.get_session().get_user());
        let is_replaced = id.is_some() && id != self.account_id;
        if !is_replaced && !Arc::ptr_eq(&current, &self.applied) {
            transaction.update_sessions(|session| current.update_session(session, &self.applied));
            self.applied = current;
        }
    }
}
