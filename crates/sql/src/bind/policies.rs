//! Applies a user's row filters and column masks to a table.

use std::mem;

use datafusion::common::Result;
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::error::wrap_error;

use super::policy_errors::suppress_errors;
use super::{Binder, BoundQuery, wrap_parse_error};
use crate::convert_error;
use crate::dialects::Dialect;
use crate::parse::deny_policy_table;
use crate::tables::PinnedPolicy;

impl<'a> Binder<'a> {
    /// A policy sees the default settings, so that its user cannot change its meaning.
    pub(super) fn bind_policy(&mut self, policy: &'a PinnedPolicy) -> Result<BoundQuery> {
        let session = self.typer.session.without_settings();
        let session = mem::replace(&mut self.typer.session, session);
        let query = self.run_isolated(&policy.sources, Dialect::Postgres, |binder| {
            let mut query = policy.query.inspect_tree(|tree| binder.bind_query(tree))?;
            query.plan = suppress_errors(query.plan)?;
            binder.apply_masks(query, &policy.masked_columns)
        });
        self.typer.session = session;
        self.typer.set_dialect(self.typer.dialect)?;
        query.map_err(|error| {
            wrap_parse_error(deny_policy_table(&policy.table, convert_error(error)))
        })
    }

    /// The last columns of `query` are the masks of `masked_columns`. Each keeps its column's type.
    fn apply_masks(&self, mut query: BoundQuery, masked_columns: &[String]) -> Result<BoundQuery> {
        let masks = query.columns.split_off(query.columns.len() - masked_columns.len());
        let mut values = query.list_values();
        for (name, mask) in masked_columns.iter().zip(masks) {
            let indexes = query.columns.iter().positions(|it| it.name == *name).collect_vec();
            if indexes.is_empty() {
                let message = format!("the masked column {name:?} does not exist");
                return Err(wrap_error(ErrorKind::UndefinedColumn, message));
            }
            for index in indexes {
                let (value, target) = (mask.value.clone(), values[index].get_type());
                values[index].expr = match value.get_type() == target {
                    true => value.expr,
                    false => self.typer.bind_try_cast(value, target)?.expr,
                };
            }
        }
        self.project_query(query, values)
    }
}
