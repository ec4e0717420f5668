//! Keeps `MATERIALIZED` for a `WITH` query that contains an outer reference.
//!
//! DataFusion inlines such a query even if the reference is that of a lateral join to its own left
//! input. Here each reference to the query becomes a definition with one scan, and all of them have one
//! ID. [`crate::optimize`] merges these definitions, or inlines them if the query is correlated.

use std::collections::HashMap;
use std::convert::Infallible;
use std::ops::ControlFlow;
use std::sync::Arc;

use datafusion::common::Result;
use datafusion::logical_expr::planner::{
    PlannedRelation, RelationPlanner, RelationPlannerContext, RelationPlanning,
};
use datafusion::logical_expr::{
    LogicalPlan, MaterializedCte, MaterializedCteId, MaterializedCtePlan, MaterializedCteScan,
};
use datafusion::sql::sqlparser::ast::{CteAsMaterialized, Query, TableFactor, Visitor};
use shoal_traversal::Visit;

#[derive(Debug, Default)]
pub(crate) struct MaterializedCtePlanner {
    ids_by_name: HashMap<String, MaterializedCteId>,
}

impl MaterializedCtePlanner {
    /// Creates the planner for the normalised `tree`, in which each `WITH` query has a unique name.
    pub(crate) fn new(tree: &Query) -> Self {
        let mut planner = Self::default();
        let ControlFlow::Continue(()) = tree.visit(&mut planner);
        planner
    }
}

impl Visitor for MaterializedCtePlanner {
    type Break = Infallible;

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<Infallible> {
        for cte in query.with.iter().flat_map(|with| &with.cte_tables) {
            if cte.materialized == Some(CteAsMaterialized::Materialized) {
                self.ids_by_name.insert(cte.alias.name.value.clone(), MaterializedCteId::next());
            }
        }
        ControlFlow::Continue(())
    }
}

impl RelationPlanner for MaterializedCtePlanner {
    fn plan_relation(
        &self,
        relation: TableFactor,
        context: &mut dyn RelationPlannerContext,
    ) -> Result<RelationPlanning> {
        if let TableFactor::Table { name, alias, args: None, .. } = &relation
            && let Ok(name) = context.object_name_to_table_reference(name.clone())
            && let Some(&id) = self.ids_by_name.get(name.table())
            && let Some(body @ LogicalPlan::SubqueryAlias(_)) = context.get_cte(&name)
        {
            let scan = MaterializedCteScan::new(id, name.table(), Arc::clone(body.schema()));
            let scan = LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan));
            let cte = MaterializedCte::try_new(id, name.table(), body.clone().into(), scan.into())?;
            let plan = LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(cte));
            let planned = PlannedRelation::new(plan, alias.clone());
            return Ok(RelationPlanning::Planned(Box::new(planned)));
        }
        Ok(RelationPlanning::Original(Box::new(relation)))
    }
}
