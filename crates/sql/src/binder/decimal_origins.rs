//! Tracks what each inexact `numeric` column is computed from, which decides how its scale is estimated.

use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, ScalarValue};
use datafusion::logical_expr::utils::grouping_set_to_exprlist;
use datafusion::logical_expr::{Cast, Expr, ExprSchemable, LogicalPlan, Operator, TryCast};

use super::decimals::{has_declared_scale, has_underflow_policy};
use super::types::BIGINT_SCALE;
use crate::kernels::decimal::{self, TARGET_SIGNIFICANT_DIGITS};
use crate::kernels::numeric::{ROUND_DECIMAL, get_scale};

const UNIT_FACTOR: ScalarValue = ScalarValue::Decimal128(Some(1), 1, 0);

/// What a value with a padded type is computed from.
#[derive(Clone, PartialEq)]
pub(super) enum Origin {
    /// A column of a table or a declared type, whose values all have the scale of the type.
    Exact,
    /// A cast of a float or of text to plain `numeric`.
    Cast,
    /// A result whose magnitude decides its scale, multiplied by this constant.
    Quotient(ScalarValue),
    /// Any other arithmetic with such results.
    Arithmetic,
}

/// The origins of the values that a plan node can read. `None` means that no estimate applies.
#[derive(Default)]
pub(super) struct InexactColumns {
    /// The input columns of the enclosing queries, and then the node's own.
    pub(super) columns: Vec<(Column, Option<Origin>)>,
    pub(super) subqueries: Vec<(Arc<LogicalPlan>, Origin)>,
}

impl InexactColumns {
    /// Returns the origin of each column of `plan`, whose inputs have `input_origins`. `get_schema`
    /// returns their merged schema.
    pub(super) fn find_output_origins<'a>(
        &self,
        plan: &LogicalPlan,
        input_origins: &[Vec<Option<Origin>>],
        get_schema: impl Fn() -> &'a DFSchema,
    ) -> Vec<Option<Origin>> {
        let find_column_origin = |index: usize| match plan {
            LogicalPlan::Projection(it) => self.find_origin(it.expr.get(index)?, get_schema()),
            LogicalPlan::TableScan(_) => Some(Origin::Exact),
            LogicalPlan::RecursiveQuery(_)
            | LogicalPlan::Subquery(_)
            | LogicalPlan::SubqueryAlias(_)
            | LogicalPlan::Union(_) => {
                merge_origins(input_origins.iter().map(|it| it.get(index).cloned().flatten()))
            }
            _ => {
                let column = Column::from(plan.schema().qualified_field(index));
                let exprs = match plan {
                    LogicalPlan::Aggregate(it) => {
                        let keys = grouping_set_to_exprlist(&it.group_expr).ok()?;
                        keys.into_iter().chain(&it.aggr_expr).cloned().collect()
                    }
                    LogicalPlan::Distinct(_) | LogicalPlan::Window(_) => plan.expressions(),
                    _ => Vec::new(),
                };
                let is_source =
                    |it: &Expr| it.try_as_col().is_none() && it.qualified_name().1 == column.name;
                let source = exprs.into_iter().find(is_source);
                self.find_origin(&source.unwrap_or(Expr::Column(column)), get_schema())
            }
        };
        let fields = plan.schema().fields().iter().enumerate();
        fields
            .map(|(index, field)| {
                is_padded_type(field.data_type()).then(|| find_column_origin(index))?
            })
            .collect()
    }

    /// Makes the columns of `schema`, which have `origins`, readable.
    pub(super) fn add_columns(&mut self, schema: &DFSchema, origins: &[Option<Origin>]) {
        let fields = schema.iter().zip(origins);
        self.columns.extend(fields.map(|(field, origin)| (field.into(), origin.clone())));
    }

    /// Returns whether `root` computes or reads an inexact value.
    pub(super) fn has_inexact_value(&self, root: &Expr) -> bool {
        let is_inexact = |it: &Expr| {
            has_underflow_policy(it)
                || self.get_input_origin(it).is_some_and(|it| it != Origin::Exact)
        };
        matches!(root.exists(|expr| Ok(is_inexact(expr))), Ok(true))
    }

    fn get_input_origin(&self, expr: &Expr) -> Option<Origin> {
        match expr {
            Expr::Column(column) | Expr::OuterReferenceColumn(_, column) => {
                let mut candidates =
                    self.columns.iter().rev().filter(|it| it.0.name == column.name);
                let exact_match = candidates.clone().find(|it| it.0 == *column);
                exact_match.or_else(|| candidates.next())?.1.clone()
            }
            Expr::ScalarSubquery(query) => {
                let entry = self.subqueries.iter().find(|it| Arc::ptr_eq(&it.0, &query.subquery));
                entry.map(|it| it.1.clone())
            }
            _ => None,
        }
    }

    /// Returns the origin of the value of `expr`, whose columns are in `schema`.
    pub(super) fn find_origin(&self, expr: &Expr, schema: &DFSchema) -> Option<Origin> {
        let merge_operands = |operands: &[Expr]| {
            merge_origins(operands.iter().map(|it| self.find_origin(it, schema)))
        };
        let find_aggregate_origin = |name: &str, arguments| match name {
            "count" => None,
            _ if name.ends_with("sum") => combine_origins([merge_operands(arguments)]),
            _ => merge_operands(arguments),
        };
        match expr {
            _ if has_declared_scale(expr) => Some(Origin::Exact),
            Expr::Cast(Cast { field, .. }) | Expr::TryCast(TryCast { field, .. })
                if !is_padded_type(field.data_type()) =>
            {
                None
            }
            Expr::Case(case) => {
                let results = case.when_then_expr.iter().map(|it| &it.1).chain(&case.else_expr);
                merge_origins(results.map(|it| self.find_origin(it, schema)))
            }
            Expr::BinaryExpr(it) if it.op == Operator::Multiply => {
                self.find_product_origin([&it.left, &it.right], schema)
            }
            Expr::BinaryExpr(it) => {
                combine_origins([&it.left, &it.right].map(|it| self.find_origin(it, schema)))
            }
            Expr::AggregateFunction(it) => find_aggregate_origin(it.func.name(), &it.params.args),
            Expr::WindowFunction(it) => find_aggregate_origin(it.fun.name(), &it.params.args),
            Expr::ScalarFunction(call)
                if matches!(call.name(), "ceil" | "floor" | "round" | "trunc") =>
            {
                None
            }
            _ if [decimal::FROM_FLOAT, decimal::FROM_TEXT, ROUND_DECIMAL]
                .iter()
                .any(|it| it.is_called_by(expr)) =>
            {
                Some(Origin::Cast)
            }
            Expr::ScalarFunction(call) if decimal::MULTIPLY.kernel.is_called_by(expr) => self
                .find_product_origin([&call.args[1], &call.args[2]], schema)
                .or(Some(Origin::Exact)),
            Expr::ScalarFunction(call) if has_underflow_policy(expr) => {
                let decides_scale = |operand| match self.find_origin(operand, schema) {
                    Some(origin) => origin != Origin::Cast,
                    None => operand
                        .get_type(schema)
                        .is_ok_and(|it| i32::from(get_scale(&it)) > TARGET_SIGNIFICANT_DIGITS),
                };
                Some(match call.args[1..call.args.len() - 1].iter().any(decides_scale) {
                    true => Origin::Arithmetic,
                    false => Origin::Quotient(UNIT_FACTOR),
                })
            }
            _ => {
                let mut origin = self.get_input_origin(expr);
                let _ = expr.apply_children(|child| {
                    origin = merge_origins([origin.take(), self.find_origin(child, schema)]);
                    Ok(TreeNodeRecursion::Continue)
                });
                origin
            }
        }
    }

    fn find_product_origin(&self, factors: [&Expr; 2], schema: &DFSchema) -> Option<Origin> {
        let origins = factors.map(|it| self.find_origin(it, schema));
        match factors.into_iter().find_map(Expr::as_literal) {
            Some(factor @ ScalarValue::Decimal128(Some(_), ..))
                if origins.contains(&Some(Origin::Quotient(UNIT_FACTOR))) =>
            {
                Some(Origin::Quotient(factor.clone()))
            }
            _ => combine_origins(origins),
        }
    }
}

/// Returns whether an inexact value can have `data_type`. A sum has 256 bits.
pub(super) fn is_padded_type(data_type: &DataType) -> bool {
    matches!(
        data_type,
        DataType::Decimal128(_, BIGINT_SCALE..) | DataType::Decimal256(_, BIGINT_SCALE..)
    )
}

/// Returns the origin of a sum or a product whose operands have `origins`.
fn combine_origins<const N: usize>(origins: [Option<Origin>; N]) -> Option<Origin> {
    if origins.contains(&Some(Origin::Exact)) {
        return Some(Origin::Exact);
    }
    merge_origins(origins).map(|it| if it == Origin::Cast { it } else { Origin::Arithmetic })
}

/// Returns the origin of a value that has any one of `origins`.
fn merge_origins(origins: impl IntoIterator<Item = Option<Origin>>) -> Option<Origin> {
    origins.into_iter().flatten().reduce(|left, right| match (left, right) {
        (Origin::Cast, other) | (other, Origin::Cast) => other,
        (left, right) if left == right => left,
        _ => Origin::Arithmetic,
    })
}
