//! Translates the query of a Trino or Spark view.
//!
//! The same text often runs in Shoal with another meaning. So a construct passes only if it is
//! listed here as equivalent or is rewritten to an equivalent one, and any other refuses the view.
//! Where that depends on an operand's type, [`mark_operand`] leaves the decision to the binder.

mod expressions;
mod functions;
mod spark;

use std::collections::HashSet;
use std::fmt;
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{
    self, BinaryOperator, Expr, GroupByExpr, Ident, ObjectName, OrderByKind, OrderBySort,
    SelectItem, SetExpr, TableFactor, Value, VisitorMut,
};
use datafusion::sql::sqlparser::dialect::GenericDialect;
use datafusion::sql::sqlparser::tokenizer::{Token, TokenWithSpan};
use shoal_core::{Error, ErrorKind, Result};
use shoal_traversal::{VisitMut, visit_expressions};

use self::ForeignDialect::{Spark, Trino};
pub(super) use self::spark::mark_lateral_aliases;
use super::{break_on_error, time_travel, tokenize};

/// The dialect of another engine.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ForeignDialect {
    Trino,
    Spark,
}

impl ForeignDialect {
    /// Starts the operators of [`mark_operand`], so that none has the name of a macro.
    pub(crate) const MARKER_PREFIX: &str = "$foreign ";

    pub(crate) fn find_by_name(name: &str) -> Option<Self> {
        [Trino, Spark].into_iter().find(|it| format!("{it:?}").eq_ignore_ascii_case(name))
    }

    pub(crate) fn create_refusal(self, construct: impl fmt::Display) -> Error {
        let message = format!(
            "it is in the dialect of {self:?}, in which {construct} may have another meaning; \
             add a representation in the dialect \"postgresql\""
        );
        Error::new(ErrorKind::Unsupported, message)
    }

    /// Returns the tokens of `sql` with PostgreSQL's quotes.
    pub(super) fn translate_tokens(self, sql: &str) -> Result<Vec<TokenWithSpan>> {
        let mut tokens = tokenize(&GenericDialect, sql)?;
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
            *token = Token::SingleQuotedString(std::mem::take(text));
        }
        Ok(tokens)
    }

    pub(super) fn translate_tree(self, tree: &mut ast::Query) -> Result<()> {
        let mut translator = Translator {
            dialect: self,
            cte_names: HashSet::new(),
            is_in_table_name: false,
            is_in_group_by: false,
            subquery_conditions: HashSet::new(),
        };
        tree.visit(&mut translator).break_value().map_or(Ok(()), Err)
    }
}

struct Translator {
    dialect: ForeignDialect,
    cte_names: HashSet<String>,
    is_in_table_name: bool,
    is_in_group_by: bool,
    /// The addresses of the nodes that [`spark::find_subquery_tests`] found and that are yet to be
    /// visited. A node moves only after its visit.
    subquery_conditions: HashSet<*const Expr>,
}

impl VisitorMut for Translator {
    type Break = Error;

    fn pre_visit_query(&mut self, query: &mut ast::Query) -> ControlFlow<Error> {
        let ctes = query.with.iter().flat_map(|with| &with.cte_tables);
        self.cte_names.extend(ctes.map(|cte| cte.alias.name.value.to_lowercase()));
        find_alias_in_sort_expression(query).map_break(|name| {
            self.dialect.create_refusal(format!("the alias {name} in an expression of ORDER BY"))
        })
    }

    fn pre_visit_select(&mut self, select: &mut ast::Select) -> ControlFlow<Error> {
        if self.dialect == Spark {
            spark::translate_grouping(select);
            for condition in spark::list_conditions(select) {
                spark::find_subquery_tests(condition, false, &mut self.subquery_conditions);
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        match expr {
            _ if self.dialect != Spark => {}
            Expr::CompoundFieldAccess { access_chain, .. } => spark::keep_key_case(access_chain),
            Expr::Case { operand: None, conditions, .. } => {
                for branch in conditions {
                    spark::find_subquery_tests(
                        &branch.condition,
                        false,
                        &mut self.subquery_conditions,
                    );
                }
            }
            Expr::Function(call) => {
                for condition in spark::list_call_conditions(call) {
                    spark::find_subquery_tests(condition, false, &mut self.subquery_conditions);
                }
            }
            _ => {}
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
        if !self.is_in_table_name {
            name.value = name.value.to_lowercase();
        }
        ControlFlow::Continue(())
    }

    fn post_visit_table_factor(&mut self, factor: &mut TableFactor) -> ControlFlow<Error> {
        match factor {
            TableFactor::Table { args, .. }
                if args
                    .as_ref()
                    .is_none_or(|it| time_travel::decode_clause(&it.args).is_some()) => {}
            TableFactor::Derived { .. } | TableFactor::NestedJoin { .. } => {}
            TableFactor::UNNEST { array_exprs, .. } if self.dialect == Trino => {
                array_exprs.iter_mut().for_each(|array| mark_operand(array, "UNNEST", None));
            }
            _ => {
                return ControlFlow::Break(
                    self.dialect.create_refusal("a table function or PIVOT"),
                );
            }
        }
        ControlFlow::Continue(())
    }

    fn pre_visit_group_by(&mut self, _: &mut GroupByExpr) -> ControlFlow<Error> {
        self.is_in_group_by = true;
        ControlFlow::Continue(())
    }

    fn post_visit_group_by(&mut self, _: &mut GroupByExpr) -> ControlFlow<Error> {
        self.is_in_group_by = false;
        ControlFlow::Continue(())
    }

    /// By default, NULL is last in Trino and least in Spark.
    fn pre_visit_order_by_expr(&mut self, key: &mut ast::OrderByExpr) -> ControlFlow<Error> {
        let is_ascending = key.options.sort != Some(OrderBySort::Desc);
        key.options.nulls_first.get_or_insert(self.dialect == Spark && is_ascending);
        ControlFlow::Continue(())
    }

    fn post_visit_expr(&mut self, expr: &mut Expr) -> ControlFlow<Error> {
        // Elsewhere a list is a row, whose NULL fields compare differently.
        if self.is_in_group_by && matches!(expr, Expr::Tuple(_)) {
            return ControlFlow::Continue(());
        }
        let is_null_refused = self.dialect == Spark
            && matches!(expr, Expr::InSubquery { .. })
            && !self.subquery_conditions.remove(&std::ptr::from_ref(expr));
        let outcome = expressions::translate_expr(self.dialect, expr);
        if is_null_refused {
            mark_operand(expr, "IN with a subquery", None);
        }
        break_on_error(outcome.ok_or_else(|| self.dialect.create_refusal(format_unmarked(expr))))
    }
}

/// Breaks at a name that Trino and Spark would take for an output column, and Shoal for an input.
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

/// Replaces `operand` with `operand <construct> example`, an operator that the binder reduces to
/// `operand` again, in the type that `construct` needs. Only the type of `example` is used.
fn mark_operand(operand: &mut Expr, construct: &str, example: Option<Expr>) {
    let create_null = || Expr::value(Value::Null);
    *operand = Expr::BinaryOp {
        left: Box::new(std::mem::replace(operand, create_null())),
        op: BinaryOperator::Custom(format!("{}{construct}", ForeignDialect::MARKER_PREFIX)),
        right: Box::new(example.unwrap_or_else(create_null)),
    };
}

/// Returns the text of `expr` without the operators of [`mark_operand`].
fn format_unmarked(expr: &mut Expr) -> String {
    let _: ControlFlow<()> = shoal_traversal::visit_expressions_mut(expr, |expr| {
        if let Expr::BinaryOp { left, op: BinaryOperator::Custom(_), .. } = expr {
            *expr = Expr::clone(left);
        }
        ControlFlow::Continue(())
    });
    format!("`{expr}`")
}
