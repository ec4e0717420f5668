//! `COPY … TO STDOUT`, with its options in parentheses or in PostgreSQL's older syntax.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use shoal_core::{Error, ErrorKind, Result};

use super::{commands, create_unsupported_error, limits, parse_statement};
use crate::dialects::Dialect;
use crate::{CopyFormat, CopyOptions, Statement};

/// Returns `None` for any other statement, including a `COPY` with another target.
pub(super) fn parse_copy(
    tokens: &[TokenWithSpan],
    text: &str,
    dialect: Dialect,
) -> Result<Option<Statement>> {
    let is_target =
        |pair: &[TokenWithSpan]| is_word(&pair[0].token, "to") && is_word(&pair[1].token, "stdout");
    if !is_word(&tokens[0].token, "copy") {
        return Ok(None);
    }
    let Some(target_index) = tokens.windows(2).rposition(is_target) else { return Ok(None) };
    limits::check_bracket_depth(tokens)?;
    if let Some(source) = convert_source(&tokens[1..target_index]) {
        commands::refuse_writing_keyword(&source[0].token)?;
        if let Statement::Query(query) = parse_statement(&source, text, dialect)? {
            let options = parse_options(&tokens[target_index + 2..])?;
            return Ok(Some(Statement::Copy { query, options }));
        }
    }
    Err(create_unsupported_error("COPY of anything but a table or a query in parentheses"))
}

/// Returns the query in `(<query>)`, or the one that reads `<table> [(<columns>)]`.
fn convert_source(tokens: &[TokenWithSpan]) -> Option<Vec<TokenWithSpan>> {
    let (name, rest) =
        tokens.split_at(tokens.iter().take_while(|it| it.token != Token::LParen).count());
    let enclosed = match rest {
        [] => None,
        [_, enclosed @ .., close] if close.token == Token::RParen => Some(enclosed),
        _ => return None,
    };
    if name.is_empty() {
        let is_command = |it: &TokenWithSpan| {
            ["copy", "prepare", "execute"].iter().any(|word| is_word(&it.token, word))
        };
        return enclosed
            .filter(|it| it.first().is_some_and(|first| !is_command(first)))
            .map(Vec::from);
    }
    let is_word_list = |tokens: &[TokenWithSpan], separator| {
        let mut items = tokens.split(|it| it.token == separator);
        items.all(|item| matches!(item, [TokenWithSpan { token: Token::Word(_), .. }]))
    };
    let locate = |token| [TokenWithSpan::new(token, name[0].span)];
    let [select, from] = ["SELECT", "FROM"].map(|word| locate(Token::make_keyword(word)));
    (is_word_list(name, Token::Period) && enclosed.is_none_or(|it| is_word_list(it, Token::Comma)))
        .then(|| [&select, enclosed.unwrap_or(&locate(Token::Mul)), &from, name].concat())
}

fn is_word(token: &Token, expected: &str) -> bool {
    matches!(token, Token::Word(word)
        if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(expected))
}

fn get_token_value(token: &Token) -> String {
    match token {
        Token::Word(word) if word.quote_style.is_some() => word.value.clone(),
        Token::Word(word) => word.value.to_ascii_lowercase(),
        Token::SingleQuotedString(text)
        | Token::EscapedStringLiteral(text)
        | Token::UnicodeStringLiteral(text)
        | Token::NationalStringLiteral(text) => text.clone(),
        Token::DollarQuotedString(text) => text.value.clone(),
        Token::Number(text, _) if let Ok(integer) = text.parse::<i32>() => integer.to_string(),
        other => other.to_string(),
    }
}

/// Returns the name and the value of each option.
fn list_options(tokens: &[TokenWithSpan]) -> Result<Vec<(String, Option<String>)>> {
    let mut tokens = tokens.iter().map(|it| &it.token).peekable();
    tokens.next_if(|token| is_word(token, "with"));
    if let [Token::LParen, list @ .., Token::RParen] = &Vec::from_iter(tokens.clone())[..] {
        let options = list.split(|token| **token == Token::Comma).map(|option| match option {
            [name] => Ok((get_token_value(name), None)),
            [name, value] => Ok((get_token_value(name), Some(get_token_value(value)))),
            _ => Err(Error::new(ErrorKind::Syntax, "a COPY option must be a name and one value")),
        });
        return options.collect();
    }
    let mut options = Vec::new();
    while let Some(name) = tokens.next().map(get_token_value) {
        options.push(match name.as_str() {
            "binary" | "csv" => ("format".to_owned(), Some(name)),
            "header" => (name, None),
            _ => (name, tokens.find(|token| !is_word(token, "as")).map(get_token_value)),
        });
    }
    Ok(options)
}

fn parse_options(tokens: &[TokenWithSpan]) -> Result<CopyOptions> {
    let (mut format, mut has_header) = (CopyFormat::Text, false);
    let (mut delimiter, mut null_text) = (None, None);
    for (name, value) in list_options(tokens)? {
        match (name.as_str(), value.as_deref().map(str::to_ascii_lowercase).as_deref()) {
            ("format", Some("text")) => format = CopyFormat::Text,
            ("format", Some("csv")) => format = CopyFormat::Csv,
            ("format", Some("binary")) => format = CopyFormat::Binary,
            ("header", None | Some("true" | "on" | "1")) => has_header = true,
            ("header", Some("false" | "off" | "0")) => has_header = false,
            ("delimiter", Some(_)) => delimiter = value,
            ("null", Some(_)) => null_text = value,
            ("encoding", Some("utf8" | "utf-8")) | ("quote" | "escape", Some("\"")) => {}
            (_, value) => {
                let option = format!("COPY option {name} {}", value.unwrap_or_default());
                return Err(create_unsupported_error(option.trim_end()));
            }
        }
    }
    let reject = |cause| Err(Error::new(ErrorKind::InvalidParameter, format!("COPY {cause}")));
    if format == CopyFormat::Binary && (has_header || delimiter.is_some() || null_text.is_some()) {
        return reject("in binary format accepts no HEADER, DELIMITER or NULL");
    }
    let (default_delimiter, default_null, reserved) = match format {
        CopyFormat::Csv => (",", "", "\r\n\""),
        _ => ("\t", "\\N", "\r\n\\.abcdefghijklmnopqrstuvwxyz0123456789"),
    };
    let delimiter = delimiter.as_deref().unwrap_or(default_delimiter);
    let null_text = null_text.unwrap_or_else(|| default_null.to_owned());
    if delimiter.len() != 1 || reserved.contains(delimiter) {
        return reject("DELIMITER must be one byte that the format does not reserve");
    }
    let has_quote = format == CopyFormat::Csv && null_text.contains('"');
    if has_quote || null_text.contains(['\r', '\n']) || null_text.contains(delimiter) {
        return reject("NULL must not contain the delimiter, a line break or CSV's quote");
    }
    Ok(CopyOptions { format, has_header, delimiter: delimiter.as_bytes()[0], null_text })
}
