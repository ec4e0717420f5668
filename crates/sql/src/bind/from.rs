//! The `FROM` clause: its items, their aliases, and what each of them can read.

use std::mem;

use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Result, TableReference};
use datafusion::functions::math::expr_fn::random;
use datafusion::logical_expr::{JoinType, LogicalPlan, LogicalPlanBuilder, lit};
use datafusion::sql::sqlparser::ast::{
    TableAlias, TableFactor, TableSample, TableSampleKind, TableSampleMethod, TableSampleQuantity,
    TableWithJoins,
};
use shoal_core::ErrorKind;
use shoal_functions::deadline::check_deadline;
use shoal_functions::error::wrap_error;

use super::resolution::{get_presence_column, list_visible_columns};
use super::scope::FromItem;
use super::views::origins::check_positions;
use super::{Binder, BoundQuery, OutputColumn, create_invalid_error, wrap_parse_error};
use crate::dialects::Dialect;
use crate::optimize::plans::{
    add_filter, create_join, create_projection, grow_stack, list_columns, name_expression,
};
use crate::parse::{fold_identifier, parse_table_mention};
use crate::types::{Bound, create_unsupported_error};

/// A plan, and the `FROM` items that read its columns.
pub(super) struct BoundRelation {
    pub(super) plan: LogicalPlan,
    pub(super) items: Vec<FromItem>,
}

impl Binder<'_> {
    /// Returns the product of `tables`, and makes their items visible in the current scope.
    pub(super) fn bind_from(&mut self, tables: &[TableWithJoins]) -> Result<LogicalPlan> {
        let mut product = None;
        for table in tables {
            let BoundRelation { plan, items } = self.bind_joins(table)?;
            self.check_item_names(&self.get_scope().items, &items)?;
            self.get_scope_mut().items.extend(items);
            product = Some(match product {
                Some(left) => LogicalPlan::Join(create_join(left, plan, JoinType::Inner, [])?),
                None => plan,
            });
        }
        product.map_or_else(|| LogicalPlanBuilder::empty(true).build(), Ok)
    }

    /// Two items can have one name only if they are tables of different namespaces.
    pub(super) fn check_item_names(&self, earlier: &[FromItem], later: &[FromItem]) -> Result<()> {
        for item in later.iter().filter(|_| self.typer.dialect == Dialect::Postgres) {
            let is_conflict = |other: &FromItem| {
                let namespaces = item.namespace.as_ref().zip(other.namespace.as_ref());
                other.name == item.name && namespaces.is_none_or(|(left, right)| left == right)
            };
            if let Some(name) = item.name.as_ref().filter(|_| earlier.iter().any(is_conflict)) {
                let message = format!("table name {name:?} is specified more than once");
                return Err(create_invalid_error(message));
            }
        }
        Ok(())
    }

    /// Calls `bind` while exactly `items` are visible in the current scope.
    pub(super) fn run_with_items<T>(
        &mut self,
        items: &mut Vec<FromItem>,
        bind: impl FnOnce(&mut Self) -> T,
    ) -> T {
        mem::swap(&mut self.get_scope_mut().items, items);
        let result = bind(self);
        mem::swap(&mut self.get_scope_mut().items, items);
        result
    }

    /// The visible items of the current scope are those that precede `factor`.
    pub(super) fn bind_factor(&mut self, factor: &TableFactor) -> Result<BoundRelation> {
        check_deadline()?;
        let mention = parse_table_mention(factor).map_err(wrap_parse_error)?;
        let (mut relation, sample) = match factor {
            TableFactor::Table { alias, sample, .. } if let Some(mention) = &mention => {
                (self.bind_named_relation(mention, alias.as_ref())?, sample)
            }
            TableFactor::Derived { lateral, subquery, alias, sample } => {
                let query = match lateral {
                    true => self.bind_query(subquery)?,
                    false => self.run_with_items(&mut Vec::new(), |binder| {
                        binder.reuse_qualifiers(|it| it.bind_query(subquery))
                    })?,
                };
                (self.create_relation(query, None, alias.as_ref())?, sample)
            }
            TableFactor::NestedJoin { table_with_joins, alias } => {
                let join = grow_stack(|| self.bind_joins(table_with_joins))?;
                return alias.iter().try_fold(join, rename_join);
            }
            _ if self.typer.dialect == Dialect::Spark => {
                return Err(Dialect::Spark.wrap_refusal("a table function or PIVOT"));
            }
            _ => return self.bind_function_factor(factor),
        };
        if let Some(sample) = sample {
            let condition = random().lt(lit(parse_percentage(sample)? / 100.0));
            let condition = self.add_volatile(Bound::from_condition(condition))?;
            relation.plan = add_filter(relation.plan, [condition.expr])?;
        }
        Ok(relation)
    }

    /// Makes `query` one item of the current scope, which is called `name` unless it has an `alias`.
    pub(super) fn create_relation(
        &mut self,
        query: BoundQuery,
        name: Option<&str>,
        alias: Option<&TableAlias>,
    ) -> Result<BoundRelation> {
        let name = alias.map(|alias| fold_identifier(&alias.name)).or(name.map(str::to_owned));
        let qualifier = self.namespace.create_qualifier(name.as_deref().unwrap_or("subquery"));
        let BoundQuery { plan, mut columns } = query.add_qualifier(qualifier.clone())?;
        self.get_scope_mut().add_input(plan.schema());
        alias.into_iter().try_for_each(|alias| rename_columns(&mut columns, alias))?;
        let item = FromItem { name, columns, qualifiers: vec![qualifier], ..FromItem::default() };
        Ok(BoundRelation { plan, items: vec![item] })
    }

    /// Adds to the plan of the current `FROM` clause the presence columns that whole rows have read.
    pub(super) fn add_presence_columns(&self, plan: LogicalPlan) -> Result<LogicalPlan> {
        match &self.get_scope().presence_qualifiers[..] {
            [] => Ok(plan),
            qualifiers => Ok(add_presence_columns(plan, qualifiers)?.data),
        }
    }
}

fn add_presence_columns(
    plan: LogicalPlan,
    qualifiers: &[TableReference],
) -> Result<Transformed<LogicalPlan>> {
    match &plan {
        LogicalPlan::SubqueryAlias(relation) if qualifiers.contains(&relation.alias) => {
            let mut exprs = list_columns(plan.schema());
            exprs.push(name_expression(lit(true), get_presence_column(&relation.alias)));
            create_projection(plan, exprs).map(Transformed::yes)
        }
        LogicalPlan::SubqueryAlias(_) => Ok(Transformed::no(plan)),
        _ => plan
            .map_children(|input| grow_stack(|| add_presence_columns(input, qualifiers)))?
            .map_data(LogicalPlan::recompute_schema),
    }
}

/// The alias of a join hides the names of the items inside it.
fn rename_join(join: BoundRelation, alias: &TableAlias) -> Result<BoundRelation> {
    let mut columns: Vec<_> = list_visible_columns(&join.items).cloned().collect();
    rename_columns(&mut columns, alias)?;
    let qualifiers = join.items.into_iter().flat_map(|item| item.qualifiers).collect();
    let name = Some(fold_identifier(&alias.name));
    let item = FromItem { name, columns, qualifiers, ..FromItem::default() };
    Ok(BoundRelation { plan: join.plan, items: vec![item] })
}

/// Columns beyond those that `alias` lists keep their names.
pub(super) fn rename_columns(columns: &mut [OutputColumn], alias: &TableAlias) -> Result<()> {
    if alias.columns.len() > columns.len() {
        return Err(create_invalid_error(format!(
            "{:?} has {} columns, but {} names are given",
            fold_identifier(&alias.name),
            columns.len(),
            alias.columns.len()
        )));
    }
    check_positions(&columns[..alias.columns.len()])?;
    for (column, definition) in columns.iter_mut().zip(&alias.columns) {
        column.name = fold_identifier(&definition.name);
    }
    Ok(())
}

/// Both methods of `TABLESAMPLE` select each row independently.
fn parse_percentage(sample: &TableSampleKind) -> Result<f64> {
    if let TableSampleKind::AfterTableAlias(sample) = sample
        && let TableSample {
            name: Some(TableSampleMethod::Bernoulli | TableSampleMethod::System),
            quantity: Some(TableSampleQuantity { value, unit: None, .. }),
            seed: None,
            offset: None,
            ..
        } = &**sample
    {
        let percentage = value.to_string().parse().ok().filter(|it| (0.0..=100.0).contains(it));
        return percentage.ok_or_else(|| {
            let message = format!("the sample percentage {value} is not a literal from 0 to 100");
            wrap_error(ErrorKind::InvalidParameter, message)
        });
    }
    Err(create_unsupported_error("TABLESAMPLE with REPEATABLE, or other than BERNOULLI or SYSTEM,"))
}
