//! Unions and recursive queries inside a correlated subquery.
//!
//! Their operands may have different conditions, so each is joined to the domain.

use std::sync::Arc;

use arrow::datatypes::Schema;
use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::datasource::cte_worktable::CteWorkTable;
use datafusion::datasource::provider_as_source;
use datafusion::logical_expr::{Expr, LogicalPlan, LogicalPlanBuilder, RecursiveQuery, Union};
use itertools::Itertools;

use super::{Decorrelator, Relation};
use crate::unnesting::domain::is_work_table;
use crate::unnesting::plans::{
    add_filter, create_projection, list_columns, rename_columns, restore_columns,
};

impl Decorrelator<'_> {
    pub(super) fn rewrite_union(&self, union: &Union) -> Result<Relation> {
        let key = self.unnester.create_column();
        let inputs = union.inputs.iter().map(|it| self.rewrite_operand(it, &key)).try_collect()?;
        let plan = LogicalPlan::Union(Union::try_new_with_loose_types(inputs)?);
        self.restore_names(plan, &union.schema, key)
    }

    /// Runs the iterations for all outer rows together. The work table gets a column for the key.
    pub(super) fn rewrite_recursive_query(&self, query: &RecursiveQuery) -> Result<Relation> {
        let key = self.unnester.create_column();
        let static_term = self.rewrite_operand(&query.static_term, &key)?;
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
        let term = self.rewrite_operand(&term, &key)?;
        let rebuilt =
            RecursiveQuery::try_new(query.name.clone(), static_term, term, query.is_distinct)?;
        self.restore_names(LogicalPlan::RecursiveQuery(rebuilt), &query.schema, key)
    }

    /// Returns the columns of `operand`, followed by the key of its parameter values as `key`.
    fn rewrite_operand(&self, operand: &LogicalPlan, key: &Column) -> Result<Arc<LogicalPlan>> {
        let relation = self.join_domain(self.decorrelate(operand)?)?;
        let mut columns = list_columns(operand.schema());
        columns.extend(relation.bindings.map(|it| Expr::Column(it.key).alias(&key.name)));
        create_projection(relation.plan, columns).map(Arc::new)
    }

    fn restore_names(&self, plan: LogicalPlan, schema: &DFSchema, key: Column) -> Result<Relation> {
        let columns = list_columns(plan.schema());
        let plan = rename_columns(plan, columns, schema, std::slice::from_ref(&key))?;
        self.create_keyed_relation(plan, key)
    }
}
