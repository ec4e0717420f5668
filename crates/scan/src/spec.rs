//! What all splits of a scan share.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arrow::datatypes::{DataType, Field, Schema, SchemaRef};
use parquet::arrow::PARQUET_FIELD_ID_META_KEY;
use serde::{Deserialize, Serialize};

use crate::cache::compute_hash;
use crate::{Constant, DeleteGroup};

/// Increase it whenever a field takes other values from the same file: the disk cache outlives
/// an upgrade.
const CONVERSION_VERSION: u8 = 3;

/// Iceberg's field ID for a row's position in its file. A scan computes the column that has it.
pub const POSITION_FIELD_ID: i32 = 2147483645;

/// The columns that a scan produces, and the rules that find them in a data file.
///
/// A field that has `PARQUET:field_id` metadata takes its values from the first of these that
/// exists, at any depth: the file's field with that ID, the split's constant, the file's field that
/// `name_mapping` gives that ID, the entry in `defaults`, NULL. A field without an ID is matched
/// by name, or by another name of the same entry in `name_mapping`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScanSpec {
    /// The qualified table name, for plans and error messages.
    pub table_name: String,
    /// Finds the table's vended credentials after a rename: see [`shoal_storage::Storage::authorize_scan`].
    pub table_identity: Option<String>,
    /// The projected table columns, in output order. It may have no fields.
    #[serde(with = "schema_encoding")]
    pub schema: SchemaRef,
    /// Iceberg's `schema.name-mapping.default`: the IDs of file fields that have none.
    ///
    /// If it is empty and a file has no IDs, its fields are matched by name. The file is refused if
    /// numbering its top-level fields from 1, as Java's reader does, would match them otherwise.
    pub name_mapping: Vec<MappedField>,
    /// Whether the IDs in files are ignored, as in Hive and Delta Lake. `name_mapping` then gives all IDs,
    /// whatever the case of a name, and needs only the entries of `schema`.
    pub is_matched_by_name: bool,
    /// Whether the table is of Hive or Delta Lake, which widen more types than Iceberg, and convert the
    /// hybrid calendar.
    pub has_declared_types: bool,
    /// How `name_mapping` contradicts the table's schema. A file that needs it is then refused.
    pub name_mapping_conflict: Option<String>,
    /// Iceberg's `initial-default` values, by field ID.
    pub defaults: BTreeMap<i32, Constant>,
    /// The SQL of the defaults that cannot be evaluated, by field ID. A file that needs one is refused.
    pub unsupported_defaults: BTreeMap<i32, String>,
    /// The delete files that splits refer to by index.
    pub delete_groups: Vec<DeleteGroup>,
    /// The table's location and `write.data.path`, if the scan has delete files.
    pub table_directories: Vec<String>,
    /// The columns among [`crate::Split::column_bounds`] by whose bounds files were pruned.
    pub pruning_field_ids: BTreeSet<i32>,
    /// The top-level columns that hold the keys of `delete_groups`. They are read from the splits
    /// that have equality deletes. One that is also in `schema` must have the same fields there.
    #[serde(with = "schema_encoding")]
    pub key_columns: SchemaRef,
    /// The files are not Parquet. The scan only divides them among tasks, and the operator above it reads them.
    pub is_opaque: bool,
    /// Which of the scan's rows the query's user may know of.
    pub row_visibility: RowVisibility,
}

/// How a user's policy restricts the rows or values of a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RowVisibility {
    /// It hides nothing that the scan reads.
    All,
    /// By expressions on each row, or by the join of another table's policy.
    ByExpression,
    /// By a row filter or a mask with a subquery, whose join receives hidden rows.
    BySubquery,
}

impl ScanSpec {
    /// Creates a spec without a name mapping, defaults or deletes.
    pub fn new(table_name: impl Into<String>, schema: SchemaRef) -> Self {
        Self {
            table_name: table_name.into(),
            table_identity: None,
            schema,
            name_mapping: Vec::new(),
            is_matched_by_name: false,
            has_declared_types: false,
            name_mapping_conflict: None,
            defaults: BTreeMap::new(),
            unsupported_defaults: BTreeMap::new(),
            delete_groups: Vec::new(),
            table_directories: Vec::new(),
            pruning_field_ids: BTreeSet::new(),
            key_columns: Arc::new(Schema::empty()),
            is_opaque: false,
            row_visibility: RowVisibility::All,
        }
    }

    /// Returns a hash of all that decides which values `field` takes from a given split.
    pub(crate) fn hash_column(&self, field: &Field) -> u128 {
        if self.is_matched_by_name {
            let field_id = get_field_id(field);
            let entry = self.name_mapping.iter().find(|it| it.field_id == field_id);
            let default = field_id.and_then(|id| self.defaults.get(&id));
            return compute_hash(("by name", CONVERSION_VERSION, field, entry, default));
        }
        compute_hash((
            CONVERSION_VERSION,
            field,
            &self.name_mapping,
            &self.defaults,
            self.has_declared_types,
        ))
    }
}

/// An entry of a name mapping. It deserialises from Iceberg's JSON form.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct MappedField {
    /// The ID of a file field that has one of `names`.
    pub field_id: Option<i32>,
    /// The names that the field has in data files.
    pub names: Vec<String>,
    /// The mapping of the field's children: struct fields, `element`, or `key` and `value`.
    #[serde(default)]
    pub fields: Vec<MappedField>,
}

/// Returns the ID in the `PARQUET:field_id` metadata of `field`.
pub fn get_field_id(field: &Field) -> Option<i32> {
    field.metadata().get(PARQUET_FIELD_ID_META_KEY)?.parse().ok()
}

/// Returns whether `field`, or a field below it that only structs enclose, has the ID `field_id`.
pub fn contains_field_id(field: &Field, field_id: i32) -> bool {
    get_field_id(field) == Some(field_id)
        || matches!(field.data_type(), DataType::Struct(children)
            if children.iter().any(|child| contains_field_id(child, field_id)))
}

/// Serialises a schema as an Arrow IPC flatbuffer, which is the same for equal schemas.
mod schema_encoding {
    use std::sync::Arc;

    use arrow::datatypes::SchemaRef;
    use arrow::ipc::convert::{IpcSchemaEncoder, try_fb_to_schema};
    use arrow::ipc::root_as_schema;
    use arrow::ipc::writer::DictionaryTracker;
    use bytes::Bytes;
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub(super) fn serialize<S: Serializer>(
        schema: &SchemaRef,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let mut tracker = DictionaryTracker::new(false);
        let mut encoder = IpcSchemaEncoder::new().with_dictionary_tracker(&mut tracker);
        serializer.serialize_bytes(encoder.schema_to_fb(schema).finished_data())
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<SchemaRef, D::Error> {
        let encoded = Bytes::deserialize(deserializer)?;
        let flatbuffer = root_as_schema(&encoded).map_err(D::Error::custom)?;
        try_fb_to_schema(flatbuffer).map(Arc::new).map_err(D::Error::custom)
    }
}
