//! Any aggregate or positional function over any frame, with arguments that may vary by row.
//!
//! A serialised plan holds only a function's name, so the function to evaluate and the frame are
//! arguments. The frame that DataFusion sees is the current row's peers.

mod frames;

use std::ops::Range;
use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray, Int64Array, UInt64Array};
use arrow::buffer::NullBuffer;
use arrow::compute::kernels::zip::zip;
use arrow::compute::{SortOptions, and_not, cast, concat, filter, is_null, take};
use arrow::datatypes::{DataType, Field, FieldRef, Int64Type};
use datafusion::common::{Result, ScalarValue, internal_err};
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction};
use datafusion::logical_expr::function::{PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion::logical_expr::{
    Expr, PartitionEvaluator, Signature, Volatility, WindowFrame, WindowFrameBound,
    WindowFrameUnits, WindowUDF, WindowUDFImpl, lit,
};
use datafusion::physical_expr::PhysicalExprRef;
use datafusion::physical_expr::expressions::Literal;
use itertools::Itertools;
use shoal_core::ErrorKind;

pub use self::frames::{BoundKind, Exclusion, FrameOptions, check_offset};
use self::frames::{FrameRows, Partition};
use super::moving_frame::MovingFrame;
use crate::error::wrap_error;
use crate::find_aggregate;

/// The window functions that the kernel evaluates besides aggregates.
pub const POSITIONAL_FUNCTIONS: [&str; 6] =
    ["first_value", "lag", "last_value", "lead", "nth_value", "ntile"];

/// The arguments before those of the function to evaluate.
const FRAME_ARGUMENT_COUNT: usize = 6;
/// The number of results that are held as scalars, which are several times as large as in an array.
const RESULT_CHUNK_LENGTH: usize = 8192;

/// Returns the window function that evaluates any frame.
pub fn create_function() -> Arc<WindowUDF> {
    Arc::new(WindowUDF::new_from_impl(GeneralWindow))
}

/// Returns the kernel's form of `call`. `bounds` holds the key and the bounds of a [`Partition`].
pub fn create_call(
    call: WindowFunction,
    options: FrameOptions,
    bounds: [Expr; 3],
    return_type: &DataType,
) -> Result<Expr> {
    let WindowFunction { fun, mut params } = call;
    let (is_ascending, nulls_first) =
        params.order_by.first().map_or((true, false), |key| (key.asc, key.nulls_first));
    let keywords = options.list_keywords().join(",");
    let ignores_nulls = params.null_treatment.take() == Some(NullTreatment::IgnoreNulls);
    let description =
        format!("{},{keywords},{is_ascending},{nulls_first},{ignores_nulls}", fun.name());
    // DataFusion repeats a literal for each row, which takes one byte in a dictionary.
    let description =
        lit(ScalarValue::Dictionary(DataType::Int8.into(), Box::new(description.into())));
    let condition = params.filter.take().map_or(lit(true), |condition| *condition);
    let type_marker = crate::kernel::create_type_marker(return_type)?;
    params.args.splice(0..0, [type_marker, description, condition].into_iter().chain(bounds));
    let current_row = || WindowFrameBound::CurrentRow;
    params.window_frame =
        WindowFrame::new_bounds(WindowFrameUnits::Range, current_row(), current_row());
    params.window_frame.regularize_order_bys(&mut params.order_by)?;
    Ok(WindowFunction { fun: create_function().into(), params }.into())
}

/// The argument that tells the kernel what to evaluate.
struct Description<'a> {
    name: &'a str,
    options: FrameOptions,
    key_order: SortOptions,
    ignores_nulls: bool,
}

impl<'a> Description<'a> {
    fn parse(value: &'a ScalarValue) -> Result<Self> {
        let text = value.try_as_str().flatten().unwrap_or_default();
        let Some([name, keywords @ .., is_ascending, nulls_first, ignores_nulls]) =
            text.split(',').collect_array::<8>()
        else {
            return internal_err!("pg.window cannot evaluate {text:?}");
        };
        Ok(Self {
            name,
            options: FrameOptions::parse(keywords)?,
            key_order: SortOptions::new(is_ascending == "false", nulls_first == "true"),
            ignores_nulls: ignores_nulls == "true",
        })
    }
}

/// The `RANGE` frame of a call whose result depends only on the rows with keys between two bounds.
#[derive(Clone)]
pub struct RangeFrame {
    /// The key, and its value at the start and at the end of a row's frame.
    pub operands: [PhysicalExprRef; 3],
    /// The order of the partition's keys.
    pub key_order: SortOptions,
    /// See [`FrameOptions::may_move_back`]. If false, the greatest bound of all rows so far applies.
    pub may_move_back: bool,
}

impl RangeFrame {
    /// Returns `None` unless `function` is the kernel, with such a frame in its `arguments`.
    pub fn from_call(function: &WindowUDF, arguments: &[PhysicalExprRef]) -> Option<Self> {
        let [_, description, _, key, start, end, ..] = arguments else { return None };
        let description = description.downcast_ref().map(Literal::value)?;
        let Description { name, options, key_order, .. } = Description::parse(description).ok()?;
        let select_bound = |index: usize, bound| match options.bounds[index] {
            BoundKind::CurrentRow => Some(key),
            kind => kind.has_offset().then_some(bound),
        };
        let operands = [key, select_bound(0, start)?, select_bound(1, end)?].map(Arc::clone);
        let is_supported = function.name() == GeneralWindow.name()
            && options.has_range_offset()
            && !matches!(name, "lag" | "lead" | "ntile");
        is_supported.then_some(Self { operands, key_order, may_move_back: options.may_move_back })
    }
}

/// Returns `count`, which is an argument of `function`.
pub fn expect_positive(function: &str, count: i64) -> Result<usize> {
    usize::try_from(count).ok().filter(|count| *count > 0).ok_or_else(|| {
        let message = format!("the argument of {function} must be greater than zero, not {count}");
        wrap_error(ErrorKind::InvalidParameter, message)
    })
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct GeneralWindow;

impl WindowUDFImpl for GeneralWindow {
    fn name(&self) -> &str {
        "pg.window"
    }

    fn signature(&self) -> &Signature {
        static SIGNATURE: LazyLock<Signature> =
            LazyLock::new(|| Signature::variadic_any(Volatility::Immutable));
        &SIGNATURE
    }

    fn partition_evaluator(
        &self,
        arguments: PartitionEvaluatorArgs,
    ) -> Result<Box<dyn PartitionEvaluator>> {
        Ok(Box::new(Evaluator { exprs: arguments.input_exprs()[FRAME_ARGUMENT_COUNT..].to_vec() }))
    }

    fn field(&self, arguments: WindowUDFFieldArgs) -> Result<FieldRef> {
        let data_type = arguments.input_fields()[0].data_type().clone();
        Ok(Arc::new(Field::new(arguments.name(), data_type, true)))
    }
}

#[derive(Debug)]
struct Evaluator {
    /// The arguments of the function to evaluate.
    exprs: Vec<PhysicalExprRef>,
}

impl PartitionEvaluator for Evaluator {
    fn uses_window_frame(&self) -> bool {
        true
    }

    /// `columns` ends with the sort keys, after the arguments.
    fn evaluate_ranges(
        &mut self,
        columns: &[ArrayRef],
        peers: &[Range<usize>],
    ) -> Result<ArrayRef> {
        let [type_marker, description, condition, key, start, end, arguments @ ..] = columns else {
            return internal_err!("pg.window has only {} arguments", columns.len());
        };
        if peers.is_empty() {
            return Ok(Arc::clone(type_marker));
        }
        let description = ScalarValue::try_from_array(description, 0)?;
        let Description { name, options, key_order, ignores_nulls } =
            Description::parse(&description)?;
        let arguments = &arguments[..self.exprs.len()];
        let partition = Partition { options, peers, key, key_order, bounds: [start, end] };
        let frames = partition.list_frames()?;
        let nulls = arguments.first().filter(|_| ignores_nulls);
        let candidates = CandidateRows::new(nulls.and_then(|it| it.logical_nulls()));
        let results = match (name, arguments) {
            ("lag" | "lead", [values, rest @ ..]) => {
                shift_values(values, rest, name == "lead", &candidates)
            }
            ("ntile", [counts]) => assign_tiles(counts.as_primitive()),
            ("first_value", [values]) => {
                take_rows(values, frames.map(|it| Ok(candidates.find_row(it, 0))))
            }
            ("last_value", [values]) => {
                take_rows(values, frames.map(|it| Ok(candidates.find_last_row(it))))
            }
            ("nth_value", [values, positions]) => {
                let rows =
                    frames.zip(positions.as_primitive::<Int64Type>()).map(|(frame, position)| {
                        let position = position.map(|it| expect_positive(name, it)).transpose()?;
                        Ok(position.and_then(|position| candidates.find_row(frame, position - 1)))
                    });
                take_rows(values, rows)
            }
            _ if POSITIONAL_FUNCTIONS.contains(&name) => {
                let message = format!("{name} does not take {} arguments", arguments.len());
                Err(wrap_error(ErrorKind::UndefinedFunction, message))
            }
            _ => aggregate_frames(
                name,
                &self.exprs,
                arguments,
                condition,
                frames,
                type_marker.data_type(),
            ),
        };
        Ok(cast(&results?, type_marker.data_type())?)
    }
}

/// The rows that a positional function counts: all, or with `IGNORE NULLS` those that have a value.
struct CandidateRows {
    /// In ascending order. `None` means all rows.
    rows: Option<Vec<usize>>,
}

impl CandidateRows {
    fn new(ignored_nulls: Option<NullBuffer>) -> Self {
        Self { rows: ignored_nulls.map(|it| it.valid_indices().collect()) }
    }

    /// Returns the ranks, among all candidates, of those in `frame`.
    fn list_ranks(&self, frame: FrameRows) -> impl DoubleEndedIterator<Item = usize> {
        let count_before =
            |row| self.rows.as_ref().map_or(row, |rows| rows.partition_point(|it| *it < row));
        let [before, current, after] = frame.map(|it| count_before(it.start)..count_before(it.end));
        before.chain(current).chain(after)
    }

    fn get_row(&self, rank: usize) -> usize {
        self.rows.as_ref().map_or(rank, |rows| rows[rank])
    }

    /// Returns the candidate at `index` in `frame`.
    fn find_row(&self, frame: FrameRows, index: usize) -> Option<usize> {
        self.list_ranks(frame).nth(index).map(|rank| self.get_row(rank))
    }

    fn find_last_row(&self, frame: FrameRows) -> Option<usize> {
        self.list_ranks(frame).next_back().map(|rank| self.get_row(rank))
    }

    /// Returns the candidate that is `offset` candidates after `row`, among `row_count` rows.
    fn shift_row(&self, row: usize, offset: i64, row_count: usize) -> Option<usize> {
        let Some(index) = (offset.unsigned_abs() as usize).checked_sub(1) else { return Some(row) };
        let rank = match offset > 0 {
            true => self.list_ranks([row + 1..row_count, 0..0, 0..0]).nth(index),
            false => self.list_ranks([0..row, 0..0, 0..0]).nth_back(index),
        };
        rank.map(|rank| self.get_row(rank))
    }
}

fn take_rows(
    values: &ArrayRef,
    rows: impl Iterator<Item = Result<Option<usize>>>,
) -> Result<ArrayRef> {
    let indices: UInt64Array = rows.map_ok(|row| row.map(|row| row as u64)).try_collect()?;
    Ok(take(values, &indices, None)?)
}

/// Evaluates `lag` or `lead`. `options` holds the offsets and the defaults, if the call has them.
fn shift_values(
    values: &ArrayRef,
    options: &[ArrayRef],
    is_forward: bool,
    candidates: &CandidateRows,
) -> Result<ArrayRef> {
    let offsets = match options.first() {
        Some(offsets) => offsets.as_primitive().clone(),
        None => Int64Array::from_value(1, values.len()),
    };
    let indices = offsets.iter().zip(0..).map(|(offset, row)| {
        let offset = if is_forward { offset? } else { offset?.checked_neg()? };
        candidates.shift_row(row, offset, values.len()).map(|row| row as u64)
    });
    let indices: UInt64Array = indices.collect();
    let shifted = take(values, &indices, None)?;
    let Some(defaults) = options.get(1) else { return Ok(shifted) };
    let is_outside = and_not(&is_null(&indices)?, &is_null(&offsets)?)?;
    Ok(zip(&is_outside, &cast(defaults, shifted.data_type())?, &shifted)?)
}

/// Evaluates `ntile`. As in PostgreSQL, the first count that is not NULL applies from its row on.
fn assign_tiles(counts: &Int64Array) -> Result<ArrayRef> {
    let row_count = counts.len();
    let Some(first_row) = counts.iter().position(|count| count.is_some()) else {
        return Ok(Arc::new(counts.clone()));
    };
    let tile_count = expect_positive("ntile", counts.value(first_row))?;
    let tiles = (0..tile_count).flat_map(|index| {
        let length = row_count / tile_count + usize::from(index < row_count % tile_count);
        std::iter::repeat_n(Some(index as i64 + 1), length)
    });
    let tiles = std::iter::repeat_n(None, first_row).chain(tiles).take(row_count);
    Ok(Arc::new(tiles.collect::<Int64Array>()))
}

/// Evaluates the aggregate `name` over the rows of each frame for which `condition` is true.
fn aggregate_frames(
    name: &str,
    exprs: &[PhysicalExprRef],
    arguments: &[ArrayRef],
    condition: &ArrayRef,
    frames: impl Iterator<Item = FrameRows>,
    return_type: &DataType,
) -> Result<ArrayRef> {
    let Some(function) = find_aggregate(name) else {
        return internal_err!(
            "pg.window cannot evaluate {name} with {} arguments",
            arguments.len()
        );
    };
    let condition = cast(condition, &DataType::Boolean)?;
    let condition = condition.as_boolean();
    let arguments: Vec<_> = arguments.iter().map(|it| filter(it, condition)).try_collect()?;
    // Maps the index of a row to its index in the filtered `arguments`.
    let mut indices = vec![0];
    for (row, is_selected) in condition.iter().enumerate() {
        indices.push(indices[row] + usize::from(is_selected == Some(true)));
    }
    let create_queue =
        || (MovingFrame::from_arguments(function, exprs, &arguments, return_type), 0..0);
    // A queue only advances, so a limit that moves back takes another one. Each part of the frame
    // needs about as many queues as there are lengths of a month at one instant. The last is current.
    let mut pools = [(); 3].map(|()| vec![create_queue()]);
    let results = frames.map(|frame| {
        for (pool, rows) in pools.iter_mut().zip(frame) {
            let rows = indices[rows.start]..indices[rows.end];
            let nearest = (pool.iter().map(|(_, held_rows)| held_rows).enumerate())
                .filter(|(_, it)| it.start <= rows.start && it.end <= rows.end)
                .max_by_key(|(_, it)| it.start + it.end);
            let nearest_index = nearest.map_or(pool.len(), |(index, _)| index);
            if nearest_index == pool.len() {
                pool.push(create_queue());
            }
            let last_index = pool.len() - 1;
            pool.swap(nearest_index, last_index);
            let (queue, held_rows) = &mut pool[last_index];
            queue.remove_rows(rows.start.min(held_rows.end).saturating_sub(held_rows.start))?;
            let new_rows = held_rows.end.max(rows.start)..rows.end;
            if !new_rows.is_empty() {
                queue.add_rows(
                    arguments.iter().map(|it| it.slice(new_rows.start, new_rows.len())).collect(),
                )?;
            }
            *held_rows = rows;
        }
        let [before, current, after] = pools.each_ref().map(|pool| &pool[pool.len() - 1].0);
        before.evaluate_with(&[current, after])
    });
    let chunks = results.chunks(RESULT_CHUNK_LENGTH);
    let arrays: Vec<_> = (chunks.into_iter())
        .map(|chunk| ScalarValue::iter_to_array(chunk.collect::<Result<Vec<_>>>()?))
        .try_collect()?;
    Ok(concat(&arrays.iter().map(AsRef::as_ref).collect_vec())?)
}
