//! Reads Parquet delete files with the scan's own loader and decoder.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::error::ArrowError;
use shoal_core::{Error, ErrorKind, Result};

use super::DeleteFile;
use crate::conversion::{Conversion, Source};
use crate::decoder::RowGroupDecoder;
use crate::error::{create_corrupt_error, run_decoder};
use crate::loader::{Loader, SharedScan};
use crate::stream::yield_once;
use crate::{ScanContext, ScanSpec, Split};

/// A group whose decoded form is larger fails the query instead of the node.
const MAX_DECODED_BYTES: usize = 2 << 30;

/// Calls `add_batch` with the index of each of `files` and each of its batches, in order.
/// `add_batch` returns the memory that it has used so far.
pub(super) async fn read_delete_files(
    context: &ScanContext,
    spec: ScanSpec,
    files: &[DeleteFile],
    mut add_batch: impl FnMut(usize, &RecordBatch) -> Result<usize, ArrowError>,
) -> Result<()> {
    context.counters.delete_loads.increment(files.len() as u64);
    let splits = files.iter().map(|file| Split {
        generation: file.generation,
        ..Split::new(file.url.clone(), file.file_size.max(1), 0)
    });
    let mut loader = Loader::new(Arc::new(SharedScan::new(Arc::new(spec), None)), splits.collect());
    while loader.can_load(context) {
        loader.load_row_groups(context).await?;
        while let Some(loaded) = loader.take_row_group() {
            let file_index = loaded.row_group.split_index;
            let (spec, split) = (&loader.scan.spec, &loader.splits[file_index]);
            if !loaded.row_group.projection.columns.iter().all(|column| is_stored(&column.source)) {
                return Err(create_corrupt_error(&split.url, "the delete file lacks a key column"));
            }
            let mut decoder =
                run_decoder(&split.url, || Ok(RowGroupDecoder::new(context, loaded)))?;
            while !decoder.is_finished() {
                let memory_bytes = run_decoder(&split.url, || {
                    let segment = decoder.read_segment(context, spec, split)?;
                    Ok(add_batch(file_index, &segment.to_batch(&spec.schema)?)?)
                })?;
                if memory_bytes > MAX_DECODED_BYTES {
                    let message = format!(
                        "the deletes of one partition of {} exceed {MAX_DECODED_BYTES} bytes in \
                         memory; compact the table",
                        spec.table_name
                    );
                    return Err(Error::new(ErrorKind::LimitExceeded, message));
                }
                yield_once().await;
            }
        }
    }
    Ok(())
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
