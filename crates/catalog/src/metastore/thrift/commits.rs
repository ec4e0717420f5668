//! Commits to Iceberg tables in a Hive metastore.
//!
//! A commit takes the table's lock, because other writers rely on that alone. But a lock expires while its
//! holder is paused, so the commit is also conditional (HIVE-26882), and is refused where it cannot be.

use std::time::Duration;

use async_trait::async_trait;
use shoal_core::{Error, ErrorKind, Result};
use thrift::protocol::TType;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::client::{Exception, Reply};
use super::value::Value;
use super::{
    TABLE_DATABASE, TABLE_NAME, TABLE_PARAMETERS, TABLE_PARTITION_KEYS, TABLE_STORAGE, TABLE_TYPE,
    ThriftCatalog, decode_table, is_plain_name,
};
use crate::ObjectKind;
use crate::commit::{
    CatalogChange, CommitError, CommitResult, Pointer, PointerStore, StoredObject, refuse_change,
    report_outdated_base,
};
use crate::hive::{METADATA_LOCATION_KEY, create_iceberg_parameters};
use crate::metastore::create_service_error;
use crate::metastore::iceberg_definition::{has_new_schema, list_columns, list_statistics};
use crate::metastore::retries::send_once;

/// A request without a reply keeps the lock for this long. No write is confirmed later than that.
const PENDING_REQUEST_TIMEOUT: Duration = Duration::from_secs(75);
const MAX_RESEND_COUNT: usize = 3;
const POLL_INTERVAL: Duration = Duration::from_secs(1);

const STORAGE_COLUMNS: i16 = 1;

/// The `InvalidOperationException` of `alter_table_with_environment_context`.
const INVALID_OPERATION: i16 = 1;
/// The start of the message of a failed condition.
const MODIFIED_MESSAGE: &str = "The table has been modified";

fn reject_change(exception: Exception) -> CommitError {
    CommitError::Refused(create_service_error(ErrorKind::InvalidParameter, exception.message))
}

fn check_name(name: &str) -> Result<()> {
    let message = || format!("a Hive metastore cannot store the name {name:?}: use lower case");
    is_plain_name(name)
        .then_some(())
        .ok_or_else(|| Error::new(ErrorKind::InvalidParameter, message()))
}

fn encode_columns(table: &StoredObject) -> Value {
    let columns = list_columns(table).into_iter().map(|(field, hive_type)| {
        let name = field["name"].as_str().unwrap_or_default();
        Value::create_struct([(1, name.into()), (2, hive_type.as_str().into())])
    });
    Value::create_list(TType::Struct, Vec::from_iter(columns))
}

impl ThriftCatalog {
    pub(super) async fn send_change(
        &self,
        method: &'static str,
        arguments: Value,
    ) -> Result<Reply> {
        send_once(self.client.call_method(method, arguments, true)).await
    }

    /// The exception `conflict_id` says that the name is taken or gone, and `failure_id` is the
    /// method's `MetaException`. Any other rejects the arguments.
    async fn apply_change(
        &self,
        method: &'static str,
        arguments: Value,
        conflict_id: i16,
        failure_id: i16,
    ) -> CommitResult {
        match self.send_change(method, arguments).await.map_err(CommitError::Uncertain)? {
            Ok(_) => Ok(()),
            Err(exception) if exception.id == conflict_id => Err(CommitError::create_conflict()),
            Err(exception) if exception.id == failure_id => {
                Err(CommitError::from_reply(exception.into_error()))
            }
            Err(exception) => Err(reject_change(exception)),
        }
    }

    /// Replaces `base` by the result of `edit`. A task of its own holds the lock, so that it is released
    /// although this call is dropped, and not before the metastore has finished the request.
    /// `next` is the version to which `edit` points the table, if that is another.
    async fn alter_table(
        &self,
        (namespace, name): (&str, &str),
        base: &StoredObject,
        next: Option<&StoredObject>,
        write_id: Option<u64>,
        edit: impl FnOnce(&mut Value) -> CommitResult + Send + 'static,
    ) -> CommitResult {
        if base.kind == ObjectKind::View {
            return Err(refuse_change("a Hive metastore", "change a view"));
        }
        let (catalog, [namespace, name, base_url]) =
            (self.clone(), [namespace, name, &base.url].map(str::to_owned));
        let (sender, receiver) = oneshot::channel();
        let definition =
            next.map(|it| (it.url.clone(), encode_columns(it), has_new_schema(base, it)));
        tokio::spawn(async move {
            let lock = match catalog.acquire_lock(&namespace, &name, write_id).await {
                Ok(lock) => lock,
                Err(error) => return drop(sender.send(Err(error.into()))),
            };
            let alteration = Alteration {
                catalog: &catalog,
                namespace: &namespace,
                name: &name,
                base_url: &base_url,
            };
            let outcome = match alteration.prepare_table(edit).await {
                Err(error) => Err(error),
                Ok(table) => match alteration.send_table(table.clone(), &base_url).await {
                    Ok(reply) => {
                        let columns = table.get_field(TABLE_STORAGE).get_field(STORAGE_COLUMNS);
                        if let (Ok(_), Some((url, new_columns, is_new))) = (&reply, definition)
                            && (is_new || columns.get_elements().is_empty())
                        {
                            alteration.replace_columns(table, &url, new_columns).await;
                        }
                        convert_reply(reply)
                    }
                    Err(error) => {
                        _ = sender.send(Err(CommitError::Uncertain(error)));
                        _ = timeout(
                            PENDING_REQUEST_TIMEOUT,
                            alteration.wait_for_new_pointer(table),
                        )
                        .await;
                        if !lock.is_inherited {
                            catalog.release_lock(lock).await;
                        }
                        return;
                    }
                },
            };
            if !lock.is_inherited {
                catalog.release_lock(lock).await;
            } else if outcome.is_ok() {
                // If its holder was only slow and has released it, another writer may have read the base.
                if !catalog.is_lock_held(&lock).await
                    && let Ok(lock) = catalog.acquire_lock(&namespace, &name, None).await
                {
                    catalog.release_lock(lock).await;
                }
                // The node that then sees the commit releases the lock.
                let error = Error::new(ErrorKind::Unavailable, "the commit is not yet confirmed");
                return drop(sender.send(Err(CommitError::Uncertain(error))));
            }
            _ = sender.send(outcome);
        });
        receiver
            .await
            .map_err(|error| CommitError::Uncertain(Error::internal(error.to_string())))?
    }
}

/// A change of a table whose lock this node holds.
struct Alteration<'a> {
    catalog: &'a ThriftCatalog,
    namespace: &'a str,
    name: &'a str,
    base_url: &'a str,
}

impl Alteration<'_> {
    /// Returns the table if it still points to `base_url`.
    async fn find_base(&self) -> Result<Option<Value>> {
        let expected = Some((ObjectKind::Table, self.base_url));
        let table = self.catalog.find_table(self.namespace, self.name).await?;
        Ok(table.filter(|it| decode_table(it).find_metadata_url() == expected))
    }

    async fn send_table(&self, table: Value, expected_url: &str) -> Result<Reply> {
        let context = Value::create_map([
            ("DO_NOT_UPDATE_STATS", "true"),
            ("expected_parameter_key", METADATA_LOCATION_KEY),
            ("expected_parameter_value", expected_url),
        ]);
        let arguments = Value::create_struct([
            (1, self.namespace.into()),
            (2, self.name.into()),
            (3, table),
            (4, Value::create_struct([(1, context)])),
        ]);
        self.catalog.send_change("alter_table_with_environment_context", arguments).await
    }

    /// Gives `columns` to the committed `table`, which points to `url`. By default a metastore refuses
    /// another type at a column's position, so the old columns go first, and the commit needs neither step.
    async fn replace_columns(&self, mut table: Value, url: &str, columns: Value) {
        for columns in [Value::create_list(TType::Struct, []), columns] {
            let mut storage = table.get_field(TABLE_STORAGE).clone();
            storage.set_field(STORAGE_COLUMNS, columns);
            table.set_field(TABLE_STORAGE, storage);
            let reply = self.send_table(table.clone(), url).await;
            if let Err(error) = reply.and_then(|it| it.map_err(Exception::into_error)) {
                return tracing::warn!(%error, "cannot update a table's columns in the metastore");
            }
        }
    }

    /// Returns once a request for `table` can no longer apply. Until then, a writer that got the lock
    /// would read `base_url`, and overwrite the request's result. A lost request is sent again.
    async fn wait_for_new_pointer(&self, table: Value) {
        let mut resend_count = 0;
        loop {
            match self.find_base().await {
                Ok(None) => return,
                Ok(Some(_)) if resend_count < MAX_RESEND_COUNT => {
                    resend_count += 1;
                    if let Ok(Ok(_)) = self.send_table(table.clone(), self.base_url).await {
                        return;
                    }
                }
                _ => {}
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the base after `edit`, if the metastore can store it on a condition.
    async fn prepare_table(
        &self,
        edit: impl FnOnce(&mut Value) -> CommitResult,
    ) -> std::result::Result<Value, CommitError> {
        let mut table = self.find_base().await?.ok_or_else(report_outdated_base)?;

        // This has a false condition and adds a partition key, so every metastore refuses it. Only one
        // that checks conditions does so because of the condition.
        let (mut probe, mut keys) =
            (table.clone(), table.get_field(TABLE_PARTITION_KEYS).get_elements().to_vec());
        keys.push(Value::create_struct([(1, "shoal_probe".into()), (2, "int".into())]));
        probe.set_field(TABLE_PARTITION_KEYS, Value::create_list(TType::Struct, keys));
        match self.send_table(probe, "probe").await? {
            Err(exception) if exception.message.contains(MODIFIED_MESSAGE) => {}
            Err(exception) if exception.id != INVALID_OPERATION => {
                return Err(exception.into_error().into());
            }
            _ => {
                return Err(refuse_change(
                    "a Hive metastore without HIVE-26882 (2.3.10, 4.0)",
                    "commit",
                ));
            }
        }

        edit(&mut table)?;
        Ok(table)
    }
}

fn convert_reply(reply: Reply) -> CommitResult {
    match reply {
        Ok(_) => Ok(()),
        // The metastore repeats a call after a failure of its database, and may find its own change.
        Err(exception) if exception.message.contains(MODIFIED_MESSAGE) => {
            Err(CommitError::Uncertain(exception.into_error()))
        }
        Err(exception) if exception.id == INVALID_OPERATION => Err(reject_change(exception)),
        Err(exception) => Err(CommitError::from_reply(exception.into_error())),
    }
}

#[async_trait]
impl PointerStore for ThriftCatalog {
    async fn find_pointer(&self, namespace: &str, name: &str) -> Result<Option<Pointer>> {
        let Some(table) = self.find_table(namespace, name).await? else { return Ok(None) };
        let (kind, url) = decode_table(&table).get_writable_url(&format!("{namespace}.{name}"))?;
        Ok(Some(Pointer { kind, url, token: ().into() }))
    }

    async fn find_namespace(&self, namespace: &str) -> Result<Option<Option<String>>> {
        let database = self.read_object(
            "get_database",
            Value::create_struct([(1, namespace.into())]),
            Some(1),
        );
        let database = database.await?.filter(|it| *it.get_field(1) == namespace.into());
        Ok(database.map(|it| it.get_field(3).to_text()))
    }

    async fn release_locks(&self, namespace: &str, name: &str, write_id: u64) -> Result<()> {
        self.release_write_locks(namespace, name, write_id).await
    }

    async fn swap_pointer(
        &self,
        namespace: &str,
        name: &str,
        base: Option<&StoredObject>,
        next: &StoredObject,
    ) -> CommitResult {
        if next.kind == ObjectKind::View {
            return Err(refuse_change("a Hive metastore", "change a view"));
        }
        let changes = Value::create_map(create_iceberg_parameters(base, next));
        if let Some(base) = base {
            let statistics = list_statistics(next).map(|(key, value)| (key.to_owned(), value));
            let edit = move |table: &mut Value| {
                let mut parameters = table.get_field(TABLE_PARAMETERS).to_text_map();
                parameters.extend(changes.to_text_map().into_iter().chain(statistics));
                let entries =
                    parameters.iter().filter_map(|(key, value)| Some((&**key, value.as_deref()?)));
                table.set_field(TABLE_PARAMETERS, Value::create_map(entries));
                Ok(())
            };
            let write_id = next.metadata["current-snapshot-id"].as_u64();
            return self.alter_table((namespace, name), base, Some(next), write_id, edit).await;
        }
        check_name(name)?;
        let serde = Value::create_struct([(
            2,
            "org.apache.hadoop.hive.serde2.lazy.LazySimpleSerDe".into(),
        )]);
        let storage = Value::create_struct([
            (STORAGE_COLUMNS, encode_columns(next)),
            (2, next.metadata["location"].as_str().unwrap_or_default().into()),
            (3, "org.apache.hadoop.mapred.FileInputFormat".into()),
            (4, "org.apache.hadoop.mapred.FileOutputFormat".into()),
            (7, serde),
        ]);
        let table = Value::create_struct([
            (TABLE_NAME, name.into()),
            (TABLE_DATABASE, namespace.into()),
            (TABLE_STORAGE, storage),
            (TABLE_PARTITION_KEYS, Value::create_list(TType::Struct, [])),
            (TABLE_PARAMETERS, changes),
            (TABLE_TYPE, "EXTERNAL_TABLE".into()),
        ]);
        self.apply_change("create_table", Value::create_struct([(1, table)]), 1, 3).await
    }

    async fn change_name(
        &self,
        namespace: &str,
        name: &str,
        change: CatalogChange<'_>,
    ) -> CommitResult {
        let no = || Value::Bool(false);
        match change {
            CatalogChange::Rename { base, namespace: new_namespace, name: new_name, write_id } => {
                check_name(new_name)?;
                let [new_namespace, new_name] = [new_namespace, new_name].map(Value::from);
                let edit = move |table: &mut Value| {
                    // The metastore would move the directory, to which the metadata has absolute paths.
                    if !decode_table(table).has_parameter("EXTERNAL", "TRUE") {
                        return Err(refuse_change("a Hive metastore", "rename a managed table"));
                    }
                    table.set_field(TABLE_DATABASE, new_namespace);
                    table.set_field(TABLE_NAME, new_name);
                    Ok(())
                };
                self.alter_table((namespace, name), base, None, Some(write_id), edit).await
            }
            CatalogChange::Drop { .. } => {
                let arguments =
                    Value::create_struct([(1, namespace.into()), (2, name.into()), (3, no())]);
                self.apply_change("drop_table", arguments, 1, 2).await
            }
            CatalogChange::CreateNamespace => {
                check_name(namespace)?;
                let database = Value::create_struct([(1, namespace.into())]);
                self.apply_change("create_database", Value::create_struct([(1, database)]), 1, 3)
                    .await
            }
            // It neither deletes files nor cascades.
            _ => {
                let arguments = Value::create_struct([(1, namespace.into()), (2, no()), (3, no())]);
                self.apply_change("drop_database", arguments, 1, 3).await
            }
        }
    }
}
