//! Compares a data file's footer with its entry in a manifest.

use shoal_core::Result;

use crate::error::create_corrupt_error;
use crate::footer::Footer;
use crate::projection::Projection;
use crate::pruning::find_integer_bounds;
use crate::{ScanContext, ScanSpec, Split, get_field_id};

/// Fails if the file of `split` is not the one that the table's metadata describes. Some writers
/// record a wrong size or a wrong row count, so both must differ.
///
/// The sizes of the columns are no evidence: they also change if the same rows are encoded again.
pub(crate) async fn check_file_totals(
    context: &ScanContext,
    split: &Split,
    footer: &Footer,
) -> Result<()> {
    let Some(expected_count) = split.file_row_count else { return Ok(()) };
    if expected_count != footer.row_count
        && let Some(size) = find_changed_size(context, split).await?
    {
        let cause = format!(
            "it was overwritten: it has {} rows in {size} bytes, but its manifest records {} rows \
             in {} bytes",
            footer.row_count, expected_count, split.file_size
        );
        return Err(create_corrupt_error(&split.url, cause));
    }
    Ok(())
}

/// Returns the size of the file of `split`, if its manifest records another.
async fn find_changed_size(context: &ScanContext, split: &Split) -> Result<Option<u64>> {
    let object = Box::pin(context.get_storage(split).head_optional(&split.url)).await?;
    Ok(object.map(|object| object.size).filter(|&size| size != split.file_size))
}

/// Fails if `footer` has values outside the bounds in its manifest, and either such bounds have
/// pruned other files of the scan or the file's size differs too. Some writers record wrong bounds
/// for intact files, such as iceberg-rust 0.5 for those with several row groups.
pub(crate) async fn check_column_bounds(
    context: &ScanContext,
    spec: &ScanSpec,
    split: &Split,
    footer: &Footer,
    projection: &Projection,
) -> Result<()> {
    let mut is_size_verified = false;
    for &(field_id, lower, upper) in &split.column_bounds {
        let column = projection.columns.iter().find(|it| get_field_id(&it.field) == Some(field_id));
        let Some((column, index)) = column.and_then(|it| Some((it, it.find_unconverted_index()?)))
        else {
            continue;
        };
        // After a rename, the name mapping may select another column than the one that was measured.
        if !footer.schema.descriptor.column(index).self_type().get_basic_info().has_id() {
            continue;
        }
        // Some writers record zeros as the bounds of a chunk without values.
        let has_values = |&row_group_index: &usize| {
            let row_group = footer.metadata.row_group(row_group_index);
            let null_count =
                row_group.column(index).statistics().and_then(|it| it.null_count_opt());
            null_count != Some(row_group.num_rows() as u64)
        };
        let row_groups = footer.list_row_groups(split).filter(has_values);
        let mut bounds = row_groups.filter_map(|it| find_integer_bounds(footer, it, index));
        let Some((min, max)) = bounds.find(|&(min, max)| min < lower || max > upper) else {
            continue;
        };
        if spec.pruning_field_ids.contains(&field_id)
            || !is_size_verified && find_changed_size(context, split).await?.is_some()
        {
            let cause = format!(
                "it was overwritten, or its manifest is wrong: column \"{}\" has the stored values \
                 {min} and {max}, but the manifest's bounds are {lower} and {upper}",
                column.field.name()
            );
            return Err(create_corrupt_error(&split.url, cause));
        }
        is_size_verified = true;
    }
    Ok(())
}
