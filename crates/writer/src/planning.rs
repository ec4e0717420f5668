//! Turns a statement into a [`WritePlan`], under its user's grants. Nothing becomes visible here.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::{Fields, Schema, SchemaRef};
use futures::future::BoxFuture;
use serde_json::{Value, json};
use shoal_catalog::{
    ObjectKind, StoredObject, find_equal_item, find_item, get_metadata_directory, is_valid_name,
};
use shoal_commit::{Change, FileLayout, KeyRecord, RowClause, WRITE_ID_KEY, WritePlan};
use shoal_core::{
    Error, ErrorKind, Result, Snapshots, format_namespace, format_table_name, qualify_namespace,
    split_namespace,
};
use shoal_ledger::{WriteMarker, WrittenTable};
use shoal_planner::{PlanRef, WriteOperator, WritePhase};
use shoal_sql::{
    COLUMN_RULES_PROPERTY, Dialect, OnConflict, Session, TableDefinition, TableState, Write,
    WriteAction,
};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use crate::columns::{describe_input_columns, find_columns, format_column_rules, map_columns};
use crate::conflicts::report_conflict;
use crate::data_files::RowShaper;
use crate::partition_specs::list_partition_fields;
use crate::schemas::{SchemaBuilder, parse_fields};
use crate::staged_targets::{check_staged_base, describe_table_state, require_staged_snapshot};
use crate::temporary::create_log_schema;
use crate::view_versions::create_view_version;
use crate::{
    Writer, create_result_schema, create_unsupported_error, list_items, report_encoding_error,
};

const FIRST_PARTITION_FIELD_ID: i64 = 1000;

/// Describes the statement's query.
pub type SourceColumns<'a> = BoxFuture<'a, Result<SchemaRef>>;

/// A write whose query is still to be planned.
pub struct PreparedWrite {
    plan: WritePlan,
    written_table: Option<WrittenTable>,
    /// The columns that the query's are converted to, or `None` if its rows are not needed.
    pub target_columns: Option<SchemaRef>,
    /// All columns of the table, if the write has files.
    pub table_columns: Option<SchemaRef>,
    /// The object that has the target's name.
    pub base: Option<TableState>,
}

impl PreparedWrite {
    /// Returns the qualified namespace of its target.
    pub fn get_namespace(&self) -> &str {
        &self.plan.namespace
    }

    /// Returns the namespace and the name of its target, and the new ones of a rename.
    pub fn list_changed_names(&self) -> impl Iterator<Item = (&String, &String)> {
        let new_name = match &self.plan.change {
            Change::Rename { namespace, name, .. } => Some((namespace, name)),
            _ => None,
        };
        [(&self.plan.namespace, &self.plan.name)].into_iter().chain(new_name)
    }

    /// Returns the plan that writes and commits `rows`, and its columns. `snapshots` are those of `rows`.
    /// `current_reads` has the UUID's hash of each table whose current rows those are, and any key in `snapshots`.
    pub fn create_plan(
        &self,
        rows: PlanRef,
        snapshots: &Snapshots,
        current_reads: &BTreeSet<(u64, Option<String>)>,
    ) -> Result<(PlanRef, SchemaRef)> {
        let mut plan = self.plan.clone();
        if let Some(layout) = &mut plan.layout {
            for source in layout.clauses.iter_mut().flat_map(|it| it.sources.iter_mut().flatten()) {
                source.take_if(|index| *index >= rows.schema().fields().len());
            }
            if let Some(changes) = &mut layout.row_changes {
                changes.read_snapshot_id = snapshots
                    .get(&format_table_name(&plan.namespace, &plan.name))
                    .and_then(|it| it.parse().ok());
            }
        }
        if let Change::UpdateTable { keeps_rows: false, read_snapshot_id, uuid, .. } =
            &mut plan.change
        {
            let (name, hash) =
                (format_table_name(&plan.namespace, &plan.name), xxh3_64(uuid.as_bytes()));
            *read_snapshot_id = snapshots.get(&name).map(|it| it.parse().unwrap_or(-1));
            // Another name of the UUID may be that of an old copy, so its snapshot does not count.
            // The base was loaded before it.
            if current_reads.iter().any(|it| it.0 == hash && it.1.as_ref() != Some(&name)) {
                let base_id = self.base.as_ref().and_then(|it| it.snapshot_id).unwrap_or(-1);
                if read_snapshot_id.replace(base_id).is_some_and(|it| it != base_id) {
                    return Err(report_conflict(&plan, "another commit has changed its rows"));
                }
            }
        }
        let operator = WriteOperator {
            phase: WritePhase::Commit,
            is_partitioned: plan.layout.as_ref().is_some_and(|it| {
                it.row_changes.is_some() || !list_items(&it.spec["fields"]).is_empty()
            }),
            plan: serde_json::to_vec(&plan).map_err(report_encoding_error)?.into(),
        };
        Ok((operator.create_plan(WritePhase::Commit, rows), create_result_schema(&plan.command)))
    }

    /// Returns the namespace and the name of the object, unless the write has nothing to do.
    pub fn get_changed_table(&self) -> Option<(String, String)> {
        let WritePlan { namespace, name, change, .. } = &self.plan;
        (!matches!(change, Change::Nothing)).then(|| (namespace.clone(), name.clone()))
    }

    /// Returns the columns of the [`shoal_sql::CHANGE_LOG_TABLE`] of its table.
    pub fn create_log_schema(&self) -> Result<SchemaRef> {
        let layout =
            self.plan.layout.as_ref().ok_or_else(|| Error::internal("the write has no rows"))?;
        Ok(create_log_schema(&parse_fields(&layout.schema)?))
    }

    /// Returns what the query's header records.
    pub fn create_marker(&self) -> WriteMarker {
        WriteMarker {
            binding: None,
            ledger_identity: None,
            generation: None,
            table: self.written_table.clone(),
            plan_id: self.plan.id,
            directory_url: self.plan.layout.as_ref().map(|it| it.directory_url.clone()),
        }
    }
}

/// The object that a statement names.
struct Target<'a> {
    write: &'a Write,
    namespace: String,
    name: String,
    existing: Option<StoredObject>,
    plan_id: u64,
}

impl Target<'_> {
    /// Returns the object if it has this kind. Its absence is an error unless `is_optional`.
    fn get_object(&self, is_view: bool, is_optional: bool) -> Result<Option<&StoredObject>> {
        let (Self { namespace, name, .. }, kind) = (self, if is_view { "view" } else { "table" });
        let namespace = format_namespace(namespace);
        match &self.existing {
            Some(object) if (object.kind == ObjectKind::View) == is_view => Ok(Some(object)),
            Some(_) => Err(Error::new(
                ErrorKind::InvalidQuery,
                format!("\"{namespace}.{name}\" is not a {kind}"),
            )),
            None if is_optional => Ok(None),
            None => Err(Error::new(
                ErrorKind::UndefinedTable,
                format!("Iceberg {kind} \"{namespace}.{name}\" does not exist"),
            )),
        }
    }

    fn get_writable_table(&self) -> Result<&StoredObject> {
        let table = self.get_object(false, false)?.expect("the table is not optional");
        check_format(&table.metadata)?;
        Ok(table)
    }

    fn report_duplicate(&self) -> Error {
        Error::new(
            ErrorKind::DuplicateTable,
            format!("\"{}.{}\" already exists", format_namespace(&self.namespace), self.name),
        )
    }

    /// Returns the query's columns under the statement's names.
    fn name_columns(&self, source: &Schema) -> Result<Fields> {
        let names = &self.write.columns;
        if names.len() > source.fields().len() {
            return Err(Error::new(
                ErrorKind::Syntax,
                "the statement names more columns than its query has",
            ));
        }
        let rename = |(index, field): (usize, &Arc<arrow::datatypes::Field>)| {
            field.as_ref().clone().with_name(names.get(index).unwrap_or(field.name()))
        };
        Ok(source.fields().iter().enumerate().map(rename).collect())
    }

    fn describe_written_table(&self, change: &Change, layout: &FileLayout) -> Option<WrittenTable> {
        let (metadata, is_new) = match change {
            Change::CreateTable { staged, .. } => (staged, true),
            _ => (&*self.existing.as_ref()?.metadata, false),
        };
        Some(WrittenTable {
            namespace: self.namespace.clone(),
            name: self.name.clone(),
            uuid: metadata["table-uuid"].as_str()?.to_owned(),
            metadata_url: layout.metadata_url.clone(),
            min_sequence_number: shoal_commit::find_next_sequence_number(metadata),
            is_new,
        })
    }

    /// `metadata` supplies the directories.
    fn create_layout(&self, metadata: &Value, schema: &Value, spec: &Value) -> FileLayout {
        let location = format!(
            "{}/data",
            metadata["location"].as_str().unwrap_or_default().trim_end_matches('/')
        );
        let data_url = metadata["properties"]["write.data.path"].as_str().unwrap_or(&location);
        FileLayout {
            directory_url: format!("{}/{:016x}", data_url.trim_end_matches('/'), self.plan_id),
            metadata_url: get_metadata_directory(metadata),
            clauses: vec![RowClause {
                removes_row: false,
                sources: Some((0..list_items(&schema["fields"]).len()).map(Some).collect()),
            }],
            row_changes: None,
            schema: schema.clone(),
            spec: spec.clone(),
        }
    }

    fn create_current_layout(&self, metadata: &Value) -> Result<FileLayout> {
        let schema = find_item(&metadata["schemas"], "schema-id", &metadata["current-schema-id"]);
        let spec = find_item(&metadata["partition-specs"], "spec-id", &metadata["default-spec-id"]);
        let (schema, spec) = schema.zip(spec).ok_or_else(|| {
            Error::new(
                ErrorKind::Corrupt,
                "the table's current schema or partition spec is missing",
            )
        })?;
        Ok(self.create_layout(metadata, schema, spec))
    }
}

fn check_format(metadata: &Value) -> Result<()> {
    match &metadata["format-version"] {
        _ if !metadata["properties"]["encryption.key-id"].is_null() => {
            Err(create_unsupported_error("an encrypted table"))
        }
        version if *version != 2 => {
            Err(create_unsupported_error(format!("a table of Iceberg's format version {version}")))
        }
        _ => Ok(()),
    }
}

impl Writer {
    /// Checks `write` against the catalog. `source` is awaited only if the statement defines columns.
    /// `key` is set if the statement has an idempotency key.
    pub async fn prepare_write(
        &self,
        session: &Session,
        write: &Write,
        source: SourceColumns<'_>,
        key: Option<KeyRecord>,
    ) -> Result<PreparedWrite> {
        let plan_id = rand::random_range(1..=i64::MAX as u64);
        let (namespace, name, existing) = self.resolve_target(session, write).await?;
        let base = existing.as_ref().map(describe_table_state);
        check_staged_base(session, write, (&namespace, &name), base.as_ref())?;
        let target = Target { write, namespace, name, existing, plan_id };
        let Target { namespace, existing, .. } = &target;
        let (mut layout, mut input_columns, mut has_rows) = (None, None, false);
        let (dialect, mut table_fields) = (session.get_dialect(), None);
        let is_repeated = key
            .zip(existing.as_ref())
            .is_some_and(|(key, it)| key.is_committed(it.list_snapshots()));
        let change = match &write.action {
            WriteAction::CreateTable { on_conflict: OnConflict::Skip, .. }
            | WriteAction::CreateView { on_conflict: OnConflict::Skip, .. }
                if existing.is_some() && !is_repeated =>
            {
                Change::Nothing
            }
            WriteAction::CreateTable { on_conflict: OnConflict::Fail, .. }
            | WriteAction::CreateView { on_conflict: OnConflict::Fail, .. }
                if existing.is_some() && !is_repeated =>
            {
                return Err(target.report_duplicate());
            }
            WriteAction::CreateTable { on_conflict, definition } => {
                let columns = target.name_columns(&*source.await?)?;
                let (mut change, new_layout) = match existing {
                    Some(_) => plan_replacement(&target, &columns, definition)?,
                    None => self.plan_creation(&target, &columns, definition, *on_conflict).await?,
                };
                // Its commit finds the key and succeeds. If that has expired, it must not replace the table.
                if let Change::UpdateTable { expected_fields, .. } = &mut change
                    && is_repeated
                {
                    expected_fields["table-uuid"] = Value::Null;
                }
                if let Some(table) = existing {
                    self.check_earlier_specs(namespace, &table.metadata, &new_layout.schema)?;
                }
                let rules = format_column_rules(&new_layout.schema, &columns);
                table_fields =
                    Some(describe_input_columns(&new_layout, rules.as_deref(), dialect)?);
                (layout, has_rows) = (Some(new_layout), definition.has_rows);
                change
            }
            WriteAction::Insert | WriteAction::Truncate | WriteAction::ChangeRows { .. } => {
                let table = target.get_writable_table()?;
                let mut current = target.create_current_layout(&table.metadata)?;
                let fields = describe_input_columns(&current, table.get_column_rules(), dialect)?;
                input_columns = Some(map_columns(&mut current, &fields, write, dialect)?);
                table_fields = Some(fields);
                (layout, has_rows) =
                    (Some(current), !matches!(write.action, WriteAction::Truncate));
                let expected_fields =
                    select_fields(&table.metadata, &["format-version", "current-schema-id"]);
                Change::UpdateTable {
                    uuid: table.get_uuid().to_owned(),
                    expected_fields,
                    keeps_rows: has_rows,
                    read_snapshot_id: None,
                    updates: Vec::new(),
                }
            }
            WriteAction::CreateView { sql, .. } => {
                let uuid = target.get_object(true, true)?.map(|it| it.get_uuid().to_owned());
                let source = source.await?;
                let fields = SchemaBuilder { last_id: 0 }
                    .convert_fields(&target.name_columns(&source)?, &Value::Null)?;
                let mut version = create_view_version(session, (sql, &source), namespace, plan_id)?;
                version["timestamp-ms"] = self.get_timestamp_ms().into();
                let schema = json!({"type": "struct", "schema-id": 0, "fields": fields});
                Change::PutView { uuid, schema, version }
            }
            WriteAction::Drop { is_view, is_optional } => {
                match target.get_object(*is_view, *is_optional)? {
                    Some(object) => Change::Drop {
                        uuid: object.get_uuid().to_owned(),
                        expected_fields: Value::Null,
                    },
                    None => Change::Nothing,
                }
            }
            WriteAction::Rename { is_view, is_optional, new_name } => {
                let (new_namespace, name) = split_name(session, new_name)?;
                let new_namespace = new_namespace.unwrap_or(namespace.clone());
                if split_namespace(&new_namespace).0 != split_namespace(namespace).0 {
                    return Err(create_unsupported_error("a new name in another catalog"));
                }
                // The new name may be one that the user can read.
                session.get_grants().check_table(namespace, &target.name)?;
                session.get_grants().check_write(&new_namespace, Some(&name))?;
                self.check_namespace(&new_namespace).await?;
                match target.get_object(*is_view, *is_optional)? {
                    Some(object) => Change::Rename {
                        uuid: object.get_uuid().to_owned(),
                        namespace: new_namespace,
                        name,
                    },
                    None => Change::Nothing,
                }
            }
            // pandas creates one for each frame. An index that is not unique changes no result.
            WriteAction::Tune { command: "CREATE INDEX" } => {
                target.get_object(false, false).map(|_| Change::Nothing)?
            }
            WriteAction::Tune { command } => {
                let message =
                    format!("cannot execute {command}: only a temporary table accepts it");
                return Err(Error::new(ErrorKind::ReadOnly, message));
            }
            WriteAction::CreateSchema { .. } if self.committer.reads_directories(namespace) => {
                Change::Nothing
            }
            WriteAction::CreateSchema { on_conflict } => {
                Change::CreateNamespace { may_exist: *on_conflict == OnConflict::Skip }
            }
            WriteAction::DropSchema { is_optional } => {
                if !is_optional {
                    self.check_namespace(namespace).await?;
                }
                Change::DropNamespace
            }
        };
        let change = require_staged_snapshot(session, existing.as_ref(), change);
        layout.as_ref().map(RowShaper::new).transpose()?;
        // A table that is not staged has no directory yet.
        layout.take_if(|_| matches!(&change, Change::CreateTable { staged, .. } if staged["location"].is_null()));
        let table_columns = table_fields.map(|fields| Arc::new(Schema::new(fields)));
        let target_columns = input_columns.or(table_columns.clone()).filter(|_| has_rows);
        let written_table =
            layout.as_ref().and_then(|it| target.describe_written_table(&change, it));
        let Target { namespace, name, .. } = target;
        Ok(PreparedWrite {
            written_table,
            plan: WritePlan {
                id: plan_id,
                command: write.get_command().to_owned(),
                namespace,
                name,
                change,
                layout,
                key: None,
                staged_files: None,
            },
            target_columns,
            table_columns,
            base,
        })
    }

    /// A name without a namespace is created in the first one of the search path that exists, and found in any.
    async fn resolve_target(
        &self,
        session: &Session,
        write: &Write,
    ) -> Result<(String, String, Option<StoredObject>)> {
        let grants = session.get_grants();
        if let WriteAction::CreateSchema { .. } | WriteAction::DropSchema { .. } = write.action {
            let (namespace, name) =
                split_name(session, &[&write.name[..], &["_".to_owned()]].concat())?;
            let namespace = namespace.unwrap_or_default();
            return grants.check_write(&namespace, None).map(|()| (namespace, name, None));
        }
        let (namespace, name) = split_name(session, &write.name)?;
        let is_creation = matches!(
            write.action,
            WriteAction::CreateTable { .. } | WriteAction::CreateView { .. }
        );
        let mut search_path = session.get_search_path();
        search_path.retain(|it| is_valid_name(it) && !is_system_namespace(it));
        let search_path = search_path.iter().map(|it| session.qualify_namespace(it)).collect();
        let mut namespaces = namespace.map_or(search_path, |it| vec![it]);
        if is_creation && namespaces.len() > 1 {
            namespaces = vec![self.find_creation_namespace(session, namespaces, &name).await?];
        }
        for namespace in &namespaces {
            if namespaces.len() > 1
                && !grants.can_read_table(namespace, &name)
                && grants.check_write(namespace, Some(&name)).is_err()
            {
                continue;
            } else if namespaces.len() == 1 {
                grants.check_write(namespace, Some(&name))?;
            }
            if let Some(object) = self.committer.load_object(namespace, &name).await? {
                return grants
                    .check_write(namespace, Some(&name))
                    .map(|()| (namespace.clone(), name, Some(object)));
            }
            if self.committer.reads_directories(namespace) {
                match self.catalog.inspect_object(namespace, &name).await {
                    Err(Error { kind: ErrorKind::UndefinedTable, .. }) => {}
                    // Another writer has just created it.
                    Ok(_)
                        if let Some(object) =
                            self.committer.load_object(namespace, &name).await? =>
                    {
                        grants.check_write(namespace, Some(&name))?;
                        return Ok((namespace.clone(), name, Some(object)));
                    }
                    found => {
                        return Err(found.err().unwrap_or_else(|| {
                            create_unsupported_error(format!(
                                "\"{namespace}.{name}\", which is not an Iceberg table,"
                            ))
                        }));
                    }
                }
            }
        }
        let namespace = namespaces.into_iter().next().ok_or_else(|| {
            Error::new(ErrorKind::UndefinedSchema, format!("no schema is selected for \"{name}\""))
        })?;
        if is_creation {
            self.check_namespace(&namespace).await?;
        }
        Ok((namespace, name, None))
    }

    /// Returns the first of `namespaces` that exists for the user, or else the first of all.
    async fn find_creation_namespace(
        &self,
        session: &Session,
        mut namespaces: Vec<String>,
        name: &str,
    ) -> Result<String> {
        let grants = session.get_grants();
        let is_visible = |namespace: &&String| {
            grants.can_list_namespace(namespace)
                || grants.check_write(namespace, Some(name)).is_ok()
        };
        for namespace in namespaces.iter().filter(is_visible) {
            // `CREATE SCHEMA` leaves no trace in a directory, so there each schema that the path names exists.
            let is_implicit = *namespace == session.qualify_namespace(session.get_user());
            let exists = match is_implicit && self.committer.reads_directories(namespace) {
                true => self.catalog.has_objects(namespace).await,
                false => self.committer.has_namespace(namespace).await,
            };
            match exists {
                Ok(true) => return Ok(namespace.clone()),
                Ok(false) | Err(Error { kind: ErrorKind::PermissionDenied, .. }) => {}
                Err(error) => return Err(error),
            }
        }
        Ok(namespaces.swap_remove(0))
    }

    async fn check_namespace(&self, namespace: &str) -> Result<()> {
        match self.committer.has_namespace(namespace).await? {
            true => Ok(()),
            false => Err(Error::new(
                ErrorKind::UndefinedSchema,
                format!("schema \"{}\" does not exist", format_namespace(namespace)),
            )),
        }
    }

    async fn plan_creation(
        &self,
        target: &Target<'_>,
        columns: &Fields,
        definition: &TableDefinition,
        on_conflict: OnConflict,
    ) -> Result<(Change, FileLayout)> {
        let mut draft = json!({
            "format-version": 2,
            "table-uuid": Uuid::new_v4(),
            "last-sequence-number": 0,
            "last-updated-ms": self.get_timestamp_ms(),
            "current-schema-id": 0,
            "default-spec-id": 0,
            "default-sort-order-id": 0,
            "sort-orders": [{"order-id": 0, "fields": []}],
        });
        let (schema, last_column_id) = build_schema(&draft, columns, definition)?;
        let spec = build_spec(&draft, &schema, definition)?;
        draft["properties"] = create_properties(&Value::Null, &schema, columns, definition);
        let last_partition_id = FIRST_PARTITION_FIELD_ID - 1 + definition.partitioning.len() as i64;
        (draft["last-column-id"], draft["last-partition-id"]) =
            (last_column_id.into(), last_partition_id.into());
        (draft["schemas"], draft["partition-specs"]) = (json!([schema]), json!([spec]));
        RowShaper::new(&target.create_current_layout(&draft)?)?;

        let staging = self.committer.stage_table(&target.namespace, &target.name, draft.clone());
        let staged = match staging.await {
            // S3 Tables stages no table. The server then chooses the UUID, so a property marks the table.
            Err(Error { kind: ErrorKind::InvalidParameter, .. })
                if !definition.has_rows
                    && !self.committer.replaces_metadata_file(&target.namespace) =>
            {
                draft["properties"][WRITE_ID_KEY] = target.plan_id.to_string().into();
                draft
            }
            staged => staged?,
        };
        check_format(&staged)?;
        let mut layout = target.create_current_layout(&staged)?;
        if self.committer.reads_directories(&target.namespace) {
            // Readers skip a name that begins with an underscore, so the table is absent until its commit.
            layout.directory_url = format!(
                "{}/_{:016x}",
                staged["location"].as_str().unwrap_or_default(),
                target.plan_id
            );
            layout.metadata_url = layout.directory_url.clone();
        }
        Ok((Change::CreateTable { staged, may_exist: on_conflict == OnConflict::Skip }, layout))
    }
}

/// The table keeps its UUID and its history.
fn plan_replacement(
    target: &Target,
    columns: &Fields,
    definition: &TableDefinition,
) -> Result<(Change, FileLayout)> {
    let table = target.get_writable_table()?;
    let metadata = &table.metadata;
    let (mut schema, last_column_id) = build_schema(metadata, columns, definition)?;
    let mut spec = build_spec(metadata, &schema, definition)?;
    let mut sort_order = json!({"order-id": 0, "fields": []});
    let properties = create_properties(&metadata["properties"], &schema, columns, definition);
    let mut updates = vec![json!({"action": "set-properties", "updates": properties})];
    for (item, field, list, id_key, select_action) in [
        (&mut schema, "schema", "schemas", "schema-id", "set-current-schema"),
        (&mut spec, "spec", "partition-specs", "spec-id", "set-default-spec"),
        (&mut sort_order, "sort-order", "sort-orders", "order-id", "set-default-sort-order"),
    ] {
        let equal = find_equal_item(&metadata[list], item);
        match equal {
            Some(equal) => *item = equal.clone(),
            None => {
                let max_id =
                    list_items(&metadata[list]).iter().filter_map(|it| it[id_key].as_i64()).max();
                item[id_key] =
                    max_id.filter(|_| field != "sort-order").map_or(0, |it| it + 1).into();
                let mut update = json!({"action": format!("add-{field}"), field: item});
                if field == "schema" {
                    update["last-column-id"] = last_column_id.into();
                }
                updates.push(update);
            }
        }
        updates.push(json!({"action": select_action, format!("{field}-id"): equal.map_or(json!(-1), |it| it[id_key].clone())}));
    }
    let expected_fields = select_fields(
        metadata,
        &["format-version", "schemas", "partition-specs", "last-column-id", "last-partition-id"],
    );
    let change = Change::UpdateTable {
        uuid: table.get_uuid().to_owned(),
        expected_fields,
        keeps_rows: false,
        read_snapshot_id: None,
        updates,
    };
    Ok((change, target.create_layout(metadata, &schema, &spec)))
}

/// Also returns the last column ID of a table with `metadata` and this schema.
fn build_schema(
    metadata: &Value,
    columns: &Fields,
    definition: &TableDefinition,
) -> Result<(Value, i64)> {
    let mut builder = SchemaBuilder { last_id: metadata["last-column-id"].as_i64().unwrap_or(0) };
    let mut fields = builder.convert_fields(columns, metadata)?;
    for (index, column) in columns.iter().enumerate() {
        fields[index]["required"] = definition.required_columns.contains(column.name()).into();
        for (_, comment) in definition.column_comments.iter().filter(|it| it.0 == *column.name()) {
            fields[index]["doc"] = comment.as_str().into();
        }
    }
    Ok((json!({"type": "struct", "schema-id": 0, "fields": fields}), builder.last_id))
}

/// A field that an earlier spec of `metadata` has keeps its ID.
fn build_spec(metadata: &Value, schema: &Value, definition: &TableDefinition) -> Result<Value> {
    let mut last_id =
        metadata["last-partition-id"].as_i64().unwrap_or(0).max(FIRST_PARTITION_FIELD_ID - 1);
    let mut fields = Vec::<Value>::new();
    for (column, transform) in &definition.partitioning {
        let source_id = &schema["fields"][find_columns(
            &parse_fields(schema)?,
            std::slice::from_ref(column),
            Dialect::Postgres,
        )?[0]]["id"];
        let is_same = |it: &&Value| it["source-id"] == *source_id && it["transform"] == **transform;
        let name = match transform.split('[').next() {
            Some("identity") | None => column.clone(),
            Some("truncate") => format!("{column}_trunc"),
            Some(kind) => format!("{column}_{kind}"),
        };
        let is_column = name != *column
            && find_item(&schema["fields"], "name", &name.as_str().into()).is_some();
        if is_column || fields.iter().any(|it| it["name"] == *name) {
            return Err(Error::new(
                ErrorKind::InvalidParameter,
                format!("the partition field {name:?} repeats the name of another or of a column"),
            ));
        }
        let mut earlier = list_partition_fields(metadata);
        let id =
            earlier.find(is_same).and_then(|it| it["field-id"].as_i64()).unwrap_or_else(|| {
                last_id += 1;
                last_id
            });
        fields.push(
            json!({"name": name, "transform": transform, "source-id": source_id, "field-id": id}),
        );
    }
    Ok(json!({"spec-id": 0, "fields": fields}))
}

/// Returns the properties that a new definition sets. `previous` are those of the table that it replaces.
fn create_properties(
    previous: &Value,
    schema: &Value,
    columns: &Fields,
    definition: &TableDefinition,
) -> Value {
    let mut properties = json!({"write.parquet.compression-codec": "zstd"});
    let no_rules = previous.get(COLUMN_RULES_PROPERTY).map(|_| "{}".to_owned());
    if let Some(rules) = format_column_rules(schema, columns).or(no_rules) {
        properties[COLUMN_RULES_PROPERTY] = rules.into();
    }
    if let Some(comment) = &definition.comment {
        properties["comment"] = comment.as_str().into();
    }
    properties
}

fn select_fields(metadata: &Value, keys: &[&str]) -> Value {
    keys.iter().map(|&key| (key, metadata[key].clone())).collect()
}

/// Splits `[[<catalog>.]<namespace>.]<name>` into the qualified namespace and the name.
fn split_name(session: &Session, parts: &[String]) -> Result<(Option<String>, String)> {
    let report_undefined = |message| Error::new(ErrorKind::UndefinedSchema, message);
    let (catalog, namespace, name) = match parts {
        [name] => (None, None, name),
        [namespace, name] => (session.get_catalog(), Some(namespace), name),
        [catalog, namespace, name] => {
            let catalog = session.resolve_catalog(catalog);
            (catalog.map_err(|error| report_undefined(error.message))?, Some(namespace), name)
        }
        _ => return Err(report_undefined(format!("{:?} has too many parts", parts.join(".")))),
    };
    // `$` introduces a metadata table.
    if !is_valid_name(name)
        || name.contains('$')
        || namespace.is_some_and(|it| !is_valid_name(it) || is_system_namespace(it))
    {
        return Err(Error::new(
            ErrorKind::InvalidParameter,
            format!("{:?} cannot be written", parts.join(".")),
        ));
    }
    Ok((namespace.map(|it| qualify_namespace(catalog, it)), name.clone()))
}

pub(crate) fn is_system_namespace(name: &str) -> bool {
    ["information_schema", "pg_catalog", "pg_temp", "system", "$user"].contains(&name)
}
