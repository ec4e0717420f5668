//! Ends a stage and returns the leaf that reads it.

use datafusion::physical_expr::PhysicalExprRef;
use shoal_core::{InputMode, StageIndex, StageInput};

use super::columns::list_columns;
use super::distribution::{Distribution, get_key_columns};
use super::{Splitter, Subplan};
use crate::operators::Exchange;
use crate::ordering::{list_sort_keys, sort_plan};
use crate::stages::{PlannedStage, PlannedTasks};
use crate::{Fragment, PlanRef};

impl Splitter<'_> {
    /// Returns a plan that produces all rows of `input` in one task.
    pub(super) fn gather_rows(&mut self, input: Subplan) -> PlanRef {
        if input.is_single() {
            return input.plan;
        }
        self.add_exchange(input, Vec::new(), 1, InputMode::Partitioned)
    }

    /// Like [`Self::gather_rows`], for a consumer that needs any `row_limit` rows.
    pub(super) fn gather_limited(&mut self, input: Subplan, row_limit: usize) -> PlanRef {
        let exchange = self.add_exchange(input, Vec::new(), 1, InputMode::Partitioned);
        self.get_last_fragment().row_limit = Some(row_limit as u64);
        exchange
    }

    pub(super) fn get_last_fragment(&mut self) -> &mut Fragment {
        &mut self.stages.last_mut().expect("the caller has added a stage").fragment
    }

    /// Like [`Self::gather_rows`], in the order of `original`, from which `input` was split.
    pub(super) fn gather_in_order(&mut self, input: Subplan, original: &PlanRef) -> PlanRef {
        if input.is_single() {
            return input.plan;
        }
        restore_order(self.gather_rows(input), original)
    }

    /// Returns a plan that produces all rows of `input` in every batch of tasks.
    pub(super) fn broadcast_rows(&mut self, input: Subplan) -> PlanRef {
        self.add_exchange(input, Vec::new(), 1, InputMode::Broadcast)
    }

    /// Partitions `input` by the hash of `keys`.
    pub(super) fn shuffle_rows(&mut self, input: Subplan, keys: Vec<PhysicalExprRef>) -> Subplan {
        let distribution = Distribution::Buckets(get_key_columns(&keys).into_iter().collect());
        let plan = self.add_exchange(input, keys, self.bucket_count, InputMode::Partitioned);
        Subplan { plan, distribution }
    }

    /// Partitions `input` by whole rows. Unlike round robin, this gives a rerun the same buckets.
    pub(super) fn spread_rows(&mut self, input: Subplan) -> PlanRef {
        let keys = list_columns(&input.plan.schema());
        self.shuffle_rows(input, keys).plan
    }

    pub(super) fn add_exchange(
        &mut self,
        input: Subplan,
        keys: Vec<PhysicalExprRef>,
        bucket_count: u32,
        mode: InputMode,
    ) -> PlanRef {
        let schema = input.plan.schema();
        let stage = self.add_stage(input, keys, bucket_count);
        Exchange::create_leaf(StageInput { stage, mode }, schema, None)
    }

    pub(super) fn add_stage(
        &mut self,
        Subplan { plan, distribution }: Subplan,
        keys: Vec<PhysicalExprRef>,
        bucket_count: u32,
    ) -> StageIndex {
        let tasks = match distribution {
            Distribution::Single => PlannedTasks::Buckets(1),
            Distribution::Scan(scans) => PlannedTasks::Scan(scans),
            Distribution::Buckets(_) | Distribution::Routed { .. } => {
                PlannedTasks::Buckets(self.bucket_count)
            }
        };
        let fragment = Fragment { keys, bucket_count, ..Fragment::new(plan) };
        self.push_stage(PlannedStage { fragment, tasks })
    }

    pub(super) fn push_stage(&mut self, stage: PlannedStage) -> StageIndex {
        self.stages.push(stage);
        (self.stages.len() - 1) as StageIndex
    }
}

/// Sorts `plan` as `original` is sorted.
pub(super) fn restore_order(plan: PlanRef, original: &PlanRef) -> PlanRef {
    sort_plan(plan, list_sort_keys(original), None)
}
