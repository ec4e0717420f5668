//! From text to [`Statement`]s. Everything that can be decided without a table's schema is
//! decided here, once per prepared statement.

mod aggregates;
mod allow_list;
mod ambiguous_names;
mod catalog_queries;
mod column_names;
mod commands;
mod constant_keys;
mod copy;
mod ctes;
mod cursors;
mod dialect;
mod element_fields;
mod equal_keys;
mod escapes;
mod expansion;
mod field_names;
mod fixed_text;
mod full_join_keys;
mod grammar;
mod grouping;
mod joins;
mod json_ctes;
mod keywords;
mod lateral_scopes;
mod limits;
mod listings;
mod long_chains;
mod long_lists;
mod macros;
mod mentions;
mod merged_scopes;
mod name_counts;
mod normalize;
mod operand_names;
mod outer_clauses;
mod outer_names;
mod parser_steps;
mod qualified_columns;
mod relations;
mod rows;
mod sampling;
mod scalars;
mod scope;
mod set_returning;
mod similar_keys;
mod sort_keys;
mod spelling;
mod subqueries;
mod time_travel;
mod tokens;
mod tree_size;
mod untyped;
mod views;
mod volatile;
mod whole_rows;
mod wildcards;
mod windows;

use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::sql::sqlparser::ast::{self, Ident};
use datafusion::sql::sqlparser::dialect::Dialect;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Location, Token, TokenWithSpan, Tokenizer};
use shoal_core::{Error, ErrorKind, Result};

pub use self::allow_list::Reference;
pub(crate) use self::allow_list::check_calls;
pub(crate) use self::column_names::make_names_unique;
pub use self::column_names::{get_field_name, get_item_name};
pub use self::commands::quote_identifier;
pub(crate) use self::ctes::{is_cte_name, materialize_view_readers};
pub(crate) use self::grouping::is_distinct_marker;
pub(crate) use self::joins::{is_natural_join, take_using_alias};
pub(crate) use self::lateral_scopes::is_lateral_scope;
pub use self::limits::{MAX_NESTING_DEPTH, MAX_SQL_BYTES};
pub(crate) use self::mentions::{collect_mentions, parse_table_mention};
pub(crate) use self::normalize::normalize_tree;
pub(crate) use self::relations::get_alias;
pub(crate) use self::rows::{ROW_OPERATORS, expand_field_comparisons};
pub(crate) use self::scalars::mark_json_expressions;
pub(crate) use self::time_travel::states_zone;
pub(crate) use self::tokens::split_using_list;
pub(crate) use self::untyped::reorder_clauses;
pub(crate) use self::views::parse_view_query;
pub(crate) use self::{
    long_lists::get_packed_list, macros::parse_definition, normalize::COLLATIONS,
    windows::get_exclusion,
};
pub(crate) use crate::dialects::Dialect as ForeignDialect;
use crate::statement::{ParsedQuery, Query, Statement};
use crate::tables::VersionClause;

const DIALECT: dialect::ShoalDialect = dialect::ShoalDialect;

/// Parses statements that are separated by semicolons. Blank or comment-only text has none.
pub fn parse(sql: &str) -> Result<Vec<Statement>> {
    let mut statements = Vec::new();
    visit_statements(sql, |statement, _| {
        statements.push(statement);
        Ok(())
    })?;
    Ok(statements)
}

/// Like [`parse`], but passes each statement and its text to `visit` before it parses the next.
pub fn visit_statements(
    sql: &str,
    mut visit: impl FnMut(Statement, &str) -> Result<()>,
) -> Result<()> {
    let tokens = escapes::tokenize_with_escapes(sql)?;
    let mut cursor = TextCursor { rest: sql, location: Location::new(1, 1) };
    for tokens in tokens.split(|token| token.token == Token::SemiColon) {
        let (Some(first), Some(last)) = (tokens.first(), tokens.last()) else { continue };
        cursor.advance_to(first.span.start);
        let text = cursor.advance_to(last.span.end);
        let packed = long_lists::pack_lists(tokens).map(|tokens| parse_with_stack(&tokens, text));
        let statement = match packed.transpose()? {
            // A catalog query's tree is interpreted as it was written.
            Some(statement) if !statement.get_query().is_some_and(Query::is_catalog_query) => {
                statement
            }
            _ => parse_with_stack(tokens, text)?,
        };
        visit(statement, text)?;
    }
    Ok(())
}

/// Omits white space and comments.
fn tokenize(dialect: &dyn Dialect, sql: &str) -> Result<Vec<TokenWithSpan>> {
    limits::check_length(sql)?;
    let mut tokens = Tokenizer::new(dialect, sql)
        .tokenize_with_location()
        .map_err(|error| convert_parser_error(error.into()))?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    Ok(tokens)
}

fn parse_with_stack(tokens: &[TokenWithSpan], text: &str) -> Result<Statement> {
    let stack_bytes = limits::estimate_parser_stack_bytes(tokens)?;
    stacker::maybe_grow(stack_bytes, stack_bytes, || parse_statement(tokens, text))
}

fn parse_statement(tokens: &[TokenWithSpan], text: &str) -> Result<Statement> {
    if let Some(copy) = copy::parse_copy(tokens, text)? {
        return Ok(copy);
    }
    commands::refuse_writing_keyword(&tokens[0].token)?;
    if let Some(fetch) = cursors::parse_fetch(tokens) {
        return fetch;
    }
    if let Some(set) = commands::parse_set_schema(tokens) {
        return Ok(set);
    }
    if let Some(listing) = listings::parse_listing(tokens, text)? {
        return Ok(listing);
    }
    commands::convert_statement(parse_tree(tokens)?, text)
}

fn parse_tree(tokens: &[TokenWithSpan]) -> Result<ast::Statement> {
    limits::check_bracket_depth(tokens)?;
    parser_steps::run_with_step_limit(tokens.len(), || run_parser(tokens))
}

fn run_parser(tokens: &[TokenWithSpan]) -> Result<ast::Statement> {
    let tokens = windows::rewrite_exclusions(tokens::rewrite_tokens(tokens)?);
    let tokens = subqueries::wrap_listed_subqueries(tokens);
    let mut parser = create_parser(time_travel::rewrite_clauses(&tokens)?);
    let statement = parser.parse_statement().map_err(convert_parser_error)?;
    parser.expect_token(&Token::EOF).map_err(convert_parser_error)?;
    Ok(statement)
}

fn create_query(tree: Box<ast::Query>, text: &str) -> Result<Query> {
    create_translated_query(tree, text, None)
}

/// `dialect` is that of the view from which `tree` was translated.
fn create_translated_query(
    mut tree: Box<ast::Query>,
    text: &str,
    dialect: Option<ForeignDialect>,
) -> Result<Query> {
    let size = limits::check_tree(&mut tree)?;
    let stack_bytes = size.estimate_planner_stack_bytes();
    stacker::maybe_grow(stack_bytes, stack_bytes, || normalize_query(tree, text, &size, dialect))
}

fn normalize_query(
    mut tree: Box<ast::Query>,
    text: &str,
    size: &limits::TreeSize,
    dialect: Option<ForeignDialect>,
) -> Result<Query> {
    if dialect.is_none_or(|it| it == ForeignDialect::Postgres) {
        grammar::check_grammar(&tree)?;
        outer_clauses::merge_outer_clauses(&mut tree);
    }
    let is_catalog_query = catalog_queries::is_catalog_query(&tree);
    if is_catalog_query {
        catalog_queries::adapt_fixed_text(&mut tree)?;
    }
    let (mut tables, mut column_names) = (Vec::new(), HashMap::new());
    if !is_catalog_query && (dialect.is_some() || crate::bind::is_enabled()) {
        tables = collect_mentions(&tree)?;
    } else if !is_catalog_query {
        check_calls(&tree)?;
        field_names::parenthesize_struct_columns(&mut tree, dialect);
        let mut volatile_call_count = 0;
        volatile::number_calls(&mut tree, &mut volatile_call_count);
        scope::rewrite_selects(&mut tree, |select, order_by| {
            scalars::refuse_unknown_literals(select)?;
            windows::inline_named_windows(select, order_by)?;
            if dialect.is_none() {
                full_join_keys::match_full_join_keys(select, order_by);
            }
            sort_keys::align_distinct_keys(select, order_by);
            volatile::share_numbers(select, order_by);
            similar_keys::distinguish_similar_keys(select, order_by);
            // Trino and Spark replace every expression that equals a key.
            if dialect.is_none() {
                constant_keys::mark_constant_keys(select, order_by);
            }
            equal_keys::match_sort_keys(select, order_by);
            equal_keys::match_group_keys(select, order_by);
            grouping::flatten_grouping(select)?;
            Ok(())
        })?;
        fixed_text::check_padding(&tree)?;
        qualified_columns::mark_qualified_columns(&mut tree);
        tables = relations::collect_tables(&mut tree)?;
        // `TABLESAMPLE` has added calls.
        volatile::number_calls(&mut tree, &mut volatile_call_count);
        column_names = column_names::name_columns(&mut tree);
        scalars::mark_json_values(&mut tree);
        untyped::cast_untyped_values(&mut tree);
        scope::rewrite_selects(&mut tree, |select, order_by| {
            operand_names::mark_named_expressions(select, order_by);
            Ok(())
        })?;
        normalize::normalize_tree(&mut tree)?;
        if json_ctes::may_have_jsonb(text) {
            json_ctes::mark_json_ctes(&mut tree);
        }
        scope::rewrite_selects(&mut tree, |select, _| {
            wildcards::match_wildcard_qualifiers(select);
            Ok(())
        })?;
        ambiguous_names::mark_ambiguous_names(&mut tree);
        // Spark looks for a column in each enclosing table of that name.
        if dialect.is_none() {
            ambiguous_names::mark_shadowing_tables(&mut tree);
            outer_names::mark_outer_names(&mut tree);
            element_fields::mark_element_fields(&mut tree)?;
        }
        if json_ctes::may_have_jsonb(text) {
            json_ctes::separate_json_scopes(&mut tree);
        }
        lateral_scopes::isolate_lateral_scopes(&mut tree);
    }
    for clause in tables.iter_mut().filter_map(|table| table.version.as_mut()) {
        if crate::bind::is_enabled() {
            break;
        }
        let (VersionClause::Snapshot(expr) | VersionClause::Timestamp(expr)) = clause;
        time_travel::keep_stated_zones(expr);
        normalize::normalize_tree(expr)?;
    }
    Ok(Query(Arc::new(ParsedQuery {
        text: text.to_owned(),
        tree,
        is_catalog_query,
        tables,
        column_names,
        parameter_count: size.parameter_count,
        has_repeated_parameter: size.has_repeated_parameter,
        stack_bytes: size.estimate_planner_stack_bytes(),
    })))
}

fn create_parser(tokens: Vec<TokenWithSpan>) -> Parser<'static> {
    let parser = Parser::new(&DIALECT).with_recursion_limit(limits::PARSER_RECURSION_LIMIT);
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
