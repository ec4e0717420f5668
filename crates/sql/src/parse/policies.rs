//! The query that a user reads in place of a table that has row filters or column masks.

use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result, TablePolicy};

use super::{Query, Statement, create_parser, escapes, parse};
use crate::dialects::Dialect;
use datafusion::sql::sqlparser::tokenizer::Token;

/// Fails unless `text` is exactly one expression without parameters. The error does not quote it.
pub fn check_policy_expression(text: &str) -> Result<()> {
    let is_expression = |tokens| {
        let mut parser = create_parser(tokens, Dialect::Postgres);
        parser.parse_expr().is_ok() && parser.expect_token(&Token::EOF).is_ok()
    };
    let policy = TablePolicy { row_filters: [text.to_owned()].into(), ..TablePolicy::default() };
    if create_policy_query("t", &policy).is_ok()
        && is_expression(escapes::tokenize_with_escapes(text)?)
    {
        return Ok(());
    }
    let message = "expected one SQL expression, without parameters or system catalogs";
    Err(Error::new(ErrorKind::Syntax, message))
}

/// Returns the visible rows of `table`. Their columns are followed by the value of each mask.
///
/// No condition that can fail moves below `OFFSET 0`, where its error could reveal a hidden row.
pub(crate) fn create_policy_query(table: &str, policy: &TablePolicy) -> Result<Query> {
    // An expression may end with a comment.
    let enclose = |expression: &String| format!("({expression}\n)");
    let name = format!("\"{}\"", table.replace('"', "\"\""));
    let source = match policy.row_filters.iter().map(enclose).join(" AND ") {
        condition if condition.is_empty() => name,
        condition => format!("(SELECT * FROM {name} WHERE {condition} OFFSET 0) AS {name}"),
    };
    let masks =
        String::from_iter(policy.column_masks.values().map(|it| format!(", {}", enclose(it))));
    match &parse(&format!("SELECT *{masks} FROM {source}"))?[..] {
        [Statement::Query(query)]
            if !query.is_catalog_query() && query.get_parameter_count() == 0 =>
        {
            Ok(query.clone())
        }
        _ => Err(Error::new(ErrorKind::Syntax, "it is not a query on tables")),
    }
}

/// Returns the error for a policy that cannot be applied, which denies access to its table.
pub(crate) fn deny_policy_table(table: &impl std::fmt::Display, cause: Error) -> Error {
    if cause.kind.is_transient() || cause.kind == ErrorKind::Cancelled {
        return cause;
    }
    let message =
        format!("permission denied for table \"{table}\", whose policy cannot be applied: {cause}");
    Error::new(ErrorKind::PermissionDenied, message)
}
