//! The objects of a Flight SQL session. They belong to no query, and expire with the session's lease.
//!
//! A client may know only its first token, which does not show whether the session has had a state. So the
//! first change also writes a *session marker*, which outlasts the states.

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join;
use shoal_core::{Error, ErrorKind, QueryId, Result};

use crate::codec::{decode_record, encode_record};
use crate::{Ledger, ListEntry, Period, ResultFile, keys};

/// A session without a state counts as expired at this age, because its marker is deleted later.
const MAX_EMPTY_SESSION_AGE: Duration = Duration::from_hours(365 * 24);
/// Covers the differences between clocks.
const MARKER_DELETION_DELAY: Duration = Duration::from_hours(24);

/// A session, and how many of its states a client knows of.
#[derive(Clone, Copy, Debug)]
pub struct SessionVersion {
    /// An ID that no query has. It has a [`Period`].
    pub session_id: QueryId,
    /// It is 0 until the session's first change, before which nothing is stored.
    pub state_count: u32,
}

impl SessionVersion {
    /// Returns the version that replaces this one.
    pub fn create_next(self) -> Self {
        Self { state_count: self.state_count.wrapping_add(1), ..self }
    }

    /// Returns the key of the last state.
    fn format_key(self) -> String {
        format!("{}{}", keys::format_session_prefix(self.session_id), self.state_count)
    }
}

impl Ledger {
    /// Stores the `state` of a session of `user`, whose tables have the files of `owner_ids`. Returns
    /// `false` if `version` has another. No other call may pass an equal `state`. Only after
    /// [`ErrorKind::UnknownOutcome`] may a failed call have stored it.
    pub async fn create_session_state(
        &self,
        version: SessionVersion,
        user: &str,
        (state, owner_ids): (&[u8], BTreeSet<QueryId>),
    ) -> Result<bool> {
        let write_marker = async {
            let key = keys::format_session_marker(version.session_id);
            if version.state_count == 1 { self.store.put(&key, Bytes::new()).await } else { Ok(()) }
        };
        // The previous state stays the latest if this one is not created.
        let previous =
            SessionVersion { state_count: version.state_count.saturating_sub(1), ..version };
        let record = encode_record(&user, state);
        let _allowance = self.charge_file_budget(record.len() as u64).await?;
        try_join(write_marker, self.renew_session(previous, owner_ids)).await?;
        let other = self.store.create(&version.format_key(), record).await.map_err(|error| {
            let message = format!(
                "it is unknown whether the session's temporary objects have changed, so check before you repeat the statement: {error}"
            );
            Error::new(ErrorKind::UnknownOutcome, message)
        })?;
        Ok(other.is_none())
    }

    /// Keeps the states from `version` on, and the files of `owner_ids`, for their retention from now.
    pub async fn renew_session(
        &self,
        version: SessionVersion,
        owner_ids: BTreeSet<QueryId>,
    ) -> Result<()> {
        let leases = owner_ids.into_iter().map(|it| (it, 0));
        self.renew_leases(leases.chain([(version.session_id, version.state_count)]).collect()).await
    }

    /// Returns the latest version, which is `known` or a later one, and its state if it has one.
    /// Returns `None` if the session has expired, or is not that of `user`.
    pub async fn read_session_state(
        &self,
        known: SessionVersion,
        user: &str,
    ) -> Result<Option<(SessionVersion, Option<Bytes>)>> {
        let is_recent = self.is_recent_id(known.session_id);
        let mut version = match is_recent {
            true => known,
            false => self.find_last_session_version(known).await?,
        };
        let read_record = async |version: SessionVersion| match version.state_count {
            0 => Ok(None),
            _ => self.store.get(&version.format_key(), 0).await,
        };
        let (mut record, mut next_record) =
            try_join(read_record(version), read_record(version.create_next())).await?;
        while next_record.is_some() {
            (version, record) = (version.create_next(), next_record);
            next_record = read_record(version.create_next()).await?;
        }
        let Some(record) = record else {
            let is_empty = version.state_count == 0
                && (is_recent || !self.may_have_had_state(version.session_id).await?);
            return Ok(is_empty.then_some((version, None)));
        };
        let (owner, state): (String, _) = decode_record(&version.format_key(), &record)?;
        Ok((owner == user).then_some((version, Some(state))))
    }

    /// Returns whether a session that has no state may have lost one.
    async fn may_have_had_state(&self, session_id: QueryId) -> Result<bool> {
        let Some(period) = Period::from_id(session_id) else { return Ok(true) };
        let (key, now) = (keys::format_session_marker(session_id), self.get_latest_time());
        if now >= period.get_start() + MAX_EMPTY_SESSION_AGE {
            return Ok(true);
        }
        // A younger marker belongs to a first change that is still running, or has failed.
        let marked_at = self.store.get_modification_time(&key).await?;
        let min_age = period.get_retention() / 2;
        Ok(marked_at
            .is_some_and(|it| self.get_store_time() >= it + min_age || self.is_in_future(it)))
    }

    pub(crate) async fn collect_session_markers(&self) -> Result<()> {
        let lifetime = MAX_EMPTY_SESSION_AGE + MARKER_DELETION_DELAY;
        let is_garbage = async |marker: ListEntry| {
            let period = keys::parse_query_id(&marker.key).and_then(Period::from_id);
            let now = self.get_store_time().min(self.get_wall_time());
            Ok(period.is_none_or(|it| now >= it.get_start() + lifetime))
        };
        self.collect_by_sampling(keys::SESSIONS, is_garbage).await
    }

    /// Lists the states, because those between `known` and the last may have expired.
    async fn find_last_session_version(&self, known: SessionVersion) -> Result<SessionVersion> {
        let (prefix, mut state_count) =
            (keys::format_session_prefix(known.session_id), known.state_count);
        let (directory, _) = prefix.rsplit_once('/').expect("a file stem has a directory");
        let mut pages = pin!(self.store.list_pages(directory, prefix.clone()));
        while let Some(page) = pages.try_next().await? {
            let counts = page.iter().filter_map(|it| it.key.strip_prefix(&prefix)?.parse().ok());
            state_count = counts.fold(state_count, u32::max);
            if page.last().is_some_and(|it| !it.key.starts_with(&prefix)) {
                break;
            }
        }
        Ok(SessionVersion { state_count, ..known })
    }

    /// Deletes `files`, which no manifest may name.
    pub async fn delete_result_files(&self, files: &[ResultFile]) -> Result<()> {
        self.delete_keys(files.iter().map(|it| it.key.clone()).collect()).await
    }
}
