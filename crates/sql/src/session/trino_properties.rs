//! Trino's session properties, as settings.

use shoal_core::Result;

use super::create_setting_error;
use super::settings::parse_timeout;

/// These choose among Trino's plans or divide its resources, and change no answer. A name may have
/// a catalog before it.
const IGNORED_PROPERTIES: &str = "allow_pushdown_into_connectors colocated_join \
    dictionary_aggregation distinct_aggregations_strategy distributed_sort dynamic_filtering_wait_timeout \
    enable_dynamic_filtering enable_large_dynamic_filters exchange_compression \
    exchange_compression_codec execution_policy hash_partition_count initial_splits_per_node \
    iterative_optimizer_timeout join_distribution_type join_max_broadcast_table_size \
    join_reordering_strategy mark_distinct_strategy max_hash_partition_count max_reordered_joins \
    min_hash_partition_count optimize_hash_generation optimize_metadata_queries \
    projection_pushdown_enabled push_aggregation_through_outer_join \
    push_partial_aggregation_through_join query_max_memory query_max_memory_per_node \
    query_max_planning_time query_max_stage_count query_max_total_memory query_priority \
    redistribute_writes resource_overcommit retry_policy scale_writers spill_enabled \
    statistics_enabled task_concurrency task_max_writer_count task_min_writer_count \
    task_writer_count use_preferred_write_partitioning";

const TIME_LIMIT_PROPERTIES: [&str; 2] = ["query_max_execution_time", "query_max_run_time"];

/// The values of [`TIME_LIMIT_PROPERTIES`], which both stand for `statement_timeout`.
#[derive(Clone, Debug, Default)]
pub(super) struct TimeLimits([Option<String>; 2]);

impl TimeLimits {
    /// Sets or resets the property `name`, or `statement_timeout` itself. Returns the limit that applies.
    pub(super) fn replace_limit(&mut self, name: &str, value: Option<String>) -> Option<String> {
        let Some(index) = TIME_LIMIT_PROPERTIES.iter().position(|it| *it == name) else {
            *self = Self::default();
            return value;
        };
        self.0[index] = value;
        self.0.iter().flatten().min_by_key(|it| parse_timeout(it)).cloned()
    }
}

/// Returns the setting that the property `name` stands for, or `None` if it has no effect.
pub(super) fn find_setting_name(name: &str) -> Option<&str> {
    let unqualified = name.rsplit('.').next().unwrap_or(name);
    match name {
        _ if TIME_LIMIT_PROPERTIES.contains(&name) => Some("statement_timeout"),
        "time_zone_id" => Some("TimeZone"),
        _ if IGNORED_PROPERTIES.split(' ').any(|ignored| ignored == unqualified) => None,
        _ => Some(name),
    }
}

/// Returns the value of the property `name` in the syntax of its setting.
pub(super) fn convert_value(name: &str, value: &str) -> Result<String> {
    match name {
        _ if TIME_LIMIT_PROPERTIES.contains(&name) => convert_duration(name, value.trim()),
        "time_zone_id" => Ok(convert_time_zone(value.trim())),
        _ => Ok(value.to_owned()),
    }
}

fn convert_duration(name: &str, value: &str) -> Result<String> {
    let (number, unit) = value.split_at(value.find(char::is_alphabetic).unwrap_or(value.len()));
    let unit_millis = match unit {
        "ms" => 1.0,
        "s" => 1e3,
        "m" => 6e4,
        "h" => 36e5,
        "d" => 864e5,
        _ => f64::NAN,
    };
    match number.trim().parse::<f64>().map(|number| number * unit_millis) {
        // Trino's default of 100 days exceeds the setting's range, and 0 would turn it off.
        Ok(millis) if millis >= 0.0 => Ok(millis.clamp(1.0, i32::MAX.into()).to_string()),
        _ => Err(create_setting_error(format!(
            "invalid value {value:?} for property {name:?}: expected a number with ms, s, m, h or d"
        ))),
    }
}

/// Trino's offsets are positive east of Greenwich, and the setting's are positive west of it.
fn convert_time_zone(zone: &str) -> String {
    let offset = ["GMT", "UTC", "UT"].iter().find_map(|it| zone.strip_prefix(it)).unwrap_or(zone);
    match offset.split_at_checked(1) {
        Some(("+", digits)) => format!("<{offset}>-{digits}"),
        Some(("-", digits)) => format!("<{offset}>+{digits}"),
        _ if zone == "Z" => "UTC".to_owned(),
        _ => zone.to_owned(),
    }
}
