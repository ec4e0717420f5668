//! The order of a subquery's rows, which `LIMIT`, `ARRAY(…)` and `string_agg` observe.
//!
//! Joins and shuffles mix the rows, so the order is recorded in columns.

use arrow::datatypes::DataType;
use datafusion::common::Result;
use datafusion::datasource::source_as_provider;
use datafusion::functions::expr_fn::greatest;
use datafusion::functions_nested::expr_fn::array_length;
use datafusion::functions_table::generate_series::GenerateSeriesTable;
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::builder::unnest_with_options;
use datafusion::logical_expr::{Distinct, Expr, LogicalPlan, SortExpr, Unnest, cast, lit};

use super::{Decorrelator, Relation};
use crate::optimize::plans::{add_window, find_order_source, list_columns};
use shoal_functions::series;

impl Decorrelator<'_> {
    /// As [`Self::decorrelate`], but this also records the order of an uncorrelated `input`.
    pub(in crate::optimize) fn decorrelate_input(&self, input: &LogicalPlan) -> Result<Relation> {
        match find_order_source(input) {
            _ if self.parameters.occur_in_plan(input) => self.rewrite_plan(input),
            LogicalPlan::Sort(_) | LogicalPlan::Distinct(Distinct::On(_)) => {
                self.rewrite_plan(input)
            }
            source if is_sequence(source) => {
                self.record_positions(Relation::from_plan(input.clone()))
            }
            _ => Ok(Relation::from_plan(input.clone())),
        }
    }

    pub(super) fn record_order(
        &self,
        mut input: Relation,
        keys: Vec<SortExpr>,
    ) -> Result<Relation> {
        let exprs = keys.iter().map(|key| key.expr.clone());
        let columns = self.unnester.append_columns(&mut input.plan, exprs)?;
        input.order = keys.iter().zip(columns).map(|(key, column)| key.with_expr(column)).collect();
        Ok(input)
    }

    /// Records the order in which the plan of `input` returns its rows. The optimiser removes the
    /// window unless an operator reads its column.
    pub(super) fn record_positions(&self, input: Relation) -> Result<Relation> {
        let position = self.unnester.create_column();
        let plan = add_window(input.plan, row_number(), &position)?;
        Ok(Relation { plan, order: vec![Expr::Column(position).sort(true, false)], ..input })
    }

    /// Unnests an array of the elements' positions as well.
    pub(super) fn rewrite_unnest(
        &self,
        mut input: Relation,
        mut unnest: Unnest,
    ) -> Result<Relation> {
        if !unnest.list_type_columns.is_empty() {
            let columns = list_columns(unnest.input.schema());
            let arrays = unnest.list_type_columns.iter().map(|(index, _)| columns[*index].clone());
            let length = cast(greatest(arrays.map(array_length).collect()), DataType::Int64);
            let positions = series::GENERATE.call(
                [lit(1_i64), length, lit(1_i64), lit("UTC")],
                &DataType::new_list(DataType::Int64, true),
            )?;
            let positions = self.unnester.append_column(&mut input.plan, positions)?;
            unnest.exec_columns.extend(positions.try_as_col().cloned());
            input.order.push(positions.sort(true, false));
        }
        let plan = unnest_with_options(input.plan, unnest.exec_columns, unnest.options)?;
        Ok(Relation { plan, ..input })
    }
}

/// Returns whether `operator` lists values in an order that the query states without `ORDER BY`.
fn is_sequence(operator: &LogicalPlan) -> bool {
    match operator {
        LogicalPlan::Values(_) => true,
        LogicalPlan::Unnest(unnest) => match find_order_source(&unnest.input) {
            source @ LogicalPlan::Unnest(_) => is_sequence(source),
            source => matches!(source, LogicalPlan::EmptyRelation(_)),
        },
        LogicalPlan::TableScan(scan) => {
            source_as_provider(&scan.source).is_ok_and(|table| table.is::<GenerateSeriesTable>())
        }
        _ => false,
    }
}
