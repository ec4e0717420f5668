//! Registers the calls that an operator of their own evaluates, and numbers the volatile ones.

use std::mem;

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{Expr, lit};
use itertools::Itertools;

use super::scope::{Clause, PendingCall, Scope, any_reference, reads_calls};
use super::{Binder, create_invalid_error};
use crate::optimize::attach_number;
use crate::optimize::plans::is_same_expr;
use crate::types::{Bound, SqlType};

/// `grouping` returns one bit of an `integer` for each argument.
const MAX_GROUPING_ARGUMENT_COUNT: usize = 31;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum CallKind {
    Aggregate,
    Window,
    SetReturning,
}

impl CallKind {
    fn get_name(self) -> &'static str {
        match self {
            Self::Aggregate => "aggregate",
            Self::Window => "window",
            Self::SetReturning => "set-returning",
        }
    }

    pub(super) fn check_clause(self, clause: Clause) -> Result<()> {
        match (self, clause) {
            (_, Clause::Select | Clause::OrderBy)
            | (Self::Aggregate, Clause::Having | Clause::Qualify)
            | (Self::Window, Clause::Qualify)
            | (Self::SetReturning, Clause::GroupBy | Clause::FromFunction) => Ok(()),
            _ => Err(create_invalid_error(format!(
                "{} functions are not allowed in {}",
                self.get_name(),
                clause.get_name()
            ))),
        }
    }

    fn list_forbidden_operands(self) -> &'static [Self] {
        match self {
            Self::Aggregate => &[Self::Aggregate, Self::Window, Self::SetReturning],
            Self::Window => &[Self::Window],
            Self::SetReturning => &[],
        }
    }
}

impl Scope {
    /// Returns whether `expr` reads the result of a call of `kind` in this scope.
    pub(super) fn contains_call(&self, expr: &Expr, kind: CallKind) -> bool {
        match kind {
            CallKind::Aggregate => {
                reads_calls(expr, &self.aggregates)
                    || self
                        .grouping_calls
                        .iter()
                        .any(|call| any_reference(expr, |it| *it == call.0))
            }
            CallKind::Window => reads_calls(expr, &self.windows),
            CallKind::SetReturning => reads_calls(expr, &self.set_returning_calls),
        }
    }

    fn get_calls_mut(&mut self, kind: CallKind) -> &mut Vec<PendingCall> {
        match kind {
            CallKind::Aggregate => &mut self.aggregates,
            CallKind::Window => &mut self.windows,
            CallKind::SetReturning => &mut self.set_returning_calls,
        }
    }

    /// Returns the column for the result of `call`. Equal calls share one.
    fn add_call(&mut self, kind: CallKind, Bound { expr, sql_type }: Bound) -> Result<Bound> {
        kind.check_clause(self.clause)?;
        let mut forbidden = kind.list_forbidden_operands().iter();
        if let Some(inner) = forbidden.find(|inner| self.contains_call(&expr, **inner)) {
            let problem = match *inner == kind {
                true => "be nested".to_owned(),
                false => format!("contain {} function calls", inner.get_name()),
            };
            let message = format!("{} function calls cannot {problem}", kind.get_name());
            return Err(create_invalid_error(message));
        }
        if let Some(call) =
            self.get_calls_mut(kind).iter().find(|call| is_same_expr(&call.expr, &expr))
        {
            return Ok(Bound { expr: Expr::Column(call.column.clone()), sql_type });
        }
        let name = match &expr {
            Expr::AggregateFunction(call) => call.func.name(),
            Expr::WindowFunction(call) => call.fun.name(),
            _ => "unnest",
        };
        let column = self.create_column(name, sql_type.data_type.clone());
        self.get_calls_mut(kind).push(PendingCall { column: column.clone(), expr });
        Ok(Bound { expr: Expr::Column(column), sql_type })
    }

    /// The inverse of [`Self::convert_to_outer`].
    fn convert_from_outer(&self, value: Bound) -> Result<Bound> {
        let convert = |node: Expr| match node {
            Expr::OuterReferenceColumn(_, column) if self.has_column(&column) => {
                Ok(Transformed::yes(Expr::Column(column)))
            }
            _ => Ok(Transformed::no(node)),
        };
        Ok(Bound { expr: value.expr.transform_up(convert).data()?, ..value })
    }
}

impl Binder<'_> {
    /// Calls `bind`, which binds the operands of a call of `kind`.
    pub(crate) fn bind_call_arguments<T>(
        &mut self,
        kind: CallKind,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        if kind != CallKind::Aggregate {
            kind.check_clause(self.get_scope().clause)?;
            return bind(self);
        }
        // The operands of an aggregate are not compared with the grouping keys.
        let keeps_spellings = mem::take(&mut self.get_scope_mut().keeps_spellings);
        let is_in_aggregate = mem::replace(&mut self.get_scope_mut().is_in_aggregate, true);
        let result = bind(self);
        let scope = self.get_scope_mut();
        (scope.keeps_spellings, scope.is_in_aggregate) = (keeps_spellings, is_in_aggregate);
        result
    }

    pub(crate) fn add_aggregate(&mut self, mut call: Bound) -> Result<Bound> {
        if let Expr::AggregateFunction(call) = &mut call.expr {
            let keys = call.params.order_by.iter_mut().map(|key| &mut key.expr);
            self.share_volatile_keys(keys, &call.params.args)?;
        }
        let level = self.find_aggregate_level([&call]);
        let scope = &mut self.scopes[level];
        let result = scope.add_call(CallKind::Aggregate, scope.convert_from_outer(call)?)?;
        self.read_from_level(level, result)
    }

    pub(crate) fn bind_grouping_call(&mut self, arguments: Vec<Bound>) -> Result<Bound> {
        if !(1..=MAX_GROUPING_ARGUMENT_COUNT).contains(&arguments.len()) {
            let message = format!("grouping takes 1 to {MAX_GROUPING_ARGUMENT_COUNT} arguments");
            return Err(create_invalid_error(message));
        }
        let level = self.find_aggregate_level(&arguments);
        let scope = &mut self.scopes[level];
        CallKind::Aggregate.check_clause(scope.clause)?;
        let arguments = arguments.into_iter().map(|it| scope.convert_from_outer(it));
        let arguments: Vec<_> = arguments.try_collect()?;
        let equal_call = scope.grouping_calls.iter().find(|call| call.1 == arguments);
        let column = equal_call.map(|call| call.0.clone()).unwrap_or_else(|| {
            let column = scope.create_column("grouping", DataType::Int32);
            scope.grouping_calls.push((column.clone(), arguments));
            column
        });
        self.read_from_level(level, Bound::new(Expr::Column(column), DataType::Int32))
    }

    /// An aggregate belongs to the innermost query whose columns its `operands` read.
    fn find_aggregate_level<'b>(
        &self,
        operands: impl IntoIterator<Item = &'b Bound> + Copy,
    ) -> usize {
        let is_read = |scope: &Scope| {
            operands.into_iter().any(|it| any_reference(&it.expr, |it| scope.has_column(it)))
        };
        self.scopes.iter().rposition(is_read).unwrap_or(self.scopes.len() - 1)
    }

    pub(crate) fn add_window(&mut self, call: Bound) -> Result<Bound> {
        self.get_scope_mut().add_call(CallKind::Window, call)
    }

    /// Returns a column that has each element of `array` in a row of its own.
    pub(crate) fn add_set_returning(
        &mut self,
        array: Bound,
        element_type: SqlType,
    ) -> Result<Bound> {
        let call = Bound { expr: array.expr, sql_type: element_type };
        self.get_scope_mut().add_call(CallKind::SetReturning, call)
    }

    /// Numbers `call`, so that all copies of it become references to one column.
    pub(crate) fn add_volatile(&mut self, call: Bound) -> Result<Bound> {
        self.volatile_call_count += 1;
        Ok(Bound { expr: attach_number(call.expr, &lit(self.volatile_call_count))?, ..call })
    }
}
