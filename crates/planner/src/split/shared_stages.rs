//! Merges equal stages, so that a subplan runs once however often a query or its plans repeat it.

use datafusion::common::Result;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use rustc_hash::FxHashMap;
use shoal_core::{StageIndex, StageInput};
use shoal_scan::TableScanExec;

use crate::PlanRef;
use crate::analysis::{has_volatile_expression, list_operators, list_scans};
use crate::nesting::run_with_stack;
use crate::operators::Exchange;
use crate::shape::hash_shape;
use crate::stages::{PlannedStage, PlannedTasks};

/// Keeps the planning of a union of many similar branches from becoming quadratic.
const MAX_COMPARED_STAGE_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct SharedStages {
    stages: Vec<PlannedStage>,
    /// The stages that may have several readers. Only those of one shape are compared.
    indexes_by_shape: FxHashMap<u64, Vec<StageIndex>>,
}

impl SharedStages {
    /// Adds all `stages` of a plan but the last, which it returns. That stage and `conditions` then
    /// refer to the shared stages.
    pub(super) fn add_plan(
        &mut self,
        mut stages: Vec<PlannedStage>,
        conditions: &mut [StageInput],
    ) -> Result<PlannedStage> {
        let mut root = stages.pop().expect("a plan has a result stage");
        let mut new_indexes = Vec::new();
        for mut stage in stages {
            stage.fragment.plan = renumber_inputs(stage.fragment.plan, &new_indexes)?;
            new_indexes.push(self.add_stage(stage)?);
        }
        root.fragment.plan = renumber_inputs(root.fragment.plan, &new_indexes)?;
        for condition in conditions {
            condition.stage = new_indexes[condition.stage as usize];
        }
        Ok(root)
    }

    pub(super) fn into_stages(self) -> Vec<PlannedStage> {
        self.stages
    }

    fn add_stage(&mut self, stage: PlannedStage) -> Result<StageIndex> {
        let new_index = self.stages.len() as StageIndex;
        if !list_operators(&stage.fragment.plan).any(has_volatile_expression) {
            let indexes =
                self.indexes_by_shape.entry(hash_shape(&stage.fragment.plan)).or_default();
            for &index in &*indexes {
                let other = &self.stages[index as usize];
                if has_equal_tasks(&stage.tasks, &other.tasks)
                    && stage.fragment.encode()? == other.fragment.encode()?
                {
                    return Ok(index);
                }
            }
            if indexes.len() < MAX_COMPARED_STAGE_COUNT {
                indexes.push(new_index);
            }
        }
        self.stages.push(stage);
        Ok(new_index)
    }
}

fn has_equal_tasks(left: &PlannedTasks, right: &PlannedTasks) -> bool {
    match (left, right) {
        (PlannedTasks::Buckets(left), PlannedTasks::Buckets(right)) => left == right,
        (PlannedTasks::Scan(left), PlannedTasks::Scan(right)) => {
            let [left, right] = [left, right]
                .map(|scans| scans.iter().flat_map(list_scans).map(TableScanExec::get_splits));
            left.eq(right)
        }
        _ => false,
    }
}

fn renumber_inputs(plan: PlanRef, new_indexes: &[StageIndex]) -> Result<PlanRef> {
    let renumber_leaf = |leaf: PlanRef| {
        Ok(match Exchange::from_plan(&leaf).map(Exchange::get_input) {
            Some(StageInput { stage, mode }) if new_indexes[stage as usize] != stage => {
                let input = StageInput { stage: new_indexes[stage as usize], mode };
                Transformed::yes(Exchange::replace_input(&leaf, input))
            }
            _ => Transformed::no(leaf),
        })
    };
    run_with_stack(|| plan.transform_up(renumber_leaf)).data()
}
