//! The query that a user reads in place of a table that has row filters or column masks.

use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result, TablePolicy};

use super::windows::rewrite_exclusions;
use super::{Query, Statement, create_parser, escapes, parse, tokenize};
use crate::dialects::Dialect;
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::Token;

/// Fails unless `text` is exactly one expression without parameters. The error does not quote it.
pub fn check_policy_expression(text: &str) -> Result<()> {
    let is_expression = |tokens| {
        let mut parser = create_parser(rewrite_exclusions(tokens), Dialect::Postgres);
        parser.parse_expr().is_ok() && parser.expect_token(&Token::EOF).is_ok()
    };
    let policy = TablePolicy { row_filters: [text.to_owned()].into(), ..TablePolicy::default() };
    if create_policy_query("t", &policy).is_ok()
        && is_expression(tokenize(text, Dialect::Postgres)?)
    {
        return Ok(());
    }
    let message = "expected one SQL expression, without parameters or system catalogs";
    Err(Error::new(ErrorKind::Syntax, message))
}

/// Returns false only if no expression of `policy`, which is that of `table`, reads `column`.
pub fn may_policy_read_column(policy: &TablePolicy, table: &str, column: &str) -> bool {
    let [table, column] = [table, column].map(str::to_lowercase);
    policy.row_filters.iter().chain(policy.column_masks.values()).any(|expression| {
        let Ok(tokens) = list_tokens(expression) else { return true };
        tokens.iter().enumerate().any(|(index, token)| {
            let Token::Word(word) = token else { return false };
            let is_qualifier = matches!(tokens[index + 1..], [Token::Period, Token::Word(_), ..]);
            // Any other mention of the table may be its whole row. `U&"…"` may spell any name.
            let name = word.value.to_lowercase();
            name == column
                || name == table && !is_qualifier
                || name == "u" && tokens.get(index + 1) == Some(&Token::Ampersand)
        })
    })
}

/// Returns false only if `expression`, which is a row filter or a mask, has no subquery.
pub fn may_have_subquery(expression: &str) -> bool {
    let starts_query = |token: &Token| {
        matches!(token, Token::Word(word)
            if matches!(word.keyword, Keyword::SELECT | Keyword::TABLE | Keyword::VALUES))
    };
    list_tokens(expression).map_or(true, |tokens| tokens.iter().any(starts_query))
}

/// Omits white space and comments.
fn list_tokens(expression: &str) -> Result<Vec<Token>> {
    let tokens = escapes::tokenize_with_escapes(expression)?.into_iter().map(|it| it.token);
    Ok(tokens.filter(|it| !matches!(it, Token::Whitespace(_))).collect())
}

/// Returns the visible rows of `table`. Their columns are followed by the value of each mask.
///
/// Only plain comparisons move below `OFFSET 0`, where an error could reveal a hidden row.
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
