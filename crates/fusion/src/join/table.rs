//! Collects the build side of a join.

use std::hash::Hash;
use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::take;
use arrow::datatypes::{DataType, SchemaRef};
use datafusion::common::{JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_plan::joins::utils::JoinFilter;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use shoal_scan::{RowExpression, ScanContext};
use shoal_vector::{CodedVector, Values, Vector};
use xxhash_rust::xxh3::Xxh3Default;

use super::index::{IndexOptions, RowIndex};
use super::intervals::Inequality;
use super::source::{BuildPart, ScanSource};
use crate::content_hash::hash_arrays;
use crate::pipeline::JoinParts;
use crate::program::Usage;
use crate::{BuildSide, check_preemption, create_fallback_error};

/// A larger table is not cached, and gives its distinct strings no dictionary.
const MAX_SMALL_ROW_COUNT: usize = 1 << 20;
pub(super) const MAX_ROW_COUNT: usize = 1 << 30;
/// A batch that repeats a longer string needs a lower batch size.
const MAX_STRING_BYTES: usize = 2048;
/// DataFusion's nested loops cost less for each pair of rows.
const MAX_KEYLESS_ROW_COUNT: usize = 2;
/// Testing an inequality for fewer rows of a key costs less than sorting and searching them.
const MIN_FREQUENT_KEY_ROW_COUNT: usize = 512;

/// What a table holds of the rows of a build side. Its expressions refer to the columns of `schema`.
pub(crate) struct TableSpec {
    schema: SchemaRef,
    keys: Vec<RowExpression>,
    attributes: Vec<(RowExpression, Usage)>,
    options: IndexOptions,
    pub(super) max_row_count: usize,
    has_inequality: bool,
}

/// The rows of a build side, by their keys.
pub(crate) struct JoinTable {
    pub(crate) index: RowIndex,
    /// The value of each attribute for each row number. Row 0 has that of a row of NULLs.
    pub(crate) attributes: Vec<Vector>,
    pub(super) has_long_values: bool,
    pub(super) row_count: usize,
    /// Set if the table is cached. It determines the contents.
    pub(super) cache_key: Option<u128>,
}

impl TableSpec {
    pub(crate) fn new(join: &JoinParts) -> Result<Self> {
        let (schema, mut keys) = (join.build.schema(), Vec::new());
        for (build_key, probe_key) in join.keys {
            let data_type = build_key.data_type(&schema)?;
            if !data_type.equals_datatype(&probe_key.data_type(&join.probe.schema())?) {
                return Err(create_fallback_error("the keys of a join differ in their types"));
            }
            keys.push(RowExpression::new(build_key, schema.fields())?);
        }
        use JoinType::{RightAnti, RightMark, RightSemi};
        let tests_existence = matches!(join.join_type, RightSemi | RightAnti | RightMark);
        let needs_rows = !tests_existence || join.filter.is_some();
        let list_inequalities =
            |filter: &JoinFilter| Inequality::find_all(filter, filter.expression());
        Ok(Self {
            max_row_count: if keys.is_empty() { MAX_KEYLESS_ROW_COUNT } else { MAX_ROW_COUNT },
            has_inequality: join.filter.is_some_and(|it| !list_inequalities(it).is_empty()),
            schema,
            keys,
            attributes: Vec::new(),
            options: IndexOptions { matches_nulls: join.matches_nulls, needs_rows },
        })
    }

    /// Returns the index of `expression` among [`JoinTable::attributes`].
    pub(crate) fn add_attribute(
        &mut self,
        expression: &PhysicalExprRef,
        usage: Usage,
    ) -> Result<usize> {
        self.attributes.push((RowExpression::new(expression, self.schema.fields())?, usage));
        Ok(self.attributes.len() - 1)
    }

    /// Returns the table of `build`. A small one is cached by the definition of its scan, or else by
    /// a hash of its rows, which is valid whatever plan produced them.
    pub(crate) async fn load_table(
        &self,
        build: &BuildSide,
        context: &Arc<TaskContext>,
        reservation: &MemoryReservation,
    ) -> Result<Arc<JoinTable>> {
        let (scan, mut hasher) = (ScanContext::find(context)?, self.create_hasher()?);
        let mut builder = TableBuilder::new(self, reservation)?;
        let mut is_cacheable = true;
        if let Ok(source) = ScanSource::prepare(build, context, reservation.new_empty()).await {
            is_cacheable = source.hash_definition(&mut hasher)?;
            if let Some(table) = scan.get_join_tables(hasher.digest128()) {
                return Ok(table);
            }
            source.read_parts(&scan, |part| builder.add_part(part)).await?;
        } else {
            let mut input = build.executable.execute(0, Arc::clone(context))?.fuse();
            let (mut batches, mut row_count) = (Vec::new(), 0);
            let batch_reservation = reservation.new_empty();
            while row_count <= MAX_SMALL_ROW_COUNT.min(self.max_row_count)
                && let Some(batch) = input.try_next().await?
            {
                row_count += batch.num_rows();
                batch_reservation.try_grow(batch.get_array_memory_size())?;
                batches.push(batch);
            }
            let arrays = batches.iter().flat_map(RecordBatch::columns);
            (row_count, hash_arrays(arrays)).hash(&mut hasher);
            if let Some(table) = scan.get_join_tables(hasher.digest128()) {
                return Ok(table);
            }
            batches.into_iter().try_for_each(|batch| builder.add_part(&encode_batch(&batch)))?;
            drop(batch_reservation);
            while let Some(batch) = input.try_next().await? {
                builder.add_part(&encode_batch(&batch))?;
            }
        }
        let cache_key =
            (is_cacheable && builder.row_count <= MAX_SMALL_ROW_COUNT).then(|| hasher.digest128());
        let table = Arc::new(JoinTable { cache_key, ..builder.finish(reservation)? });
        if let Some(key) = cache_key {
            scan.insert_join_tables(key, table.clone(), table.get_memory_bytes());
        }
        Ok(table)
    }

    pub(super) fn build_table(
        &self,
        batches: &[RecordBatch],
        reservation: &MemoryReservation,
    ) -> Result<JoinTable> {
        let mut builder = TableBuilder::new(self, reservation)?;
        batches.iter().try_for_each(|batch| builder.add_part(&encode_batch(batch)))?;
        builder.finish(reservation)
    }

    /// Fails if a fused stage must leave the join with `table` to [`super::BatchJoin`].
    pub(crate) fn check_fusible(&self, table: &JoinTable) -> Result<()> {
        if table.has_long_values {
            Err(create_fallback_error("a build side has a long value"))
        } else if self.has_inequality && table.has_frequent_keys() {
            Err(create_fallback_error("an inequality needs an index"))
        } else {
            Ok(())
        }
    }

    fn list_expressions(&self) -> impl Iterator<Item = &RowExpression> {
        self.keys.iter().chain(self.attributes.iter().map(|(expression, _)| expression))
    }

    fn create_hasher(&self) -> Result<Box<Xxh3Default>> {
        let mut hasher = Box::<Xxh3Default>::default();
        (self.options, self.keys.len(), self.attributes.len()).hash(&mut hasher);
        self.schema.fields().iter().map(|field| field.data_type()).collect_vec().hash(&mut hasher);
        self.attributes.iter().for_each(|(_, usage)| usage.hash(&mut hasher));
        for expression in self.list_expressions() {
            (expression.compute_definition()?, expression.get_input_indices()).hash(&mut hasher);
        }
        Ok(hasher)
    }
}

impl JoinTable {
    pub(super) fn has_frequent_keys(&self) -> bool {
        self.index.measure_repetition() >= MIN_FREQUENT_KEY_ROW_COUNT
    }

    pub(crate) fn get_memory_bytes(&self) -> usize {
        self.index.get_memory_bytes()
            + self.attributes.iter().map(Vector::get_memory_bytes).sum::<usize>()
    }
}

struct TableBuilder<'a> {
    spec: &'a TableSpec,
    /// The parts of each key and then of each attribute. The first has no key, and the attributes of row 0.
    columns: Vec<Vec<Vector>>,
    part_lengths: Vec<usize>,
    row_count: usize,
    reservation: MemoryReservation,
}

impl<'a> TableBuilder<'a> {
    fn new(spec: &'a TableSpec, reservation: &MemoryReservation) -> Result<Self> {
        let create_first_part = |(index, expression)| {
            let row_count = usize::from(index >= spec.keys.len());
            let nulls =
                spec.schema.fields().iter().map(|it| new_null_array(it.data_type(), row_count));
            let columns = nulls.map(|array| Vector::from_array(&array)).collect();
            evaluate_part(expression, &BuildPart { columns, row_count }).map(|it| vec![it])
        };
        let columns = spec.list_expressions().enumerate().map(create_first_part).try_collect()?;
        Ok(Self {
            spec,
            columns,
            part_lengths: vec![0],
            row_count: 0,
            reservation: reservation.new_empty(),
        })
    }

    fn add_part(&mut self, part: &BuildPart) -> Result<()> {
        check_preemption()?;
        self.row_count += part.row_count;
        if self.row_count > self.spec.max_row_count {
            return Err(create_fallback_error("a build side is large"));
        } else if part.row_count == 0 {
            return Ok(());
        }
        for (parts, expression) in self.columns.iter_mut().zip(self.spec.list_expressions()) {
            let vector = evaluate_part(expression, part)?;
            // The concatenation is a second copy.
            self.reservation.try_grow(2 * vector.measure_unshared_bytes(parts.last()))?;
            parts.push(vector);
        }
        self.part_lengths.push(part.row_count);
        Ok(())
    }

    /// Adds the size of the table to `reservation`.
    fn finish(mut self, reservation: &MemoryReservation) -> Result<JoinTable> {
        let Self { spec, row_count, .. } = self;
        let columns = self.columns.split_off(spec.keys.len()).into_iter();
        let attributes = columns.zip(&spec.attributes).map(|(parts, (_, usage))| {
            check_preemption()?;
            let vector = Vector::concat(&parts)?;
            Result::<_>::Ok(match usage {
                Usage::Value => vector,
                Usage::GroupKey if row_count > MAX_SMALL_ROW_COUNT => vector.encode_group_key(),
                Usage::GroupKey => vector.encode_strings().encode_group_key(),
            })
        });
        let attributes: Vec<_> = attributes.try_collect()?;
        let has_long_values = attributes.iter().any(has_long_values);
        let index =
            RowIndex::build(spec.options, &self.columns, &self.part_lengths, &self.reservation)?;
        let table = JoinTable { index, attributes, has_long_values, row_count, cache_key: None };
        drop(self);
        reservation.try_grow(table.get_memory_bytes())?;
        Ok(table)
    }
}

/// Any nested or binary value counts as long.
fn has_long_values(vector: &Vector) -> bool {
    let longest_bytes = match vector {
        Vector::Coded(CodedVector { values: Values::Strings(strings), .. }) => {
            strings.lengths().max().map(|length| length as usize)
        }
        Vector::Coded(_) => None,
        Vector::Plain(array) => match array.data_type() {
            DataType::Utf8 => array.as_string::<i32>().offsets().lengths().max(),
            DataType::Utf8View => array.as_string_view().lengths().max().map(|it| it as usize),
            &DataType::FixedSizeBinary(length) => Some(length as usize),
            other => return !other.is_primitive(),
        },
    };
    longest_bytes > Some(MAX_STRING_BYTES)
}

fn encode_batch(batch: &RecordBatch) -> BuildPart {
    BuildPart {
        columns: batch.columns().iter().map(Vector::from_array).collect(),
        row_count: batch.num_rows(),
    }
}

fn evaluate_part(expression: &RowExpression, part: &BuildPart) -> Result<Vector> {
    let inputs = expression.get_input_indices().iter().map(|&index| part.columns[index].clone());
    Ok(match expression.evaluate(&inputs.collect_vec(), part.row_count)? {
        // The buffers of strings are shared with other parts, and with the rows that a filter dropped.
        Vector::Plain(ref array)
            if let Some(strings) = array.as_string_view_opt()
                && strings.total_buffer_bytes_used() < strings.get_buffer_memory_size() =>
        {
            Vector::Plain(Arc::new(strings.gc()))
        }
        Vector::Plain(ref array) if let Some(bytes) = array.as_binary_view_opt() => {
            Vector::Plain(Arc::new(bytes.gc()))
        }
        // Each buffer of a slice would count in full.
        Vector::Plain(ref array) if array.as_string_view_opt().is_none() => {
            let rows = UInt32Array::from_iter_values(0..part.row_count as u32);
            Vector::Plain(take(array, &rows, None)?)
        }
        vector => vector,
    })
}
