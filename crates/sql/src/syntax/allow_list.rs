//! The functions that SQL may call: scalar, aggregate, window and table functions alike.
//!
//! A name that DataFusion happens to define may mean something else there, so a function is listed
//! only together with a test. An entry is `name`, or `name/1,2` to allow only these argument counts.
//! `tests/sql/allow_list.rs` fails for an entry that its [`Reference`]'s files never call.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::LazyLock;

use datafusion::sql::sqlparser::ast::{DuplicateTreatment, Expr, Function, FunctionArguments};
use shoal_core::{Error, ErrorKind, Result};
use shoal_traversal::{Visit, visit_expressions};

use super::break_on_error;
use super::macros::get_function_name;
use crate::binder::find_function;
use crate::context::get_shared_state;

const POSTGRESQL: &str = "\
    abs acos acosh age/1,2 any_value array_agg array_append array_cat array_dims \
    array_length/2 array_lower array_ndims array_position/2,3 array_positions array_prepend \
    array_remove array_replace array_reverse array_sort/1,2 array_to_json array_to_string/2,3 \
    array_upper ascii asin asinh atan atan2 atanh avg bit_and bit_length bit_or bit_xor \
    bool_and bool_or btrim/1,2 cardinality cbrt ceil ceiling char_length character_length chr \
    coalesce concat concat_ws corr cos cosh cot count covar_pop covar_samp cume_dist \
    current_catalog current_database current_date current_schema current_setting/1,2 \
    current_time current_timestamp current_user date date_bin/3 date_part date_trunc/2,3 \
    decode degrees dense_rank div encode every exp extract factorial first_value floor format \
    gcd gen_random_uuid generate_series greatest grouping initcap json_agg json_array_elements \
    json_array_elements_text json_build_array json_build_object json_each json_each_text \
    json_extract_path json_extract_path_text json_object_agg/2 json_object_keys json_typeof \
    jsonb_agg jsonb_array_elements jsonb_array_elements_text jsonb_array_length \
    jsonb_build_array jsonb_build_object jsonb_each jsonb_each_text jsonb_extract_path \
    jsonb_extract_path_text jsonb_object_agg/2 jsonb_object_keys jsonb_typeof justify_days \
    justify_hours justify_interval lag last_value lcm lead least left length ln localtime \
    localtimestamp log/1,2 log10 lower lpad/2,3 ltrim/1,2 make_date make_interval make_time \
    make_timestamp make_timestamptz/6,7 max md5 min mod mode now nth_value ntile nullif \
    octet_length overlay percent_rank percentile_cont percentile_disc pg_advisory_unlock_all \
    pi position pow power quote_ident quote_literal quote_nullable radians random rank \
    regexp_count regexp_instr regexp_like regexp_match regexp_matches regexp_replace \
    regexp_split_to_array regexp_split_to_table regexp_substr regr_avgx regr_avgy regr_count \
    regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy repeat replace reverse right \
    round/1,2 row_number row_to_json rpad/2,3 rtrim/1,2 session_user sha224 sha256 sha384 \
    sha512 sign sin sinh split_part sqrt starts_with statement_timestamp stddev stddev_pop \
    stddev_samp string_agg string_to_array/2,3 string_to_table strpos substr substring sum tan \
    tanh timezone to_char to_date to_hex to_json to_jsonb to_number to_timestamp/1,2 \
    transaction_timestamp translate trim trunc/1,2 unnest upper user var_pop var_samp variance \
    version width_bucket/2,4";

const TRINO: &str = "\
    approx_distinct approx_percentile arbitrary array_distinct array_except array_intersect \
    array_join/2,3 array_max array_min array_union arrays_overlap contains count_if \
    current_timezone date_add date_diff date_format date_parse day day_of_month day_of_week \
    day_of_year dow doy element_at flatten format_datetime from_iso8601_date \
    from_iso8601_timestamp from_unixtime histogram/1 hour if/2,3 json_array_length \
    json_extract json_extract_scalar json_format json_parse json_size last_day_of_month \
    listagg/1,2 log2 map map_agg/2 map_entries map_keys map_values max_by millisecond min_by \
    minute month parse_datetime quarter rand regexp_extract/2,3 regexp_extract_all/2,3 second \
    sequence/2,3 split/2,3 to_iso8601 to_unixtime try/1 uuid week week_of_year with_timezone \
    year year_of_week yow";

const MANUAL: &str = "\
    approx_median approx_percentile_cont approx_percentile_cont_with_weight array_add \
    array_any_value array_avg array_compact array_concat array_contains array_distance \
    array_element array_empty array_extract array_has array_has_all array_has_any \
    array_indexof array_length/1 array_normalize array_pop_back array_pop_front array_product \
    array_push_back array_push_front array_remove_all array_remove_n array_repeat \
    array_replace_all array_replace_n array_resize array_scale array_slice array_subtract \
    array_sum arrays_zip cosine_distance covar date_bin/2 datepart datetrunc digest \
    dot_product empty ends_with find_in_set get_field ifnull inner_product instr isnan iszero \
    levenshtein list_add list_any_value list_append list_avg list_cat list_compact list_concat \
    list_contains list_dims list_distance list_distinct list_element list_empty list_except \
    list_extract list_has list_has_all list_has_any list_indexof list_intersect list_join \
    list_length list_max list_ndims list_normalize list_pop_back list_pop_front list_position \
    list_positions list_prepend list_product list_push_back list_push_front list_remove \
    list_remove_all list_remove_n list_repeat list_replace list_replace_all list_replace_n \
    list_resize list_reverse list_scale list_slice list_sort list_subtract list_sum \
    list_to_string list_union list_zip make_array make_list make_map map_extract mean median \
    named_struct nanvl nvl nvl2 quantile_cont range string_to_list struct substr_index \
    substring_index to_timestamp_micros/1 to_timestamp_millis/1 to_timestamp_nanos/1 \
    to_timestamp_seconds/1 today var_population var_sample";

/// The keywords that the parser takes for functions.
const KEYWORDS: [&str; 6] = ["all", "array", "cube", "rollup", "row", "some"];

/// What defines the meaning of a function.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reference {
    /// PostgreSQL 18, which gave the results in `tests/sql`.
    PostgreSql,
    /// Trino 434, which gave the results in `tests/sql/trino`.
    Trino,
    /// `docs/functions.md`, which the results in `tests/sql/extensions` follow.
    Manual,
}

impl Reference {
    /// Yields each allowed name, with each of its argument counts if those are restricted.
    pub fn list_functions(self) -> impl Iterator<Item = (&'static str, Option<usize>)> {
        let entries = match self {
            Self::PostgreSql => POSTGRESQL,
            Self::Trino => TRINO,
            Self::Manual => MANUAL,
        };
        entries.split_whitespace().flat_map(|entry| {
            let (name, counts) = entry.split_once('/').unwrap_or((entry, ""));
            counts.split(',').map(move |count| (name, count.parse().ok()))
        })
    }
}

/// Refuses each call in `tree`, which is not yet normalised, of a function that is not listed.
pub(crate) fn check_calls(tree: &impl Visit) -> Result<()> {
    static ALLOWED: LazyLock<HashSet<(&str, Option<usize>)>> = LazyLock::new(|| {
        let references = [Reference::PostgreSql, Reference::Trino, Reference::Manual];
        let functions = references.into_iter().flat_map(Reference::list_functions);
        functions.chain(KEYWORDS.map(|keyword| (keyword, None))).collect()
    });
    let outcome = visit_expressions(tree, |expr| {
        let Expr::Function(call) = expr else { return ControlFlow::Continue(()) };
        let name = get_function_name(call);
        let count =
            if let FunctionArguments::List(list) = &call.args { list.args.len() } else { 0 };
        if [None, Some(count)].into_iter().any(|count| ALLOWED.contains(&(name.as_str(), count))) {
            return break_on_error(check_clauses(&name, call));
        }
        let message = format!("function {name} with an argument count of {count} does not exist");
        ControlFlow::Break(Error::new(ErrorKind::UndefinedFunction, message))
    });
    outcome.break_value().map_or(Ok(()), Err)
}

/// DataFusion would ignore the clauses of an aggregate in a call of a scalar function.
fn check_clauses(name: &str, call: &Function) -> Result<()> {
    let has_clause = matches!(&call.args, FunctionArguments::List(list)
        if list.duplicate_treatment == Some(DuplicateTreatment::Distinct) || !list.clauses.is_empty())
        || call.filter.is_some()
        || call.null_treatment.is_some()
        || !call.within_group.is_empty();
    let is_scalar = || {
        get_shared_state().scalar_functions().contains_key(name) || find_function(name).is_some()
    };
    if has_clause && is_scalar() {
        let message = format!(
            "function {name} is not an aggregate, so it takes no DISTINCT, ORDER BY, FILTER, \
             WITHIN GROUP or IGNORE NULLS"
        );
        return Err(Error::new(ErrorKind::InvalidQuery, message));
    }
    Ok(())
}
