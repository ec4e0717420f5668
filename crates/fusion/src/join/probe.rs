//! Compiles a join of record batches and builds its table, in a stage that is not fused.

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::datatypes::SchemaRef;
use datafusion::common::{JoinSide, JoinType, Result};
use datafusion::execution::TaskContext;
use datafusion::execution::memory_pool::MemoryReservation;
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_plan::ExecutionPlan;
use datafusion::physical_plan::joins::utils::{ColumnIndex, JoinFilter, build_join_schema};
use itertools::Itertools;
use shoal_vector::{CodedVector, Selection, Values, Vector, VectorBatch};

use super::intervals::{Inequality, IntervalIndex};
use super::table::MAX_ROW_COUNT;
use super::{JoinTable, TableSpec};
use crate::pipeline::{JoinParts, create_columns};
use crate::program::Usage;
use crate::{BuildSide, create_fallback_error};

/// Testing one inequality for fewer build rows costs less than searching them.
const MIN_SEARCHED_ROW_COUNT: usize = 512;

/// A hash, nested-loop or cross join of record batches.
pub struct BatchJoin {
    table: TableSpec,
    pub(super) probe_keys: Vec<PhysicalExprRef>,
    pub(super) filter: Option<(PhysicalExprRef, Layout)>,
    /// Some conjuncts of `filter`.
    pub(super) inequalities: Vec<Inequality>,
    pub(super) output: Layout,
    pub(super) returns_pairs: bool,
    pub(super) single_probe_rows: Option<SingleRows>,
    pub(super) single_build_rows: Option<SingleRows>,
}

/// The rows of one input that a join returns without a row of the other.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SingleRows {
    Matched,
    Unmatched,
    /// All, with a column that says whether each has a match.
    Marked,
}

/// The columns of a batch of pairs. The index of a build column is that of its attribute.
pub(super) struct Layout {
    pub(super) schema: SchemaRef,
    pub(super) columns: Vec<ColumnIndex>,
}

/// The build side of a [`BatchJoin`].
pub struct BatchTable {
    pub(super) rows: Arc<JoinTable>,
    pub(super) intervals: Option<IntervalIndex>,
}

impl BatchTable {
    /// Returns whether the join's inequalities select the pairs that it tests.
    pub fn has_interval_index(&self) -> bool {
        self.intervals.is_some()
    }

    /// Returns the values that a batch may repeat, if some are too long for the usual batch size.
    pub fn list_long_values(&self) -> Vec<ArrayRef> {
        let get_values = |attribute: &Vector| match attribute {
            Vector::Plain(values) => Some(Arc::clone(values)),
            Vector::Coded(CodedVector { values: Values::Strings(it), .. }) => Some(it.clone() as _),
            Vector::Coded(_) => None,
        };
        let attributes = self.rows.attributes.iter().filter(|_| self.rows.has_long_values);
        attributes.filter_map(get_values).collect()
    }
}

impl BatchJoin {
    /// Fails if `plan` is not a supported join. Its inputs are not used, and its limit is not applied.
    /// If it `encodes_strings`, even distinct strings get a dictionary, by whose codes rows can be grouped.
    /// `get_condition` returns an equivalent of a filter's expression in which inequalities are visible.
    pub fn compile(
        plan: &Arc<dyn ExecutionPlan>,
        encodes_strings: bool,
        get_condition: fn(&JoinFilter) -> &PhysicalExprRef,
    ) -> Result<Self> {
        use JoinType::*;
        use SingleRows::{Marked, Matched, Unmatched};
        let (join, schema) = (&JoinParts::from_plan(plan)?, &plan.schema());
        let (returns_pairs, single_build_rows, single_probe_rows) = match join.join_type {
            Inner => (true, None, None),
            Left => (true, Some(Unmatched), None),
            Right => (true, None, Some(Unmatched)),
            Full => (true, Some(Unmatched), Some(Unmatched)),
            LeftSemi => (false, Some(Matched), None),
            LeftAnti => (false, Some(Unmatched), None),
            LeftMark => (false, Some(Marked), None),
            RightSemi => (false, None, Some(Matched)),
            RightAnti => (false, None, Some(Unmatched)),
            RightMark => (false, None, Some(Marked)),
        };
        let mut table = TableSpec::new(join)?;
        table.max_row_count = MAX_ROW_COUNT;
        let mut create_layout = |schema: &SchemaRef, mut columns: Vec<ColumnIndex>| {
            for column in columns.iter_mut().filter(|it| it.side == JoinSide::Left) {
                let is_string = join.build.schema().field(column.index).data_type().is_string();
                let usage =
                    if encodes_strings && is_string { Usage::GroupKey } else { Usage::Value };
                column.index = table.add_attribute(&create_columns([column.index])[0], usage)?;
            }
            Result::<_>::Ok(Layout { schema: Arc::clone(schema), columns })
        };
        let (_, mut columns) =
            build_join_schema(&join.build.schema(), &join.probe.schema(), &join.join_type);
        if let Some(projection) = join.projection {
            columns = projection.iter().map(|&index| columns[index].clone()).collect();
        }
        let output = create_layout(schema, columns)?;
        let filter = join.filter.map(|filter| {
            let layout = create_layout(filter.schema(), filter.column_indices().to_vec())?;
            Result::<_>::Ok((Arc::clone(filter.expression()), layout))
        });
        let filter = filter.transpose()?;
        let probe_keys = join.keys.iter().map(|(_, key)| Arc::clone(key)).collect();
        let inequalities =
            join.filter.map_or_else(Vec::new, |it| Inequality::find_all(it, get_condition(it)));
        Ok(Self {
            table,
            probe_keys,
            filter,
            inequalities,
            output,
            returns_pairs,
            single_probe_rows,
            single_build_rows,
        })
    }

    /// Returns whether it may skip pairs with equal keys, all of which DataFusion's join would test.
    pub fn skips_pairs(&self) -> bool {
        !self.returns_pairs || self.has_inequalities()
    }

    /// Returns whether its table may get an index of intervals.
    pub fn has_inequalities(&self) -> bool {
        !self.inequalities.is_empty()
    }

    /// Returns the table of a build side that a stage shares. After an error, DataFusion must run the join.
    pub async fn load_table(
        &self,
        build: &BuildSide,
        context: &Arc<TaskContext>,
        reservation: &MemoryReservation,
    ) -> Result<Arc<BatchTable>> {
        self.index_intervals(self.table.load_table(build, context, reservation).await?, reservation)
    }

    /// Like [`Self::load_table`], for the build side of one attempt.
    pub fn build_table(
        &self,
        batches: &[RecordBatch],
        reservation: &MemoryReservation,
    ) -> Result<Arc<BatchTable>> {
        self.index_intervals(Arc::new(self.table.build_table(batches, reservation)?), reservation)
    }

    fn index_intervals(
        &self,
        rows: Arc<JoinTable>,
        reservation: &MemoryReservation,
    ) -> Result<Arc<BatchTable>> {
        let is_useful = match (self.inequalities.len(), self.probe_keys.is_empty()) {
            (0, _) => false,
            (1, true) => rows.row_count >= MIN_SEARCHED_ROW_COUNT,
            (_, true) => true,
            (_, false) => rows.has_frequent_keys(),
        };
        // If an operand fails, every pair is tested, because the condition may guard it.
        let operands = self.filter.as_ref().filter(|_| is_useful).and_then(|(_, layout)| {
            let evaluate_operand = |Inequality { build, .. }: &Inequality| {
                let columns = build.get_input_indices().iter().map(|&it| &layout.columns[it]);
                let inputs = columns.map(|it| rows.attributes[it.index].clone()).collect_vec();
                build.evaluate(&inputs, rows.row_count + 1).ok()?.to_array().ok()
            };
            self.inequalities.iter().map(evaluate_operand).collect::<Option<Vec<_>>>()
        });
        let build_index =
            |it: Vec<_>| IntervalIndex::build(&self.inequalities, &it, &rows.index, reservation);
        let intervals = operands.map(build_index).transpose()?;
        Ok(Arc::new(BatchTable { rows, intervals }))
    }

    /// Returns the join of `table` and `rows`, without decoding either. It fails unless this is an inner
    /// or a right join without a filter, in which no row has several matches.
    pub fn probe_vectors(&self, table: &BatchTable, rows: &VectorBatch) -> Result<VectorBatch> {
        let table = &*table.rows;
        let is_lookup =
            self.returns_pairs && self.single_build_rows.is_none() && !table.has_long_values;
        if !is_lookup || self.filter.is_some() || table.index.has_duplicates() {
            return Err(create_fallback_error("a join is not a lookup of one row"));
        }
        let find_key = |key: &PhysicalExprRef| match key.downcast_ref::<Column>() {
            Some(column) => Ok(rows.get_columns()[column.index()].encode_values()),
            None => Err(create_fallback_error("a join key is not a column")),
        };
        let keys: Vec<_> = self.probe_keys.iter().map(find_key).try_collect()?;
        let mut build_rows = table.index.find_rows(&keys, rows.get_row_count())?;
        let (mut rows, mut selection) = (rows.clone(), Selection::new(rows.get_row_count()));
        if self.single_probe_rows.is_none() {
            selection.retain_codes(&build_rows, 1..=u64::MAX);
        }
        if !selection.is_full() {
            let indices = selection.list_indices();
            (rows, build_rows) = (rows.take_rows(&indices)?, build_rows.take_rows(&indices));
        }
        let columns = self.output.columns.iter().map(|&ColumnIndex { side, index }| match side {
            JoinSide::Left => table.attributes[index].take_rows(&build_rows),
            _ => Ok(rows.get_columns()[index].clone()),
        });
        let schema = Arc::clone(&self.output.schema);
        Ok(VectorBatch::try_new(schema, columns.try_collect()?, rows.get_row_count())?)
    }
}
