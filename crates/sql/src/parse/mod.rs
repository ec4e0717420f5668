//! From text to [`Statement`]s. Everything that can be decided without a table's schema is
//! decided here, once per prepared statement.

mod catalog_queries;
mod column_names;
mod commands;
mod copy;
mod cursors;
mod dialect;
mod escapes;
mod expansion;
mod fixed_text;
mod grammar;
mod keywords;
mod lexers;
mod limits;
mod listings;
mod long_lists;
mod mentions;
mod nested_joins;
mod outer_clauses;
mod parser_steps;
mod policies;
mod prepared;
mod statement;
mod subqueries;
mod time_travel;
mod tokens;
mod tree_size;
mod trino;
mod trino_commands;
mod views;
mod windows;
mod writes;

use std::mem;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, Ident};
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan};
use shoal_core::{Error, ErrorKind, Result};

pub use self::column_names::get_item_name;
pub use self::commands::quote_identifier;
use self::lexers::tokenize;
pub use self::limits::{MAX_NESTING_DEPTH, MAX_SQL_BYTES};
pub(crate) use self::long_lists::get_packed_list;
pub use self::mentions::SAVED_RESULT_NAMESPACE;
pub(crate) use self::mentions::{
    TableMention, VersionClause, collect_mentions, parse_table_mention, parse_target_mention,
};
pub use self::policies::{check_policy_expression, may_have_subquery, may_policy_read_column};
pub(crate) use self::policies::{create_policy_query, deny_policy_table};
pub use self::prepared::substitute_parameters;
use self::statement::ParsedQuery;
pub use self::statement::{CopyFormat, CopyOptions, CursorCommand, Query, Reattach, Statement};

pub(crate) use self::tokens::{COLLATIONS, get_expanded_row, is_distinct_marker, split_using_list};
pub(crate) use self::trino::get_type_text;
pub(crate) use self::views::{ViewQuery, parse_view_query};
pub(crate) use self::windows::get_exclusion;
pub(crate) use self::writes::find_changed_table;
pub use self::writes::{
    COMMAND_METADATA_KEY, OnCommit, OnConflict, ROW_IDENTITY_COLUMNS, ROW_IDENTITY_SUFFIX,
    RowClause, TableDefinition, Write, WriteAction,
};
use crate::dialects::Dialect;

const DIALECT: dialect::ShoalDialect = dialect::ShoalDialect { is_trino: false };
const TRINO_DIALECT: dialect::ShoalDialect = dialect::ShoalDialect { is_trino: true };

/// Parses statements that are separated by semicolons. Blank or comment-only text has none.
pub fn parse(sql: &str) -> Result<Vec<Statement>> {
    parse_in_dialect(sql, Dialect::Postgres)
}

/// Like [`parse`], for the text of a session whose dialect is `dialect`.
pub fn parse_in_dialect(sql: &str, dialect: Dialect) -> Result<Vec<Statement>> {
    let mut statements = Vec::new();
    visit_statements(sql, dialect, |statement, _| {
        statements.push(statement);
        Ok(())
    })?;
    Ok(statements)
}

/// Like [`parse`], but passes each statement and its text to `visit` before it parses the next.
pub fn visit_statements(
    sql: &str,
    dialect: Dialect,
    mut visit: impl FnMut(Statement, &str) -> Result<()>,
) -> Result<()> {
    let tokens = tokenize(sql, dialect)?;
    let mut cursor = TextCursor { rest: sql, location: Location::new(1, 1) };
    for tokens in tokens.split(|token| token.token == Token::SemiColon) {
        let (Some(first), Some(last)) = (tokens.first(), tokens.last()) else { continue };
        cursor.advance_to(first.span.start);
        let text = cursor.advance_to(last.span.end);
        let packed =
            long_lists::pack_lists(tokens).map(|tokens| parse_with_stack(&tokens, text, dialect));
        let statement = match packed.transpose()? {
            // A catalog query's tree is interpreted as it was written.
            Some(statement) if !statement.get_query().is_some_and(Query::is_catalog_query) => {
                statement
            }
            _ => parse_with_stack(tokens, text, dialect)?,
        };
        visit(statement, text)?;
    }
    Ok(())
}

fn parse_with_stack(tokens: &[TokenWithSpan], text: &str, dialect: Dialect) -> Result<Statement> {
    let stack_bytes = limits::estimate_parser_stack_bytes(tokens)?;
    stacker::maybe_grow(stack_bytes, stack_bytes, || parse_statement(tokens, text, dialect))
}

fn parse_statement(tokens: &[TokenWithSpan], text: &str, dialect: Dialect) -> Result<Statement> {
    if let Some(copy) = copy::parse_copy(tokens, text, dialect)? {
        return Ok(copy);
    }
    if let Some(command) = prepared::parse_prepared_command(tokens, text, dialect)? {
        return Ok(command);
    }
    if let Some(command) = trino_commands::parse_trino_command(tokens, text, dialect)? {
        return Ok(command);
    }
    if let Some(write) = writes::parse_write(tokens, text, dialect)? {
        return Ok(write);
    }
    commands::refuse_writing_keyword(&tokens[0].token)?;
    if let Some(fetch) = cursors::parse_fetch(tokens) {
        return fetch;
    }
    if let Some(set) = commands::parse_set_schema(tokens) {
        return Ok(set);
    }
    if let Some(listing) = listings::parse_listing(tokens, text, dialect)? {
        return Ok(listing);
    }
    commands::convert_statement(parse_tree(tokens, dialect)?, text, dialect)
}

fn parse_tree(tokens: &[TokenWithSpan], dialect: Dialect) -> Result<ast::Statement> {
    parse_tokens(tokens, dialect, |parser| parser.parse_statement().map_err(convert_parser_error))
}

/// Calls `parse`, which must consume all of `tokens`.
fn parse_tokens<T>(
    tokens: &[TokenWithSpan],
    dialect: Dialect,
    parse: impl FnOnce(&mut Parser<'static>) -> Result<T>,
) -> Result<T> {
    limits::check_bracket_depth(tokens)?;
    parser_steps::run_with_step_limit(tokens.len(), || {
        let mut parser = create_statement_parser(tokens, dialect)?;
        let parsed = parse(&mut parser)?;
        parser.expect_token(&Token::EOF).map_err(convert_parser_error)?;
        Ok(parsed)
    })
}

fn create_statement_parser(tokens: &[TokenWithSpan], dialect: Dialect) -> Result<Parser<'static>> {
    let tokens = match dialect {
        Dialect::Trino => tokens::rewrite_tokens(&trino::rewrite_tokens(tokens)?)?,
        Dialect::Postgres | Dialect::Spark => tokens::rewrite_tokens(tokens)?,
    };
    let tokens = match dialect {
        Dialect::Postgres | Dialect::Trino => nested_joins::enclose_nested_joins(tokens),
        // There a join needs no condition, and a cross join may have one.
        Dialect::Spark => tokens,
    };
    let tokens = windows::rewrite_exclusions(tokens);
    let tokens = subqueries::wrap_listed_subqueries(tokens);
    Ok(create_parser(time_travel::rewrite_clauses(&tokens, dialect)?, dialect))
}

/// Parses the SQL definition of a function.
pub(crate) fn parse_definition(body: &str, dialect: Dialect) -> Result<ast::Expr> {
    let parsed = match dialect {
        Dialect::Trino => create_parser(tokenize(body, dialect)?, dialect).parse_expr(),
        Dialect::Postgres | Dialect::Spark => {
            Parser::new(&DIALECT).try_with_sql(body).and_then(|mut it| it.parse_expr())
        }
    };
    parsed.map_err(|error| Error::internal(format!("{body}: {error}")))
}

fn create_query(tree: Box<ast::Query>, text: &str, dialect: Dialect) -> Result<Query> {
    create_query_with_write(tree, None, text, dialect)
}

fn create_query_with_write(
    mut tree: Box<ast::Query>,
    write: Option<Write>,
    text: &str,
    dialect: Dialect,
) -> Result<Query> {
    let size = limits::check_tree(&mut tree)?;
    let stack_bytes = size.estimate_planner_stack_bytes();
    stacker::maybe_grow(stack_bytes, stack_bytes, || {
        dialect.translate_tree(&mut tree)?;
        if dialect != Dialect::Spark {
            grammar::check_grammar(&tree)?;
        }
        if dialect == Dialect::Postgres {
            outer_clauses::merge_outer_clauses(&mut tree);
        }
        let is_catalog_query = catalog_queries::is_catalog_query(&tree, dialect);
        let tables = match is_catalog_query {
            true => catalog_queries::adapt_fixed_text(&mut tree).map(|()| Vec::new())?,
            false if write.as_ref().is_some_and(Write::changes_rows) => {
                mentions::collect_row_change_mentions(&tree)?
            }
            false => collect_mentions(&tree)?,
        };
        let listed_catalog = match is_catalog_query {
            true => catalog_queries::find_listed_catalog(&tree)?.map(Arc::from),
            false => None,
        };
        let parsed = Arc::new(ParsedQuery {
            text: text.to_owned(),
            dialect,
            tree,
            is_catalog_query,
            tables,
            parameter_count: size.parameter_count,
            has_repeated_parameter: size.has_repeated_parameter,
            stack_bytes,
        });
        let write = write.map(Arc::new);
        Ok(Query { parsed, write, target_columns: None, target_namespace: None, listed_catalog })
    })
}

fn create_parser(tokens: Vec<TokenWithSpan>, dialect: Dialect) -> Parser<'static> {
    let grammar = if dialect == Dialect::Trino { &TRINO_DIALECT } else { &DIALECT };
    let parser = Parser::new(grammar).with_recursion_limit(limits::PARSER_RECURSION_LIMIT);
    parser.with_tokens_with_locations(tokens)
}

fn convert_parser_error(error: ParserError) -> Error {
    match error {
        ParserError::TokenizerError(message) | ParserError::ParserError(message) => {
            let message = match message.rsplit_once(" at Line") {
                // The rest of this message is the parser's internal form of the token.
                Some((_, location)) if message.starts_with("No infix") => {
                    format!("unexpected operator at Line{location}")
                }
                _ => message,
            };
            Error::new(ErrorKind::Syntax, format!("syntax error: {message}"))
        }
        ParserError::RecursionLimitExceeded => limits::create_nesting_error(),
    }
}

/// Returns the name that `identifier` denotes: PostgreSQL folds it unless it is quoted.
pub fn fold_identifier(identifier: &Ident) -> String {
    match identifier.quote_style {
        Some(_) => identifier.value.clone(),
        None => identifier.value.to_ascii_lowercase(),
    }
}

/// Returns the names that the parts of `name` denote.
pub fn fold_object_name(name: &ast::ObjectName) -> Vec<String> {
    name.0.iter().filter_map(|part| part.as_ident()).map(fold_identifier).collect()
}

fn take_expr(expr: &mut ast::Expr) -> ast::Expr {
    mem::replace(expr, ast::Expr::value(ast::Value::Null))
}

/// Adapts a fallible step to the syntax tree's visitor protocol.
fn break_on_error(result: Result<()>) -> ControlFlow<Error> {
    result.err().map_or(ControlFlow::Continue(()), ControlFlow::Break)
}

fn create_unsupported_error(feature: &str) -> Error {
    Error::new(ErrorKind::Unsupported, format!("{feature} is not supported"))
}

/// Maps the tokenizer's lines and columns back to text, in one forward pass.
struct TextCursor<'a> {
    rest: &'a str,
    location: Location,
}

impl<'a> TextCursor<'a> {
    /// Returns the text between the cursor and `target`.
    fn advance_to(&mut self, target: Location) -> &'a str {
        let mut length = 0;
        for character in self.rest.chars() {
            if self.location >= target {
                break;
            }
            length += character.len_utf8();
            self.location = match character {
                '\n' => Location::new(self.location.line + 1, 1),
                _ => Location::new(self.location.line, self.location.column + 1),
            };
        }
        let (passed, rest) = self.rest.split_at(length);
        self.rest = rest;
        passed
    }
}
