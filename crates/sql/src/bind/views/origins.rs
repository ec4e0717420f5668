//! Gives a view the columns that its sources had at its creation, and refuses each use of them whose
//! original meaning is lost or unknown.

use std::sync::Arc;

use datafusion::common::{DataFusionError, Result};
use datafusion::logical_expr::lit;
use shoal_functions::error::convert_error;
use shoal_functions::fallible::RAISE;

use super::create_stale_error;
use crate::bind::resolution::list_visible_columns;
use crate::bind::scope::FromItem;
use crate::bind::{Binder, OutputColumn};
use crate::tables::views::binding::{MappedColumn, SourceMapping};
use crate::types::{TEXT, call_kernel};

/// A column of a view's source whose schema may have changed.
#[derive(Clone, Debug)]
pub(crate) struct ColumnOrigin {
    source: Arc<SourceMapping>,
    index: usize,
}

impl ColumnOrigin {
    fn get_column(&self) -> &MappedColumn {
        &self.source.columns[self.index]
    }

    fn create_error(&self) -> DataFusionError {
        let name = &self.source.source_name;
        create_stale_error(if self.source.has_known_schema {
            format!(
                "a column of {name:?} that it depends on was moved, renamed or dropped after its creation"
            )
        } else {
            format!(
                "its result depends on the columns that {name:?} had at its creation, which the \
                 metadata does not record; recreate the view"
            )
        })
    }
}

impl OutputColumn {
    fn check_origin(&self, is_valid: impl FnOnce(&ColumnOrigin) -> bool) -> Result<()> {
        self.origin.as_ref().filter(|it| !is_valid(it)).map_or(Ok(()), |it| Err(it.create_error()))
    }

    pub(super) fn check_not_dropped(&self) -> Result<()> {
        self.check_origin(|origin| origin.get_column().current_index.is_some())
    }

    fn has_same_source(&self, other: &Self) -> bool {
        self.origin
            .as_ref()
            .zip(other.origin.as_ref())
            .is_some_and(|(left, right)| Arc::ptr_eq(&left.source, &right.source))
    }
}

impl Binder<'_> {
    /// Replaces the current columns of `item` with those of `source`.
    pub(in crate::bind) fn restore_original_columns(
        &self,
        item: &mut FromItem,
        source: &Arc<SourceMapping>,
    ) -> Result<()> {
        // As in PostgreSQL, a whole row has the current columns.
        let fields = item.columns.iter().map(|it| (it.name.clone(), it.value.clone()));
        item.row = Some(self.typer.create_row(fields.collect())?);
        let restore_column = |(index, column): (usize, &MappedColumn)| {
            let origin = ColumnOrigin { source: Arc::clone(source), index };
            let value = match column.current_index {
                Some(current_index) => item.columns[current_index].value.clone(),
                // The optimiser removes it, unless a `*` passes it to an operator that reads it.
                None => {
                    let error = convert_error(origin.create_error());
                    let message = format!("a view cannot be read: {error}");
                    call_kernel(RAISE, [lit(error.kind.get_sqlstate()), lit(message)], &TEXT)?
                }
            };
            Ok(OutputColumn { origin: Some(origin), ..OutputColumn::new(&column.name, value) })
        };
        item.columns =
            source.columns.iter().enumerate().map(restore_column).collect::<Result<_>>()?;
        Ok(())
    }

    /// Checks that the name which denotes `column`, of the scope at `level`, did so at the view's creation.
    pub(in crate::bind) fn check_original_name(
        &self,
        column: &OutputColumn,
        level: usize,
        is_qualified: bool,
    ) -> Result<()> {
        column.check_not_dropped()?;
        if is_qualified || self.sources.mappings.is_empty() {
            return Ok(());
        }
        let is_name = |name: &String| self.is_same_name(name, &column.name);
        for inner in
            self.scopes[level + 1..].iter().flat_map(|scope| list_visible_columns(&scope.items))
        {
            inner.check_origin(|it| {
                it.source.former_names.as_ref().is_some_and(|names| !names.iter().any(is_name))
            })?;
        }
        let mut outer_columns =
            self.scopes[..level].iter().flat_map(|scope| list_visible_columns(&scope.items));
        column.check_origin(|it| {
            !it.get_column().is_optional || !outer_columns.any(|outer| is_name(&outer.name))
        })
    }
}

/// Returns the index of the first of `columns` that may have had another index at the view's
/// creation, and the origin that causes this.
fn find_unknown_position(columns: &[OutputColumn]) -> Option<(usize, &ColumnOrigin)> {
    columns.iter().enumerate().find_map(|(index, column)| {
        let origin = column.origin.as_ref()?;
        if origin.index >= origin.source.known_position_count {
            return Some((index, origin));
        }
        let may_be_narrower = origin.source.former_names.as_ref().is_none_or(|it| !it.is_empty());
        (may_be_narrower && !columns.get(index + 1)?.has_same_source(column))
            .then_some((index + 1, origin))
    })
}

/// For a construct that reads all of `columns` by position.
pub(in crate::bind) fn check_positions(columns: &[OutputColumn]) -> Result<()> {
    find_unknown_position(columns).map_or(Ok(()), |(_, origin)| Err(origin.create_error()))
}

/// For a construct that compares or collects all of `columns`, in any order.
pub(in crate::bind) fn check_column_set(columns: &[OutputColumn]) -> Result<()> {
    columns.iter().try_for_each(|column| column.check_origin(|it| it.source.has_known_columns))
}

/// For a set operation, which pairs the columns of `left` and `right` by position.
pub(in crate::bind) fn check_column_pairs(
    left: &[OutputColumn],
    right: &[OutputColumn],
) -> Result<()> {
    for (start, origin) in [left, right].into_iter().filter_map(find_unknown_position) {
        let is_paired_by_name = |(left, right): (&OutputColumn, &OutputColumn)| {
            left.name == right.name
                && (origin.source.can_pair_by_name || left.has_same_source(right))
        };
        if !left.iter().zip(right).skip(start).all(is_paired_by_name) {
            return Err(origin.create_error());
        }
    }
    Ok(())
}
