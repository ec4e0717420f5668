//! Drops and renames in the catalogs whose requests have a name, but no condition on the object.
//!
//! A drop first renames the object to a name that only its write uses. No other object can take that
//! name, so the UUID that is read there is that of the object which is then dropped. Any other object
//! gets its name back. Without renames, `unguarded_drops` detects a drop of the wrong object.

use shoal_catalog::{CatalogChange, CommitError, CommitResult, StoredObject};
use shoal_commit::WritePlan;
use shoal_core::{Error, ErrorKind, Result};

use crate::Writer;

fn format_private_name(plan: &WritePlan) -> String {
    format!("shoal_dropped_{:016x}", plan.id)
}

impl Writer {
    /// Sends the first request of a drop. [`Self::finish_guarded_drop`] sends the second.
    pub(crate) async fn send_guarded_drop(
        &self,
        plan: &WritePlan,
        base: &StoredObject,
    ) -> CommitResult {
        let WritePlan { namespace, name, .. } = plan;
        let private_name = format_private_name(plan);
        let rename =
            CatalogChange::Rename { base, namespace, name: &private_name, write_id: plan.id };
        match self.committer.apply_change(namespace, name, rename).await {
            Ok(()) => {
                let message =
                    format!("the object has the name {private_name:?}, and is not yet dropped");
                Err(CommitError::Uncertain(Error::new(ErrorKind::Unavailable, message)))
            }
            Err(CommitError::NotSent(error)) if is_permanent(&error) => {
                self.drop_by_name(plan, base).await
            }
            // The refused rename may have applied before.
            Err(CommitError::Refused(error)) if is_permanent(&error) => {
                self.drop_by_name(plan, base).await.map_err(|error| match error {
                    CommitError::NotSent(error) => CommitError::Refused(error),
                    error => error,
                })
            }
            result => result,
        }
    }

    /// Drops the object under the private name of `plan` if it has `uuid` and the expected fields, and otherwise renames it back.
    /// So it does after any failed drop if `is_late`. Returns `None` if there is no such object.
    pub(crate) async fn finish_guarded_drop(
        &self,
        plan: &WritePlan,
        uuid: &str,
        is_late: bool,
    ) -> Result<Option<Result<()>>> {
        let WritePlan { namespace, name, .. } = plan;
        let private_name = format_private_name(plan);
        let Some(base) = self.committer.load_object(namespace, &private_name).await? else {
            return Ok(None);
        };
        let cause = if base.get_uuid() == uuid && plan.has_expected_fields(&base.metadata) {
            let change = CatalogChange::Drop { base: &base, may_purge: true };
            let reply = self.committer.apply_change(namespace, &private_name, change).await;
            match reply.map_err(CommitError::into_error) {
                Ok(()) => return Ok(Some(Ok(()))),
                // A pending request has the private name, so it cannot drop an object that has left that.
                Err(error) if is_late || is_permanent(&error) => error,
                Err(error) => return Err(error),
            }
        } else {
            report_replacement(plan)
        };
        let rename = CatalogChange::Rename { base: &base, namespace, name, write_id: plan.id };
        match self.committer.apply_change(namespace, &private_name, rename).await {
            Ok(()) => Ok(Some(Err(cause))),
            Err(error) => {
                let message = format!(
                    "{cause}. The object that had the name may now be {private_name:?}: {}",
                    error.into_error()
                );
                Err(Error::new(ErrorKind::Unavailable, message))
            }
        }
    }

    /// Renames `base`, and checks that the catalog has not renamed another object instead.
    pub(crate) async fn send_rename(
        &self,
        plan: &WritePlan,
        base: &StoredObject,
        (namespace, name): (&str, &str),
    ) -> CommitResult {
        let rename = CatalogChange::Rename { base, namespace, name, write_id: plan.id };
        self.committer.apply_change(&plan.namespace, &plan.name, rename).await?;
        if self.committer.drops_unconditionally(namespace)
            && let Some(renamed) =
                self.committer.load_object(namespace, name).await.map_err(CommitError::Uncertain)?
            && renamed.get_uuid() != base.get_uuid()
        {
            return Err(report_wrong_object(plan, "renamed", "that one"));
        }
        Ok(())
    }
}

fn is_permanent(error: &Error) -> bool {
    !error.kind.is_transient() && error.kind != ErrorKind::WriteConflict
}

pub(crate) fn report_replacement(plan: &WritePlan) -> Error {
    let message =
        format!("{} was dropped, replaced or altered during the statement", plan.format_name());
    Error::new(ErrorKind::WriteConflict, message)
}

/// `object` describes the one that has taken the name.
pub(crate) fn report_wrong_object(plan: &WritePlan, action: &str, object: &str) -> CommitError {
    let message = format!(
        "another object took the name {} during {}, and the catalog may have {action} {object}, so check both. No file was deleted",
        plan.format_name(),
        plan.command
    );
    CommitError::Uncertain(Error::new(ErrorKind::UnknownOutcome, message))
}
