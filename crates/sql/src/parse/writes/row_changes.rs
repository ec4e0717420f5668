//! `INSERT`, `DELETE`, `UPDATE` and `MERGE`, each with an optional `WITH` clause.
//!
//! The tree of an `INSERT` is its query. That of the others has the statement as its body. The library's
//! parser reads only their expressions and `FROM` items, because it accepts the clauses of other dialects
//! and lacks some of PostgreSQL's.

use datafusion::sql::sqlparser::ast::helpers::attached_token::AttachedToken;
use datafusion::sql::sqlparser::ast::{
    self, Assignment, AssignmentTarget, Expr, FromTable, Ident, MergeAction, MergeClause,
    MergeClauseKind, MergeInsertKind, MergeUpdateKind, ObjectName, SetExpr, TableAlias,
    TableFactor, TableWithJoins, UpdateTableFromKind,
};
use datafusion::sql::sqlparser::keywords::Keyword;
use datafusion::sql::sqlparser::parser::{Parser, ParserError};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use shoal_core::Result;

use super::parser::fold_name;
use super::{Write, WriteAction};
use crate::dialects::Dialect;
use crate::parse::keywords::ends_from_item;
use crate::parse::tokens::get_keyword;
use crate::parse::{convert_parser_error, create_unsupported_error, parse_tokens};

type ParserResult<T> = std::result::Result<T, ParserError>;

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

/// Returns the table that `body` changes, if it is a `DELETE`, an `UPDATE` or a `MERGE`.
pub(crate) fn find_changed_table(body: &SetExpr) -> Option<&TableFactor> {
    match body {
        SetExpr::Delete(ast::Statement::Delete(delete)) => match &delete.from {
            FromTable::WithFromKeyword(tables) | FromTable::WithoutKeyword(tables) => {
                Some(&tables.first()?.relation)
            }
        },
        SetExpr::Update(ast::Statement::Update(update)) => Some(&update.table.relation),
        SetExpr::Merge(ast::Statement::Merge(merge)) => Some(&merge.table),
        _ => None,
    }
}

/// Returns `None` for any other statement.
pub(super) fn parse_row_statement(
    tokens: &[TokenWithSpan],
    dialect: Dialect,
) -> Result<Option<(Write, Box<ast::Query>)>> {
    use Keyword::{DELETE, FROM, INSERT, INTO, MERGE, UPDATE};
    let mut keywords = skip_with_clause(tokens).iter().map(|it| get_keyword(&it.token));
    if !matches!(
        (keywords.next(), keywords.next()),
        (Some(INSERT | MERGE), Some(INTO)) | (Some(DELETE), Some(FROM)) | (Some(UPDATE), _)
    ) {
        return Ok(None);
    }
    parse_tokens(tokens, dialect, |parser| {
        let mut row_parser = RowParser { parser, dialect, unsupported_clause: None };
        let parsed = row_parser.parse_statement();
        match row_parser.unsupported_clause {
            Some(clause) => Err(create_unsupported_error(clause)),
            None => parsed.map(Some).map_err(convert_parser_error),
        }
    })
}

/// The statement starts at the first word other than `AS` that follows an outermost parenthesis.
fn skip_with_clause(tokens: &[TokenWithSpan]) -> &[TokenWithSpan] {
    if get_keyword(&tokens[0].token) != Keyword::WITH {
        return tokens;
    }
    let mut depth = 0;
    let end = tokens.windows(2).position(|pair| {
        depth += i32::from(pair[0] == Token::LParen) - i32::from(pair[0] == Token::RParen);
        depth == 0
            && pair[0] == Token::RParen
            && pair[1] != Token::Comma
            && get_keyword(&pair[1].token) != Keyword::AS
    });
    end.map_or(&[], |index| &tokens[index + 1..])
}

struct RowParser<'a> {
    parser: &'a mut Parser<'static>,
    dialect: Dialect,
    /// The valid clause that ended the parsing.
    unsupported_clause: Option<&'static str>,
}

impl RowParser<'_> {
    fn parse_statement(&mut self) -> ParserResult<(Write, Box<ast::Query>)> {
        let with = match self.parser.parse_keyword(Keyword::WITH) {
            true => Some(ast::With {
                with_token: AttachedToken::empty(),
                recursive: self.parser.parse_keyword(Keyword::RECURSIVE),
                cte_tables: self.parser.parse_comma_separated(Parser::parse_cte)?,
            }),
            false => None,
        };
        let (write, mut tree) = match get_keyword(&self.parser.next_token().token) {
            Keyword::INSERT => self.parse_insert()?,
            Keyword::DELETE => self.parse_delete()?,
            Keyword::UPDATE => self.parse_update()?,
            _ => self.parse_merge()?,
        };
        self.refuse_clause(&[Keyword::RETURNING], "RETURNING")?;
        if with.is_some() && tree.with.is_some() {
            tree = create_tree(SetExpr::Query(tree));
        }
        tree.with = with.or(tree.with.take());
        Ok((write, tree))
    }

    fn parse_insert(&mut self) -> ParserResult<(Write, Box<ast::Query>)> {
        self.parser.expect_keyword_is(Keyword::INTO)?;
        let name = self.parse_table_name()?;
        if self.parser.parse_keyword(Keyword::AS) {
            parse_name(self.parser)?;
        }
        let columns = self.parser.maybe_parse(parse_name_list)?.unwrap_or_default();
        let tree = match self.parse_default_values(&columns) {
            Some(row) => create_tree(SetExpr::Values(create_values(row))),
            None => self.parser.parse_query()?,
        };
        let (name, columns) = (self.fold_names(&name), self.fold_names(&columns));
        Ok((Write { name, columns, action: WriteAction::Insert }, tree))
    }

    fn parse_delete(&mut self) -> ParserResult<(Write, Box<ast::Query>)> {
        self.parser.expect_keyword_is(Keyword::FROM)?;
        let (name, relation) = self.parse_target()?;
        let delete = ast::Delete {
            delete_token: AttachedToken::empty(),
            optimizer_hints: Vec::new(),
            tables: Vec::new(),
            from: FromTable::WithFromKeyword(vec![TableWithJoins { relation, joins: Vec::new() }]),
            using: self.parse_sources(Keyword::USING)?,
            selection: self.parse_condition(Keyword::WHERE)?,
            returning: None,
            output: None,
            order_by: Vec::new(),
            limit: None,
        };
        let write = create_write(name, "DELETE", vec![RowClause::Delete]);
        Ok((write, create_tree(SetExpr::Delete(delete.into()))))
    }

    fn parse_update(&mut self) -> ParserResult<(Write, Box<ast::Query>)> {
        let (name, relation) = self.parse_target()?;
        let (clause, assignments) = self.parse_assignments()?;
        let update = ast::Update {
            update_token: AttachedToken::empty(),
            optimizer_hints: Vec::new(),
            table: TableWithJoins { relation, joins: Vec::new() },
            assignments,
            from: self.parse_sources(Keyword::FROM)?.map(UpdateTableFromKind::AfterSet),
            selection: self.parse_condition(Keyword::WHERE)?,
            returning: None,
            output: None,
            or: None,
            order_by: Vec::new(),
            limit: None,
        };
        let write = create_write(name, "UPDATE", vec![clause]);
        Ok((write, create_tree(SetExpr::Update(update.into()))))
    }

    fn parse_merge(&mut self) -> ParserResult<(Write, Box<ast::Query>)> {
        self.parser.expect_keyword_is(Keyword::INTO)?;
        let (name, table) = self.parse_target()?;
        self.parser.expect_keyword_is(Keyword::USING)?;
        let table_with_joins = Box::new(self.parser.parse_table_and_joins()?);
        self.parser.expect_keyword_is(Keyword::ON)?;
        let on = Box::new(self.parser.parse_expr()?);
        let (mut row_clauses, mut clauses) = (Vec::new(), Vec::new());
        while clauses.is_empty() || self.parser.peek_keyword(Keyword::WHEN) {
            let (row_clause, clause) = self.parse_merge_clause()?;
            row_clauses.extend(row_clause);
            clauses.push(clause);
        }
        let merge = ast::Merge {
            merge_token: AttachedToken::empty(),
            optimizer_hints: Vec::new(),
            into: true,
            table,
            source: TableFactor::NestedJoin { table_with_joins, alias: None },
            on,
            clauses,
            output: None,
        };
        Ok((create_write(name, "MERGE", row_clauses), create_tree(SetExpr::Merge(merge.into()))))
    }

    /// `DO NOTHING` has no [`RowClause`].
    fn parse_merge_clause(&mut self) -> ParserResult<(Option<RowClause>, MergeClause)> {
        use Keyword::{AND, BY, DELETE, DO, MATCHED, NOT, NOTHING, SOURCE, TARGET, THEN, WHEN};
        self.parser.expect_keyword_is(WHEN)?;
        let is_matched = !self.parser.parse_keyword(NOT);
        self.parser.expect_keyword_is(MATCHED)?;
        if !is_matched && !self.parser.parse_keywords(&[BY, TARGET]) {
            self.refuse_clause(&[BY, SOURCE], "WHEN NOT MATCHED BY SOURCE")?;
        }
        let predicate = self.parse_condition(AND)?;
        self.parser.expect_keyword_is(THEN)?;
        let token = AttachedToken::empty;
        let (row_clause, action) = if self.parser.parse_keywords(&[DO, NOTHING]) {
            (None, MergeAction::DoNothing { do_token: token(), nothing_token: token() })
        } else if !is_matched {
            self.parse_merge_insert().map(|(clause, action)| (Some(clause), action))?
        } else if self.parser.parse_keyword(DELETE) {
            (Some(RowClause::Delete), MergeAction::Delete { delete_token: token() })
        } else {
            self.parser.expect_keyword_is(Keyword::UPDATE)?;
            let (clause, assignments) = self.parse_assignments()?;
            let update = ast::MergeUpdateExpr {
                update_token: token(),
                kind: MergeUpdateKind::Set(assignments),
                update_predicate: None,
                delete_predicate: None,
            };
            (Some(clause), MergeAction::Update(update))
        };
        let clause_kind =
            if is_matched { MergeClauseKind::Matched } else { MergeClauseKind::NotMatched };
        Ok((row_clause, MergeClause { when_token: token(), clause_kind, predicate, action }))
    }

    fn parse_merge_insert(&mut self) -> ParserResult<(RowClause, MergeAction)> {
        self.parser.expect_keyword_is(Keyword::INSERT)?;
        let columns = self.parser.maybe_parse(parse_name_list)?.unwrap_or_default();
        let row = match self.parse_default_values(&columns) {
            Some(row) => row,
            None => {
                self.parser.expect_keyword_is(Keyword::VALUES)?;
                parse_list(self.parser, Parser::parse_expr)?
            }
        };
        let clause =
            RowClause::Insert { columns: self.fold_names(&columns), value_count: row.len() };
        let insert = ast::MergeInsertExpr {
            insert_token: AttachedToken::empty(),
            columns: columns.into_iter().map(ObjectName::from).collect(),
            kind_token: AttachedToken::empty(),
            kind: MergeInsertKind::Values(create_values(row)),
            insert_predicate: None,
        };
        Ok((clause, MergeAction::Insert(insert)))
    }

    /// `DEFAULT VALUES` means `VALUES (DEFAULT)`, because the remaining columns get their defaults too.
    fn parse_default_values(&mut self, columns: &[Ident]) -> Option<Vec<Expr>> {
        (columns.is_empty()
            && self.dialect == Dialect::Postgres
            && self.parser.parse_keywords(&[Keyword::DEFAULT, Keyword::VALUES]))
        .then(|| vec![Expr::Identifier(Ident::new("DEFAULT"))])
    }

    /// Parses `[ONLY] <table> [*] [[AS] <alias>]`. No table inherits from another.
    fn parse_target(&mut self) -> ParserResult<(Vec<String>, TableFactor)> {
        let is_only = self.dialect == Dialect::Postgres && self.parser.parse_keyword(Keyword::ONLY);
        let has_parentheses = is_only && self.parser.consume_token(&Token::LParen);
        let name = self.parse_table_name()?;
        if has_parentheses {
            self.parser.expect_token(&Token::RParen)?;
        } else if !is_only {
            _ = self.parser.consume_token(&Token::Mul);
        }
        let explicit = self.parser.parse_keyword(Keyword::AS);
        let next = &self.parser.peek_token_ref().token;
        let has_alias = explicit
            || matches!(next, Token::Word(word) if !matches!(word.keyword, Keyword::RETURNING | Keyword::SET))
                && !ends_from_item(next);
        let alias = has_alias.then(|| parse_name(self.parser)).transpose()?;
        let folded_name = self.fold_names(&name);
        let table = TableFactor::Table {
            name: name.into(),
            alias: alias.map(|name| TableAlias { explicit, name, columns: Vec::new(), at: None }),
            args: None,
            with_hints: Vec::new(),
            version: None,
            with_ordinality: false,
            partitions: Vec::new(),
            json_path: None,
            sample: None,
            index_hints: Vec::new(),
        };
        Ok((folded_name, table))
    }

    fn parse_table_name(&mut self) -> ParserResult<Vec<Ident>> {
        let mut parts = vec![parse_name(self.parser)?];
        while self.parser.consume_token(&Token::Period) {
            parts.push(parse_name(self.parser)?);
        }
        Ok(parts)
    }

    fn parse_assignments(&mut self) -> ParserResult<(RowClause, Vec<Assignment>)> {
        self.parser.expect_keyword_is(Keyword::SET)?;
        let mut columns = Vec::new();
        let assignments = self.parser.parse_comma_separated(|parser| {
            let target = if *parser.peek_token_ref() == Token::LParen {
                let names = parse_name_list(parser)?;
                columns.extend_from_slice(&names);
                AssignmentTarget::Tuple(names.into_iter().map(ObjectName::from).collect())
            } else {
                AssignmentTarget::ColumnName(columns.push_mut(parse_name(parser)?).clone().into())
            };
            parser.expect_token(&Token::Eq)?;
            Ok(Assignment { target, value: parser.parse_expr()? })
        })?;
        Ok((RowClause::Update(self.fold_names(&columns)), assignments))
    }

    fn parse_sources(&mut self, keyword: Keyword) -> ParserResult<Option<Vec<TableWithJoins>>> {
        let has_clause = self.parser.parse_keyword(keyword);
        has_clause
            .then(|| self.parser.parse_comma_separated(Parser::parse_table_and_joins))
            .transpose()
    }

    fn parse_condition(&mut self, keyword: Keyword) -> ParserResult<Option<Expr>> {
        self.parser.parse_keyword(keyword).then(|| self.parser.parse_expr()).transpose()
    }

    fn refuse_clause(&mut self, keywords: &[Keyword], clause: &'static str) -> ParserResult<()> {
        if !self.parser.parse_keywords(keywords) {
            return Ok(());
        }
        self.unsupported_clause = Some(clause);
        Err(ParserError::ParserError(clause.to_owned()))
    }

    fn fold_names(&self, names: &[Ident]) -> Vec<String> {
        names.iter().map(|name| fold_name(name, self.dialect)).collect()
    }
}

/// Unlike the library's function, it does not accept a string.
fn parse_name(parser: &mut Parser) -> ParserResult<Ident> {
    match parser.next_token() {
        TokenWithSpan { token: Token::Word(word), span } => Ok(word.into_ident(span)),
        other => parser.expected("a name", other),
    }
}

fn parse_name_list(parser: &mut Parser) -> ParserResult<Vec<Ident>> {
    parse_list(parser, parse_name)
}

fn parse_list<'a, T>(
    parser: &mut Parser<'a>,
    parse_item: impl FnMut(&mut Parser<'a>) -> ParserResult<T>,
) -> ParserResult<Vec<T>> {
    parser.expect_token(&Token::LParen)?;
    let items = parser.parse_comma_separated(parse_item)?;
    parser.expect_token(&Token::RParen).map(|_| items)
}

fn create_write(name: Vec<String>, command: &'static str, clauses: Vec<RowClause>) -> Write {
    Write { name, columns: Vec::new(), action: WriteAction::ChangeRows { command, clauses } }
}

fn create_values(row: Vec<Expr>) -> ast::Values {
    let rows = vec![ast::Parens::with_empty_span(row)];
    ast::Values { explicit_row: false, value_keyword: false, rows }
}

fn create_tree(body: SetExpr) -> Box<ast::Query> {
    Box::new(ast::Query {
        with: None,
        body: Box::new(body),
        order_by: None,
        limit_clause: None,
        fetch: None,
        locks: Vec::new(),
        for_clause: None,
        settings: None,
        format_clause: None,
        pipe_operators: Vec::new(),
    })
}
