//! From the text of a view to its query.

use datafusion::sql::sqlparser::ast::{self, SetExpr};
use datafusion::sql::sqlparser::tokenizer::Token;
use shoal_core::{Error, ErrorKind, Result};

use super::view_wildcards::collect_compared_tables;
use super::whole_rows::has_whole_row;
use super::{
    DIALECT, ForeignDialect, create_translated_query, create_unsupported_error, get_item_name,
    limits, parse_tree, tokenize,
};
use crate::views::ViewQuery;

/// `dialect` is `None` for Shoal's own.
pub(crate) fn parse_view_query(sql: &str, dialect: Option<ForeignDialect>) -> Result<ViewQuery> {
    let mut tokens = match dialect {
        Some(dialect) => dialect.translate_tokens(sql)?,
        None => tokenize(&DIALECT, sql)?,
    };
    tokens.pop_if(|last| last.token == Token::SemiColon);
    let stack_bytes = limits::estimate_parser_stack_bytes(&tokens)?;
    stacker::maybe_grow(stack_bytes, stack_bytes, || {
        let ast::Statement::Query(mut tree) = parse_tree(&tokens)? else {
            return Err(Error::new(ErrorKind::InvalidQuery, "its text is not a query"));
        };
        let stack_bytes = limits::check_tree(&mut tree)?.estimate_planner_stack_bytes();
        if let Some(dialect) = dialect {
            stacker::maybe_grow(stack_bytes, stack_bytes, || dialect.translate_tree(&mut tree))?;
        }
        let has_wildcard = has_wildcard(&tree.body);
        let compared_tables = collect_compared_tables(&mut tree);
        let query = create_translated_query(tree, sql, dialect)?;
        if query.is_catalog_query() || query.get_parameter_count() > 0 {
            return Err(create_unsupported_error("a parameter or a system catalog in a view"));
        }
        let stack_bytes = query.0.stack_bytes;
        let has_whole_row =
            stacker::maybe_grow(stack_bytes, stack_bytes, || has_whole_row(&query.0.tree));
        Ok(ViewQuery { query, dialect, has_wildcard, has_whole_row, compared_tables })
    })
}

fn has_wildcard(body: &SetExpr) -> bool {
    match body {
        SetExpr::Select(select) => select.projection.iter().any(|it| get_item_name(it).is_none()),
        SetExpr::Query(query) => has_wildcard(&query.body),
        SetExpr::SetOperation { left, .. } => has_wildcard(left),
        _ => false,
    }
}
