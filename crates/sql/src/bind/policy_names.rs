//! Refuses the names in a policy whose meaning a schema change could alter without an error.
//!
//! In a subquery, an unqualified name denotes the innermost column that has it. If that column is renamed,
//! the name moves outwards, and if one is added, it moves inwards. Either turns `inner = outer` into a
//! condition that is always true.

use std::ops::ControlFlow;

use datafusion::common::Result;
use datafusion::sql::sqlparser::ast;
use shoal_traversal::visit_expressions;

use super::scope::{Clause, FromItem};
use super::{Binder, create_invalid_error};

impl Binder<'_> {
    /// Checks the unqualified `name`, which denotes a column of the scope at `level`.
    pub(super) fn check_policy_name(&self, name: &str, level: usize) -> Result<()> {
        if !self.is_in_policy || self.template_arguments.is_some() {
            return Ok(());
        }
        let scope = &self.scopes[level];
        let find_owner = |items: &[FromItem]| {
            let mut owners = items.iter().filter(|it| it.columns.iter().any(|it| it.name == name));
            let owner = owners.next()?.name.as_deref().unwrap_or("<alias>");
            Some(format!("{owner}.{name}"))
        };
        let qualified_name = find_owner(&scope.items).unwrap_or_default();
        if self.scopes[level + 1..].iter().any(|it| !it.items.is_empty()) {
            return Err(create_invalid_error(format!(
                "no table of its subquery has the column {name:?}; to read the outer table's, write \
                 {qualified_name}"
            )));
        }
        // A subquery that selects or groups by only an outer column would not need its own table.
        let is_own_column = scope.clause == Clause::GroupBy
            || scope.clause == Clause::Select && scope.item_has_one_name;
        match self.scopes[..level].iter().rev().find_map(|it| find_owner(&it.items)) {
            Some(outer_name) if !is_own_column => Err(create_invalid_error(format!(
                "the column {name:?} of its subquery is ambiguous; write {qualified_name} or {outer_name}"
            ))),
            _ => Ok(()),
        }
    }

    /// Must precede the binding of `item`, which is in the select list of the current scope.
    pub(super) fn enter_select_item(&mut self, item: &ast::SelectItem) {
        if !self.is_in_policy {
            return;
        }
        let mut name_count = 0;
        let _ = visit_expressions(item, |node| {
            name_count += usize::from(matches!(
                node,
                ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_)
            ));
            ControlFlow::<()>::Continue(())
        });
        self.get_scope_mut().item_has_one_name = name_count == 1;
    }

    /// Renaming a common column would silently remove its condition.
    pub(super) fn check_natural_join(&self) -> Result<()> {
        match self.is_in_policy {
            true => Err(create_invalid_error("it has a NATURAL join; list its columns with USING")),
            false => Ok(()),
        }
    }
}
