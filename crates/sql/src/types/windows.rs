//! Window frames, and the arguments of window functions.
//!
//! DataFusion's operator streams, so it evaluates every call for which it agrees with PostgreSQL.
//! The others go to the [general kernel](window), which holds a whole partition.

use std::sync::Arc;

use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use datafusion::common::{DataFusionError, Result, ScalarValue};
use datafusion::logical_expr::expr::{NullTreatment, WindowFunction, WindowFunctionParams};
use datafusion::logical_expr::function::WindowUDFFieldArgs;
use datafusion::logical_expr::{
    Expr, Operator, SortExpr, WindowFrame, WindowFrameBound, WindowFrameUnits,
    WindowFunctionDefinition, binary_expr, lit,
};
use itertools::Itertools;
use shoal_core::ErrorKind;
use shoal_functions::decimals::DEFAULT_ARROW_SCALE;
use shoal_functions::error::wrap_error;
use shoal_functions::window::{self, BoundKind, Exclusion, FrameOptions};

use super::aggregate_call::attach_type;
use super::bound::apply_signature;
use super::keys::{WIDE_INTEGER, extract_key, get_sort_key};
use super::numeric::set_arrow_scale;
use super::{
    AggregateCall, Bound, INTERVAL, Kind, SortKey, TIMESTAMP, Typer, create_case,
    create_signature_error, is_constant,
};
use crate::context::get_shared_state;

/// No timestamp that a table can hold overflows when fewer days or months than this are added.
const MAX_STREAMED_INTERVAL_FIELD: u32 = 100_000;
/// The scale at which a `RANGE` frame compares a `numeric` that has a scale for each value.
const RANGE_SCALE: i8 = 20;

/// A frame as the query states it.
pub(crate) struct Frame {
    pub(crate) options: FrameOptions,
    /// Those of the start and of the end.
    pub(crate) offsets: [Option<Bound>; 2],
}

impl Frame {
    /// Returns the operator that applies the offset at `index` to `key`.
    pub(super) fn get_operator(&self, index: usize, key: &SortKey) -> Operator {
        let is_added = (self.options.bounds[index] == BoundKind::Following) == key.is_ascending;
        if is_added { Operator::Plus } else { Operator::Minus }
    }
}

/// A bound `OVER` clause.
#[derive(Clone, Debug)]
pub(crate) struct Window {
    partition_by: Vec<Expr>,
    order_by: Vec<SortExpr>,
    /// The frame in DataFusion's form, if DataFusion finds the same rows as PostgreSQL.
    pub(super) streamed_frame: Option<WindowFrame>,
    options: FrameOptions,
    /// The key, the start and the end of the frame, for the general kernel.
    bounds: [Expr; 3],
}

impl Typer {
    pub(crate) fn bind_window(
        &self,
        partition_by: &[Bound],
        mut order_by: Vec<SortKey>,
        frame: Option<Frame>,
    ) -> Result<Window> {
        let is_whole_partition = frame.is_none() && order_by.is_empty();
        let mut frame =
            frame.unwrap_or(Frame { options: FrameOptions::DEFAULT, offsets: [None, None] });
        let options = frame.options;
        let trino_bounds = match &order_by[..] {
            [key] if options.has_range_offset() => self.find_trino_range(key, &frame)?,
            _ => None,
        };
        let bounds = match (options.units, &mut order_by[..]) {
            _ if let Some(bounds) = &trino_bounds => bounds.clone(),
            (WindowFrameUnits::Groups, []) => {
                return Err(create_frame_error("GROUPS requires an ORDER BY clause"));
            }
            (_, [key]) if options.has_range_offset() => {
                self.convert_range(&mut key.value, &mut frame)?;
                [
                    get_sort_key(&key.value)?,
                    self.shift_key(key, &frame, 0)?,
                    self.shift_key(key, &frame, 1)?,
                ]
            }
            _ if options.has_range_offset() => {
                return Err(create_frame_error(
                    "RANGE with an offset requires exactly one ORDER BY key",
                ));
            }
            _ => {
                self.convert_offsets(&mut frame, &DataType::Int64)?;
                let [start, end] =
                    frame.offsets.clone().map(|it| it.map(|it| it.expr).unwrap_or_default());
                [Expr::default(), start, end]
            }
        };
        let is_zoned =
            order_by.first().is_some_and(|key| key.value.get_kind() == Kind::TimestampTz)
                && self.session.get_value("TimeZone") != "UTC";
        Ok(Window {
            partition_by: partition_by.iter().map(get_sort_key).try_collect()?,
            order_by: order_by.iter().map(SortKey::create_sort_expr).try_collect()?,
            streamed_frame: if is_whole_partition {
                Some(WindowFrame::new(None))
            } else {
                create_streamed_frame(&frame, is_zoned).filter(|_| trino_bounds.is_none())
            },
            options: FrameOptions { may_move_back: trino_bounds.is_some(), ..options },
            bounds,
        })
    }

    /// Converts the offsets of `frame` to `data_type`, and evaluates those that are constant.
    fn convert_offsets(&self, frame: &mut Frame, data_type: &DataType) -> Result<()> {
        for offset in frame.offsets.iter_mut().flatten() {
            if offset.expr.any_column_refs() {
                return Err(create_frame_error("the offset of a frame must not read a column"));
            }
            *offset = self.convert_operand(offset.clone(), data_type.clone())?;
            match self.evaluate_constant(&offset.expr)? {
                _ if self.is_describing() => offset.expr = lit(ScalarValue::new_zero(data_type)?),
                Some(value) => offset.expr = lit(window::check_offset(value)?),
                None => {}
            }
        }
        Ok(())
    }

    /// Gives `key` and the offsets of a `RANGE` frame a type that holds their sums.
    fn convert_range(&self, key: &mut Bound, frame: &mut Frame) -> Result<()> {
        let (kind, offsets) = (key.get_kind(), frame.offsets.iter().flatten());
        let is_accepted = |offset: &Bound| match offset.get_kind() {
            Kind::Unknown => true,
            other if kind.is_number() => {
                other.is_number() && other <= kind || other.is_numeric() && kind.is_numeric()
            }
            other => other == Kind::Interval,
        };
        if !(kind.is_number() || kind.is_temporal()) || !offsets.clone().all(is_accepted) {
            return Err(create_signature_error(
                "a RANGE frame",
                [&*key].into_iter().chain(offsets),
            ));
        }
        let get_scale = |value: &Bound| {
            Result::<_>::Ok(match self.convert_to_decimal(value.clone())?.get_type() {
                DataType::Decimal128(_, scale) => *scale,
                _ => RANGE_SCALE,
            })
        };
        let offset_type = match kind {
            Kind::Integer => DataType::Int64,
            Kind::Float => DataType::Float64,
            Kind::Decimal | Kind::Numeric => DataType::Decimal128(
                DECIMAL128_MAX_PRECISION,
                offsets.map(get_scale).fold_ok(get_scale(key)?, i8::max)?,
            ),
            _ => INTERVAL,
        };
        self.convert_offsets(frame, &offset_type)?;
        for offset in frame.offsets.iter_mut().flatten() {
            let length = match (kind, offset.expr.as_literal()) {
                (_, None) => {
                    return Err(wrap_error(
                        ErrorKind::Unsupported,
                        "the offset of a RANGE frame must be a constant",
                    ));
                }
                (Kind::Integer, _) => offset.clone().cast_to(&WIDE_INTEGER),
                (Kind::Interval, _) => extract_key(offset.clone())?,
                // A time does not wrap around here, and the days of its offset do not count.
                (Kind::Time, Some(ScalarValue::IntervalMonthDayNano(Some(interval)))) => {
                    Bound::from_value((interval.nanoseconds / 1000).into()).cast_to(&WIDE_INTEGER)
                }
                _ => continue,
            };
            *offset = Bound::from_value(window::check_offset(
                self.evaluate_constant(&length.expr)?.unwrap_or(ScalarValue::Null),
            )?);
        }
        let value = key.clone().normalize();
        *key = match kind {
            Kind::Integer => value.cast_to(&WIDE_INTEGER),
            Kind::Interval => extract_key(value)?,
            Kind::Time => value.cast_to(&DataType::Int64).cast_to(&WIDE_INTEGER),
            Kind::Date => value.cast_to(&TIMESTAMP),
            Kind::Timestamp | Kind::TimestampTz => value,
            _ => self.convert_operand(value, offset_type)?,
        };
        Ok(())
    }

    /// Returns the value of `key` at the start (`index` 0) or the end (1) of a `RANGE` frame.
    fn shift_key(&self, key: &SortKey, frame: &Frame, index: usize) -> Result<Expr> {
        let Some(offset) = frame.offsets[index].clone() else { return Ok(Expr::default()) };
        let (value, operator) = (key.value.clone(), frame.get_operator(index, key));
        let is_added = operator == Operator::Plus;
        match value.get_kind() {
            Kind::Decimal => Ok(binary_expr(value.expr, operator, offset.expr)),
            Kind::Float => {
                // Infinities that would cancel give the bound that admits every number.
                let create_infinity =
                    |is_negative| lit(if is_negative { f64::NEG_INFINITY } else { f64::INFINITY });
                let cancels = lit(offset.expr == lit(f64::INFINITY))
                    .and(value.expr.clone().eq(create_infinity(is_added)));
                let unbounded = create_infinity((index == 0) == key.is_ascending);
                get_sort_key(&value.map_expr(|it| {
                    create_case(cancels, unbounded, Some(binary_expr(it, operator, offset.expr)))
                }))
            }
            _ => Ok(self.bind_arithmetic(value, operator, offset)?.expr),
        }
    }

    /// Binds `call` of a window function that is no aggregate.
    pub(super) fn bind_window_function(&self, mut call: AggregateCall) -> Result<Bound> {
        let Some(mut window) = call.window.take() else {
            return Err(create_frame_error(&format!(
                "window function {} requires an OVER clause",
                call.name
            )));
        };
        let mut arguments = std::mem::take(&mut call.arguments);
        if let [value, _, default] = &mut arguments[..] {
            let common = self.find_common_type(&[value, default], call.name)?;
            (*value, *default) =
                (self.coerce(value.clone(), &common)?, self.coerce(default.clone(), &common)?);
            // The result inherits the metadata of `value`, whose scale may not hold `default`.
            if value.get_kind() == Kind::Numeric {
                *value = set_arrow_scale(value.clone(), DEFAULT_ARROW_SCALE);
            }
            window.streamed_frame.take_if(|_| !is_constant(&default.expr));
        }
        if let Some(count) = arguments.get_mut(usize::from(call.name != "ntile")) {
            match self.evaluate_constant(&count.expr)? {
                Some(ScalarValue::Int64(Some(value))) => {
                    count.expr = lit(value);
                    // The offset 0 selects the current row, even if its value is NULL.
                    call.null_treatment.take_if(|_| value == 0);
                    if matches!(call.name, "nth_value" | "ntile") {
                        window::expect_positive(call.name, value)?;
                    }
                }
                // DataFusion takes the count only as a literal.
                _ => window.streamed_frame = None,
            }
        }
        // The ranking functions ignore the frame.
        if !window::POSITIONAL_FUNCTIONS.contains(&call.name) {
            window.streamed_frame.get_or_insert_with(|| WindowFrame::new(None));
        }
        let function = Arc::clone(&get_shared_state().window_functions()[call.name]);
        let arguments = arguments.into_iter().map(|it| self.resolve_unknown(it)).try_collect()?;
        let (arguments, fields) = apply_signature(call.name, &*function, arguments)?;
        let data_type =
            function.field(WindowUDFFieldArgs::new(&fields, call.name))?.data_type().clone();
        window.create_call(&call, function.into(), arguments, data_type)
    }
}

impl Window {
    /// Applies `fun` to `args` in this window, with the other clauses of `call`.
    pub(super) fn create_call(
        &self,
        call: &AggregateCall,
        fun: WindowFunctionDefinition,
        args: Vec<Expr>,
        data_type: DataType,
    ) -> Result<Bound> {
        let mut params = WindowFunctionParams {
            args,
            partition_by: self.partition_by.clone(),
            order_by: self.order_by.clone(),
            window_frame: self.streamed_frame.clone().unwrap_or_else(|| WindowFrame::new(None)),
            filter: call.filter.clone().map(Box::new),
            null_treatment: call.null_treatment,
            distinct: call.is_distinct,
        };
        if self.streamed_frame.is_some() {
            params.window_frame.regularize_order_bys(&mut params.order_by)?;
            return Ok(attach_type(WindowFunction { fun, params }.into(), data_type));
        } else if call.is_distinct
            || call.null_treatment == Some(NullTreatment::IgnoreNulls)
                && !window::POSITIONAL_FUNCTIONS.contains(&fun.name())
        {
            let message =
                "DISTINCT and IGNORE NULLS are not supported with this frame or these arguments";
            return Err(wrap_error(ErrorKind::Unsupported, message));
        }
        let expr = window::create_call(
            WindowFunction { fun, params },
            self.options,
            self.bounds.clone(),
            &data_type,
        )?;
        Ok(attach_type(expr, data_type))
    }
}

/// `is_zoned` tells whether a day of the sort key can have another length than 24 hours.
fn create_streamed_frame(frame: &Frame, is_zoned: bool) -> Option<WindowFrame> {
    let FrameOptions { units, bounds, exclusion, .. } = frame.options;
    let offsets = frame.offsets.each_ref().map(|offset| offset.as_ref()?.expr.as_literal());
    let max_interval_field = if is_zoned { 0 } else { MAX_STREAMED_INTERVAL_FIELD };
    let convert_offset = |index: usize| match *offsets[index]? {
        ScalarValue::Int64(Some(count)) => {
            Some(ScalarValue::from(u64::from(u32::try_from(count).ok()?)))
        }
        ScalarValue::Float64(Some(f64::INFINITY)) => None,
        ScalarValue::IntervalMonthDayNano(Some(it))
            if it.months.unsigned_abs().max(it.days.unsigned_abs()) > max_interval_field =>
        {
            None
        }
        ref value => Some(value.clone()),
    };
    let [start, end] = [0, 1].map(|index| match bounds[index] {
        BoundKind::UnboundedPreceding => {
            Some(WindowFrameBound::Preceding(ScalarValue::UInt64(None)))
        }
        BoundKind::Preceding => convert_offset(index).map(WindowFrameBound::Preceding),
        BoundKind::CurrentRow => Some(WindowFrameBound::CurrentRow),
        BoundKind::Following => convert_offset(index).map(WindowFrameBound::Following),
        BoundKind::UnboundedFollowing => {
            Some(WindowFrameBound::Following(ScalarValue::UInt64(None)))
        }
    });
    let is_reversed = match bounds {
        [BoundKind::Preceding, BoundKind::Preceding] => offsets[0] < offsets[1],
        [BoundKind::Following, BoundKind::Following] => offsets[0] > offsets[1],
        _ => false,
    };
    (exclusion == Exclusion::NoOthers && !is_reversed)
        .then_some(WindowFrame::new_bounds(units, start?, end?))
}

fn create_frame_error(message: &str) -> DataFusionError {
    wrap_error(ErrorKind::InvalidQuery, message)
}
