//! The window functions that a [`super::FrameWindow`] supports.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, ArrowNativeTypeOp, ArrowPrimitiveType, AsArray, Float64Array, Int64Array,
    PrimitiveArray, RecordBatch, UInt32Array, make_comparator,
};
use arrow::buffer::NullBuffer;
use arrow::compute::{SortOptions, cast, concat, take};
use arrow::datatypes::{DataType, Decimal128Type, Decimal256Type, Float64Type, Int64Type};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::window::{
    AggregateWindowExpr, PlainAggregateWindowExpr, SlidingAggregateWindowExpr, WindowExpr,
};
use itertools::Itertools;
use shoal_core::check_preemption;
use shoal_functions::float_aggregates::sum_as_integers;
use shoal_planner::get_builtin;

use super::frames::{Bound, Partitions, reduce_frames};
use crate::batches::row_width::measure_widest_row;

/// Repeating a wider value needs the checks of [`crate::window`].
const MAX_VALUE_BYTES: usize = 256;
/// These ignore the frame, and DataFusion evaluates them for a whole partition at once.
const FRAMELESS_FUNCTIONS: [&str; 8] =
    ["cume_dist", "dense_rank", "lag", "lead", "ntile", "percent_rank", "rank", "row_number"];

#[derive(Clone)]
pub(super) enum Function {
    Frameless(Arc<dyn WindowExpr>),
    Framed(Arc<FramedFunction>),
}

#[derive(Clone)]
pub(super) struct FramedFunction {
    kind: Kind,
    bounds: [Bound; 2],
    argument: PhysicalExprRef,
    filter: Option<PhysicalExprRef>,
    result_type: DataType,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Count,
    Sum,
    Average,
    Min,
    Max,
    FirstValue,
    LastValue,
}

impl Function {
    pub(super) fn from_call(call: &Arc<dyn WindowExpr>) -> Option<Self> {
        use DataType::{Boolean, Decimal128, Decimal256, Float64, Int64, Utf8View};
        let (name, filter) = if let Some(builtin) = get_builtin(call) {
            let name = builtin.fun().name();
            if FRAMELESS_FUNCTIONS.contains(&name) && !builtin.ignore_nulls() {
                return Some(Self::Frameless(Arc::clone(call)));
            }
            (!builtin.ignore_nulls() && !builtin.is_reversed()).then_some((name, None))?
        } else {
            let (aggregate, filter) = match call.as_any().downcast_ref::<PlainAggregateWindowExpr>()
            {
                Some(plain) => (plain.get_aggregate_expr(), plain.filter_expr()),
                None => (call.as_any().downcast_ref::<SlidingAggregateWindowExpr>())
                    .map(|sliding| (sliding.get_aggregate_expr(), sliding.filter_expr()))?,
            };
            (!aggregate.is_distinct()).then(|| (aggregate.fun().name(), filter.cloned()))?
        };
        let result_type = call.field().ok()?.data_type().clone();
        let kind = match (name, &result_type) {
            (_, other) if !other.is_primitive() && !matches!(other, Boolean | Utf8View) => {
                return None;
            }
            ("count", _) => Kind::Count,
            ("sum", Int64 | Decimal128(..) | Decimal256(..) | Float64) => Kind::Sum,
            ("avg", Float64) => Kind::Average,
            ("min", _) => Kind::Min,
            ("max", _) => Kind::Max,
            ("first_value", _) if get_builtin(call).is_some() => Kind::FirstValue,
            ("last_value", _) if get_builtin(call).is_some() => Kind::LastValue,
            _ => return None,
        };
        let bounds = Bound::from_call(call.as_ref())?;
        let argument = call.expressions().into_iter().exactly_one().ok()?;
        Some(Self::Framed(FramedFunction { kind, bounds, argument, filter, result_type }.into()))
    }

    pub(super) fn uses_frames(&self) -> bool {
        matches!(self, Self::Framed(_))
    }

    /// Returns the result for each of `rows`, or `None` if DataFusion's operator must compute those
    /// or report their error.
    pub(super) fn evaluate(&self, rows: &RecordBatch, partitions: &Partitions) -> Option<ArrayRef> {
        match self {
            Self::Framed(function) => {
                function.evaluate(rows, &partitions.list_frames(&function.bounds, rows)?)
            }
            Self::Frameless(call) => {
                let evaluate_partition = |range: &Range<usize>| {
                    check_preemption().ok()?;
                    call.evaluate(&rows.slice(range.start, range.len())).ok()
                };
                let parts: Vec<_> =
                    partitions.ranges.iter().map(evaluate_partition).collect::<Option<_>>()?;
                concat(&parts.iter().map(AsRef::as_ref).collect_vec()).ok()
            }
        }
    }
}

impl FramedFunction {
    fn evaluate(&self, rows: &RecordBatch, frames: &[Range<usize>]) -> Option<ArrayRef> {
        let evaluate =
            |it: &PhysicalExprRef| it.evaluate(rows).ok()?.into_array(rows.num_rows()).ok();
        let values = evaluate(&self.argument)?;
        if self.kind != Kind::Count && measure_widest_row([&values]) > MAX_VALUE_BYTES {
            return None;
        }
        let mut nulls = values.logical_nulls();
        if let Some(filter) = &self.filter {
            let filter = evaluate(filter)?;
            let passed = NullBuffer::new(filter.as_boolean_opt()?.values().clone());
            nulls = NullBuffer::union(
                NullBuffer::union(Some(&passed), filter.nulls()).as_ref(),
                nulls.as_ref(),
            );
        }
        let is_valid = |row: usize| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row));
        let select_rows = |select_row: fn(&mut Range<usize>) -> Option<usize>| {
            frames.iter().map(|frame| Some(select_row(&mut frame.clone())? as u32)).collect()
        };
        let result_rows: UInt32Array = match self.kind {
            Kind::FirstValue => select_rows(Range::next),
            Kind::LastValue => select_rows(Range::next_back),
            Kind::Min | Kind::Max => {
                let options = SortOptions::new(self.kind == Kind::Max, false);
                let compare = make_comparator(&values, &values, options).ok()?;
                let select_best = |left: Option<u32>, right: Option<u32>| match left.zip(right) {
                    Some((left, right)) if compare(left as usize, right as usize).is_gt() => {
                        Some(right)
                    }
                    _ => left.or(right),
                };
                let rows = (0..values.len()).map(|row| is_valid(row).then_some(row as u32));
                reduce_frames(rows.collect(), frames, None, select_best).into()
            }
            Kind::Count | Kind::Sum | Kind::Average => {
                let ones = (0..values.len()).map(|row| i64::from(is_valid(row))).collect();
                let counts = reduce_frames(ones, frames, 0, i64::wrapping_add);
                return self.finish_sums(&values, &Summation { frames, counts, nulls });
            }
        };
        take(&values, &result_rows, None).ok()
    }

    fn finish_sums(&self, values: &ArrayRef, summation: &Summation) -> Option<ArrayRef> {
        if self.kind == Kind::Count {
            return Some(Arc::new(Int64Array::from(summation.counts.clone())));
        }
        let values = cast(values, &self.result_type).ok()?;
        Some(match self.result_type {
            DataType::Int64 => Arc::new(summation.add_values::<Int64Type>(&values)),
            DataType::Decimal128(..) => Arc::new(summation.add_values::<Decimal128Type>(&values)),
            DataType::Decimal256(..) => Arc::new(summation.add_values::<Decimal256Type>(&values)),
            _ => {
                let terms = summation.list_terms::<Float64Type>(&values);
                let mut sums = sum_as_integers(&terms, |it| {
                    reduce_frames(it, summation.frames, 0, i128::wrapping_add)
                })?;
                if self.kind == Kind::Average {
                    let pairs = std::iter::zip(&sums, &summation.counts);
                    sums = pairs.map(|(sum, &count)| sum / count.max(1) as f64).collect();
                }
                Arc::new(Float64Array::new(sums.into(), summation.find_empty_frames()))
            }
        })
    }
}

struct Summation<'a> {
    frames: &'a [Range<usize>],
    /// The rows that are NULL or fail the filter.
    nulls: Option<NullBuffer>,
    /// The number of other rows in each frame.
    counts: Vec<i64>,
}

impl Summation<'_> {
    /// DataFusion's sum wraps too. The binder widens any argument for which it could.
    fn add_values<T: ArrowPrimitiveType>(&self, values: &ArrayRef) -> PrimitiveArray<T> {
        let sums = reduce_frames(
            self.list_terms::<T>(values),
            self.frames,
            T::Native::ZERO,
            T::Native::add_wrapping,
        );
        PrimitiveArray::new(sums.into(), self.find_empty_frames())
            .with_data_type(values.data_type().clone())
    }

    /// Returns `values`, with a zero for each row that does not count.
    fn list_terms<T: ArrowPrimitiveType>(&self, values: &ArrayRef) -> Vec<T::Native> {
        let mut terms = values.as_primitive::<T>().values().to_vec();
        if let Some(nulls) = &self.nulls {
            (!nulls.inner()).set_indices().for_each(|row| terms[row] = T::Native::ZERO);
        }
        terms
    }

    fn find_empty_frames(&self) -> Option<NullBuffer> {
        self.counts.contains(&0).then(|| self.counts.iter().map(|&it| it > 0).collect())
    }
}
