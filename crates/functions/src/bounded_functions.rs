//! Limits the functions whose result can be much larger than any of their arguments.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::compute::cast;
use arrow::datatypes::{
    DataType, FieldRef, Float64Type, IntervalMonthDayNano, IntervalMonthDayNanoType, TimeUnit,
};
use datafusion::common::Result;
use datafusion::logical_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature,
};

use crate::deadline::check_deadline;
use crate::result_size::{check_allocation, check_free_memory};

const ELEMENT_BYTES: f64 = 8.0;
const VIEW_BYTES: f64 = 16.0;
/// The mean size up to which the arguments of one call count as literals of the statement.
const MAX_LITERAL_BYTES: f64 = 256.0;
const NANOS_PER_DAY: f64 = 86_400e9;

/// Estimates the bytes of one result from the [`Measure`] of each argument.
type Estimator = fn(&[Measure]) -> f64;

/// One value. NULL has the number 0 and no text.
#[derive(Clone, Copy, Default)]
struct Measure<'a> {
    /// A number, a time or duration in nanoseconds, or the mean element count of the lists.
    number: f64,
    bytes: f64,
    text: &'a str,
    is_text: bool,
    is_null_text: bool,
}

/// Wraps `function` if it is one that needs a limit.
pub fn bound_function(function: &mut Arc<ScalarUDF>) {
    let estimate_bytes: Estimator = match function.name() {
        "repeat" => |row| row[0].bytes * row[1].number,
        "array_repeat" => |row| count_element_bytes(row.first()) * row[1].number,
        "lpad" | "rpad" => |row| row[1].number,
        "array_resize" => |row| row[1].number * count_element_bytes(row.get(2)),
        "range" | "generate_series" => |row| ELEMENT_BYTES * count_steps(row),
        "replace" => count_added_bytes,
        "array_to_string" => |row| row[0].number * sum_bytes(&row[1..]),
        "concat" | "overlay" | "make_array" | "array_concat" | "array_append" | "array_prepend"
        | "arrays_zip" => sum_bytes,
        "concat_ws" => |row| sum_bytes(&row[1..]) + row[0].bytes * (row.len() as f64 - 2.0),
        "array_replace_all" | "array_replace_n" => |row| row[0].number * row[2].bytes,
        "encode" => |row| 2.0 * row[0].bytes,
        "string_to_array" => |row| row[0].bytes + VIEW_BYTES * count_fields(row[0], row[1]),
        _ => return,
    };
    // A result that is at most 17 times as large as the input has only to fit in memory.
    let check_bytes =
        if function.name() == "string_to_array" { check_free_memory } else { check_allocation };
    let inner = function.clone();
    *function = Arc::new(BoundedFunction { inner, estimate_bytes, check_bytes }.into());
}

/// Returns the size of `arguments` once each constant is repeated for `row_count` rows.
pub fn count_argument_bytes(arguments: &[ColumnarValue], row_count: usize) -> Result<usize> {
    let sizes = arguments.iter().map(|argument| match argument {
        ColumnarValue::Array(values) => count_bytes(values),
        ColumnarValue::Scalar(value) => Ok(count_bytes(&value.to_array()?)? * row_count),
    });
    sizes.sum()
}

/// An element takes space even if it is NULL or empty: text has a view of 16 bytes.
fn count_element_bytes(element: Option<&Measure>) -> f64 {
    element.map_or(ELEMENT_BYTES, |it| if it.is_text { it.bytes + VIEW_BYTES } else { it.bytes })
}

fn sum_bytes(row: &[Measure]) -> f64 {
    row.iter().map(|value| value.bytes).sum()
}

/// Returns by how much `replace` lengthens its first argument.
fn count_added_bytes(row: &[Measure]) -> f64 {
    match row {
        [source, from, to] if to.bytes > from.bytes => {
            source.text.matches(from.text).count() as f64 * (to.bytes - from.bytes)
        }
        _ => 0.0,
    }
}

/// Returns the length of the result of `string_to_array`.
fn count_fields(source: Measure, delimiter: Measure) -> f64 {
    match delimiter.text {
        _ if delimiter.is_null_text || !delimiter.is_text => source.text.chars().count() as f64,
        "" => 1.0,
        delimiter => source.text.split(delimiter).count() as f64,
    }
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
    check_bytes: fn(&str, usize) -> Result<()>,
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

    fn return_field_from_args(&self, arguments: ReturnFieldArgs) -> Result<FieldRef> {
        self.inner.return_field_from_args(arguments)
    }

    fn coerce_types(&self, argument_types: &[DataType]) -> Result<Vec<DataType>> {
        self.inner.coerce_types(argument_types)
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        check_deadline()?;
        let arrays = call.args.iter().map(convert_argument).collect::<Result<Vec<_>>>()?;
        let columns = arrays.iter().map(measure_values).collect::<Result<Vec<_>>>()?;
        let (mut row, mut total_bytes) = (Vec::new(), 0.0);
        for index in 0..call.number_rows {
            row.clear();
            // A constant has one measure.
            row.extend(columns.iter().map(|column| column[index % column.len()]));
            total_bytes += (self.estimate_bytes)(&row).max(0.0);
        }
        // A constant array that a statement spells out must be folded, however long it is.
        if call.number_rows > 1 || total_bytes > call.args.len() as f64 * MAX_LITERAL_BYTES {
            (self.check_bytes)(self.name(), total_bytes as usize)?;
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

/// Returns an array with one value for a constant, in which any text is `Utf8View`.
fn convert_argument(argument: &ColumnarValue) -> Result<ArrayRef> {
    let values = argument.to_array(1)?;
    Ok(if values.data_type().is_string() { cast(&values, &DataType::Utf8View)? } else { values })
}

fn measure_values(values: &ArrayRef) -> Result<Vec<Measure<'_>>> {
    let measure_number = |number: Option<f64>| Measure {
        number: number.unwrap_or(0.0),
        bytes: ELEMENT_BYTES,
        ..Measure::default()
    };
    let nanos_per_unit = match values.data_type() {
        DataType::Date32 => NANOS_PER_DAY,
        DataType::Timestamp(TimeUnit::Nanosecond, _) => 1.0,
        data_type if data_type.is_integer() => 1.0,
        DataType::Utf8View => {
            let texts = values.as_string_view().iter().map(|value| {
                let (text, is_null_text) = (value.unwrap_or_default(), value.is_none());
                Measure { number: 0.0, bytes: text.len() as f64, text, is_text: true, is_null_text }
            });
            return Ok(texts.collect());
        }
        _ => {
            if let Some(intervals) = values.as_primitive_opt::<IntervalMonthDayNanoType>() {
                return Ok(intervals
                    .iter()
                    .map(|it| measure_number(it.map(count_nanos)))
                    .collect());
            }
            let mean_bytes = count_bytes(values)? as f64 / values.len() as f64;
            let number = count_elements(values) as f64 / values.len() as f64;
            return Ok(vec![Measure {
                number,
                bytes: mean_bytes.max(ELEMENT_BYTES),
                ..Measure::default()
            }]);
        }
    };
    let numbers = cast(&cast(values, &DataType::Int64)?, &DataType::Float64)?;
    let numbers = numbers.as_primitive::<Float64Type>().iter();
    Ok(numbers.map(|number| measure_number(number.map(|it| it * nanos_per_unit))).collect())
}

/// Returns the size of a copy of `values` in which no two views share their bytes.
fn count_bytes(values: &ArrayRef) -> Result<usize> {
    let sum_lengths = |views: &[u128]| views.iter().map(|view| *view as u32 as usize).sum();
    match values.data_type() {
        DataType::Utf8View => Ok(sum_lengths(values.as_string_view().views())),
        DataType::BinaryView => Ok(sum_lengths(values.as_binary_view().views())),
        DataType::Struct(_) => values.as_struct().columns().iter().map(count_bytes).sum(),
        _ => match slice_elements(values) {
            Some(elements) => {
                Ok(count_bytes(&elements)?.max(elements.len() * ELEMENT_BYTES as usize))
            }
            None => Ok(values.to_data().get_slice_memory_size()?),
        },
    }
}

/// Counts the innermost elements of `values`, or returns 0 if they are not lists.
fn count_elements(values: &ArrayRef) -> usize {
    slice_elements(values).map_or(0, |elements| count_elements(&elements).max(elements.len()))
}

fn slice_elements(values: &ArrayRef) -> Option<ArrayRef> {
    let lists = values.as_list_opt::<i32>()?;
    let [start, end] = [0, lists.len()].map(|index| lists.value_offsets()[index] as usize);
    Some(lists.values().slice(start, end - start))
}

fn count_nanos(interval: IntervalMonthDayNano) -> f64 {
    let days = f64::from(interval.months) * 30.0 + f64::from(interval.days);
    days * NANOS_PER_DAY + interval.nanoseconds as f64
}
