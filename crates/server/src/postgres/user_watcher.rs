//! Applies reloaded users to an open session.

use std::sync::Arc;

use arc_swap::ArcSwap;
use shoal_core::{Error, ErrorKind, Result};

use super::transaction::Transaction;
use crate::Users;

pub(super) struct UserWatcher {
    current: Arc<ArcSwap<Users>>,
    /// The version that the session reflects, or an older one.
    applied: Arc<Users>,
}

impl UserWatcher {
    /// Call it before the session is created, so that no reload is missed.
    pub(super) fn new(current: Arc<ArcSwap<Users>>) -> Self {
        Self { applied: current.load_full(), current }
    }

    /// Fails once `user` has been removed.
    pub(super) fn check_user(&self, user: &str) -> Result<()> {
        if self.current.load().accepts_user(user) {
            return Ok(());
        }
        Err(Error::new(ErrorKind::InvalidPassword, format!("user {user:?} has been removed")))
    }

    pub(super) fn apply_changes(&mut self, transaction: &mut Transaction) {
        let current = self.current.load_full();
        if !Arc::ptr_eq(&current, &self.applied) {
            transaction.update_sessions(|session| current.update_session(session, &self.applied));
            self.applied = current;
        }
    }
}
