//! Unions and recursive queries inside a correlated subquery.
//!
//! Their operands may have different conditions, so each is joined to the domain.

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, Result};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, RecursiveQuery, Union, lit};
use itertools::Itertools;

use super::{Decorrelator, Relation};
use crate::optimize::plans::{add_filter, create_projection, list_columns, restore_columns};
use crate::optimize::unnesting::domain::is_work_table;

impl Decorrelator<'_> {
    /// The rows of each operand come in their own order, and before those of the next.
    pub(super) fn rewrite_union(&self, union: &Union) -> Result<Relation> {
        let [key, operand_index, position] = [(); 3].map(|()| self.unnester.create_column());
        let rewrite_operand = |(operand, index): (&Arc<LogicalPlan>, u32)| {
            let (rows, row_number) = match self.join_domain(self.decorrelate_input(operand)?)? {
                rows if rows.order.is_empty() => (rows, lit(0_u64)),
                rows => self.number_rows(rows, Vec::new())?,
            };
            let order = [lit(index).alias(&operand_index.name), row_number.alias(&position.name)];
            project_operand(rows, [&list_columns(operand.schema())[..], &order].concat(), &key)
        };
        let inputs = union.inputs.iter().zip(0..).map(rewrite_operand).try_collect()?;
        let plan = LogicalPlan::Union(Union::try_new_with_loose_types(inputs)?);
        let columns = list_columns(plan.schema());
        let order = [operand_index, position].map(|it| Expr::Column(it).sort(true, false)).into();
        Relation { order, ..self.create_keyed_relation(plan, key)? }.project(columns, &union.schema)
    }

    /// Runs the iterations for all outer rows together. The work table gets a column for the key.
    pub(super) fn rewrite_recursive_query(&self, query: &RecursiveQuery) -> Result<Relation> {
        let key = self.unnester.create_column();
        let rewrite_term = |term: &LogicalPlan| {
            project_operand(
                self.join_domain(self.decorrelate(term)?)?,
                list_columns(term.schema()),
                &key,
            )
        };
        let static_term = rewrite_term(&query.static_term)?;
        let key_field = static_term.schema().fields().last().cloned();
        let add_key = |operator: LogicalPlan| match &operator {
            LogicalPlan::TableScan(scan)
                if is_work_table(&operator) && scan.table_name.table() == query.name =>
            {
                let fields = operator.schema().fields().iter().cloned().chain(key_field.clone());
                let table =
                    CteWorkTable::new(&query.name, Schema::new(fields.collect_vec()).into());
                let source = provider_as_source(Arc::new(table));
                let rows =
                    LogicalPlanBuilder::scan(scan.table_name.clone(), source, None)?.build()?;
                let rows = self.create_keyed_relation(rows, key.clone())?;
                restore_columns(add_filter(rows.plan, rows.conditions)?, operator.schema())
                    .map(Transformed::yes)
            }
            _ => Ok(Transformed::no(operator)),
        };
        let term =
            query.recursive_term.as_ref().clone().transform_up_with_subqueries(add_key).data()?;
        let term = rewrite_term(&term)?;
        let rebuilt =
            RecursiveQuery::try_new(query.name.clone(), static_term, term, query.is_distinct)?;
        let columns = list_columns(&rebuilt.schema);
        let rows = self.create_keyed_relation(LogicalPlan::RecursiveQuery(rebuilt), key)?;
        self.record_positions(rows.project(columns, &query.schema)?)
    }
}

/// Returns `columns` of `operand`, followed by the key of its parameter values as `key`.
fn project_operand(
    operand: Relation,
    mut columns: Vec<Expr>,
    key: &Column,
) -> Result<Arc<LogicalPlan>> {
    columns.extend(operand.bindings.map(|it| Expr::Column(it.key).alias(&key.name)));
    create_projection(operand.plan, columns).map(Arc::new)
}
