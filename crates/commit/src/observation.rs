//! For each kind of write: whether the catalog shows that it has applied, or that it no longer can.

use std::collections::BTreeSet;

use serde_json::Value;
use shoal_core::{Error, ErrorKind, Result};

use crate::steps::SentRequest;
use crate::{Change, CommitEnvironment, WritePlan};

/// Marks the version of a view that a write created, or a table whose UUID the catalog chose.
pub const WRITE_ID_KEY: &str = "shoal.write-id";

/// What the catalog shows of a write.
pub(crate) enum Observation<Object> {
    Applied,
    /// It cannot apply to this state, whatever has become of the earlier requests.
    Invalid(Error),
    /// It can apply to this object, or to a free name.
    Possible(Option<Object>),
}

/// What became of a request that would have added a snapshot, which the table does not have.
#[derive(PartialEq, Eq)]
pub(crate) enum RequestState {
    /// It may still apply, but only instead of a new request.
    Open,
    /// Another snapshot has its sequence number.
    Overtaken,
    /// The evidence has expired.
    Unknown,
}

/// Returns the sequence number of the next snapshot of the table with `metadata`. Of all requests with one
/// number, at most one applies.
pub fn find_next_sequence_number(metadata: &Value) -> i64 {
    metadata["last-sequence-number"].as_i64().unwrap_or_default() + 1
}

pub(crate) fn find_request_state<E: CommitEnvironment>(
    table: &E::Object,
    sequence_number: i64,
) -> RequestState {
    if E::list_snapshots(table).iter().any(|it| it.sequence_number == Some(sequence_number)) {
        RequestState::Overtaken
    } else if find_next_sequence_number(E::describe_object(table).1) == sequence_number {
        RequestState::Open
    } else {
        RequestState::Unknown
    }
}

/// Returns whether no snapshot with `sequence_number` or a later one has expired.
pub(crate) fn has_all_snapshots_from<E: CommitEnvironment>(
    table: &E::Object,
    sequence_number: i64,
) -> bool {
    let numbers = E::list_snapshots(table).iter().filter_map(|it| it.sequence_number);
    let numbers = BTreeSet::from_iter(numbers.filter(|it| *it >= sequence_number));
    let next_number = find_next_sequence_number(E::describe_object(table).1);
    (sequence_number..next_number).all(|it| numbers.contains(&it))
}

pub(crate) fn has_snapshot<E: CommitEnvironment>(table: &E::Object, id: u64) -> bool {
    E::list_snapshots(table).iter().any(|it| it.id == id as i64)
}

/// Returns the UUID of the object that `requests` may have changed before it got another name.
fn find_movable_uuid<'a>(plan: &'a WritePlan, requests: &[SentRequest]) -> Option<&'a str> {
    let has_refusal = requests.iter().any(|it| it.refusal.is_some());
    match &plan.change {
        Change::CreateTable { staged, .. }
            if staged["properties"][WRITE_ID_KEY].is_null()
                && requests.iter().any(|it| it.refusal == Some(ErrorKind::WriteConflict)) =>
        {
            staged["table-uuid"].as_str()
        }
        Change::UpdateTable { uuid, .. } | Change::PutView { uuid: Some(uuid), .. }
            if has_refusal =>
        {
            Some(uuid)
        }
        Change::Drop { uuid, .. } if !requests.is_empty() => Some(uuid),
        _ => None,
    }
}

/// Also returns the table that `plan` updates, if it still exists.
pub(crate) async fn observe_catalog<E: CommitEnvironment>(
    environment: &E,
    plan: &WritePlan,
    requests: &[SentRequest],
    has_files: bool,
    can_write: bool,
) -> Result<(Observation<E::Object>, Option<E::Object>)> {
    let WritePlan { namespace, name, .. } = plan;
    let create_error = |kind, text: &str| {
        Observation::Invalid(Error::new(kind, format!("{} {text}", plan.format_name())))
    };
    let report_change = || {
        create_error(
            ErrorKind::WriteConflict,
            "was dropped, replaced or altered during the statement",
        )
    };
    let object = match &plan.change {
        Change::Nothing => return Ok((Observation::Applied, None)),
        Change::CreateNamespace { .. } | Change::DropNamespace => None,
        _ => environment.load_object(namespace, name).await?,
    };
    if let Some(object) = &object {
        environment.check_finality(plan, object, can_write).await?;
    }
    let has_uuid = |uuid: &str| object.as_ref().is_some_and(|it| E::describe_object(it).0 == uuid);
    let renamed = match find_movable_uuid(plan, requests) {
        Some(uuid) if !has_uuid(uuid) => match (&plan.change, &object) {
            // Its outcome is the same whichever table has the name.
            (Change::CreateTable { may_exist: true, .. }, Some(_)) if !has_files => None,
            (Change::CreateTable { staged, .. }, Some(holder)) => {
                environment.find_created_table(namespace, staged, holder).await?
            }
            _ => environment.find_object(namespace, uuid).await?,
        },
        _ => None,
    };
    let (has_sent, mut table) = (!requests.is_empty(), None);
    let has_key = |object: &E::Object| {
        plan.key.as_ref().is_some_and(|it| it.is_committed(E::list_snapshots(object)))
    };
    let write_id = plan.id.to_string();
    let has_write_id =
        |object: &E::Object| E::describe_object(object).1["properties"][WRITE_ID_KEY] == write_id;
    let is_unchanged = |object: &E::Object| plan.has_expected_fields(E::describe_object(object).1);
    let observation = match &plan.change {
        Change::CreateTable { .. } if object.as_ref().is_some_and(has_write_id) => {
            Observation::Applied
        }
        Change::CreateTable { staged, .. }
            if renamed.is_some() || has_uuid(staged["table-uuid"].as_str().unwrap_or_default()) =>
        {
            Observation::Applied
        }
        Change::UpdateTable { uuid, .. } => {
            table = object.clone().filter(|_| has_uuid(uuid)).or(renamed);
            let has_applied = |it: &E::Object| {
                let has_child =
                    E::list_snapshots(it).iter().any(|it| it.parent_id == Some(plan.id as i64));
                has_snapshot::<E>(it, plan.id) || has_child || has_key(it)
            };
            match &table {
                Some(table) if has_applied(table) => Observation::Applied,
                Some(table) if has_uuid(uuid) && is_unchanged(table) => {
                    Observation::Possible(object)
                }
                _ => report_change(),
            }
        }
        Change::PutView { uuid, .. } => {
            let versions = object
                .iter()
                .chain(&renamed)
                .flat_map(|it| E::describe_object(it).1["versions"].as_array());
            if versions.flatten().any(|it| it["summary"][WRITE_ID_KEY] == write_id) {
                Observation::Applied
            } else if object.as_ref().map(|it| E::describe_object(it).0) == uuid.as_deref() {
                Observation::Possible(object)
            } else {
                report_change()
            }
        }
        Change::Drop { uuid, .. } | Change::Rename { uuid, .. } if has_uuid(uuid) => {
            match &plan.change {
                Change::Rename { namespace, name, .. }
                    if environment.load_object(namespace, name).await?.is_some() =>
                {
                    create_error(
                        ErrorKind::DuplicateTable,
                        &format!("cannot become \"{namespace}.{name}\", which already exists"),
                    )
                }
                _ if object.as_ref().is_some_and(is_unchanged) => Observation::Possible(object),
                _ => report_change(),
            }
        }
        Change::Drop { .. } if has_sent && renamed.is_none() => Observation::Applied,
        Change::Rename { uuid, namespace, name } if has_sent => {
            match environment.load_object(namespace, name).await? {
                Some(renamed) if E::describe_object(&renamed).0 == uuid => Observation::Applied,
                _ => report_change(),
            }
        }
        Change::Drop { .. } | Change::Rename { .. } => report_change(),
        Change::CreateNamespace { may_exist } => {
            match environment.has_namespace(namespace).await? {
                true if has_sent || *may_exist => Observation::Applied,
                true => Observation::Invalid(Error::new(
                    ErrorKind::DuplicateSchema,
                    format!("schema \"{namespace}\" already exists"),
                )),
                false => Observation::Possible(None),
            }
        }
        Change::DropNamespace if !environment.has_namespace(namespace).await? => {
            Observation::Applied
        }
        Change::DropNamespace if environment.has_objects(namespace).await? => {
            let message =
                format!("schema \"{namespace}\" is not empty; drop its tables and views first");
            Observation::Invalid(Error::new(ErrorKind::InvalidQuery, message))
        }
        _ if object.is_some() => create_error(ErrorKind::DuplicateTable, "already exists"),
        _ => Observation::Possible(None),
    };
    Ok((observation, table))
}
