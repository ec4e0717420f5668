//! Computes the next metadata file of a table or view, for the catalogs that store only its location.
//! Fields that no update names are kept as they are.

use serde_json::{Value, json};
use shoal_core::{Error, Result};
use uuid::Uuid;

use super::StoredObject;

const DEFAULT_METADATA_LOG_LENGTH: usize = 100;
const VIEW_HISTORY_LENGTH: usize = 10;
/// For each kind of item: its update, its field there, its list, its ID, and the update and the field
/// that make it current.
const ITEM_KINDS: [[&str; 6]; 3] = [
    ["add-schema", "schema", "schemas", "schema-id", "set-current-schema", "current-schema-id"],
    ["add-spec", "spec", "partition-specs", "spec-id", "set-default-spec", "default-spec-id"],
    [
        "add-sort-order",
        "sort-order",
        "sort-orders",
        "order-id",
        "set-default-sort-order",
        "default-sort-order-id",
    ],
];

/// Returns the element of `list` whose field `key` is `id`.
pub fn find_item<'a>(list: &'a Value, key: &str, id: &Value) -> Option<&'a Value> {
    list.as_array()?.iter().find(|item| item[key] == *id)
}

/// Returns the schema, partition spec or sort order in `list` that has the fields of `item`.
pub fn find_equal_item<'a>(list: &'a Value, item: &Value) -> Option<&'a Value> {
    let has_identifiers = |it: &Value| it["identifier-field-ids"].get(0).is_some();
    list.as_array()?.iter().find(|it| it["fields"] == item["fields"] && !has_identifiers(it))
}

/// Returns whether a column of `schema` other than its source has the name of the partition `field`.
/// Iceberg's Java library cannot parse a table that has such a field in any spec.
pub fn is_shadowed_partition_field(field: &Value, schema: &Value) -> bool {
    find_item(&schema["fields"], "name", &field["name"])
        .is_some_and(|it| it["id"] != field["source-id"])
}

pub(crate) fn find_current_schema(metadata: &Value) -> Option<&Value> {
    find_item(&metadata["schemas"], "schema-id", &metadata["current-schema-id"])
}

/// Manifests identify a partition field by its ID.
fn rename_shadowed_fields(metadata: &mut Value) {
    let Some(schema) = find_current_schema(metadata).cloned() else { return };
    let specs = metadata["partition-specs"].as_array_mut().into_iter().flatten();
    for field in specs.filter_map(|it| it["fields"].as_array_mut()).flatten() {
        while is_shadowed_partition_field(field, &schema) {
            let name = field["name"].as_str().unwrap_or_default();
            field["name"] = format!("{name}_{}", field["field-id"]).into();
        }
    }
}

/// `base_url` is that of `metadata`, unless the table is new. The result has the time of the snapshot
/// that `updates` add.
pub(super) fn apply_updates(
    metadata: &Value,
    base_url: Option<&str>,
    updates: &[Value],
) -> Result<Value> {
    let mut next = metadata.clone();
    for update in updates {
        apply_update(&mut next, update)?;
    }
    rename_shadowed_fields(&mut next);
    if let Some(url) = base_url {
        let length = metadata["properties"]["write.metadata.previous-versions-max"].as_str();
        let length = length.and_then(|it| it.parse().ok()).unwrap_or(DEFAULT_METADATA_LOG_LENGTH);
        let entry = json!({"metadata-file": url, "timestamp-ms": metadata["last-updated-ms"]});
        push_limited(&mut next["metadata-log"], entry, length.max(1));
    }
    Ok(next)
}

fn apply_update(metadata: &mut Value, update: &Value) -> Result<()> {
    let action = update["action"].as_str().unwrap_or_default();
    if let Some([_, field, list, ..]) = ITEM_KINDS.iter().find(|it| it[0] == action) {
        push_limited(&mut metadata[list], update[field].clone(), usize::MAX);
        raise_to(&mut metadata["last-column-id"], &update["last-column-id"]);
        for field in update["spec"]["fields"].as_array().into_iter().flatten() {
            raise_to(&mut metadata["last-partition-id"], &field["field-id"]);
        }
    } else if let Some([_, field, list, id, _, current]) =
        ITEM_KINDS.iter().find(|it| it[4] == action)
    {
        // -1 selects the item that was added last.
        metadata[current] = match &update[format!("{field}-id")] {
            value if *value == -1 => {
                metadata[list].as_array().and_then(|it| it.last()).map(|it| it[id].clone()).into()
            }
            value => value.clone(),
        };
    } else if action == "set-properties" {
        for (key, value) in update["updates"].as_object().into_iter().flatten() {
            metadata["properties"][key] = value.clone();
        }
    } else if action == "add-snapshot" {
        let snapshot = &update["snapshot"];
        metadata["last-sequence-number"] = snapshot["sequence-number"].clone();
        metadata["last-updated-ms"] = snapshot["timestamp-ms"].clone();
        push_limited(&mut metadata["snapshots"], snapshot.clone(), usize::MAX);
    } else if action == "set-snapshot-ref" {
        let id = &update["snapshot-id"];
        let entry = json!({"snapshot-id": id, "timestamp-ms": metadata["last-updated-ms"]});
        push_limited(&mut metadata["snapshot-log"], entry, usize::MAX);
        metadata["current-snapshot-id"] = id.clone();
        metadata["refs"]["main"]["snapshot-id"] = id.clone();
        metadata["refs"]["main"]["type"] = "branch".into();
    } else {
        return Err(Error::internal(format!("the metadata update {action:?} is not implemented")));
    }
    Ok(())
}

/// Returns a view whose current version is `version`. `location` counts only without a `base`.
pub(super) fn add_view_version(
    base: Option<&StoredObject>,
    location: &str,
    schema: &Value,
    version: &Value,
) -> Value {
    let create_view = || json!({"view-uuid": Uuid::new_v4(), "format-version": 1, "location": location, "properties": {}});
    let mut view = base.map_or_else(create_view, |it| Value::clone(&it.metadata));
    let (mut schema, mut version) = (schema.clone(), version.clone());
    let find_next_id = |list: &Value, key: &str| {
        let ids = list.as_array().into_iter().flatten().filter_map(|it| it[key].as_i64());
        Value::from(ids.max().unwrap_or(0) + 1)
    };
    match find_equal_item(&view["schemas"], &schema) {
        Some(equal) => schema = equal.clone(),
        None => {
            schema["schema-id"] = find_next_id(&view["schemas"], "schema-id");
            push_limited(&mut view["schemas"], schema.clone(), usize::MAX);
        }
    }
    version["schema-id"] = schema["schema-id"].clone();
    version["version-id"] = find_next_id(&view["versions"], "version-id");
    view["current-version-id"] = version["version-id"].clone();
    let entry =
        json!({"version-id": version["version-id"], "timestamp-ms": version["timestamp-ms"]});
    push_limited(&mut view["version-log"], entry, VIEW_HISTORY_LENGTH);
    push_limited(&mut view["versions"], version, VIEW_HISTORY_LENGTH);
    view
}

/// Appends `item` to `list`, which may be absent, and keeps its last `max_length` elements.
fn push_limited(list: &mut Value, item: Value, max_length: usize) {
    let mut items = list.as_array_mut().map(std::mem::take).unwrap_or_default();
    items.push(item);
    *list = items.split_off(items.len().saturating_sub(max_length)).into();
}

fn raise_to(value: &mut Value, minimum: &Value) {
    if minimum.as_i64() > value.as_i64() {
        *value = minimum.clone();
    }
}
