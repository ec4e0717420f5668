//! The functions of Trino's dialect. `tests/trino/functions.sql` calls each, with Trino 434's results.

use std::collections::HashMap;
use std::sync::LazyLock;

use datafusion::common::Result;
use itertools::Itertools;

use self::Definition::*;
use super::split_zoned;
use crate::types::function_table::unpack_arguments;
use crate::types::{AggregateCall, Bound, Typer};

/// One overload. The first one that accepts the arguments is called.
pub(crate) struct Function {
    /// Its names, separated by spaces. Only a definition can call a name that starts with `$`.
    names: &'static str,
    /// Separated by a comma and a space. `t=x` has the default `x`, and `t...` repeats. A capital letter
    /// is a type variable. `C` is `char(n)` if any of its arguments is, and `K` if the first is, because the
    /// function compares them. An argument converts to a concrete type, and keeps its own for one of these:
    ///
    /// - `any`, `integral`, `float`, `decimal`, `char`, `varchar`, `time`, `timestamp`, `timestamptz`, `interval`;
    /// - `temporal`: a date, a time or either timestamp;
    /// - `zoned`: a `timestamptz` that a kernel gets with its zone;
    /// - `pattern`: a regular expression; `function`: a lambda.
    pub(super) parameters: &'static str,
    /// The type of the result, in which `x1` is that of the first argument. If empty, the definition decides.
    pub(crate) result: &'static str,
    pub(crate) definition: Definition,
}

#[derive(Clone, Copy)]
pub(crate) enum Definition {
    /// The kernel of the first name in [`shoal_functions::trino`].
    Kernel,
    /// PostgreSQL's scalar function of this name.
    Postgres(&'static str),
    /// PostgreSQL's function of the first name, on the wall clock of the argument.
    LocalField,
    /// A rule, which gets the first name and the arguments.
    Rule(fn(&Typer, &str, Vec<Bound>) -> Result<Bound>),
    /// An expression in Trino's dialect of the arguments `x1`, `x2` and so on.
    Sql(&'static str),
    /// The binder applies a lambda to the elements of an array.
    HigherOrder,
    /// PostgreSQL's aggregate of this name.
    Aggregate(&'static str),
    AggregateRule(fn(&Typer, AggregateCall) -> Result<Bound>),
    /// As [`Self::Sql`], where each aggregate gets the clauses of the call.
    AggregateSql(&'static str),
    /// PostgreSQL's window function of the first name.
    Window,
}

impl Function {
    /// Returns the name by which the definition knows the function.
    pub(crate) fn get_name(&self) -> &'static str {
        self.names.split(' ').next().unwrap_or_default().trim_start_matches('$')
    }

    /// Returns whether it is an aggregate or a window function.
    pub(crate) fn reads_rows(&self) -> bool {
        matches!(self.definition, Aggregate(_) | AggregateRule(_) | AggregateSql(_) | Window)
    }
}

pub(crate) fn list_overloads(name: &str) -> &'static [&'static Function] {
    static OVERLOADS: LazyLock<HashMap<&str, Vec<&Function>>> = LazyLock::new(|| {
        FUNCTIONS
            .iter()
            .flat_map(|it| it.names.split(' ').map(move |name| (name, it)))
            .into_group_map()
    });
    OVERLOADS.get(name).map_or(&[], Vec::as_slice)
}

/// Yields the name of each function that a statement in Trino's dialect can call.
pub fn list_function_names() -> impl Iterator<Item = &'static str> {
    FUNCTIONS
        .iter()
        .flat_map(|it| it.names.split(' '))
        .filter(|name| !name.starts_with('$'))
        .unique()
}

const fn define(
    names: &'static str,
    parameters: &'static str,
    result: &'static str,
    definition: Definition,
) -> Function {
    Function { names, parameters, result, definition }
}

/// Makes a method of [`Typer`] a [`Definition::Rule`]. It may take its arguments as an array.
macro_rules! rule {
    ($method:ident) => {
        Rule(|typer, name, arguments| typer.$method(name, unpack_arguments(arguments)))
    };
}

const FLOAT: Definition = rule!(bind_float_function);
const DIGEST: Definition = AggregateSql("if(count(x1) > 0, ROW(array_agg(x1)))");
const POINT: &str = r#"row("$x" double,"$y" double)"#;
const GEOGRAPHY: &str = r#"row("$longitude" double,"$latitude" double,"$sphere" boolean)"#;

#[rustfmt::skip]
const FUNCTIONS: &[Function] = &[
    // Conditionals and operators
    define("coalesce", "any, any, any...", "", rule!(bind_trino_coalesce)),
    define("nullif", "any, any", "", rule!(bind_trino_nullif)),
    define("if", "boolean, any, any=NULL", "", Sql("CASE WHEN x1 THEN x2 ELSE x3 END")),
    define("greatest", "any, any...", "", rule!(bind_trino_extremum)),
    define("least", "any, any...", "", rule!(bind_trino_extremum)),
    define("typeof", "any", "", rule!(bind_typeof)),
    define("row", "any, any...", "", Rule(|typer, _, fields| typer.bind_trino_row(fields))),
    define("$like", "varchar, varchar, varchar...", "", rule!(bind_trino_like)),
    define("$subscript", "array(T), bigint", "T", Kernel),
    define("$subscript", "map(K,V), K", "V", Kernel),
    define("$subscript", "any, bigint", "", rule!(bind_row_subscript)),

    // Numbers
    define("abs", "integral", "x1", Postgres("abs")),
    define("abs", "decimal", "x1", Postgres("abs")),
    define("abs", "float", "x1", Postgres("abs")),
    define("sign", "integral", "x1", Sql("CASE WHEN x1 > 0 THEN 1 WHEN x1 < 0 THEN -1 WHEN x1 = 0 THEN 0 END")),
    define("sign", "decimal", "decimal(1, 0)", Postgres("sign")),
    define("sign", "float", "", FLOAT),
    define("ceil ceiling floor round", "integral", "", Sql("x1")),
    define("ceil ceiling", "decimal", "", rule!(bind_whole_decimal)),
    define("ceil ceiling", "float", "x1", Postgres("ceil")),
    define("floor", "decimal", "", rule!(bind_whole_decimal)),
    define("floor", "float", "x1", Postgres("floor")),
    define("round", "integral, integer", "x1", Kernel),
    define("round", "decimal", "", rule!(bind_whole_decimal)),
    define("round", "decimal, integer", "", rule!(bind_decimal_rounding)),
    define("round", "float, integer=0", "", FLOAT),
    define("truncate", "integral", "", rule!(bind_whole_decimal)),
    define("truncate", "decimal", "", rule!(bind_whole_decimal)),
    define("truncate", "decimal, integer", "x1", Kernel),
    define("truncate", "float", "", FLOAT),
    define("mod", "any, any", "", Sql("x1 % x2")),
    define("power pow", "double, double", "", FLOAT),
    define("sqrt", "double", "", FLOAT),
    define("cbrt", "double", "", FLOAT),
    define("exp", "double", "", FLOAT),
    define("ln", "double", "", FLOAT),
    define("log10", "double", "", FLOAT),
    define("log2", "double", "", Sql("ln(x1) / ln(2)")),
    define("log", "double, double", "", Sql("ln(x2) / ln(x1)")),
    define("degrees", "double", "", FLOAT),
    define("radians", "double", "", FLOAT),
    define("sin", "double", "", FLOAT),
    define("cos", "double", "", FLOAT),
    define("tan", "double", "", FLOAT),
    define("asin", "double", "", FLOAT),
    define("acos", "double", "", FLOAT),
    define("atan", "double", "", FLOAT),
    define("atan2", "double, double", "", FLOAT),
    define("sinh", "double", "", FLOAT),
    define("cosh", "double", "", FLOAT),
    define("tanh", "double", "", FLOAT),
    define("pi", "", "double", Postgres("pi")),
    define("e", "", "", Sql("exp(1)")),
    define("nan", "", "", Sql("0e0 / 0")),
    define("infinity", "", "", Sql("1e0 / 0")),
    define("is_nan", "double", "boolean", Postgres("isnan")),
    define("is_infinite", "double", "", Sql("abs(x1) = infinity()")),
    define("is_finite", "double", "", Sql("abs(x1) < infinity()")),
    define("random rand", "", "double", Postgres("random")),
    define("random rand", "integral", "x1", Sql("floor(random() * x1)")),
    define("random rand", "T, T", "", Sql("x1 + random(x2 - x1)")),
    define("width_bucket", "double, double, double, bigint", "bigint", Kernel),
    define("$find_bucket width_bucket", "double, array(double)", "bigint", Kernel),
    define("normal_cdf", "double, double, double", "", Sql(r#"if(x2 > 0, "$erfc"((x1 - x3) / (x2 * sqrt(2))) / 2)"#)),
    define("$erfc", "double", "", FLOAT),
    define("cosine_similarity", "map(varchar,double), map(varchar,double)", "", Sql(r#""$dot_product"(x1, x2) / (sqrt("$dot_product"(x1, x1)) * sqrt("$dot_product"(x2, x2)))"#)),
    define("$dot_product", "any, any", "", Sql("reduce(map_entries(x1), 0e0, (total, entry) -> total + entry[2] * coalesce(element_at(x2, entry[1]), 0), total -> total)")),
    define("wilson_interval_lower", "bigint, bigint, double", "", Sql(r#""$wilson_bound"(x1, x2, -x3)"#)),
    define("wilson_interval_upper", "bigint, bigint, double", "", Sql(r#""$wilson_bound"(x1, x2, x3)"#)),
    define("$wilson_bound", "double, double, double", "", Sql("if(x1 BETWEEN 0 AND x2 AND x2 > 0,
        (x1 / x2 + x3 * x3 / (2 * x2) + x3 * sqrt(x1 / x2 * (1 - x1 / x2) / x2 + x3 * x3 / (4 * x2 * x2))) / (1 + x3 * x3 / x2))")),
    define("to_base", "bigint, bigint", "varchar(64)", Kernel),
    define("from_base", "varchar, bigint", "bigint", Kernel),
    define("bitwise_and", "bigint, bigint", "", rule!(bind_trino_bitwise)),
    define("bitwise_or", "bigint, bigint", "", rule!(bind_trino_bitwise)),
    define("bitwise_xor", "bigint, bigint", "", rule!(bind_trino_bitwise)),
    define("bitwise_not", "bigint", "", Sql("bitwise_xor(x1, -1)")),
    define("bitwise_left_shift", "integral, integer", "", rule!(bind_shift)),
    define("bitwise_right_shift", "integral, integer", "", rule!(bind_shift)),
    define("bitwise_right_shift_arithmetic", "integral, integer", "", rule!(bind_shift)),
    define("bit_count", "bigint, bigint", "bigint", Kernel),

    // Distances
    define("great_circle_distance", "double, double, double, double", "double", Kernel),
    define("st_point", "double, double", POINT, Sql("if(x1 + x2 IS NOT NULL, ROW(x1, x2))")),
    define("to_spherical_geography", POINT, GEOGRAPHY, Sql("if(x1 IS NOT NULL, ROW(x1[1], x1[2], true))")),
    define("st_x", POINT, "", Sql("x1[1]")),
    define("st_y", POINT, "", Sql("x1[2]")),
    define("st_distance", "row(X,Y), row(X,Y)", "", Sql("sqrt(pow(x1[1] - x2[1], 2) + pow(x1[2] - x2[2], 2))")),
    define("st_distance", "row(X,Y,Z), row(X,Y,Z)", "", Sql("great_circle_distance(x1[2], x1[1], x2[2], x2[1]) * 1000")),

    // Text
    define("length", "varchar", "bigint", Postgres("length")),
    define("length", "varbinary", "bigint", Postgres("length")),
    define("lower", "char", "", rule!(bind_case_mapping)),
    define("lower", "varchar", "", rule!(bind_case_mapping)),
    define("upper", "char", "", rule!(bind_case_mapping)),
    define("upper", "varchar", "", rule!(bind_case_mapping)),
    define("concat", "varchar, varchar, varchar...", "", rule!(bind_trino_concat)),
    define("concat", "varbinary, varbinary, varbinary...", "", rule!(bind_trino_concat)),
    define("concat_ws", "varchar, varchar, varchar...", "varchar", Kernel),
    define("$concat_elements concat_ws", "varchar, array(varchar)", "varchar", Kernel),
    define("substr substring", "varchar, bigint, bigint=2147483647", "", rule!(bind_trino_substr)),
    define("substr", "varbinary, bigint, bigint=2147483647", "", rule!(bind_trino_substr)),
    define("$btrim trim", "varchar, varchar...", "", rule!(bind_trimming)),
    define("ltrim", "varchar, varchar...", "", rule!(bind_trimming)),
    define("rtrim", "varchar, varchar...", "", rule!(bind_trimming)),
    define("lpad", "varchar, bigint, varchar", "varchar", Kernel),
    define("rpad", "varchar, bigint, varchar", "varchar", Kernel),
    define("replace", "varchar, varchar, varchar=''", "", rule!(bind_replacement)),
    define("translate", "varchar, varchar, varchar", "varchar", Postgres("translate")),
    define("reverse", "varchar", "x1", Postgres("reverse")),
    define("strpos", "varchar, varchar", "bigint", Postgres("strpos")),
    define("strpos", "varchar, varchar, bigint", "bigint", Kernel),
    define("starts_with", "varchar, varchar", "boolean", Postgres("starts_with")),
    define("split", "varchar, varchar, bigint=2147483647", "array(x1)", Postgres("split")),
    define("split_part", "varchar, varchar, bigint", "x1", Kernel),
    define("split_to_map", "varchar, varchar, varchar", "map(varchar, varchar)", Kernel),
    define("split_to_multimap", "varchar, varchar, varchar", "map(varchar, array(varchar))", Kernel),
    define("chr", "bigint", "varchar(1)", Kernel),
    define("codepoint", "varchar(1)", "integer", Postgres("ascii")),
    define("levenshtein_distance", "varchar, varchar", "bigint", Postgres("levenshtein")),
    define("hamming_distance", "varchar, varchar", "bigint", Kernel),
    define("soundex", "varchar", "varchar(4)", Kernel),
    define("luhn_check", "varchar", "boolean", Kernel),
    define("normalize", "varchar, varchar='nfc'", "varchar", Kernel),
    define("format", "varchar, any, any...", "", rule!(bind_trino_format)),
    define("format_number", "double", "varchar", Kernel),
    define("human_readable_seconds", "double", "varchar", Kernel),
    define("uuid", "", "uuid", Postgres("gen_random_uuid")),

    // Regular expressions
    define("regexp_like", "varchar, pattern", "boolean", Kernel),
    define("regexp_count", "varchar, pattern", "bigint", Kernel),
    define("regexp_position", "varchar, pattern", "", Sql(r#""$regexp_position"(x1, x2, 1)"#)),
    define("$regexp_position", "varchar, varchar, integer", "integer", Kernel),
    define("regexp_extract", "varchar, pattern, bigint=0", "x1", Postgres("regexp_extract")),
    define("regexp_extract_all", "varchar, pattern, bigint=0", "array(x1)", Postgres("regexp_extract_all")),
    define("regexp_split", "varchar, pattern", "array(x1)", Kernel),
    define("regexp_replace", "varchar, pattern", "x1", Sql("regexp_replace(x1, x2, '')")),
    define("regexp_replace", "varchar, pattern, varchar", "", rule!(bind_replacement)),
    define("regexp_replace", "varchar, pattern, function", "varchar", Sql(r#"reduce(zip(regexp_split(x1, x2), "$regexp_groups"(x1, x2)),
        '', (text, part) -> text || part[1] || if(part[2] IS NULL, '', x3(part[2])), text -> text)"#)),
    define("$regexp_groups", "varchar, varchar", "array(array(varchar))", Kernel),

    // Bytes and URLs
    define("to_utf8", "varchar", "varbinary", Kernel),
    define("from_utf8", "varbinary", "varchar", Kernel),
    define("to_hex", "varbinary", "varchar", Kernel),
    define("from_hex", "varchar", "varbinary", Kernel),
    define("to_base64", "varbinary", "varchar", Kernel),
    define("from_base64", "varchar", "varbinary", Kernel),
    define("to_base64url", "varbinary", "varchar", Kernel),
    define("from_base64url", "varchar", "varbinary", Kernel),
    define("to_big_endian_64", "bigint", "", Sql(r#""$to_big_endian"(x1, 8)"#)),
    define("to_big_endian_32", "integer", "", Sql(r#""$to_big_endian"(x1, 4)"#)),
    define("$to_big_endian", "bigint, bigint", "varbinary", Kernel),
    define("from_big_endian_64", "varbinary", "bigint", Kernel),
    define("from_big_endian_32", "varbinary", "integer", Kernel),
    define("md5", "varbinary", "varbinary", Kernel),
    define("sha1", "varbinary", "varbinary", Kernel),
    define("sha256", "varbinary", "varbinary", Kernel),
    define("sha512", "varbinary", "varbinary", Kernel),
    define("xxhash64", "varbinary", "varbinary", Kernel),
    define("crc32", "varbinary", "bigint", Kernel),
    define("url_encode", "varchar", "", rule!(bind_replacement)),
    define("url_decode", "varchar", "x1", Kernel),
    define("url_extract_protocol", "varchar", "", Sql(r#""$url_extract"(x1, 'protocol')"#)),
    define("url_extract_host", "varchar", "", Sql(r#""$url_extract"(x1, 'host')"#)),
    define("url_extract_port", "varchar", "", Sql(r#"try_cast("$url_extract"(x1, 'port') AS bigint)"#)),
    define("url_extract_path", "varchar", "", Sql(r#""$url_extract"(x1, 'path')"#)),
    define("url_extract_query", "varchar", "", Sql(r#""$url_extract"(x1, 'query')"#)),
    define("url_extract_fragment", "varchar", "", Sql(r#""$url_extract"(x1, 'fragment')"#)),
    define("$url_extract", "varchar, varchar", "x1", Kernel),
    define("url_extract_parameter", "varchar, varchar", "x1", Kernel),

    // The clock and the session
    define("current_timestamp now", "bigint=3", "", rule!(bind_trino_clock)),
    define("localtimestamp", "bigint=3", "", Sql(r#""$local"(current_timestamp(x1))"#)),
    define("localtime", "", "time(3)", Sql("now()")),
    define("current_date", "", "date", Sql("now()")),
    define("current_timezone", "", "varchar", Rule(|typer, _, _| Ok(super::literals::create_varchar(&typer.get_trino_zone())))),
    define("$locale", "", "", Rule(|typer, _, _| Ok(typer.get_locale()))),
    define("version", "", "varchar", Sql("'434'")),
    define("current_user", "", "varchar", Postgres("current_user")),
    define("current_catalog", "", "varchar", Postgres("current_catalog")),
    define("current_schema", "", "varchar", Postgres("current_schema")),

    // Dates and times
    define("year", "temporal", "bigint", LocalField),
    define("quarter", "temporal", "bigint", LocalField),
    define("month", "temporal", "bigint", LocalField),
    define("week week_of_year", "temporal", "bigint", LocalField),
    define("year_of_week yow", "temporal", "bigint", LocalField),
    define("day day_of_month", "temporal", "bigint", LocalField),
    define("day_of_week dow", "temporal", "bigint", LocalField),
    define("day_of_year doy", "temporal", "bigint", LocalField),
    define("hour", "temporal", "bigint", LocalField),
    define("minute", "temporal", "bigint", LocalField),
    define("second", "temporal", "bigint", LocalField),
    define("millisecond", "temporal", "bigint", LocalField),
    define("last_day_of_month", "temporal", "date", LocalField),
    define("$local", "any", "", Rule(|typer, _, mut values| typer.convert_to_local(values.remove(0)))),
    define("year", "interval year to month", "", Sql(r#""$count_interval"(x1) / 12"#)),
    define("month", "interval year to month", "", Sql(r#""$count_interval"(x1) % 12"#)),
    define("day day_of_month", "interval day to second", "", Sql("to_milliseconds(x1) / 86400000")),
    define("hour", "interval day to second", "", Sql("to_milliseconds(x1) / 3600000 % 24")),
    define("minute", "interval day to second", "", Sql("to_milliseconds(x1) / 60000 % 60")),
    define("second", "interval day to second", "", Sql("to_milliseconds(x1) / 1000 % 60")),
    define("millisecond", "interval day to second", "", Sql("to_milliseconds(x1) % 1000")),
    define("$count_interval to_milliseconds", "interval day to second", "bigint", Kernel),
    define("$count_interval", "interval", "bigint", Kernel),
    define("parse_duration", "varchar", "interval day to second", Kernel),
    define("timezone_hour", "timestamptz", "", Sql(r#""$get_offset"(x1) / 60"#)),
    define("timezone_minute", "timestamptz", "", Sql(r#""$get_offset"(x1) % 60"#)),
    define("$get_offset", "zoned", "bigint", Kernel),
    define("$format_offset", "bigint", "varchar", Kernel),
    define("date", "temporal", "date", Sql("x1")),
    define("date", "varchar", "date", Sql("x1")),
    define("date_trunc", "varchar, temporal", "", rule!(bind_trino_date_trunc)),
    define("date_add", "varchar, bigint, temporal", "", rule!(bind_trino_date_add)),
    define("date_diff", "varchar, date, date", "", rule!(bind_trino_date_diff)),
    define("date_diff", "varchar, time, time", "", rule!(bind_trino_date_diff)),
    define("date_diff", "varchar, timestamp, timestamp", "", rule!(bind_trino_date_diff)),
    define("date_diff", "varchar, timestamptz, timestamptz", "", rule!(bind_trino_date_diff)),
    define("at_timezone", "timestamptz, varchar", "", Rule(|typer, _, mut values| typer.set_zone(split_zoned(values.remove(0)).0, values.remove(0).expr))),
    define("at_timezone", "timestamptz, interval day to second", "", Sql(r#"at_timezone(x1, "$format_offset"(to_milliseconds(x2) / 60000))"#)),
    define("with_timezone", "timestamp, varchar", "", Rule(|typer, _, mut values| typer.convert_from_local(values.remove(0), values.remove(0).expr))),
    define("from_unixtime", "double, varchar=current_timezone()", "", Sql(r#""$from_millis"(CAST(floor(x1 * 1000 + 0.5) AS bigint), x2)"#)),
    define("from_unixtime", "double, bigint, bigint", "", Sql(r#"from_unixtime(x1, "$format_offset"(x2 * 60 + x3))"#)),
    define("$from_millis", "bigint, varchar", "", rule!(bind_from_unixtime)),
    define("to_unixtime", "timestamptz", "", Sql(r#""$micros"(x1) / 1e6"#)),
    define("$micros", "timestamptz", "bigint", Rule(|_, _, mut values| Ok(split_zoned(values.remove(0)).0.cast_to(&arrow::datatypes::DataType::Int64)))),
    define("to_iso8601", "date", "varchar(16)", Sql("CAST(x1 AS varchar)")),
    define("to_iso8601", "timestamp", "", rule!(bind_trino_to_iso8601)),
    define("to_iso8601", "zoned", "", rule!(bind_trino_to_iso8601)),
    define("from_iso8601_date", "varchar", "date", Kernel),
    define("from_iso8601_timestamp", "varchar, varchar=current_timezone()", "timestamp(3) with time zone", Kernel),
    define("date_format", "temporal, varchar", "", Sql(r#""$date_format"(x2, "$locale"(), x1)"#)),
    define("format_datetime", "temporal, varchar", "", Sql(r#""$format_datetime"(x2, "$locale"(), x1)"#)),
    define("$date_format", "varchar, varchar, timestamp", "varchar", Kernel),
    define("$date_format", "varchar, varchar, zoned", "varchar", Kernel),
    define("$format_datetime", "varchar, varchar, timestamp", "varchar", Kernel),
    define("$format_datetime", "varchar, varchar, zoned", "varchar", Kernel),
    define("date_parse", "varchar, varchar", "", rule!(bind_pattern_parsing)),
    define("parse_datetime", "varchar, varchar", "", rule!(bind_pattern_parsing)),

    // JSON
    define("json_parse", "varchar", "json", Kernel),
    define("json_format", "json", "", Rule(|_, _, mut values| Ok(values.remove(0).cast_to(&crate::types::TEXT)))),
    define("json_extract", "varchar, varchar", "json", Kernel),
    define("json_extract", "json, varchar", "json", Kernel),
    define("json_extract_scalar", "varchar, varchar", "x1", Kernel),
    define("json_extract_scalar", "json, varchar", "varchar", Kernel),
    define("json_size", "varchar, varchar", "bigint", Kernel),
    define("json_size", "json, varchar", "bigint", Kernel),
    define("json_array_length", "varchar", "bigint", Kernel),
    define("json_array_length", "json", "bigint", Kernel),
    define("json_array_contains", "varchar, any", "", Sql(r#""$json_array_contains"(x1, x2)"#)),
    define("json_array_contains", "json, any", "", Sql(r#""$json_array_contains"(x1, x2)"#)),
    define("$json_array_contains", "any, varchar", "boolean", Kernel),
    define("$json_array_contains", "any, boolean", "boolean", Kernel),
    define("$json_array_contains", "any, bigint", "boolean", Kernel),
    define("$json_array_contains", "any, double", "boolean", Kernel),
    define("json_array_get", "varchar, bigint", "json", Kernel),
    define("json_array_get", "json, bigint", "json", Kernel),
    define("is_json_scalar", "varchar", "boolean", Kernel),
    define("is_json_scalar", "json", "boolean", Kernel),
    define("$json_items", "varchar, varchar", "array(json)", Kernel),

    // Arrays
    define("cardinality", "array(T)", "", rule!(bind_trino_cardinality)),
    define("element_at", "array(T), bigint", "T", Kernel),
    define("contains", "array(C), C", "boolean", Kernel),
    define("contains_sequence", "array(C), array(C)", "boolean", Kernel),
    define("arrays_overlap", "array(C), array(C)", "boolean", Kernel),
    define("array_position", "array(C), C", "bigint", Kernel),
    define("array_remove", "array(K), K", "x1", Kernel),
    define("array_distinct", "array(T)", "x1", Kernel),
    define("array_except", "array(K), array(K)", "x1", Kernel),
    define("array_intersect", "array(K), array(K)", "x1", Kernel),
    define("array_union", "array(K), array(K)", "", Sql("array_distinct(x1 || x2)")),
    define("array_sort", "array(T)", "x1", Kernel),
    define("$array_sort_by array_sort", "array(T), function", "", HigherOrder),
    define("array_min", "array(T)", "T", Kernel),
    define("array_max", "array(T)", "T", Kernel),
    define("array_histogram", "array(T)", "map(T, bigint)", Kernel),
    define("array_join", "array(T), varchar", "", Sql(r#""$array_join"(CAST(x1 AS array(varchar)), x2)"#)),
    define("array_join", "array(T), varchar, varchar", "", Sql(r#""$array_join"(CAST(x1 AS array(varchar)), x2, x3)"#)),
    define("$array_join", "any...", "varchar", Kernel),
    define("$array_concat concat", "array(T), array(T), array(T)...", "x1", Kernel),
    define("concat", "array(T), T", "", Sql("if(x2 IS NOT NULL, x1 || ARRAY[x2])")),
    define("concat", "T, array(T)", "", Sql("if(x1 IS NOT NULL, ARRAY[x1] || x2)")),
    define("flatten", "array(array(T))", "array(T)", Kernel),
    define("reverse", "array(T)", "x1", Kernel),
    define("slice", "array(T), bigint, bigint", "x1", Kernel),
    define("trim_array", "array(T), bigint", "x1", Kernel),
    define("repeat", "T, integer", "array(T)", Kernel),
    define("combinations", "array(T), integer", "array(x1)", Kernel),
    define("ngrams", "array(T), integer", "array(x1)", Kernel),
    define("zip", "any, any, any...", "", rule!(bind_zip)),
    define("sequence", "bigint, bigint", "", Sql("sequence(x1, x2, if(x2 < x1, -1, 1))")),
    define("sequence", "bigint, bigint, bigint", "array(bigint)", Kernel),
    define("sequence", "date, date", "", Sql("sequence(x1, x2, if(x2 < x1, INTERVAL '-1' DAY, INTERVAL '1' DAY))")),
    define("sequence", "date, date, interval", "array(date)", Sql("sequence(CAST(x1 AS timestamp), CAST(x2 AS timestamp), x3)")),
    define("sequence", "timestamp, timestamp, interval", "", Sql(r#""$sequence"(x1, x2, x3)"#)),
    define("$sequence", "T, T, interval", "array(T)", Kernel),

    // Maps
    define("map", "array(K)=ARRAY[], array(V)=ARRAY[]", "map(K, V)", Kernel),
    define("cardinality", "map(K,V)", "", rule!(bind_trino_cardinality)),
    define("cardinality", "any", "", Sql(r#"cardinality(x1."$set")"#)),
    define("element_at", "map(K,V), K", "", rule!(bind_trino_map_element)),
    define("map_keys", "map(K,V)", "array(K)", Kernel),
    define("map_values", "map(K,V)", "array(V)", Kernel),
    define("map_entries", "map(K,V)", "array(row(K, V))", Kernel),
    define("map_from_entries", "array(row(K,V))", "map(K, V)", Kernel),
    define("multimap_from_entries", "array(row(K,V))", "map(K, array(V))", Kernel),
    define("map_concat", "map(K,V), map(K,V), map(K,V)...", "x1", Kernel),
    define("$map_union", "array(T)", "T", Kernel),

    // Lambdas
    define("transform", "array(T), function", "", HigherOrder),
    define("filter", "array(T), function", "", HigherOrder),
    define("$reduce", "array(T), any, function", "", HigherOrder),
    define("reduce", "array(T), any, function, function", "", Sql(r#"if(x1 IS NOT NULL, x4("$reduce"(x1, x2, (state, element) -> x3(state, element))))"#)),
    define("any_match", "array(T), function", "", HigherOrder),
    define("none_match", "array(T), function", "", Sql("NOT any_match(x1, element -> x2(element))")),
    define("all_match", "array(T), function", "", Sql("none_match(x1, element -> NOT x2(element))")),
    define("zip_with", "array(T), array(U), function", "", Sql("transform(zip(x1, x2), pair -> x3(pair[1], pair[2]))")),
    define("map_filter", "map(K,V), function", "", Sql("map_from_entries(filter(map_entries(x1), entry -> x2(entry[1], entry[2])))")),
    define("transform_keys", "map(K,V), function", "", Sql("map(transform(map_entries(x1), entry -> x2(entry[1], entry[2])), map_values(x1))")),
    define("transform_values", "map(K,V), function", "", Sql("map(map_keys(x1), transform(map_entries(x1), entry -> x2(entry[1], entry[2])))")),
    define("map_zip_with", "map(K,V), map(K,W), function", "", Sql("map_from_entries(transform(array_union(map_keys(x1), map_keys(x2)),
        key -> ROW(key, x3(key, element_at(x1, key), element_at(x2, key)))))")),

    // Aggregates
    define("count", "any...", "bigint", Aggregate("count")),
    define("count_if", "boolean", "bigint", Aggregate("count_if")),
    define("sum", "integral", "bigint", Aggregate("sum")),
    define("sum", "decimal", "", AggregateRule(Typer::bind_decimal_sum)),
    define("sum", "interval", "x1", Aggregate("sum")),
    define("sum", "float", "x1", Aggregate("sum")),
    define("$wide_sum", "any", "double", Aggregate("sum")),
    define("avg", "integral", "", AggregateSql(r#""$wide_sum"(x1) / count(x1)"#)),
    define("avg", "decimal", "", AggregateRule(Typer::bind_decimal_average)),
    define("avg", "float", "x1", Aggregate("avg")),
    define("avg", "interval year to month", "", AggregateSql(r#"INTERVAL '1' MONTH * floor(avg("$count_interval"(x1)) + 0.5)"#)),
    define("avg", "interval day to second", "", AggregateSql("INTERVAL '0.001' SECOND * floor(avg(to_milliseconds(x1)) + 0.5)")),
    define("min", "T", "T", Aggregate("min")),
    define("max", "T", "", AggregateRule(Typer::bind_trino_maximum)),
    define("min", "T, bigint", "", AggregateSql("min_by(x1, x1, x2)")),
    define("max", "T, bigint", "", AggregateSql("max_by(x1, x1, x2)")),
    define("min_by", "T, U, bigint...", "", AggregateRule(Typer::bind_trino_extreme_row)),
    define("max_by", "T, U, bigint...", "", AggregateRule(Typer::bind_trino_extreme_row)),
    define("any_value arbitrary", "T", "T", Aggregate("any_value")),
    define("bool_and every", "boolean", "boolean", Aggregate("bool_and")),
    define("bool_or", "boolean", "boolean", Aggregate("bool_or")),
    define("bitwise_and_agg", "bigint", "bigint", Aggregate("bit_and")),
    define("bitwise_or_agg", "bigint", "bigint", Aggregate("bit_or")),
    define("array_agg", "T", "array(T)", AggregateRule(Typer::bind_trino_array_agg)),
    define("listagg", "varchar, varchar=''", "varchar", Aggregate("string_agg")),
    define("histogram", "T", "map(T, bigint)", AggregateRule(Typer::bind_trino_histogram)),
    define("map_agg", "K, V", "", AggregateRule(Typer::bind_trino_map_agg)),
    define("multimap_agg", "K, V", "", AggregateSql("if(count(x1) > 0, multimap_from_entries(filter(array_agg(ROW(x1, x2)), entry -> entry[1] IS NOT NULL)))")),
    define("map_union", "map(K,V)", "", AggregateSql(r#""$map_union"(array_agg(x1))"#)),
    define("approx_distinct", "any, double...", "bigint", Aggregate("approx_distinct")),
    define("approx_percentile", "bigint, double", "", AggregateRule(Typer::bind_trino_percentile)),
    define("approx_percentile", "real, double", "", AggregateRule(Typer::bind_trino_percentile)),
    define("approx_percentile", "double, double", "", AggregateRule(Typer::bind_trino_percentile)),
    define("approx_percentile", "bigint, array(double)", "", AggregateRule(Typer::bind_trino_percentile)),
    define("approx_percentile", "real, array(double)", "", AggregateRule(Typer::bind_trino_percentile)),
    define("approx_percentile", "double, array(double)", "", AggregateRule(Typer::bind_trino_percentile)),
    define("approx_percentile", "T, double, any", "", AggregateSql(r#""$weighted_percentile"(array_agg(ROW(x1, x2)), x3)"#)),
    define("$weighted_percentile", "array(row(bigint,double)), double", "bigint", Kernel),
    define("$weighted_percentile", "array(row(real,double)), double", "real", Kernel),
    define("$weighted_percentile", "array(row(double,double)), double", "double", Kernel),
    define("skewness", "double", "", AggregateSql(r#""$skewness"(array_agg(x1))"#)),
    define("kurtosis", "double", "", AggregateSql(r#""$kurtosis"(array_agg(x1))"#)),
    define("$skewness", "any", "double", Kernel),
    define("$kurtosis", "any", "double", Kernel),
    define("approx_set", "T", r#"row("$set" array(T))"#, AggregateSql(r#"if(count(x1) > 0, ROW(filter("$distinct_values"(x1), value -> value IS NOT NULL)))"#)),
    define("$distinct_values", "T", "array(T)", AggregateRule(|typer, call| typer.bind_trino_array_agg(AggregateCall { is_distinct: true, ..call }))),
    define("merge", "any", "x1", AggregateSql(r#"if(count(x1) > 0, ROW(array_distinct(flatten(array_agg(x1."$set")))))"#)),
    define("tdigest_agg", "double", "", AggregateSql("qdigest_agg(x1)")),
    define("qdigest_agg", "bigint", r#"row("$digest" array(x1))"#, DIGEST),
    define("qdigest_agg", "real", r#"row("$digest" array(x1))"#, DIGEST),
    define("qdigest_agg", "double", r#"row("$digest" array(x1))"#, DIGEST),
    define("value_at_quantile", "any, double", "", Sql(r#""$percentile"(x1."$digest", x2)"#)),
    define("values_at_quantiles", "any, array(double)", "", Sql(r#""$percentile"(x1."$digest", x2)"#)),
    define("$percentile", "array(T), double", "T", Kernel),
    define("$percentile", "array(T), array(double)", "array(T)", Kernel),
    define("approx_most_frequent", "bigint, T, bigint", "", AggregateSql(r#""$most_frequent"(histogram(x2), x1)"#)),
    define("$most_frequent", "map(K,V), bigint", "x1", Kernel),
    define("stddev stddev_samp", "double", "double", Aggregate("stddev")),
    define("stddev_pop", "double", "double", Aggregate("stddev_pop")),
    define("variance var_samp", "double", "double", Aggregate("var_samp")),
    define("var_pop", "double", "double", Aggregate("var_pop")),
    define("geometric_mean", "float", "x1", AggregateSql("exp(avg(ln(x1)))")),
    define("geometric_mean", "bigint", "", AggregateSql("exp(avg(ln(x1)))")),
    define("corr", "real, real", "real", AggregateRule(Typer::bind_finite_statistic)),
    define("corr", "double, double", "double", AggregateRule(Typer::bind_finite_statistic)),
    define("covar_samp", "real, real", "real", Aggregate("covar_samp")),
    define("covar_samp", "double, double", "double", Aggregate("covar_samp")),
    define("covar_pop", "real, real", "real", Aggregate("covar_pop")),
    define("covar_pop", "double, double", "double", Aggregate("covar_pop")),
    define("regr_slope", "real, real", "real", AggregateRule(Typer::bind_finite_statistic)),
    define("regr_slope", "double, double", "double", AggregateRule(Typer::bind_finite_statistic)),
    define("regr_intercept", "real, real", "real", AggregateRule(Typer::bind_finite_statistic)),
    define("regr_intercept", "double, double", "double", AggregateRule(Typer::bind_finite_statistic)),

    // Window functions
    define("row_number", "", "bigint", Window),
    define("rank", "", "bigint", Window),
    define("dense_rank", "", "bigint", Window),
    define("percent_rank", "", "double", Window),
    define("cume_dist", "", "double", Window),
    define("ntile", "bigint", "bigint", Window),
    define("lag", "T, bigint=1", "T", Window),
    define("lag", "T, bigint, T", "T", Window),
    define("lead", "T, bigint=1", "T", Window),
    define("lead", "T, bigint, T", "T", Window),
    define("first_value", "T", "T", Window),
    define("last_value", "T", "T", Window),
    define("nth_value", "T, bigint", "T", Window),
];
