//! The merged columns of `JOIN … USING` and `NATURAL JOIN`.
//!
//! DataFusion merges nothing. It takes an unqualified key from the left table, or for `*` from the
//! table whose name sorts first, although an outer join may have made that column NULL. So a real
//! merged column is projected in front, under a qualifier that sorts first, and is listed among the
//! join's keys while names are resolved. DataFusion then prefers it and hides the others from `*`.

use std::collections::HashMap;
use std::sync::Arc;

use datafusion::common::tree_node::{Transformed, TransformedResult, TreeNode};
use datafusion::common::{
    Column, DFSchema, Dependency, FunctionalDependence, FunctionalDependencies, JoinConstraint,
    JoinType, Result, TableReference,
};
use datafusion::logical_expr::utils::expand_wildcard;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, LogicalPlanBuilder, Projection};
use itertools::Itertools;
use shoal_core::ErrorKind;

use super::conversions::{find_uuid_field, restore_uuid_type};
use super::keys::has_equality_key;
use super::types::Operand;
use super::{Binder, call_builtin, markers};
use crate::error::wrap_error;
use crate::optimize::plans::{any_operator, get_subquery_mut};

/// In the qualifier of a merged column, precedes that of the column which it copies.
const SOURCE_SEPARATOR: char = ':';

impl Binder {
    /// Projects the merged columns of the join `plan` under `qualifier`, before its other columns.
    /// `key_alias` qualifies a copy of each.
    pub(super) fn merge_join_keys(
        &self,
        plan: LogicalPlan,
        qualifier: &str,
        is_natural: bool,
        key_alias: Option<String>,
    ) -> Result<LogicalPlan> {
        let mut join = match plan {
            LogicalPlan::Join(join) if join.filter.is_none() && !join.on.is_empty() => join,
            _ => {
                let message =
                    "USING or NATURAL without a common column of a hashable type is not supported";
                return Err(wrap_error(ErrorKind::Unsupported, message));
            }
        };
        let (mut exprs, mut columns) = (Vec::new(), join.schema.columns());
        if is_natural {
            join.on.sort_by_key(|(left, _)| {
                columns.iter().position(|it| Some(it) == left.try_as_col())
            });
        }
        for (left, right) in join.on.clone() {
            let name = left.qualified_name().1;
            let keys = Operand::from_list(vec![left, right], &join.schema)?;
            let uuid_field = find_uuid_field(&keys, &join.schema);
            let mut keys = self.unify(keys)?;
            let value = match join.join_type {
                JoinType::Full => restore_uuid_type(call_builtin("coalesce", keys), uuid_field),
                JoinType::Right => keys.swap_remove(1),
                JoinType::Inner if keys[0].try_as_col().is_none() => keys.swap_remove(1),
                _ => keys.swap_remove(0),
            };
            let source = value.try_as_col().and_then(get_source_name).unwrap_or_default();
            let qualifier = &*format!("{qualifier}{SOURCE_SEPARATOR}{source}");
            let copy =
                key_alias.as_deref().map(|it| Column::new(Some(TableReference::bare(it)), &name));
            exprs
                .extend(copy.clone().map(|it| value.clone().alias_qualified(it.relation, it.name)));
            exprs.push(value.alias_qualified(Some(TableReference::bare(qualifier)), &name));
            // A pair of equal columns only names a column. `bind_join_keys` removes it.
            let same_name_columns = columns.iter().filter(|column| column.name == name).cloned();
            let same_name_columns = same_name_columns
                .chain([Column::new(Some(TableReference::bare(qualifier)), &name)])
                .chain(copy)
                .map(Expr::Column);
            join.on.extend(same_name_columns.map(|column| (column.clone(), column)));
            columns.retain(|column| !(column.name == name && is_merged(column)));
        }
        exprs.extend(columns.into_iter().map(Expr::Column));
        let projection = Projection::try_new(exprs, Arc::new(LogicalPlan::Join(join)))?;
        self.lock_marked_schemas().insert(qualifier.to_owned(), Arc::clone(&projection.schema));
        declare_copies(projection).map(LogicalPlan::Projection)
    }

    /// Returns the merged columns of the joins that have the aliases `markers`. A later one hides an
    /// earlier one of the same name.
    pub(super) fn collect_merged_columns<'a>(
        &self,
        markers: impl DoubleEndedIterator<Item = &'a str>,
    ) -> Result<DFSchema> {
        let schemas = self.lock_marked_schemas();
        let fields = markers.rev().filter_map(|it| schemas.get(it)).flat_map(|it| it.iter());
        let fields = fields.filter(|it| is_merged(&Column::from(*it))).unique_by(|it| it.1.name());
        let fields = fields.map(|(qualifier, field)| (qualifier.cloned(), Arc::clone(field)));
        DFSchema::new_with_metadata(fields.collect(), HashMap::new())
    }

    /// Converts the keys of `USING`, `NATURAL`, `INTERSECT` and `EXCEPT` as `=` would. At this
    /// stage no other join has keys.
    pub(super) fn bind_join_keys(&self, join: &mut Join) -> Result<()> {
        remove_using_names(join);
        for (left, right) in &mut join.on {
            let operands = vec![
                Operand::new(left.clone(), join.left.schema())?,
                Operand::new(right.clone(), join.right.schema())?,
            ];
            if operands[0].data_type != operands[1].data_type
                || has_equality_key(&operands[0].data_type)
            {
                let keys = self.unify_for_comparison(operands)?;
                (*left, *right) = keys.into_iter().collect_tuple().unwrap_or_default();
            }
        }
        Ok(())
    }
}

fn remove_using_names(join: &mut Join) {
    if join.join_constraint == JoinConstraint::Using {
        join.on.retain(|(left, right)| left != right);
        join.join_constraint = JoinConstraint::On;
    }
}

/// Applies [`expose_join_keys`] to the query of `expr`, if that is a subquery.
pub(super) fn expose_subquery_keys(expr: &mut Expr) -> Result<()> {
    if let Some(subquery) = get_subquery_mut(expr).filter(|it| has_using_join(&it.subquery)) {
        subquery.subquery = Arc::new(expose_join_keys(subquery.subquery.as_ref().clone())?);
    }
    Ok(())
}

fn has_using_join(plan: &LogicalPlan) -> bool {
    any_operator(plan, |it| {
        matches!(it, LogicalPlan::Join(Join { join_constraint: JoinConstraint::Using, .. }))
    })
}

/// Ends the effect of `USING` on names outside the finished query `plan`. DataFusion would merge all
/// columns of an enclosing query that are spelled like the keys of a join anywhere below it.
pub(crate) fn expose_join_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    if !has_using_join(&plan) {
        return Ok(plan);
    }
    let expose = |mut node: LogicalPlan| {
        if let LogicalPlan::Join(join) = &mut node {
            remove_using_names(join);
        }
        Ok(Transformed::yes(node))
    };
    plan.transform_down(expose).data()
}

/// Declares that a merged column and the column that it copies determine each other, so that a
/// query may group by one and select the other. A computed one is determined by its operands.
fn declare_copies(mut projection: Projection) -> Result<Projection> {
    let mut dependencies = Vec::new();
    for (index, expr) in projection.expr.iter().enumerate() {
        let Expr::Alias(alias) = expr else { break };
        if let Some(original) = projection.expr.iter().position(|other| *other == *alias.expr) {
            dependencies.extend([(index, original), (original, index)].map(|(source, target)| {
                FunctionalDependence::new(vec![source], vec![target], false)
                    .with_mode(Dependency::Multi)
            }));
        } else {
            let sources = alias.expr.column_refs().into_iter().map(|column| {
                projection.expr.iter().position(|other| other.try_as_col() == Some(column))
            });
            dependencies.extend(sources.sorted().collect::<Option<_>>().map(|sources| {
                FunctionalDependence::new(sources, vec![index], false).with_mode(Dependency::Multi)
            }));
        }
    }
    let schema = Arc::unwrap_or_clone(projection.schema);
    projection.schema =
        Arc::new(schema.with_functional_dependencies(FunctionalDependencies::new(dependencies))?);
    Ok(projection)
}

/// Qualifies each unqualified name that means a merged column. DataFusion does that only after
/// the binder has needed its type.
pub(super) fn qualify_merged_columns(expr: Expr, schema: &DFSchema) -> Result<Expr> {
    let qualify = |node: Expr| {
        if let Expr::Column(Column { relation: None, name, .. }) = &node
            && let Some(merged) = find_merged_column(name, schema)
        {
            return Ok(Transformed::yes(merged));
        }
        Ok(Transformed::no(node))
    };
    expr.transform_up(qualify).data()
}

pub(super) fn find_merged_column(name: &str, schema: &DFSchema) -> Option<Expr> {
    let columns = schema.columns_with_unqualified_name(name).into_iter();
    columns.filter(is_merged).exactly_one().ok().map(Expr::Column)
}

/// Returns the merged column that copies `expr`, so that both are one grouping key, or else `expr`.
pub(super) fn prefer_merged_column(expr: &Expr, schema: &DFSchema) -> Expr {
    let get_source = |expr: &Expr| expr.try_as_col().and_then(get_source_name).map(str::to_owned);
    let merged = expr.try_as_col().and_then(|column| find_merged_column(&column.name, schema));
    merged.filter(|merged| get_source(merged) == get_source(expr)).unwrap_or_else(|| expr.clone())
}

/// Applies [`prefer_merged_column`] to each column of `expr`.
pub(super) fn prefer_merged_columns(expr: &Expr, schema: &DFSchema) -> Result<Expr> {
    let replace = |node: Expr| {
        let field = node.try_as_col().and_then(|it| schema.qualified_field_from_column(it).ok());
        Ok(Transformed::yes(prefer_merged_column(&field.map_or(node, Expr::from), schema)))
    };
    expr.clone().transform_up(replace).data()
}

/// Returns the name of the `FROM` item that supplies the values of `column`.
fn get_source_name(column: &Column) -> Option<&str> {
    let qualifier = column.relation.as_ref()?.table();
    Some(if is_merged(column) { qualifier.split_once(SOURCE_SEPARATOR)?.1 } else { qualifier })
}

/// Returns the name of the `FROM` item that has `column`, which for a merged one is its join's marker.
pub(super) fn get_item_name(column: &Column) -> Option<&str> {
    let qualifier = column.relation.as_ref()?.table();
    Some(if is_merged(column) { qualifier.split_once(SOURCE_SEPARATOR)?.0 } else { qualifier })
}

/// Removes from the join `plan` the columns that its merged columns hide from `*`.
pub(super) fn hide_merged_keys(plan: LogicalPlan) -> Result<LogicalPlan> {
    let columns = expand_wildcard(plan.schema(), &plan, None)?;
    expose_join_keys(LogicalPlanBuilder::from(plan).project(columns)?.build()?)
}

pub(super) fn is_merged(column: &Column) -> bool {
    column.relation.as_ref().is_some_and(|relation| relation.table().starts_with(markers::USING))
}
