//! The `EXCLUDE` clause of a window, which the parser lacks.
//!
//! It is parsed as a last sort key of its window: a bit string that is not valid in PostgreSQL.

use std::mem;

use datafusion::sql::sqlparser::ast::{Expr, OrderByExpr, Value, ValueWithSpan};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};

use super::tokens::{get_keyword, is_word};

const EXCLUSIONS: [&str; 4] = ["CURRENT ROW", "GROUP", "TIES", "NO OTHERS"];

/// Moves each `EXCLUDE` clause to the sort keys of its window.
pub(super) fn rewrite_exclusions(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    /// What is known of the tokens directly inside one pair of parentheses.
    #[derive(Default)]
    struct Level {
        has_sort_keys: bool,
        frame_index: Option<usize>,
    }
    let (mut rewritten, mut rest) = (Vec::with_capacity(tokens.len()), &tokens[..]);
    let (mut level, mut outer_levels) = (Level::default(), Vec::new());
    while let Some(current) = rest.split_off_first() {
        match (&current.token, get_keyword(&current.token)) {
            (Token::LParen, _) => outer_levels.push(mem::take(&mut level)),
            (Token::RParen, _) => level = outer_levels.pop().unwrap_or_default(),
            (_, Keyword::ORDER) => level.has_sort_keys = true,
            (_, Keyword::ROWS | Keyword::RANGE | Keyword::GROUPS) => {
                level.frame_index = Some(rewritten.len());
            }
            (_, Keyword::EXCLUDE)
                if let Some((index, exclusion)) = level.frame_index.zip(match_exclusion(rest)) =>
            {
                let mut key = match level.has_sort_keys {
                    true => vec![Token::Comma],
                    false => ["ORDER", "BY"].map(Token::make_keyword).into(),
                };
                key.push(Token::SingleQuotedByteStringLiteral(exclusion.to_owned()));
                let key = key.into_iter().map(|token| TokenWithSpan::new(token, current.span));
                rewritten.splice(index..index, key);
                rest = &rest[exclusion.split(' ').count()..];
                continue;
            }
            _ => {}
        }
        rewritten.push(current.clone());
    }
    rewritten
}

/// Returns the exclusion that `tokens` start with, if a closing parenthesis follows it.
fn match_exclusion(tokens: &[TokenWithSpan]) -> Option<&'static str> {
    EXCLUSIONS.into_iter().find(|exclusion| {
        let mut tokens = tokens.iter().map(|it| &it.token);
        exclusion.split(' ').all(|word| tokens.next().is_some_and(|token| is_word(token, word)))
            && tokens.next() == Some(&Token::RParen)
    })
}

/// Returns the exclusion that `key` stands for, unless it is a real sort key.
pub(crate) fn get_exclusion(key: &OrderByExpr) -> Option<&'static str> {
    let Expr::Value(ValueWithSpan { value: Value::SingleQuotedByteStringLiteral(text), .. }) =
        &key.expr
    else {
        return None;
    };
    EXCLUSIONS.into_iter().find(|exclusion| exclusion == text)
}
