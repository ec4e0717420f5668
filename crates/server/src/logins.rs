//! Keeps a client's login and grants under review for as long as it holds anything open.
//!
//! A session, a cursor, a transfer, an upload and a `nextUri` all outlast the request that authenticated
//! them. Each has an [`Authorizer`], and only that releases the rows of a [`GuardedResult`].

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

use arc_swap::ArcSwap;
use arrow::datatypes::SchemaRef;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use shoal_core::{Error, ErrorKind, RequiredGrants, Result};
use shoal_sql::Session;

use crate::reload_gate::load_current_users;
use crate::{QueryResult, Users};

/// How often a transfer checks its login without a reload.
const TRANSFER_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Applies instead after the LDAP directory has not answered.
const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_secs(60);

/// Identifies the proof of a login at every node, and is no proof itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Credential {
    /// Only the user's name is checked.
    #[default]
    Name,
    /// No users are configured.
    Anonymous,
    /// The fingerprint of a configured password.
    Password(u64),
    /// The fingerprint of a configured token.
    Token(u64),
    /// The version of a password in the LDAP directory.
    DirectoryPassword(u64),
    /// A token of the OpenID Connect provider.
    ProviderToken { expires_at: SystemTime },
}

/// A user whose credentials were valid. It may hold a secret, and so has no `Debug`.
pub(crate) struct Login {
    /// After [`Users::select_user`], it also names an impersonated user.
    pub(crate) user: String,
    pub(crate) credential: Credential,
    /// The name and the password that the LDAP directory accepted.
    pub(crate) directory_account: Option<(String, String)>,
}

impl Login {
    pub(crate) fn new(user: impl Into<String>, credential: Credential) -> Self {
        Self { user: user.into(), credential, directory_account: None }
    }
}

/// Checks one [`Login`] against the current users. Cheap to clone.
#[derive(Clone)]
pub(crate) struct Authorizer {
    users: Arc<ArcSwap<Users>>,
    login: Arc<Login>,
}

impl Authorizer {
    pub(crate) fn new(users: &Arc<ArcSwap<Users>>, login: Login) -> Self {
        Self { users: Arc::clone(users), login: Arc::new(login) }
    }

    pub(crate) fn get_login(&self) -> &Login {
        &self.login
    }

    /// Call it for each request that has no credentials of its own. Only
    /// [`ErrorKind::InvalidPassword`] is final.
    pub(crate) async fn check_request(&self) -> Result<()> {
        if let Credential::ProviderToken { expires_at } = self.login.credential
            && expires_at <= SystemTime::now()
        {
            return Err(Error::new(ErrorKind::InvalidPassword, "the session's token has expired"));
        }
        self.check_revocation().await
    }

    /// Like [`Self::check_request`], within a request. That may outlast the expiry of its token.
    pub(crate) async fn check_revocation(&self) -> Result<()> {
        load_current_users(&self.users).await.check_revocation(&self.login).await
    }

    /// Returns `session` with the current grants. Call it after waiting for the client's input.
    pub(crate) async fn refresh_session(&self, session: &Session) -> Result<Session> {
        self.check_revocation().await?;
        Ok(session.clone().with_grants(self.users.load().get_grants(&self.login.user)))
    }

    /// Returns rows that end with an error once the user may no longer read them.
    pub(crate) fn release_rows(&self, result: GuardedResult) -> QueryResult {
        match result.required_grants {
            Some(required) => self.create_guard(required, Weak::new()).guard_rows(result.rows),
            None => result.rows,
        }
    }

    /// `checked_users` is a version under which the user is known to have `required_grants`.
    pub(crate) fn create_guard(
        &self,
        required_grants: Arc<RequiredGrants>,
        checked_users: Weak<Users>,
    ) -> RowGuard {
        let (authorizer, next_check_at) = (self.clone(), Instant::now());
        RowGuard { authorizer, required_grants, checked_users, next_check_at }
    }
}

/// The saved rows of a query, and the rights without which no further one may be sent.
pub struct GuardedResult {
    rows: QueryResult,
    required_grants: Option<Arc<RequiredGrants>>,
}

impl GuardedResult {
    /// `required_grants` is `None` only for the row count of the reader's own write, which no revocation
    /// withholds.
    pub fn new(rows: QueryResult, required_grants: Option<RequiredGrants>) -> Self {
        Self { rows, required_grants: required_grants.map(Arc::new) }
    }

    pub(crate) fn get_schema(&self) -> SchemaRef {
        self.rows.schema.clone()
    }

    pub(crate) fn get_required_grants(&self) -> Option<Arc<RequiredGrants>> {
        self.required_grants.clone()
    }

    /// Returns the only value of a write's result.
    pub(crate) async fn read_written_count(mut self) -> Result<i64> {
        self.rows.read_written_count().await
    }
}

/// Decides whether a user may receive the next batch of one result.
#[derive(Clone)]
pub(crate) struct RowGuard {
    authorizer: Authorizer,
    required_grants: Arc<RequiredGrants>,
    checked_users: Weak<Users>,
    next_check_at: Instant,
}

impl RowGuard {
    pub(crate) fn guard_rows(self, rows: QueryResult) -> QueryResult {
        if self.authorizer.users.load().is_empty() {
            return rows;
        }
        let batches = stream::try_unfold((self, rows.batches), async |(mut guard, mut batches)| {
            let Some(batch) = batches.try_next().await? else { return Ok(None) };
            guard.check_access().await?;
            Ok(Some((batch, (guard, batches))))
        });
        QueryResult { schema: rows.schema, batches: batches.fuse().boxed() }
    }

    async fn check_access(&mut self) -> Result<()> {
        let (users, login) = (self.authorizer.users.load_full(), &self.authorizer.login);
        let is_reloaded = self.checked_users.as_ptr() != Arc::as_ptr(&users);
        if is_reloaded || Instant::now() >= self.next_check_at {
            let interval = match users.check_revocation(login).await {
                // An outage of the directory revokes nothing, and the transfer's request was authenticated.
                Err(Error { kind: ErrorKind::Unavailable, .. }) => OUTAGE_CHECK_INTERVAL,
                outcome => outcome.map(|()| TRANSFER_CHECK_INTERVAL)?,
            };
            self.next_check_at = Instant::now() + interval;
        }
        if is_reloaded {
            users.get_grants(&login.user).check_required(&self.required_grants)?;
            self.checked_users = Arc::downgrade(&users);
        }
        Ok(())
    }
}
