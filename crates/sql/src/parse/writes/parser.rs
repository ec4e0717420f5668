//! Reads the clauses of a definition from its tokens. Queries and types are left as tokens.

use datafusion::sql::sqlparser::ast::Ident;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use shoal_core::{Error, ErrorKind, Result};

use crate::dialects::Dialect;
use crate::parse::{fold_identifier, tokenize};

pub(super) type Tokens = Vec<TokenWithSpan>;

/// Quotes do not make a name case-sensitive in Trino.
pub(super) fn fold_name(name: &Ident, dialect: Dialect) -> String {
    let name = fold_identifier(name);
    if dialect == Dialect::Trino { name.to_lowercase() } else { name }
}

pub(super) struct WriteParser<'a> {
    /// Those that are not consumed yet.
    pub tokens: &'a [TokenWithSpan],
    pub dialect: Dialect,
}

impl<'a> WriteParser<'a> {
    /// Consumes the tokens before the first of `words` that is outside brackets and `CASE`.
    pub(super) fn take_until(&mut self, words: &[&str]) -> &'a [TokenWithSpan] {
        let (all, mut depth) = (self.tokens, 0);
        while let Some((first, rest)) = self.tokens.split_first() {
            if first.token == Token::Period || self.peek_word("distinct from") {
                // The next word is a name, or a part of an operator.
                self.tokens = rest.get(1..).unwrap_or_default();
                continue;
            } else if depth == 0 && words.iter().any(|it| self.peek_word(it)) {
                break;
            } else if matches!(first.token, Token::LParen | Token::LBracket)
                || self.peek_word("case")
            {
                depth += 1;
            } else if matches!(first.token, Token::RParen | Token::RBracket)
                || self.peek_word("end")
            {
                depth -= 1;
            }
            self.tokens = rest;
        }
        &all[..all.len() - self.tokens.len()]
    }

    /// Consumes nothing unless a list of plain names follows.
    pub(super) fn parse_column_names(&mut self) -> Result<Vec<String>> {
        let mut rest = Self { tokens: self.tokens, dialect: self.dialect };
        let items = rest.take_list(Token::LParen)?.unwrap_or_default();
        if items.iter().any(|item| item.tokens.len() != 1) {
            return Ok(Vec::new());
        }
        self.tokens = rest.tokens;
        items.into_iter().map(|mut item| item.parse_identifier()).collect()
    }

    /// Nothing depends on a table or view in a catalog, and a schema must be empty.
    pub(super) fn parse_dropped_name(&mut self) -> Result<Vec<String>> {
        let name = self.parse_name()?;
        _ = self.take_words("cascade") || self.take_words("restrict");
        Ok(name)
    }

    pub(super) fn parse_name(&mut self) -> Result<Vec<String>> {
        let mut parts = vec![self.parse_identifier()?];
        while self.expect_token(&Token::Period).is_ok() {
            parts.push(self.parse_identifier()?);
        }
        Ok(parts)
    }

    pub(super) fn parse_identifier(&mut self) -> Result<String> {
        let Some((TokenWithSpan { token: Token::Word(word), span }, rest)) =
            self.tokens.split_first()
        else {
            return Err(self.report_expected("a name"));
        };
        self.tokens = rest;
        Ok(fold_name(&word.to_ident(*span), self.dialect))
    }

    pub(super) fn parse_comment(&mut self) -> Result<Option<String>> {
        self.take_words("comment").then(|| self.parse_string()).transpose()
    }

    pub(super) fn parse_string(&mut self) -> Result<String> {
        let Some((TokenWithSpan { token: Token::SingleQuotedString(text), .. }, rest)) =
            self.tokens.split_first()
        else {
            return Err(self.report_expected("a string"));
        };
        self.tokens = rest;
        Ok(text.clone())
    }

    /// Consumes a list in brackets if `opening` follows, and returns a parser of each item.
    pub(super) fn take_list(&mut self, opening: Token) -> Result<Option<Vec<Self>>> {
        if self.tokens.first().is_none_or(|it| it.token != opening) {
            return Ok(None);
        }
        let (mut items, mut start, mut depth) = (Vec::new(), 1, 0);
        for (index, token) in self.tokens.iter().enumerate() {
            match token.token {
                Token::LParen | Token::LBracket => depth += 1,
                Token::RParen | Token::RBracket => depth -= 1,
                _ => {}
            }
            if (depth == 0 && index > 1) || (depth == 1 && token.token == Token::Comma) {
                items.push(Self { tokens: &self.tokens[start..index], dialect: self.dialect });
                start = index + 1;
            }
            if depth == 0 {
                self.tokens = &self.tokens[index + 1..];
                return Ok(Some(items));
            }
        }
        Err(self.report_expected("a closing bracket for the list"))
    }

    pub(super) fn expect_list(&mut self, opening: Token) -> Result<Vec<Self>> {
        self.take_list(opening)?.ok_or_else(|| self.report_expected("a list"))
    }

    /// Returns whether `verb` is followed by `VIEW`, and `None` unless by that or `TABLE`.
    pub(super) fn take_object_kind(&mut self, verb: &str) -> Option<bool> {
        ["table", "view"]
            .iter()
            .position(|it| self.take_words(&format!("{verb} {it}")))
            .map(|it| it == 1)
    }

    pub(super) fn peek_word(&self, word: &str) -> bool {
        (Self { tokens: self.tokens, dialect: self.dialect }).take_words(word)
    }

    /// Consumes all of the keywords `words`, or none.
    pub(super) fn take_words(&mut self, words: &str) -> bool {
        let mut tokens = self.tokens.iter();
        let is_match = words.split(' ').all(|expected| {
            matches!(tokens.next().map(|it| &it.token), Some(Token::Word(word)) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(expected))
        });
        self.tokens = if is_match { tokens.as_slice() } else { self.tokens };
        is_match
    }

    pub(super) fn expect_words(&mut self, words: &str) -> Result<()> {
        if self.take_words(words) {
            Ok(())
        } else {
            Err(self.report_expected(&words.to_uppercase()))
        }
    }

    pub(super) fn expect_token(&mut self, token: &Token) -> Result<()> {
        let next = self.tokens.split_first().filter(|(first, _)| first.token == *token);
        self.tokens = next.ok_or_else(|| self.report_expected(&token.to_string()))?.1;
        Ok(())
    }

    pub(super) fn expect_end(&self) -> Result<()> {
        if self.tokens.is_empty() {
            Ok(())
        } else {
            Err(self.report_expected("the end of the clause"))
        }
    }

    pub(super) fn tokenize_fixed_text(text: &str) -> Result<Tokens> {
        tokenize(text, Dialect::Postgres)
    }

    pub(super) fn report_expected(&self, expected: &str) -> Error {
        let found = self
            .tokens
            .first()
            .map_or("its end".to_owned(), |it| format!("{}{}", it.token, it.span.start));
        Error::new(ErrorKind::Syntax, format!("syntax error: expected {expected}, found {found}"))
    }
}
