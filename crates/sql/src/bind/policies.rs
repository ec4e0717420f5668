//! Applies a user's row filters and column masks to a table.

use std::collections::BTreeMap;
use std::mem;

use datafusion::common::{Result, ScalarValue};
use datafusion::logical_expr::{LogicalPlanBuilder, lit};
use itertools::Itertools;
use shoal_core::{ErrorKind, is_null_mask};
use shoal_functions::error::wrap_error;

use super::policy_errors::suppress_errors;
use super::scope::Clause;
use super::{Binder, BoundQuery, wrap_parse_error};
use crate::ColumnRule;
use crate::convert_error;
use crate::dialects::Dialect;
use crate::parse::{deny_policy_table, may_have_subquery};
use crate::tables::PinnedPolicy;
use crate::types::CharType;

impl<'a> Binder<'a> {
    /// A policy sees the default settings, so that its user cannot change its meaning.
    pub(super) fn bind_policy(&mut self, policy: &'a PinnedPolicy) -> Result<BoundQuery> {
        let session = self.typer.session.without_settings();
        let session = mem::replace(&mut self.typer.session, session);
        let query = self.run_isolated(&policy.sources, Dialect::Postgres, |binder| {
            binder.is_in_policy = true;
            let mut query = policy.query.inspect_tree(|tree| binder.bind_query(tree))?;
            query.plan = suppress_errors(query.plan)?;
            let mut query = binder.apply_masks(query, &policy.column_masks)?;
            // A mask's subquery becomes a join, whose other input has values that the user cannot read.
            if policy.column_masks.values().any(|it| may_have_subquery(it)) {
                let builder = LogicalPlanBuilder::from(query.plan);
                query.plan = builder.limit_by_expr(Some(lit(0_i64)), None)?.build()?;
            }
            Ok(query)
        });
        self.typer.session = session;
        self.typer.set_dialect(self.typer.dialect)?;
        query.map_err(|error| {
            wrap_parse_error(deny_policy_table(&policy.table, convert_error(error)))
        })
    }

    /// Returns whether the current scope is a `SELECT` of `create_policy_query`. A subquery of a filter or
    /// a mask is inside the `WHERE` clause or the select list of one.
    pub(super) fn is_in_policy_wrapper(&self) -> bool {
        let mut enclosing_scopes = self.scopes.iter().skip(1).rev().skip(1);
        self.is_in_policy && enclosing_scopes.all(|it| it.clause == Clause::From)
    }

    /// Must follow the expansion of `*`. In a policy's wrapper, that passes on the stored text of JSON, which
    /// cannot fail and suits any dialect. The filters and masks are bound next, and need the declared types.
    pub(super) fn parse_policy_columns(&mut self) -> Result<()> {
        if self.is_in_policy_wrapper() {
            let mut items = mem::take(&mut self.get_scope_mut().items);
            items.iter_mut().try_for_each(|it| self.parse_json_columns(&mut it.columns))?;
            self.get_scope_mut().items = items;
        }
        Ok(())
    }

    /// The last columns of `query` are the values of `column_masks`. Each keeps its column's type.
    fn apply_masks(
        &self,
        mut query: BoundQuery,
        column_masks: &BTreeMap<String, String>,
    ) -> Result<BoundQuery> {
        let masks = query.columns.split_off(query.columns.len() - column_masks.len());
        let mut values = query.list_values();
        for ((name, text), mask) in column_masks.iter().zip(masks) {
            let indexes = query.columns.iter().positions(|it| it.name == *name).collect_vec();
            if indexes.is_empty() {
                let message = format!("the masked column {name:?} does not exist");
                return Err(wrap_error(ErrorKind::UndefinedColumn, message));
            }
            for index in indexes {
                // A mask's text need not be JSON.
                query.columns[index]
                    .rule
                    .take_if(|it| matches!(it, ColumnRule::Json | ColumnRule::Jsonb));
                let char_type = values[index].get_char_type();
                let char_type = char_type.map(|it| CharType { is_trimmed: false, ..it });
                values[index] = values[index].clone().with_char_type(char_type);
                let (value, target) = (mask.value.clone(), values[index].get_type());
                values[index].expr = match value.get_type() == target {
                    true => value.expr,
                    false if is_null_mask(text) => lit(ScalarValue::try_from(target)?),
                    false => self.typer.bind_try_cast(value, target)?.expr,
                };
            }
        }
        self.project_query(query, values)
    }
}
