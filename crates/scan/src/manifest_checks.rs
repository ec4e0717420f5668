//! Compares a data file's footer with its entry in a manifest.

use shoal_core::{Error, Result};

use crate::error::create_corrupt_error;
use crate::footer::Footer;
use crate::projection::Projection;
use crate::pruning::find_integer_bounds;
use crate::{ScanContext, ScanSpec, Split, get_field_id};

/// Fails if the file of `split` is not the one that the table's metadata describes. Returns an error
/// that applies only if [`check_file_size`] confirms it, if there is one.
pub(crate) fn check_footer(
    spec: &ScanSpec,
    split: &Split,
    footer: &Footer,
    projection: &Projection,
) -> Result<Option<Error>> {
    if let Some(expected_count) = split.file_row_count.filter(|&it| it != footer.row_count) {
        let cause = format!(
            "it was overwritten, or its manifest is wrong: it has {} rows, but its manifest \
             records {expected_count}",
            footer.row_count
        );
        return Err(create_corrupt_error(&split.url, cause));
    }
    Ok(check_column_bounds(spec, split, footer, projection)?
        .or_else(|| compare_sizes(spec, split, footer)))
}

/// Returns an error if `footer` suggests another size than the table's metadata records. Some writers of
/// Iceberg record a wrong size, so there the sizes of the columns must differ too. Both differ in valid
/// tables whose files were encoded again without field IDs, to be read by a name mapping.
fn compare_sizes(spec: &ScanSpec, split: &Split, footer: &Footer) -> Option<Error> {
    // A listing, which gives the entity tag, has the real size.
    let is_size_reliable = spec.has_declared_types && split.e_tag.is_none();
    let has_ids = footer.schema.fields.iter().any(|it| get_field_id(it).is_some());
    let column_sizes = split.column_sizes.filter(|_| has_ids || spec.name_mapping.is_empty());
    let has_other_columns = column_sizes.is_some_and(|(column_count, byte_count)| {
        column_count as usize == footer.schema.descriptor.num_columns()
            && byte_count != footer.chunk_bytes
    });
    (footer.derived_file_size != split.file_size && (is_size_reliable || has_other_columns)).then(|| {
        let cause = format!(
            "it was overwritten: its size is not the {} bytes that the table's metadata records",
            split.file_size
        );
        create_corrupt_error(&split.url, cause)
    })
}

/// Fails with `error` if the file of `split` has another size than its manifest records. It sends at
/// most one request while `footer` is cached.
pub(crate) async fn check_file_size(
    context: &ScanContext,
    split: &Split,
    footer: &Footer,
    error: Error,
) -> Result<()> {
    let read_size =
        || async { context.get_storage(split)?.head(&split.url).await.map(|object| object.size) };
    let size = *footer.file_size.get_or_try_init(read_size).await?;
    if size == split.file_size { Ok(()) } else { Err(error) }
}

/// Fails if `footer` has values outside the bounds in its manifest, and such bounds have pruned other
/// files of the scan. Without pruning it returns the error: some writers record wrong bounds for intact
/// files, such as iceberg-rust 0.5 for those with several row groups.
fn check_column_bounds(
    spec: &ScanSpec,
    split: &Split,
    footer: &Footer,
    projection: &Projection,
) -> Result<Option<Error>> {
    let mut unconfirmed_error = None;
    for &(field_id, lower, upper) in &split.column_bounds {
        let column = projection.columns.iter().find(|it| get_field_id(&it.field) == Some(field_id));
        let Some((column, index)) = column.and_then(|it| Some((it, it.find_unconverted_index()?)))
        else {
            continue;
        };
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
        let cause = format!(
            "it was overwritten, or its manifest is wrong: column \"{}\" has the stored values \
             {min} and {max}, but the manifest's bounds are {lower} and {upper}",
            column.field.name()
        );
        let error = create_corrupt_error(&split.url, cause);
        // After a rename, the name mapping may select another column than the one that was measured.
        let has_id = footer.schema.descriptor.column(index).self_type().get_basic_info().has_id();
        if has_id && spec.pruning_field_ids.contains(&field_id) {
            return Err(error);
        }
        unconfirmed_error.get_or_insert(error);
    }
    Ok(unconfirmed_error)
}
