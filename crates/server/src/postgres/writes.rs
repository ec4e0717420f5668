//! Runs the statements that write, alone or within a transaction.

use datafusion::scalar::ScalarValue;
use pgwire::messages::response::TransactionStatus;
use shoal_core::Result;
use shoal_sql::{Query, StagedPhase, TemporaryObjects, WriteEffect};

use super::connection::Connection;
use super::statements::{Outcome, run_interruptibly};
use super::wire::Failure;
use crate::QueryRequest;

impl Connection {
    pub(super) async fn run_write(
        &mut self,
        query: Query,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome, Failure> {
        let has_effect = self.stage_write(&query, &parameters).await?;
        let request = self.create_request(query.clone(), parameters);
        let row_count = if has_effect { self.execute_write(request).await? } else { 0 };
        let write = query.get_write().expect("the caller has a write");
        Ok(Outcome::Complete(write.format_tag(row_count as i64)))
    }

    /// In a transaction block or a batch, it defers a write to a catalog until their end. Returns whether
    /// [`Self::execute_write`] must follow.
    pub(super) async fn stage_write(
        &mut self,
        query: &Query,
        parameters: &[ScalarValue],
    ) -> Result<bool, Failure> {
        let write = query.get_write().expect("the caller has a write");
        let is_batched = self.is_batched || self.has_open_batch();
        if self.transaction.status == TransactionStatus::Idle && !is_batched
            || self.transaction.get_session().find_temporary_target(write).is_some()
        {
            return Ok(true);
        }
        let request = self.create_request(query.clone(), parameters.to_vec());
        let staging = self.service.get_write_service()?.stage_write(request, is_batched);
        let objects = run_interruptibly(staging, &mut self.wire, &mut self.cancel).await?;
        self.set_temporary_objects(objects)?;
        Ok(self.transaction.get_session().find_temporary_target(write).is_some())
    }

    /// Returns the number of rows that the write of `request` reports.
    pub(super) async fn execute_write(&mut self, request: QueryRequest) -> Result<u64, Failure> {
        let query_id = match request.check_temporary_write()? {
            Some(WriteEffect::Nothing) => return Ok(0),
            Some(WriteEffect::Definition) => None,
            effect => {
                let query_id = self.submit_request(request.clone()).await?;
                let mut result = self.wait_for_result(query_id).await?;
                self.result_query_id = None;
                if effect.is_none() {
                    self.transaction.release_snapshots();
                    self.committed_write_count += 1;
                    return Ok(result.read_written_count().await? as u64);
                }
                Some(query_id)
            }
        };
        let change = self.service.get_write_service()?.change_temporary_objects(request, query_id);
        let (mut objects, row_count) =
            run_interruptibly(change, &mut self.wire, &mut self.cancel).await?;
        objects.set_staged_phase(StagedPhase::Open);
        self.set_temporary_objects(objects)?;
        Ok(row_count)
    }

    /// Commits the transaction's write to a catalog, if it has one. A failure rolls the transaction back.
    pub(super) async fn commit_staged_write(&mut self) -> Result<(), Failure> {
        if self.transaction.get_session().get_staged_write().is_none() {
            return Ok(());
        }
        self.submit_staged_write().await.inspect_err(|_| _ = self.finish_transaction(false))
    }

    async fn submit_staged_write(&mut self) -> Result<(), Failure> {
        // `Sync` and `COMMIT` are accepted while the user's credentials cannot be checked.
        self.users.authorizer.check_revocation().await?;
        self.users.apply_changes(&mut self.transaction);
        let mut session = self.transaction.get_session().clone();
        let mut objects = session.get_temporary_objects()?.clone();
        objects.set_staged_phase(StagedPhase::Committing);
        session.set_temporary_objects(objects);
        // What the transaction has pinned must not keep this statement from being forwarded.
        session.set_pinned_objects(None);
        let query = session.create_commit_query()?;
        self.execute_write(QueryRequest::new(session, query, Vec::new())).await.map(drop)
    }

    /// A transaction's write to a catalog stays.
    pub(super) fn discard_temporary_objects(&mut self) -> Result<()> {
        let mut objects = self.transaction.get_session().get_temporary_objects()?.clone();
        for (name, _) in objects.clone().list_objects() {
            objects.remove_object(name);
        }
        self.set_temporary_objects(objects)
    }

    pub(super) fn set_temporary_objects(&mut self, objects: TemporaryObjects) -> Result<()> {
        self.transaction.charge_temporary_objects(&objects)?;
        self.transaction.change_settings(false, |session| {
            session.set_temporary_objects(objects.clone());
            Ok(())
        })
    }
}
