//! From text to tokens, by the lexical rules of each dialect.

use std::any::TypeId;

use datafusion::sql::sqlparser::dialect::{self as grammars, PostgreSqlDialect};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Whitespace};
use shoal_core::{Error, ErrorKind, Result};

use super::{convert_parser_error, escapes, limits};
use crate::dialects::Dialect;

/// Omits white space and comments.
pub(super) fn tokenize(sql: &str, dialect: Dialect) -> Result<Vec<TokenWithSpan>> {
    match dialect {
        Dialect::Postgres => escapes::tokenize_with_escapes(sql),
        Dialect::Trino => {
            let tokens = run_tokenizer(&ForeignLexer { has_nested_comments: false }, sql)?;
            convert_prefixed_integers(remove_white_space(tokens))
        }
        Dialect::Spark => {
            let tokens = run_tokenizer(&ForeignLexer { has_nested_comments: true }, sql)?;
            tokens.iter().try_for_each(|it| check_spark_comment(&it.token))?;
            Ok(remove_white_space(tokens))
        }
    }
}

pub(super) fn run_tokenizer(
    lexer: &dyn grammars::Dialect,
    sql: &str,
) -> Result<Vec<TokenWithSpan>> {
    limits::check_length(sql)?;
    let tokens = Tokenizer::new(lexer, sql).tokenize_with_location();
    tokens.map_err(|error| convert_parser_error(error.into()))
}

pub(super) fn remove_white_space(mut tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    tokens
}

/// The lexer of Trino and of Spark. Neither has escape strings, dollar quotes, custom operators or
/// comments whose text runs.
#[derive(Debug)]
struct ForeignLexer {
    has_nested_comments: bool,
}

impl grammars::Dialect for ForeignLexer {
    /// The tokenizer ends a `--` comment at a carriage return only for this type.
    fn dialect(&self) -> TypeId {
        TypeId::of::<PostgreSqlDialect>()
    }

    fn is_identifier_start(&self, character: char) -> bool {
        character.is_alphabetic() || character == '_'
    }

    fn is_identifier_part(&self, character: char) -> bool {
        self.is_identifier_start(character) || character.is_ascii_digit() || character == '$'
    }

    fn supports_nested_comments(&self) -> bool {
        self.has_nested_comments
    }

    fn supports_dollar_placeholder(&self) -> bool {
        true
    }

    fn supports_numeric_literal_underscores(&self) -> bool {
        true
    }

    fn supports_unicode_string_literal(&self) -> bool {
        true
    }
}

/// Spark continues a `--` comment after a backslash, and does not nest a hint in a comment.
fn check_spark_comment(token: &Token) -> Result<()> {
    let construct = match token {
        Token::Whitespace(Whitespace::SingleLineComment { comment, .. })
            if comment.trim_end_matches('\n').ends_with('\\') =>
        {
            "a comment that ends with a backslash"
        }
        Token::Whitespace(Whitespace::MultiLineComment(comment)) if comment.contains("/*+") => {
            "a hint inside a comment"
        }
        _ => return Ok(()),
    };
    Err(Dialect::Spark.create_refusal(construct))
}

/// Converts Trino's `0x1F`, `0o17` and `0b101` to decimal numbers.
fn convert_prefixed_integers(tokens: Vec<TokenWithSpan>) -> Result<Vec<TokenWithSpan>> {
    let (mut converted, mut tokens) = (Vec::new(), tokens.into_iter().peekable());
    while let Some(mut current) = tokens.next() {
        let (start, end) = (current.span.start, current.span.end);
        let mut text = match &current.token {
            // `X'1F'` is the same token, and one character longer.
            Token::HexStringLiteral(digits)
                if (end.line, end.column)
                    == (start.line, start.column + 2 + digits.len() as u64) =>
            {
                format!("x{digits}")
            }
            Token::Number(digits, false) if digits == "0" => String::new(),
            _ => {
                converted.push(current);
                continue;
            }
        };
        let is_suffix = |it: &TokenWithSpan| {
            it.span.start == end
                && matches!(&it.token, Token::Word(word) if word.quote_style.is_none())
        };
        if let Some(suffix) = tokens.next_if(is_suffix) {
            text += &suffix.token.to_string();
            current.span.end = suffix.span.end;
        }
        if !text.is_empty() {
            current.token = Token::Number(parse_prefixed_integer(&text)?.to_string(), false);
        }
        converted.push(current);
    }
    Ok(converted)
}

/// `text` follows the leading zero.
fn parse_prefixed_integer(text: &str) -> Result<i64> {
    let digits = text.to_ascii_lowercase().replace('_', "");
    let mut radixes = [('x', 16), ('o', 8), ('b', 2)].into_iter();
    let value = radixes
        .find_map(|(prefix, radix)| i64::from_str_radix(digits.strip_prefix(prefix)?, radix).ok());
    value.ok_or_else(|| {
        Error::new(ErrorKind::Syntax, format!("syntax error: 0{text} is not a 64-bit integer"))
    })
}
