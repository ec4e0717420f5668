//! Checks that a commit leaves partition specs that other engines can bind.

use serde_json::Value;
use shoal_catalog::{find_item, is_shadowed_partition_field};
use shoal_commit::{Change, FileLayout, WritePlan};
use shoal_core::Result;

use crate::conflicts::report_conflict;
use crate::{Writer, create_unsupported_error, list_items};

impl Writer {
    /// Fails unless the table with `metadata` will have the spec of `layout` when `plan` commits.
    pub(crate) fn check_planned_spec(
        &self,
        plan: &WritePlan,
        layout: &FileLayout,
        metadata: &Value,
    ) -> Result<()> {
        if matches!(&plan.change, Change::UpdateTable { updates, .. } if !updates.is_empty()) {
            // A replacement expects all of the table's specs to be unchanged.
            return Ok(());
        }
        let spec_id = &layout.spec["spec-id"];
        let list_transforms = |spec: &Value| {
            let fields = list_items(&spec["fields"]).iter();
            Vec::from_iter(
                fields.map(|it| ["field-id", "source-id", "transform"].map(|key| it[key].clone())),
            )
        };
        let current = find_item(&metadata["partition-specs"], "spec-id", spec_id);
        // A REST request can require only the default spec to exist.
        let is_protected = *spec_id == metadata["default-spec-id"]
            || self.committer.replaces_metadata_file(&plan.namespace);
        match is_protected && current.map(list_transforms) == Some(list_transforms(&layout.spec)) {
            true => Ok(()),
            false => Err(report_conflict(plan, "another commit has replaced its partition spec")),
        }
    }

    /// Fails if a column of the new `schema` shadows an earlier partition field, which the catalog of
    /// `namespace` cannot rename.
    pub(crate) fn check_earlier_specs(
        &self,
        namespace: &str,
        metadata: &Value,
        schema: &Value,
    ) -> Result<()> {
        match list_partition_fields(metadata).find(|it| is_shadowed_partition_field(it, schema)) {
            Some(field) if !self.committer.replaces_metadata_file(namespace) => {
                Err(create_unsupported_error(format!(
                    "the column {}, which has the name of an earlier partition field, to a REST catalog",
                    field["name"]
                )))
            }
            _ => Ok(()),
        }
    }
}

/// Returns the fields of all specs of the table with `metadata`.
pub(crate) fn list_partition_fields(metadata: &Value) -> impl Iterator<Item = &Value> {
    list_items(&metadata["partition-specs"]).iter().flat_map(|it| list_items(&it["fields"]))
}

/// Returns the first of `current` and the table's schemas, newest first, that has all sources of `spec`.
pub(crate) fn find_spec_schema<'a>(
    metadata: &'a Value,
    current: &'a Value,
    spec: &Value,
) -> &'a Value {
    let has_sources = |schema: &&Value| {
        let mut fields = list_items(&spec["fields"]).iter();
        fields.all(|it| find_item(&schema["fields"], "id", &it["source-id"]).is_some())
    };
    let earlier = list_items(&metadata["schemas"]).iter().rev();
    [current].into_iter().chain(earlier).find(has_sources).unwrap_or(current)
}
