//! Plans a query once for each outcome of the row counts that it measures while it runs.
//!
//! A splitter that reaches an uncertain choice assumes an outcome, and finishes an ordinary plan.
//! Another splitter then repeats the earlier outcomes and assumes the opposite one. The driver runs
//! the plan whose assumptions hold, so it needs no planner, and no stage has two meanings.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use datafusion::common::Result;
use shoal_core::{InputMode, StageIndex, StageInput};

use super::Splitter;
use super::key_pruning::prune_by_join_keys;
use super::self_joins::rewrite_self_joins;
use super::shared_stages::SharedStages;
use super::window_totals::rewrite_window_totals;
use crate::analysis::count_splits;
use crate::stages::StagedPlan;
use crate::{PlanRef, SplitOptions};

/// Each further plan costs about as much planning as the first.
const MAX_ALTERNATIVE_COUNT: usize = 4;
/// Each plan may list every split again, in the accept record.
const MAX_REPEATED_SPLIT_COUNT: usize = 20_000;

/// The outcomes that one plan assumes.
pub(super) struct Assumptions {
    /// Conditions on the stages of earlier plans. They decide the first choices of this one.
    inherited: Vec<StageInput>,
    replayed_count: usize,
    /// Conditions on this plan's own stages.
    added: Vec<StageInput>,
    max_added_count: usize,
    is_suspended: bool,
}

impl Assumptions {
    /// Returns whether [`Self::exceeds_row_limit`] may be called once more.
    pub(super) fn can_measure(&self) -> bool {
        !self.is_suspended
            && (self.replayed_count < self.inherited.len()
                || self.added.len() < self.max_added_count)
    }

    /// Returns whether a plan may rely on the next result of [`Self::exceeds_row_limit`] for its
    /// answer. Only the first measurement is certain to be of the same rows in all plans.
    pub(super) fn can_prove(&self) -> bool {
        self.can_measure() && self.replayed_count == 0 && self.added.is_empty()
    }

    /// While `is_suspended`, all choices follow their estimates.
    pub(super) fn set_suspended(&mut self, is_suspended: bool) {
        self.is_suspended = is_suspended;
    }

    /// Returns whether this plan is for the case that `stage` has over `row_limit` rows. Once no
    /// further plan is allowed, that is `is_expected`.
    pub(super) fn exceeds_row_limit(
        &mut self,
        stage: StageIndex,
        row_limit: u64,
        is_expected: bool,
    ) -> bool {
        if let Some(condition) =
            self.inherited.get(self.replayed_count).filter(|_| !self.is_suspended)
        {
            self.replayed_count += 1;
            return matches!(condition.mode, InputMode::Condition { is_exceeded: true, .. });
        }
        if self.can_measure() {
            let mode = InputMode::Condition { row_limit, is_exceeded: is_expected };
            self.added.push(StageInput { stage, mode });
        }
        is_expected
    }
}

/// Splits a normalised plan.
pub(crate) fn split_into_stages(plan: &PlanRef, options: &SplitOptions) -> Result<StagedPlan> {
    let rewrites = [rewrite_self_joins, prune_by_join_keys, rewrite_window_totals];
    let plan =
        &rewrites.iter().try_fold(Arc::clone(plan), |plan, rewrite| rewrite(plan, options))?;
    let mut max_added_count =
        MAX_ALTERNATIVE_COUNT.min(MAX_REPEATED_SPLIT_COUNT / count_splits(plan).max(1));
    let (mut shared, mut roots) = (SharedStages::default(), Vec::new());
    let recurring_joins = Default::default();
    let mut pending = VecDeque::from([Vec::new()]);
    while let Some(inherited) = pending.pop_front() {
        let assumptions = Assumptions {
            inherited,
            replayed_count: 0,
            added: Vec::new(),
            max_added_count,
            is_suspended: false,
        };
        let mut splitter = Splitter::new(plan, options, assumptions, &recurring_joins);
        splitter.add_all_stages(plan)?;
        let Assumptions { inherited: mut conditions, mut added, .. } = splitter.assumptions;
        let root = shared.add_plan(splitter.stages, &mut added)?;
        max_added_count -= added.len();
        for condition in added {
            pending.push_back([&conditions[..], &[negate_condition(condition)]].concat());
            conditions.push(condition);
        }
        roots.push((root, conditions));
    }
    let (mut stages, mut results) = (shared.into_stages(), BTreeMap::new());
    for (root, conditions) in roots.into_iter().rev() {
        results.insert(stages.len() as StageIndex, conditions);
        stages.push(root);
    }
    Ok(StagedPlan { stages, results })
}

fn negate_condition(mut condition: StageInput) -> StageInput {
    if let InputMode::Condition { is_exceeded, .. } = &mut condition.mode {
        *is_exceeded = !*is_exceeded;
    }
    condition
}
