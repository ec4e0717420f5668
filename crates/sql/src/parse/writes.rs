//! The statements that change a catalog. Each is a [`Query`] for its rows or columns, with a [`Write`].

use datafusion::sql::sqlparser::ast;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use shoal_core::{Error, ErrorKind, Result};

use super::{
    Query, Statement, TextCursor, create_query, create_unsupported_error, fold_identifier,
    parse_tree, tokenize,
};
use crate::dialects::Dialect;

/// The key under which the only column of a write's result has [`Write::get_command`].
pub const COMMAND_METADATA_KEY: &str = "shoal.command";

/// What a statement does with the rows of its query.
#[derive(Clone, Debug)]
pub struct Write {
    /// The parts of the name of the table, view or schema.
    pub name: Vec<String>,
    /// The columns that the statement lists, if any.
    pub columns: Vec<String>,
    /// What happens to that object.
    pub action: WriteAction,
}

/// The kind of a [`Write`].
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the variants and fields are SQL's clauses")]
pub enum WriteAction {
    CreateTable { on_conflict: OnConflict, definition: TableDefinition },
    CreateView { on_conflict: OnConflict, sql: String },
    CreateSchema { on_conflict: OnConflict },
    Insert,
    Truncate,
    Drop { is_view: bool, is_optional: bool },
    DropSchema { is_optional: bool },
    Rename { is_view: bool, is_optional: bool, new_name: Vec<String> },
}

/// What `CREATE` does if the name is taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OnConflict {
    /// The default.
    Fail,
    /// `IF NOT EXISTS`.
    Skip,
    /// `OR REPLACE`.
    Replace,
}

/// The parts of `CREATE TABLE` other than its columns' names and types.
#[derive(Clone, Debug, Default)]
pub struct TableDefinition {
    /// The columns that are `NOT NULL`.
    pub required_columns: Vec<String>,
    /// The column of each partition field, and its transform as Iceberg names it.
    pub partitioning: Vec<(String, String)>,
    /// The table's comment.
    pub comment: Option<String>,
    /// Whether the query's rows are written.
    pub has_rows: bool,
}

impl Write {
    /// Returns the statement's first words.
    pub fn get_command(&self) -> &'static str {
        match self.action {
            WriteAction::CreateTable { .. } => "CREATE TABLE",
            WriteAction::CreateView { .. } => "CREATE VIEW",
            WriteAction::CreateSchema { .. } => "CREATE SCHEMA",
            WriteAction::Insert => "INSERT",
            WriteAction::Truncate => "TRUNCATE TABLE",
            WriteAction::Drop { is_view: false, .. } => "DROP TABLE",
            WriteAction::Drop { is_view: true, .. } => "DROP VIEW",
            WriteAction::DropSchema { .. } => "DROP SCHEMA",
            WriteAction::Rename { is_view: false, .. } => "ALTER TABLE",
            WriteAction::Rename { is_view: true, .. } => "ALTER VIEW",
        }
    }

    /// Returns PostgreSQL's command tag.
    pub fn format_tag(&self, row_count: i64) -> String {
        match &self.action {
            WriteAction::Insert => format!("INSERT 0 {row_count}"),
            WriteAction::CreateTable { definition, .. } if definition.has_rows => {
                format!("SELECT {row_count}")
            }
            _ => self.get_command().to_owned(),
        }
    }
}

/// Returns `None` for any other statement.
pub(super) fn parse_write(
    tokens: &[TokenWithSpan],
    text: &str,
    dialect: Dialect,
) -> Result<Option<Statement>> {
    let mut parser = WriteParser { tokens, dialect };
    let Some((mut write, source)) = parser.parse_statement()? else { return Ok(None) };
    if let WriteAction::CreateView { sql, .. } = &mut write.action {
        let mut cursor = TextCursor { rest: text, location: tokens[0].span.start };
        cursor.advance_to(
            source.first().ok_or_else(|| parser.report_expected("a query"))?.span.start,
        );
        *sql = cursor.rest.to_owned();
    }
    let ast::Statement::Query(tree) = parse_tree(&source, dialect)? else {
        return Err(parser.report_expected("a query"));
    };
    let query = create_query(tree, text, dialect)?;
    if query.is_catalog_query() {
        return Err(create_unsupported_error("a write from the system catalogs"));
    }
    Ok(Some(Statement::Query(Query { write: Some(write.into()), ..query })))
}

type Tokens = Vec<TokenWithSpan>;

struct WriteParser<'a> {
    /// Those that are not consumed yet.
    tokens: &'a [TokenWithSpan],
    dialect: Dialect,
}

impl<'a> WriteParser<'a> {
    fn parse_statement(&mut self) -> Result<Option<(Write, Tokens)>> {
        if !["alter", "create", "drop", "insert", "truncate"].iter().any(|it| self.peek_word(it)) {
            return Ok(None);
        }
        let no_rows = self.tokenize_fixed_text("SELECT 1 WHERE false")?;
        let (name, action) = if self.take_words("insert into") {
            let (name, columns) = (self.parse_name()?, self.parse_column_names()?);
            return Ok(Some((
                Write { name, columns, action: WriteAction::Insert },
                self.tokens.to_vec(),
            )));
        } else if self.take_words("create") {
            return self.parse_create(no_rows);
        } else if self.take_words("truncate") {
            self.take_words("table");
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

    fn parse_create(&mut self, no_rows: Tokens) -> Result<Option<(Write, Tokens)>> {
        let is_replacing = self.take_words("or replace");
        let Some(kind) = ["table", "view", "schema"].into_iter().find(|it| self.take_words(it))
        else {
            return Ok(None);
        };
        let on_conflict = match (is_replacing, self.take_words("if not exists")) {
            (false, false) => OnConflict::Fail,
            (false, true) => OnConflict::Skip,
            (true, false) if kind != "schema" => OnConflict::Replace,
            _ => return Err(Error::new(ErrorKind::Syntax, "OR REPLACE is not allowed here")),
        };
        let (name, mut columns) = (self.parse_name()?, self.parse_column_names()?);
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
                let source = match types {
                    Some(source) => self.expect_end().map(|()| source)?,
                    None => self.parse_table_query(&mut definition)?,
                };
                (WriteAction::CreateTable { on_conflict, definition }, source)
            }
        };
        Ok(Some((Write { name, columns, action }, source)))
    }

    /// Returns a query without rows whose columns have the defined types.
    fn parse_definitions(
        &mut self,
        columns: &mut Vec<String>,
        table: &mut TableDefinition,
    ) -> Result<Option<Tokens>> {
        let Some(items) = self.take_list(Token::LParen)? else { return Ok(None) };
        let mut source = self.tokenize_fixed_text("SELECT")?;
        for mut item in items {
            item.refuse_constraint()?;
            let name = item.parse_identifier()?;
            let type_tokens = item.take_type();
            loop {
                item.refuse_constraint()?;
                if item.take_words("not null") {
                    table.required_columns.push(name.clone());
                } else if !item.take_words("null") && item.parse_comment()?.is_none() {
                    break item.expect_end()?;
                }
            }
            source.extend(self.tokenize_fixed_text(if columns.is_empty() {
                "CAST(NULL AS"
            } else {
                ", CAST(NULL AS"
            })?);
            source.extend(type_tokens.iter().cloned().chain([TokenWithSpan::wrap(Token::RParen)]));
            columns.push(name);
        }
        Ok(Some([source, self.tokenize_fixed_text("WHERE false")?].concat()))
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
                    let tokens = &self.tokenize_fixed_text(&item.parse_string()?)?;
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

    /// Consumes nothing unless a list of plain names follows.
    fn parse_column_names(&mut self) -> Result<Vec<String>> {
        let mut rest = Self { tokens: self.tokens, dialect: self.dialect };
        let items = rest.take_list(Token::LParen)?.unwrap_or_default();
        if items.iter().any(|item| item.tokens.len() != 1) {
            return Ok(Vec::new());
        }
        self.tokens = rest.tokens;
        items.into_iter().map(|mut item| item.parse_identifier()).collect()
    }

    /// Nothing depends on a table or view in a catalog, and a schema must be empty.
    fn parse_dropped_name(&mut self) -> Result<Vec<String>> {
        let name = self.parse_name()?;
        _ = self.take_words("cascade") || self.take_words("restrict");
        Ok(name)
    }

    fn parse_name(&mut self) -> Result<Vec<String>> {
        let mut parts = vec![self.parse_identifier()?];
        while self.expect_token(&Token::Period).is_ok() {
            parts.push(self.parse_identifier()?);
        }
        Ok(parts)
    }

    fn parse_identifier(&mut self) -> Result<String> {
        let Some((TokenWithSpan { token: Token::Word(word), span }, rest)) =
            self.tokens.split_first()
        else {
            return Err(self.report_expected("a name"));
        };
        self.tokens = rest;
        let name = fold_identifier(&word.to_ident(*span));
        Ok(if self.dialect == Dialect::Trino { name.to_lowercase() } else { name })
    }

    fn parse_comment(&mut self) -> Result<Option<String>> {
        self.take_words("comment").then(|| self.parse_string()).transpose()
    }

    fn parse_string(&mut self) -> Result<String> {
        let Some((TokenWithSpan { token: Token::SingleQuotedString(text), .. }, rest)) =
            self.tokens.split_first()
        else {
            return Err(self.report_expected("a string"));
        };
        self.tokens = rest;
        Ok(text.clone())
    }

    /// Consumes a list in brackets if `opening` follows, and returns a parser of each item.
    fn take_list(&mut self, opening: Token) -> Result<Option<Vec<Self>>> {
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

    fn expect_list(&mut self, opening: Token) -> Result<Vec<Self>> {
        self.take_list(opening)?.ok_or_else(|| self.report_expected("a list"))
    }

    /// Returns whether `verb` is followed by `VIEW`, and `None` unless by that or `TABLE`.
    fn take_object_kind(&mut self, verb: &str) -> Option<bool> {
        ["table", "view"]
            .iter()
            .position(|it| self.take_words(&format!("{verb} {it}")))
            .map(|it| it == 1)
    }

    fn peek_word(&self, word: &str) -> bool {
        (Self { tokens: self.tokens, dialect: self.dialect }).take_words(word)
    }

    /// Consumes all of the keywords `words`, or none.
    fn take_words(&mut self, words: &str) -> bool {
        let mut tokens = self.tokens.iter();
        let is_match = words.split(' ').all(|expected| {
            matches!(tokens.next().map(|it| &it.token), Some(Token::Word(word)) if word.quote_style.is_none() && word.value.eq_ignore_ascii_case(expected))
        });
        self.tokens = if is_match { tokens.as_slice() } else { self.tokens };
        is_match
    }

    fn expect_words(&mut self, words: &str) -> Result<()> {
        if self.take_words(words) {
            Ok(())
        } else {
            Err(self.report_expected(&words.to_uppercase()))
        }
    }

    fn expect_token(&mut self, token: &Token) -> Result<()> {
        let next = self.tokens.split_first().filter(|(first, _)| first.token == *token);
        self.tokens = next.ok_or_else(|| self.report_expected(&token.to_string()))?.1;
        Ok(())
    }

    fn expect_end(&self) -> Result<()> {
        if self.tokens.is_empty() {
            Ok(())
        } else {
            Err(self.report_expected("the end of the clause"))
        }
    }

    fn tokenize_fixed_text(&self, text: &str) -> Result<Tokens> {
        tokenize(&super::DIALECT, text)
    }

    fn report_expected(&self, expected: &str) -> Error {
        let found = self
            .tokens
            .first()
            .map_or("its end".to_owned(), |it| format!("{}{}", it.token, it.span.start));
        Error::new(ErrorKind::Syntax, format!("syntax error: expected {expected}, found {found}"))
    }
}
