//! Scalar subqueries, `EXISTS`, `IN`, `ANY` and `ALL`.

use std::mem;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue, internal_datafusion_err};
use datafusion::datasource::source_as_provider;
use datafusion::functions_aggregate::expr_fn::array_agg;
use datafusion::logical_expr::expr::{SetQuantifier, in_subquery_tuple_values};
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{
    BinaryExpr, Case, Expr, ExprSchemable, JoinType, LogicalPlan, LogicalPlanBuilder, Operator,
    binary_expr, lit, when,
};
use shoal_core::ErrorKind;

use super::candidates::reduce_candidates;
use super::case_guards::create_guard;
use super::create_unsupported_error;
use super::outer_rows::{JoinInput, OuterRows};
use crate::optimize::plans::{
    any_node, any_operator, contains_subquery, create_join, create_projection, evaluate_integer,
    get_subquery, has_at_most_one_row, is_null_literal, list_columns,
};
use shoal_functions::error::wrap_error;
use shoal_functions::lists;

/// A test for a row of `subquery` whose columns compare with `values` by `operator`.
///
/// `EXISTS` has no values, and `x < ALL (…)` is `NOT x >= ANY (…)`.
struct Search {
    subquery: Arc<LogicalPlan>,
    values: Vec<Expr>,
    operator: Operator,
    is_negated: bool,
}

impl Search {
    fn from_expression(expr: &Expr) -> Result<Option<Self>> {
        let (subquery, values, operator, is_negated) = match expr {
            Expr::Not(operand) => {
                let search = Self::from_expression(operand)?;
                return Ok(search.map(|it| Self { is_negated: !it.is_negated, ..it }));
            }
            Expr::Exists(test) => (&test.subquery, Vec::new(), Operator::Eq, test.negated),
            Expr::InSubquery(test) => {
                let fields = in_subquery_tuple_values(&test.expr, &test.subquery.subquery)?;
                let values = fields.map_or_else(|| vec![(*test.expr).clone()], Into::into);
                (&test.subquery, values, Operator::Eq, test.negated)
            }
            Expr::SetComparison(test) => {
                let is_all = test.quantifier == SetQuantifier::All;
                let operator = if is_all { test.op.negate() } else { Some(test.op) };
                let operator = operator.ok_or_else(|| {
                    create_unsupported_error(&format!("{} ALL (subquery)", test.op))
                })?;
                (&test.subquery, vec![(*test.expr).clone()], operator, is_all)
            }
            _ => return Ok(None),
        };
        Ok(Some(Self { subquery: Arc::clone(&subquery.subquery), values, operator, is_negated }))
    }
}

/// What a query does with the result of a [`Search`].
#[derive(Clone, Copy, PartialEq)]
enum Usage {
    /// It keeps the rows for which the result is true.
    Filter,
    /// It treats NULL as false.
    Condition,
    Value,
}

impl OuterRows<'_> {
    /// Keeps the rows for which `condition` is true.
    pub(super) fn apply_condition(&mut self, condition: Expr) -> Result<()> {
        match Search::from_expression(&condition)? {
            Some(search) => self.join_search(search, Usage::Filter).map(drop),
            None => {
                let condition = self.replace_in_condition(condition)?;
                self.filter(condition)
            }
        }
    }

    fn replace_in_condition(&mut self, condition: Expr) -> Result<Expr> {
        if let Expr::BinaryExpr(BinaryExpr { op: Operator::And | Operator::Or, .. }) = condition {
            condition.map_children(|it| self.replace_in_condition(it).map(Transformed::yes)).data()
        } else if let Some(search) = Search::from_expression(&condition)? {
            self.join_search(search, Usage::Condition)
        } else {
            self.replace_subqueries(condition).data()
        }
    }

    /// Joins each subquery of `expr`, and replaces it with an expression of the joined columns.
    pub(super) fn replace_subqueries(&mut self, expr: Expr) -> Result<Transformed<Expr>> {
        self.replace_in_expression(expr, false)
    }

    /// `is_conditional` says that there may be no row that evaluates `expr`.
    fn replace_in_expression(
        &mut self,
        expr: Expr,
        is_conditional: bool,
    ) -> Result<Transformed<Expr>> {
        let is_conditional = is_conditional
            || any_node(&expr, |it| matches!(it, Expr::ScalarFunction(_)) && it.short_circuits());
        expr.transform_down(|node| {
            let value = match node {
                Expr::Case(case) => Expr::Case(self.replace_in_case(case)?),
                _ if get_subquery(&node).is_some() => {
                    self.replace_subquery(node, is_conditional)?
                }
                _ => return Ok(Transformed::no(node)),
            };
            Ok(Transformed::new(value, true, TreeNodeRecursion::Jump))
        })
    }

    /// Restricts each subquery to the rows that can reach its branch, because others may make it fail.
    fn replace_in_case(&mut self, mut case: Case) -> Result<Case> {
        let (outer_guard, schema) = (self.guard.clone(), Arc::clone(self.plan.schema()));
        let mut guards = Vec::from_iter(outer_guard.clone());
        let mut replace =
            |expr: &mut Box<Expr>, guards: &[Expr], test: Option<Expr>| -> Result<()> {
                if contains_subquery(expr) {
                    self.guard = conjunction(guards.iter().cloned().chain(test));
                    **expr = self.replace_in_expression(mem::take(expr), true)?.data;
                }
                Ok(())
            };
        for (test, result) in &mut case.when_then_expr {
            let guard =
                case.expr.iter().fold((**test).clone(), |it, value| it.eq((**value).clone()));
            let guard = create_guard(guard, &schema);
            replace(test, &guards, None)?;
            replace(result, &guards, guard.clone())?;
            guards.extend(guard.map(Expr::is_not_true));
        }
        case.else_expr.iter_mut().try_for_each(|it| replace(it, &guards, None))?;
        case.expr.iter_mut().try_for_each(|it| replace(it, &[], outer_guard.clone()))?;
        self.guard = outer_guard;
        Ok(case)
    }

    fn replace_subquery(&mut self, expr: Expr, is_conditional: bool) -> Result<Expr> {
        let mut known = self.values.iter().filter(|(_, it, _)| it.is_none() || *it == self.guard);
        if let Some((.., value)) = known.find(|(it, ..)| is_repetition(it, &expr)) {
            return Ok(value.clone());
        }
        let value = match (Search::from_expression(&expr)?, &expr) {
            (Some(search), _) => self.join_search(search, Usage::Value)?,
            (_, Expr::ScalarSubquery(it)) => {
                self.join_scalar((*it.subquery).clone(), is_conditional)?
            }
            _ => return Ok(expr),
        };
        self.values.push((expr, self.guard.clone(), value.clone()));
        Ok(value)
    }

    fn join_scalar(&mut self, subquery: LogicalPlan, is_conditional: bool) -> Result<Expr> {
        let (subquery, decorrelator) = self.capture(subquery)?;
        if has_at_most_one_row(&subquery) {
            return Ok(self.join_lateral(&subquery, &decorrelator, JoinType::Left)?.remove(0));
        }
        let data_type = subquery.schema().field(0).data_type().clone();
        let get_single_element = |rows| lists::SINGLE_ELEMENT.call(rows, &data_type);
        let rows = array_agg(list_columns(subquery.schema()).remove(0)).alias("rows");
        let is_correlated = !decorrelator.parameters.columns.is_empty();
        let mut builder = LogicalPlanBuilder::from(subquery);
        if !is_correlated {
            builder = builder.limit(0, Some(2))?;
        }
        let list = builder.aggregate(Vec::<Expr>::new(), [rows])?.build()?;
        if is_correlated || is_conditional {
            // The check runs above the join, so that it ignores the lists that no row asks for.
            return get_single_element(self.join_lateral(&list, &decorrelator, JoinType::Left)?);
        }
        let value = get_single_element(list_columns(list.schema()))?;
        let value = create_projection(list, vec![value])?;
        Ok(self.join_lateral(&value, &decorrelator, JoinType::Left)?.remove(0))
    }

    /// Returns the result of `search`, which is true for each row that [`Usage::Filter`] keeps.
    fn join_search(&mut self, mut search: Search, usage: Usage) -> Result<Expr> {
        for value in &mut search.values {
            *value = self.replace_subqueries(mem::take(value))?.data;
        }
        let observes_null =
            !search.values.is_empty() && (search.is_negated || usage == Usage::Value);
        let mut input = self.create_search_input(&search, observes_null)?;
        let join_type = match (usage, search.is_negated) {
            (Usage::Filter, false) => JoinType::LeftSemi,
            (Usage::Filter, true) => JoinType::LeftAnti,
            _ => JoinType::LeftMark,
        };
        let (mut comparisons, mut is_nullable, mut is_nested) = (Vec::new(), false, false);
        for (value, column) in search.values.iter().zip(&input.columns) {
            let field = column.to_field(input.plan.schema())?.1;
            is_nullable |= field.is_nullable() || value.nullable(self.plan.schema())?;
            is_nested |= field.data_type().is_nested();
            comparisons.push(compare(value, search.operator, column, field.data_type())?);
        }
        if search.operator != Operator::Eq
            || join_type == JoinType::LeftMark
            || observes_null && is_nullable
        {
            reduce_candidates(&mut input, search.operator)?;
        }
        let is_found = if !(observes_null && is_nullable) {
            input.conditions.splice(..0, comparisons);
            self.join_existence(input, join_type)?
        } else if search.operator == Operator::Eq && !is_nested {
            self.join_null_aware(search.values, input, join_type)?
        } else {
            let mut candidates = input.clone();
            candidates.conditions.extend(conjunction(comparisons.clone()).map(Expr::is_not_false));
            let is_possible = self.join_existence(candidates, join_type)?;
            if usage == Usage::Value {
                input.conditions.extend(comparisons);
                when(self.join_existence(input, join_type)?, lit(true))
                    .when(is_possible, lit(ScalarValue::Boolean(None)))
                    .otherwise(lit(false))?
            } else {
                is_possible
            }
        };
        Ok(if search.is_negated { !is_found } else { is_found })
    }

    fn create_search_input(&mut self, search: &Search, observes_null: bool) -> Result<JoinInput> {
        let (subquery, select_list) = match search.values[..] {
            [] => (skip_to_row_source(&search.subquery), Vec::new()),
            _ => (&*search.subquery, list_columns(search.subquery.schema())),
        };
        if select_list.len() != search.values.len() {
            let (expected, actual) = (search.values.len(), select_list.len());
            let message = format!("the subquery returns {actual} columns instead of {expected}");
            return Err(wrap_error(ErrorKind::Syntax, message));
        }
        let (subquery, decorrelator) = self.capture(subquery.clone())?;
        let mut relation = decorrelator.decorrelate(&subquery)?;
        // No comparison with NULL is true, so such a default row is as good as none.
        let is_null = |row: &Vec<_>| row.iter().take(select_list.len()).any(is_null_literal);
        if observes_null || !relation.default_row.as_ref().is_some_and(is_null) {
            relation = decorrelator.add_default_rows(relation)?;
        }
        relation.order.clear();
        self.create_join_input(relation, select_list, &decorrelator.parameters)
    }

    /// Adds a semi, anti or mark join, and returns whether a remaining row has a match.
    fn join_existence(&mut self, mut input: JoinInput, join_type: JoinType) -> Result<Expr> {
        let mut columns = input.conditions.iter().flat_map(Expr::column_refs);
        if !columns.any(|column| input.plan.schema().has_column(column)) {
            input.plan = LogicalPlanBuilder::from(input.plan).limit(0, Some(1))?.build()?;
            // DataFusion cannot plan a mark join that reads no column of its right input.
            if join_type == JoinType::LeftMark {
                let is_found = input.marker.clone().is_not_null();
                return self.join(input, JoinType::Left).map(|()| is_found);
            }
        }
        self.join(input, join_type)?;
        self.take_mark(join_type)
    }

    /// Adds the hash join that implements the three-valued `values IN (input)`.
    fn join_null_aware(
        &mut self,
        values: Vec<Expr>,
        input: JoinInput,
        join_type: JoinType,
    ) -> Result<Expr> {
        let mut keys = Vec::new();
        for (mut value, column) in values.into_iter().zip(input.columns) {
            if value.try_as_col().is_none() {
                value = self.unnester.append_column(&mut self.plan, value)?;
            }
            keys.push((value, column));
        }
        let left = mem::take(&mut self.plan);
        let mut join = create_join(left, input.plan, join_type, input.conditions)?;
        join.filter.take_if(|filter| *filter == lit(true));
        (join.null_aware, join.null_aware_value_keys, join.on) = (true, keys.len(), keys);
        self.plan = LogicalPlan::Join(join);
        self.take_mark(join_type)
    }

    /// Returns whether a row has a match in the last join. A mark gets a unique name.
    fn take_mark(&mut self, join_type: JoinType) -> Result<Expr> {
        if join_type != JoinType::LeftMark {
            return Ok(lit(join_type == JoinType::LeftSemi));
        }
        let (mut columns, name) = (list_columns(self.plan.schema()), self.unnester.create_column());
        let mark = columns.pop().ok_or_else(|| internal_datafusion_err!("a join has no mark"))?;
        columns.push(mark.alias(&name.name));
        self.plan = create_projection(mem::take(&mut self.plan), columns)?;
        Ok(Expr::Column(name))
    }
}

fn compare(value: &Expr, operator: Operator, column: &Expr, data_type: &DataType) -> Result<Expr> {
    use Operator::{Gt, GtEq, Lt, LtEq};
    let (value, column) = (value.clone(), column.clone());
    if data_type.is_nested() && matches!(operator, Lt | LtEq | Gt | GtEq) {
        lists::COMPARE_NESTED.call([value, column, lit(operator.to_string())], &DataType::Boolean)
    } else {
        Ok(binary_expr(value, operator, column))
    }
}

/// Skips the operators at the root of `plan` that return a row exactly if their input has one.
fn skip_to_row_source(plan: &LogicalPlan) -> &LogicalPlan {
    let is_skipped = match plan {
        LogicalPlan::Limit(limit) => {
            limit.skip.is_none() && limit.fetch.as_deref().and_then(evaluate_integer) > Some(0)
        }
        LogicalPlan::Distinct(_)
        | LogicalPlan::Projection(_)
        | LogicalPlan::Sort(_)
        | LogicalPlan::SubqueryAlias(_) => true,
        _ => false,
    };
    if is_skipped { skip_to_row_source(plan.inputs()[0]) } else { plan }
}

/// Returns whether two subquery expressions must have the same value. Plans compare their tables
/// only by name, which all calls of `generate_series` share. Only the copies of one volatile call
/// have the same column name.
fn is_repetition(first: &Expr, second: &Expr) -> bool {
    let list_sources = |expr| {
        let mut sources = Vec::new();
        any_operator(&get_subquery(expr)?.subquery, |operator| {
            if let LogicalPlan::TableScan(scan) = operator {
                sources
                    .push(source_as_provider(&scan.source).ok().map(|it| Arc::as_ptr(&it).addr()));
            }
            false
        });
        Some(sources)
    };
    first == second && list_sources(first).is_some_and(|it| Some(it) == list_sources(second))
}
