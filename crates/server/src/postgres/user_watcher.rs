//! Applies reloaded users to an open session.

use std::sync::{Arc, Weak};

use arc_swap::ArcSwap;
use shoal_core::{RequiredGrants, Result};
use shoal_sql::Session;

use super::transaction::Transaction;
use crate::Users;
use crate::logins::{Authorizer, Login, RowGuard};
use crate::reload_gate::load_current_users;
use crate::users::report_removed_user;

pub(super) struct UserWatcher {
    pub(super) authorizer: Authorizer,
    current: Arc<ArcSwap<Users>>,
    /// The version that the session reflects, or an older one.
    applied: Arc<Users>,
    /// The account that logged in.
    account_id: Option<u64>,
}

impl UserWatcher {
    /// `applied` is the version that accepted `login`.
    pub(super) fn new(current: &Arc<ArcSwap<Users>>, applied: Arc<Users>, login: Login) -> Self {
        let account_id = applied.get_account_id(&login.user);
        let authorizer = Authorizer::new(current, login);
        Self { authorizer, current: Arc::clone(current), applied, account_id }
    }

    /// Like [`Authorizer::check_request`], but it also fails if a new user has the same credentials.
    pub(super) async fn check_request(&self) -> Result<()> {
        let user = &self.authorizer.get_login().user;
        if load_current_users(&self.current).await.get_account_id(user) != self.account_id {
            return Err(report_removed_user(user));
        }
        self.authorizer.check_request().await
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

    /// Rows without `required_grants`, such as a listing or a plan, need all the rights that `session` has.
    pub(super) fn create_guard(
        &self,
        required_grants: Option<Arc<RequiredGrants>>,
        session: &Session,
    ) -> RowGuard {
        let Some(required) = required_grants else {
            let required =
                session.get_grants().to_required().with_policies_of(session.get_grants());
            return self.authorizer.create_guard(required.into(), Arc::downgrade(&self.applied));
        };
        self.authorizer.create_guard(required, Weak::new())
    }
}
