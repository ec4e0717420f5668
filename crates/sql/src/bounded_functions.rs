//! Limits the functions whose result has a size that an argument chooses.
//!
//! A function's allocations bypass the query's memory pool, and a failed one aborts the process.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{Array, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit,
};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};
use shoal_core::ErrorKind;

use crate::error::wrap_error;

/// For the results of one call on one record batch.
const MAX_RESULT_BYTES: f64 = (256 << 20) as f64;

const ELEMENT_BYTES: f64 = 8.0;
const NANOS_PER_DAY: f64 = 86_400e9;

/// Estimates the bytes of one result from the [`Measure`] of each argument.
type Estimator = fn(&[Measure]) -> f64;

/// One value. NULL has zero in both fields.
#[derive(Clone, Copy, Default)]
struct Measure {
    /// A number, or a time or duration in nanoseconds.
    number: f64,
    bytes: f64,
}

/// Wraps `function` if it is one that needs a limit.
pub(crate) fn bound_function(function: &mut Arc<ScalarUDF>) {
    let estimate_bytes: Estimator = match function.name() {
        "repeat" | "array_repeat" => |row| row[0].bytes * row[1].number,
        "lpad" | "rpad" => |row| row[1].number,
        "array_resize" => |row| row[1].number * row.get(2).map_or(ELEMENT_BYTES, |it| it.bytes),
        "range" | "generate_series" => |row| ELEMENT_BYTES * count_steps(row),
        _ => return,
    };
    *function = Arc::new(BoundedFunction { inner: function.clone(), estimate_bytes }.into());
}

/// The function itself refuses a step of zero.
fn count_steps(row: &[Measure]) -> f64 {
    match row {
        [stop] => stop.number,
        [start, stop] => stop.number - start.number,
        [start, stop, step] if step.number != 0.0 => (stop.number - start.number) / step.number,
        _ => 0.0,
    }
}

#[derive(Debug)]
struct BoundedFunction {
    inner: Arc<ScalarUDF>,
    estimate_bytes: Estimator,
}

impl ScalarUDFImpl for BoundedFunction {
    fn name(&self) -> &str {
        self.inner.name()
    }

    fn aliases(&self) -> &[String] {
        self.inner.aliases()
    }

    fn signature(&self) -> &Signature {
        self.inner.signature()
    }

    fn return_type(&self, argument_types: &[DataType]) -> Result<DataType> {
        self.inner.return_type(argument_types)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let columns = call.args.iter().map(measure_values).collect::<Result<Vec<_>>>()?;
        let (mut row, mut total_bytes) = (Vec::new(), 0.0);
        for index in 0..call.number_rows {
            row.clear();
            // A constant has one measure.
            row.extend(columns.iter().map(|column| column[index % column.len()]));
            total_bytes += (self.estimate_bytes)(&row).max(0.0);
        }
        if total_bytes > MAX_RESULT_BYTES {
            let message = format!(
                "{} would return {total_bytes:.0} bytes for one batch of rows; \
                 the limit is {MAX_RESULT_BYTES}",
                self.name()
            );
            return Err(wrap_error(ErrorKind::LimitExceeded, message));
        }
        self.inner.invoke_with_args(call)
    }
}

impl PartialEq for BoundedFunction {
    fn eq(&self, other: &Self) -> bool {
        self.inner == other.inner
    }
}

impl Eq for BoundedFunction {}

impl Hash for BoundedFunction {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.inner.hash(state);
    }
}

fn measure_values(argument: &ColumnarValue) -> Result<Vec<Measure>> {
    let values = argument.to_array(1)?;
    let measure_number =
        |number: Option<f64>| Measure { number: number.unwrap_or(0.0), bytes: ELEMENT_BYTES };
    let nanos_per_unit = match values.data_type() {
        DataType::Date32 => NANOS_PER_DAY,
        DataType::Timestamp(TimeUnit::Nanosecond, _) => 1.0,
        data_type if data_type.is_integer() => 1.0,
        DataType::Utf8 | DataType::LargeUtf8 | DataType::Utf8View => {
            let texts = cast(&values, &DataType::Utf8View)?;
            let measure_text = |text: Option<&str>| Measure {
                number: 0.0,
                bytes: text.map_or(0, str::len) as f64,
            };
            return Ok(texts.as_string_view().iter().map(measure_text).collect());
        }
        _ => {
            if let Some(intervals) = values.as_primitive_opt::<IntervalMonthDayNanoType>() {
                return Ok(intervals
                    .iter()
                    .map(|it| measure_number(it.map(count_nanos)))
                    .collect());
            }
            let mean_bytes = values.to_data().get_slice_memory_size()? as f64 / values.len() as f64;
            return Ok(vec![Measure { number: 0.0, bytes: mean_bytes.max(ELEMENT_BYTES) }]);
        }
    };
    let numbers = cast(&cast(&values, &DataType::Int64)?, &DataType::Float64)?;
    let numbers = numbers.as_primitive::<Float64Type>().iter();
    Ok(numbers.map(|number| measure_number(number.map(|it| it * nanos_per_unit))).collect())
}

fn count_nanos(interval: IntervalMonthDayNano) -> f64 {
    let days = f64::from(interval.months) * 30.0 + f64::from(interval.days);
    days * NANOS_PER_DAY + interval.nanoseconds as f64
}
