//! Applies DataFusion's type coercion within the deadline of planning.
//!
//! Its own rule checks no deadline, and takes cubic time in the depth of an expression. The pass is
//! still needed for unions, window frames, row counts, and the expressions that unnesting creates.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRewriter};
use datafusion::common::{DFSchema, DFSchemaRef, Result};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::expr_rewriter::NamePreserver;
use datafusion::logical_expr::utils::merge_schema;
use datafusion::logical_expr::{
    Expr, ExprSchemable, LogicalPlan, MaterializedCteId, MaterializedCtePlan,
};
use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::analyzer::type_coercion::TypeCoercionRewriter;
use shoal_functions::deadline::check_deadline;

use super::plans::{any_node, grow_stack};

/// It requires a plan without subqueries.
#[derive(Debug)]
pub(crate) struct BoundedTypeCoercion;

impl AnalyzerRule for BoundedTypeCoercion {
    fn name(&self) -> &str {
        "type_coercion"
    }

    fn analyze(&self, plan: LogicalPlan, _: &ConfigOptions) -> Result<LogicalPlan> {
        coerce_plan(plan, &mut HashMap::new())
    }
}

/// `cte_schemas` has the coerced schema of each materialised query that encloses `plan`.
fn coerce_plan(
    plan: LogicalPlan,
    cte_schemas: &mut HashMap<MaterializedCteId, DFSchemaRef>,
) -> Result<LogicalPlan> {
    grow_stack(|| match plan {
        LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(mut cte)) => {
            cte.cte = coerce_plan(Arc::unwrap_or_clone(cte.cte), cte_schemas)?.into();
            let outer_schema = cte_schemas.insert(cte.id, Arc::clone(cte.cte.schema()));
            cte.continuation =
                coerce_plan(Arc::unwrap_or_clone(cte.continuation), cte_schemas)?.into();
            cte_schemas.extend(outer_schema.map(|schema| (cte.id, schema)));
            Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(cte)))
        }
        LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(mut scan)) => {
            if let Some(body) =
                cte_schemas.get(&scan.id).filter(|it| it.inner() != scan.schema.inner())
            {
                let qualifiers = scan.schema.iter().map(|(it, _)| it.cloned()).collect();
                scan.schema =
                    DFSchema::from_field_specific_qualified_schema(qualifiers, body.inner())?
                        .into();
            }
            Ok(LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)))
        }
        _ => coerce_operator(
            plan.map_children(|input| coerce_plan(input, cte_schemas).map(Transformed::yes))?.data,
        ),
    })
}

fn coerce_operator(mut operator: LogicalPlan) -> Result<LogicalPlan> {
    check_deadline()?;
    let schema = match operator.inputs()[..] {
        // The binder gives a scan no filter.
        [] if matches!(operator, LogicalPlan::TableScan(_)) => return operator.recompute_schema(),
        [input] => Arc::clone(input.schema()),
        ref inputs => merge_schema(inputs).into(),
    };
    if let LogicalPlan::Filter(filter) = &mut operator {
        filter.predicate =
            std::mem::take(&mut filter.predicate).cast_to(&DataType::Boolean, &schema)?;
    }
    let (mut rewriter, names) = (TypeCoercionRewriter::new(&schema), NamePreserver::new(&operator));
    let mut coerce_expr = |mut expr: Expr| {
        let name = names.save(&expr);
        if any_node(&expr, |node| matches!(node, Expr::HigherOrderFunction(_))) {
            expr = expr.resolve_lambda_variables(&schema)?.data;
        }
        let coerced =
            expr.transform_up(|node| check_deadline().and_then(|()| rewriter.f_up(node)))?;
        Ok(coerced.update_data(|expr| name.restore(expr)))
    };
    // Each key of a grouping set is a column with a name of its own.
    let operator = operator.map_expressions(|expr| match expr {
        Expr::GroupingSet(_) => expr.map_children(&mut coerce_expr),
        _ => coerce_expr(expr),
    });
    rewriter.coerce_plan(operator.data()?)?.recompute_schema()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use datafusion::logical_expr::{LogicalPlanBuilder, lit};
    use shoal_core::ErrorKind;
    use shoal_functions::deadline::run_with_timeout;

    use crate::context::get_shared_state;
    use crate::convert_error;

    #[tokio::test]
    async fn analysis_fails_after_the_deadline() {
        let plan = LogicalPlanBuilder::empty(true).project([lit(1) + lit(1_i64)]).unwrap();
        let (state, plan) = (get_shared_state(), plan.build().unwrap());
        let analysis = async {
            let analyzed =
                state.analyzer().execute_and_check(plan, state.config_options(), |_, _| {});
            analyzed.map_err(convert_error)
        };
        let error = run_with_timeout(Some(Duration::ZERO), analysis).await.unwrap_err();
        assert_eq!(error.kind, ErrorKind::Cancelled, "{error}");
    }
}
