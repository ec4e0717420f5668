//! Decides which query each outer reference belongs to.
//!
//! DataFusion records only the name of an outer column, which several enclosing queries may have.
//! The innermost one is meant. Once that is known, the reference is *redirected* to a unique name.
//! That name is stored in its field, because its column determines the names of the expressions
//! that contain it, by which other operators refer to them.

use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode, TreeNodeRecursion};
use datafusion::common::{Column, DFSchema, DFSchemaRef, Result};
use datafusion::logical_expr::{Expr, LogicalPlan};
use shoal_core::ErrorKind;

use super::{NAME_PREFIX, Unnester, create_unsupported_error};
use crate::optimize::plans::{
    any_expression, any_node, any_operator, get_subquery, get_subquery_mut, grow_stack, is_volatile,
};
use shoal_functions::error::wrap_error;

/// Receives the column that a reference means, and may return another for it.
type Redirect<'a> = dyn FnMut(&Column) -> Option<Column> + 'a;

/// The outer columns that one subquery reads.
#[derive(Default)]
pub(super) struct Parameters {
    /// Each parameter's column in the outer rows.
    pub(super) columns: Vec<Column>,
    /// The unique name to which its references were redirected.
    names: Vec<Column>,
    /// Whether a parameter identifies the outer row. Each volatile call counts as a reference to it,
    /// and so is evaluated anew for each outer row.
    has_row_id: bool,
}

impl Parameters {
    /// Redirects the references of `subquery` to columns of `outer_schema`, and returns them.
    pub(super) fn capture(
        subquery: LogicalPlan,
        outer_schema: &DFSchema,
        unnester: &Unnester,
    ) -> Result<(LogicalPlan, Self)> {
        let mut parameters = Self::default();
        let subquery = redirect_plan(subquery, &[], &mut |column| {
            has_column(outer_schema, column).then(|| parameters.add_column(column, unnester))
        })?;
        Ok((subquery, parameters))
    }

    pub(super) fn add_row_id(&mut self, column: &Column, unnester: &Unnester) {
        self.add_column(column, unnester);
        self.has_row_id = true;
    }

    fn add_column(&mut self, column: &Column, unnester: &Unnester) -> Column {
        let index = self.columns.iter().position(|other| other == column).unwrap_or_else(|| {
            self.columns.push(column.clone());
            self.names.push(unnester.create_column());
            self.names.len() - 1
        });
        self.names[index].clone()
    }

    fn find_name(&self, name: &Column) -> Option<usize> {
        self.names.iter().position(|other| other == name)
    }

    /// Returns a reference to each parameter.
    pub(super) fn list_references(&self, outer_schema: &DFSchema) -> Result<Vec<Expr>> {
        let create = |(column, name): (&Column, &Column)| {
            let field = outer_schema.field(outer_schema.index_of_column(column)?);
            let field = field.as_ref().clone().with_name(&name.name);
            Ok(Expr::OuterReferenceColumn(Arc::new(field), column.clone()))
        };
        self.columns.iter().zip(&self.names).map(create).collect()
    }

    pub(super) fn occur_in(&self, expr: &Expr) -> bool {
        any_node(expr, |node| match get_subquery(node) {
            Some(nested) => self.occur_in_plan(&nested.subquery),
            None => self.is_reference(node),
        })
    }

    /// Ignores the inputs of `operator`.
    pub(super) fn occur_in_operator(&self, operator: &LogicalPlan) -> bool {
        any_expression(operator, |expr| self.occur_in(expr))
    }

    pub(super) fn occur_in_plan(&self, plan: &LogicalPlan) -> bool {
        let has_reference = |expr: &Expr| any_node(expr, |node| self.is_reference(node));
        !self.names.is_empty() && any_operator(plan, |it| any_expression(it, has_reference))
    }

    fn is_reference(&self, expr: &Expr) -> bool {
        get_target(expr).is_some_and(|target| self.names.contains(&target))
            || self.has_row_id && expr.is_volatile_node()
    }

    /// Makes `plan` refer to an element of `columns`, in new outer rows, for each parameter.
    pub(super) fn redirect(&self, plan: LogicalPlan, columns: &[Column]) -> Result<LogicalPlan> {
        redirect_plan(plan, &[], &mut |name| Some(columns[self.find_name(name)?].clone()))
    }

    /// Makes `expr` and its subqueries read each parameter from its element of `columns`.
    pub(super) fn substitute(&self, expr: Expr, columns: &[Column]) -> Result<Expr> {
        let mut find_column = |name: &Column| Some(columns[self.find_name(name)?].clone());
        let replace = |node: Expr| {
            Ok(match get_target(&node).and_then(|name| find_column(&name)) {
                Some(column) => Transformed::yes(Expr::Column(column)),
                None => Transformed::no(node),
            })
        };
        redirect_expression(expr.transform_up(replace)?.data, &[], &[], &mut find_column)
    }
}

/// Returns the column that `expr` means, if it is an outer reference.
fn get_target(expr: &Expr) -> Option<Column> {
    let Expr::OuterReferenceColumn(field, column) = expr else { return None };
    let is_redirected = field.name().starts_with(NAME_PREFIX) && *field.name() != column.name;
    Some(if is_redirected { Column::new_unqualified(field.name()) } else { column.clone() })
}

/// Unlike `DFSchema::has_column`, this matches no qualified field to an unqualified column.
fn has_column(schema: &DFSchema, column: &Column) -> bool {
    schema.iter().any(|(it, field)| it == column.relation.as_ref() && *field.name() == column.name)
}

/// Applies `redirect` to each reference that neither `plan` itself nor one of `scopes` resolves.
/// The left input of each join is in scope in its right input.
fn redirect_plan(
    plan: LogicalPlan,
    scopes: &[DFSchemaRef],
    redirect: &mut Redirect,
) -> Result<LogicalPlan> {
    let mut scopes = scopes.to_vec();
    let is_join = matches!(plan, LogicalPlan::Join(_));
    let inputs: Vec<_> = plan.inputs().iter().map(|input| Arc::clone(input.schema())).collect();
    let plan = plan.map_expressions(|expr| {
        redirect_expression(expr, &scopes, &inputs, redirect).map(Transformed::yes)
    })?;
    let redirect_input = |input: LogicalPlan| {
        let input = grow_stack(|| redirect_plan(input, &scopes, redirect))?;
        scopes.extend(is_join.then(|| Arc::clone(input.schema())));
        Ok(Transformed::yes(input))
    };
    plan.data.map_children(redirect_input).data()
}

/// As [`redirect_plan`]. The subqueries of `expr` also have its operator's `inputs` in scope.
fn redirect_expression(
    expr: Expr,
    scopes: &[DFSchemaRef],
    inputs: &[DFSchemaRef],
    redirect: &mut Redirect,
) -> Result<Expr> {
    let redirect_node = |mut node: Expr| {
        if let Some(nested) = get_subquery_mut(&mut node) {
            let (plan, scopes) = (nested.subquery.as_ref().clone(), [scopes, inputs].concat());
            nested.subquery = Arc::new(redirect_plan(plan, &scopes, redirect)?);
        } else if let Some(target) = get_target(&node)
            && !scopes.iter().any(|scope| has_column(scope, &target))
            && let Some(target) = redirect(&target)
            && let Expr::OuterReferenceColumn(field, _) = &mut node
        {
            Arc::make_mut(field).set_name(target.name);
        }
        Ok(Transformed::yes(node))
    };
    expr.transform_up(redirect_node).data()
}

/// Returns whether `plan` has an outer reference to a column of `schema`.
pub(super) fn refers_to_schema(plan: &LogicalPlan, schema: &DFSchema) -> Result<bool> {
    if !any_operator(plan, |operator| any_expression(operator, Expr::contains_outer)) {
        return Ok(false);
    }
    let (_, parameters) = Parameters::capture(plan.clone(), schema, &Unnester::default())?;
    Ok(!parameters.columns.is_empty())
}

/// Returns whether `plan` has an outer reference that none of its own operators resolves.
pub(crate) fn is_correlated(plan: &LogicalPlan) -> Result<bool> {
    let mut has_reference = false;
    redirect_plan(plan.clone(), &[], &mut |_| {
        has_reference = true;
        None
    })?;
    Ok(has_reference)
}

/// Returns whether `expr` or one of its subqueries reads a column of `schema`.
pub(crate) fn reads_schema(expr: &Expr, schema: &DFSchema) -> Result<bool> {
    let mut is_read = expr.column_refs().iter().any(|column| schema.has_column(column));
    expr.apply(|node| {
        if let Some(nested) = get_subquery(node) {
            is_read |= refers_to_schema(&nested.subquery, schema)?;
        }
        Ok(TreeNodeRecursion::Continue)
    })?;
    Ok(is_read)
}

/// Turns each column of `schema` in `expr` into an outer reference.
pub(super) fn convert_to_references(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let convert = |node: Expr| {
        let index = node.try_as_col().and_then(|column| schema.maybe_index_of_column(column));
        Ok(index.map_or(Transformed::no(node), |index| {
            let (qualifier, field) = schema.qualified_field(index);
            let column = Column::new(qualifier.cloned(), field.name());
            Transformed::yes(Expr::OuterReferenceColumn(Arc::clone(field), column))
        }))
    };
    expr.transform_up(convert).data()
}

/// A `WITH` query that reads an outer column is not materialised, so its evaluations must agree.
pub(super) fn check_correlated_cte(query: &LogicalPlan) -> Result<()> {
    if is_volatile(query) {
        return Err(create_unsupported_error("a volatile WITH query that reads an outer column"));
    }
    Ok(())
}

/// Fails if a reference remains after unnesting. Its column did not pass the outer `GROUP BY`.
pub(super) fn check_resolved(plan: &LogicalPlan) -> Result<()> {
    let check_node = |node: &Expr| match node {
        Expr::OuterReferenceColumn(_, column) => {
            let name = column.flat_name();
            let message =
                format!("a subquery reads the outer column {name:?}, which is not grouped");
            Err(wrap_error(ErrorKind::InvalidQuery, message))
        }
        _ => Ok(TreeNodeRecursion::Continue),
    };
    plan.apply(|operator| operator.apply_expressions(|expr| expr.apply(check_node))).map(drop)
}
