//! Trino's `SHOW` and `DESCRIBE` statements, each of which stands for a query on `pg_catalog`.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use itertools::Itertools;
use shoal_core::Result;

use super::tokens::get_keyword;
use super::{
    DIALECT, convert_parser_error, create_parser, create_query, fold_object_name, quote_identifier,
};
use crate::Statement;
use crate::dialects::Dialect;

const COLUMN_TYPE: &str = "format_type(atttypid, atttypmod)";

/// Returns `None` for any other statement.
pub(super) fn parse_listing(tokens: &[TokenWithSpan], text: &str) -> Result<Option<Statement>> {
    if !matches!(get_keyword(&tokens[0].token), Keyword::SHOW | Keyword::DESCRIBE | Keyword::DESC) {
        return Ok(None);
    }
    let mut parser = create_parser(tokens.to_vec(), Dialect::Postgres);
    let Some(sql) = translate_listing(&mut parser).map_err(convert_parser_error)? else {
        return Ok(None);
    };
    parser.expect_token(&Token::EOF).map_err(convert_parser_error)?;
    let tree = Parser::new(&DIALECT).try_with_sql(&sql).and_then(|mut it| it.parse_query());
    Ok(Some(Statement::Query(create_query(
        tree.map_err(convert_parser_error)?,
        text,
        Dialect::Postgres,
    )?)))
}

fn translate_listing(parser: &mut Parser) -> Result<Option<String>, ParserError> {
    use Keyword::{
        CATALOGS, COLUMNS, CREATE, DESC, DESCRIBE, FROM, IN, SCHEMAS, SHOW, TABLE, TABLES,
    };
    Ok(Some(if parser.parse_keywords(&[SHOW, CATALOGS]) {
        let filter = parse_pattern(parser, "datname")?;
        format!(r#"SELECT datname AS "Catalog" FROM pg_database WHERE {filter}"#)
    } else if parser.parse_keywords(&[SHOW, SCHEMAS]) {
        let filter = parse_pattern(parser, "nspname")?;
        format!(r#"SELECT nspname AS "Schema" FROM pg_namespace WHERE {filter} ORDER BY 1"#)
    } else if parser.parse_keywords(&[SHOW, TABLES]) {
        let scope = match parser.parse_one_of_keywords(&[FROM, IN]) {
            Some(_) => format!("n.oid = {}::regnamespace", parse_name(parser)?),
            None => "nspname = ANY (current_schemas(false))".to_owned(),
        };
        let filter = parse_pattern(parser, "relname")?;
        format!(
            r#"SELECT DISTINCT relname AS "Table"
            FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
            WHERE {scope} AND {filter} ORDER BY 1"#
        )
    } else if parser.parse_keywords(&[SHOW, COLUMNS, FROM])
        || parser.parse_keywords(&[SHOW, COLUMNS, IN])
        || parser.parse_one_of_keywords(&[DESCRIBE, DESC]).is_some()
    {
        let (table, filter) = (parse_name(parser)?, parse_pattern(parser, "attname")?);
        format!(
            r#"SELECT attname AS "Column", {COLUMN_TYPE} AS "Type", '' AS "Extra", '' AS "Comment"
            FROM pg_attribute WHERE attrelid = {table}::regclass AND {filter} ORDER BY attnum"#
        )
    } else if parser.parse_keywords(&[SHOW, CREATE, TABLE]) {
        let table = parse_name(parser)?;
        format!(
            r#"SELECT 'CREATE TABLE ' || {table} || ' (' || string_agg(
                    E'\n   ' || quote_ident(attname) || ' ' || {COLUMN_TYPE}
                        || CASE WHEN attnotnull THEN ' NOT NULL' ELSE '' END,
                    ',' ORDER BY attnum) || E'\n)' AS "Create Table"
            FROM pg_attribute WHERE attrelid = {table}::regclass"#
        )
    } else {
        return Ok(None);
    }))
}

/// Parses a qualified name, and returns a string literal that holds it.
fn parse_name(parser: &mut Parser) -> Result<String, ParserError> {
    let parts = fold_object_name(&parser.parse_object_name(false)?);
    Ok(quote_literal(&parts.iter().map(|part| quote_identifier(part)).join(".")))
}

/// Parses `[LIKE <pattern> [ESCAPE <character>]]`, and returns it as a condition on `column`.
fn parse_pattern(parser: &mut Parser, column: &str) -> Result<String, ParserError> {
    let mut parse_clause =
        |keyword| parser.parse_keyword(keyword).then(|| parser.parse_literal_string()).transpose();
    let Some(pattern) = parse_clause(Keyword::LIKE)? else { return Ok("true".to_owned()) };
    let escape = parse_clause(Keyword::ESCAPE)?.unwrap_or_default();
    Ok(format!("{column} LIKE {} ESCAPE {}", quote_literal(&pattern), quote_literal(&escape)))
}

fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
