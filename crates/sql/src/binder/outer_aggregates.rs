//! Aggregates in a subquery that read only outer columns, and so belong to the outer query.
//!
//! In the subquery, such a call becomes an outer reference to its result. The call itself becomes
//! an unused operand beside the subquery, where DataFusion finds it and computes that result.

use std::collections::HashMap;
use std::sync::{Arc, MutexGuard};

use arrow::datatypes::Field;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::expr::AggregateFunction;
use datafusion::logical_expr::planner::RawAggregateExpr;
use datafusion::logical_expr::{Expr, ExprSchemable, LogicalPlan, lit};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::Binder;
use crate::error::wrap_error;
use crate::kernels::IDENTITY;
use crate::optimize::plans::{
    any_expression, any_node, any_operator, contains_subquery, get_subquery,
};

impl Binder {
    /// Returns the subquery's form of `raw`, if that aggregate belongs to an outer query.
    pub(super) fn bind_outer_aggregate(&self, raw: &RawAggregateExpr) -> Result<Option<Expr>> {
        let RawAggregateExpr { func, args, distinct, filter, order_by, null_treatment } =
            raw.clone();
        let call = Expr::AggregateFunction(AggregateFunction::new_udf(
            func,
            args,
            distinct,
            filter,
            order_by,
            null_treatment,
        ));
        if !call.contains_outer() || call.any_column_refs() || contains_subquery(&call) {
            return Ok(None);
        }
        let mut fields = Vec::new();
        let read_column = |expr| match expr {
            Expr::OuterReferenceColumn(field, column) => {
                fields.push((column.relation.clone(), field));
                Ok(Transformed::yes(Expr::Column(column)))
            }
            #[expect(deprecated, reason = "DataFusion still plans the `*` of `count(*)` as this")]
            Expr::Wildcard { .. } if raw.func.name() == "count" => Ok(Transformed::yes(lit(1_i64))),
            _ => Ok(Transformed::no(expr)),
        };
        let call = call.transform_up(read_column).data()?;
        let schema =
            DFSchema::new_with_metadata(fields.into_iter().unique().collect(), HashMap::new())?;
        let read_result = |expr: Expr| {
            let Expr::AggregateFunction(_) = expr else { return Ok(Transformed::no(expr)) };
            let column = get_result_column(&expr);
            let field = Field::new(&column.name, expr.get_type(&schema)?, true);
            self.lock_outer_aggregates().push(expr);
            Ok(Transformed::yes(Expr::OuterReferenceColumn(Arc::new(field), column)))
        };
        // The alias keeps the result from being bound again.
        let name = call.schema_name().to_string();
        Ok(Some(self.bind_aggregate(call, &schema)?.transform_up(read_result)?.data.alias(name)))
    }

    /// If `expr` is a subquery, adds those of its aggregates that read columns of `schema`.
    pub(super) fn attach_outer_aggregates(&self, expr: Expr, schema: &DFSchema) -> Result<Expr> {
        let Some(subquery) = get_subquery(&expr) else { return Ok(expr) };
        let is_own = |call: &mut Expr| {
            call.column_refs().iter().any(|column| schema.has_column(column))
                && has_reference(&subquery.subquery, &get_result_column(call))
        };
        let calls = self.lock_outer_aggregates().extract_if(.., is_own).collect_vec();
        if calls.is_empty() {
            return Ok(expr);
        }
        if !calls.iter().flat_map(Expr::column_refs).all(|column| schema.has_column(column)) {
            let message = "an aggregate of columns of several outer queries is not supported";
            return Err(wrap_error(ErrorKind::Unsupported, message));
        }
        let data_type = expr.get_type(schema)?;
        IDENTITY.call([expr].into_iter().chain(calls), &data_type)
    }

    fn lock_outer_aggregates(&self) -> MutexGuard<'_, Vec<Expr>> {
        self.outer_aggregates.lock().expect("no holder of the lock panics")
    }
}

fn get_result_column(call: &Expr) -> Column {
    Column::new_unqualified(call.schema_name().to_string())
}

fn has_reference(plan: &LogicalPlan, column: &Column) -> bool {
    let is_reference =
        |node: &Expr| matches!(node, Expr::OuterReferenceColumn(_, it) if it == column);
    any_operator(plan, |operator| any_expression(operator, |expr| any_node(expr, is_reference)))
}
