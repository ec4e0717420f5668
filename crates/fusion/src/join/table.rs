//! Collects the build side of a join.

use std::hash::Hash;
use std::sync::Arc;

use arrow::array::{Array, AsArray, RecordBatch, new_null_array};
use arrow::datatypes::SchemaRef;
use datafusion::common::{JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::PhysicalExprRef;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use shoal_scan::{RowExpression, ScanContext};
use shoal_vector::{CodedVector, Values, Vector};
use xxhash_rust::xxh3::Xxh3Default;

use super::index::{IndexOptions, RowIndex};
use super::intervals::IntervalIndex;
use super::key_ids::KeyIds;
use super::source::{BuildPart, ScanSource};
use crate::content_hash::hash_arrays;
use crate::pipeline::JoinParts;
use crate::program::Usage;
use crate::{BuildSide, check_preemption, create_fallback_error};

/// A larger table is not cached, and gives its distinct strings no dictionary.
const MAX_SMALL_ROW_COUNT: usize = 1 << 20;
const MAX_ROW_COUNT: usize = 1 << 30;
/// A batch that repeats a longer string needs a lower batch size, which DataFusion's join is given.
const MAX_STRING_BYTES: usize = 2048;
/// DataFusion's nested loops cost less for each pair of rows.
const MAX_KEYLESS_ROW_COUNT: usize = 2;

/// What a table holds of the rows of a build side. Its expressions refer to the columns of `schema`.
pub(crate) struct TableSpec {
    schema: SchemaRef,
    keys: Vec<RowExpression>,
    attributes: Vec<(RowExpression, Usage)>,
    options: IndexOptions,
    /// The attributes that hold the lower and the upper value of each row, in a join on a range.
    pub(super) interval_attributes: Option<[usize; 2]>,
}

/// The rows of a build side, by their keys.
pub struct JoinTable {
    pub(crate) index: RowIndex,
    /// The value of each attribute for each row number. Row 0 has that of a row of NULLs.
    pub(crate) attributes: Vec<Vector>,
    pub(super) intervals: Option<IntervalIndex>,
    pub(super) row_count: usize,
    /// Set if the table is cached. It determines the contents.
    pub(super) cache_key: Option<u128>,
}

impl TableSpec {
    pub(crate) fn new(join: &JoinParts) -> Result<Self> {
        let (schema, mut keys) = (join.build.schema(), Vec::new());
        for (build_key, probe_key) in join.keys {
            let data_type = build_key.data_type(&schema)?;
            if data_type != probe_key.data_type(&join.probe.schema())?
                || !KeyIds::supports_type(&data_type)
            {
                return Err(create_fallback_error("the type of a join key is not supported"));
            }
            keys.push(RowExpression::new(build_key, schema.fields())?);
        }
        let tests_existence = matches!(join.join_type, JoinType::RightSemi | JoinType::RightAnti);
        let needs_rows = !tests_existence || join.filter.is_some();
        Ok(Self {
            schema,
            keys,
            attributes: Vec::new(),
            options: IndexOptions { matches_nulls: join.matches_nulls, needs_rows },
            interval_attributes: None,
        })
    }

    /// Returns the index of `expression` among [`JoinTable::attributes`].
    pub(crate) fn add_attribute(
        &mut self,
        expression: &PhysicalExprRef,
        usage: Usage,
    ) -> Result<usize> {
        let data_type = expression.data_type(&self.schema)?;
        if !data_type.is_primitive() && !KeyIds::supports_type(&data_type) {
            return Err(create_fallback_error("the type of a build column is not supported"));
        }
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
            while row_count <= MAX_SMALL_ROW_COUNT.min(self.get_max_row_count())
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

    fn get_max_row_count(&self) -> usize {
        let is_keyless = self.keys.is_empty() && self.interval_attributes.is_none();
        if is_keyless { MAX_KEYLESS_ROW_COUNT } else { MAX_ROW_COUNT }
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
        if self.row_count > self.spec.get_max_row_count() {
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
            if measure_longest_string(&vector) > Some(MAX_STRING_BYTES) {
                return Err(create_fallback_error("a build side has a long string"));
            }
            Ok(match usage {
                Usage::Value => vector,
                Usage::GroupKey if row_count > MAX_SMALL_ROW_COUNT => vector.encode_group_key(),
                Usage::GroupKey => vector.encode_strings().encode_group_key(),
            })
        });
        let attributes: Vec<_> = attributes.try_collect()?;
        let intervals = spec.interval_attributes.map(|[lower, upper]| {
            reservation.try_grow(IntervalIndex::MAX_BYTES_PER_ROW * row_count)?;
            let (lower, upper) = (attributes[lower].to_array()?, attributes[upper].to_array()?);
            Result::<_>::Ok(IntervalIndex::build([&lower, &upper]))
        });
        let intervals = intervals.transpose()?;
        let index =
            RowIndex::build(spec.options, &self.columns, &self.part_lengths, &self.reservation)?;
        let table = JoinTable { index, attributes, intervals, row_count, cache_key: None };
        drop(self);
        reservation.try_grow(table.get_memory_bytes())?;
        Ok(table)
    }
}

fn measure_longest_string(vector: &Vector) -> Option<usize> {
    let views = match vector {
        Vector::Coded(CodedVector { values: Values::Strings(strings), .. }) => strings,
        Vector::Coded(_) => return None,
        Vector::Plain(array) => match array.as_string_opt::<i32>() {
            Some(strings) => return strings.offsets().lengths().max(),
            None => array.as_string_view_opt()?,
        },
    };
    views.lengths().max().map(|length| length as usize)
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
        vector => vector,
    })
}
