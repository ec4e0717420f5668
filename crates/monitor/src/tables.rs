//! The columns of the system tables and of the query log's files.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, Float64Array, Int64Array, RecordBatch, StringArray, TimestampMicrosecondArray,
};
use arrow::datatypes::{DataType, Field, Schema};
use shoal_core::split_user_name;

use crate::log_files::PARTITION_COLUMN;
use crate::resources::ResourceUse;
use crate::{CostRanking, NodeRecord, NodeStatus, Overview, QueryRecord};

/// Returns the rows of `system.queries`. The schema does not depend on `records`.
pub fn create_query_batch(records: &[Arc<QueryRecord>]) -> RecordBatch {
    let table = Columns(records);
    create_batch(list_logged_columns(records).chain([
        ("memory_bytes", table.collect_counts(|it| Some(it.usage?.memory_bytes))),
        ("spill_bytes", table.collect_counts(|it| Some(it.usage?.spill_bytes))),
        ("network_bytes", table.collect_counts(|it| Some(it.usage?.network_bytes))),
        ("ledger_bytes", table.collect_counts(|it| Some(it.usage?.ledger_bytes))),
        ("waiting_for", table.collect_text(|it| it.waiting_for.as_ref())),
    ]))
}

/// Returns the rows of a file of the query log.
pub(crate) fn create_log_batch(records: &[Arc<QueryRecord>]) -> RecordBatch {
    create_batch(list_logged_columns(records))
}

fn list_logged_columns(records: &[Arc<QueryRecord>]) -> impl Iterator<Item = NamedColumn> {
    let table = Columns(records);
    IntoIterator::into_iter([
        ("query_id", table.collect_text(|it| Some(it.query_id))),
        ("state", table.collect_text(|it| Some(it.state.get_name()))),
        ("user_name", table.collect_text(|it| Some(split_user_name(&it.user).1))),
        ("workload_class", table.collect_text(|it| Some(it.workload_class))),
        ("query", table.collect_text(|it| Some(&it.sql))),
        ("tables", table.collect_text(|it| Some(it.tables.join(", ")))),
        ("driver", table.collect_text(|it| Some(it.driver))),
        ("started_at", table.collect_times(|it| Some(it.started_at_micros))),
        ("elapsed_ms", table.collect_millis(|it| Some(it.elapsed_micros))),
        ("catalog_ms", table.collect_millis(|it| Some(it.planning?.catalog_micros))),
        ("planning_ms", table.collect_millis(|it| Some(it.planning?.planning_micros))),
        ("commit_ms", table.collect_millis(|it| it.commit_micros)),
        ("compute_ms", table.collect_millis(|it| Some(it.compute_micros))),
        ("input_bytes", table.collect_counts(|it| Some(it.input_bytes))),
        ("row_count", table.collect_counts(|it| it.row_count)),
        ("task_count", table.collect_counts(|it| Some(it.task_count))),
        ("finished_task_count", table.collect_counts(|it| Some(it.finished_task_count))),
        ("stolen_task_count", table.collect_counts(|it| Some(it.stolen_task_count))),
        ("copied_task_count", table.collect_counts(|it| Some(it.copied_task_count))),
        ("node_count", table.collect_counts(|it| Some(it.node_count.into()))),
        ("takeover_count", table.collect_counts(|it| Some(it.takeover_count.into()))),
        ("error_code", table.collect_text(|it| Some(it.error.as_ref()?.kind.get_sqlstate()))),
        ("error_message", table.collect_text(|it| it.error.as_ref())),
        ("application_name", table.collect_text(|it| Some(&it.application_name))),
        ("authenticated_user", table.collect_text(|it| Some(split_user_name(&it.user).0))),
        ("group_name", table.collect_text(|it| it.group.as_ref())),
        ("peak_memory_bytes", table.collect_counts(|it| Some(it.peak_memory_bytes))),
        ("read_bytes", table.collect_counts(|it| Some(it.read_bytes))),
        ("output_bytes", table.collect_counts(|it| Some(it.output_bytes))),
        ("spilled_bytes", table.collect_counts(|it| Some(it.spilled_bytes))),
        ("fingerprint", table.collect_text(|it| it.fingerprint)),
        ("abandoned_after_ms", table.collect_millis(|it| it.abandoned_after_micros)),
    ])
}

/// Returns `system.query_log` while it has no file.
pub fn create_empty_log_batch() -> RecordBatch {
    let mut fields = create_log_batch(&[]).schema().fields().to_vec();
    fields.push(Arc::new(Field::new(PARTITION_COLUMN, DataType::Date32, true)));
    RecordBatch::new_empty(Arc::new(Schema::new(fields)))
}

/// Returns the rows of `system.nodes`. The schema does not depend on `records`.
pub fn create_node_batch(records: &[NodeRecord]) -> RecordBatch {
    let table = Columns(records);
    let collect_counts = |get_count: fn(&NodeStatus) -> u64| {
        table.collect_counts(|it| it.status.as_ref().map(get_count))
    };
    let cpu_seconds = records.iter().map(|it| Some(it.status.as_ref()?.cpu_seconds));
    create_batch([
        ("node_id", table.collect_text(|it| Some(it.node_id))),
        ("state", table.collect_text(|it| Some(it.get_state_name()))),
        ("peer_address", table.collect_text(|it| Some(it.peer_address))),
        ("version", table.collect_text(|it| Some(&it.status.as_ref()?.version))),
        ("started_at", table.collect_times(|it| Some(it.status.as_ref()?.started_at_micros))),
        ("thread_count", collect_counts(|status| status.thread_count.into())),
        ("running_query_count", collect_counts(|status| status.running_query_count.into())),
        ("cpu_seconds", Arc::new(Float64Array::from_iter(cpu_seconds))),
        ("memory_bytes", collect_counts(|status| status.memory_bytes)),
        ("memory_limit_bytes", collect_counts(|status| status.memory_limit_bytes)),
        ("zone", table.collect_text(|it| it.zone.as_ref())),
    ])
}

/// Returns the rows of `system.costs`. The schema does not depend on `rankings`.
pub fn create_cost_batch(rankings: &[CostRanking]) -> RecordBatch {
    let rows = rankings.iter().flat_map(|ranking| ranking.rows.iter().map(|row| (ranking.by, row)));
    let rows: Vec<_> = rows.collect();
    let table = Columns(&rows);
    create_batch([
        ("dimension", table.collect_text(|(dimension, _)| Some(dimension.get_name()))),
        ("name", table.collect_text(|(_, it)| it.name.as_ref())),
        ("query", table.collect_text(|(_, it)| it.sql.as_ref())),
        ("query_count", table.collect_counts(|(_, it)| Some(it.query_count))),
        ("error_count", table.collect_counts(|(_, it)| Some(it.error_count))),
        ("compute_ms", table.collect_millis(|(_, it)| Some(it.compute_micros))),
        ("read_bytes", table.collect_counts(|(_, it)| Some(it.read_bytes))),
        ("store_bytes", table.collect_counts(|(_, it)| Some(it.store_bytes))),
        ("p50_ms", table.collect_millis(|(_, it)| it.p50_micros)),
        ("p99_ms", table.collect_millis(|(_, it)| it.p99_micros)),
        ("slowest_query_id", table.collect_text(|(_, it)| it.slowest_query_id)),
        ("causes", table.collect_text(|(_, it)| Some(it.causes.join(" ")))),
    ])
}

/// Returns the rows of `system.resources`, or without an `overview` only its schema.
pub fn create_resource_batch(overview: Option<&Overview>) -> RecordBatch {
    let intervals = overview.map_or(&[][..], |overview| &overview.resources);
    let table = Columns(intervals);
    let collect_means = |get_mean: fn(&ResourceUse) -> f32| -> ArrayRef {
        let means = intervals.iter().map(|interval| f64::from(get_mean(&interval.resources)));
        Arc::new(Float64Array::from_iter_values(means.map(|mean| (1e3 * mean).round() / 1e3)))
    };
    create_batch([
        ("started_at", table.collect_times(|it| Some(it.start_micros))),
        ("zone", table.collect_text(|it| it.zone.as_ref())),
        ("node_count", collect_means(|it| it.node_count)),
        ("thread_count", collect_means(|it| it.thread_count)),
        ("used_core_count", collect_means(|it| it.used_core_count)),
        ("demand_thread_count", collect_means(|it| it.demand_thread_count)),
        ("cached_bytes", collect_means(|it| it.cached_bytes)),
        ("cache_capacity_bytes", collect_means(|it| it.cache_capacity_bytes)),
        ("memory_bytes_per_second", collect_means(|it| it.memory_read_rate)),
        ("disk_bytes_per_second", collect_means(|it| it.disk_read_rate)),
        ("store_bytes_per_second", collect_means(|it| it.store_read_rate)),
        ("reloaded_bytes_per_second", collect_means(|it| it.reload_rate)),
    ])
}

/// Returns the row of `system.capacity`, or without an `overview` only its schema.
pub fn create_capacity_batch(overview: Option<&Overview>) -> RecordBatch {
    let table = Columns(overview.as_slice());
    create_batch([
        ("bottleneck", table.collect_text(|it| Some(it.capacity.bottleneck?.get_name()))),
        ("active_node_count", table.collect_counts(|it| Some(it.capacity.active_node_count))),
        ("required_node_count", table.collect_counts(|it| Some(it.capacity.required_node_count))),
        ("summary", table.collect_text(|it| Some(&it.capacity.summary))),
    ])
}

type NamedColumn = (&'static str, ArrayRef);

fn create_batch(columns: impl IntoIterator<Item = NamedColumn>) -> RecordBatch {
    let columns = columns.into_iter().map(|(name, array)| (name, array, true));
    RecordBatch::try_from_iter_with_nullable(columns)
        .expect("each column has one value for each record")
}

struct Columns<'a, T>(&'a [T]);

impl<'a, T> Columns<'a, T> {
    fn collect_text<V: ToString>(&self, get_value: impl Fn(&'a T) -> Option<V>) -> ArrayRef {
        let values = self.0.iter().map(|row| Some(get_value(row)?.to_string()));
        Arc::new(StringArray::from_iter(values))
    }

    fn collect_counts(&self, get_count: impl Fn(&T) -> Option<u64>) -> ArrayRef {
        Arc::new(Int64Array::from_iter(self.0.iter().map(|row| Some(get_count(row)? as i64))))
    }

    fn collect_millis(&self, get_micros: impl Fn(&T) -> Option<u64>) -> ArrayRef {
        let values = self.0.iter().map(|row| Some(get_micros(row)? as f64 / 1e3));
        Arc::new(Float64Array::from_iter(values))
    }

    fn collect_times(&self, get_unix_micros: impl Fn(&T) -> Option<u64>) -> ArrayRef {
        let values = self.0.iter().map(|row| Some(get_unix_micros(row)? as i64));
        Arc::new(TimestampMicrosecondArray::from_iter(values).with_timezone("UTC"))
    }
}
