//! Workarounds for defects in DataFusion's optimiser, and the lists of rules that apply them.

pub(crate) mod array_tests;
pub(crate) mod dependencies;
mod filter_pushdown;
mod inferred_conditions;
mod join_keys;
pub(crate) mod limits;
pub(crate) mod materialized_ctes;
pub(crate) mod nested_coalesce;
mod nested_unions;
mod null_equal_joins;
mod outer_joins;
mod projection_pushdown;
pub(crate) mod sanity_check;
pub(crate) mod sorts;
pub(crate) mod text_searches;

use std::sync::Arc;

use datafusion::optimizer::{Optimizer, OptimizerRule};
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::optimizer::PhysicalOptimizer;

use self::dependencies::RemoveFalseDependencies;
use self::filter_pushdown::GuardedPushDownFilter;
use self::join_keys::RenameJoinKeys;
use self::limits::{GuardedEliminateLimit, GuardedPushDownLimit};
use self::nested_unions::GuardedOptimizeUnions;
use self::null_equal_joins::GuardedExtractEquijoinPredicate;
use self::outer_joins::GuardedEliminateOuterJoin;
use self::projection_pushdown::GuardedProjectionPushdown;
use self::sanity_check::WrapPlan;
use self::sorts::PlaceSorts;
use crate::cross_joins::PullUpCrossJoins;
use crate::full_joins::SplitUnmatchedFullJoins;
use crate::volatility::ProjectVolatileCalls;

pub(crate) type LogicalRule = Arc<dyn OptimizerRule + Send + Sync>;
pub(crate) type PhysicalRule = Arc<dyn PhysicalOptimizerRule + Send + Sync>;

/// Returns DataFusion's logical optimiser rules, with guards around those that need one.
pub(crate) fn create_logical_rules() -> Vec<LogicalRule> {
    let mut rules = Optimizer::new().rules;
    replace_rule(&mut rules, "push_down_filter", |_| {
        vec![
            Arc::new(GuardedPushDownFilter),
            Arc::new(PullUpCrossJoins),
            Arc::new(SplitUnmatchedFullJoins),
        ]
    });
    replace_rule(&mut rules, "eliminate_limit", |_| vec![Arc::new(GuardedEliminateLimit)]);
    replace_rule(&mut rules, "push_down_limit", |_| vec![Arc::new(GuardedPushDownLimit)]);
    replace_rule(&mut rules, "eliminate_outer_join", |_| vec![Arc::new(GuardedEliminateOuterJoin)]);
    replace_rule(&mut rules, "optimize_unions", |_| vec![Arc::new(GuardedOptimizeUnions)]);
    replace_rule(&mut rules, "extract_equijoin_predicate", |_| {
        vec![Arc::new(GuardedExtractEquijoinPredicate)]
    });
    // No subquery reaches the optimiser: see `crate::unnesting`.
    for name in [
        "decorrelate_lateral_join",
        "decorrelate_predicate_subquery",
        "rewrite_set_comparison",
        "scalar_subquery_to_join",
    ] {
        replace_rule(&mut rules, name, |_| Vec::new());
    }
    // These lose columns below joins and sorts. Scans read whole structs anyway.
    for name in ["extract_leaf_expressions", "push_down_leaf_projections"] {
        replace_rule(&mut rules, name, |_| Vec::new());
    }
    // The planner chooses how to compute `DISTINCT` aggregates, by the estimated number of values.
    replace_rule(&mut rules, "single_distinct_aggregation_to_group_by", |_| Vec::new());
    for name in dependencies::RULE_NAMES {
        replace_rule(&mut rules, name, |rule| vec![Arc::new(RemoveFalseDependencies), rule]);
    }
    rules.push(Arc::new(ProjectVolatileCalls));
    rules.push(Arc::new(RenameJoinKeys));
    rules
}

/// As [`create_logical_rules`], for the physical rules.
pub(crate) fn create_physical_rules() -> Vec<PhysicalRule> {
    let mut rules = PhysicalOptimizer::new().rules;
    // This rule answers an aggregate that has a `FILTER` from the statistics of one further down.
    replace_rule(&mut rules, "aggregate_statistics", |_| Vec::new());
    // These act on the orderings that operators claim.
    for name in ["OutputRequirements", "OptimizeAggregateOrder", "LimitAggregation", "PushdownSort"]
    {
        replace_rule(&mut rules, name, |_| Vec::new());
    }
    // Conditions are already in place and no scan takes one here, but this inlines every projection.
    for name in ["FilterPushdown", "FilterPushdown(Post)"] {
        replace_rule(&mut rules, name, |_| Vec::new());
    }
    replace_rule(&mut rules, "EnsureRequirements", |_| vec![Arc::new(PlaceSorts)]);
    replace_rule(&mut rules, "ProjectionPushdown", |_| vec![Arc::new(GuardedProjectionPushdown)]);
    rules.push(Arc::new(WrapPlan));
    rules
}

/// A logical or physical optimiser rule.
pub(crate) trait NamedRule {
    fn get_name(&self) -> &str;
}

impl NamedRule for LogicalRule {
    fn get_name(&self) -> &str {
        self.name()
    }
}

impl NamedRule for PhysicalRule {
    fn get_name(&self) -> &str {
        self.name()
    }
}

/// Replaces each of `rules` that is called `name` with the rules that `replace` returns for it.
///
/// # Panics
///
/// If there is no such rule, so that a rule that DataFusion renames cannot lose its guard.
pub(crate) fn replace_rule<Rule: NamedRule>(
    rules: &mut Vec<Rule>,
    name: &str,
    replace: impl Fn(Rule) -> Vec<Rule>,
) {
    let has_name = |rule: &Rule| rule.get_name() == name;
    assert!(rules.iter().any(has_name), "DataFusion has no optimiser rule called {name:?}");
    let expand = |rule| if has_name(&rule) { replace(rule) } else { vec![rule] };
    *rules = rules.drain(..).flat_map(expand).collect();
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "no optimiser rule called \"renamed\"")]
    fn guard_of_a_renamed_rule_fails() {
        replace_rule(&mut Optimizer::new().rules, "renamed", |_| Vec::new());
    }
}
