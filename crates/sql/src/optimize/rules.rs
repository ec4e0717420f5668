//! Every rule of the optimiser, in order. A rule that DataFusion adds runs only once it is listed.

use std::sync::Arc;

use datafusion::optimizer::AnalyzerRule;
use datafusion::optimizer::ApplyOrder::{BottomUp, TopDown};
use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;
use datafusion::optimizer::common_subexpr_eliminate::CommonSubexprEliminate;
use datafusion::optimizer::eliminate_aggregate_distinct::EliminateAggregateDistinct;
use datafusion::optimizer::eliminate_cross_join::EliminateCrossJoin;
use datafusion::optimizer::eliminate_duplicated_expr::EliminateDuplicatedExpr;
use datafusion::optimizer::eliminate_filter::EliminateFilter;
use datafusion::optimizer::eliminate_group_by_constant::EliminateGroupByConstant;
use datafusion::optimizer::eliminate_join::EliminateJoin;
use datafusion::optimizer::eliminate_limit::EliminateLimit;
use datafusion::optimizer::eliminate_outer_join::EliminateOuterJoin;
use datafusion::optimizer::extract_equijoin_predicate::ExtractEquijoinPredicate;
use datafusion::optimizer::filter_null_join_keys::FilterNullJoinKeys;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::optimize_unions::OptimizeUnions;
use datafusion::optimizer::propagate_empty_relation::PropagateEmptyRelation;
use datafusion::optimizer::push_down_filter::PushDownFilter;
use datafusion::optimizer::push_down_limit::PushDownLimit;
use datafusion::optimizer::replace_distinct_aggregate::ReplaceDistinctWithAggregate;
use datafusion::optimizer::simplify_expressions::SimplifyExpressions;
use datafusion::optimizer::unions_to_filter::UnionsToFilter;
use datafusion::physical_optimizer::PhysicalOptimizerRule;
use datafusion::physical_optimizer::combine_partial_final_agg::CombinePartialFinalAggregate;
use datafusion::physical_optimizer::eliminate_constant_join::EliminateConstantJoin;
use datafusion::physical_optimizer::ensure_coop::EnsureCooperative;
use datafusion::physical_optimizer::hash_join_buffering::HashJoinBuffering;
use datafusion::physical_optimizer::join_selection::JoinSelection;
use datafusion::physical_optimizer::limit_pushdown::LimitPushdown;
use datafusion::physical_optimizer::limit_pushdown_past_window::LimitPushPastWindows;

use datafusion::physical_optimizer::topk_repartition::TopKRepartition;
use datafusion::physical_optimizer::window_topn::WindowTopN;
use itertools::Itertools;

use super::coercion::BoundedTypeCoercion;
use super::constant_rows::inline_constant_rows;
use super::cross_joins::pull_up_cross_joins;
use super::deadline::{CheckDeadline, bound_rule};
use super::extreme_rows::hint_extreme_rows;
use super::full_joins::split_unmatched_full_join;
use super::function_rule::{FunctionRule, LogicalRule, create_rule, guard_rule};
use super::guards::dependencies::remove_false_dependencies;
use super::guards::equal_timestamps::{merge_keys, merge_subexpressions};
use super::guards::filter_pushdown::push_down_filter;
use super::guards::join_keys::rename_join_keys;
use super::guards::limits::{eliminate_limit, push_down_limit};
use super::guards::nested_unions::optimize_unions;
use super::guards::null_equal_joins::extract_equijoin_predicate;
use super::guards::outer_joins::eliminate_outer_join;
use super::guards::projection_pushdown::GuardedProjectionPushdown;
use super::guards::sanity_check::WrapPlan;
use super::guards::simplified_types::simplify_expressions;
use super::guards::sorts::PlaceSorts;
use super::pattern_tests::BoundPatternTests;
use super::percentiles::push_down_percentiles;
use super::scalar_joins::convert_scalar_joins;
use super::shared_ctes::filter_shared_cte;
use super::type_check::add_type_check;
use super::volatility::project_merged_calls;

type PhysicalRule = Arc<dyn PhysicalOptimizerRule + Send + Sync>;

/// Returns the rules that precede the optimiser.
pub(crate) fn create_analyzer_rules() -> Vec<Arc<dyn AnalyzerRule + Send + Sync>> {
    vec![
        Arc::new(ResolveGroupingFunction::new()),
        Arc::new(BoundedTypeCoercion),
        Arc::new(BoundPatternTests),
    ]
}

/// These rules of DataFusion are omitted:
///
/// - Those for subqueries: [`super::unnesting`] has removed all.
/// - `ExtractLeafExpressions` and `PushDownLeafProjections` lose columns below joins and sorts.
/// - `SingleDistinctToGroupBy`: the distributed planner decides that by the estimated value count.
///
/// [`remove_false_dependencies`] precedes each rule that reads functional dependencies.
pub(crate) fn create_logical_rules() -> Vec<LogicalRule> {
    let dependency_rule = create_rule("remove_false_dependencies", None, remove_false_dependencies);
    let rules: Vec<LogicalRule> = vec![
        guard_rule(OptimizeUnions::new(), optimize_unions),
        Arc::new(UnionsToFilter::new()),
        guard_rule(SimplifyExpressions::new(), simplify_expressions),
        Arc::clone(&dependency_rule),
        Arc::new(ReplaceDistinctWithAggregate::new()),
        Arc::clone(&dependency_rule),
        Arc::new(EliminateJoin::new()),
        guard_rule(ExtractEquijoinPredicate::new(), extract_equijoin_predicate),
        Arc::clone(&dependency_rule),
        guard_rule(EliminateDuplicatedExpr::new(), merge_keys),
        Arc::new(EliminateFilter::new()),
        Arc::new(EliminateCrossJoin::new()),
        guard_rule(EliminateLimit::new(), eliminate_limit),
        Arc::new(PropagateEmptyRelation::new()),
        Arc::new(FilterNullJoinKeys::default()),
        guard_rule(EliminateOuterJoin::new(), eliminate_outer_join),
        create_rule("convert_scalar_joins", Some(TopDown), convert_scalar_joins),
        guard_rule(PushDownLimit::new(), push_down_limit),
        guard_rule(PushDownFilter::new(), push_down_filter),
        create_rule("inline_constant_rows", Some(BottomUp), inline_constant_rows),
        create_rule("filter_shared_ctes", Some(TopDown), filter_shared_cte),
        create_rule("pull_up_cross_joins", Some(BottomUp), pull_up_cross_joins),
        create_rule("split_unmatched_full_joins", Some(BottomUp), split_unmatched_full_join),
        Arc::new(EliminateAggregateDistinct::new()),
        Arc::new(EliminateGroupByConstant::new()),
        FunctionRule::create("push_down_percentiles", Some(BottomUp), push_down_percentiles),
        guard_rule(CommonSubexprEliminate::new(), merge_subexpressions),
        Arc::clone(&dependency_rule),
        Arc::new(OptimizeProjections::new()),
        FunctionRule::create("project_volatile_calls", None, project_merged_calls),
        create_rule("rename_join_keys", Some(TopDown), rename_join_keys),
        create_rule("hint_extreme_rows", Some(BottomUp), hint_extreme_rows),
    ];
    rules.into_iter().map(add_type_check).map(bound_rule).collect()
}

/// These rules of DataFusion are omitted:
///
/// - `AggregateStatistics` answers an aggregate that has a `FILTER` from the statistics of another.
/// - `OutputRequirements`, `OptimizeAggregateOrder`, `LimitedDistinctAggregation` and `PushdownSort`
///   act on the orderings that operators claim.
/// - `TopKAggregation` finds its aggregate by name, also below a window function that reads all groups.
/// - `FilterPushdown` inlines every projection, and no scan takes a condition at this stage.
pub(crate) fn create_physical_rules() -> Vec<PhysicalRule> {
    let rules: Vec<PhysicalRule> = vec![
        Arc::new(EliminateConstantJoin::new()),
        Arc::new(JoinSelection::new()),
        Arc::new(WindowTopN::new()),
        Arc::new(PlaceSorts),
        Arc::new(CombinePartialFinalAggregate::new()),
        Arc::new(GuardedProjectionPushdown),
        Arc::new(LimitPushPastWindows::new()),
        Arc::new(HashJoinBuffering::new()),
        Arc::new(LimitPushdown::new()),
        Arc::new(TopKRepartition::new()),
        Arc::new(GuardedProjectionPushdown),
        Arc::new(EnsureCooperative::new()),
        Arc::new(WrapPlan),
    ];
    Itertools::intersperse(rules.into_iter(), Arc::new(CheckDeadline)).collect()
}
