//! The lists of functions that a serialised plan may name.

use std::collections::HashMap;
use std::sync::{Arc, LazyLock};

use datafusion::execution::SessionStateDefaults;
use datafusion::logical_expr::{AggregateUDF, ScalarUDF};
use itertools::Itertools;

use crate::array_tests::wrap_array_test;
use crate::bounded_functions::bound_function;
use crate::float_aggregates::replace_float_aggregate;
use crate::moving_frame::find_moving_variant;
use crate::text_searches::wrap_text_search;
use crate::{
    IDENTITY, Kernel, buckets, bytes, characters, collections, constructors, datetime, decimals,
    fallible, floats, foreign, interval, interval_sums, json, like, lists, map_aggregates, nested,
    nth_element, numeric, ordered_sets, patterns, regex, series, string_agg, strings, text,
    volatile,
};

const KERNELS: &[Kernel] = &[
    crate::bits::FROM_INTEGER,
    crate::bits::FROM_TEXT,
    crate::bits::TO_INTEGER,
    crate::datetime::ROUND_FRACTION,
    IDENTITY,
    crate::extreme_rows::HINT,
    crate::extrema::SELECT,
    buckets::OF_FLOAT,
    buckets::OF_THRESHOLDS,
    bytes::FORMAT,
    bytes::LENGTH,
    bytes::PARSE,
    bytes::REVERSE,
    bytes::SUBSTRING,
    characters::CAPITALIZE,
    characters::FROM_CODE_POINT,
    characters::LOWERCASE,
    characters::MAP_CASE,
    characters::MATCH_PADDING,
    characters::PAD_ENTRIES,
    characters::PAD_SPACES,
    characters::SPLIT,
    characters::TRIM_FIELDS,
    characters::TRIM_SPACES,
    characters::CHECK_LENGTH,
    characters::TRUNCATE,
    characters::TRUNCATE_BYTES,
    collections::BUILD_MAP,
    collections::DISTINCT,
    collections::HISTOGRAM,
    decimals::CHECK_SCALE,
    constructors::DATE,
    constructors::INTERVAL,
    constructors::TIME,
    constructors::TIMESTAMP,
    constructors::TIMESTAMP_IN_ZONE,
    datetime::ADD_INTERVAL,
    datetime::AGE,
    datetime::AT_OFFSET,
    datetime::AT_TIME_ZONE,
    datetime::BIN,
    datetime::CEILING_DATE,
    datetime::COUNT_UNITS,
    datetime::EXTRACT,
    datetime::FIRST_OCCURRENCE,
    datetime::FLOOR_DATE,
    datetime::FROM_LOCAL,
    datetime::OVERLAPS,
    datetime::TO_LOCAL,
    datetime::TRUNCATE,
    datetime::TRUNCATE_IN_ZONE,
    datetime::WITH_TIME_ZONE,
    datetime::ZONE_OFFSET,
    fallible::CAST,
    fallible::RAISE,
    fallible::TRY,
    floats::ADD,
    floats::DIVIDE,
    floats::EXPECT_BETWEEN,
    floats::EXPECT_POSITIVE,
    floats::EXPONENTIAL,
    floats::HAS_SIGN,
    floats::MULTIPLY,
    floats::NARROW,
    floats::NORMALIZE,
    floats::PARSE,
    floats::POWER,
    floats::SIGN,
    floats::SIGN_ZERO,
    floats::SUBTRACT,
    foreign::ADD_INTERVAL,
    foreign::COMPUTE_FLOAT,
    foreign::PARSE_TIMESTAMP,
    foreign::REFUSE_IF,
    foreign::REJECT_IF,
    foreign::RENAME_FIELDS,
    interval::ADD,
    interval::ADD_TO_TIME,
    interval::DECODE,
    interval::DIVIDE,
    interval::ENCODE,
    interval::EXTRACT,
    interval::JUSTIFY,
    interval::JUSTIFY_DAYS,
    interval::JUSTIFY_HOURS,
    interval::ROUND_SECONDS,
    interval::MULTIPLY,
    interval::SUBTRACT,
    interval::SUBTRACT_TIMESTAMPS,
    interval::TO_MICROS,
    interval::TRUNCATE,
    interval_sums::AVERAGE,
    interval_sums::PACK,
    interval_sums::UNPACK,
    json::COUNT_CHILDREN,
    json::EXTRACT,
    json::FOLLOW_PATH,
    json::GET_ELEMENT,
    json::GET_MEMBER,
    json::GET_TYPE,
    json::LIST_ELEMENTS,
    json::LIST_KEYS,
    json::LIST_VALUES,
    json::UNQUOTE,
    json::VALIDATE,
    json::binary::CONCATENATE,
    json::binary::CONTAINS,
    json::binary::DECODE,
    json::binary::ENCODE,
    json::binary::GET_KEY,
    json::binary::NORMALIZE,
    json::builders::AGGREGATE,
    json::builders::AGGREGATE_OBJECT,
    json::builders::BUILD_ARRAY,
    json::builders::BUILD_OBJECT,
    json::builders::CONVERT,
    json::operators::DELETE,
    json::operators::HAS_KEYS,
    json::operators::SELECT,
    like::TEST,
    lists::COMPARE_ANY,
    lists::COMPARE_NESTED,
    lists::COUNT_FIELDS,
    lists::ENCODE_KEY,
    lists::LIST_ENTRIES,
    lists::LOOK_UP_KEY,
    lists::MAP_ELEMENTS,
    lists::PERCENTILE_CONTINUOUS,
    lists::PERCENTILE_DISCRETE,
    lists::PERCENTILE_OF_INTERVALS,
    lists::SINGLE_ELEMENT,
    nested::CANONICALIZE,
    nested::DECODE,
    nested::ENCODE,
    nested::SORT_KEY,
    numeric::ADD,
    numeric::CLAMP_NEGATIVE,
    numeric::MULTIPLY,
    numeric::ROUND_TO_EVEN,
    numeric::SUBTRACT,
    numeric::WRAP_MINIMUM,
    ordered_sets::HYPOTHETICAL_RANK,
    ordered_sets::MODE,
    patterns::FORMAT,
    patterns::FORMAT_INTERVAL,
    patterns::FORMAT_NUMBER,
    patterns::PARSE,
    patterns::PARSE_NUMBER,
    patterns::PARSE_STRICTLY,
    patterns::TRANSLATE_JODA,
    patterns::TRANSLATE_MYSQL,
    regex::COUNT,
    regex::MATCH,
    regex::MATCHES,
    regex::POSITION,
    regex::REPLACE,
    regex::SPLIT,
    regex::SUBSTRING,
    regex::TEST,
    regex::TRANSLATE,
    regex::TRANSLATE_SIMILAR,
    regex::SIMILAR_SUBSTRING,
    regex::java::EXTRACT,
    regex::java::EXTRACT_ALL,
    series::GENERATE,
    series::GENERATE_MULTIPLES,
    strings::CONCATENATE,
    strings::EDIT_DISTANCE,
    strings::FORMAT,
    strings::QUOTE_FIELD,
    strings::QUOTE_IDENTIFIER,
    strings::QUOTE_LITERAL,
    strings::TRANSLATE_LIKE,
    strings::WRAP_LINES,
    text::FORMAT,
    text::PARSE,
    text::PARSE_ISO_8601,
    text::TRY_PARSE,
    volatile::NUMBERED_CALL,
    volatile::RANDOM_FOR_PAIR,
];

fn list_kernels() -> impl Iterator<Item = Kernel> {
    KERNELS.iter().chain(decimals::KERNELS).chain(crate::trino::list_kernels()).copied()
}

/// Returns DataFusion's scalar functions with their limits, and a function for each kernel.
pub fn create_functions() -> Vec<Arc<ScalarUDF>> {
    let mut functions = SessionStateDefaults::default_scalar_functions();
    functions.iter_mut().for_each(bound_function);
    functions.iter_mut().for_each(wrap_array_test);
    functions.iter_mut().for_each(wrap_text_search);
    functions.extend(list_kernels().map(Kernel::create_function));
    functions.push(crate::lazy_coalesce::create_function());
    functions
}

/// Returns the kernel called `name`.
pub fn find_kernel(name: &str) -> Option<Kernel> {
    list_kernels().find(|kernel| kernel.get_name() == name)
}

/// Returns DataFusion's aggregates and Shoal's. A function replaces an earlier one of the same name.
pub fn create_aggregates() -> Vec<Arc<AggregateUDF>> {
    let mut aggregates = SessionStateDefaults::default_aggregate_functions();
    aggregates.push(string_agg::create_function());
    aggregates.push(nth_element::create_function());
    aggregates.iter_mut().for_each(replace_float_aggregate);
    aggregates.extend(aggregates.iter().filter_map(find_moving_variant).collect_vec());
    aggregates.extend(decimals::create_aggregates());
    aggregates.extend(map_aggregates::create_aggregates());
    aggregates
}

/// Returns the aggregate of [`create_aggregates`] that has the name or alias `name`.
pub fn find_aggregate(name: &str) -> Option<&'static Arc<AggregateUDF>> {
    static AGGREGATES: LazyLock<HashMap<String, Arc<AggregateUDF>>> = LazyLock::new(|| {
        let mut aggregates = HashMap::new();
        for function in create_aggregates() {
            let names = function.aliases().iter().cloned().chain([function.name().to_owned()]);
            aggregates.extend(names.map(|name| (name, Arc::clone(&function))));
        }
        aggregates
    });
    AGGREGATES.get(name)
}
