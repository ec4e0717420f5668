//! Trino's functions whose names PostgreSQL does not have.

use shoal_functions::{characters, datetime, json, patterns, regex, text};

use super::Definition::*;
use super::{Function, define};
use crate::types::Typer;

#[rustfmt::skip]
pub(super) const FUNCTIONS: &[Function] = &[
    // Dates and times
    define("year", "any", Sql("extract(year FROM x1)::bigint")),
    define("quarter", "any", Sql("extract(quarter FROM x1)::bigint")),
    define("month", "any", Sql("extract(month FROM x1)::bigint")),
    define("week week_of_year", "any", Sql("extract(week FROM x1)::bigint")),
    define("year_of_week yow", "any", Sql("extract(isoyear FROM x1)::bigint")),
    define("day day_of_month", "any", Sql("extract(day FROM x1)::bigint")),
    define("day_of_week dow", "any", Sql("extract(isodow FROM x1)::bigint")),
    define("day_of_year doy", "any", Sql("extract(doy FROM x1)::bigint")),
    define("hour", "any", Sql("extract(hour FROM x1)::bigint")),
    define("minute", "any", Sql("extract(minute FROM x1)::bigint")),
    define("second", "any", Sql("extract(microsecond FROM x1)::bigint / 1000000")),
    define("millisecond", "any", Sql("extract(microsecond FROM x1)::bigint / 1000 % 1000")),
    define("last_day_of_month", "any", Sql("(date_trunc('month', x1::date::timestamp) + INTERVAL '1 month -1 day')::date")),
    define("date_add", "text, int8, datetime", rule!(bind_date_add)),
    define("date_diff", "text, datetime, datetime", rule!(bind_date_diff)),
    define("from_unixtime", "float8", Sql("to_timestamp(floor(x1 * 1000 + 0.5) / 1000)")),
    define("to_unixtime", "timestamptz", Sql("extract(epoch FROM x1)::float8")),
    define("from_iso8601_date", "any", Sql("x1::date")),
    define("from_iso8601_timestamp", "text", ZonedKernel(text::PARSE_ISO_8601, "timestamptz")),
    define("to_iso8601", "datetime", rule!(bind_to_iso8601)),
    define("with_timezone", "timestamp, text", ZonedKernel(datetime::WITH_TIME_ZONE, "timestamptz")),
    define("current_timezone", "", rule!(bind_session_value)),
    define("date_format", "any, text", Sql(r#"to_char(x1, "$translate_mysql_pattern"(x2))"#)),
    define("$translate_mysql_pattern", "text", Kernel(patterns::TRANSLATE_MYSQL, "text")),
    define("format_datetime", "any, text", Sql(r#"to_char(x1, "$translate_joda_pattern"(x2))"#)),
    define("$translate_joda_pattern", "text", Kernel(patterns::TRANSLATE_JODA, "text")),
    define("date_parse", "text, text", rule!(bind_strict_parse)),
    define("parse_datetime", "text, text", rule!(bind_strict_parse)),

    // JSON
    define("json_extract", "json, text", Kernel(json::EXTRACT, "trino_json")),
    define("json_parse json_format", "json", Sql("json_extract(x1::json, '$')")),
    define("json_extract_scalar", "json, text", Sql(r#"CASE WHEN left(json_extract(x1, x2), 1) NOT IN ('[', '{')
        THEN "$json_unquote"(json_extract(x1, x2)) END"#)),
    define("json_size", "json, text", Sql(r#""$json_size"(json_extract(x1, x2))::bigint"#)),
    define("json_array_length", "json", Sql(r#"CASE WHEN json_extract(x1, '$') LIKE '[%' THEN "$json_size"(x1)::int END"#)),
    define("$json_size", "json", Kernel(json::COUNT_CHILDREN, "text")),

    // Text
    define("regexp_extract", "text, text, int4=0", Kernel(regex::java::EXTRACT, "text")),
    define("regexp_extract_all", "text, text, int4=0", Kernel(regex::java::EXTRACT_ALL, "text[]")),
    define("split", "text, text, int4=2147483647", Kernel(characters::SPLIT, "text[]")),

    // Arrays and maps
    define("element_at", "array, int8", Sql("array_element(x1, x2)")),
    define("element_at", "any, any", rule!(bind_map_element)),
    define("contains", "text, text", Builtin),
    define("contains", "array, any", Sql("CASE WHEN x2 IS NOT NULL THEN x2 = ANY (x1) END")),
    define("sequence", "any, any, any?", rule!(bind_sequence)),
    define("flatten", "array", Builtin),
    define("array_distinct", "array", rule!(bind_array_selection)),
    define("array_except", "array, array", rule!(bind_array_selection)),
    define("array_intersect", "array, array", rule!(bind_array_selection)),
    define("array_union", "array, array", rule!(bind_array_selection)),
    define("arrays_overlap", "array, array", Sql("x1 && x2 OR CASE WHEN list_length(x1) * list_length(x2) = 0 \
        OR x1 @> x1 AND x2 @> x2 THEN false END")),
    define("array_join", "array, text", Sql("array_to_string(x1::text[], x2)")),
    define("array_join", "array, text, text", Sql("CASE WHEN x3 IS NOT NULL THEN array_to_string(x1::text[], x2, x3) END")),
    define("array_max", "array", Sql("CASE WHEN list_length(array_compact(x1)) = list_length(x1) THEN list_max(x1) END")),
    define("array_min", "array", Sql(r#"CASE WHEN list_length(array_compact(x1)) = list_length(x1) THEN "$array_min"(x1) END"#)),
    define("$array_min", "array", rule!(bind_array_selection)),
    define("map", "any, any", rule!(bind_map_of_arrays)),
    define("map_keys", "any", rule!(bind_map_parts)),
    define("map_values", "any", rule!(bind_map_parts)),
    define("map_entries", "any", rule!(bind_entries)),

    // Other scalar functions
    define("if", "bool, any", Sql("CASE WHEN x1 THEN x2 END")),
    define("if", "bool, any, any", Sql("CASE WHEN x1 THEN x2 ELSE x3 END")),
    define("try", "any", rule!(bind_try)),
    define("log2", "float8", rule!(bind_partial_function)),
    define("rand", "", Volatile(r#""$random"()"#)),
    define("uuid", "", Volatile(r#""$uuid"()"#)),

    // Aggregates
    define("count_if", "bool", Aggregate(Typer::bind_count_if)),
    define("approx_distinct", "any, float8?", Aggregate(Typer::bind_approximate_distinct)),
    define("approx_percentile", "any, any", Aggregate(Typer::bind_approximate_percentile)),
    define("histogram", "any", Aggregate(Typer::bind_collection)),
    define("max_by", "any, any, int8?", Aggregate(Typer::bind_extreme_row)),
    define("min_by", "any, any, int8?", Aggregate(Typer::bind_extreme_row)),
    define("$any_value arbitrary", "any", OrderedAggregate(Typer::bind_any_value)),
    define("map_agg", "any, any", OrderedAggregate(Typer::bind_collection)),
    define("$string_agg listagg", "printable, text=", OrderedAggregate(Typer::bind_plain_aggregate)),
    define("$string_agg listagg", "printable, text=", OrderedSet(Typer::bind_plain_aggregate)),
];
