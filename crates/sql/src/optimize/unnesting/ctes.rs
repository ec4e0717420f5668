//! Moves each materialised `WITH` query that reads no outer column to the root of the plan.
//!
//! It is then evaluated once, as in PostgreSQL, even if unnesting copies the query that defines it or
//! evaluates that query for each outer row.

use std::sync::Arc;

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::logical_expr::{LogicalPlan, MaterializedCte, MaterializedCtePlan};

use super::domain::get_work_table_name;
use super::references::{check_correlated_cte, is_correlated};
use crate::optimize::plans::{any_operator, grow_stack};
use shoal_functions::deadline::check_deadline;

pub(super) fn hoist_ctes(plan: LogicalPlan) -> Result<LogicalPlan> {
    let mut hoister = CteHoister::default();
    let plan = hoister.rewrite_plan(plan)?;
    Ok(hoister.definitions.into_iter().rfold(plan, |plan, definition| {
        let definition = MaterializedCte { continuation: Arc::new(plan), ..definition };
        LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(definition))
    }))
}

#[derive(Default)]
struct CteHoister {
    /// The hoisted queries without their continuations. Each scans only earlier ones.
    definitions: Vec<MaterializedCte>,
}

impl CteHoister {
    fn rewrite_plan(&mut self, plan: LogicalPlan) -> Result<LogicalPlan> {
        check_deadline()?;
        grow_stack(|| {
            if let LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(definition)) = plan {
                return self.rewrite_definition(definition);
            }
            let mut rewrite = |child| self.rewrite_plan(child).map(Transformed::yes);
            plan.map_children(&mut rewrite)?.data.map_subqueries(rewrite).data()
        })
    }

    fn rewrite_definition(&mut self, definition: MaterializedCte) -> Result<LogicalPlan> {
        let MaterializedCte { id, name, cte, continuation } = definition;
        let continuation = Arc::unwrap_or_clone(continuation);
        if self.definitions.iter().any(|it| it.id == id) {
            return self.rewrite_plan(continuation);
        }
        let cte = Arc::new(self.rewrite_plan(Arc::unwrap_or_clone(cte))?);
        if is_correlated(&cte)? {
            check_correlated_cte(&cte)?;
        } else if !self.scans_enclosing_cte(&cte) {
            self.definitions.push(MaterializedCte { id, name, cte, continuation: Arc::default() });
            return self.rewrite_plan(continuation);
        }
        Ok(match self.rewrite_plan(continuation)? {
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(scan)) if scan.id == id => {
                Arc::unwrap_or_clone(cte)
            }
            plan => {
                let definition = MaterializedCte { id, name, cte, continuation: Arc::new(plan) };
                LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(definition))
            }
        })
    }

    /// Returns whether `body` scans a work table or a query that is neither hoisted nor defined in it.
    fn scans_enclosing_cte(&self, body: &LogicalPlan) -> bool {
        let mut ids: Vec<_> = self.definitions.iter().map(|it| it.id).collect();
        let mut recursive_names = Vec::new();
        any_operator(body, |operator| match operator {
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(definition)) => {
                ids.push(definition.id);
                false
            }
            LogicalPlan::RecursiveQuery(query) => {
                recursive_names.push(query.name.clone());
                false
            }
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Scan(it)) => !ids.contains(&it.id),
            _ => get_work_table_name(operator).is_some_and(|name| !recursive_names.contains(&name)),
        })
    }
}
