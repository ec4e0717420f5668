//! `DELETE`, `UPDATE` and `MERGE`, as a query on the table's rows and their identities.
//!
//! Its columns are the file and the position of a row, the index of the clause that applies, each value
//! that any clause assigns, and, if a clause updates, all columns of the table and the identities again.

use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use shoal_core::Result;

use super::parser::{Tokens, WriteParser};
use super::{Write, WriteAction};
use crate::parse::create_unsupported_error;

/// With this suffix, a table's name selects its columns and then these two.
pub const ROW_IDENTITY_SUFFIX: &str = "$rows";
/// The URL of a row's file, and the row's index in it.
pub const ROW_IDENTITY_COLUMNS: [&str; 2] = ["$path", "$position"];

/// What a statement does with some rows.
#[derive(Clone, Debug)]
pub enum RowClause {
    /// Removes them.
    Delete,
    /// Assigns these columns.
    Update(Vec<String>),
    /// Adds rows with values for these columns, or for the table's first `value_count`.
    Insert {
        /// It is empty if the clause lists none.
        columns: Vec<String>,
        /// The number of values.
        value_count: usize,
    },
}

/// A clause and its values.
struct ParsedClause {
    clause: RowClause,
    values: Vec<Tokens>,
}

impl WriteParser<'_> {
    /// `command` has been consumed.
    pub(super) fn parse_row_changes(&mut self, command: &'static str) -> Result<(Write, Tokens)> {
        let name = self.parse_name()?;
        let has_alias = self.take_words("as")
            || !self.tokens.is_empty()
                && !["set", "using", "where"].iter().any(|it| self.peek_word(it));
        let alias = quote_name(&if has_alias {
            self.parse_identifier()?
        } else {
            name[name.len() - 1].clone()
        });
        let mut target = Vec::from_iter(
            name[..name.len() - 1].iter().flat_map(|it| [quote_name(it), wrap(Token::Period)]),
        );
        target.push(quote_name(&format!("{}{ROW_IDENTITY_SUFFIX}", name[name.len() - 1])));
        let target = Self::splice_tokens("? AS ?", [&target, std::slice::from_ref(&alias)])?;
        let (clauses, source) = match command {
            "MERGE" => self.parse_merge(&alias, &target)?,
            _ => {
                let (clause, values) = if command == "UPDATE" {
                    self.parse_assignments(&["from", "where", "returning"])?
                } else {
                    (RowClause::Delete, Vec::new())
                };
                let mut source = target;
                if self.take_words(if command == "UPDATE" { "from" } else { "using" }) {
                    source = Self::splice_tokens(
                        "?, ?",
                        [&source, self.take_until(&["where", "returning"])],
                    )?;
                }
                if self.take_words("where") {
                    source = Self::splice_tokens(
                        "? WHERE (?)",
                        [&source, self.take_until(&["returning"])],
                    )?;
                }
                (vec![ParsedClause { clause, values }], source)
            }
        };
        if self.peek_word("returning") {
            return Err(create_unsupported_error("RETURNING"));
        }
        self.expect_end()?;

        let [path, position] =
            ROW_IDENTITY_COLUMNS.map(|it| vec![alias.clone(), wrap(Token::Period), quote_name(it)]);
        let index =
            Self::tokenize_fixed_text(if command == "MERGE" { "\"$clause\"" } else { "0" })?;
        let mut query = Self::splice_tokens("SELECT ?, ?, ?", [&path, &position, &index])?;
        for (number, clause) in clauses.iter().enumerate() {
            for value in &clause.values {
                // A literal stays bare, so that its column decides its type. Any other value may fail in
                // the rows of other clauses.
                let pattern = if command != "MERGE" || value.len() == 1 {
                    ", (?)".to_owned()
                } else {
                    format!(", CASE WHEN \"$clause\" = {number} THEN (?) END")
                };
                query.extend(Self::splice_tokens(&pattern, [value])?);
            }
        }
        if clauses.iter().any(|it| matches!(it.clause, RowClause::Update(_))) {
            query.extend(Self::splice_tokens(", ?.*", [&[alias]])?);
        }
        query.extend(Self::splice_tokens("FROM ?", [&source])?);
        let action = WriteAction::ChangeRows {
            command,
            clauses: clauses.into_iter().map(|it| it.clause).collect(),
        };
        Ok((Write { name, columns: Vec::new(), action }, query))
    }

    /// Also returns the query's `FROM` and `WHERE`.
    fn parse_merge(
        &mut self,
        alias: &TokenWithSpan,
        target: &[TokenWithSpan],
    ) -> Result<(Vec<ParsedClause>, Tokens)> {
        self.expect_words("using")?;
        let source = self.take_until(&["on"]);
        self.expect_words("on")?;
        let join_condition = self.take_until(&["when"]);
        let (mut clauses, mut has_inserts) = (Vec::new(), false);
        let mut choice = Vec::new();
        while clauses.is_empty() && choice.is_empty() || self.peek_word("when") {
            let is_matched = !self.take_words("when not matched");
            if is_matched {
                self.expect_words("when matched")?;
            } else if self.peek_word("by source") {
                return Err(create_unsupported_error("WHEN NOT MATCHED BY SOURCE"));
            }
            self.take_words("by target");
            let pattern = format!(
                "?.\"{}\" IS {} NULL",
                ROW_IDENTITY_COLUMNS[0],
                if is_matched { "NOT" } else { "" }
            );
            let mut condition = Self::splice_tokens(&pattern, [std::slice::from_ref(alias)])?;
            if self.take_words("and") {
                condition = Self::splice_tokens(
                    "CASE WHEN ? THEN (?) END",
                    [&condition, self.take_until(&["then"])],
                )?;
            }
            self.expect_words("then")?;
            let (clause, values) = if self.take_words("do nothing") {
                choice.extend(Self::splice_tokens("WHEN ? THEN -1", [&condition])?);
                continue;
            } else if !is_matched {
                has_inserts = true;
                self.expect_words("insert")?;
                let columns = self.parse_column_names()?;
                self.expect_words("values")?;
                let values = Vec::from_iter(
                    self.expect_list(Token::LParen)?.iter().map(|it| it.tokens.to_vec()),
                );
                (RowClause::Insert { columns, value_count: values.len() }, values)
            } else if self.take_words("delete") {
                (RowClause::Delete, Vec::new())
            } else {
                self.expect_words("update")?;
                self.parse_assignments(&["when", "returning"])?
            };
            choice.extend(Self::splice_tokens(
                &format!("WHEN ? THEN {}", clauses.len()),
                [&condition],
            )?);
            clauses.push(ParsedClause { clause, values });
        }
        // The subquery evaluates each condition once, also a volatile one.
        let pattern = format!(
            "? {} JOIN ? ON (?) CROSS JOIN LATERAL (SELECT CASE ? END AS \"$clause\") AS \"$merge\" WHERE \"$clause\" >= 0",
            if has_inserts { "LEFT" } else { "INNER" }
        );
        Ok((clauses, Self::splice_tokens(&pattern, [source, target, join_condition, &choice])?))
    }

    /// Parses `SET <column> = <value>, …` up to one of `end_words`.
    fn parse_assignments(&mut self, end_words: &[&str]) -> Result<(RowClause, Vec<Tokens>)> {
        self.expect_words("set")?;
        let tokens = &Self::splice_tokens("(?)", [self.take_until(end_words)])?;
        let (mut columns, mut values) = (Vec::new(), Vec::new());
        for mut item in
            (WriteParser { tokens, dialect: self.dialect }).expect_list(Token::LParen)?
        {
            columns.push(item.parse_identifier()?);
            item.expect_token(&Token::Eq)?;
            values.push(item.tokens.to_vec());
        }
        Ok((RowClause::Update(columns), values))
    }
}

fn quote_name(name: &str) -> TokenWithSpan {
    wrap(Token::make_word(name, Some('"')))
}

fn wrap(token: Token) -> TokenWithSpan {
    TokenWithSpan::wrap(token)
}
