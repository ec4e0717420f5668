//! Reads the small files of a commit before a query needs them.

use std::future::ready;

use shoal_core::Result;

use crate::footer::{cache_all_chunks, open_file};
use crate::{ScanContext, Split};

impl ScanContext {
    /// Caches the footer and the chunks of `split`, whose file is smaller than [`crate::SMALL_FILE_BYTES`].
    /// A scan that needs the file meanwhile shares the request.
    pub async fn prefetch_small_file(&self, split: &Split) -> Result<()> {
        if self.get_cache_capacity() == 0 {
            return Ok(());
        }
        metrics::counter!("shoal_scan_prefetched_files_total").increment(1);
        let file = open_file(self, split, |_| ready(true)).await?;
        // With free memory, opening the file has cached them.
        if let Some(file) = file.filter(|_| !self.cache.has_free_memory())
            && let Some(small_file) = &file.small_file
        {
            cache_all_chunks(self, file.key, &file.footer, small_file);
        }
        Ok(())
    }
}
