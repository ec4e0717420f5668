//! Trino's session statements that the parser lacks, or reads in another way.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use shoal_core::{Error, ErrorKind, Result};

use super::create_unsupported_error;
use super::listings::{create_catalog_query, quote_literal};
use super::tokens::is_word;
use crate::Statement;
use crate::dialects::Dialect;

/// The session property in which Trino's clients keep the effect of `SET TIME ZONE`.
const TIME_ZONE_PROPERTY: &str = "time_zone_id";

/// Returns `None` for any other statement. Only `USE` is in PostgreSQL's dialect too.
pub(super) fn parse_trino_command(
    tokens: &[TokenWithSpan],
    text: &str,
    dialect: Dialect,
) -> Result<Option<Statement>> {
    let strip_words = |words: &str| {
        let (head, rest) = tokens.split_at_checked(words.split(' ').count())?;
        head.iter().zip(words.split(' ')).all(|(it, word)| is_word(&it.token, word)).then_some(rest)
    };
    Ok(Some(if let Some(rest) = strip_words("use") {
        match &mut parse_dotted_name(rest, dialect)?[..] {
            [namespace] => Statement::Use { database: None, namespace: namespace.clone() },
            [database, namespace] => {
                Statement::Use { database: Some(database.clone()), namespace: namespace.clone() }
            }
            _ => return Err(create_name_error()),
        }
    } else if dialect != Dialect::Trino {
        return Ok(None);
    } else if let Some(rest) = strip_words("reset session") {
        Statement::Reset { name: Some(parse_dotted_name(rest, dialect)?.join(".")) }
    } else if let Some([]) = strip_words("show session") {
        Statement::Show { name: None }
    } else if let Some(rest) = strip_words("set time zone") {
        let name = TIME_ZONE_PROPERTY.to_owned();
        match Vec::from_iter(rest.iter().map(|it| &it.token))[..] {
            [word] if is_word(word, "local") => Statement::Reset { name: Some(name) },
            [Token::SingleQuotedString(zone)] => {
                Statement::Set { name, value: zone.clone(), is_local: false }
            }
            _ => return Err(create_unsupported_error("SET TIME ZONE with an expression")),
        }
    } else if let Some(rest) = strip_words("call") {
        let name_length = rest.iter().take_while(|it| it.token != Token::LParen).count();
        let (name, arguments) = rest.split_at(name_length);
        if parse_dotted_name(name, dialect)? != ["system", "runtime", "kill_query"] {
            return Ok(None);
        }
        let sql = format!("SELECT cancel_query({}) AS result", find_query_id(arguments)?);
        create_catalog_query(&sql, text)?
    } else {
        return Ok(None);
    }))
}

/// Returns the literal of the first argument of `kill_query`, which may be named.
fn find_query_id(arguments: &[TokenWithSpan]) -> Result<String> {
    let name_index = arguments.iter().position(|it| is_word(&it.token, "query_id"));
    match arguments.get(name_index.map_or(1, |index| index + 2)).map(|it| &it.token) {
        Some(Token::SingleQuotedString(id)) => Ok(quote_literal(id)),
        _ => Err(create_unsupported_error("kill_query without a literal query_id")),
    }
}

fn parse_dotted_name(tokens: &[TokenWithSpan], dialect: Dialect) -> Result<Vec<String>> {
    let parts = tokens.split(|it| it.token == Token::Period).map(|part| match part {
        [TokenWithSpan { token: Token::Word(word), .. }] => Ok(match (dialect, word.quote_style) {
            (Dialect::Postgres, Some(_)) => word.value.clone(),
            (Dialect::Postgres, None) => word.value.to_ascii_lowercase(),
            _ => word.value.to_lowercase(),
        }),
        _ => Err(create_name_error()),
    });
    parts.collect()
}

fn create_name_error() -> Error {
    Error::new(ErrorKind::Syntax, "syntax error: expected a name, with at most a catalog before it")
}
