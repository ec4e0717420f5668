//! Views.

use datafusion::common::Result;

use super::{Binder, BoundQuery};
use crate::types::create_unsupported_error;
use crate::views::PinnedView;

impl Binder<'_> {
    pub(super) fn bind_view(&mut self, _: &PinnedView) -> Result<BoundQuery> {
        Err(create_unsupported_error("a view"))
    }
}
