//! Prunes the files of a scan by the rows of a small input of a join, before any task exists.
//!
//! Such an input is a scalar subquery, a row of parameters or a filtered calendar. It is evaluated on the
//! query's snapshots while the query is planned, so its effect is part of the graph that a takeover
//! decodes. The joins are unchanged: only files whose rows would all match nothing are dropped.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::concat_batches;
use arrow::datatypes::DataType;
use datafusion::catalog::TableProvider;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{Column, DFSchema, NullEquality, Result, ScalarValue};
use datafusion::datasource::{DefaultTableSource, provider_as_source};
use datafusion::execution::{SessionState, TaskContext};
use datafusion::logical_expr::expr_rewriter::unnormalize_col;
use datafusion::logical_expr::utils::{disjunction, merge_schema, split_conjunction};
use datafusion::logical_expr::{
    Aggregate, Expr, FetchType, Join, JoinType, LogicalPlan, SkipType, TableScan, lit,
};
use datafusion::physical_plan::execute_stream;
use datafusion::prelude::SessionConfig;
use futures::TryStreamExt;
use itertools::Itertools;
use shoal_core::TestSwitch;
use shoal_functions::extreme_rows::ExtremeRows;
use shoal_functions::fallibility::can_expr_fail;
use shoal_functions::lists::SINGLE_ELEMENT;
use shoal_functions::simplify::coerce_and_simplify;
use shoal_scan::{ScanContext, TableScanExec};

use crate::Table;

/// The tasks of fewer files cost less than a delay in planning.
const MIN_FILE_COUNT: u64 = 32;
/// The largest table of a small input, and the most rows of that input.
const MAX_ROW_COUNT: usize = 128 << 10;
/// The most rows that remain of a larger table, of which only `min` or `max` is taken.
const MAX_EXTREME_ROW_COUNT: u64 = 4 << 20;
/// More keys prune only by their range.
const MAX_KEY_COUNT: usize = 1024;
/// A condition other than an equality is tested with each row, if there are at most this many.
const MAX_SUBSTITUTED_ROW_COUNT: usize = 16;
/// A larger condition prunes nothing. Over a chain of select lists that each read a column twice, a
/// condition doubles at every step. Literals do not count, because a key list has many.
const MAX_CONDITION_NODE_COUNT: usize = 1024;

/// The index of the input at each operator on the way from the root.
type Path = Vec<usize>;

/// A join that drops the rows of `large` that match none of `small`.
struct PruningJoin<'a> {
    small: &'a LogicalPlan,
    large: &'a LogicalPlan,
    large_path: Path,
    /// Pairs of expressions over `small` and over `large`.
    keys: Vec<(&'a Expr, &'a Expr)>,
    /// Over both inputs.
    conditions: Vec<&'a Expr>,
}

/// Returns `plan` with tables that skip the files that its small inputs exclude. An input that fails
/// prunes nothing, because its join reports the error.
pub async fn prune_by_small_inputs(
    plan: LogicalPlan,
    state: &SessionState,
    context: &Arc<ScanContext>,
) -> Result<LogicalPlan> {
    let (mut joins, mut filters) = (Vec::new(), Vec::new());
    if !TestSwitch::NoPruning.is_enabled() {
        find_joins(&plan, &mut Path::new(), &mut joins);
    }
    for join in joins {
        let conditions = match evaluate_input(join.small, state, context).await {
            Ok(Some(rows)) => join.derive_conditions(&rows, state),
            outcome => outcome.map(|_| Vec::new()),
        };
        let conditions =
            conditions.inspect_err(|error| tracing::debug!(%error, "a join prunes no file"));
        let mut found = Vec::new();
        for condition in conditions.unwrap_or_default() {
            trace_expression(join.large, condition, join.large_path.clone(), &mut found);
        }
        let join_depth = join.large_path.len() - 1;
        found.retain(|(path, _)| !may_reveal_hidden_rows(&plan, path, join_depth));
        filters.extend(found);
    }
    filters.into_iter().try_fold(plan, |plan, (path, filter)| add_file_filter(plan, &path, &filter))
}

/// Returns whether the scan at `path` has hidden rows, and an operator on its way to the join at `join_depth`
/// can fail. The bounds of hidden rows would then decide whether a visible row raises its error.
fn may_reveal_hidden_rows(root: &LogicalPlan, path: &[usize], join_depth: usize) -> bool {
    let mut operators = vec![root];
    for (depth, &index) in path.iter().enumerate() {
        operators.push(operators[depth].inputs()[index]);
    }
    let can_fail = |operator: &&LogicalPlan| {
        let schema = merge_schema(&operator.inputs());
        operator.expressions().iter().any(|it| can_expr_fail(it, &schema))
    };
    matches!(operators.pop(), Some(LogicalPlan::TableScan(scan))
        if get_table(scan).is_some_and(Table::has_hidden_rows))
        && operators[join_depth..].iter().any(can_fail)
}

fn find_joins<'a>(plan: &'a LogicalPlan, path: &mut Path, joins: &mut Vec<PruningJoin<'a>>) {
    if let LogicalPlan::Join(join) = plan {
        joins.extend((0..2).filter_map(|large_index| PruningJoin::parse(join, large_index, path)));
    }
    for (index, input) in plan.inputs().into_iter().enumerate() {
        path.push(index);
        find_joins(input, path, joins);
        path.pop();
    }
}

impl<'a> PruningJoin<'a> {
    fn parse(join: &'a Join, large_index: usize, path: &Path) -> Option<Self> {
        use JoinType::{Inner, LeftSemi, Right, RightAnti, RightMark, RightSemi};
        let (join_type, large, small) = match large_index {
            0 => (join.join_type, &*join.left, &*join.right),
            _ => (join.join_type.swap(), &*join.right, &*join.left),
        };
        let drops_rows =
            matches!(join_type, Inner | LeftSemi | Right | RightSemi | RightAnti | RightMark);
        if !drops_rows
            || join.null_aware
            || !is_small(small, Limits::Refused)
            || !is_selective(small)
        {
            return None;
        }
        let can_prune = |expression: &Expr| {
            let mut found = Vec::new();
            trace_expression(large, expression.clone(), Path::new(), &mut found);
            !found.is_empty()
        };
        let keys = join.on.iter().filter(|_| join.null_equality == NullEquality::NullEqualsNothing);
        let keys =
            keys.map(|(left, right)| if large_index == 0 { (right, left) } else { (left, right) });
        let keys =
            keys.filter(|(small, large)| !small.is_volatile() && can_prune(large)).collect_vec();
        let conditions = join.filter.iter().flat_map(split_conjunction).filter(|&condition| {
            substitute_columns(condition, small.schema(), |_| Ok(lit(ScalarValue::Null)))
                .is_ok_and(|it| can_prune(&it))
        });
        let (conditions, large_path) =
            (conditions.collect_vec(), [path, &[large_index][..]].concat());
        (!keys.is_empty() || !conditions.is_empty()).then_some(Self {
            small,
            large,
            large_path,
            keys,
            conditions,
        })
    }

    /// Returns conditions over `large` that its rows with a match among `rows` pass.
    fn derive_conditions(&self, rows: &RecordBatch, state: &SessionState) -> Result<Vec<Expr>> {
        let mut derived = Vec::new();
        for &(small_key, large_key) in &self.keys {
            let key = state.create_physical_expr(small_key.clone(), self.small.schema())?;
            let values = key.evaluate(rows)?.into_array(rows.num_rows())?;
            // The order of other types may differ from that of their comparisons.
            let data_type = values.data_type();
            if !data_type.is_integer() && !is_time(data_type) && !data_type.is_string() {
                continue;
            }
            let values = (0..values.len()).map(|row| ScalarValue::try_from_array(&values, row));
            let values = values.filter_ok(|it| !it.is_null()).collect::<Result<Vec<_>>>()?;
            let values = values.into_iter().unique().collect_vec();
            let bounds = values
                .iter()
                .minmax_by(|left, right| left.partial_cmp(right).unwrap_or(Ordering::Equal))
                .into_option();
            derived.push(match bounds {
                Some((min, max)) => large_key
                    .clone()
                    .gt_eq(lit(min.clone()))
                    .and(large_key.clone().lt_eq(lit(max.clone()))),
                // Unlike `false`, it has the column by which its table is found.
                None => large_key.clone().is_null().and(large_key.clone().is_not_null()),
            });
            if (2..=MAX_KEY_COUNT).contains(&values.len()) {
                derived
                    .push(large_key.clone().in_list(values.into_iter().map(lit).collect(), false));
            }
        }
        for condition in
            self.conditions.iter().filter(|_| rows.num_rows() <= MAX_SUBSTITUTED_ROW_COUNT)
        {
            let substitute_row = |row| {
                let get_value =
                    |index| ScalarValue::try_from_array(rows.column(index), row).map(lit);
                substitute_columns(condition, self.small.schema(), get_value)
            };
            derived.extend(disjunction(
                (0..rows.num_rows()).map(substitute_row).collect::<Result<Vec<_>>>()?,
            ));
        }
        Ok(derived)
    }
}

/// What a plan's consumer does if a limit cuts its rows, of which any may then remain.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Limits {
    Refused,
    /// The plan collects its rows for a scalar subquery.
    Collected,
    /// The plan has the rows of a scalar subquery, which fails if there are two.
    FailOnTwoRows,
}

/// Returns whether `plan` reads at most one small table, and has the same rows in every run.
fn is_small(plan: &LogicalPlan, limits: Limits) -> bool {
    let is_ordinary_aggregate = |aggregate: &Aggregate| {
        aggregate.aggr_expr.iter().all(|it| match it.clone().unalias() {
            Expr::AggregateFunction(call) => ["min", "max", "count"].contains(&call.func.name()),
            _ => false,
        })
    };
    let is_supported = match plan {
        LogicalPlan::EmptyRelation(_) | LogicalPlan::Values(_) => true,
        LogicalPlan::TableScan(scan) => get_table(scan).is_some_and(|table| {
            let row_count = table.statistics().and_then(|it| it.num_rows.get_value().copied());
            (scan.fetch.is_none() || limits == Limits::FailOnTwoRows && scan.fetch == Some(2))
                && (row_count.is_some_and(|it| it <= MAX_ROW_COUNT)
                    || scan.filters.iter().any(|it| ExtremeRows::parse_filter(it).is_some()))
        }),
        LogicalPlan::SubqueryAlias(alias) => is_small(&alias.input, limits),
        LogicalPlan::Projection(projection) => {
            let is_scalar = |it: &Expr| SINGLE_ELEMENT.is_called_by(&it.clone().unalias());
            let is_scalar = matches!(&projection.expr[..], [only] if is_scalar(only));
            let limits = if limits == Limits::Collected { Limits::Refused } else { limits };
            is_small(&projection.input, if is_scalar { Limits::Collected } else { limits })
        }
        LogicalPlan::Filter(filter) => is_small(&filter.input, Limits::Refused),
        LogicalPlan::Aggregate(aggregate) if is_ordinary_aggregate(aggregate) => {
            is_small(&aggregate.input, Limits::Refused)
        }
        LogicalPlan::Aggregate(aggregate) => {
            limits == Limits::Collected
                && aggregate.group_expr.is_empty()
                && is_small(&aggregate.input, Limits::FailOnTwoRows)
        }
        LogicalPlan::Limit(limit) => {
            limits == Limits::FailOnTwoRows
                && matches!(limit.get_skip_type(), Ok(SkipType::Literal(0)))
                && matches!(limit.get_fetch_type(), Ok(FetchType::Literal(Some(2))))
                && is_small(&limit.input, limits)
        }
        _ => false,
    };
    is_supported && !plan.expressions().iter().any(Expr::is_volatile)
}

/// A whole dimension table matches nearly all rows.
fn is_selective(plan: &LogicalPlan) -> bool {
    match plan {
        LogicalPlan::Projection(_) | LogicalPlan::SubqueryAlias(_) => {
            is_selective(plan.inputs()[0])
        }
        LogicalPlan::TableScan(_) => false,
        _ => true,
    }
}

/// Returns `None` if `plan` reads or has too many rows.
async fn evaluate_input(
    plan: &LogicalPlan,
    state: &SessionState,
    context: &Arc<ScanContext>,
) -> Result<Option<RecordBatch>> {
    let plan =
        shoal_sql::unwrap_plan(&state.query_planner().create_physical_plan(plan, state).await?);
    let is_large = plan.exists(|operator| {
        let splits = operator.downcast_ref::<TableScanExec>().map_or(&[][..], |it| it.get_splits());
        Ok(splits.iter().map(|it| it.row_count).sum::<u64>() > MAX_EXTREME_ROW_COUNT)
    })?;
    if is_large {
        return Ok(None);
    }
    let config = SessionConfig::new().with_extension(context.clone());
    let mut stream =
        execute_stream(plan.clone(), TaskContext::default().with_session_config(config).into())?;
    let (mut batches, mut row_count) = (Vec::new(), 0);
    while let Some(batch) = stream.try_next().await? {
        row_count += batch.num_rows();
        if row_count > MAX_ROW_COUNT {
            return Ok(None);
        }
        batches.push(batch);
    }
    Ok(Some(concat_batches(&plan.schema(), &batches)?))
}

/// Adds `expression` in the terms of each scan below `plan` that it could prune, if dropping a row of
/// that scan drops only the rows of `plan` in which the expression has that row's value.
fn trace_expression(
    plan: &LogicalPlan,
    expression: Expr,
    path: Path,
    found: &mut Vec<(Path, Expr)>,
) {
    use JoinType::{Inner, Left, LeftAnti, LeftMark, LeftSemi};
    let mut descend = |index: usize, expression: Result<Expr>| {
        if let Ok(expression) = expression {
            trace_expression(
                plan.inputs()[index],
                expression,
                [&path, &[index][..]].concat(),
                found,
            );
        }
    };
    let replace_columns =
        |get: &dyn Fn(usize) -> Result<Expr>| substitute_columns(&expression, plan.schema(), get);
    let rename_columns = |input: &LogicalPlan| {
        replace_columns(&|index| Ok(Column::from(input.schema().qualified_field(index)).into()))
    };
    let has_columns = |input: &LogicalPlan| {
        expression.column_refs().iter().all(|it| input.schema().has_column(it))
    };
    match plan {
        _ if is_large(&expression) || expression.is_volatile() || !has_columns(plan) => {}
        LogicalPlan::Projection(it) => {
            descend(0, replace_columns(&|index| Ok(it.expr[index].clone().unalias())))
        }
        LogicalPlan::Filter(_) => descend(0, Ok(expression.clone())),
        LogicalPlan::SubqueryAlias(_) | LogicalPlan::Union(_) => {
            plan.inputs()
                .into_iter()
                .enumerate()
                .for_each(|(index, it)| descend(index, rename_columns(it)));
        }
        LogicalPlan::Join(join) => {
            for (index, join_type) in
                [join.join_type, join.join_type.swap()].into_iter().enumerate()
            {
                if matches!(join_type, Inner | Left | LeftSemi | LeftAnti | LeftMark)
                    && has_columns(plan.inputs()[index])
                {
                    descend(index, Ok(expression.clone()));
                }
            }
        }
        LogicalPlan::TableScan(scan) => {
            let can_prune = |table: &Table| {
                table.count_files().is_some_and(|it| it >= MIN_FILE_COUNT)
                    && expression.column_refs().iter().any(|it| table.may_be_ordered_by(&it.name))
            };
            if scan.fetch.is_none() && get_table(scan).is_some_and(can_prune) {
                let simplified = coerce_and_simplify(expression.clone(), plan.schema());
                found.push((path, unnormalize_col(simplified.unwrap_or(expression))));
            }
        }
        _ => {}
    }
}

fn is_large(condition: &Expr) -> bool {
    let mut node_count = 0;
    let exceeds_limit = condition.exists(|node| {
        node_count += usize::from(!matches!(node, Expr::Literal(..)));
        Ok(node_count > MAX_CONDITION_NODE_COUNT)
    });
    exceeds_limit.unwrap_or(true)
}

/// Replaces each column of `schema` in `expression` by the result of `get_value` for its index.
fn substitute_columns(
    expression: &Expr,
    schema: &DFSchema,
    get_value: impl Fn(usize) -> Result<Expr>,
) -> Result<Expr> {
    let substitute =
        |node: Expr| match node.try_as_col().and_then(|it| schema.maybe_index_of_column(it)) {
            Some(index) => get_value(index).map(Transformed::yes),
            None => Ok(Transformed::no(node)),
        };
    expression.clone().transform_up(substitute).data()
}

fn add_file_filter(plan: LogicalPlan, path: &[usize], filter: &Expr) -> Result<LogicalPlan> {
    match (plan, path) {
        (LogicalPlan::TableScan(mut scan), []) => {
            if let Some(table) = get_table(&scan) {
                scan.source = provider_as_source(Arc::new(table.with_file_filter(filter)));
            }
            Ok(LogicalPlan::TableScan(scan))
        }
        (plan, _) => {
            let mut indices = 0..;
            let visit_input = |input| match indices.next() == Some(path[0]) {
                true => add_file_filter(input, &path[1..], filter).map(Transformed::yes),
                false => Ok(Transformed::no(input)),
            };
            plan.map_children(visit_input).data()
        }
    }
}

fn get_table(scan: &TableScan) -> Option<&Table> {
    scan.source.downcast_ref::<DefaultTableSource>()?.table_provider.downcast_ref()
}

/// Returns whether `data_type` is a date or a timestamp.
pub(crate) fn is_time(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Date32 | DataType::Timestamp(..))
}
