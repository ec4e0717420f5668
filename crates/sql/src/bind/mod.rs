//! From a syntax tree to a logical plan, in one recursive descent.
//!
//! Each name is resolved once, to a column whose name in the plan no other visible column has. Each
//! aggregate, window and set-returning call becomes a column when it is bound, so an expression is
//! compared with a key, or copied, as a plain scalar expression.

mod calls;
mod columns;
mod ctes;

mod expression;
mod from;
mod grouping;
mod grouping_sets;
mod joins;
mod keys;
mod ordering;
mod policies;
mod policy_errors;
mod query;
mod recursion;
mod resolution;
mod scope;
mod select;
mod set_operations;
mod set_returning;
mod spark;
mod table_functions;
mod tables;
mod trino;
mod views;
mod windows;

use std::mem;

use datafusion::common::{DataFusionError, Result};
use datafusion::logical_expr::{LogicalPlan, MaterializedCteId};

use itertools::Itertools;
use shoal_core::{Error, ErrorKind};
use shoal_functions::error::wrap_error;

pub(crate) use self::calls::CallKind;
use self::columns::Namespace;
use self::ctes::Ctes;
pub(crate) use self::query::BoundQuery;
pub(crate) use self::scope::OutputColumn;
use self::scope::{Clause, Scope};
use self::spark::PendingOperands;
use self::trino::Environment;
use crate::Query;
use crate::dialects::Dialect;
use crate::optimize::project_volatile_calls;
use crate::tables::TableSources;
use crate::types::{Bound, Typer};

/// Binds one statement.
pub(crate) struct Binder<'a> {
    pub(crate) typer: Typer,
    /// The tables and views of the text that is being bound.
    sources: &'a TableSources,
    /// From the outermost query to the innermost. It is never empty.
    scopes: Vec<Scope>,
    ctes: Ctes,
    /// Each `WITH` query so far.
    cte_ids: Vec<(LogicalPlan, MaterializedCteId)>,
    namespace: Namespace,
    volatile_call_count: u64,
    /// The number of references to views that have been expanded.
    view_count: usize,
    pending_operands: PendingOperands,
    /// The arguments of the function whose SQL definition is being bound.
    template_arguments: Option<Vec<Bound>>,
    environment: Environment,
    /// The columns that the next `VALUES` list is written to.
    values_targets: Option<arrow::datatypes::Fields>,
}

impl<'a> Binder<'a> {
    pub(crate) fn new(typer: Typer, sources: &'a TableSources) -> Self {
        let namespace = Namespace::default();
        let scopes = vec![Scope::new(Clause::Constant, namespace.create_namer())];
        Self {
            typer,
            sources,
            scopes,
            ctes: Ctes::default(),
            cte_ids: Vec::new(),
            namespace,
            volatile_call_count: 0,
            view_count: 0,
            pending_operands: PendingOperands::default(),
            template_arguments: None,
            environment: Environment::default(),
            values_targets: None,
        }
    }

    /// Binds the outermost query. Its plan has exactly the result's columns.
    pub(crate) fn bind_statement(&mut self, query: &Query) -> Result<BoundQuery> {
        self.typer.statement_dialect = query.get_dialect();
        self.typer.set_dialect(query.get_dialect())?;
        let (tree, targets) =
            (&query.parsed.tree, query.target_columns.as_ref().map(|it| it.fields()));
        if tree.with.is_none()
            && matches!(*tree.body, datafusion::sql::sqlparser::ast::SetExpr::Values(_))
        {
            self.values_targets = targets.cloned();
        }
        let is_written = query.get_write().is_some();
        let has_column_list = query.get_write().is_some_and(|it| !it.columns.is_empty());
        let mut query = if targets.is_some() {
            self.bind_written_query(tree)?
        } else {
            self.bind_result_query(tree)?
        };
        for (index, column) in
            query.columns.iter_mut().enumerate().filter(|it| it.1.name.is_empty())
        {
            column.name = format!("_col{index}");
        }
        let values = query.list_values();
        let values = match targets {
            // PostgreSQL leaves the last columns NULL, and Trino does not.
            Some(targets)
                if values.len() > targets.len()
                    || values.len() < targets.len()
                        && (has_column_list || self.typer.dialect == Dialect::Trino) =>
            {
                let message =
                    format!("INSERT has {} values for {} columns", values.len(), targets.len());
                return Err(wrap_error(ErrorKind::Syntax, message));
            }
            Some(targets) => values
                .into_iter()
                .zip(targets)
                .map(|(it, target)| self.typer.bind_assignment(it, target))
                .try_collect()?,
            None => {
                let convert = |value| match is_written {
                    true => self
                        .typer
                        .convert_result_column(self.typer.convert_written_time(value, None)?),
                    false => self.typer.convert_result_column(value),
                };
                values.into_iter().map(convert).try_collect()?
            }
        };
        let BoundQuery { plan, columns } = self.project_query(query, values)?;
        let plan = self.typer.use_fixed_columns(plan)?;
        Ok(BoundQuery { plan: project_volatile_calls(plan, "volatile")?, columns })
    }

    /// Calls `bind` for another text, which sees no enclosing query.
    fn run_isolated<T>(
        &mut self,
        sources: &'a TableSources,
        dialect: Dialect,
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let outer_dialect = self.typer.dialect;
        self.typer.set_dialect(dialect)?;
        let root = Scope::new(Clause::Constant, self.namespace.create_namer());
        let saved = (
            mem::replace(&mut self.sources, sources),
            mem::replace(&mut self.scopes, vec![root]),
            mem::take(&mut self.ctes),
        );
        let result = bind(self);
        (self.sources, self.scopes, self.ctes) = saved;
        self.typer.set_dialect(outer_dialect)?;
        result
    }
}

fn create_invalid_error(message: impl Into<String>) -> DataFusionError {
    wrap_error(ErrorKind::InvalidQuery, message)
}

fn wrap_parse_error(error: Error) -> DataFusionError {
    DataFusionError::External(Box::new(error))
}
