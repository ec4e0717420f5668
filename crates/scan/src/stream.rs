//! Alternates the two phases of a scan until all its splits are read.

use std::future::poll_fn;
use std::mem;
use std::sync::Arc;
use std::task::Poll;

use arrow::array::RecordBatch;
use futures::{Stream, stream};
use shoal_core::Result;

use crate::ScanContext;
use crate::decoder::RowGroupDecoder;
use crate::error::run_decoder;
use crate::loader::Loader;

/// Returns the batches of the splits in `loader`. The stream ends after its first error.
///
/// It spawns no task and needs no runtime. One poll decodes at most one batch.
pub(crate) fn create_stream(
    context: Arc<ScanContext>,
    loader: Loader,
    batch_size: usize,
) -> impl Stream<Item = Result<RecordBatch>> {
    let scanner = Box::new(Scanner { context, loader, batch_size, decoder: None });
    stream::try_unfold(scanner, |mut scanner| async {
        Ok(scanner.read_batch().await?.map(|batch| (batch, scanner)))
    })
}

struct Scanner {
    context: Arc<ScanContext>,
    loader: Loader,
    batch_size: usize,
    /// The decoder of a row group that has rows left.
    decoder: Option<RowGroupDecoder>,
}

impl Scanner {
    async fn read_batch(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            if let Some(decoder) = self.take_decoder()? {
                return self.decode_batch(decoder).map(Some);
            }
            if !self.loader.can_load() {
                return Ok(None);
            }
            // The future is large and a prefetched scan never needs it.
            Box::pin(self.loader.load_row_groups(&self.context)).await?;
            // Without this, one poll could open and prune any number of cached files.
            yield_once().await;
        }
    }

    fn take_decoder(&mut self) -> Result<Option<RowGroupDecoder>> {
        if self.decoder.is_some() {
            return Ok(self.decoder.take());
        }
        let Some((loaded, chunk_bytes)) = self.loader.take_row_group() else { return Ok(None) };
        self.context.counters.bytes.increment(chunk_bytes);
        let url = &self.loader.splits[loaded.row_group.split_index].url;
        run_decoder(url, || RowGroupDecoder::new(&self.context, &loaded, self.batch_size)).map(Some)
    }

    fn decode_batch(&mut self, mut decoder: RowGroupDecoder) -> Result<RecordBatch> {
        let (spec, split) = (&self.loader.scan.spec, &self.loader.splits[decoder.split_index]);
        let batch = run_decoder(&split.url, || decoder.decode_batch(&self.context, spec, split))?;
        self.context.counters.rows.increment(batch.num_rows() as u64);
        self.decoder = (!decoder.is_finished()).then_some(decoder);
        Ok(batch)
    }
}

/// Returns control to whichever executor polls the stream.
pub(crate) async fn yield_once() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}
