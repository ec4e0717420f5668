//! `ORDER BY … LIMIT`: decodes only the rows whose first key can be among the first rows.

use datafusion::common::Result;
use datafusion::physical_expr::LexOrdering;
use datafusion::physical_plan::sorts::sort::sort_batch;
use shoal_vector::{Selection, VectorBatch};

use super::{SortKey, evaluate};
use crate::create_fallback_error;
use crate::top_rows::compute_ranks;

/// Sorting more rows would take long without a preemption point.
const MAX_CANDIDATE_COUNT: usize = 32 << 10;

pub(super) fn select_top_rows(
    (first_key, options): &SortKey,
    ordering: &LexOrdering,
    limit: usize,
    rows: &VectorBatch,
) -> Result<VectorBatch> {
    let mut candidates = Selection::new(rows.get_row_count());
    if (1..rows.get_row_count()).contains(&limit) {
        let ranks = compute_ranks(&evaluate(first_key, rows)?.encode_values(), *options)?;
        let threshold = *ranks.clone().select_nth_unstable(limit - 1).1;
        candidates.retain_values(&ranks, move |rank| rank <= threshold);
    }
    if candidates.get_selected_count() > MAX_CANDIDATE_COUNT {
        return Err(create_fallback_error("many rows tie in their first sort key"));
    }
    let candidates = rows.take_rows(&candidates.list_indices())?.to_batch()?;
    Ok(sort_batch(&candidates, ordering, Some(limit))?.into())
}
