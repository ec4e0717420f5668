//! Binds the query of a view in place of its name.

mod computed_columns;
mod declared_columns;
pub(super) mod origins;
mod query_types;

use datafusion::common::{DataFusionError, Result};
use shoal_core::ErrorKind;
use shoal_functions::datetime::parse_zone;
use shoal_functions::error::{convert_error, wrap_error};

use super::{Binder, BoundQuery, wrap_parse_error};
use crate::dialects::Dialect;
use crate::tables::views::{PinnedView, attach_view_name, check_view_limits};

const STALE_MESSAGE: &str = "its query no longer matches its schema";

impl<'a> Binder<'a> {
    pub(crate) fn bind_view(&mut self, view: &'a PinnedView) -> Result<BoundQuery> {
        self.view_count += 1;
        check_view_limits(self.view_count, 0).map_err(wrap_parse_error)?;
        let dialect = view.body.dialect;
        let has_same_dialect = dialect == self.typer.dialect;
        let binding = view.definition.creation_binding.as_ref();
        let zone =
            binding.filter(|_| dialect == Dialect::Postgres).map(|it| parse_zone(&it.time_zone));
        let result = self.run_isolated(&view.sources, dialect, |binder| {
            binder.typer.literal_zone = zone.transpose()?;
            let query = binder.bind_result_query(&view.body.query.parsed.tree)?;
            binder.project_declared_columns(view, query, has_same_dialect)
        });
        result.map_err(|error| {
            let mut error = convert_error(error);
            // The engine has accepted the call, through an implicit cast or another signature.
            if dialect != Dialect::Postgres && error.kind == ErrorKind::UndefinedFunction {
                error = dialect.create_refusal(format!("a call ({error})"));
            }
            wrap_parse_error(attach_view_name(&view.name, error))
        })
    }
}

fn create_stale_error(cause: String) -> DataFusionError {
    wrap_error(ErrorKind::InvalidQuery, format!("{STALE_MESSAGE}: {cause}"))
}
