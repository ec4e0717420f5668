//! Gives the tokens and the syntax tree of another dialect PostgreSQL's conventions.

use std::collections::HashSet;
use std::mem;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, Expr, Ident, ObjectName, OrderByKind, OrderBySort, SelectItem, SetExpr, TableFactor,
    VisitorMut,
};
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use shoal_core::{Error, Result};
use shoal_traversal::{VisitMut, visit_expressions};

use super::Dialect::{self, Postgres, Spark, Trino};
use super::{KEPT_CASE, spark};

impl Dialect {
    /// Gives `tokens` PostgreSQL's quotes.
    pub(crate) fn translate_tokens(self, tokens: &mut [TokenWithSpan]) -> Result<()> {
        for TokenWithSpan { token, .. } in tokens.iter_mut().filter(|_| self == Spark) {
            let (text, quote) = match token {
                Token::SingleQuotedString(text) => (text, '\''),
                Token::Word(word) if word.quote_style == Some('"') => (&mut word.value, '"'),
                Token::Word(word) => {
                    word.quote_style = word.quote_style.and(Some('"'));
                    continue;
                }
                _ => continue,
            };
            if text.contains(['\\', quote]) {
                return Err(self.create_refusal("a backslash or a doubled quote in a string"));
            }
            *token = Token::SingleQuotedString(mem::take(text));
        }
        Ok(())
    }

    /// Converts the names in `tree` to lower case, and states the clauses whose defaults differ.
    pub(crate) fn translate_tree(self, tree: &mut ast::Query) -> Result<()> {
        if self == Postgres {
            return Ok(());
        }
        let mut translator =
            Translator { dialect: self, cte_names: HashSet::new(), is_in_table_name: false };
        tree.visit(&mut translator).break_value().map_or(Ok(()), Err)
    }
}

struct Translator {
    dialect: Dialect,
    cte_names: HashSet<String>,
    is_in_table_name: bool,
}

impl VisitorMut for Translator {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        if self.dialect == Trino {
            let ctes = query.with.iter_mut().flat_map(|with| &mut with.cte_tables);
            ctes.for_each(|cte| keep_column_case(&mut cte.alias));
            return ControlFlow::Continue(());
        }
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.cte_names.extend(ctes.map(|cte| cte.alias.name.value.to_lowercase()));
        find_alias_in_sort_expression(query).map_break(|name| {
            self.dialect.create_refusal(format!("the alias {name} in an expression of ORDER BY"))
        })
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        if self.dialect == Spark {
            spark::translate_grouping(select);
        } else {
            select.projection.iter_mut().for_each(name_select_item);
            select.from.iter_mut().for_each(keep_using_case);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        if let (Trino, TableFactor::NestedJoin { table_with_joins, .. }) =
            (self.dialect, &mut *factor)
        {
            keep_using_case(table_with_joins);
        }
        if let (
            Trino,
            TableFactor::Table { alias: Some(alias), .. }
            | TableFactor::Derived { alias: Some(alias), .. }
            | TableFactor::UNNEST { alias: Some(alias), .. },
        ) = (self.dialect, factor)
        {
            keep_column_case(alias);
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        if let (Spark, Expr::CompoundFieldAccess { access_chain, .. }) = (self.dialect, expr) {
            spark::keep_key_case(access_chain);
        }
        ControlFlow::Continue(())
    }

    /// Spark leaves the case of a table's name to the catalog.
    fn pre_visit_relation(&mut self, name: &mut ObjectName) -> ControlFlow<Error> {
        let parts =
            Vec::from_iter(name.0.iter().filter_map(|it| Some(it.as_ident()?.value.clone())));
        let is_cte = matches!(&parts[..], [part] if self.cte_names.contains(&part.to_lowercase()));
        let has_upper_case = parts.iter().any(|part| part.contains(char::is_uppercase));
        self.is_in_table_name = self.dialect == Spark && has_upper_case && !is_cte;
        if self.is_in_table_name {
            *name = Vec::from_iter(parts.into_iter().map(|it| Ident::with_quote('"', it))).into();
        }
        ControlFlow::Continue(())
    }

    fn post_visit_relation(&mut self, _: &mut ObjectName) -> ControlFlow<Error> {
        self.is_in_table_name = false;
        ControlFlow::Continue(())
    }

    /// Quotes do not make a name case-sensitive.
    fn pre_visit_ident(&mut self, name: &mut Ident) -> ControlFlow<Error> {
        if !self.is_in_table_name && name.quote_style != Some(KEPT_CASE) {
            name.value = name.value.to_lowercase();
        }
        ControlFlow::Continue(())
    }

    /// By default, NULL is last in Trino and least in Spark.
    fn pre_visit_order_by_expr(&mut self, key: &mut ast::OrderByExpr) -> ControlFlow<Error> {
        let is_ascending = key.options.sort != Some(OrderBySort::Desc);
        key.options.nulls_first.get_or_insert(self.dialect == Spark && is_ascending);
        ControlFlow::Continue(())
    }
}

/// Trino's result has the spelling that the query gives a column.
fn keep_column_case(alias: &mut ast::TableAlias) {
    alias.columns.iter_mut().for_each(|column| column.name.quote_style = Some(KEPT_CASE));
}

/// A merged column has the spelling of `USING`.
fn keep_using_case(table: &mut ast::TableWithJoins) {
    use ast::JoinOperator::{FullOuter, Inner, Join, Left, LeftOuter, Right, RightOuter};
    for join in &mut table.joins {
        if let Join(it) | Inner(it) | Left(it) | LeftOuter(it) | Right(it) | RightOuter(it)
        | FullOuter(it) = &mut join.join_operator
            && let ast::JoinConstraint::Using(names) = it
        {
            for name in names {
                if let [ast::ObjectNamePart::Identifier(name)] = &mut name.0[..] {
                    name.quote_style = Some(KEPT_CASE);
                }
            }
        }
    }
}

/// Gives `item` an alias in its original case, if it has a name in Trino.
fn name_select_item(item: &mut SelectItem) {
    match item {
        SelectItem::ExprWithAlias { alias, .. } if alias.quote_style != Some('\'') => {
            alias.quote_style = Some(KEPT_CASE)
        }
        SelectItem::UnnamedExpr(expr) if let Some(name) = find_column_name(expr) => {
            let alias = Ident::with_quote(KEPT_CASE, name);
            *item = SelectItem::ExprWithAlias {
                expr: mem::replace(expr, Expr::value(ast::Value::Null)),
                alias,
            };
        }
        _ => {}
    }
}

fn find_column_name(expr: &Expr) -> Option<String> {
    let name = match expr {
        Expr::Nested(inner) => return find_column_name(inner),
        Expr::Identifier(name) if !name.value.eq_ignore_ascii_case("current_schema") => name,
        Expr::CompoundIdentifier(parts) => parts.last()?,
        _ => return None,
    };
    Some(name.value.clone())
}

/// Breaks at a name that Spark would take for an output column, and Shoal for an input.
fn find_alias_in_sort_expression(query: &ast::Query) -> ControlFlow<Ident> {
    let (SetExpr::Select(select), Some(OrderByKind::Expressions(keys))) =
        (&*query.body, query.order_by.as_ref().map(|order_by| &order_by.kind))
    else {
        return ControlFlow::Continue(());
    };
    let is_alias = |name: &Ident| {
        select.projection.iter().any(|item| {
            matches!(item, SelectItem::ExprWithAlias { alias, .. }
                if alias.value.eq_ignore_ascii_case(&name.value))
        })
    };
    let mut keys = keys.iter().filter(|key| !matches!(key.expr, Expr::Identifier(_)));
    keys.try_for_each(|key| {
        visit_expressions(key, |expr| match expr {
            Expr::Identifier(name) if is_alias(name) => ControlFlow::Break(name.clone()),
            _ => ControlFlow::Continue(()),
        })
    })
}
