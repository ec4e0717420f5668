//! What a Hive metastore or Glue repeats of an Iceberg table's metadata, for the engines that read it there.

use serde_json::Value;

use crate::commit::{StoredObject, find_current_schema, find_item};

/// Tells Hive that it may answer a query from the statistics, which omit deleted rows.
const ACCURATE_STATISTICS_KEY: &str = "COLUMN_STATS_ACCURATE";
/// A metastore refuses a longer type.
const MAX_TYPE_LENGTH: usize = 2000;

/// Returns the value of each parameter with statistics of `table`, or `None` if it is unknown.
pub(super) fn list_statistics(table: &StoredObject) -> [(&'static str, Option<String>); 4] {
    let metadata = &table.metadata;
    let snapshot =
        find_item(&metadata["snapshots"], "snapshot-id", &metadata["current-snapshot-id"]);
    let find_total = |key: &str| Some(snapshot?["summary"][key].as_str()?.to_owned());
    [
        (ACCURATE_STATISTICS_KEY, None),
        ("numRows", find_total("total-records")),
        ("numFiles", find_total("total-data-files")),
        ("totalSize", find_total("total-files-size")),
    ]
}

pub(super) fn has_new_schema(base: &StoredObject, next: &StoredObject) -> bool {
    base.metadata["current-schema-id"] != next.metadata["current-schema-id"]
}

/// Returns each column of `table` with its type in Hive's syntax.
pub(super) fn list_columns(table: &StoredObject) -> Vec<(&Value, String)> {
    let fields = find_current_schema(&table.metadata).and_then(|it| it["fields"].as_array());
    let columns = fields.into_iter().flatten().map(|field| {
        let text = Some(format_type(&field["type"])).filter(|it| it.len() <= MAX_TYPE_LENGTH);
        (field, text.unwrap_or_else(|| "string".to_owned()))
    });
    columns.collect()
}

fn format_type(json: &Value) -> String {
    let name = match json.as_str().or(json["type"].as_str()).unwrap_or_default() {
        "list" => return format!("array<{}>", format_type(&json["element"])),
        "map" => {
            return format!("map<{},{}>", format_type(&json["key"]), format_type(&json["value"]));
        }
        "struct" => {
            // Hive's syntax has no quotes for these names.
            let format_field = |field: &Value| {
                let name = field["name"].as_str().unwrap_or_default();
                let name = name.replace(|it: char| !it.is_alphanumeric(), "_");
                format!("{name}:{}", format_type(&field["type"]))
            };
            let fields = json["fields"].as_array().into_iter().flatten().map(format_field);
            return format!("struct<{}>", Vec::from_iter(fields).join(","));
        }
        name if name.starts_with("decimal") => return name.replace(' ', ""),
        name if name.starts_with("timestamp") => "timestamp",
        name if name.starts_with("fixed") => "binary",
        name @ ("boolean" | "int" | "float" | "double" | "date" | "binary") => name,
        "long" => "bigint",
        _ => "string",
    };
    name.to_owned()
}
