//! Decompresses zstd pages with one context for each thread.
//!
//! The `parquet` crate creates a context for each column chunk. That executes `cpuid`, which traps
//! in a virtual machine and takes a quarter as long as decompressing a small chunk.

use std::cell::RefCell;
use std::io::{self, Read};

use parquet::column::page::{Page, PageMetadata, PageReader};
use parquet::errors::Result;
use zstd::stream::read::Decoder;
use zstd::zstd_safe::{DCtx, ResetDirective, get_frame_content_size};

/// Parquet records the size of a page in 31 bits.
const MAX_PAGE_BYTES: u64 = i32::MAX as u64;
/// The size that a frame claims is trusted only up to this.
const MAX_RESERVED_BYTES: u64 = 16 << 20;

thread_local! {
    static CONTEXT: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// Wraps a reader that takes its pages to be uncompressed.
pub(crate) struct ZstdPages<R>(pub(crate) R);

impl<R: PageReader> PageReader for ZstdPages<R> {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        let Some(mut page) = self.0.get_next_page()? else { return Ok(None) };
        let (buffer, level_bytes) = match &mut page {
            Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. } => (buf, 0),
            Page::DataPageV2 { is_compressed: false, .. } => return Ok(Some(page)),
            Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len, .. } => {
                (buf, *def_levels_byte_len as usize + *rep_levels_byte_len as usize)
            }
        };
        let (levels, frames) = buffer
            .split_at_checked(level_bytes)
            .ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?;
        // A page of NULLs may have no frame.
        if !frames.is_empty() {
            *buffer = decompress_frames(levels, frames)?.into();
        }
        Ok(Some(page))
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.0.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.0.skip_next_page()
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        self.0.at_record_boundary()
    }
}

impl<R: PageReader> Iterator for ZstdPages<R> {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

/// Returns `prefix` followed by the contents of `frames`.
fn decompress_frames(prefix: &[u8], frames: &[u8]) -> io::Result<Vec<u8>> {
    let stated_bytes = get_frame_content_size(frames).ok().flatten().unwrap_or_default();
    let mut contents =
        Vec::with_capacity(prefix.len() + stated_bytes.min(MAX_RESERVED_BYTES) as usize);
    contents.extend_from_slice(prefix);
    CONTEXT.with_borrow_mut(|context| {
        // One pass needs no window buffer, but it needs room for all the contents.
        let mut output = io::Cursor::new(&mut contents);
        output.set_position(prefix.len() as u64);
        if stated_bytes > 0 && context.decompress(&mut output, frames).is_ok() {
            return Ok(());
        }
        contents.truncate(prefix.len());
        context.reset(ResetDirective::SessionOnly).map_err(|_| io::ErrorKind::InvalidData)?;
        Decoder::with_context(frames, context)
            .take(MAX_PAGE_BYTES)
            .read_to_end(&mut contents)
            .map(drop)
    })?;
    Ok(contents)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_frames_with_and_without_a_size_and_rejects_truncated_ones() {
        let contents = b"freight".repeat(50_000);
        let sized = zstd::bulk::compress(&contents, 1).unwrap();
        let streamed = zstd::encode_all(&contents[..], 1).unwrap();
        for (frames, count) in [([&sized[..], &streamed].concat(), 2), (sized, 1), (streamed, 1)] {
            assert!(decompress_frames(b"", &frames[..frames.len() - 1]).is_err());
            let expected = [b"levels", &contents.repeat(count)[..]].concat();
            assert!(decompress_frames(b"levels", &frames).unwrap() == expected);
        }
    }

    #[test]
    fn fuzz_frames() {
        let contents = b"freight, shipments and invoices".repeat(100);
        let sized = zstd::bulk::compress(&contents, 1).unwrap();
        let corpus = [zstd::encode_all(&contents[..], 1).unwrap(), sized];
        for input in shoal_fuzz::generate_inputs(&corpus, 3000) {
            if let Ok(page) = decompress_frames(b"levels", &input) {
                assert!(page.starts_with(b"levels"));
            }
            // A failure leaves no state in the thread's context.
            for valid in &corpus {
                assert!(decompress_frames(b"", valid).unwrap() == contents);
            }
        }
    }
}
