//! The functions and operators that are defined in SQL.
//!
//! In a definition, `x1`, `x2` and so on are the arguments, a quoted name that starts with `$` is
//! one of the binder's functions, and any other name is DataFusion's or the binder's, never that of
//! another definition.

use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Expr, Function};
use datafusion::sql::sqlparser::parser::Parser;
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};
use shoal_traversal::visit_expressions_mut;

use super::normalize::{create_call, create_string, list_plain_arguments, normalize_definition};
use super::{DIALECT, fold_object_name};

/// The names that share a definition, its argument count, and its body.
type Definition = (&'static str, usize, &'static str);

#[rustfmt::skip]
const POSTGRESQL: &[Definition] = &[
    ("@>", 2, r#""$contains"(x1, x2)"#),
    ("<@", 2, r#""$contains"(x2, x1)"#),
    ("&&", 2, r#""$intersects"(x1, x2)"#),
    ("array_dims", 1,
        "'[1:' || nullif(array_to_string(array_dims(x1), '][1:'), '0') || ']'"),
    ("array_length array_upper", 2, "nullif(array_length(x1, x2), 0)::int"),
    ("array_length", 1, "array_length(x1)::int"),
    ("array_lower", 2, "CASE WHEN array_length(x1, x2) > 0 THEN 1 END"),
    ("array_ndims", 1, "CASE WHEN cardinality(x1) > 0 THEN array_ndims(x1)::int END"),
    ("array_position", 2, "array_position(x1, x2)::int"),
    ("array_position", 3,
        "CASE WHEN greatest(x3, 1) <= cardinality(x1) AND x3 IS NOT NULL \
         THEN array_position(x1, x2, greatest(x3, 1))::int END"),
    ("array_positions", 2, "array_positions(x1, x2)::int[]"),
    ("array_remove", 2,
        "CASE WHEN x2 IS NULL THEN array_compact(x1) ELSE array_remove_all(x1, x2) END"),
    ("array_replace", 3, "array_replace_all(x1, x2, x3)"),
    ("array_sort", 1, "array_sort(x1, 'ASC', 'NULLS LAST')"),
    ("array_sort", 2,
        "CASE WHEN x2 THEN array_sort(x1, 'DESC', 'NULLS FIRST') \
         WHEN NOT x2 THEN array_sort(x1, 'ASC', 'NULLS LAST') END"),
    ("cardinality", 1, "cardinality(x1)::int"),
    ("generate_series", 2, r#"unnest("$series"(x1, x2))"#),
    ("generate_series", 3, r#"unnest("$series"(x1, x2, x3))"#),

    ("~ regexp_like", 2, r#"x1 ~ "$translate_regex"(x2, '')"#),
    ("~*", 2, r#"x1 ~ "$translate_regex"(x2, 'i')"#),
    ("!~", 2, r#"x1 !~ "$translate_regex"(x2, '')"#),
    ("!~*", 2, r#"x1 !~ "$translate_regex"(x2, 'i')"#),
    ("regexp_like", 3, r#"x1 ~ "$translate_regex"(x2, x3)"#),
    ("similar_to", 3, r#"x1 ~ "$translate_regex"("$translate_similar"(x2, x3), '')"#),
    ("not_similar_to", 3, r#"x1 !~ "$translate_regex"("$translate_similar"(x2, x3), '')"#),
    ("regexp_count", 2, r#""$regexp_count"(x1, x2, '', 1)"#),
    ("regexp_count", 3, r#""$regexp_count"(x1, x2, '', x3)"#),
    ("regexp_count", 4, r#""$regexp_count"(x1, x2, x4, x3)"#),
    ("regexp_instr", 2, r#""$regexp_instr"(x1, x2, '', 1, 1, 0, 0)"#),
    ("regexp_instr", 3, r#""$regexp_instr"(x1, x2, '', x3, 1, 0, 0)"#),
    ("regexp_instr", 4, r#""$regexp_instr"(x1, x2, '', x3, x4, 0, 0)"#),
    ("regexp_instr", 5, r#""$regexp_instr"(x1, x2, '', x3, x4, 0, x5)"#),
    ("regexp_instr", 6, r#""$regexp_instr"(x1, x2, x6, x3, x4, 0, x5)"#),
    ("regexp_instr", 7, r#""$regexp_instr"(x1, x2, x6, x3, x4, x7, x5)"#),
    ("regexp_substr", 2, r#""$regexp_substr"(x1, x2, '', 1, 1, 0)"#),
    ("regexp_substr", 3, r#""$regexp_substr"(x1, x2, '', x3, 1, 0)"#),
    ("regexp_substr", 4, r#""$regexp_substr"(x1, x2, '', x3, x4, 0)"#),
    ("regexp_substr", 5, r#""$regexp_substr"(x1, x2, x5, x3, x4, 0)"#),
    ("regexp_substr", 6, r#""$regexp_substr"(x1, x2, x5, x3, x4, x6)"#),
    ("regexp_match", 2, r#""$regexp_match"(x1, x2, '')"#),
    ("regexp_match", 3, r#""$regexp_match"(x1, x2, x3)"#),
    ("regexp_replace", 3, r#""$regexp_replace"(x1, x2, '', x3, 1, 1)"#),
    ("regexp_replace", 4, r#""$regexp_replace"(x1, x2, x4, x3, 1, 1)"#),
    ("regexp_replace", 5, r#""$regexp_replace"(x1, x2, '', x3, x4, x5)"#),
    ("regexp_replace", 6, r#""$regexp_replace"(x1, x2, replace(x6, 'g', ''), x3, x4, x5)"#),
    ("regexp_split_to_array", 2, r#""$regexp_split"(x1, x2, '')"#),
    ("regexp_split_to_array", 3, r#""$regexp_split"(x1, x2, x3)"#),

    ("->", 2, r#""$json_child"(x1, x2)"#),
    ("->>", 2, r#""$json_unquote"("$json_text"("$json_child"(x1, x2)))"#),
    ("#>", 2, r#""$typed_json"("$json_path"(x1, x2))"#),
    ("#>>", 2, r#""$json_unquote"("$json_text"("$json_path"(x1, x2)))"#),
    ("?", 2, r#""$jsonb_has_key"(x1, x2)"#),
    ("?|", 2, r#""$jsonb_has_keys"(x1, x2, 'any')"#),
    ("?&", 2, r#""$jsonb_has_keys"(x1, x2, 'all')"#),
    ("#-", 2, r#""$jsonb_delete_path"(x1, x2)"#),
    ("json_extract_path jsonb_extract_path", 2, r#""$typed_json"("$json_path"(x1, ARRAY[x2]))"#),
    ("json_extract_path jsonb_extract_path", 3,
        r#""$typed_json"("$json_path"(x1, ARRAY[x2, x3]))"#),
    ("json_extract_path_text jsonb_extract_path_text", 2,
        r#""$json_unquote"("$json_text"("$json_path"(x1, ARRAY[x2])))"#),
    ("json_extract_path_text jsonb_extract_path_text", 3,
        r#""$json_unquote"("$json_text"("$json_path"(x1, ARRAY[x2, x3])))"#),
    ("json_typeof jsonb_typeof", 1, r#""$json_type"("$json_text"(x1))"#),
    ("jsonb_array_length", 1, r#"array_length("$json_elements"("$json_text"(x1)))::int"#),
    ("array_to_json row_to_json", 1, "to_json(x1)"),
    ("to_jsonb", 1, "to_json(x1)::jsonb"),

    ("~~", 2, "x1 LIKE x2"),
    ("~~*", 2, "x1 ILIKE x2"),
    ("!~~", 2, "x1 NOT LIKE x2"),
    ("!~~*", 2, "x1 NOT ILIKE x2"),
    ("^@", 2, "starts_with(x1, x2)"),
    ("ceiling", 1, "ceil(x1)"),
    ("decode", 2, r"decode(translate(x1, E' \t\r\n', ''), x2)"),
    ("div", 2, "((x1::numeric - x1::numeric % x2::numeric) / x2::numeric)::numeric(38, 0)"),
    ("gen_random_uuid", 0, "uuid()::uuid"),
    ("make_timestamptz", 6, "make_timestamp(x1, x2, x3, x4, x5, x6)::timestamptz"),
    ("make_timestamptz", 7, r#""$make_timestamptz"(x1, x2, x3, x4, x5, x6, x7)"#),
];

#[rustfmt::skip]
const TRINO: &[Definition] = &[
    ("year", 1, "extract(year FROM x1)::bigint"),
    ("quarter", 1, "extract(quarter FROM x1)::bigint"),
    ("month", 1, "extract(month FROM x1)::bigint"),
    ("week week_of_year", 1, "extract(week FROM x1)::bigint"),
    ("year_of_week yow", 1, "extract(isoyear FROM x1)::bigint"),
    ("day day_of_month", 1, "extract(day FROM x1)::bigint"),
    ("day_of_week dow", 1, "extract(isodow FROM x1)::bigint"),
    ("day_of_year doy", 1, "extract(doy FROM x1)::bigint"),
    ("hour", 1, "extract(hour FROM x1)::bigint"),
    ("minute", 1, "extract(minute FROM x1)::bigint"),
    ("second", 1, "extract(microsecond FROM x1)::bigint / 1000000"),
    ("millisecond", 1, "extract(microsecond FROM x1)::bigint / 1000 % 1000"),
    ("last_day_of_month", 1,
        "(date_trunc('month', x1::date::timestamp) + INTERVAL '1 month -1 day')::date"),
    ("from_unixtime", 1, "to_timestamp(floor(x1::float8 * 1000 + 0.5) / 1000)"),
    ("to_unixtime", 1, "extract(epoch FROM x1::timestamptz)::float8"),
    ("from_iso8601_date", 1, "x1::date"),
    ("date_format", 2, r#"to_char(x1, "$translate_mysql_pattern"(x2))"#),
    ("date_parse", 2, r#""$date_parse"(x1, "$translate_mysql_pattern"(x2))"#),
    ("format_datetime", 2, r#"to_char(x1, "$translate_joda_pattern"(x2))"#),
    ("parse_datetime", 2, r#""$parse_datetime"(x1, "$translate_joda_pattern"(x2))"#),

    ("json_parse json_format", 1, r#""$json_extract"("$json"(x1), '$')"#),
    ("json_extract", 2, r#""$json_extract"(x1, x2)"#),
    ("json_extract_scalar", 2,
        r#"CASE WHEN left("$json_extract"(x1, x2), 1) NOT IN ('[', '{')
           THEN "$json_unquote"("$json_extract"(x1, x2)) END"#),
    ("json_size", 2, r#""$json_size"("$json_extract"(x1, x2))::bigint"#),
    ("json_array_length", 1,
        r#"CASE WHEN "$json_extract"("$json_text"(x1), '$') LIKE '[%'
           THEN "$json_size"("$json_text"(x1))::int END"#),

    ("regexp_extract", 2, r#""$regexp_extract"(x1, x2, 0)"#),
    ("regexp_extract", 3, r#""$regexp_extract"(x1, x2, x3)"#),
    ("regexp_extract_all", 2, r#""$regexp_extract_all"(x1, x2, 0)"#),
    ("regexp_extract_all", 3, r#""$regexp_extract_all"(x1, x2, x3)"#),
    ("split", 2, r#""$split"(x1, x2, 2147483647)"#),
    ("split", 3, r#""$split"(x1, x2, x3)"#),

    ("array_join", 2, "array_to_string(x1::text[], x2)"),
    ("array_join", 3, "CASE WHEN x3 IS NOT NULL THEN array_to_string(x1::text[], x2, x3) END"),
    ("array_max", 1,
        "CASE WHEN array_length(array_compact(x1)) = array_length(x1) THEN array_max(x1) END"),
    ("array_min", 1,
        "CASE WHEN array_length(array_compact(x1)) = array_length(x1) THEN array_min(x1) END"),
    ("arrays_overlap", 2,
        r#""$intersects"(x1, x2) OR CASE WHEN array_length(x1) * array_length(x2) = 0
           OR "$contains"(x1, x1) AND "$contains"(x2, x2) THEN false END"#),

    ("if", 2, "CASE WHEN x1 THEN x2 END"),
    ("if", 3, "CASE WHEN x1 THEN x2 ELSE x3 END"),
];

/// The functions that return rows. `function.column` defines the array of one column's values.
#[rustfmt::skip]
const SET_RETURNING: &[Definition] = &[
    ("json_array_elements.value jsonb_array_elements.value", 1,
        r#""$json_encode_all"("$json_elements"("$json_text"(x1)))"#),
    ("json_array_elements_text.value jsonb_array_elements_text.value", 1,
        r#""$json_unquote_all"("$json_elements"("$json_text"(x1)))"#),
    ("json_each.key jsonb_each.key json_each_text.key jsonb_each_text.key \
      json_object_keys. jsonb_object_keys.", 1, r#""$json_keys"("$json_text"(x1))"#),
    ("json_each.value jsonb_each.value", 1,
        r#""$json_encode_all"("$json_values"("$json_text"(x1)))"#),
    ("json_each_text.value jsonb_each_text.value", 1,
        r#""$json_unquote_all"("$json_values"("$json_text"(x1)))"#),
    ("regexp_matches.", 2, r#""$regexp_matches"(x1, x2, '')"#),
    ("regexp_matches.", 3, r#""$regexp_matches"(x1, x2, x3)"#),
    ("regexp_split_to_table.", 2, r#""$regexp_split"(x1, x2, '')"#),
    ("string_to_table.", 2, "string_to_array(x1, x2)"),
];

/// DataFusion's synonyms of functions that depend on the session's zone.
const SYNONYMS: &[Definition] = &[
    ("datepart", 2, "date_part(x1, x2)"),
    ("datetrunc", 2, "date_trunc(x1, x2)"),
    ("nvl2", 3, "CASE WHEN x1 IS NULL THEN x3 ELSE x2 END"),
    ("today", 0, "current_date"),
];

/// Returns the name of the definition of each column that `function` returns, and the name of that
/// column, which is empty if it is named after the function's alias.
pub(super) fn list_result_columns(function: &str) -> Vec<(&'static str, &'static str)> {
    let names = SET_RETURNING.iter().flat_map(|(names, ..)| names.split(' '));
    names
        .filter_map(|name| Some((name, name.strip_prefix(function)?.strip_prefix('.')?)))
        .dedup()
        .collect()
}

/// Returns the expansion of `expr`, whose operands are normalised, if it has a definition.
pub(super) fn expand_macro(expr: &Expr) -> Result<Option<Expr>> {
    let default_escape = create_string('\\');
    let (name, arguments) = match expr {
        Expr::Function(function) => (get_function_name(function), list_arguments(function)),
        Expr::BinaryOp { left, op, right } => (op.to_string(), Some(vec![&**left, &**right])),
        Expr::SimilarTo { negated, expr, pattern, escape_char } => {
            let name = if *negated { "not_similar_to" } else { "similar_to" };
            let escape = escape_char.as_deref().unwrap_or(&default_escape);
            (name.to_owned(), Some(vec![&**expr, &**pattern, escape]))
        }
        _ => return Ok(None),
    };
    if let ([(column, _)], Some(arguments)) = (&list_result_columns(&name)[..], &arguments) {
        let array = expand_macro(&create_call(column, arguments.iter().copied().cloned()))?;
        return Ok(Some(create_call("unnest", array)));
    }
    let mut definitions = find_definitions(&name).peekable();
    if definitions.peek().is_none() {
        return Ok(None);
    }
    let argument_count = arguments.as_ref().map(Vec::len);
    let Some((.., body)) = definitions.find(|(_, count, _)| Some(*count) == argument_count) else {
        let message = format!("function {name} is not supported with these arguments");
        return Err(Error::new(ErrorKind::UndefinedFunction, message));
    };
    // The definition for `json` serves for `jsonb`, once the argument has that type.
    let body = if name.starts_with("jsonb_") {
        &body.replace("x1", "x1::jsonb").replace("$json_encode", "$jsonb_encode")
    } else {
        *body
    };
    substitute_arguments(body, &arguments.unwrap_or_default()).map(Some)
}

/// Returns whether the definition of `expr` may repeat an argument.
pub(super) fn is_copying_macro(expr: &Expr) -> bool {
    let name = match expr {
        Expr::Function(function) => get_function_name(function),
        Expr::BinaryOp { op, .. } => op.to_string(),
        _ => return false,
    };
    let repeats = |body: &str| ["x1", "x2", "x3"].iter().any(|name| body.matches(name).count() > 1);
    find_definitions(&name).any(|(.., body)| repeats(body))
}

fn find_definitions(name: &str) -> impl Iterator<Item = &Definition> {
    let has_name = move |(names, ..): &&Definition| names.split(' ').any(|other| other == name);
    [POSTGRESQL, TRINO, SET_RETURNING, SYNONYMS].into_iter().flatten().filter(has_name)
}

pub(super) fn get_function_name(function: &Function) -> String {
    let name = fold_object_name(&function.name).join(".");
    name.strip_prefix("pg_catalog.").unwrap_or(&name).to_owned()
}

fn list_arguments(function: &Function) -> Option<Vec<&Expr>> {
    list_plain_arguments(function).filter(|_| function.over.is_none() && function.filter.is_none())
}

fn substitute_arguments(body: &str, arguments: &[&Expr]) -> Result<Expr> {
    let mut expansion = parse_definition(body)?;
    normalize_definition(&mut expansion)?;
    Ok(replace_parameters(expansion, arguments))
}

pub(crate) fn parse_definition(body: &str) -> Result<Expr> {
    let parsed = Parser::new(&DIALECT).try_with_sql(body).and_then(|mut it| it.parse_expr());
    parsed.map_err(|error| Error::internal(format!("{body}: {error}")))
}

/// Replaces `x1`, `x2` and so on in `expansion`.
pub(super) fn replace_parameters(mut expansion: Expr, arguments: &[&Expr]) -> Expr {
    let _: ControlFlow<()> = visit_expressions_mut(&mut expansion, |node| {
        if let Expr::Identifier(name) = node
            && let Some(Ok(number)) = name.value.strip_prefix('x').map(str::parse::<usize>)
        {
            *node = arguments[number - 1].clone();
        }
        ControlFlow::Continue(())
    });
    expansion
}
