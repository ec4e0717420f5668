//! Queries, subqueries, `VALUES`, and the projections that give a query its columns.

use std::collections::{HashMap, HashSet};
use std::mem;
use std::sync::Arc;

use arrow::datatypes::{Field, FieldRef};
use datafusion::common::{DFSchema, Result, ScalarValue, TableReference};
use datafusion::functions_aggregate::expr_fn::array_agg;
use datafusion::logical_expr::{
    Aggregate, Expr, LogicalPlan, Subquery, SubqueryAlias, Values, ident,
};
use datafusion::sql::sqlparser::ast::{self, SetExpr};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::deadline::check_deadline;
use shoal_functions::error::wrap_error;

use super::scope::Clause;
use super::{Binder, OutputColumn};
use crate::dialects::Dialect;
use crate::optimize::plans::{create_projection, grow_stack, list_columns, name_expression};
use crate::types::{Bound, create_unsupported_error};

/// A plan and its columns.
#[derive(Clone)]
pub(crate) struct BoundQuery {
    pub(crate) plan: LogicalPlan,
    /// Each value is the plan's column at that index. Only in an operand of a set operation can it
    /// be a literal or a parameter of unknown type, for which the plan has a NULL.
    pub(crate) columns: Vec<OutputColumn>,
}

impl BoundQuery {
    /// Makes each of `columns` read the column of `plan` at its index.
    pub(super) fn from_positions(plan: LogicalPlan, mut columns: Vec<OutputColumn>) -> Self {
        for (column, expr) in columns.iter_mut().zip(list_columns(plan.schema())) {
            column.value.expr = expr;
        }
        Self { plan, columns }
    }

    pub(super) fn add_qualifier(self, qualifier: TableReference) -> Result<Self> {
        let alias = SubqueryAlias::try_new(Arc::new(self.plan), qualifier)?;
        Ok(Self::from_positions(LogicalPlan::SubqueryAlias(alias), self.columns))
    }

    pub(crate) fn list_values(&self) -> Vec<Bound> {
        self.columns.iter().map(|column| column.value.clone()).collect()
    }

    pub(crate) fn into_subquery(self) -> Subquery {
        let outer_ref_columns = self.plan.all_out_ref_exprs();
        Subquery { subquery: Arc::new(self.plan), outer_ref_columns, spans: Default::default() }
    }
}

/// What reads a query's columns, and so decides their unknown types.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Consumer {
    Client,
    Query,
    SetOperation,
}

impl Binder<'_> {
    pub(super) fn bind_result_query(&mut self, query: &ast::Query) -> Result<BoundQuery> {
        self.bind_query_for(query, Consumer::Client)
    }

    /// The types of literals and parameters stay unknown, for the columns `targets` to decide.
    pub(super) fn bind_written_query(
        &mut self,
        query: &ast::Query,
        targets: &[FieldRef],
    ) -> Result<BoundQuery> {
        // The rows of a `VALUES` list that is sorted or limited have types of their own.
        let has_clauses =
            query.order_by.is_some() || query.limit_clause.is_some() || query.fetch.is_some();
        refuse_foreign_clauses(query)?;
        let with = query.with.as_ref();
        match &*query.body {
            SetExpr::Values(values) if !has_clauses => {
                self.bind_with(with, |binder| binder.bind_values(values, targets))
            }
            SetExpr::Query(inner) if !has_clauses => {
                self.bind_with(with, |binder| binder.bind_written_query(inner, targets))
            }
            _ => self.bind_query_for(query, Consumer::SetOperation),
        }
    }

    pub(super) fn bind_query(&mut self, query: &ast::Query) -> Result<BoundQuery> {
        self.bind_query_for(query, Consumer::Query)
    }

    /// Binds a query inside an expression.
    pub(crate) fn bind_subquery(&mut self, query: &ast::Query) -> Result<BoundQuery> {
        self.run_in_namespace("", |binder| binder.bind_query(query))
    }

    /// Binds `ARRAY(<query>)`.
    pub(crate) fn bind_array_subquery(&mut self, query: &ast::Query) -> Result<Bound> {
        let BoundQuery { plan, columns } = self.bind_subquery(query)?;
        let Ok([OutputColumn { value, .. }]) = <[_; 1]>::try_from(columns) else {
            return Err(wrap_error(ErrorKind::Syntax, "the subquery must return only one column"));
        };
        let column = self.namespace.create_namer_above(plan.schema()).create_column("elements");
        let call = name_expression(array_agg(value.expr), column);
        let plan = LogicalPlan::Aggregate(Aggregate::try_new(plan.into(), Vec::new(), vec![call])?);
        let expr = Expr::ScalarSubquery(BoundQuery { plan, columns: Vec::new() }.into_subquery());
        let array = Bound { expr, sql_type: value.sql_type.create_array_type() };
        self.typer.bind_coalesce(vec![array, self.typer.create_empty_array(&value.sql_type)])
    }

    fn bind_query_for(&mut self, query: &ast::Query, consumer: Consumer) -> Result<BoundQuery> {
        check_deadline()?;
        refuse_foreign_clauses(query)?;
        self.bind_with(query.with.as_ref(), |binder| {
            let sorted = match &*query.body {
                SetExpr::Select(select) => {
                    grow_stack(|| binder.bind_select(select, query.order_by.as_ref(), consumer))?
                }
                body => {
                    let consumer =
                        if query.order_by.is_some() { Consumer::Query } else { consumer };
                    let input = binder.bind_body(body, consumer)?;
                    binder.bind_outer_order(input, query.order_by.as_ref())?
                }
            };
            binder.bind_limit(sorted, query)
        })
    }

    pub(super) fn bind_body(&mut self, body: &SetExpr, consumer: Consumer) -> Result<BoundQuery> {
        grow_stack(|| match body {
            SetExpr::Select(select) => self.bind_select(select, None, consumer)?.into_query(),
            SetExpr::Query(query) => self.bind_query_for(query, consumer),
            SetExpr::Values(values) => self.bind_values(values, &[]),
            SetExpr::SetOperation { left, op, set_quantifier, right } => {
                let left = self.bind_body(left, Consumer::SetOperation)?;
                let right = self.bind_body(right, Consumer::SetOperation)?;
                let null = Bound::from_value(ScalarValue::Null);
                let pairs = left.columns.iter().zip(&right.columns);
                let null_indexes =
                    pairs.positions(|it| it.0.value == null && it.1.value == null).collect_vec();
                let mut result = self.bind_set_operation(*op, *set_quantifier, [left, right])?;
                // As in Trino and Spark, a later operand can decide the type of a column of NULLs.
                for index in null_indexes.into_iter().filter(|_| consumer == Consumer::SetOperation)
                {
                    result.columns[index].value = null.clone();
                }
                Ok(result)
            }
            _ => Err(create_unsupported_error(format!("the query {body}"))),
        })
    }

    /// `targets` are the columns that the list is written to, if any.
    fn bind_values(&mut self, values: &ast::Values, targets: &[FieldRef]) -> Result<BoundQuery> {
        let rows: Vec<Vec<Bound>> = self.run_in_scope(Clause::Constant, |binder| {
            if binder.typer.dialect == Dialect::Trino {
                let rows = values.rows.iter();
                return rows
                    .map(|it| binder.bind_trino_values_row(&it.content, targets.len() == 1))
                    .collect();
            }
            let mut bind_cell = |(index, expr)| match targets.get::<usize>(index) {
                Some(target) => binder.bind_written_expr(expr, target),
                None => binder.bind_expr(expr),
            };
            let rows = values.rows.iter();
            rows.map(|row| row.content.iter().enumerate().map(&mut bind_cell).collect())
                .collect::<Result<_>>()
        })?;
        let Ok(width @ 1..) = rows.iter().map(Vec::len).all_equal_value() else {
            return Err(wrap_error(ErrorKind::Syntax, "VALUES lists must all be the same length"));
        };
        let syntax = &values.rows;
        let mut values = vec![Vec::with_capacity(width); rows.len()];
        let mut rows = rows.into_iter().map(Vec::into_iter).collect_vec();
        let (mut fields, mut columns) = (Vec::new(), Vec::new());
        for position in 1..=width {
            let mut cells = rows.iter_mut().filter_map(Iterator::next).collect_vec();
            let mut rules = syntax.iter().zip(&cells).map(|(row, cell)| {
                let rule = self.find_column_rule(row.content.get(position - 1)?, cell)?;
                Some((rule, cell.get_type()))
            });
            let rule = rules.all_equal_value().ok().flatten().map(|it| it.0);
            if let Some(target) = targets.get(position - 1) {
                cells = self.typer.convert_written_cells(cells, target)?;
            }
            let sql_type = self.typer.find_column_type(&cells.iter().collect_vec(), "VALUES")?;
            let mut is_nullable = false;
            for (row, cell) in values.iter_mut().zip(cells) {
                let expr = self.typer.coerce_column(cell, &sql_type)?.expr;
                is_nullable |= expr.as_literal().is_none_or(|value| value.is_null());
                row.push(expr);
            }
            let name = format!("column{position}");
            fields.push(Field::new(&name, sql_type.data_type.clone(), is_nullable));
            let sql_name = if self.typer.dialect == Dialect::Trino { "" } else { &name };
            let column = OutputColumn::new(sql_name, Bound { expr: ident(&name), sql_type });
            columns.push(OutputColumn { rule, ..column });
        }
        let schema = Arc::new(DFSchema::from_unqualified_fields(fields.into(), HashMap::new())?);
        Ok(BoundQuery { plan: LogicalPlan::Values(Values { schema, values }), columns })
    }

    /// Replaces the columns of `query` with `values`, which read them. They keep their names.
    pub(crate) fn project_query(
        &self,
        query: BoundQuery,
        values: Vec<Bound>,
    ) -> Result<BoundQuery> {
        if values.iter().map(|it| &it.expr).eq(&list_columns(query.plan.schema())) {
            let columns = query.columns.into_iter().zip(values);
            let columns = columns.map(|(column, value)| OutputColumn { value, ..column }).collect();
            return Ok(BoundQuery { plan: query.plan, columns });
        }
        let mut originals = query.columns.into_iter();
        let columns = values.into_iter().map(|value| match originals.next() {
            Some(column) => OutputColumn { value, ..column },
            None => OutputColumn::new("value", value),
        });
        self.project_columns(query.plan, columns.collect())
    }

    /// Computes `columns` from `input`. The names of the result are unique without their qualifiers.
    pub(super) fn project_columns(
        &self,
        input: LogicalPlan,
        mut columns: Vec<OutputColumn>,
    ) -> Result<BoundQuery> {
        let mut namer = self.namespace.create_namer_above(input.schema());
        let mut names = HashSet::new();
        let exprs = columns.iter_mut().map(|OutputColumn { name, value, .. }| {
            let column = match value.expr.try_as_col() {
                Some(column) if names.insert(column.name.clone()) => column.clone(),
                _ => namer.create_column(name),
            };
            name_expression(mem::replace(&mut value.expr, column.clone().into()), column)
        });
        Ok(BoundQuery { plan: create_projection(input, exprs.collect())?, columns })
    }
}

fn refuse_foreign_clauses(query: &ast::Query) -> Result<()> {
    if query.for_clause.is_some()
        || query.settings.is_some()
        || query.format_clause.is_some()
        || !query.pipe_operators.is_empty()
    {
        return Err(create_unsupported_error("FOR, SETTINGS, FORMAT or |> after a query"));
    }
    Ok(())
}
