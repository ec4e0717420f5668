//! Collects the rows of a pipeline that reduces nothing.

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;

use crate::Sink;
use crate::program::Operand;
use crate::rows::Rows;

pub(crate) struct OutputRows<'a> {
    columns: &'a [Operand],
    schema: &'a SchemaRef,
    batches: Vec<RecordBatch>,
    memory_bytes: usize,
}

impl<'a> OutputRows<'a> {
    pub(crate) fn new(columns: &'a [Operand], schema: &'a SchemaRef) -> Self {
        Self { columns, schema, batches: Vec::new(), memory_bytes: 0 }
    }
}

impl Sink for OutputRows<'_> {
    fn add_rows(&mut self, rows: &mut Rows) -> Result<()> {
        if !rows.get_selection().is_full() {
            rows.compact();
        }
        let arrays = self.columns.iter().map(|column| Ok(rows.evaluate(column)?.to_array()?));
        let row_count = Some(rows.get_selection().get_row_count());
        let batch = RecordBatch::try_new_with_options(
            self.schema.clone(),
            arrays.collect::<Result<_>>()?,
            &RecordBatchOptions::new().with_row_count(row_count),
        )?;
        self.memory_bytes += batch.get_array_memory_size();
        self.batches.push(batch);
        Ok(())
    }

    fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    fn finish(self) -> Result<Vec<RecordBatch>> {
        Ok(self.batches)
    }
}
