//! Tokens that the parser would take for something else.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer};
use itertools::Itertools;
use shoal_core::{Error, ErrorKind, Result};

use super::{DIALECT, convert_parser_error, create_unsupported_error};

/// Spells out `ISNULL` and the options of `EXPLAIN`, separates a sign from the operator before it,
/// and refuses what would be read as an alias or as bytes.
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
            // The parser would take the query's parenthesis for that of a list of options.
            (Token::Word(word), Some(Token::LParen))
                if index == 0 && word.keyword == Keyword::EXPLAIN && starts_query(&tokens[1..]) =>
            {
                let options = [Token::LParen, Token::make_word("costs", None), Token::RParen];
                rewritten.push(current.clone());
                rewritten.extend(options.map(|token| TokenWithSpan::new(token, current.span)));
            }
            (Token::CustomBinaryOperator(name), _)
                if name.chars().all(|it| "+-*/<>=".contains(it)) =>
            {
                let (operator, signs) = name.split_at(name.trim_end_matches(['+', '-']).len());
                let text = format!("{operator} {}", signs.chars().join(" "));
                let parts = Tokenizer::new(&DIALECT, &text).tokenize();
                let mut parts = parts.map_err(|error| convert_parser_error(error.into()))?;
                parts.retain(|token| !matches!(token, Token::Whitespace(_)));
                rewritten.extend(parts.into_iter().map(|it| TokenWithSpan::new(it, current.span)));
            }
            _ => rewritten.push(current.clone()),
        }
    }
    Ok(rewritten)
}

fn starts_query(tokens: &[TokenWithSpan]) -> bool {
    let first = tokens.iter().map(|token| &token.token).find(|token| **token != Token::LParen);
    matches!(first, Some(Token::Word(word))
        if matches!(word.keyword, Keyword::SELECT | Keyword::VALUES | Keyword::WITH))
}
