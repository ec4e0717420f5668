//! `PREPARE`, `EXECUTE` and `DESCRIBE INPUT | OUTPUT`, in both dialects.

use std::mem;

use datafusion::sql::sqlparser::tokenizer::{Location, Span, Token, TokenWithSpan};
use shoal_core::{Error, ErrorKind, Result};

use super::tokens::is_word;
use super::{TextCursor, fold_identifier, parse_in_dialect, parse_statement, tokenize};
use crate::Statement;
use crate::dialects::Dialect;

/// Returns `None` for any other statement. `text` is that of `tokens`.
pub(super) fn parse_prepared_command(
    tokens: &[TokenWithSpan],
    text: &str,
    dialect: Dialect,
) -> Result<Option<Statement>> {
    let is_trino = dialect == Dialect::Trino;
    let has_word =
        |index: usize, word| tokens.get(index).is_some_and(|it| is_word(&it.token, word));
    let get_name = |index: usize| match tokens.get(index).map(|it| &it.token) {
        Some(Token::Word(word)) if is_trino => Ok(word.value.to_lowercase()),
        Some(Token::Word(word)) => Ok(fold_identifier(&word.to_ident(tokens[index].span))),
        _ => Err(create_syntax_error("expected the name of a prepared statement")),
    };
    let mut cursor = TextCursor { rest: text, location: tokens[0].span.start };
    Ok(Some(if has_word(0, "prepare") {
        let (name, keyword) = (get_name(1)?, if is_trino { "from" } else { "as" });
        let index = (2..tokens.len() - 1).find(|index| has_word(*index, keyword));
        let index = index.ok_or_else(|| {
            create_syntax_error(&format!("expected {} and a statement", keyword.to_uppercase()))
        })?;
        let parameter_types = split_parenthesized(&tokens[2..index], &mut cursor)?;
        let body = &tokens[index + 1..];
        let sql = extract_text(body, &mut cursor);
        if is_prepared_command(body)
            || !is_trino && !is_query(&parse_statement(body, sql, dialect)?)
        {
            return Err(create_syntax_error("this statement cannot be prepared"));
        }
        Statement::Prepare { name, sql: sql.to_owned(), parameter_types }
    } else if has_word(0, "execute") && !is_trino {
        let arguments = split_parenthesized(tokens.get(2..).unwrap_or_default(), &mut cursor)?;
        Statement::Execute { name: get_name(1)?, arguments }
    } else if has_word(0, "execute") {
        let immediate_sql = match tokens.get(2).map(|it| &it.token) {
            Some(Token::SingleQuotedString(sql)) if has_word(1, "immediate") => Some(sql),
            _ => None,
        };
        let index = if immediate_sql.is_some() { 3 } else { 2 };
        let arguments = match tokens.len() > index {
            true if has_word(index, "using") => split_list(&tokens[index + 1..], &mut cursor)?,
            true => return Err(create_syntax_error("expected USING")),
            false => Vec::new(),
        };
        match immediate_sql {
            Some(sql) => parse_immediate(&substitute_parameters(sql, &arguments)?)?,
            None => Statement::Execute { name: get_name(1)?, arguments },
        }
    } else if is_trino && is_description(tokens) {
        Statement::DescribePrepared { name: get_name(2)?, is_input: has_word(1, "input") }
    } else {
        return Ok(None);
    }))
}

/// Returns `sql`, which is in Trino's dialect, with one of `arguments` in place of each `?`.
///
/// An argument is the text of an expression, and so keeps its type as it does in Trino.
pub fn substitute_parameters(sql: &str, arguments: &[String]) -> Result<String> {
    let tokens = tokenize(sql, Dialect::Trino)?;
    let markers = list_markers(&tokens);
    if markers.len() != arguments.len() {
        let (expected, actual) = (markers.len(), arguments.len());
        let message = format!("the statement has {expected} parameters but {actual} were supplied");
        return Err(Error::new(ErrorKind::InvalidParameter, message));
    }
    let mut cursor = TextCursor { rest: sql, location: Location::new(1, 1) };
    let mut result = String::new();
    for ((span, starts_key), argument) in markers.into_iter().zip(arguments) {
        // As a key, `(1)` is a position in the select list, whereas `(+1)` is a constant.
        let prefix = if starts_key && is_unsigned_number(argument)? { "(+" } else { "(" };
        result.extend([cursor.advance_to(span.start), prefix, argument, ")"]);
        cursor.advance_to(span.end);
    }
    Ok(result + cursor.rest)
}

/// Returns the span of each `?`, and whether it starts a key of `ORDER BY` or `GROUP BY`.
fn list_markers(tokens: &[TokenWithSpan]) -> Vec<(Span, bool)> {
    const KEY_PREFIXES: [&str; 6] = ["all", "distinct", "rollup", "cube", "grouping", "sets"];
    let (mut markers, mut outer_lists) = (Vec::new(), Vec::new());
    let (mut is_key_list, mut starts_key) = (false, false);
    for TokenWithSpan { token, span } in tokens {
        match token {
            Token::Placeholder(name) if name == "?" => {
                markers.push((*span, mem::take(&mut starts_key)));
            }
            Token::LParen | Token::LBracket => {
                outer_lists.push(mem::replace(&mut is_key_list, starts_key));
            }
            Token::RParen | Token::RBracket => {
                (is_key_list, starts_key) = (outer_lists.pop().unwrap_or_default(), false);
            }
            Token::Comma => starts_key = is_key_list,
            _ if is_word(token, "by") => (is_key_list, starts_key) = (true, true),
            _ if is_word(token, "select") => (is_key_list, starts_key) = (false, false),
            _ => starts_key &= KEY_PREFIXES.iter().any(|word| is_word(token, word)),
        }
    }
    markers
}

fn is_unsigned_number(argument: &str) -> Result<bool> {
    let tokens = tokenize(argument, Dialect::Trino)?;
    Ok(tokens
        .iter()
        .all(|it| matches!(it.token, Token::Number(..) | Token::LParen | Token::RParen)))
}

fn parse_immediate(sql: &str) -> Result<Statement> {
    let tokens = tokenize(sql, Dialect::Trino)?;
    if tokens.is_empty()
        || is_prepared_command(&tokens)
        || tokens.iter().any(|it| it.token == Token::SemiColon)
    {
        return Err(create_syntax_error(
            "EXECUTE IMMEDIATE needs one statement that is not EXECUTE",
        ));
    }
    Ok(parse_in_dialect(sql, Dialect::Trino)?.remove(0))
}

fn is_query(statement: &Statement) -> bool {
    matches!(statement, Statement::Query(_))
}

fn is_prepared_command(tokens: &[TokenWithSpan]) -> bool {
    ["prepare", "execute"].iter().any(|word| is_word(&tokens[0].token, word))
        || is_description(tokens)
}

fn is_description(tokens: &[TokenWithSpan]) -> bool {
    matches!(tokens, [first, second, _] if is_word(&first.token, "describe")
        && ["input", "output"].iter().any(|word| is_word(&second.token, word)))
}

/// `tokens` must not be empty, nor precede `cursor`.
fn extract_text<'a>(tokens: &[TokenWithSpan], cursor: &mut TextCursor<'a>) -> &'a str {
    cursor.advance_to(tokens[0].span.start);
    cursor.advance_to(tokens[tokens.len() - 1].span.end)
}

/// Like [`split_list`], for a list in parentheses or none.
fn split_parenthesized(tokens: &[TokenWithSpan], cursor: &mut TextCursor) -> Result<Vec<String>> {
    match tokens {
        [] => Ok(Vec::new()),
        [open, list @ .., close]
            if (&open.token, &close.token) == (&Token::LParen, &Token::RParen) =>
        {
            split_list(list, cursor)
        }
        _ => Err(create_syntax_error("expected a list in parentheses")),
    }
}

/// Returns the text between the commas that no brackets enclose. Each item has balanced brackets.
fn split_list(tokens: &[TokenWithSpan], cursor: &mut TextCursor) -> Result<Vec<String>> {
    let (mut depth, mut is_balanced) = (0, true);
    let items = Vec::from_iter(tokens.split(|it| {
        match it.token {
            Token::LParen | Token::LBracket => depth += 1,
            Token::RParen | Token::RBracket => depth -= 1,
            _ => {}
        }
        is_balanced &= depth >= 0;
        depth == 0 && it.token == Token::Comma
    }));
    if !is_balanced || depth > 0 || items.iter().any(|item| item.is_empty()) {
        return Err(create_syntax_error("expected expressions separated by commas"));
    }
    Ok(items.into_iter().map(|item| extract_text(item, cursor).to_owned()).collect())
}

fn create_syntax_error(cause: &str) -> Error {
    Error::new(ErrorKind::Syntax, format!("syntax error: {cause}"))
}
