//! Limits the [JSON columns](super::json_columns) that the binder knows to those that are in scope.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::{Expr, LogicalPlanBuilder, lit};
use datafusion::sql::sqlparser::ast::TableFactor;

use super::{Binder, markers};

/// Plans a `FROM` item with the binder, and then replaces the columns inside it with its outputs.
#[derive(Debug)]
pub(crate) struct JsonScopePlanner(pub(crate) Arc<Binder>);

impl RelationPlanner for JsonScopePlanner {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if matches!(&relation, TableFactor::Derived { alias: Some(alias), .. }
            if alias.name.value == markers::JSON_RESET)
        {
            self.0.clear_json_scope();
            let plan = LogicalPlanBuilder::empty(false).project([lit(true)])?.build()?;
            return Ok(RelationPlanning::Planned(Box::new(PlannedRelation::new(plan, None))));
        }
        self.0.enter_json_scope();
        let planning = self.0.plan_relation(relation, context);
        // The binder records the columns of a `WITH` query, whose reference DataFusion plans.
        self.0.leave_json_scope(matches!(planning, Ok(RelationPlanning::Original(_))));
        if let Ok(RelationPlanning::Planned(planned)) = &planning {
            self.0.record_json_columns(&planned.plan, planned.alias.as_ref(), context);
        }
        planning
    }
}

impl Binder {
    /// Binds [`markers::JSON_SCOPE`].
    pub(super) fn bind_json_scope(&self, arguments: Vec<Expr>) -> Expr {
        match &arguments[..] {
            [is_start] if *is_start == lit(true) => self.enter_json_scope(),
            [_] => self.leave_json_scope(false),
            _ => {}
        }
        arguments.into_iter().nth(1).unwrap_or_default()
    }
}
