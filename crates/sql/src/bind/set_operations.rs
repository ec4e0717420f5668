//! `UNION`, `INTERSECT` and `EXCEPT`.

use std::sync::Arc;

use datafusion::common::{JoinConstraint, NullEquality, Result, ScalarValue};
use datafusion::functions_window::expr_fn::row_number;
use datafusion::logical_expr::{Expr, ExprFunctionExt, Join, JoinType, LogicalPlan, Union, lit};
use datafusion::sql::sqlparser::ast::{SetOperator, SetQuantifier};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;

use super::views::origins::{check_column_pairs, check_column_set};
use super::{Binder, BoundQuery, OutputColumn, create_invalid_error};
use crate::optimize::plans::add_window;
use crate::types::keys::{get_equality_key, get_sort_key};
use crate::types::{Bound, create_unsupported_error};

impl Binder<'_> {
    pub(super) fn bind_set_operation(
        &mut self,
        operator: SetOperator,
        quantifier: SetQuantifier,
        mut operands: [BoundQuery; 2],
    ) -> Result<BoundQuery> {
        use SetQuantifier::{All, AllByName, ByName, DistinctByName};
        if matches!(quantifier, AllByName | ByName | DistinctByName) {
            if operator != SetOperator::Union {
                return Err(create_unsupported_error(format!("{operator} {quantifier}")));
            }
            align_by_name(&mut operands)?;
        } else {
            check_column_pairs(&operands[0].columns, &operands[1].columns)?;
        }
        let operands = self.unify_operands(operands, &operator.to_string())?;
        let is_all = matches!(quantifier, All | AllByName);
        if operator != SetOperator::Union || !is_all {
            operands.iter().try_for_each(|it| check_column_set(&it.columns))?;
        }
        match operator {
            SetOperator::Union if is_all => create_union(operands),
            SetOperator::Union => self.remove_duplicates(create_union(operands)?),
            SetOperator::Intersect => self.join_operands(operands, JoinType::LeftSemi, is_all),
            SetOperator::Except => self.join_operands(operands, JoinType::LeftAnti, is_all),
            SetOperator::Minus => Err(create_unsupported_error(operator)),
        }
    }

    /// Converts each pair of columns to their common type.
    fn unify_operands(
        &self,
        [mut left, right]: [BoundQuery; 2],
        operator: &str,
    ) -> Result<[BoundQuery; 2]> {
        check_column_counts(&left, &right, operator)?;
        left.columns.iter_mut().zip(&right.columns).for_each(|it| it.0.merge_rule(it.1));
        let (mut left_values, mut right_values) = (Vec::new(), Vec::new());
        for (left, right) in left.list_values().into_iter().zip(right.list_values()) {
            let sql_type = self.typer.find_column_type(&[&left, &right], operator)?;
            left_values.push(self.typer.coerce_column(left, &sql_type)?);
            right_values.push(self.typer.coerce_column(right, &sql_type)?);
        }
        Ok([self.project_query(left, left_values)?, self.project_query(right, right_values)?])
    }

    /// A semi or anti join ignores how often a row occurs, so for `ALL` each copy of a row is numbered.
    fn join_operands(
        &mut self,
        [left, right]: [BoundQuery; 2],
        join_type: JoinType,
        is_all: bool,
    ) -> Result<BoundQuery> {
        let left = if is_all { left } else { self.remove_duplicates(left)? };
        let (left, left_keys) = self.prepare_join_operand(left, "left", is_all)?;
        let (right, right_keys) = self.prepare_join_operand(right, "right", is_all)?;
        let filter = left_keys.is_empty().then(|| lit(true));
        let join = Join::try_new(
            Arc::new(left.plan),
            Arc::new(right.plan),
            left_keys.into_iter().zip(right_keys).collect(),
            filter,
            join_type,
            JoinConstraint::On,
            NullEquality::NullEqualsNull,
            false,
        )?;
        self.project_columns(LogicalPlan::Join(join), left.columns)
    }

    fn prepare_join_operand(
        &mut self,
        operand: BoundQuery,
        name: &str,
        numbers_copies: bool,
    ) -> Result<(BoundQuery, Vec<Expr>)> {
        let mut operand = operand.add_qualifier(self.namespace.create_qualifier(name))?;
        let values = operand.list_values();
        let get_key = |it: &Bound| Ok(get_equality_key(it)?.unwrap_or_else(|| it.expr.clone()));
        let mut keys: Vec<_> = values.iter().map(get_key).collect::<Result<_>>()?;
        if numbers_copies {
            let call = row_number().partition_by(values.iter().map(get_sort_key).try_collect()?);
            let mut namer = self.namespace.create_namer_above(operand.plan.schema());
            let column = namer.create_column(&format!("{name}_copy"));
            operand.plan = add_window(operand.plan, call.build()?, &column)?;
            keys.push(Expr::Column(column));
        }
        Ok((operand, keys))
    }
}

pub(super) fn check_column_counts(
    left: &BoundQuery,
    right: &BoundQuery,
    operator: &str,
) -> Result<()> {
    let (left, right) = (left.columns.len(), right.columns.len());
    if left != right {
        let message = format!("the operands of {operator} have {left} and {right} columns");
        return Err(wrap_error(ErrorKind::Syntax, message));
    }
    Ok(())
}

/// Gives both `operands` the columns that either has, in one order. A missing one is NULL.
fn align_by_name(operands: &mut [BoundQuery; 2]) -> Result<()> {
    let names = operands.iter().flat_map(|it| &it.columns).map(|it| it.name.clone());
    let names = names.unique().collect_vec();
    for operand in operands {
        let find_column = |name: &String| {
            let column = operand.columns.iter().filter(|it| it.name == *name).at_most_one();
            let column = column.map_err(|_| {
                create_invalid_error(format!(
                    "an operand of UNION BY NAME has two columns {name:?}"
                ))
            })?;
            let create_null = || OutputColumn::new(name, Bound::from_value(ScalarValue::Null));
            Ok(column.cloned().unwrap_or_else(create_null))
        };
        operand.columns = names.iter().map(find_column).collect::<Result<_>>()?;
    }
    Ok(())
}

fn create_union([left, right]: [BoundQuery; 2]) -> Result<BoundQuery> {
    let mut inputs = match left.plan {
        LogicalPlan::Union(union) => union.inputs,
        plan => vec![Arc::new(plan)],
    };
    inputs.push(Arc::new(right.plan));
    let plan = LogicalPlan::Union(Union::try_new_with_loose_types(inputs)?);
    Ok(BoundQuery::from_positions(plan, left.columns))
}
