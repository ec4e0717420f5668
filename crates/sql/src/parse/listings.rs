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

/// Returns `None` for any other statement.
pub(super) fn parse_listing(
    tokens: &[TokenWithSpan],
    text: &str,
    dialect: Dialect,
) -> Result<Option<Statement>> {
    if !matches!(get_keyword(&tokens[0].token), Keyword::SHOW | Keyword::DESCRIBE | Keyword::DESC) {
        return Ok(None);
    }
    let mut parser = create_parser(tokens.to_vec(), Dialect::Postgres);
    let mut catalog = None;
    let listing = translate_listing(&mut parser, dialect == Dialect::Trino, &mut catalog);
    let Some(sql) = listing.map_err(convert_parser_error)? else { return Ok(None) };
    parser.expect_token(&Token::EOF).map_err(convert_parser_error)?;
    let mut statement = create_catalog_query(&sql, text)?;
    if let Statement::Query(query) = &mut statement {
        query.listed_catalog = catalog.map(Into::into);
    }
    Ok(Some(statement))
}

/// Returns the query `sql`, which is in PostgreSQL's dialect, for a client that wrote `text`.
pub(super) fn create_catalog_query(sql: &str, text: &str) -> Result<Statement> {
    let tree = Parser::new(&DIALECT).try_with_sql(sql).and_then(|mut it| it.parse_query());
    Ok(Statement::Query(create_query(
        tree.map_err(convert_parser_error)?,
        text,
        Dialect::Postgres,
    )?))
}

/// Sets `catalog` if the statement names one.
fn translate_listing(
    parser: &mut Parser,
    is_trino: bool,
    catalog: &mut Option<String>,
) -> Result<Option<String>, ParserError> {
    // Parses a name whose full form has `part_count` parts, and returns a string literal that holds it.
    let mut parse_name = |parser: &mut Parser, part_count: usize| {
        let mut parts = fold_object_name(&parser.parse_object_name(false)?);
        if is_trino {
            parts.iter_mut().for_each(|part| *part = part.to_lowercase());
        }
        *catalog = Some(parts[0].clone()).filter(|it| parts.len() == part_count && it != "system");
        Ok::<_, ParserError>(quote_literal(
            &parts.iter().map(|part| quote_identifier(part)).join("."),
        ))
    };
    use Keyword::{
        CATALOGS, COLUMNS, CREATE, DESC, DESCRIBE, FROM, IN, SCHEMAS, SHOW, TABLE, TABLES, VIEW,
    };
    let (column_name, column_type) = match is_trino {
        true => ("lower(attname)", "pg_trino_type(attrelid, attnum)"),
        false => ("attname", "format_type(atttypid, atttypmod)"),
    };
    Ok(Some(if parser.parse_keywords(&[SHOW, CATALOGS]) {
        let filter = parse_pattern(parser, "name")?;
        format!(
            r#"SELECT name AS "Catalog"
            FROM (SELECT datname AS name FROM pg_database UNION SELECT 'system' WHERE {is_trino}) c
            WHERE {filter} ORDER BY 1"#
        )
    } else if parser.parse_keywords(&[SHOW, SCHEMAS]) {
        let source = match parser.parse_one_of_keywords(&[FROM, IN]) {
            Some(_) if parse_name(parser, 1)? == "'system'" && is_trino => {
                "(VALUES ('jdbc'), ('metadata')) s (nspname)"
            }
            _ => "pg_namespace",
        };
        let filter = parse_pattern(parser, "nspname")?;
        format!(
            r#"SELECT nspname AS "Schema" FROM {source}, pg_database
            WHERE datname = current_database() AND {filter} AND NOT ({is_trino} AND nspname = 'pg_catalog') ORDER BY 1"#
        )
    } else if parser.parse_keywords(&[SHOW, TABLES]) {
        let scope = match parser.parse_one_of_keywords(&[FROM, IN]) {
            Some(_) => format!("n.oid = {}::regnamespace", parse_name(parser, 2)?),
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
        let (table, filter) = (parse_name(parser, 3)?, parse_pattern(parser, column_name)?);
        format!(
            r#"SELECT {column_name} AS "Column", {column_type} AS "Type", '' AS "Extra",
                coalesce(col_description(attrelid, attnum), '') AS "Comment"
            FROM pg_attribute WHERE attrelid = {table}::regclass AND {filter} ORDER BY attnum"#
        )
    } else if parser.parse_keywords(&[SHOW, CREATE, TABLE]) {
        let table = parse_name(parser, 3)?;
        format!(
            r#"SELECT 'CREATE TABLE ' || {table} || ' (' || string_agg(
                    E'\n   ' || quote_ident({column_name}) || ' ' || {column_type}
                        || CASE WHEN attnotnull THEN ' NOT NULL' ELSE '' END,
                    ',' ORDER BY attnum) || E'\n)' AS "Create Table"
            FROM pg_attribute WHERE attrelid = {table}::regclass"#
        )
    } else if parser.parse_keywords(&[SHOW, CREATE, VIEW]) {
        let view = parse_name(parser, 3)?;
        format!(
            r#"SELECT 'CREATE VIEW ' || {view} || E' AS\n' || pg_get_viewdef(oid) AS "Create View"
            FROM pg_class WHERE oid = {view}::regclass AND relkind = 'v'"#
        )
    } else {
        return Ok(None);
    }))
}

/// Parses `[LIKE <pattern> [ESCAPE <character>]]`, and returns it as a condition on `column`.
fn parse_pattern(parser: &mut Parser, column: &str) -> Result<String, ParserError> {
    let mut parse_clause =
        |keyword| parser.parse_keyword(keyword).then(|| parser.parse_literal_string()).transpose();
    let Some(pattern) = parse_clause(Keyword::LIKE)? else { return Ok("true".to_owned()) };
    let escape = parse_clause(Keyword::ESCAPE)?.unwrap_or_default();
    Ok(format!("{column} LIKE {} ESCAPE {}", quote_literal(&pattern), quote_literal(&escape)))
}

pub(super) fn quote_literal(text: &str) -> String {
    format!("'{}'", text.replace('\'', "''"))
}
