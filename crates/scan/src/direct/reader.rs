//! Decodes a column chunk one page at a time, and cuts the pages into segments.

use std::ops::Range;

use parquet::basic::Encoding;
use parquet::column::page::{Page, PageReader};
use shoal_vector::Vector;
use shoal_vector::loops::count_true;

use super::DirectReader;
use super::formats::Format;
use super::hybrid::decode_runs;
use crate::row_group::LoadedRowGroup;

/// Bounds the memory of a decoded page. Most writers end a page at 20,000 rows.
const MAX_PAGE_ROW_COUNT: usize = 1 << 20;

pub(super) fn open_reader(
    loaded: &LoadedRowGroup,
    column_index: usize,
    format: impl Format + 'static,
) -> Option<Box<dyn DirectReader>> {
    let descriptor = loaded.row_group.get_metadata().column(column_index).column_descr();
    let mut reader = ChunkReader {
        format,
        pages: loaded.open_pages(column_index).ok()?,
        has_levels: descriptor.max_def_level() > 0,
        dictionary: None,
        page: DecodedPage {
            values: Vec::new(),
            validity: Vec::new(),
            value_index: 0,
            row_index: 0,
        },
    };
    let selection = loaded.row_group.pages.as_ref();
    let mut skipped_row_count =
        selection.map_or(0, |it| it.columns[&column_index].skipped_row_count);
    while skipped_row_count > 0 {
        skipped_row_count -= reader.take_rows(skipped_row_count)?.1.len();
    }
    Some(Box::new(reader))
}

struct ChunkReader<F: Format> {
    format: F,
    pages: Box<dyn PageReader>,
    /// Whether the column is optional, so that its pages begin with definition levels.
    has_levels: bool,
    dictionary: Option<Vec<F::Value>>,
    page: DecodedPage<F::Value>,
}

struct DecodedPage<T> {
    /// The values of the rows that are not NULL.
    values: Vec<T>,
    /// Whether each row has a value.
    validity: Vec<bool>,
    /// The first unread value and row.
    value_index: usize,
    row_index: usize,
}

impl<T> DecodedPage<T> {
    /// Consumes up to `max_row_count` rows, and returns their ranges of `values` and `validity`.
    fn take_rows(&mut self, max_row_count: usize) -> (Range<usize>, Range<usize>) {
        let rows = self.row_index..self.validity.len().min(self.row_index + max_row_count);
        let values = self.value_index..self.value_index + count_true(&self.validity[rows.clone()]);
        (self.value_index, self.row_index) = (values.end, rows.end);
        (values, rows)
    }
}

impl<F: Format> DirectReader for ChunkReader<F> {
    fn read_vector(&mut self, row_count: usize) -> Option<Vector> {
        let (mut values, mut validity) = (Vec::new(), Vec::new());
        while validity.len() < row_count {
            let (value_range, row_range) = self.take_rows(row_count - validity.len())?;
            let (page_values, page_validity) =
                (&self.page.values[value_range], &self.page.validity[row_range]);
            if page_validity.len() == row_count {
                return self.create_vector(page_values, page_validity);
            }
            values.reserve_exact(row_count - values.len());
            values.extend_from_slice(page_values);
            validity.extend_from_slice(page_validity);
        }
        self.create_vector(&values, &validity)
    }
}

impl<F: Format> ChunkReader<F> {
    /// Like [`DecodedPage::take_rows`], from the next page that has unread rows.
    fn take_rows(&mut self, max_row_count: usize) -> Option<(Range<usize>, Range<usize>)> {
        while self.page.row_index == self.page.validity.len() {
            self.read_page()?;
        }
        Some(self.page.take_rows(max_row_count))
    }

    fn create_vector(&self, values: &[F::Value], validity: &[bool]) -> Option<Vector> {
        Some(Vector::Coded(self.format.create_vector(values)?.insert_nulls(validity)))
    }

    /// Decodes the next page into `self.dictionary` or `self.page`.
    fn read_page(&mut self) -> Option<()> {
        let page = self.pages.get_next_page().ok()??;
        let count = Some(page.num_values() as usize).filter(|&it| it <= MAX_PAGE_ROW_COUNT)?;
        if page.is_dictionary_page() {
            let is_plain = matches!(page.encoding(), Encoding::PLAIN | Encoding::PLAIN_DICTIONARY);
            if !is_plain || self.dictionary.is_some() {
                return None;
            }
            self.dictionary = Some(self.format.decode_dictionary(page.buffer(), count)?);
            return Some(());
        }
        let (levels, input) = self.split_levels(&page)?;
        let validity = match self.has_levels {
            true => decode_runs(levels, 1, count, &[false, true])?,
            false => vec![true; count],
        };
        let value_count = count_true(&validity);
        let values = match page.encoding() {
            Encoding::PLAIN => self.format.decode_plain(input, value_count)?,
            Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY => {
                let (&bit_width, runs) = input.split_first().filter(|(width, _)| **width <= 32)?;
                decode_runs(runs, bit_width.into(), value_count, self.dictionary.as_ref()?)?
            }
            _ => return None,
        };
        self.page = DecodedPage { values, validity, value_index: 0, row_index: 0 };
        Some(())
    }

    /// Returns the encoded definition levels and values of a data page.
    fn split_levels<'a>(&self, page: &'a Page) -> Option<(&'a [u8], &'a [u8])> {
        match page {
            Page::DataPage { buf, .. } if !self.has_levels => Some((&[], buf)),
            Page::DataPage { buf, def_level_encoding: Encoding::RLE, .. } => {
                let (length, rest) = buf.split_first_chunk()?;
                rest.split_at_checked(u32::from_le_bytes(*length) as usize)
            }
            Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len: 0, .. } => {
                buf.split_at_checked(*def_levels_byte_len as usize)
            }
            _ => None,
        }
    }
}
