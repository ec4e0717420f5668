//! Rewrites a correlated subquery to one plan that has its rows for all outer rows.
//!
//! The published algorithm joins the domain to the leaves of the subquery, and later removes the
//! joins that equalities make redundant. Here a correlated condition moves upwards instead, and the
//! domain is joined only at an operator that the condition cannot pass, or that reads a parameter
//! itself. Most conditions reach the root, where they become those of a plain join.

mod joins;
mod order;
mod partitions;
mod unions;

use std::mem;
use std::sync::{Arc, LazyLock};

use datafusion::common::tree_node::{Transformed, TransformedResult};
use datafusion::common::{Column, DFSchema, Result};
use datafusion::logical_expr::type_coercion::binary::BinaryTypeCoercer;
use datafusion::logical_expr::utils::split_conjunction_owned;
use datafusion::logical_expr::{
    BinaryExpr, Distinct, Expr, ExprSchemable, JoinType, LogicalPlan, MaterializedCtePlan,
    Operator, SortExpr, lit,
};
use datafusion::optimizer::eliminate_outer_join::EliminateOuterJoin;
use datafusion::optimizer::{OptimizerContext, OptimizerRule};
use itertools::Itertools;

use super::domain::{Bindings, create_domain, encode_key};
use super::lateral::{convert_values, filter_before_lateral_join};
use super::references::{Parameters, check_correlated_cte};
use super::{Unnester, create_unsupported_error};
use crate::optimize::plans::{
    add_filter, contains_subquery, create_join, fill_default_row, grow_stack, inline_cte,
    is_null_literal, list_columns, rename_columns, replace_columns, simplify_expression,
};
use shoal_functions::deadline::check_deadline;
use shoal_functions::floats;

static OPTIMIZER_CONTEXT: LazyLock<OptimizerContext> = LazyLock::new(OptimizerContext::new);

/// A decorrelated operator. Its rows for one outer row are those of `plan` that meet `conditions`.
#[derive(Default)]
pub(super) struct Relation {
    /// Reads no parameter. It has the operator's columns, and the added columns that the other
    /// fields read.
    pub(super) plan: LogicalPlan,
    /// Predicates on parameters and added columns.
    pub(super) conditions: Vec<Expr>,
    /// The one row for an outer row that meets `conditions` nowhere, such as a count of zero. It has
    /// a constant for each column of the operator, and those columns come first in `plan`.
    pub(super) default_row: Option<Vec<Expr>>,
    /// Present if `plan` has the values of the parameters. The only condition is then on their key.
    bindings: Option<Bindings>,
    /// The order of one outer row's rows. `plan` is not sorted.
    pub(super) order: Vec<SortExpr>,
}

impl Relation {
    fn from_plan(plan: LogicalPlan) -> Self {
        Self { plan, ..Self::default() }
    }

    pub(super) fn list_added_columns(&self) -> Vec<Column> {
        let exprs = self.conditions.iter().chain(self.order.iter().map(|key| &key.expr));
        let values = self.bindings.iter().flat_map(|bindings| &bindings.values);
        exprs.flat_map(Expr::column_refs).chain(values).sorted().dedup().cloned().collect()
    }

    /// Adds `condition`. Of two columns that equal one outer value, the second is compared with the
    /// first instead, so that their tables are joined on them.
    fn add_condition(&mut self, condition: Expr) -> Result<()> {
        let schema = self.plan.schema();
        let equality = split_key_condition(&condition).and_then(|(value, column)| {
            let mut keys = self.conditions.iter().filter_map(split_key_condition);
            let (_, other) = keys.find(|(other_value, other)| {
                *other_value == value && other.get_type(schema).ok() == column.get_type(schema).ok()
            })?;
            Some(other.clone().eq(column.clone()))
        });
        match equality {
            Some(_) => self.plan = add_filter(mem::take(&mut self.plan), equality)?,
            None => self.conditions.push(condition),
        }
        Ok(())
    }

    /// Replaces the operator's columns with `exprs`, under the names in `schema`.
    fn project(mut self, exprs: Vec<Expr>, schema: &DFSchema) -> Result<Self> {
        let added_columns = self.list_added_columns();
        self.plan = rename_columns(self.plan, exprs, schema, &added_columns)?;
        Ok(self)
    }

    /// Returns the value of `expr` in the default row, if there is one and that is a constant.
    fn evaluate_default(&self, expr: &Expr) -> Option<Expr> {
        let row = self.default_row.as_ref()?;
        let is_constant = row.iter().all(|value| value.as_literal().is_some())
            && !(expr.contains_outer() || expr.is_volatile() || contains_subquery(expr));
        let schema = self.plan.schema();
        let expr = is_constant.then(|| replace_columns(expr.clone(), schema, row))?.ok()?;
        Some(simplify_expression(expr, schema))
    }
}

/// Returns the operands of `condition` if it has the form `outer value = added column`.
fn split_key_condition(condition: &Expr) -> Option<(&Expr, &Expr)> {
    match condition {
        Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right })
            if !left.any_column_refs() && right.try_as_col().is_some() =>
        {
            Some((left, right))
        }
        _ => None,
    }
}

/// Decorrelates the operators of one subquery.
pub(super) struct Decorrelator<'a> {
    pub(super) unnester: &'a Unnester,
    pub(super) outer_rows: LogicalPlan,
    pub(super) parameters: Parameters,
}

impl<'a> Decorrelator<'a> {
    /// Creates a decorrelator that only records the order of rows.
    pub(super) fn without_parameters(unnester: &'a Unnester) -> Self {
        Self { unnester, outer_rows: LogicalPlan::default(), parameters: Parameters::default() }
    }

    /// The subqueries and lateral joins inside `plan` remain. They read the parameters from columns
    /// of their own outer rows instead.
    pub(super) fn decorrelate(&self, plan: &LogicalPlan) -> Result<Relation> {
        if self.parameters.occur_in_plan(plan) {
            self.rewrite_plan(plan)
        } else {
            Ok(Relation::from_plan(plan.clone()))
        }
    }

    fn rewrite_plan(&self, plan: &LogicalPlan) -> Result<Relation> {
        check_deadline()?;
        // Once a condition has moved up, the optimiser cannot see which padded rows it rejects.
        let plan = EliminateOuterJoin::new().rewrite(plan.clone(), &*OPTIMIZER_CONTEXT)?.data;
        grow_stack(|| match &filter_before_lateral_join(plan)? {
            LogicalPlan::Subquery(subquery) => self.rewrite_plan(&subquery.subquery),
            LogicalPlan::Values(values) => self.rewrite_plan(&convert_values(values)?),
            LogicalPlan::Filter(filter) => self
                .rewrite_filter(self.decorrelate_input(&filter.input)?, filter.predicate.clone()),
            LogicalPlan::Projection(it) => self.rewrite_projection(&it.input, &it.expr, &it.schema),
            LogicalPlan::SubqueryAlias(it) => {
                self.rewrite_projection(&it.input, &list_columns(it.input.schema()), &it.schema)
            }
            LogicalPlan::Join(join) => self.rewrite_join(join),
            LogicalPlan::Union(union) => self.rewrite_union(union),
            LogicalPlan::RecursiveQuery(query) => self.rewrite_recursive_query(query),
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(cte))
                if !self.parameters.occur_in_plan(&cte.cte) =>
            {
                let relation = self.rewrite_plan(&cte.continuation)?;
                let cte = cte.with_new_inputs(Arc::clone(&cte.cte), Arc::new(relation.plan));
                let plan = LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(cte));
                Ok(Relation { plan, ..relation })
            }
            LogicalPlan::MaterializedCte(MaterializedCtePlan::Cte(cte)) => {
                check_correlated_cte(&cte.cte)?;
                self.rewrite_plan(&inline_cte(cte.continuation.as_ref().clone(), cte.id, &cte.cte)?)
            }
            operator => self.rewrite_unary_operator(operator),
        })
    }

    fn rewrite_unary_operator(&self, operator: &LogicalPlan) -> Result<Relation> {
        let create_error = || create_unsupported_error("an outer column in an ASOF join");
        let [input] = operator.inputs()[..] else { return Err(create_error()) };
        let mut input = self.add_default_rows(self.decorrelate_input(input)?)?;
        if self.parameters.occur_in_operator(operator) {
            input = self.join_domain(input)?;
        }
        let bind = |expr| self.bind_expression(expr, &input).map(Transformed::yes);
        match operator.clone().map_expressions(bind).data()? {
            LogicalPlan::Aggregate(aggregate) => self.rewrite_aggregate(input, aggregate),
            LogicalPlan::Distinct(Distinct::All(it)) => self.rewrite_distinct(input, it.schema()),
            LogicalPlan::Distinct(Distinct::On(it)) => self.rewrite_distinct_on(input, it),
            LogicalPlan::Limit(limit) => self.rewrite_limit(input, &limit),
            LogicalPlan::Sort(sort) => self.record_order(input, sort.expr),
            LogicalPlan::Window(window) => self.rewrite_window(input, window),
            LogicalPlan::Unnest(unnest) => self.rewrite_unnest(input, unnest),
            _ => Err(create_error()),
        }
    }

    /// Gives `relation` the values of the parameters, and turns its default row into real rows.
    fn join_domain(&self, mut relation: Relation) -> Result<Relation> {
        if relation.bindings.is_some() {
            return Ok(relation);
        }
        let (domain, bindings) =
            create_domain(&self.outer_rows, &self.parameters.columns, self.unnester)?;
        let bind = |condition| self.parameters.substitute(condition, &bindings.values);
        let conditions: Vec<_> = relation.conditions.into_iter().map(bind).try_collect()?;
        let plan = match relation.default_row {
            Some(default_row) => {
                let domain_width = domain.schema().fields().len();
                let marker = self.unnester.append_column(&mut relation.plan, lit(true))?;
                let filled =
                    fill_default_row(list_columns(relation.plan.schema()), &marker, default_row)?;
                let join = create_join(domain, relation.plan, JoinType::Left, conditions)?;
                let (schema, mut columns) = (Arc::clone(&join.schema), list_columns(&join.schema));
                columns.splice(domain_width..domain_width + filled.len(), filled);
                rename_columns(LogicalPlan::Join(join), columns, &schema, &[])?
            }
            None if matches!(&relation.plan, LogicalPlan::EmptyRelation(it) if it.produce_one_row) => {
                add_filter(domain, conditions)?
            }
            None => {
                LogicalPlan::Join(create_join(domain, relation.plan, JoinType::Inner, conditions)?)
            }
        };
        let keyed = self.create_keyed_relation(plan, bindings.key.clone())?;
        Ok(Relation { bindings: Some(bindings), order: relation.order, ..keyed })
    }

    /// Returns a relation whose rows state their parameter values by the encoded `key`.
    fn create_keyed_relation(&self, plan: LogicalPlan, key: Column) -> Result<Relation> {
        let outer_key = encode_key(self.parameters.list_references(self.outer_rows.schema())?)?;
        Ok(Relation {
            plan,
            conditions: vec![outer_key.eq(Expr::Column(key))],
            ..Relation::default()
        })
    }

    /// Returns an equivalent relation without a default row.
    pub(super) fn add_default_rows(&self, relation: Relation) -> Result<Relation> {
        if relation.default_row.is_some() { self.join_domain(relation) } else { Ok(relation) }
    }

    /// Makes `expr` read the parameters from `input`, if that has their values.
    fn bind_expression(&self, expr: Expr, input: &Relation) -> Result<Expr> {
        match &input.bindings {
            Some(bindings) => self.parameters.substitute(expr, &bindings.values),
            None => Ok(expr),
        }
    }

    fn rewrite_projection(
        &self,
        input: &LogicalPlan,
        exprs: &[Expr],
        schema: &DFSchema,
    ) -> Result<Relation> {
        let mut input = self.decorrelate_input(input)?;
        let default_row: Option<Vec<_>> =
            exprs.iter().map(|it| input.evaluate_default(it)).collect();
        if default_row.is_some() && input.default_row.is_some() {
            input.default_row = default_row;
        } else if input.default_row.is_some() || exprs.iter().any(|it| self.parameters.occur_in(it))
        {
            input = self.join_domain(input)?;
        }
        let exprs =
            exprs.iter().map(|it| self.bind_expression(it.clone(), &input)).try_collect()?;
        input.project(exprs, schema)
    }

    fn rewrite_filter(&self, mut input: Relation, predicate: Expr) -> Result<Relation> {
        let is_rejection = |it: Expr| is_null_literal(&it) || it == lit(false);
        if input.evaluate_default(&predicate).is_some_and(is_rejection) {
            input.default_row = None;
        }
        let mut input = self.add_default_rows(input)?;
        let factor = |condition: Expr| match condition {
            // This extracts a correlated equality that each alternative repeats.
            Expr::BinaryExpr(BinaryExpr { op: Operator::Or, .. })
                if condition.contains_outer() && !contains_subquery(&condition) =>
            {
                split_conjunction_owned(simplify_expression(condition, input.plan.schema()))
            }
            _ => vec![condition],
        };
        let conditions = split_conjunction_owned(predicate).into_iter().flat_map(factor);
        let (correlated, local): (Vec<_>, Vec<_>) =
            conditions.partition(|condition| self.parameters.occur_in(condition));
        // The local conditions stay directly above the `FROM` list, whose joins they define.
        input.plan = add_filter(input.plan, local)?;
        let is_movable =
            |it: &Expr| input.bindings.is_none() && !contains_subquery(it) && !it.is_volatile();
        let (movable, fixed): (Vec<_>, Vec<_>) = correlated.into_iter().partition(is_movable);
        for condition in movable {
            let condition = self.detach_condition(condition, &mut input.plan)?;
            input.add_condition(condition)?;
        }
        if !fixed.is_empty() {
            input = self.join_domain(input)?;
            let fixed: Vec<_> =
                fixed.into_iter().map(|it| self.bind_expression(it, &input)).try_collect()?;
            input.plan = add_filter(input.plan, fixed)?;
        }
        Ok(input)
    }

    /// Rewrites `condition` to read only columns that this adds to `plan`. An equality between an
    /// outer and an inner value becomes `outer = column`, and equal values of that column form a group.
    fn detach_condition(&self, mut condition: Expr, plan: &mut LogicalPlan) -> Result<Expr> {
        let schema = Arc::clone(plan.schema());
        if let Expr::BinaryExpr(BinaryExpr { left, op: Operator::Eq, right }) = &condition
            && let Some((outer, inner)) = [(left, right), (right, left)]
                .into_iter()
                .find(|(outer, inner)| !outer.any_column_refs() && !inner.contains_outer())
            && inner.any_column_refs()
        {
            let types = (outer.get_type(&schema)?, inner.get_type(&schema)?);
            let (_, key_type) =
                BinaryTypeCoercer::new(&types.0, &Operator::Eq, &types.1).get_input_types()?;
            let mut key = inner.as_ref().clone().cast_to(&key_type, &schema)?;
            let mut outer = outer.as_ref().clone();
            if floats::contains_floats(&key_type) {
                key = floats::NORMALIZE.call([key], &key_type)?;
                outer = floats::NORMALIZE.call([outer], &types.0)?;
            }
            return Ok(outer.eq(self.unnester.append_column(plan, key)?));
        }
        // The inner operand of an ordering may have far fewer values than its columns.
        if let Expr::BinaryExpr(BinaryExpr { left, op, right }) = &mut condition
            && matches!(op, Operator::Lt | Operator::LtEq | Operator::Gt | Operator::GtEq)
            && left.any_column_refs() != right.any_column_refs()
            && let inner = if left.any_column_refs() { left } else { right }
            && !inner.contains_outer()
        {
            **inner = self.unnester.append_column(plan, mem::take(inner))?;
            return Ok(condition);
        }
        let indexes = condition.column_refs().into_iter().map(|it| schema.index_of_column(it));
        let mut columns = list_columns(&schema);
        for index in indexes.collect::<Result<Vec<_>>>()?.into_iter().sorted() {
            columns[index] = self.unnester.append_column(plan, mem::take(&mut columns[index]))?;
        }
        replace_columns(condition, &schema, &columns)
    }
}
