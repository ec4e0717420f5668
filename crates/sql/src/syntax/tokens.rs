//! Tokens that the parser would take for something else.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use shoal_core::{Error, ErrorKind, Result};

use super::create_unsupported_error;

/// Spells out `ISNULL`, and refuses what would be read as an alias or as bytes.
pub(super) fn rewrite_tokens(tokens: &[TokenWithSpan]) -> Result<Vec<TokenWithSpan>> {
    let mut rewritten = Vec::with_capacity(tokens.len());
    for (index, current) in tokens.iter().enumerate() {
        let next = tokens.get(index + 1);
        let is_adjacent = next.is_some_and(|next| next.span.start == current.span.end);
        match (&current.token, next.map(|next| &next.token)) {
            (Token::HexStringLiteral(_), _) => {
                return Err(create_unsupported_error("a hexadecimal literal"));
            }
            (Token::Number(digits, _), Some(Token::Word(word))) if is_adjacent => {
                let message = format!("syntax error: {digits}{word} is not a decimal number");
                return Err(Error::new(ErrorKind::Syntax, message));
            }
            (Token::SingleQuotedString(_), Some(Token::SingleQuotedString(_))) => {
                return Err(create_unsupported_error("continuing a string literal with another"));
            }
            (Token::Word(word), _)
                if word.quote_style.is_none() && word.value.eq_ignore_ascii_case("isnull") =>
            {
                let keywords = ["IS", "NULL"].map(Token::make_keyword);
                rewritten.extend(keywords.map(|token| TokenWithSpan::new(token, current.span)));
            }
            _ => rewritten.push(current.clone()),
        }
    }
    Ok(rewritten)
}
