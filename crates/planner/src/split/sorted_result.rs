//! Sorts a large result in ranges, which the driver concatenates.

use datafusion::common::Result;
use datafusion::physical_plan::execution_plan::replace_children_if_necessary;
use datafusion::physical_plan::sorts::sort::SortExec;

use super::columns::{ComputedColumns, list_output_expressions};
use super::distribution::Distribution;
use super::sampling::{RoutedInput, can_route};
use super::{Splitter, Subplan};
use crate::analysis::has_limit;
use crate::operators::Exchange;
use crate::ordering::sort_plan;
use crate::skew::SkewOperator;
use crate::stages::PlannedTasks;
use crate::{BucketRule, PlanRef, SkewHandling};

impl Splitter<'_> {
    /// A sample of a result repeats its scan, and one task sorts faster than a client reads, so a
    /// result that is small for most tenants or IDs counts as small.
    pub(super) fn is_large_result(&self, plan: &PlanRef) -> bool {
        self.is_worth_sampling(plan)
            && (self.options.skew_handling == SkewHandling::Forced
                || self.estimator.estimate_selective_bytes(plan) >= self.options.min_sampled_bytes)
    }

    /// Adds the last stage for `root`, which produces the whole result in order.
    pub(super) fn add_ordered_result(&mut self, root: PlanRef, is_large: bool) -> Result<()> {
        let mut row_operators = Vec::new();
        let mut plan = &root;
        while list_output_expressions(plan).is_some() && !has_limit(plan) {
            row_operators.push(plan);
            plan = plan.children()[0];
        }
        let sort = plan.downcast_ref::<SortExec>().filter(|sort| sort.fetch().is_none());
        let Some((sort, input)) =
            sort.filter(|_| is_large).and_then(|sort| Some((sort, self.undo_gather(sort)?)))
        else {
            self.add_stage(Subplan::in_single_task(root), Vec::new(), 1);
            return Ok(());
        };
        let mut columns = ComputedColumns::new(&input.plan);
        let layout = self.create_layout(&mut columns, &[], sort.expr());
        let route = SkewOperator::RouteSort(layout.clone());
        let input = RoutedInput { rows: Subplan { plan: columns.into_plan()?, ..input }, layout };
        let routed = self.route_by_sample(input, route, &[])?;
        let mut plan = sort_plan(self.shuffle_by_last_column(routed), sort.expr().clone(), None);
        for operator in row_operators.into_iter().rev() {
            plan = replace_children_if_necessary(operator.clone(), vec![plan])?;
        }
        let ranges = Subplan { plan, distribution: Distribution::Buckets(Vec::new()) };
        self.add_stage(ranges, Vec::new(), self.bucket_count);
        self.get_last_fragment().bucket_rule = BucketRule::Task;
        Ok(())
    }

    /// If `sort` reads the last stage, and that has several tasks, removes and returns that stage.
    fn undo_gather(&mut self, sort: &SortExec) -> Option<Subplan> {
        let stage = Exchange::from_plan(sort.input())?.get_input().stage as usize;
        let is_last = stage + 1 == self.stages.len();
        let stage = self.stages.pop_if(|stage| {
            is_last
                && !matches!(stage.tasks, PlannedTasks::Buckets(1))
                && can_route(&sort.input().schema(), &[], sort.expr())
        })?;
        let distribution = match stage.tasks {
            PlannedTasks::Scan(scans) => Distribution::Scan(scans),
            PlannedTasks::Buckets(_) => Distribution::Buckets(Vec::new()),
        };
        Some(Subplan { plan: stage.fragment.plan, distribution })
    }
}
