//! Joins, and the merged columns of `USING` and `NATURAL`.

use datafusion::common::Result;
use datafusion::logical_expr::utils::conjunction;
use datafusion::logical_expr::{Expr, JoinType, LogicalPlan, LogicalPlanBuilder, Operator};
use datafusion::sql::sqlparser::ast::{self, JoinConstraint, JoinOperator, TableWithJoins};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;

use super::from::BoundRelation;
use super::resolution::list_visible_columns;
use super::scope::FromItem;
use super::views::origins::check_column_set;
use super::{Binder, OutputColumn, create_invalid_error};

use crate::dialects::Dialect;
use crate::optimize::plans::create_join;
use crate::parse::split_using_list;
use crate::types::{Bound, create_unsupported_error};

impl Binder<'_> {
    pub(super) fn bind_joins(&mut self, table: &TableWithJoins) -> Result<BoundRelation> {
        let first = self.bind_factor(&table.relation)?;
        table.joins.iter().try_fold(first, |left, join| self.bind_join(left, join))
    }

    fn bind_join(&mut self, left: BoundRelation, join: &ast::Join) -> Result<BoundRelation> {
        let (join_type, constraint) = Self::classify_join(&join.join_operator)?;
        let earlier_count = self.get_scope().items.len();
        self.get_scope_mut().items.extend(left.items);
        let right = self.bind_factor(&join.relation)?;
        let mut items = self.get_scope_mut().items.split_off(earlier_count);
        self.check_item_names(&items, &right.items)?;
        let left_count = items.len();
        items.extend(right.items);

        let (conditions, merged_items) = match constraint {
            JoinConstraint::On(condition) => {
                if join_type == JoinType::Inner {
                    self.record_filter_conjuncts(condition);
                }
                (vec![self.bind_join_condition(condition, &mut items)?], Vec::new())
            }
            JoinConstraint::None => Default::default(),
            _ => self.merge_columns(constraint, join_type, items.split_at_mut(left_count))?,
        };
        let plan = match &join.join_operator {
            JoinOperator::AsOf { match_condition, .. } => {
                let match_condition = self.bind_join_condition(match_condition, &mut items)?;
                LogicalPlanBuilder::from(left.plan)
                    .asof_join_on(right.plan, conjunction(conditions), match_condition)?
                    .build()?
            }
            _ => LogicalPlan::Join(create_join(left.plan, right.plan, join_type, conditions)?),
        };
        let padded_range = match join_type {
            JoinType::LeftSemi | JoinType::LeftAnti => {
                items.truncate(left_count);
                return Ok(BoundRelation { plan, items });
            }
            JoinType::RightSemi | JoinType::RightAnti => {
                return Ok(BoundRelation { plan, items: items.split_off(left_count) });
            }
            JoinType::Left => left_count..items.len(),
            JoinType::Right => 0..left_count,
            JoinType::Full => 0..items.len(),
            _ => 0..0,
        };
        for (index, item) in items.iter_mut().enumerate() {
            item.is_padded |= padded_range.contains(&index);
            item.needs_qualifier |= !merged_items.is_empty();
        }
        items.extend(merged_items);
        Ok(BoundRelation { plan, items })
    }

    fn classify_join(operator: &JoinOperator) -> Result<(JoinType, &JoinConstraint)> {
        use JoinOperator as Sql;
        let (join_type, constraint) = match operator {
            Sql::CrossJoin(constraint @ JoinConstraint::None) => {
                return Ok((JoinType::Inner, constraint));
            }
            Sql::AsOf { constraint, .. } => return Ok((JoinType::Left, constraint)),
            Sql::Join(constraint) | Sql::Inner(constraint) => (JoinType::Inner, constraint),
            Sql::Left(constraint) | Sql::LeftOuter(constraint) => (JoinType::Left, constraint),
            Sql::Right(constraint) | Sql::RightOuter(constraint) => (JoinType::Right, constraint),
            Sql::FullOuter(constraint) => (JoinType::Full, constraint),
            Sql::LeftSemi(constraint) => (JoinType::LeftSemi, constraint),
            Sql::RightSemi(constraint) => (JoinType::RightSemi, constraint),
            Sql::LeftAnti(constraint) => (JoinType::LeftAnti, constraint),
            Sql::RightAnti(constraint) => (JoinType::RightAnti, constraint),
            _ => return Err(create_unsupported_error("this kind of join")),
        };

        Ok((join_type, constraint))
    }

    fn bind_join_condition(
        &mut self,
        condition: &ast::Expr,
        items: &mut Vec<FromItem>,
    ) -> Result<Expr> {
        self.run_with_items(items, |binder| binder.bind_condition(condition, "JOIN"))
    }

    /// Returns the conditions of `USING` or `NATURAL`, and the items that have the join's columns.
    fn merge_columns(
        &mut self,
        constraint: &JoinConstraint,
        join_type: JoinType,
        (left_items, right_items): (&mut [FromItem], &mut [FromItem]),
    ) -> Result<(Vec<Expr>, Vec<FromItem>)> {
        let items = left_items.iter().chain(&*right_items);
        let qualifiers = items.flat_map(|it| it.qualifiers.clone()).collect();
        let [mut left, mut right] = [&*left_items, right_items]
            .map(|items| list_visible_columns(items).cloned().collect_vec());
        let (names, alias) = match constraint {
            JoinConstraint::Using(list) => split_using_list(list),
            _ => {
                self.check_natural_join()?;
                [&left, &right].into_iter().try_for_each(|it| check_column_set(it))?;
                let is_common =
                    |name: &String| right.iter().any(|it| self.is_same_name(&it.name, name));
                (left.iter().map(|it| it.name.clone()).filter(is_common).collect(), None)
            }
        };
        let is_trino = self.typer.dialect == Dialect::Trino;
        let (mut conditions, mut columns) = (Vec::new(), Vec::new());
        for name in &names {
            let mut left = self.take_join_column(&mut left, name, "left")?;
            let right = self.take_join_column(&mut right, name, "right")?;
            left.merge_rule(&right);
            let right = right.value;
            let condition =
                self.typer.compare_in_dialect(left.value.clone(), Operator::Eq, right.clone());
            conditions.push(condition?.expr);
            columns.push(OutputColumn {
                name: if is_trino { name.clone() } else { left.name },
                value: self.merge_values(left.value, right, join_type)?,
                ..left
            });
        }
        for item in left_items.iter_mut().chain(right_items).filter(|_| is_trino) {
            item.merged_names.extend_from_slice(&names);
        }
        let alias_item = alias.map(|name| FromItem {
            name: Some(name),
            columns: columns.clone(),
            needs_qualifier: true,
            qualifiers,
            ..FromItem::default()
        });
        let item = FromItem { columns: [columns, left, right].concat(), ..FromItem::default() };
        Ok((conditions, alias_item.into_iter().chain([item]).collect()))
    }

    fn take_join_column(
        &self,
        columns: &mut Vec<OutputColumn>,
        name: &str,
        side: &str,
    ) -> Result<OutputColumn> {
        let indexes =
            columns.iter().positions(|it| self.is_same_name(&it.name, name)).collect_vec();
        let describe = |problem| format!("column {name:?} of USING {problem} in the {side} table");
        match indexes[..] {
            [index] => Ok(columns.remove(index)),
            [] => Err(wrap_error(ErrorKind::UndefinedColumn, describe("does not exist"))),
            _ => Err(create_invalid_error(describe("is ambiguous"))),
        }
    }

    /// The result is an expression, so that it is the same grouping key as the column that it copies.
    fn merge_values(&self, left: Bound, right: Bound, join_type: JoinType) -> Result<Bound> {
        let sql_type = self.typer.find_column_type(&[&left, &right], "USING")?;
        let has_left_type = left.sql_type.data_type == sql_type.data_type;
        let has_right_type = right.sql_type.data_type == sql_type.data_type;
        let (left, right) = (
            self.typer.coerce_column(left, &sql_type)?,
            self.typer.coerce_column(right, &sql_type)?,
        );
        match join_type {
            JoinType::Full => {
                self.typer.bind_coalesce(vec![left, right]).map(|it| Bound { sql_type, ..it })
            }
            JoinType::Right => Ok(right),
            JoinType::Inner if has_right_type && !has_left_type => Ok(right),
            _ => Ok(left),
        }
    }
}
