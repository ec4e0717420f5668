//! The build side of a join, as a table in which each probe key finds at most one row.

use std::hash::Hash;
use std::sync::Arc;

use arrow::array::{Array, RecordBatch, new_null_array};
use arrow::compute::{concat, concat_batches};
use arrow::datatypes::Schema;
use datafusion::common::Result;
use datafusion::execution::SendableRecordBatchStream;
use datafusion::execution::memory_pool::MemoryReservation;
use futures::TryStreamExt;
use shoal_scan::ScanContext;
use shoal_vector::{CodedVector, Vector};
use xxhash_rust::xxh3::Xxh3Default;

use crate::content_hash::hash_arrays;
use crate::create_fallback_error;
use crate::program::{Join, Usage};
use crate::row_index::RowIndex;

/// A larger table misses the CPU's caches whoever probes it, and takes long to build unyielding.
const MAX_ROW_COUNT: usize = 1 << 20;
/// The memory of a table, in multiples of the memory of its input.
const MEMORY_FACTOR: usize = 3;

/// Build rows are numbered from 1. Row 0 stands for no match, and all its columns are NULL.
pub(crate) struct JoinTable {
    pub(crate) index: RowIndex,
    /// The value of each of the join's attributes, for each row number.
    pub(crate) attributes: Vec<Vector>,
}

impl JoinTable {
    /// Returns the table of the rows of `input`. It is cached by a hash of those rows, which costs
    /// far less than the build, and is valid whatever plan produced them.
    pub(crate) async fn load(
        join: &Join,
        mut input: SendableRecordBatchStream,
        scan: &ScanContext,
        reservation: &MemoryReservation,
    ) -> Result<Arc<Self>> {
        let (mut batches, mut row_count) = (Vec::new(), 0);
        while let Some(batch) = input.try_next().await? {
            row_count += batch.num_rows();
            if row_count > MAX_ROW_COUNT {
                return Err(create_fallback_error("a build side is large"));
            }
            reservation.try_grow(batch.get_array_memory_size() * MEMORY_FACTOR)?;
            batches.push(batch);
        }
        let cache_key = compute_cache_key(join, &input.schema(), &batches)?;
        if let Some(table) = scan.get_join_tables(cache_key) {
            return Ok(table);
        }
        let table = Arc::new(Self::build(join, &concat_batches(&input.schema(), &batches)?)?);
        scan.insert_join_tables(cache_key, table.clone(), table.get_memory_bytes());
        Ok(table)
    }

    fn build(join: &Join, rows: &RecordBatch) -> Result<Self> {
        let read_column = |&field_index: &usize| rows.column(field_index - join.first_field_index);
        let attributes = join.attributes.iter().map(|attribute| {
            let inputs =
                attribute.expression.get_input_indices().iter().map(read_column).map(|column| {
                    Ok(Vector::Plain(concat(&[&new_null_array(column.data_type(), 1), column])?))
                });
            let vector = attribute
                .expression
                .evaluate(&inputs.collect::<Result<Vec<_>>>()?, rows.num_rows() + 1)?;
            let vector = Vector::from_array(&vector.to_array()?);
            Ok(match attribute.usage {
                Usage::Value => vector.encode_strings(),
                Usage::GroupKey => vector.encode_strings().encode_group_key(),
            })
        });
        let keys = join.build_keys.iter().map(|key| {
            let inputs = key.get_input_indices().iter().map(read_column).map(Vector::from_array);
            key.evaluate(&inputs.collect::<Vec<_>>(), rows.num_rows()).map(Vector::encode_strings)
        });
        let index = RowIndex::build(join, keys.collect::<Result<_>>()?)?;
        Ok(Self { index, attributes: attributes.collect::<Result<_>>()? })
    }

    fn get_memory_bytes(&self) -> usize {
        self.index.get_memory_bytes()
            + self.attributes.iter().map(Vector::get_memory_bytes).sum::<usize>()
    }
}

/// Returns a hash of all that [`JoinTable::build`] reads.
fn compute_cache_key(join: &Join, schema: &Schema, batches: &[RecordBatch]) -> Result<u128> {
    let mut hasher = Xxh3Default::new();
    (join.join_type, join.matches_nulls, join.attributes.len()).hash(&mut hasher);
    let attributes =
        join.attributes.iter().map(|attribute| (&attribute.expression, attribute.usage));
    for (expression, usage) in
        attributes.chain(join.build_keys.iter().map(|key| (key, Usage::Value)))
    {
        (expression.compute_definition()?, usage).hash(&mut hasher);
        for field_index in expression.get_input_indices() {
            let index = field_index - join.first_field_index;
            let arrays = batches.iter().map(|batch| batch.column(index));
            (schema.field(index).data_type(), hash_arrays(arrays)).hash(&mut hasher);
        }
    }
    batches.iter().for_each(|batch| batch.num_rows().hash(&mut hasher));
    Ok(hasher.digest128())
}

/// Returns the codes of a join key or a group key.
pub(crate) fn encode_keys(keys: Vector) -> Result<CodedVector> {
    match keys.encode_strings() {
        Vector::Coded(keys) => Ok(keys),
        Vector::Plain(_) => Err(create_fallback_error("a key has no coded form")),
    }
}
