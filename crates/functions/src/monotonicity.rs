//! Which functions preserve or reverse the order of their operand, and how exactly.
//!
//! Each of them fails where it would overflow, so the order holds wherever it has a result.

use arrow::datatypes::{DataType, Schema};
use datafusion::common::ScalarValue;
use datafusion::logical_expr::Operator;
use datafusion::physical_expr::expressions::{BinaryExpr, CastExpr, Literal, TryCastExpr};
use datafusion::physical_expr::{PhysicalExprRef, ScalarFunctionExpr};

use crate::calendar::{self, Field, MICROS_PER_DAY, MICROS_PER_HOUR};
use crate::datetime::{parse_zone, parse_zone_argument};
use crate::time_zone::TimeZone;
use crate::trino::zones::Zone;

/// A transition affects the order of no timestamps that are further from it.
const TRANSITION_REACH_MICROS: i64 = 5 * MICROS_PER_DAY;
const MAX_TRANSITION_MICROS: i64 = 3 * MICROS_PER_HOUR;

/// The exceptions to a function's order.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Disorder {
    /// There are none.
    None,
    /// Timestamps that are less than this many microseconds apart.
    Distance(i64),
    /// Timestamps around a transition of this zone.
    Transitions(TimeZone),
    /// Numbers that agree in their first 16 digits, whose quotients may be rounded to different scales.
    Rounding,
    /// Timestamps in different periods of this length, because the result starts again in each.
    Period(Field),
}

impl Disorder {
    /// Returns a distance such that operands near `lower..=upper` that are at least so far apart keep
    /// their order, or `None` if there is none. Operands are integers in the unit of their type.
    pub fn measure_distance(self, lower: i128, upper: i128) -> Option<i128> {
        let narrow_bounds = || i64::try_from(lower).ok().zip(i64::try_from(upper).ok());
        Some(match self {
            Self::None => 0,
            Self::Distance(micros) => micros.into(),
            Self::Rounding => lower.saturating_abs().max(upper.saturating_abs()) >> 52,
            Self::Transitions(zone) => {
                let (lower, upper) = narrow_bounds()?;
                let start = lower.checked_sub(TRANSITION_REACH_MICROS)?;
                match zone.sum_offset_changes(start, upper.checked_add(TRANSITION_REACH_MICROS)?)? {
                    0 => 0,
                    // `date_trunc` may also move a result back by an hour.
                    micros @ ..=MAX_TRANSITION_MICROS => (2 * micros + MICROS_PER_HOUR).into(),
                    _ => return None,
                }
            }
            Self::Period(unit) => {
                let truncate = |local| calendar::truncate(local, unit, &TimeZone::UTC).ok();
                let (lower, upper) = narrow_bounds()?;
                (truncate(lower)? == truncate(upper)?).then_some(0)?
            }
        })
    }
}

/// Returns the only operand of `node` that is not a literal, if `node` is monotonic in it.
pub fn find_monotonic_operand<'a>(
    node: &'a PhysicalExprRef,
    schema: &Schema,
) -> Option<(&'a PhysicalExprRef, Disorder)> {
    let children = node.children();
    let index = children.iter().position(|child| !child.is::<Literal>())?;
    // A product with an infinite factor is NaN at zero.
    let is_finite_literal = |child: &&PhysicalExprRef| match get_literal(child) {
        Some(ScalarValue::Float32(Some(value))) => value.is_finite(),
        Some(ScalarValue::Float64(Some(value))) => value.is_finite(),
        value => value.is_some(),
    };
    if !children[..index].iter().chain(&children[index + 1..]).all(is_finite_literal) {
        return None;
    }
    let (source, target) = (children[index].data_type(schema).ok()?, node.data_type(schema).ok()?);
    let disorder = if node.is::<CastExpr>() || node.is::<TryCastExpr>() {
        let is_ordered = |it: &DataType| {
            it.is_numeric() || matches!(it, DataType::Date32 | DataType::Timestamp(..))
        };
        (is_ordered(&source) && is_ordered(&target)).then_some(Disorder::None)?
    } else if let Some(binary) = node.downcast_ref::<BinaryExpr>() {
        let is_monotonic = match binary.op() {
            // These operators wrap on integers.
            Operator::Plus | Operator::Minus | Operator::Multiply => target.is_decimal(),
            Operator::Divide => index == 0 && (target.is_decimal() || target.is_integer()),
            _ => false,
        };
        is_monotonic.then_some(Disorder::None)?
    } else {
        find_disorder(node.downcast_ref()?, index)?
    };
    Some((children[index], disorder))
}

fn find_disorder(call: &ScalarFunctionExpr, operand_index: usize) -> Option<Disorder> {
    let get_text = |index: usize| get_literal(call.args().get(index)?)?.try_as_str()?;
    let get_zone = |index| parse_zone(get_text(index)?).ok();
    let get_zone_argument =
        |index| parse_zone_argument(get_text(index)?, &get_zone(index + 1)?).ok();
    let in_zone = |zone| match zone {
        TimeZone::Fixed(_) => Disorder::None,
        zone => Disorder::Transitions(zone),
    };
    Some(match (call.name(), operand_index) {
        (
            "pg.add"
            | "pg.subtract"
            | "pg.multiply"
            | "pg.add_floats"
            | "pg.subtract_floats"
            | "pg.multiply_floats"
            | "pg.numeric_add"
            | "pg.numeric_subtract"
            | "pg.numeric_multiply",
            0 | 1,
        )
        | (
            "ceil"
            | "floor"
            | "pg.at_offset"
            | "pg.divide_floats"
            | "pg.identity"
            | "pg.narrow_float"
            | "pg.normalize_float"
            | "pg.numeric_ceil"
            | "pg.numeric_convert"
            | "pg.numeric_div"
            | "pg.numeric_floor"
            | "pg.numeric_from_fixed"
            | "pg.numeric_negate"
            | "pg.numeric_round"
            | "pg.numeric_to_float"
            | "pg.numeric_trunc"
            | "pg.round_to_even"
            | "pg.trino_divide"
            | "pg.trino_round_time"
            | "pg.trino_round_to_integer",
            0,
        )
        | ("pg.date_bin", 1) => Disorder::None,
        // Zero as a factor or a divisor can give NaN.
        ("pg.trino_float", 0 | 1)
            if get_literal(&call.args()[1 - operand_index])
                .is_some_and(|it| matches!(it, ScalarValue::Float64(Some(it)) if *it != 0.0))
                && matches!((get_text(2)?, operand_index), ("+" | "-" | "*", _) | ("/", 0)) =>
        {
            Disorder::None
        }
        ("pg.numeric_divide", 0) => Disorder::Rounding,
        ("pg.trino_date_trunc" | "pg.trino_from_local", 0) => {
            in_zone(parse_zone(&Zone::parse(get_text(1)?).ok()?.get_posix_name()).ok()?)
        }
        ("pg.to_local" | "pg.from_local" | "pg.first_occurrence", 0) => in_zone(get_zone(1)?),
        ("pg.at_time_zone", 0) => in_zone(get_zone_argument(1)?),
        ("pg.date_trunc", 0) => in_zone(get_zone(2)?),
        ("pg.date_trunc_in_zone", 0) => in_zone(get_zone_argument(2)?),
        ("pg.add_interval", 0) => {
            let ScalarValue::IntervalMonthDayNano(Some(interval)) = get_literal(&call.args()[1])?
            else {
                return None;
            };
            // The last days of a long month all become the last day of a short one.
            match (interval.months, interval.days, get_zone(2)?) {
                (0, 0, _) | (0, _, TimeZone::Fixed(_)) => Disorder::None,
                (0, _, _) => Disorder::Distance(3 * MICROS_PER_DAY),
                _ => Disorder::Distance(10 * MICROS_PER_DAY),
            }
        }
        ("pg.extract", 0) => match Field::parse(get_text(1)?).ok()? {
            Field::Epoch | Field::Year | Field::IsoYear => Disorder::None,
            Field::Decade | Field::Century | Field::Millennium => Disorder::None,
            Field::Quarter | Field::Month | Field::DayOfYear => Disorder::Period(Field::Year),
            Field::Day => Disorder::Period(Field::Month),
            Field::Hour => Disorder::Period(Field::Day),
            _ => return None,
        },
        _ => return None,
    })
}

fn get_literal(node: &PhysicalExprRef) -> Option<&ScalarValue> {
    node.downcast_ref().map(Literal::value)
}
