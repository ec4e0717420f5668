//! One `SELECT`: binds its clauses in PostgreSQL's order, and then stacks their operators.

use std::mem;

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{Expr, LogicalPlan, lit};
use datafusion::sql::sqlparser::ast::{
    self, Select, SelectItem, SelectItemQualifiedWildcardKind, WildcardAdditionalOptions,
};
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;

use super::expression::skip_parentheses;
use super::grouping_sets::{GroupBy, has_grouping_sets};
use super::keys::{Targets, remove_spellings};
use super::ordering::{Ordering, SortedQuery};
use super::query::Consumer;
use super::resolution::list_visible_columns;
use super::scope::Clause;
use super::trino::expand_unnested_row;
use super::views::origins::check_column_set;
use super::{Binder, OutputColumn, create_invalid_error};
use crate::ColumnRule;
use crate::dialects::Dialect;
use crate::optimize::plans::add_filter;
use crate::parse::{get_expanded_row, get_item_name};
use crate::types::trino::TrinoType;
use crate::types::{Bound, create_unsupported_error, get_decimal_type};

/// The clauses after `WHERE`. Their expressions read the `FROM` items and the scope's pending calls.
struct BoundClauses {
    targets: Targets,
    group_by: Option<GroupBy>,
    having: Option<Expr>,
    qualify: Option<Expr>,
    ordering: Ordering,
}

impl Binder<'_> {
    pub(super) fn bind_select(
        &mut self,
        select: &Select,
        order_by: Option<&ast::OrderBy>,
        consumer: Consumer,
    ) -> Result<SortedQuery> {
        refuse_foreign_clauses(select)?;
        self.run_in_scope(Clause::From, |binder| {
            let input = binder.bind_from(&select.from)?;
            binder.define_windows(&select.named_window)?;
            binder.get_scope_mut().keeps_spellings = has_grouping_sets(&select.group_by);
            let mut targets = Targets::new(binder.bind_select_list(select)?);
            let condition = binder.bind_filter_clause(select.selection.as_ref(), Clause::Where)?;
            let having = binder.bind_filter_clause(select.having.as_ref(), Clause::Having)?;
            let qualify = binder.bind_filter_clause(select.qualify.as_ref(), Clause::Qualify)?;
            let mut ordering = binder.bind_order_by(order_by, &mut targets)?;
            let group_by = binder.bind_group_by(&select.group_by, &mut targets)?;
            binder.bind_distinct(select.distinct.as_ref(), &mut ordering, &mut targets)?;
            if select.distinct == Some(ast::Distinct::Distinct) {
                check_column_set(&targets.columns)?;
            }

            let input = binder.add_presence_columns(input)?;
            let input = add_filter(input, condition.map(remove_spellings))?;
            let clauses = BoundClauses { targets, group_by, having, qualify, ordering };
            binder.plan_clauses(input, clauses, consumer)
        })
    }

    fn bind_select_list(&mut self, select: &Select) -> Result<Vec<OutputColumn>> {
        self.enter_clause(Clause::Select);
        let is_plain = |options| options == &WildcardAdditionalOptions::default();
        for item in &select.projection {
            self.enter_select_item(item);
            let columns = match item {
                // The parser reads `name 'text'`, a literal of a type that it lacks, as an alias.
                SelectItem::ExprWithAlias {
                    expr: expr @ (ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_)),
                    alias,
                } if alias.quote_style == Some('\'') => {
                    let message = format!(
                        "{expr} {alias} is not supported: cast the string, or put an alias in double quotes"
                    );
                    return Err(wrap_error(ErrorKind::Unsupported, message));
                }
                SelectItem::UnnamedExpr(expr) if let Some(row) = get_expanded_row(expr) => {
                    self.list_row_columns(row)?
                }
                SelectItem::UnnamedExpr(expr) | SelectItem::ExprWithAlias { expr, .. } => {
                    // In Trino's dialect, each item that has a name has an alias.
                    let is_named = self.typer.dialect != Dialect::Trino
                        || matches!(item, SelectItem::ExprWithAlias { .. });
                    let name = get_item_name(item).filter(|_| is_named).unwrap_or_default();
                    vec![self.bind_select_item(name, expr)?]
                }
                SelectItem::Wildcard(_) if select.from.is_empty() => {
                    return Err(wrap_error(ErrorKind::Syntax, "SELECT * needs a FROM clause"));
                }
                SelectItem::Wildcard(options) if is_plain(options) => {
                    let columns = list_visible_columns(&self.get_scope().items).cloned().collect();
                    self.parse_policy_columns()?;
                    columns
                }
                SelectItem::QualifiedWildcard(
                    SelectItemQualifiedWildcardKind::ObjectName(name),
                    options,
                ) if is_plain(options) => self.list_item_columns(name)?,

                _ => return Err(create_unsupported_error(format!("the select item {item}"))),
            };
            self.get_scope_mut().outputs.extend(columns);
        }
        Ok(self.get_scope().outputs.clone())
    }

    fn bind_select_item(&mut self, name: String, expr: &ast::Expr) -> Result<OutputColumn> {
        let (value, rule) = match skip_parentheses(expr) {
            ast::Expr::Subquery(query) if self.typer.dialect == Dialect::Postgres => {
                let column = self.bind_scalar_subquery(query)?;
                (column.value, column.rule)
            }
            _ => {
                let value = self.bind_expr(expr)?;
                let rule = self.find_column_rule(expr, &value);
                let is_fixed = rule == Some(ColumnRule::FixedScale(false))
                    && get_decimal_type(value.get_type()).is_some()
                    && self.find_declared_decimal(expr).is_some();
                (value, if is_fixed { Some(ColumnRule::FixedScale(true)) } else { rule })
            }
        };
        Ok(OutputColumn { rule, ..OutputColumn::new(name, value) })
    }

    /// Returns the rule of the column that `expr` computes as `value`. Only a cast declares one, and only
    /// a reference passes it on.
    pub(super) fn find_column_rule(&self, expr: &ast::Expr, value: &Bound) -> Option<ColumnRule> {
        match skip_parentheses(expr) {
            _ if self.typer.dialect != Dialect::Postgres => None,
            ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_) => {
                let reference = match &value.expr {
                    Expr::OuterReferenceColumn(_, column) => &Expr::Column(column.clone()),
                    other => other,
                };
                let items = self.scopes.iter().rev().flat_map(|it| &it.items);
                items.flat_map(|it| &it.columns).find(|it| it.value.expr == *reference)?.rule
            }
            ast::Expr::Cast { expr, data_type, .. } => {
                let is_null =
                    matches!(&**expr, ast::Expr::Value(it) if it.value == ast::Value::Null);
                Some(ColumnRule::from_cast(data_type, is_null))
            }
            ast::Expr::TypedString(literal) => {
                Some(ColumnRule::from_cast(&literal.data_type, false))
            }
            _ => Some(ColumnRule::FixedScale(false)),
        }
    }

    /// Returns the columns of `(<row>).*`.
    fn list_row_columns(&mut self, row: &ast::Expr) -> Result<Vec<OutputColumn>> {
        let row = self.bind_expr(row)?;
        if self.typer.dialect == Dialect::Trino && matches!(row.get_trino_type(), TrinoType::Row(_))
        {
            return Ok(expand_unnested_row(OutputColumn::new("", row)));
        }
        OutputColumn::expand_row(&row).ok_or_else(|| {
            create_invalid_error(format!("type {} has no fields to expand", row.sql_type))
        })
    }

    fn bind_filter_clause(
        &mut self,
        condition: Option<&ast::Expr>,
        clause: Clause,
    ) -> Result<Option<Expr>> {
        self.enter_clause(clause);
        condition.into_iter().for_each(|it| self.record_filter_conjuncts(it));
        condition.map(|it| self.bind_condition(it, clause.get_name())).transpose()
    }

    fn plan_clauses(
        &mut self,
        mut plan: LogicalPlan,
        clauses: BoundClauses,
        consumer: Consumer,
    ) -> Result<SortedQuery> {
        let BoundClauses { mut targets, group_by, mut having, mut qualify, mut ordering } = clauses;
        let scope = self.get_scope();
        let has_aggregates = !scope.aggregates.is_empty() || !scope.grouping_calls.is_empty();
        if group_by.is_some() || having.is_some() || has_aggregates {
            let conditions = having.iter_mut().chain(&mut qualify).collect();
            plan =
                self.plan_grouping(plan, group_by.unwrap_or_default(), &mut targets, conditions)?;
        }
        plan = self.plan_windows(add_filter(plan, having)?, &targets)?;
        plan = add_filter(plan, qualify)?;
        plan = self.plan_early_distinct(plan, &mut ordering, &targets)?;
        plan = self.expand_all_sets(plan)?;

        let mut unknown_values = Vec::new();
        for (index, column) in targets.columns[..targets.output_count].iter_mut().enumerate() {
            let value = &mut column.value;
            if value.is_unknown() && consumer == Consumer::SetOperation && !ordering.is_distinct {
                unknown_values.push((index, mem::replace(&mut value.expr, lit(ScalarValue::Null))));
            } else if value.is_unknown() || consumer != Consumer::Client {
                *value = self.typer.resolve_unknown(value.clone())?;
            }
        }
        let mut sorted = self.plan_targets(plan, targets, &ordering)?;
        for (index, expr) in unknown_values {
            sorted.query.columns[index].value.expr = expr;
        }
        Ok(sorted)
    }
}

/// Refuses the clauses of other dialects that the parser accepts.
fn refuse_foreign_clauses(select: &Select) -> Result<()> {
    let clauses = [
        (!select.cluster_by.is_empty(), "CLUSTER BY"),
        (!select.connect_by.is_empty(), "CONNECT BY"),
        (!select.distribute_by.is_empty(), "DISTRIBUTE BY"),
        (select.exclude.is_some(), "EXCLUDE"),
        (select.flavor != ast::SelectFlavor::Standard, "FROM before SELECT"),
        (!select.lateral_views.is_empty(), "LATERAL VIEW"),
        (select.prewhere.is_some(), "PREWHERE"),
        (select.select_modifiers.is_some(), "a modifier of SELECT"),
        (!select.sort_by.is_empty(), "SORT BY"),
        (select.top.is_some(), "TOP"),
        (select.value_table_mode.is_some(), "SELECT AS"),
    ];
    let clause = clauses.into_iter().find(|(is_present, _)| *is_present);
    clause.map_or(Ok(()), |(_, name)| Err(create_unsupported_error(name)))
}
