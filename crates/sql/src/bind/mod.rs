//! From a syntax tree to a logical plan, in one recursive descent.
//!
//! Each name is resolved once, to a column whose name in the plan no other visible column has. Each
//! aggregate, window and set-returning call becomes a column when it is bound, so an expression is
//! compared with a key, or copied, as a plain scalar expression.

mod calls;
mod columns;
mod ctes;
mod declared_decimals;

mod expression;
mod from;
mod grouping;
mod grouping_sets;
mod insertions;
mod joins;
mod keys;
mod ordering;
mod policies;
mod policy_errors;
mod policy_names;
mod query;
mod recursion;
mod resolution;
mod row_changes;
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
use datafusion::sql::sqlparser::ast;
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
use self::trino::{Environment, rewrite_filtered_lookups};
use crate::dialects::Dialect;
use crate::optimize::project_volatile_calls;
use crate::tables::TableSources;
use crate::types::{Bound, CharType, Modifier, Typer};
use crate::{ColumnRule, Query, WriteAction};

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
    /// Whether the text is that of a row filter or a mask.
    is_in_policy: bool,
    /// Whether [`rewrite_filtered_lookups`] may change the plan.
    has_row_lookup: bool,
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
            is_in_policy: false,
            has_row_lookup: false,
        }
    }

    /// Binds the outermost query. Its plan has exactly the result's columns.
    pub(crate) fn bind_statement(&mut self, query: &Query) -> Result<BoundQuery> {
        self.typer.statement_dialect = query.get_dialect();
        self.typer.set_dialect(query.get_dialect())?;
        let (tree, write) = (&query.parsed.tree, query.get_write());
        let is_new_table =
            write.is_some_and(|it| matches!(it.action, WriteAction::CreateTable { .. }));
        let BoundQuery { mut plan, mut columns } = match write.zip(query.target_columns.as_ref()) {
            Some((write, targets)) if write.changes_rows() => {
                self.bind_row_changes(tree, targets.fields())?
            }
            Some((write, targets)) => {
                self.bind_insertion(tree, targets.fields(), !write.columns.is_empty())?
            }
            None => {
                let mut result = self.bind_result(tree, write.is_some())?;
                if self.typer.dialect == Dialect::Trino && is_new_table {
                    result.columns.iter_mut().for_each(|it| it.name = it.name.to_lowercase());
                }
                result
            }
        };
        // Trino widens a declared type to Iceberg's.
        if !is_new_table || self.typer.dialect != Dialect::Postgres {
            // `query_result` reads the text types of a saved result.
            let is_kept = |it: &ColumnRule| write.is_none() && it.is_text_type();
            columns.iter_mut().for_each(|it| it.rule = it.rule.filter(is_kept));
        }
        // Trino leaves the filter of a row change as it is.
        if self.has_row_lookup && !write.is_some_and(|it| it.changes_rows()) {
            plan = rewrite_filtered_lookups(plan)?;
        }
        let plan = self.typer.use_fixed_columns(plan)?;
        Ok(BoundQuery { plan: project_volatile_calls(plan, "volatile")?, columns })
    }

    /// Gives the columns of `tree` the types of a client's result, or of a new table if `is_written`.
    fn bind_result(&mut self, tree: &ast::Query, is_written: bool) -> Result<BoundQuery> {
        let mut query = self.bind_result_query(tree)?;
        for (index, column) in
            query.columns.iter_mut().enumerate().filter(|it| it.1.name.is_empty())
        {
            column.name = format!("_col{index}");
        }
        for column in &mut query.columns {
            let char_rule = column.value.get_char_type().and_then(CharType::derive_column_rule);
            let other_rule = column.rule.filter(|it| !matches!(it, ColumnRule::CharLength(_)));
            let is_varchar = column.value.sql_type.modifier == Modifier::Varchar
                && self.typer.dialect == Dialect::Postgres;
            let json_rule = column.value.sql_type.derive_json_rule();
            column.rule = char_rule
                .or(is_varchar.then_some(ColumnRule::Varchar))
                .or(json_rule)
                .or(other_rule);
        }
        let convert = |(mut value, column): (Bound, &OutputColumn)| {
            if is_written {
                // A column without a length cannot restore the padding.
                if column.rule != Some(ColumnRule::CharLength(0)) {
                    value = value.trim_char()?;
                }
                value = self.typer.convert_written_time(value)?;
            }
            self.typer.convert_result_column(value)
        };
        let values = query.list_values().into_iter().zip(&query.columns);
        let values = values.map(convert).try_collect()?;
        self.project_query(query, values)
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
        // This lists every field, so that a new one cannot reach the other text by omission.
        let Self {
            typer,
            cte_ids: _,
            namespace: _,
            volatile_call_count: _,
            view_count: _,
            has_row_lookup: _,
            sources: own_sources,
            scopes,
            ctes,
            pending_operands,
            template_arguments,
            environment,
            is_in_policy,
        } = self;
        let saved = (
            mem::replace(own_sources, sources),
            mem::replace(scopes, vec![root]),
            mem::take(ctes),
            mem::take(pending_operands),
            mem::take(template_arguments),
            mem::take(environment),
            mem::take(is_in_policy),
            typer.literal_zone.take(),
        );
        let result = bind(self);
        (
            self.sources,
            self.scopes,
            self.ctes,
            self.pending_operands,
            self.template_arguments,
            self.environment,
            self.is_in_policy,
            self.typer.literal_zone,
        ) = saved;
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
