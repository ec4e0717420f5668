//! The objects of a client's session. They belong to no query, and expire with the period of their ID.

use std::pin::pin;

use bytes::Bytes;
use futures::TryStreamExt;
use futures::future::try_join;
use shoal_core::{QueryId, Result};

use crate::codec::{decode_record, encode_record};
use crate::{Ledger, Period, ResultFile, keys};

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

    fn format_prefix(self) -> String {
        format!("{}.session-", keys::format_file_stem(self.session_id))
    }

    /// Returns the key of the last state.
    fn format_key(self) -> String {
        format!("{}{}", self.format_prefix(), self.state_count)
    }
}

impl Ledger {
    /// Stores the `state` of a session of `user`. Returns `false` if `version` has another.
    pub async fn create_session_state(
        &self,
        version: SessionVersion,
        user: &str,
        state: &[u8],
    ) -> Result<bool> {
        Ok(self.store.create(&version.format_key(), encode_record(&user, state)).await?.is_none())
    }

    /// Returns whether the session is in the first half of its retention, so that none of its
    /// states or files is close to expiry.
    pub fn is_recent_session(&self, session_id: QueryId) -> bool {
        Period::from_id(session_id)
            .is_some_and(|it| self.get_store_time() < it.get_start() + it.get_retention() / 2)
    }

    /// Returns the latest version, which is `known` or a later one, and its state if it has one.
    /// Returns `None` if the session has expired, or is not that of `user`.
    pub async fn read_session_state(
        &self,
        known: SessionVersion,
        user: &str,
    ) -> Result<Option<(SessionVersion, Option<Bytes>)>> {
        let mut version = match self.is_recent_session(known.session_id) {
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
            return Ok((version.state_count == 0).then_some((version, None)));
        };
        let (owner, state): (String, _) = decode_record(&version.format_key(), &record)?;
        Ok((owner == user).then_some((version, Some(state))))
    }

    /// Lists the states, because those between `known` and the last may have expired.
    async fn find_last_session_version(&self, known: SessionVersion) -> Result<SessionVersion> {
        let (prefix, mut state_count) = (known.format_prefix(), known.state_count);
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
