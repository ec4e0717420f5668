//! Drops and renames in the catalogs whose requests have a name, but no condition on the object.
//!
//! A drop first renames the object to a name that only its write uses. No other object can take that
//! name, so the UUID that is read there is that of the object which is then dropped. Any other object
//! gets its name back. Without renames, a drop of the wrong object can only be detected.

use std::collections::BTreeSet;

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
        let rename = CatalogChange::Rename { base, namespace, name: &private_name };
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

    /// Drops the object under the private name of `plan` if it has `uuid`, and otherwise renames it back.
    /// Returns `None` if there is no such object.
    pub(crate) async fn finish_guarded_drop(
        &self,
        plan: &WritePlan,
        uuid: &str,
    ) -> Result<Option<Result<()>>> {
        let WritePlan { namespace, name, .. } = plan;
        let private_name = format_private_name(plan);
        let Some(base) = &self.committer.load_object(namespace, &private_name).await? else {
            return Ok(None);
        };
        let cause = if base.get_uuid() == uuid {
            match self
                .committer
                .apply_change(namespace, &private_name, CatalogChange::Drop { base })
                .await
            {
                Ok(()) => return Ok(Some(Ok(()))),
                Err(CommitError::NotSent(error) | CommitError::Refused(error))
                    if is_permanent(&error) =>
                {
                    error
                }
                Err(error) => return Err(error.into_error()),
            }
        } else {
            report_replacement(plan)
        };
        let rename = CatalogChange::Rename { base, namespace, name };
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

    /// Afterwards, `base` under a new name of its namespace shows that another object was dropped.
    async fn drop_by_name(&self, plan: &WritePlan, base: &StoredObject) -> CommitResult {
        let WritePlan { namespace, name, .. } = plan;
        // A user may be allowed to drop, and not to list.
        let old_names = self.catalog.list_names(namespace).await.map(BTreeSet::from_iter);
        let current = self.committer.load_object(namespace, name).await?;
        if current.is_none_or(|it| it.get_uuid() != base.get_uuid()) {
            return Err(report_replacement(plan).into());
        }
        self.committer.apply_change(namespace, name, CatalogChange::Drop { base }).await?;
        let Ok(old_names) = old_names else { return Ok(()) };
        let names = self.catalog.list_names(namespace).await.map_err(CommitError::Uncertain)?;
        let new_names = names.into_iter().filter(|it| !old_names.contains(it));
        let new_names = new_names.map(|it| (namespace.clone(), it)).collect();
        match self
            .search_names(new_names, base.get_uuid(), "")
            .await
            .map_err(CommitError::Uncertain)?
        {
            Some(_) => Err(report_wrong_object(plan, "dropped")),
            None => Ok(()),
        }
    }

    /// Renames `base`, and checks that the catalog has not renamed another object instead.
    pub(crate) async fn send_rename(
        &self,
        plan: &WritePlan,
        base: &StoredObject,
        (namespace, name): (&str, &str),
    ) -> CommitResult {
        let rename = CatalogChange::Rename { base, namespace, name };
        self.committer.apply_change(&plan.namespace, &plan.name, rename).await?;
        if self.committer.drops_unconditionally(namespace)
            && let Some(renamed) =
                self.committer.load_object(namespace, name).await.map_err(CommitError::Uncertain)?
            && renamed.get_uuid() != base.get_uuid()
        {
            return Err(report_wrong_object(plan, "renamed"));
        }
        Ok(())
    }
}

fn is_permanent(error: &Error) -> bool {
    !error.kind.is_transient() && error.kind != ErrorKind::WriteConflict
}

fn report_replacement(plan: &WritePlan) -> Error {
    let message =
        format!("{} was dropped, replaced or altered during the statement", plan.format_name());
    Error::new(ErrorKind::WriteConflict, message)
}

fn report_wrong_object(plan: &WritePlan, action: &str) -> CommitError {
    let message = format!(
        "another object took the name {} during {}, and the catalog may have {action} that one, so check both. No file was deleted",
        plan.format_name(),
        plan.command
    );
    CommitError::Uncertain(Error::new(ErrorKind::UnknownOutcome, message))
}
