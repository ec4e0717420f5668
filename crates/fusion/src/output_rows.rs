//! Passes on the rows of a pipeline that reduces nothing.

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use shoal_vector::VectorBatch;

use crate::Sink;
use crate::program::Operand;
use crate::rows::Rows;

pub(crate) struct OutputRows<'a, F> {
    pub(crate) columns: &'a [Operand],
    pub(crate) schema: &'a SchemaRef,
    pub(crate) consume: F,
}

impl<F: FnMut(VectorBatch) -> Result<()>> Sink for OutputRows<'_, F> {
    fn add_rows(&mut self, rows: &mut Rows) -> Result<()> {
        if !rows.get_selection().is_full() {
            rows.compact();
        }
        let columns = self.columns.iter().map(|column| rows.evaluate(column));
        let (columns, row_count) =
            (columns.collect::<Result<_>>()?, rows.get_selection().get_row_count());
        (self.consume)(VectorBatch::try_new(self.schema.clone(), columns, row_count)?)
    }

    fn get_memory_bytes(&self) -> usize {
        0
    }

    fn finish(self) -> Result<Vec<RecordBatch>> {
        Ok(Vec::new())
    }
}
