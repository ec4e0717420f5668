//! The statements that create, empty, rename and drop tables, views and schemas.

use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use shoal_core::{Error, ErrorKind, Result};

use super::parser::{Tokens, WriteParser};
use super::{OnCommit, OnConflict, TableDefinition, Write, WriteAction};
use crate::TEMPORARY_NAMESPACE;
use crate::dialects::Dialect;
use crate::parse::create_unsupported_error;

impl<'a> WriteParser<'a> {
    pub(super) fn parse_definition(&mut self) -> Result<Option<(Write, Tokens)>> {
        let verbs = ["alter", "analyze", "create", "drop", "truncate"];
        if !verbs.iter().any(|it| self.peek_word(it)) {
            return self.parse_select_into();
        }
        let no_rows = Self::tokenize_fixed_text("SELECT 1 WHERE false")?;
        let (name, action) = if self.take_words("create index") {
            self.take_until(&["on"]);
            self.expect_words("on")?;
            let name = self.parse_name()?;
            self.tokens = &[];
            (name, WriteAction::Tune { command: "CREATE INDEX" })
        } else if self.tokens.len() > 1 && self.take_words("analyze") {
            let (name, _) = (self.parse_name()?, self.parse_column_names()?);
            (name, WriteAction::Tune { command: "ANALYZE" })
        } else if self.take_words("create") {
            return self.parse_create(no_rows);
        } else if self.take_words("truncate") {
            self.take_words("table");
            _ = self.dialect == Dialect::Postgres && self.take_words("only");
            (self.parse_name()?, WriteAction::Truncate)
        } else if self.take_words("drop schema") {
            let action = WriteAction::DropSchema { is_optional: self.take_words("if exists") };
            (self.parse_dropped_name()?, action)
        } else if let Some(is_view) = self.take_object_kind("drop") {
            let action = WriteAction::Drop { is_view, is_optional: self.take_words("if exists") };
            (self.parse_dropped_name()?, action)
        } else if let Some(is_view) = self.take_object_kind("alter") {
            let (is_optional, name) = (self.take_words("if exists"), self.parse_name()?);
            if !self.take_words("rename to") {
                return Ok(None);
            }
            (name, WriteAction::Rename { is_view, is_optional, new_name: self.parse_name()? })
        } else {
            return Ok(None);
        };
        self.expect_end()?;
        Ok(Some((Write { name, columns: Vec::new(), action }, no_rows)))
    }

    /// Recognises `SELECT … INTO TEMPORARY [TABLE] <name> …`.
    fn parse_select_into(&mut self) -> Result<Option<(Write, Tokens)>> {
        let is_into = |it: &TokenWithSpan| matches!(&it.token, Token::Word(word) if word.keyword == Keyword::INTO);
        if !(self.peek_word("select") || self.peek_word("with")) || !self.tokens.iter().any(is_into)
        {
            return Ok(None);
        }
        let select_list = self.take_until(&["into"]);
        if !(self.take_words("into") && self.take_temporary()) {
            return Ok(None);
        }
        self.take_words("table");
        let name = self.parse_new_name(true)?;
        let definition = TableDefinition { has_rows: true, ..TableDefinition::default() };
        let action = WriteAction::CreateTable { on_conflict: OnConflict::Fail, definition };
        Ok(Some((Write { name, columns: Vec::new(), action }, [select_list, self.tokens].concat())))
    }

    fn take_temporary(&mut self) -> bool {
        let mut scopes = ["", "local ", "global "].into_iter();
        scopes.any(|it| {
            self.take_words(&format!("{it}temporary")) || self.take_words(&format!("{it}temp"))
        })
    }

    fn parse_new_name(&mut self, is_temporary: bool) -> Result<Vec<String>> {
        let name = self.parse_name()?;
        match &name[..] {
            [name] if is_temporary => Ok(vec![TEMPORARY_NAMESPACE.to_owned(), name.clone()]),
            [.., namespace, _] if is_temporary && namespace != TEMPORARY_NAMESPACE => {
                let message = format!("a temporary object cannot be in the schema {namespace:?}");
                Err(Error::new(ErrorKind::InvalidQuery, message))
            }
            _ => Ok(name),
        }
    }

    fn parse_on_commit(&mut self, name: &[String]) -> Result<OnCommit> {
        if !self.take_words("on commit") {
            return Ok(OnCommit::default());
        } else if !name.iter().rev().skip(1).any(|it| it == TEMPORARY_NAMESPACE) {
            return Err(Error::new(
                ErrorKind::InvalidQuery,
                "only a temporary table has ON COMMIT",
            ));
        }
        let actions = [
            ("preserve rows", OnCommit::PreserveRows),
            ("delete rows", OnCommit::DeleteRows),
            ("drop", OnCommit::Drop),
        ];
        let action = actions.into_iter().find(|(words, _)| self.take_words(words));
        Ok(action.ok_or_else(|| self.report_expected("PRESERVE ROWS, DELETE ROWS or DROP"))?.1)
    }

    fn parse_create(&mut self, no_rows: Tokens) -> Result<Option<(Write, Tokens)>> {
        let (is_replacing, is_temporary) = (self.take_words("or replace"), self.take_temporary());
        let kinds = &["table", "view", "schema"][..if is_temporary { 2 } else { 3 }];
        let Some(&kind) = kinds.iter().find(|it| self.take_words(it)) else { return Ok(None) };
        let on_conflict = match (is_replacing, self.take_words("if not exists")) {
            (false, false) => OnConflict::Fail,
            (false, true) => OnConflict::Skip,
            (true, false) if kind != "schema" => OnConflict::Replace,
            _ => return Err(Error::new(ErrorKind::Syntax, "OR REPLACE is not allowed here")),
        };
        let (name, mut columns) = (self.parse_new_name(is_temporary)?, self.parse_column_names()?);
        let (action, source) = match kind {
            "schema" => {
                (WriteAction::CreateSchema { on_conflict }, self.expect_end().map(|()| no_rows)?)
            }
            "view" => {
                self.parse_comment()?;
                // A view always needs its reader's grants.
                _ = self.take_words("security definer") || self.take_words("security invoker");
                self.expect_words("as")?;
                (WriteAction::CreateView { on_conflict, sql: String::new() }, self.tokens.to_vec())
            }
            _ => {
                let mut definition = TableDefinition::default();
                let types = if columns.is_empty() {
                    self.parse_definitions(&mut columns, &mut definition)?
                } else {
                    None
                };
                self.parse_table_options(&mut definition)?;
                definition.on_commit = self.parse_on_commit(&name)?;
                let source = match types {
                    Some(source) => self.expect_end().map(|()| source)?,
                    None => self.parse_table_query(&mut definition)?,
                };
                (WriteAction::CreateTable { on_conflict, definition }, source)
            }
        };
        Ok(Some((Write { name, columns, action }, source)))
    }

    /// Returns a query without rows whose columns have the defined types, unless they have no types.
    fn parse_definitions(
        &mut self,
        columns: &mut Vec<String>,
        table: &mut TableDefinition,
    ) -> Result<Option<Tokens>> {
        let Some(items) = self.take_list(Token::LParen)? else { return Ok(None) };
        let mut source = Self::tokenize_fixed_text("SELECT")?;
        let mut has_types = false;
        for mut item in items {
            item.refuse_constraint()?;
            let name = item.parse_identifier()?;
            let type_tokens = item.take_type();
            has_types |= !type_tokens.is_empty();
            loop {
                item.refuse_constraint()?;
                if item.take_words("not null") {
                    table.required_columns.push(name.clone());
                } else if let Some(comment) = item.parse_comment()? {
                    table.column_comments.push((name.clone(), comment));
                } else if !item.take_words("null") {
                    break item.expect_end()?;
                }
            }
            source.extend(Self::tokenize_fixed_text(if columns.is_empty() {
                "CAST(NULL AS"
            } else {
                ", CAST(NULL AS"
            })?);
            source.extend(type_tokens.iter().cloned().chain([TokenWithSpan::wrap(Token::RParen)]));
            columns.push(name);
        }
        Ok(Some([source, Self::tokenize_fixed_text("WHERE false")?].concat()).filter(|_| has_types))
    }

    fn take_type(&mut self) -> &'a [TokenWithSpan] {
        const ENDS: [&str; 9] = [
            "not",
            "null",
            "comment",
            "primary",
            "unique",
            "default",
            "check",
            "references",
            "generated",
        ];
        let all = self.tokens;
        while !self.tokens.is_empty() && !ENDS.iter().any(|it| self.peek_word(it)) {
            if !matches!(self.take_list(Token::LParen), Ok(Some(_))) {
                self.tokens = &self.tokens[1..];
            }
        }
        &all[..all.len() - self.tokens.len()]
    }

    /// Iceberg would not enforce these.
    fn refuse_constraint(&self) -> Result<()> {
        let keywords = [
            "check",
            "constraint",
            "default",
            "foreign",
            "generated",
            "like",
            "primary",
            "references",
            "unique",
        ];
        match keywords.into_iter().find(|it| self.peek_word(it)) {
            Some(keyword) => Err(create_unsupported_error(&format!(
                "{} in CREATE TABLE",
                keyword.to_uppercase()
            ))),
            None => Ok(()),
        }
    }

    fn parse_table_options(&mut self, table: &mut TableDefinition) -> Result<()> {
        table.comment = self.parse_comment()?;
        if self.take_words("partitioned by") || self.take_words("partition by") {
            for item in self.expect_list(Token::LParen)? {
                table.partitioning.push(item.parse_partition_field()?);
            }
        }
        if !self.take_words("with") {
            return Ok(());
        }
        for mut option in self.expect_list(Token::LParen)? {
            let key = option.parse_identifier()?;
            option.expect_token(&Token::Eq)?;
            if key == "partitioning" && option.take_words("array") {
                for mut item in option.expect_list(Token::LBracket)? {
                    let tokens = &Self::tokenize_fixed_text(&item.parse_string()?)?;
                    table.partitioning.push(
                        WriteParser { tokens, dialect: self.dialect }.parse_partition_field()?,
                    );
                }
                option.expect_end()?;
                continue;
            }
            let value =
                String::from_iter(option.tokens.iter().map(ToString::to_string)).to_lowercase();
            if ![("format", "'parquet'"), ("format_version", "2")].contains(&(&key, &value)) {
                return Err(create_unsupported_error(&format!(
                    "the table property {key} = {value}"
                )));
            }
        }
        Ok(())
    }

    /// Parses `column`, `day(column)` or `bucket(column, 16)`, whose arguments may be in either order.
    fn parse_partition_field(mut self) -> Result<(String, String)> {
        let name = self.parse_identifier()?;
        let arguments = self.take_list(Token::LParen)?;
        self.expect_end()?;
        let Some(mut arguments) = arguments else { return Ok((name, "identity".to_owned())) };
        let parse_number = |it: &Self| match it.tokens {
            [TokenWithSpan { token: Token::Number(text, _), .. }] => {
                text.parse::<i32>().ok().filter(|it| *it > 0)
            }
            _ => None,
        };
        arguments.sort_by_key(|it| parse_number(it).is_some());
        let transform = match (name.trim_end_matches('s'), &arguments[..]) {
            (name @ ("identity" | "year" | "month" | "day" | "hour" | "void"), [_]) => {
                name.to_owned()
            }
            (name @ ("bucket" | "truncate"), [_, size]) if let Some(size) = parse_number(size) => {
                format!("{name}[{size}]")
            }
            _ => {
                let message = format!(
                    "invalid partition transform {name:?}: expected year, month, day or hour of a column, or bucket or truncate of a column and a positive integer"
                );
                return Err(Error::new(ErrorKind::InvalidParameter, message));
            }
        };
        let column = arguments[0].parse_identifier()?;
        arguments[0].expect_end().map(|()| (column, transform))
    }

    fn parse_table_query(&mut self, table: &mut TableDefinition) -> Result<Tokens> {
        self.expect_words("as")?;
        table.has_rows = true;
        for (words, has_rows) in [("with data", true), ("with no data", false)] {
            let (query, tokens) =
                self.tokens.split_at(self.tokens.len().saturating_sub(words.split(' ').count()));
            if (Self { tokens, dialect: self.dialect }).take_words(words) {
                (self.tokens, table.has_rows) = (query, has_rows);
            }
        }
        Ok(self.tokens.to_vec())
    }
}
