//! Reads Parquet delete files with the scan's own loader and decoder.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use shoal_core::Result;

use super::DeleteFile;
use super::key_table::GROWTH_DIVISOR;
use crate::conversion::{Conversion, Source};
use crate::decoder::RowGroupDecoder;
use crate::error::{create_corrupt_error, run_decoder};
use crate::loader::{Loader, SharedScan};
use crate::memory::Reservation;
use crate::stream::yield_once;
use crate::{ScanContext, ScanSpec};

/// The decoded size of the widest key.
const ROW_BYTES: usize = 24;

/// Calls `add_batch` with the index of each of `files` and each of its batches, in order.
/// `add_batch` returns the memory that it has used so far, which the result covers.
pub(super) async fn read_delete_files(
    context: &Arc<ScanContext>,
    spec: ScanSpec,
    files: &[DeleteFile],
    mut add_batch: impl FnMut(usize, &RecordBatch) -> Result<usize, ArrowError>,
) -> Result<Reservation> {
    let consumer = format!("decoding the delete files of one partition of {}", spec.table_name);
    let (mut reservation, mut memory_bytes) = (Reservation::default(), 0);
    context.counters.delete_loads.increment(files.len() as u64);
    let splits = files.iter().map(DeleteFile::create_split);
    let mut loader = Loader::new(Arc::new(SharedScan::new(Arc::new(spec), None)), splits.collect());
    while loader.has_input() {
        loader.load_row_groups(context).await?;
        while let Some(loaded) = loader.take_row_group() {
            let file_index = loaded.row_group.split_index;
            let (spec, split) = (&loader.scan.spec, &loader.splits[file_index]);
            if !loaded.row_group.projection.columns.iter().all(|column| is_stored(&column.source)) {
                let error = create_corrupt_error(&split.url, "the delete file lacks a key column");
                context.abandon_if_corrupt(split, &error);
                return Err(error);
            }
            let mut decoder = RowGroupDecoder::new(context, &loader.scan, split, loaded)?;
            while !decoder.is_finished() {
                let segment = decoder.read_segment(context, spec, split).await?;
                let growth_bytes =
                    memory_bytes / GROWTH_DIVISOR + segment.selection.get_row_count() * ROW_BYTES;
                reservation.grow_to(&consumer, (memory_bytes + growth_bytes) as u64)?;
                memory_bytes = run_decoder(&split.url, || {
                    Ok(add_batch(file_index, &segment.to_batch(&spec.schema)?)?)
                })
                .inspect_err(|error| context.abandon_if_corrupt(split, error))?;
                yield_once().await;
            }
        }
    }
    Ok(reservation)
}

/// An absent key column would read as NULL and delete the wrong rows.
fn is_stored(source: &Source) -> bool {
    match source {
        Source::File { conversion: Conversion::Struct(children), .. } => {
            children.iter().all(is_stored)
        }
        Source::File { .. } => true,
        Source::Absent { .. } => false,
    }
}
