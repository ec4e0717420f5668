//! Every rule of the optimiser, in order. A rule that DataFusion adds runs only once it is listed.

use std::sync::Arc;

use datafusion::optimizer::analyzer::resolve_grouping_function::ResolveGroupingFunction;
use datafusion::optimizer::common_subexpr_eliminate::CommonSubexprEliminate;
use datafusion::optimizer::eliminate_aggregate_distinct::EliminateAggregateDistinct;
use datafusion::optimizer::eliminate_cross_join::EliminateCrossJoin;
use datafusion::optimizer::eliminate_duplicated_expr::EliminateDuplicatedExpr;
use datafusion::optimizer::eliminate_filter::EliminateFilter;
use datafusion::optimizer::eliminate_group_by_constant::EliminateGroupByConstant;
use datafusion::optimizer::eliminate_join::EliminateJoin;
use datafusion::optimizer::filter_null_join_keys::FilterNullJoinKeys;
use datafusion::optimizer::optimize_projections::OptimizeProjections;
use datafusion::optimizer::propagate_empty_relation::PropagateEmptyRelation;
use datafusion::optimizer::replace_distinct_aggregate::ReplaceDistinctWithAggregate;
use datafusion::optimizer::simplify_expressions::SimplifyExpressions;
use datafusion::optimizer::unions_to_filter::UnionsToFilter;
use datafusion::optimizer::{AnalyzerRule, OptimizerRule};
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
use super::cross_joins::PullUpCrossJoins;
use super::deadline::{BoundedRule, CheckDeadline};
use super::extreme_rows::HintExtremeRows;
use super::full_joins::SplitUnmatchedFullJoins;
use super::guards::dependencies::RemoveFalseDependencies;
use super::guards::filter_pushdown::GuardedPushDownFilter;
use super::guards::join_keys::RenameJoinKeys;
use super::guards::limits::{GuardedEliminateLimit, GuardedPushDownLimit};
use super::guards::nested_unions::GuardedOptimizeUnions;
use super::guards::null_equal_joins::GuardedExtractEquijoinPredicate;
use super::guards::outer_joins::GuardedEliminateOuterJoin;
use super::guards::projection_pushdown::GuardedProjectionPushdown;
use super::guards::sanity_check::WrapPlan;
use super::guards::sorts::PlaceSorts;
use super::pattern_tests::BoundPatternTests;
use super::scalar_joins::ConvertScalarJoins;
use super::shared_ctes::FilterSharedCtes;
use super::volatility::ProjectVolatileCalls;

type LogicalRule = Arc<dyn OptimizerRule + Send + Sync>;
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
/// [`RemoveFalseDependencies`] precedes each rule that reads functional dependencies.
pub(crate) fn create_logical_rules() -> Vec<LogicalRule> {
    let rules: Vec<LogicalRule> = vec![
        Arc::new(GuardedOptimizeUnions),
        Arc::new(UnionsToFilter::new()),
        Arc::new(SimplifyExpressions::new()),
        Arc::new(RemoveFalseDependencies),
        Arc::new(ReplaceDistinctWithAggregate::new()),
        Arc::new(RemoveFalseDependencies),
        Arc::new(EliminateJoin::new()),
        Arc::new(GuardedExtractEquijoinPredicate),
        Arc::new(RemoveFalseDependencies),
        Arc::new(EliminateDuplicatedExpr::new()),
        Arc::new(EliminateFilter::new()),
        Arc::new(EliminateCrossJoin::new()),
        Arc::new(GuardedEliminateLimit),
        Arc::new(PropagateEmptyRelation::new()),
        Arc::new(FilterNullJoinKeys::default()),
        Arc::new(GuardedEliminateOuterJoin),
        Arc::new(ConvertScalarJoins),
        Arc::new(GuardedPushDownLimit),
        Arc::new(GuardedPushDownFilter),
        Arc::new(FilterSharedCtes),
        Arc::new(PullUpCrossJoins),
        Arc::new(SplitUnmatchedFullJoins),
        Arc::new(EliminateAggregateDistinct::new()),
        Arc::new(EliminateGroupByConstant::new()),
        Arc::new(CommonSubexprEliminate::new()),
        Arc::new(RemoveFalseDependencies),
        Arc::new(OptimizeProjections::new()),
        Arc::new(ProjectVolatileCalls),
        Arc::new(RenameJoinKeys),
        Arc::new(HintExtremeRows),
    ];
    rules.into_iter().map(|rule| Arc::new(BoundedRule(rule)) as LogicalRule).collect()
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
