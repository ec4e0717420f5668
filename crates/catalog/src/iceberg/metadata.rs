//! The table metadata file.

use std::collections::{BTreeMap, HashMap};
use std::io::Read;
use std::iter::successors;
use std::sync::Arc;

use arrow::datatypes::{DataType, FieldRef};
use bytes::Bytes;
use flate2::read::MultiGzDecoder;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer};
use shoal_core::{Error, ErrorKind, Result, TableVersion};
use shoal_scan::{MappedField, contains_field_id, get_field_id};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

use super::column_rules::RuleHistory;
use super::history::OmittedHistory;
use super::name_mapping::find_mapping_conflict;
use super::partition::{PartitionField, PartitionSpec};
use super::schema::{ColumnTypes, IcebergSchema, TableSchema, convert_schemas};
use super::summary::SnapshotSummary;
use crate::ColumnIds;
use crate::pruning::Dimension;
use crate::{create_corrupt_error, create_unsupported_error};

const CONTENT_COMPRESSION_LEVEL: i32 = 1;

const MAIN_BRANCH: &str = "main";
const BRANCH_TYPE: &str = "branch";
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const MAX_DECOMPRESSED_BYTES: u64 = 512 << 20;

/// The fields of the JSON document that a reader needs. Format 1 may have `schema` and
/// `partition-spec` without the lists that replaced them.
#[derive(Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Document {
    format_version: u32,
    table_uuid: Option<String>,
    location: Option<String>,
    schema: Option<IcebergSchema>,
    schemas: Option<Vec<IcebergSchema>>,
    current_schema_id: Option<i32>,
    partition_spec: Option<Vec<PartitionField>>,
    partition_specs: Option<Vec<PartitionSpec>>,
    properties: Option<HashMap<String, serde_json::Value>>,
    current_snapshot_id: Option<i128>,
    #[expect(clippy::vec_box, reason = "the boxes move into a hash table without a copy")]
    snapshots: Option<Vec<Box<Snapshot>>>,
    snapshot_log: Option<Vec<SnapshotLogEntry>>,
    metadata_log: Option<Vec<MetadataLogEntry>>,
    last_sequence_number: Option<i64>,
    last_updated_ms: Option<i64>,
    refs: Option<BTreeMap<String, SnapshotRef>>,
}

/// A branch or a tag.
#[derive(Debug, Default, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct SnapshotRef {
    #[serde(deserialize_with = "deserialize_id")]
    pub snapshot_id: i64,
    pub r#type: String,
    pub max_ref_age_ms: Option<i64>,
    pub min_snapshots_to_keep: Option<i32>,
    pub max_snapshot_age_ms: Option<i64>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(crate) struct Snapshot {
    #[serde(deserialize_with = "deserialize_id")]
    pub snapshot_id: i64,
    pub manifest_list: Option<String>,
    /// Early format 1 tables have this instead of `manifest_list`.
    pub manifests: Option<Vec<String>>,
    pub summary: Option<SnapshotSummary>,
    pub sequence_number: Option<i64>,
    #[serde(default)]
    pub timestamp_ms: i64,
    /// The key that the manifest list is encrypted with.
    pub key_id: Option<String>,
    pub(super) schema_id: Option<i32>,
    pub parent_snapshot_id: Option<i128>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct SnapshotLogEntry {
    #[serde(deserialize_with = "deserialize_id")]
    pub snapshot_id: i64,
    pub timestamp_ms: i64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub(super) struct MetadataLogEntry {
    pub metadata_file: String,
    pub timestamp_ms: i64,
}

fn convert_zstd_error(error: std::io::Error) -> Error {
    Error::internal(format!("zstd failed on a table's retained metadata: {error}"))
}

/// Some writers print snapshot IDs as unsigned.
fn deserialize_id<'de, D: Deserializer<'de>>(deserializer: D) -> Result<i64, D::Error> {
    i128::deserialize(deserializer).map(|id| id as i64)
}

/// One version of a table's metadata, whichever catalog supplied it.
#[derive(Debug)]
pub(crate) struct TableMetadata {
    pub url: String,
    pub(super) format_version: u32,
    /// A hash of the table's UUID. A table that replaces a dropped one may reuse all of its URLs.
    pub table_id: u64,
    /// The hash of only the UUID, which the stored bindings of views contain.
    pub uuid_hash: u64,
    /// The name under which a catalog may vend credentials for the table.
    pub table_name: Option<Arc<str>>,
    /// The table's location and `write.data.path`.
    pub(super) directories: Vec<String>,
    pub(super) schemas: BTreeMap<i32, TableSchema>,
    pub(super) current_schema_id: i32,
    pub(super) column_rules: RuleHistory,
    pub(super) partition_specs: Vec<PartitionSpec>,
    pub(super) current_snapshot_id: Option<i64>,
    /// With `omitted_history`, only those of `refs`.
    pub(super) snapshots: FxHashMap<i64, Box<Snapshot>>,
    pub(super) omitted_history: Option<OmittedHistory>,
    pub(super) snapshot_log: Vec<SnapshotLogEntry>,
    pub(super) metadata_log: Vec<MetadataLogEntry>,
    pub(super) last_sequence_number: i64,
    pub last_updated_ms: i64,
    /// The version of the Delta table that Delta's UniForm converted to this metadata.
    pub delta_version: Option<u64>,
    pub(super) refs: BTreeMap<String, SnapshotRef>,
    /// The file's content, compressed with zstd, for the fields that only metadata tables show.
    pub(super) content: Box<[u8]>,
    /// Identifies the version.
    pub(crate) content_digest: u128,
    pub name_mapping: Vec<MappedField>,
    /// See [`shoal_scan::ScanSpec::name_mapping_conflict`].
    pub name_mapping_conflict: Option<String>,
}

/// The IDs that select the rows and columns of a table, and of its branches and tags.
#[derive(Clone)]
pub(crate) struct CurrentState {
    schema_id: i32,
    /// For each branch and tag, its snapshot and the ancestors that have the same rows.
    ref_snapshot_ids: BTreeMap<String, Vec<i64>>,
}

impl TableMetadata {
    /// Parses the content of the metadata file at `url`, which may be compressed with gzip
    /// from at most `max_bytes`.
    pub(crate) fn parse(url: &str, content: Bytes, max_bytes: u64) -> Result<Self> {
        let document: Document = parse_document(url, &content, max_bytes)?;
        if !matches!(document.format_version, 1..=3) {
            let feature = format!("Iceberg format version {}", document.format_version);
            return Err(create_unsupported_error(url, feature));
        }
        let properties = document.properties.unwrap_or_default();
        if properties.contains_key("encryption.key-id") {
            return Err(create_unsupported_error(url, "encryption"));
        }
        let name_mapping = properties.get("schema.name-mapping.default").and_then(|it| it.as_str());
        let name_mapping: Vec<MappedField> = serde_json::from_str(name_mapping.unwrap_or("[]"))
            .map_err(|error| create_corrupt_error(url, format!("name mapping: {error}")))?;

        let data_path = properties.get("write.data.path").and_then(|it| it.as_str());
        let legacy_schema_id = document.schema.as_ref().map(|schema| schema.schema_id);
        let current_schema_id = (document.current_schema_id.or(legacy_schema_id))
            .ok_or_else(|| create_corrupt_error(url, "missing field `current-schema-id`"))?;
        let schemas = document.schemas.unwrap_or_else(|| Vec::from_iter(document.schema));
        let legacy_spec =
            document.partition_spec.map(|fields| PartitionSpec { spec_id: 0, fields });
        let snapshots = document.snapshots.unwrap_or_default();
        let schemas = convert_schemas(&schemas);
        let column_rules = RuleHistory::new(&properties, snapshots.iter().map(Box::as_ref));
        let name_mapping_conflict = (schemas.get(&current_schema_id))
            .and_then(|schema| find_mapping_conflict(&name_mapping, schema.arrow_schema.fields()));
        // Java writes -1 for a table that has no snapshot.
        let current_snapshot_id =
            document.current_snapshot_id.filter(|&id| id != -1).map(|id| id as i64);
        let mut refs = document.refs.unwrap_or_default();
        if let Some(snapshot_id) = current_snapshot_id {
            let branch = SnapshotRef { r#type: BRANCH_TYPE.to_owned(), ..SnapshotRef::default() };
            refs.entry(MAIN_BRANCH.to_owned()).or_insert(branch).snapshot_id = snapshot_id;
        }
        let content =
            zstd::encode_all(&*content, CONTENT_COMPRESSION_LEVEL).map_err(convert_zstd_error)?;
        Ok(Self {
            url: url.to_owned(),
            format_version: document.format_version,
            uuid_hash: xxh3_64(document.table_uuid.as_deref().unwrap_or_default().as_bytes()),
            table_id: xxh3_64(document.table_uuid.unwrap_or_default().as_bytes()),
            table_name: None,
            directories: document.location.into_iter().chain(data_path.map(String::from)).collect(),
            schemas,
            current_schema_id,
            column_rules,
            partition_specs: document.partition_specs.unwrap_or(Vec::from_iter(legacy_spec)),
            current_snapshot_id,
            refs,
            content_digest: xxh3_128(&content),
            content: content.into_boxed_slice(),
            snapshots: snapshots.into_iter().map(|it| (it.snapshot_id, it)).collect(),
            omitted_history: None,
            snapshot_log: document.snapshot_log.unwrap_or_default(),
            metadata_log: document.metadata_log.unwrap_or_default(),
            last_sequence_number: document.last_sequence_number.unwrap_or_default(),
            last_updated_ms: document.last_updated_ms.unwrap_or_default(),
            delta_version: properties.get("delta-version").and_then(|it| it.as_str()?.parse().ok()),
            name_mapping,
            name_mapping_conflict,
        })
    }

    /// The name becomes a part of `table_id`, and so of every cache key: a table that copies another's
    /// UUID must not be served what was read with the other's credentials.
    pub(crate) fn with_table_name(self, name: Arc<str>) -> Self {
        let table_id = xxh3_64_with_seed(name.as_bytes(), self.table_id);
        Self { table_id, table_name: Some(name), ..self }
    }

    /// See [`shoal_scan::ScanSpec::table_identity`].
    pub(super) fn format_identity(&self) -> Option<String> {
        self.directories
            .first()
            .map(|it| crate::metastore::format_table_identity(self.uuid_hash, it))
    }

    /// Returns the columns of each schema.
    pub(crate) fn list_column_history(&self) -> Vec<ColumnIds> {
        let get_entry =
            |field: &FieldRef| Some((field.name().clone(), get_field_id(field)? as u64));
        let list_columns =
            |it: &TableSchema| it.query_schema.fields().iter().filter_map(get_entry).collect();
        self.schemas.values().map(list_columns).collect()
    }

    /// Returns the `last-updated-ms` of each earlier version in the metadata log.
    pub(crate) fn list_version_times(&self) -> Vec<i64> {
        self.metadata_log.iter().map(|entry| entry.timestamp_ms).collect()
    }

    pub(crate) fn get_current_state(&self) -> CurrentState {
        let find_equal_parent = |snapshot_id: &i64| {
            let snapshot = self.snapshots.get(snapshot_id)?;
            let parent_summary = self.find_parent(snapshot).and_then(|parent| parent.summary);
            let parent_id = snapshot.parent_snapshot_id? as i64;
            snapshot.summary?.keeps_rows(parent_summary).then_some(parent_id)
        };
        // The limit ends a cycle in damaged metadata.
        let list_ids = |id| successors(Some(id), find_equal_parent).take(self.snapshots.len() + 1);
        let refs =
            self.refs.iter().map(|(name, it)| (name.clone(), list_ids(it.snapshot_id).collect()));
        CurrentState { schema_id: self.current_schema_id, ref_snapshot_ids: refs.collect() }
    }

    /// Returns whether the table, and each branch and tag that it has here, has the same rows in `state`.
    pub(crate) fn matches_state(&self, state: &CurrentState) -> bool {
        let ids = &state.ref_snapshot_ids;
        self.current_schema_id == state.schema_id
            && self.refs.contains_key(MAIN_BRANCH) == ids.contains_key(MAIN_BRANCH)
            && (self.refs.iter())
                .all(|(name, it)| ids.get(name).is_some_and(|ids| ids.contains(&it.snapshot_id)))
    }

    /// Parses the file again, into a type that has other fields.
    pub(super) fn parse_content<T: DeserializeOwned>(&self) -> Result<T> {
        let content = zstd::decode_all(&*self.content).map_err(convert_zstd_error)?;
        parse_document(&self.url, &content, u64::MAX)
    }

    /// Returns an estimate. A compressed file is small beside its snapshots.
    pub(crate) fn get_memory_bytes(&self) -> usize {
        const SNAPSHOT_BYTES: usize = 2 * size_of::<Snapshot>();
        let complete = self.omitted_history.as_ref().and_then(|it| it.complete.get());
        let history_bytes = complete.map_or(0, |it| it.get_memory_bytes());
        self.content.len()
            + self.snapshots.len() * SNAPSHOT_BYTES
            + size_of_val(&*self.snapshot_log)
            + self.column_rules.get_memory_bytes()
            + history_bytes
    }

    pub(crate) fn has_snapshot(&self, snapshot_id: i64) -> bool {
        self.snapshots.contains_key(&snapshot_id)
    }

    /// Returns the parent of `snapshot`, unless it has none or that has expired.
    pub(super) fn find_parent(&self, snapshot: &Snapshot) -> Option<&Snapshot> {
        self.snapshots.get(&(snapshot.parent_snapshot_id? as i64)).map(Box::as_ref)
    }

    /// Returns the URL of the logged metadata file that is likeliest to have the parent of `snapshot`.
    pub(super) fn find_version_with_parent(&self, snapshot: &Snapshot) -> Option<&str> {
        let entry = self.metadata_log.iter().find(|it| it.timestamp_ms >= snapshot.timestamp_ms);
        entry.or(self.metadata_log.last()).map(|entry| entry.metadata_file.as_str())
    }

    /// Returns the snapshot that `version` selects, or `None` for a table that was never written.
    pub(crate) fn select_snapshot(&self, version: &TableVersion) -> Result<Option<&Snapshot>> {
        let snapshot_id = match version {
            TableVersion::Current => self.current_snapshot_id,
            TableVersion::Snapshot(snapshot_id) => Some(*snapshot_id),
            TableVersion::Named(name) => Some(self.find_named_snapshot_id(name)?),
            TableVersion::AsOf { micros } => Some(self.find_snapshot_id_at(*micros)?),
        };
        let Some(snapshot_id) = snapshot_id else { return Ok(None) };
        let snapshot = self.snapshots.get(&snapshot_id).ok_or_else(|| {
            let message = format!("snapshot {snapshot_id} does not exist in {}", self.url);
            let is_current = *version == TableVersion::Current;
            Error::new(
                if is_current { ErrorKind::Corrupt } else { ErrorKind::InvalidParameter },
                message,
            )
        })?;
        Ok(Some(snapshot))
    }

    fn find_named_snapshot_id(&self, name: &str) -> Result<i64> {
        let snapshot_id = self.refs.get(name).map(|it| it.snapshot_id);
        snapshot_id.or_else(|| name.trim().parse().ok()).ok_or_else(|| {
            let message = format!("branch or tag {name:?} does not exist in {}", self.url);
            Error::new(ErrorKind::InvalidParameter, message)
        })
    }

    /// Returns whether `version` is a branch, which is read with the current schema.
    pub(crate) fn is_branch(&self, version: &TableVersion) -> bool {
        match version {
            TableVersion::Current => true,
            TableVersion::Named(name) => {
                self.refs.get(name).is_some_and(|it| it.r#type.eq_ignore_ascii_case(BRANCH_TYPE))
            }
            TableVersion::Snapshot(_) | TableVersion::AsOf { .. } => false,
        }
    }

    /// Returns the schema that `version` is read with.
    pub(crate) fn select_schema(&self, version: &TableVersion) -> Result<TableSchema> {
        let (snapshot, is_branch) = (self.select_snapshot(version)?, self.is_branch(version));
        let schema_id = snapshot.filter(|_| !is_branch).and_then(|it| it.schema_id);
        let schema_id = schema_id.unwrap_or(self.current_schema_id);
        let create_error =
            || create_corrupt_error(&self.url, format!("no schema has ID {schema_id}"));
        let mut schema = self.schemas.get(&schema_id).ok_or_else(create_error)?.clone();
        let has_column = |schema_id, field_id| {
            let mut columns =
                self.schemas.get(&schema_id).into_iter().flat_map(|it| it.arrow_schema.fields());
            columns.any(|it| get_field_id(it) == Some(field_id))
        };
        if let Some(rules) = self.column_rules.select_rules(snapshot, is_branch, has_column) {
            schema.attach_rules(&rules);
        }
        Ok(schema)
    }

    /// Returns the top-level column that holds the field `field_id`, and its schema: `preferred`,
    /// or if the field was dropped, the latest schema that has it.
    pub(super) fn find_column<'a>(
        &'a self,
        preferred: &'a TableSchema,
        field_id: i32,
    ) -> Option<(&'a FieldRef, &'a TableSchema)> {
        [preferred].into_iter().chain(self.schemas.values().rev()).find_map(|schema| {
            let mut columns = schema.arrow_schema.fields().iter();
            Some((columns.find(|column| contains_field_id(column, field_id))?, schema))
        })
    }

    pub(super) fn get_partition_fields(&self, spec_id: i32) -> Result<&[PartitionField], String> {
        let spec = self.partition_specs.iter().find(|spec| spec.spec_id == spec_id);
        Ok(&spec.ok_or_else(|| format!("no partition spec has ID {spec_id}"))?.fields)
    }

    /// Returns the types with which the bounds and partition values of `snapshot` are decoded.
    ///
    /// They are those of its own schema: `CREATE OR REPLACE TABLE` keeps a column's field ID
    /// whatever its new type is, but keeps no manifest.
    pub(super) fn get_column_types(&self, snapshot: &Snapshot) -> Arc<ColumnTypes> {
        let schema = self.schemas.get(&snapshot.schema_id.unwrap_or(self.current_schema_id));
        schema.map(|schema| schema.column_types.clone()).unwrap_or_default()
    }

    /// Returns the hash buckets that the index of a manifest of this table may have.
    pub(super) fn get_bucket_dimensions(&self, column_types: &ColumnTypes) -> Vec<Dimension> {
        let fields = self.partition_specs.iter().flat_map(|spec| &spec.fields);
        // DuckDB's buckets of a UUID differ from the specification's.
        let uuid_type = DataType::FixedSizeBinary(16);
        let mut dimensions: Vec<_> = fields
            .filter(|field| column_types.get(&field.source_id) != Some(&uuid_type))
            .filter_map(|field| field.bind_source(column_types)?.get_bucket_dimension())
            .collect();
        dimensions.sort_unstable();
        dimensions.dedup();
        dimensions
    }
}

pub(crate) fn parse_document<T: DeserializeOwned>(
    url: &str,
    bytes: &[u8],
    max_bytes: u64,
) -> Result<T> {
    let decompressed = decompress_document(url, bytes, max_bytes)?;
    serde_json::from_slice(decompressed.as_deref().unwrap_or(bytes))
        .map_err(|error| create_corrupt_error(url, error))
}

/// Returns `None` if `bytes` are not compressed.
pub(crate) fn decompress_document(
    url: &str,
    bytes: &[u8],
    max_bytes: u64,
) -> Result<Option<Vec<u8>>> {
    if !bytes.starts_with(&GZIP_MAGIC) {
        return Ok(None);
    }
    let (max_bytes, mut decompressed) = (max_bytes.min(MAX_DECOMPRESSED_BYTES), Vec::new());
    let mut decoder = MultiGzDecoder::new(bytes).take(max_bytes);
    decoder.read_to_end(&mut decompressed).map_err(|error| create_corrupt_error(url, error))?;
    if decoder.limit() == 0 {
        let message = format!("{url} exceeds {max_bytes} bytes when decompressed");
        return Err(Error::new(ErrorKind::LimitExceeded, message));
    }
    Ok(Some(decompressed))
}
